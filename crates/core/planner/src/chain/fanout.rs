//! Learns how many calls each of a job's requests makes to each job in its `calls`.
//!
//! A host's router counts the calls to a job, and not who made them. So they are set against the requests
//! of the callers on that host.

use std::{collections::BTreeMap, time::Duration};

use tailbound_ledger::{Fanout, Host, HostId, Job};
use tailbound_model::{JobId, Mono};

use crate::{
    Survey,
    measured::{KEPT_WINDOWS, Replica},
};

/// Each sample covers this time, so that none overlap.
const INTERVAL: Duration = Duration::from_secs(KEPT_WINDOWS as u64);
/// The fewest requests that give a figure. With fewer calls than this, it is an estimate.
const LEAST_REQUESTS: f32 = 50.0;
/// Each sample leaves the earlier ones this much of their weight.
const FADE: f32 = 0.9;
/// Routers and hosts count over slightly different seconds, which makes figures differ by this share.
const NOISE: f32 = 0.08;
/// The hosts of one caller that are looked at.
const MAX_HOSTS: usize = 32;

/// What this leader has counted, for each caller and the revision that it runs.
#[derive(Clone, Debug, Default)]
pub(crate) struct Fanouts(BTreeMap<JobId, Counted>);

#[derive(Clone, Debug, Default)]
struct Counted {
    revision: u32,
    at: Mono,
    /// For each callee, the sums where its calls are told apart, and where they are not.
    sums: BTreeMap<JobId, [Sum; 2]>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sum {
    calls: f32,
    requests: f32,
}

impl Fanouts {
    /// Takes a sample of the job's calls if one is due, and brings the `logged` figures up to date.
    pub(crate) fn learn(
        &mut self,
        survey: &Survey,
        job: &Job,
        logged: &mut BTreeMap<JobId, Fanout>,
    ) {
        let ledger = survey.ledger;
        logged.retain(|to, _| ledger.job(*to).is_some_and(|to| job.calls(to)));
        let template = &job.spec().template;
        if template.promise.is_none() || template.calling.calls.is_empty() {
            return;
        }
        if !self.0.contains_key(&job.id) {
            self.0.retain(|id, _| ledger.job(*id).is_some_and(Job::serves));
        }
        let (counted, revision) = (self.0.entry(job.id).or_default(), job.current.revision);
        if counted.revision != revision {
            *counted = Counted { revision, at: survey.now, ..Counted::default() };
        }
        if survey.now.since(counted.at) < INTERVAL {
            return;
        }
        counted.at = survey.now;
        let mut hosts = BTreeMap::<HostId, &Host>::new();
        hosts.extend(ledger.tasks_of(job).take(MAX_HOSTS).map(|(_, host)| (host.id, host)));
        for (_, callee) in survey.callees(job.spec()) {
            let Some(callee) = callee else { continue };
            let sums = counted.sums.entry(callee.id).or_default();
            let samples = hosts.values().filter_map(|host| survey.sample(host, job, callee));
            for (number, (sample, is_estimate)) in samples.enumerate() {
                for sum in sums.iter_mut().filter(|_| number == 0) {
                    let fade = if sum.requests > 2.0 * LEAST_REQUESTS { FADE } else { 1.0 };
                    *sum = Sum { calls: fade * sum.calls, requests: fade * sum.requests };
                }
                let sum = &mut sums[usize::from(is_estimate)];
                *sum = Sum {
                    calls: sum.calls + sample.calls,
                    requests: sum.requests + sample.requests,
                };
            }
            let mut enough = (0..2).filter(|at| sums[*at].requests >= LEAST_REQUESTS);
            let Some(at) = enough.next() else { continue };
            let calls = rounded(sums[at].calls / sums[at].requests);
            let (found, known) = (
                Fanout { calls, is_estimate: at == 1 || sums[at].calls < LEAST_REQUESTS },
                logged.get(&callee.id),
            );
            let is_news = |it: &Fanout| {
                it.is_estimate != found.is_estimate
                    || (it.calls - calls).abs() > NOISE * it.calls
                    || it.calls != calls && calls.fract() == 0.0
            };
            if calls > 0.0 && known.is_none_or(is_news) {
                logged.insert(callee.id, found);
            }
        }
    }
}

/// Most programs make a whole number of calls.
fn rounded(calls: f32) -> f32 {
    if (calls - calls.round()).abs() <= NOISE * calls { calls.round() } else { calls }
}

/// Its requests a second, if it has been well for a whole sample and its traffic has not just changed.
fn steady_rate(replica: &Replica) -> Option<f32> {
    let (resident, usage) = replica.measured?;
    let [long, short] = [KEPT_WINDOWS, 2].map(|it| usage.breach.rate_over(it));
    let is_idle = resident.tail == tailbound_wire::Tail::Idle && long == 0.0;
    let is_steady = usage.age as usize > KEPT_WINDOWS + 1
        && (long - short).abs() <= NOISE * long + 2.0 * long.sqrt()
        && !replica.is_suffering();
    (is_idle || is_steady).then_some(long)
}

impl Survey<'_> {
    /// The requests of `job` on `host` and their calls to `callee`, and whether those are an estimate.
    /// There are none if a task calls it from there whose requests are not measured.
    fn sample(&self, host: &Host, job: &Job, callee: &Job) -> Option<(Sum, bool)> {
        let (view, _) = self.fresh(host)?;
        let mut calls = self.calls_from(host, callee)?;
        let (mut own, mut unknown) = (0.0, 0.0);
        for task in host.tasks.values() {
            let Some(other) = self.ledger.job(task.job).filter(|it| it.calls(callee)) else {
                continue;
            };
            let rate = steady_rate(&Replica { task, host, measured: view.resident(task.id) })?;
            // Of two callers that are both known, the older job's figure stands.
            let stands = other.id < job.id || job.fanout(callee.id).is_none_or(|it| it.is_estimate);
            match other.fanout(callee.id).filter(|it| !it.is_estimate && stands) {
                _ if other.id == job.id && task.revision != job.current.revision => return None,
                _ if other.id == job.id => own += rate,
                Some(known) => calls -= known.calls * rate,
                None => unknown += rate,
            }
        }
        let is_estimate = unknown > 0.0;
        if is_estimate && job.fanout(callee.id).is_some_and(|it| !it.is_estimate) || own == 0.0 {
            return None;
        }
        let seconds = INTERVAL.as_secs_f32();
        let calls = calls.max(0.0) * own / (own + unknown);
        Some((Sum { calls: calls * seconds, requests: own * seconds }, is_estimate))
    }
}

//! What callers have lately seen of each replica, host and service.
//!
//! Every server gets the routers' reports, so a new leader has the same evidence. A job that nobody calls
//! through a router has none.

mod dilution;
mod proxies;
mod unanswered;
mod verdict;

use std::{collections::BTreeMap, hash::Hash, sync::Arc, time::Duration};

pub use dilution::names_spans;
use tailbound_ledger::{Host, Job, Task};
use tailbound_model::{JobId, Mono, Quantile, TaskId};
use tailbound_wire::{CallCounts, CallReport, CallStats, CallerId, Reach};

use crate::{Fleet, Survey};

/// Routers report every second, so this holds at least two reports of each.
const LATELY: Duration = Duration::from_secs(3);
/// Reports that are dated within this of each other are kept as one.
const PERIOD: Duration = Duration::from_secs(1);
/// One caller may itself be the sick one.
const SEVERAL: u32 = 2;

/// What callers have reported in the last 3 s. A caller is a host or a gateway.
///
/// Counts of callers are exact up to [`tailbound_wire::MAX_NAMED_CALLERS`], and lower bounds beyond.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CallerEvidence {
    /// Callers whose latest word is that it answers, in time or not.
    pub reached_by: u32,
    /// Those of them that find it late.
    pub late_for: u32,
    /// Callers whose latest word is that it refuses, resets or does not answer.
    pub failing_for: u32,
    /// Requests to a service, or attempts at a replica. Healthy attempts may be only a sample.
    pub requests: u64,
    /// Those that got no answer, or an error that blames the service.
    pub failed: u64,
    /// Those of the others that were late, for the target that is furthest over its allowance.
    pub late: u64,
    /// Requests a second.
    pub rate: f64,
    /// Further requests a second, which proxies refused as a surge. No host sees this demand.
    pub refused_rate: f64,
    /// The age of the newest report.
    pub age: Duration,
}

impl CallerEvidence {
    /// Whether several callers fail on it, and more than still reach it.
    pub fn is_unreachable(&self) -> bool {
        self.failing_for >= SEVERAL && self.failing_for > self.reached_by
    }

    /// Whether some caller reaches it, and no more fail on it.
    pub fn is_reached(&self) -> bool {
        self.reached_by > 0 && self.reached_by >= self.failing_for
    }

    /// The share of its requests that failed or were late.
    pub fn missed_share(&self) -> f64 {
        (self.failed as f64 + self.late as f64) / self.requests.max(1) as f64
    }
}

/// The reports about one subject from about one second.
#[derive(Clone, Debug)]
struct Period {
    first: Mono,
    last: Mono,
    stats: CallStats,
}

/// Each subject's periods, oldest first. Only ever looked up, so its order cannot reach a decision.
type Periods<K> = imbl::HashMap<K, Vec<Arc<Period>>>;

/// The routers' recent reports. Cloning it is O(1).
#[derive(Clone, Debug, Default)]
pub(crate) struct CallReports {
    services: Periods<JobId>,
    replicas: Periods<TaskId>,
    unanswered: unanswered::Unanswered,
    proxies: proxies::Proxies,
}

fn add<K: Copy + Eq + Hash>(
    all: &mut Periods<K>,
    new: &BTreeMap<K, CallStats>,
    at: Mono,
    kept: Duration,
) {
    for (key, stats) in new {
        let periods = all.entry(*key).or_default();
        periods.retain(|period| at.since(period.last) <= kept);
        match periods.last_mut().filter(|period| at.since(period.first) < PERIOD) {
            Some(period) => {
                let period = Arc::make_mut(period);
                period.last = period.last.max(at);
                period.stats.merge(stats);
            }
            None => periods.push(Arc::new(Period { first: at, last: at, stats: stats.clone() })),
        }
    }
}

impl CallReports {
    pub(crate) fn index(&mut self, ledger: &tailbound_ledger::Ledger) {
        self.proxies.index(ledger);
    }

    pub(crate) fn prune(&mut self, now: Mono) {
        let is_live =
            |all: &[Arc<Period>]| all.iter().any(|it| now.since(it.last) <= verdict::JUDGED);
        self.unanswered.prune(now);
        self.proxies.prune(now);
        self.services.retain(|_, periods| is_live(periods));
        self.replicas.retain(|_, periods| is_live(periods));
    }
}

impl Fleet {
    /// Takes in what routers reported at `at`, on this server's clock.
    pub fn observe_calls(&mut self, report: &CallReport, at: Mono) {
        self.suspects.observe_calls(report, at);
        self.reports.unanswered.observe(report, at);
        self.reports.proxies.observe(report, at);
        add(&mut self.reports.services, &report.services, at, verdict::JUDGED);
        add(&mut self.reports.replicas, &report.replicas, at, LATELY);
    }
}

/// Evidence with the callers behind it, so that several replicas' can be joined.
#[derive(Default)]
struct Testimony {
    words: BTreeMap<CallerId, Reach>,
    counts: CallerEvidence,
}

impl Testimony {
    fn evidence(&self) -> CallerEvidence {
        let count = |reach| self.words.values().filter(|it| **it == reach).count() as u32;
        let (late_for, failing_for) = (count(Reach::Late), count(Reach::Failing));
        let reached_by = count(Reach::Reached) + late_for;
        CallerEvidence { reached_by, late_for, failing_for, ..self.counts }
    }
}

fn words(period: &Period) -> impl Iterator<Item = (CallerId, Reach)> {
    period.stats.named.iter().map(|caller| (caller.id, caller.reach))
}

fn quantiles(job: &Job) -> impl Iterator<Item = (usize, Quantile)> {
    let targets = job.spec().template.promise.iter().flat_map(|promise| &promise.targets);
    targets.map(|target| target.quantile).enumerate()
}

impl Survey<'_> {
    /// What callers say of a service. Each request counts once, however often it was sent.
    pub fn callers_of_job(&self, job: &Job) -> Option<CallerEvidence> {
        Some(self.testimony(job, self.fleet.reports.services.get(&job.id)?)?.evidence())
    }

    /// What callers say of their attempts at one replica.
    pub fn callers_of_task(&self, task: &Task) -> Option<CallerEvidence> {
        Some(self.testimony_of(task)?.evidence())
    }

    /// The same for all of a host's replicas. A caller that reaches one of them reaches the host, and
    /// finds the host late only if it finds none of them on time.
    pub fn callers_of_host(&self, host: &Host) -> Option<CallerEvidence> {
        let each = host.tasks.values().filter_map(|task| self.testimony_of(task));
        let all = each.reduce(|mut all, Testimony { words, counts }| {
            for (caller, reach) in words {
                all.words.entry(caller).and_modify(|it| *it = reach.min(*it)).or_insert(reach);
            }
            all.counts.requests = all.counts.requests.saturating_add(counts.requests);
            all.counts.failed = all.counts.failed.saturating_add(counts.failed);
            all.counts.late = all.counts.late.saturating_add(counts.late);
            all.counts.rate += counts.rate;
            all.counts.age = all.counts.age.min(counts.age);
            all
        });
        Some(all?.evidence())
    }

    /// The attempts at `task` that hedges cut short, in the latest second of which all callers have told.
    pub(crate) fn overtaken(&self, task: &Task) -> u64 {
        let periods = self.fleet.reports.replicas.get(&task.id).into_iter().flatten();
        let latest = periods.filter(|it| (PERIOD..2 * PERIOD).contains(&self.now.since(it.first)));
        latest.map(|it| it.stats.total().overtaken.min(u32::MAX.into())).sum()
    }

    /// The calls a second that the router of `host` has lately sent to `job`, if its reports tell them apart.
    pub(crate) fn calls_from(&self, host: &Host, job: &Job) -> Option<f32> {
        let (id, periods) =
            (CallerId::from(host.name()), self.fleet.reports.services.get(&job.id)?);
        // The newest period may lack callers that have yet to report.
        let (newest, whole) = self.within(verdict::JUDGED, periods).split_last()?;
        let mut calls = 0;
        for period in whole {
            match period.stats.named.iter().find(|it| it.id == id) {
                Some(it) => calls += it.counts.requests + it.counts.refused,
                None if period.stats.others.requests > 0 => return None,
                None => {}
            }
        }
        Some(calls as f32 / newest.first.since(whole.first()?.first).as_secs_f32())
    }

    /// Whether routers have lately reported on the job.
    pub(crate) fn is_called(&self, job: JobId) -> bool {
        self.fleet.reports.services.get(&job).is_some_and(|it| !self.within(LATELY, it).is_empty())
    }

    fn within<'p>(&self, time: Duration, periods: &'p [Arc<Period>]) -> &'p [Arc<Period>] {
        &periods[periods.partition_point(|it| self.now.since(it.last) > time)..]
    }

    fn testimony_of(&self, task: &Task) -> Option<Testimony> {
        let periods = self.fleet.reports.replicas.get(&task.id)?;
        self.testimony(self.ledger.job(task.job)?, periods)
    }

    fn testimony(&self, job: &Job, periods: &[Arc<Period>]) -> Option<Testimony> {
        let periods = self.within(LATELY, periods);
        let (oldest, newest) = (periods.first()?, periods.last()?);
        let (mut all, mut total) = (Testimony::default(), CallCounts::default());
        for period in periods {
            let own = Testimony { words: words(period).collect(), ..Testimony::default() };
            // Answers from before a death do not speak against it.
            if own.evidence().is_unreachable() {
                all.words.retain(|_, reach| *reach == Reach::Failing);
            }
            all.words.extend(own.words);
            total.merge(&period.stats.total());
        }
        let excess = |(index, quantile): &(usize, Quantile)| {
            total.missed(*index) as f64 / (1.0 - quantile.share())
        };
        let worst = quantiles(job).max_by(|a, b| excess(a).total_cmp(&excess(b)));
        // The newest period may lack callers that have yet to report.
        let latest = newest.stats.total();
        let per_second = |all: u64, latest: u64| match newest.first.since(oldest.first) {
            Duration::ZERO => latest as f64 / PERIOD.as_secs_f64(),
            span => (all - latest) as f64 / span.as_secs_f64(),
        };
        all.counts = CallerEvidence {
            requests: total.requests,
            failed: total.failed,
            late: worst.map_or(0, |(index, _)| total.missed(index) - total.failed),
            rate: per_second(total.requests, latest.requests),
            refused_rate: per_second(total.refused, latest.refused),
            age: self.now.since(newest.last),
            ..CallerEvidence::default()
        };
        Some(all)
    }
}

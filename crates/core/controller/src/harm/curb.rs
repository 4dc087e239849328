//! What is stopped once batch work has nearly spent the bad windows that a promise allows.
//!
//! The search may take many bad windows to name a cause, or never do so. The curb needs no proof. First
//! no culprit is tried again. A further bad window stops the suspects. If windows go on breaking without
//! them, a halt stops all other work, which then comes back by halves.
//!
//! Each stop also shows how the service fares without that work, and ends if it fares no better.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailbound_model::{JobId, Mono};

use super::{
    ALL_CPU, Cause, Finding, Host, Policy, Victim,
    account::{Account, Balance, Ran},
};
use crate::{job::Job, service::Service};

/// A second is judged this long after its start, with a second more for harm that trails its cause.
const SETTLED: Duration = Duration::from_millis(2300);
/// The fewest and most seconds between the steps by which jobs come back, while a mistake is affordable.
const PROBATION: (f64, f64) = (6.0, 40.0);
/// A service that is allowed fewer bad windows is over at its first, and gives too little evidence to clear
/// a job that was stopped by mistake. Only culprits on a device that it waits for are curbed.
const LEAST_ALLOWED: f64 = 1.0;
/// Nothing is held for longer on the same evidence, though other jobs go on breaking windows.
const LONGEST: Duration = Duration::from_secs(600);
/// One window, less the error in the estimate of how many are allowed.
const ONE: f64 = 0.9;
/// The incidents that a halt needs to begin, beyond those that chance explains, and to go on.
const INCIDENTS: (f64, f64) = (2.5, 1.5);

#[derive(Debug, Default)]
pub(super) struct Curb {
    pub account: Account,
    /// The causes that there is something against.
    suspects: BTreeSet<Cause>,
    /// Those that are stopped. If that is all work together, it is only cut.
    pub held: BTreeSet<Cause>,
    /// Since when some have been. After [`LONGEST`] they are free until another window breaks.
    held_since: Option<Mono>,
    halt: Option<Halt>,
    /// When a suspect last ran, and when any work did that could have been stopped.
    ran: (Mono, Mono),
    /// The second that last broke a window.
    hit: Option<i64>,
    changed: Mono,
}

#[derive(Debug, Default)]
struct Halt {
    /// The jobs that it is about, and when each was last stopped. Later ones wait only until the first of
    /// these has come back.
    jobs: BTreeMap<JobId, Mono>,
    /// Those that have come back, and when each did.
    back: BTreeMap<JobId, Mono>,
    /// Those whose return broke a window.
    barred: BTreeSet<JobId>,
}

impl Curb {
    /// Whether a halt stops this job.
    pub fn stops(&self, job: JobId) -> bool {
        self.halt.as_ref().is_some_and(|Halt { jobs, back, .. }| {
            back.is_empty() || (jobs.contains_key(&job) && !back.contains_key(&job))
        })
    }

    pub fn step(&mut self, policy: &Policy, host: &Host, service: &Service, victim: &mut Victim) {
        self.account.excused |= service.is_warming(host.now);
        let ran = self.follow(host, service, victim);
        if !self.account.enter(&service.windows, ran) {
            return;
        }
        self.halt.iter_mut().for_each(|halt| halt.end_terms(host.now));
        // It costs far less to be wrong about the suspects, so they have less benefit of the doubt.
        let [suspects, others, all] = [
            (Ran::Suspects..=Ran::Suspects, policy.benefit / 3.0),
            (Ran::Others..=Ran::Others, policy.benefit),
            (Ran::Others..=Ran::Suspects, policy.benefit),
        ]
        .map(|(work, benefit)| self.account.balance(work, benefit));
        let is_hit = all.hit > self.hit && host.now.since(self.changed) > SETTLED;
        self.hit = self.hit.max(all.hit);
        self.hold_suspects(policy, host.now, victim, suspects, is_hit && suspects.hit == all.hit);

        let (is_hit, left) = (is_hit && others.hit == all.hit, all.allowed - all.spent);
        let least = if self.halt.is_some() { INCIDENTS.1 } else { INCIDENTS.0 };
        let is_short =
            all.allowed >= LEAST_ALLOWED && left <= policy.spare && others.incidents >= least;
        let probation = match left >= ONE {
            true => (policy.probation * others.gap).clamp(PROBATION.0, PROBATION.1),
            false => policy.term,
        };
        match &mut self.halt {
            _ if !is_short => return self.halt = None,
            halt if is_hit => halt.get_or_insert_default().stop_latest(host),
            Some(halt) if host.now.since(self.changed).as_secs_f64() >= probation => {
                halt.bring_back(policy, host, victim);
            }
            _ => return,
        }
        self.changed = host.now;
    }

    /// Takes note of this tick's suspects, and says what ran in the second that is being judged.
    fn follow(&mut self, host: &Host, service: &Service, victim: &Victim) -> Ran {
        let now = host.now;
        let devices = victim.exposed.iter().map(|&it| (None, it));
        let crowd = service.steal.headroom(now).map(|_| ALL_CPU);
        let found =
            victim.findings.iter().filter(|it| names_culprit(it.0, it.1, now)).map(|it| it.0);
        let suspects = found.chain(&self.held).copied();
        let suspects = BTreeSet::from_iter(suspects.chain(devices).chain(crowd));
        if !suspects.is_subset(&self.suspects) {
            self.account.suspect_all();
            self.ran.0 = self.ran.1;
        }
        self.suspects = suspects;
        for (&id, job) in host.jobs.iter().filter(|(_, it)| it.can_be_stopped() && it.runs(now)) {
            let is_its = |cause: &Cause| match *cause {
                (Some(suspect), _) => suspect == id,
                (None, it) => job.free(it) > 0.0 && !job.is_light(it),
            };
            let is_suspect = self.suspects.difference(&self.held).any(is_its);
            self.ran = (if is_suspect { now } else { self.ran.0 }, now);
        }
        match [self.ran.0, self.ran.1].map(|at| now.since(at) <= SETTLED) {
            [true, _] => Ran::Suspects,
            [_, true] => Ran::Others,
            _ => Ran::Nothing,
        }
    }

    fn hold_suspects(
        &mut self,
        policy: &Policy,
        now: Mono,
        victim: &mut Victim,
        Balance { allowed, spent, .. }: Balance,
        is_hit: bool,
    ) {
        // One bad window may be chance, but hardly from a culprit on a device that the service waits for.
        let mut found =
            Vec::from_iter(victim.findings.iter_mut().filter(|it| names_culprit(it.0, it.1, now)));
        let least = match found.iter().any(|(cause, _)| victim.exposed.contains(&cause.1)) {
            true => 0.5,
            false if allowed >= LEAST_ALLOWED => 1.5,
            false => f64::INFINITY,
        };
        if spent < (policy.wary * allowed).max(least) {
            self.held_since = None;
            return self.held.clear();
        }
        if self.held_since.is_some_and(|at| now.since(at) >= LONGEST) {
            self.held_since.take_if(|_| is_hit && self.held.is_empty());
            return self.held.clear();
        }
        // A cap that was not in force yet has not failed.
        let is_untried = |it: &Finding| now >= it.until || now.since(it.since) < SETTLED;
        let has_failed = is_hit && !found.iter().any(|it| is_untried(it.1));
        if (has_failed || allowed - spent < ONE) && self.held != self.suspects {
            (self.held, self.changed) = (self.suspects.clone(), now);
            self.held_since.get_or_insert(now);
        }
        for (_, finding) in &mut found {
            finding.since = if now < finding.until { finding.since } else { now };
            finding.until = finding.until.max(now + SETTLED);
        }
    }
}

/// What other hosts have seen is not enough, nor is an old finding, and a finding on all CPU together may hide the real cause.
pub(super) fn names_culprit(cause: &Cause, finding: &Finding, now: Mono) -> bool {
    finding.strikes > 0.0 && *cause != ALL_CPU && now.since(finding.made) < LONGEST
}

impl Halt {
    /// Stops the jobs that came last, or after a second mistake all of them. None is barred for what a
    /// newcomer may have done.
    fn stop_latest(&mut self, host: &Host) {
        let has_newcomer = self.take_in(host);
        let (is_first, latest) = (self.barred.is_empty(), self.back.values().max().copied());
        let stopped = self.back.extract_if(.., |_, at| !is_first || Some(*at) == latest);
        for (job, _) in stopped {
            self.jobs.insert(job, host.now);
            self.barred.extend((!has_newcomer).then_some(job));
        }
    }

    /// Extends it to all jobs, and says whether any is new.
    fn take_in(&mut self, host: &Host) -> bool {
        let before = self.jobs.len();
        for &job in host.jobs.keys() {
            self.jobs.entry(job).or_insert(host.now);
        }
        self.jobs.len() > before
    }

    fn end_terms(&mut self, now: Mono) {
        for (&job, _) in self.jobs.iter().filter(|it| now.since(*it.1) >= LONGEST) {
            self.barred.remove(&job);
            self.back.entry(job).or_insert(now);
        }
    }

    /// Lets the less likely half of the stopped jobs run again.
    fn bring_back(&mut self, policy: &Policy, host: &Host, victim: &Victim) {
        // A job that has left may have done what those were barred for that came back with it.
        let left = self.barred.extract_if(.., |it| !host.jobs.contains_key(it));
        let left = BTreeSet::from_iter(left.map(|it| self.jobs[&it]));
        self.barred.retain(|it| !left.contains(&self.jobs[it]));
        // The last one is the cause, unless another has done harm or has left.
        let keeps_one =
            self.barred.is_empty() && self.jobs.keys().all(|it| host.jobs.contains_key(it));
        if self.back.is_empty() {
            self.take_in(host);
        }
        let blames = victim.blames(policy, &host.loads(false, Job::free));
        let blame =
            |job| blames.iter().filter(|it| it.0.0 == Some(job)).map(|it| it.1).sum::<f64>();
        let waits = |job: &JobId| host.jobs.contains_key(job) && !self.back.contains_key(job);
        let mut waiting = Vec::from_iter(
            self.jobs.keys().copied().filter(|it| waits(it) && !self.barred.contains(it)),
        );
        waiting.sort_by(|&a, &b| blame(a).total_cmp(&blame(b)));
        waiting.truncate((waiting.len() + usize::from(!keeps_one)) / 2);
        self.back.extend(waiting.into_iter().map(|job| (job, host.now)));
    }
}

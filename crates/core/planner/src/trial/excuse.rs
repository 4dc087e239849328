//! What else than its program may explain a replica's misses and crashes.
//!
//! A control shares every such cause but a bad host and an uneven load. The rest are guesses, for the
//! jobs that cannot run two programs at once.

use std::time::Duration;

use tailbound_ledger::{Job, Proof, Watch};
use tailbound_model::Class;
use tailbound_wire::Totals;

use super::{
    MORE_BATCH_CORES,
    compare::{COLD_REQUESTS, LEAST_REQUESTS},
};
use crate::{Survey, measured::Replica};

/// For so long after a dependency's return, its callers may still be reconnecting.
const RECONNECTING: Duration = Duration::from_secs(10);
/// And for so long, those that exited without it may still be waiting for their restarts.
const RESTARTING: Duration = Duration::from_secs(60);
/// A leader logs each bad second, so a reading with this many covers a time that none watched.
const UNWATCHED_SECONDS: u32 = 4;
/// The start of an outage spoils up to so many seconds before it looks like one.
const ONSET_SECONDS: u32 = 3;
/// Traffic is a surge from this many times what the old replicas served well.
const SURGE: f64 = 1.4;

/// The requests that a new replica has had since the log last spoke of it.
pub(super) struct Reading<'a> {
    pub(super) replica: &'a Replica<'a>,
    pub(super) more: Totals,
    /// Those that have been counted so far.
    pub(super) own: Totals,
    /// Whether the log has any counts. If not, each reading has all of its requests.
    pub(super) is_logged: bool,
}

impl Reading<'_> {
    pub(super) fn is_mostly_late(&self) -> bool {
        2 * self.more.failed < self.more.missed
    }

    /// A `warmup` can run out in a lull, so a cold start is measured in requests. It may be longer
    /// if the `old` replicas had bad seconds too.
    fn is_cold(&self, old: &Totals) -> bool {
        let allowed = if old.bad_seconds > 0 { LEAST_REQUESTS } else { COLD_REQUESTS };
        let earlier = self.replica.totals().requests.saturating_sub(self.more.requests);
        self.is_logged && self.more.failed == 0 && earlier < allowed
    }

    /// Whether it is in a surge, or in the backlog of one. Failures may be load that it sheds, but only
    /// well above what the old replicas served, and if it has ever served.
    fn is_overloaded(&self, job: &Job) -> bool {
        let (rate, old) = (surge(self.replica), job.current.watch().baseline);
        let (served, all) =
            (old.clean as f64 / f64::from(old.clean_seconds.max(1)), self.replica.totals());
        let may_shed = all.requests > all.missed && SURGE * served < rate;
        promised_rate(job) < rate && (self.is_mostly_late() || may_shed)
    }

    /// Whether it is, and `other` has been spared that load.
    pub(super) fn has_more_load_than(&self, job: &Job, other: &Replica) -> bool {
        self.is_overloaded(job) && surge(self.replica) > SURGE * surge(other)
    }

    /// Whether it served well, and then began to miss most requests, as when something that it calls hangs.
    fn has_stalled(&self) -> bool {
        let Totals { requests, missed, bad_seconds, .. } = self.own;
        self.replica.totals().failing_seconds > 1
            && requests >= (2 * missed).max(1)
            && bad_seconds <= ONSET_SECONDS
    }
}

/// The highest rate that it has had since it last did well.
fn surge(replica: &Replica) -> f64 {
    replica.measured.map_or(0.0, |(_, usage)| usage.breach.surge).into()
}

/// Each replica's share of the job's promised rate.
fn promised_rate(job: &Job) -> f64 {
    let promised = job.spec().template.promise.as_ref().map_or(f64::MAX, |it| it.rate as f64);
    promised / f64::from(job.current.replicas)
}

pub(super) fn has_batch_work(survey: &Survey, replica: &Replica) -> bool {
    survey.digest(replica.host).is_some_and(|it| it.best_effort_cpu.cores() >= MORE_BATCH_CORES)
}

impl Survey<'_> {
    /// Whether a dependency may be why the job's replicas exit or fail their checks, after its rollout.
    pub(crate) fn excuses_crashes(&self, job: &Job) -> bool {
        job.current.watch().since.is_some() && self.has_a_dependency_in_trouble(job, RESTARTING)
    }

    /// Whether its dependencies are well, but came back so lately that its replicas may still await a restart.
    pub(crate) fn is_just_after_an_outage(&self, job: &Job) -> bool {
        self.excuses_crashes(job) && !self.has_a_dependency_in_trouble(job, Duration::ZERO)
    }

    /// Whether a job that this one waits for is stopped or down, misses its own promise, or has been back
    /// for less than `aftermath`.
    fn has_a_dependency_in_trouble(&self, job: &Job, aftermath: Duration) -> bool {
        let age = |watch: Watch| watch.since.map(|it| self.since(it));
        let own_age = age(job.current.watch());
        let old_age = job.previous_template().and_then(|it| age(it.watch()));
        let is_up = |it: &Replica| it.is_ready() && self.fresh(it.host).is_some();
        // The old version's figures were taken without such a replica.
        let was_always_down = |it: &Replica| {
            let since = self.ledger.track(it.task).last_ready.unwrap_or(it.task.assigned);
            !it.is_ready() && old_age.is_some_and(|age| self.since(since) >= age)
        };
        let is_just_back = |it: &Replica| {
            own_age.is_some_and(|age| self.since(it.task.since) < age.min(aftermath))
        };
        let is_in_trouble = |it: &Job| {
            let replicas = self.replicas(it);
            let up = Vec::from_iter(replicas.iter().filter(|it| is_up(it)));
            let spared = replicas.iter().filter(|it| was_always_down(it)).count();
            it.current.replicas > 0 && up.iter().all(|it| is_just_back(it))
                || it.inquiry().is_some()
                || up.len() + spared < it.current.replicas as usize
                || replicas.iter().any(|it| it.is_suffering() || it.totals().failing_seconds > 0)
        };
        let lacks_one = |it: &Job| self.ledger.absent_dependencies(it).next().is_some();
        let dependencies = self.ledger.dependencies(job);
        own_age.is_some() && (lacks_one(job) || dependencies.iter().any(|it| lacks_one(it)))
            || dependencies.into_iter().any(is_in_trouble)
    }

    /// Whether the replica's host explains the misses in `reading`.
    pub(super) fn blames_the_host(&self, reading: &Reading) -> bool {
        let replica = reading.replica;
        let is_crowded = has_batch_work(self, replica) && reading.more.missed_share() < 0.5
            || self.is_pressed(replica);
        reading.is_mostly_late() && is_crowded || replica.host.sickness().is_some()
    }

    /// Whether anything other than its program may.
    pub(super) fn has_another_cause(&self, job: &Job, reading: &Reading) -> bool {
        let (replica, watch) = (reading.replica, job.current.watch());
        let rate = replica.measured.map_or(0.0, |(_, usage)| usage.breach.rate_over(3));
        self.blames_the_host(reading)
            || reading.is_mostly_late() && f64::from(rate) > promised_rate(job)
            || self.has_a_dependency_in_trouble(job, RECONNECTING)
            || watch.since.is_some()
                && watch.proof == Proof::Unproved
                && (reading.is_cold(&watch.baseline)
                    || reading.is_overloaded(job)
                    || self.may_have_had_unseen_trouble(job, reading))
    }

    /// Whether a dependency may have failed it unseen: with no leader, or where no requests are measured.
    fn may_have_had_unseen_trouble(&self, job: &Job, reading: &Reading) -> bool {
        let was_unwatched = reading.is_logged && reading.more.bad_seconds >= UNWATCHED_SECONDS;
        let may_hang = |it: &Job| it.class() != Class::Guaranteed && reading.has_stalled();
        self.ledger.dependencies(job).into_iter().any(|it| was_unwatched || may_hang(it))
    }
}

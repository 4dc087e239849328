//! Decides when a version has rolled out, or has failed and is undone.

use std::time::Duration;

use tailbound_ledger::{Change, Intent, Job, Rollout, Transaction};
use tailbound_wire::Phase;

use super::{
    roster::{Roster, Surplus},
    step,
};
use crate::{
    Planner, Survey,
    assess::describe,
    measured::Replica,
    placement::{Opening, Urgency, grant_openings},
};

/// A new replica that has been restarted this often has failed.
const MAX_RESTARTS: u32 = 2;
/// The time, beyond its warm-up, that a running replica has to become ready and healthy.
const DEADLINE: Duration = Duration::from_secs(60);

impl Planner {
    pub(super) fn steer_rollout(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) {
        let job = roster.job;
        let settle =
            |failure| Change::Settle { job: job.id, version: job.current.version, failure };
        match job.rollout {
            Rollout::Complete => {}
            Rollout::Failed if job.stable.is_some() && is_untried(job) => {
                // Without room it is tried again on the next visit, while the old replicas serve on.
                for change in self.roll_back(survey, job).unwrap_or_default() {
                    step(transaction, change);
                }
            }
            _ if roster.is_rolled_out(survey) => step(transaction, settle(None)),
            Rollout::Rolling | Rollout::RollingBack => {
                if let Some(failure) = self.find_failure(survey, transaction, roster) {
                    step(transaction, settle(Some(failure)));
                }
            }
            Rollout::Failed => {}
        }
    }

    /// The evidence that the version is bad. A lone failure among healthy replicas may be its host's
    /// fault, so that replica is first tried once on another host.
    fn find_failure(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Option<String> {
        let job = roster.job;
        // Replicas that a good version started get until the deadline to recover from a mishap.
        let all = is_untried(job) || survey.since(job.declared) > deadline(job);
        let started = roster.filled().filter(|Replica { task, .. }| {
            task.intent == Intent::Run && (all || task.assigned_index >= job.declared_index)
        });
        let started: Vec<_> = started.collect();
        let mut failures = started.iter().filter_map(|r| Some((*r, failure(survey, roster, r)?)));
        let (replica, evidence) = failures.next()?;
        let lone = failures.next().is_none() && started.len() > 2;
        if !lone
            || job.has_volumes()
            || job.moved.is_some_and(|moved| moved >= job.declared)
            || !job.class().is_committed()
        {
            return Some(evidence);
        }
        let opening = Opening::moving(replica.task, evidence.clone());
        let moved =
            grant_openings(survey, &mut self.rng, transaction, (job, Urgency::Owed), &[opening]);
        moved.err().map(|_| evidence)
    }
}

/// Whether the job's tasks run something other than its last good version.
fn is_untried(job: &Job) -> bool {
    job.stable.as_ref().is_none_or(|stable| stable.revision != job.current.revision)
}

fn deadline(job: &Job) -> Duration {
    DEADLINE + job.spec().template.warmup
}

fn failure(survey: &Survey, roster: &Roster, replica: &Replica) -> Option<String> {
    let Replica { task, host, .. } = replica;
    let place = || format!("task {} on {}", task.id, host.name());
    let deadline = deadline(roster.job);
    let overdue =
        matches!(task.phase, Some(Phase::Running { .. })) && survey.since(task.since) > deadline;
    // A first version or a rollback is not held to its tail, and is marked broken instead.
    let replaces = roster.job.rollout == Rollout::Rolling
        && roster.surplus.iter().any(|(_, cause)| *cause == Surplus::Outdated);
    if task.restarts >= MAX_RESTARTS && !replica.is_ready() {
        let cause = task.trouble().unwrap_or("it keeps exiting");
        Some(format!("{} failed {} times: {cause}", place(), task.restarts))
    } else if overdue && !replica.is_ready() {
        let cause = task.trouble().map(|trouble| format!(": {trouble}")).unwrap_or_default();
        Some(format!("{} was not ready after {} s{cause}", place(), deadline.as_secs()))
    } else if replaces && !roster.was_breaching && replica.is_breaching() {
        Some(format!("the new version breaks the promise: {}", describe(replica)))
    } else if replaces && overdue && !roster.is_proven(survey, replica) && awaited(roster, replica)
    {
        Some(format!("no run of good windows in {} s: {}", deadline.as_secs(), describe(replica)))
    } else {
        None
    }
}

/// Whether an older replica is still waiting for this one to take its place.
fn awaited(roster: &Roster, replica: &Replica) -> bool {
    let mut surplus = roster.surplus.iter();
    surplus
        .any(|(older, cause)| older.task.index == replica.task.index && *cause == Surplus::Outdated)
}

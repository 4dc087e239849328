//! Finds the replicas that fail a rollout, tries them elsewhere, and undoes a version that has failed.

use tailbound_ledger::{
    Afterwards, Change, Intent, Job, JobChange, Reason, Release, Rollout, Standing, Transaction,
};

use super::{
    judgement::Fault,
    roster::Roster,
    step,
    verdict::{DEADLINE, Verdict, deadline, is_heard, is_new_program},
};
use crate::{
    Planner, Survey,
    admit::count_kept,
    measured::Replica,
    placement::{Opening, Urgency, grant_openings},
};

impl Planner {
    /// The fault of a program that has just rolled out, if a replica dies too soon.
    pub(super) fn find_stillbirth(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Option<Fault> {
        let lone = roster.stillborn(survey).filter(|_| roster.control.is_none());
        let Some((replica, evidence)) = lone else {
            self.retry_replacement(survey, transaction, roster);
            return None;
        };
        let moved = roster.holders.len() > 2
            && !has_moved(roster.job)
            && self.try_elsewhere(survey, transaction, roster.job, (replica, evidence.clone()));
        (!moved && !self.call_control(survey, transaction, roster))
            .then_some(Fault::Program(evidence))
    }

    /// Puts the last good version back. If that lacks room, it frees what it can, and returns why.
    pub(super) fn undo(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Option<String> {
        let job = roster.job;
        let good = job.stable()?;
        let refusal = match self.return_to(survey, job, good, count_kept(job, good)) {
            Ok(changes) => match changes.first().and_then(|it| transaction.refusal_of(it)) {
                // Drafted all the same, it would be the job's only step at every visit.
                Some(refusal) => refusal,
                None => {
                    changes.into_iter().for_each(|change| step(transaction, change));
                    return None;
                }
            },
            Err(refusal) => refusal,
        };
        for (older, _) in
            roster.outgoing().filter(|(older, cause)| cause.is_superseded() && older.is_ready())
        {
            if let Some(Some(failed)) = roster.holders.get(older.task.index as usize)
                && transaction.ledger().task(failed.task.reference()).is_some()
            {
                let (task, reason) = (failed.task.reference(), "its version failed".into());
                step(
                    transaction,
                    Change::Job(JobChange::StopTask {
                        task,
                        afterwards: Afterwards::Nothing,
                        reason,
                    }),
                );
            }
        }
        Some(format!("the last good version cannot be put back: {refusal}"))
    }

    /// The evidence that the version is bad. A lone failure among healthy replicas may be its host's
    /// fault, so that replica is first tried once on another host.
    pub(super) fn find_failure(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Option<String> {
        let job = roster.job;
        // Replicas that a good version started get until the deadline to recover from a mishap.
        let all = is_new_program(job) || survey.since(job.declared) > deadline(job);
        let started =
            roster.filled().chain(roster.lingering()).filter(|Replica { task, .. }| {
                task.intent == Intent::Run
                    && !job.is_held(task.index)
                    && !roster.is_added(task.index)
                    && (all || task.assigned_index >= job.declared_index)
            });
        // Canaries that have lent their places run on, and can fail meanwhile.
        let lending = roster.outgoing().map(|(it, _)| it);
        let lending = lending.filter(|it| job.has_lent_place_of(it.task));
        let started: Vec<_> = started.chain(lending).collect();
        let mut failures = started.iter().filter_map(|it| failure(survey, roster, it));
        let (replica, evidence) = failures.next()?;
        let lone =
            failures.next().is_none() && started.len() > 2 && !job.is_held(replica.task.index);
        let moved = lone
            && !has_moved(job)
            && self.try_elsewhere(survey, transaction, job, (replica, evidence.clone()));
        (!moved).then_some(evidence)
    }

    /// Gives a replacement that has failed in a drain one other host.
    fn retry_replacement(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) {
        let job = roster.job;
        let owed = survey.ledger.owed_by(job);
        let successors = owed.filter_map(|(index, _)| roster.holders[index as usize].as_ref());
        let mut untried = successors
            .filter(|it| it.task.intent == Intent::Run && !survey.ledger.track(it.task).is_move);
        if let Some(failed) = untried.find_map(|it| failure(survey, roster, it)) {
            self.try_elsewhere(survey, transaction, job, failed);
        }
    }

    fn try_elsewhere(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        (replica, evidence): (&Replica, String),
    ) -> bool {
        let opening = [Opening::moving(replica.task, evidence)];
        !job.has_volumes()
            && job.class().is_committed()
            && grant_openings(survey, &mut self.rng, transaction, (job, Urgency::Owed), &opening)
                .is_ok()
    }
}

impl Roster<'_> {
    /// A clause for a failed scale, on how to end a replica that was kept to serve.
    pub(super) fn advice(&self) -> Option<String> {
        let mut outgoing = self.outgoing();
        let (Replica { task, host, .. }, _) =
            outgoing.find(|(it, cause)| *cause == Reason::ScaledDown && it.is_ready())?;
        let (id, host) = (task.id, host.name());
        Some(format!("; task {id} serves in its stead, and if that must end first, drain {host}"))
    }
}

/// Whether a replica of the present version has been moved.
fn has_moved(job: &Job) -> bool {
    job.moved.is_some_and(|moved| moved >= job.declared)
}

fn failure<'r, 'a>(
    survey: &Survey,
    roster: &Roster,
    replica: &'r Replica<'a>,
) -> Option<(&'r Replica<'a>, String)> {
    match roster.verdict(survey, replica) {
        Verdict::Failed(evidence) => Some((replica, evidence)),
        Verdict::Proven | Verdict::Pending => None,
    }
}

pub(super) fn has_a_host(survey: &Survey, release: &Release) -> bool {
    let mut hosts = survey.ledger.hosts_after("");
    hosts.any(|host| host.is_open() && survey.ledger.missing_label(host, &release.spec).is_none())
}

/// Whether there is a good version whose replicas the present one replaces, and that has somewhere to run.
fn has_a_way_back(survey: &Survey, job: &Job) -> bool {
    job.stable().is_some_and(|stable| {
        let mut tasks = survey.ledger.tasks_of(job);
        let is_no_worse_off = stable.spec.require == job.spec().require
            || tasks.any(|(task, host)| {
                job.is_stable(task) && !task.is_stopping() && host.standing == Standing::Present
            });
        job.current.runs_otherwise_than(stable)
            && (is_new_program(job) && is_no_worse_off || has_a_host(survey, stable))
    })
}

pub(crate) fn is_to_be_undone(survey: &Survey, job: &Job) -> bool {
    job.rollout == Rollout::Failed && has_a_way_back(survey, job)
}

/// The evidence that a best-effort version finds no host for a replica that the last one had.
pub(super) fn unplaced(survey: &Survey, roster: &Roster) -> Option<String> {
    let (job, had) = (roster.job, roster.job.stable()?.replicas);
    let waiting = job
        .queue()
        .find(|it| it.index < had && !job.is_held(it.index))
        .filter(|_| has_a_way_back(survey, job))?;
    let began = job.declared.max(job.queued_since).max(survey.ledger.course(job).vacated);
    let stirred = roster.filled().map(|it| it.task.since).fold(began, Ord::max);
    let mut replicas = roster.filled().chain(roster.outgoing().map(|(it, _)| it));
    let is_stuck = survey.since(stirred) > DEADLINE
        && (roster.outgoing().next().is_some()
            || roster.filled().next().is_none() && has_a_host(survey, job.stable()?)
            || fits_more_often(survey, job, job.stable()?))
        && !roster.awaits_an_end(survey)
        && roster.filled().all(|it| roster.is_proven(survey, it))
        && replicas.all(|it| is_heard(survey, it));
    is_stuck.then(|| {
        let labels = job.spec().require.iter().map(|(key, value)| format!(", {key}={value}"));
        format!(
            "no host took replica {} in {} s; it needs {} of memory{}",
            waiting.index,
            DEADLINE.as_secs(),
            job.spec().template.memory,
            labels.collect::<String>()
        )
    })
}

/// Whether the open hosts would take more replicas of `old` than of the job's present version, which
/// they cannot take in full.
fn fits_more_often(survey: &Survey, job: &Job, old: &Release) -> bool {
    let room = |release: &Release| {
        let mut job = job.clone();
        job.current = release.clone();
        let hosts = survey.ledger.hosts_after("").filter(|host| {
            host.is_open() && survey.ledger.missing_label(host, job.spec()).is_none()
        });
        let places = hosts.map(|host| {
            let own = || host.tasks.values().filter(|task| task.job == job.id);
            let memory = host.spare_memory() + own().map(|task| task.size.memory).sum();
            let ports = survey.port_room(host, &job, own().next().map(|task| task.id));
            (memory.0 / job.size().memory.0.max(1)).min(ports.unwrap_or(0).into())
        });
        places.sum::<u64>()
    };
    room(&job.current) < room(old).min(old.replicas.min(job.current.replicas).into())
}

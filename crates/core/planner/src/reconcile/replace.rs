//! Fills the places that a service has lost, and says which services stand in the way of a drain.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{
    Afterwards, Change, Host, HostChange, Job, JobChange, Reason, Standing, Transaction,
};
use tailbound_model::JobKey;
use tailbound_wire::Phase;

use super::{
    rollout::is_to_be_undone,
    roster::{Roster, explain},
};
use crate::{
    Planner, Survey,
    placement::{Opening, Urgency, grant_openings},
    silence::OVERDUE_AFTER,
};

/// Stops the tasks that their hosts will not start, lest a replica run twice.
pub(super) fn stop_withheld(survey: &Survey, transaction: &mut Transaction, job: &Job) {
    for (task, _) in survey.ledger.tasks_of(job) {
        if !task.is_stopping() && task.trouble() == Some(Phase::MAY_RUN_ELSEWHERE) {
            let (task, reason) = (task.reference(), Phase::MAY_RUN_ELSEWHERE.into());
            let stop = JobChange::StopTask { task, afterwards: Afterwards::Nothing, reason };
            super::step(transaction, Change::Job(stop));
        }
    }
}

impl Planner {
    /// Grants a replica for every empty place that has room, and says why any other has none.
    pub(super) fn replace_missing(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        // A failed version takes no more places from the one before it.
        let is_halted = is_to_be_undone(survey, roster.job);
        let kept = roster.outgoing().filter(|(_, cause)| is_halted && cause.is_superseded());
        let kept: BTreeSet<_> = kept.map(|(replica, _)| replica.task.index).collect();
        let empty = (0..)
            .zip(&roster.holders)
            .filter(|(index, holder)| holder.is_none() && !kept.contains(index));
        let openings = empty.map(|(index, _)| {
            let before =
                roster.surplus.iter().rev().find(|(replica, _)| replica.task.index == index);
            let reason = before.map_or("its place was empty".into(), |(replica, cause)| {
                format!("replaces task {}: {}", replica.task.id, explain(*cause, replica))
            });
            let declined = before.filter(|(_, cause)| *cause == Reason::Declined);
            let replaces = declined.map(|(replica, _)| replica.task.reference());
            Opening { index, replaces, reason: Some(reason) }
        });
        let openings: Vec<_> = openings.collect();
        if !openings.is_empty() {
            survey.check_no_later_copy(roster.job)?;
        }
        grant_openings(survey, &mut self.rng, transaction, (roster.job, Urgency::Owed), &openings)
            .map_err(|no_room| format!("no room for a replacement: {no_room}"))
    }
}

impl Survey<'_> {
    /// A restored backup lacks the tasks that came after it, and any of them may be a replica that must
    /// not run twice. Replicas with volumes have a wait of their own.
    fn check_no_later_copy(&self, job: &Job) -> Result<(), String> {
        if !self.ledger.awaits_resume() || !job.spec().stops_first() || job.has_volumes() {
            return Ok(());
        }
        let mut hosts = self.ledger.hosts_after("").filter(|it| it.standing == Standing::Present);
        hosts.try_for_each(|host| match self.ledger.unknown_work(host) {
            Some(doubt) => Err(format!(
                "the cluster was restored, and a replica may still run on {}: {doubt}",
                host.name()
            )),
            None => Ok(()),
        })?;
        // A host that the backup lacks gets as long to call as any other has before it is given up.
        match self.ledger.hears_hosts_since().is_some_and(|it| self.since(it) < OVERDUE_AFTER) {
            true => Err("the cluster was restored, and a replica may still run on a host that \
                         joined after the backup"
                .into()),
            false => Ok(()),
        }
    }

    /// The services that hold up the drain of `host`, or would, with the reasons.
    pub fn drain_blockers(&self, host: &Host) -> Vec<(JobKey, String)> {
        let mut blockers: BTreeMap<_, _> = self.immovable(host).into_iter().collect();
        let owing: BTreeMap<_, _> =
            self.ledger.owed_to(host).map(|(job, _)| (job.id, job)).collect();
        for job in owing.into_values() {
            if let Some(reason) = Roster::new(self, job).hindrance(self) {
                blockers.entry(job.name().clone()).or_insert(reason);
            }
        }
        blockers.into_iter().collect()
    }

    /// The services on `host` that have nowhere else to go right now.
    fn immovable(&self, host: &Host) -> Vec<(JobKey, String)> {
        let mut trial = Transaction::new(self.ledger);
        if trial
            .push(Change::Host(HostChange::SetDraining { host: host.id, draining: true }))
            .is_err()
        {
            return Vec::new();
        }
        let draining = trial.ledger().clone();
        let survey = self.of(&draining);
        let committed = host.tasks.values().filter(|task| task.class.is_committed());
        let jobs: BTreeSet<_> = committed.map(|task| task.job).collect();
        let jobs = jobs.into_iter().filter_map(|id| draining.job(id));
        let mut planner = Planner::new(0);
        jobs.filter(|job| !job.stopped && job.class().is_committed())
            .filter(|job| !job.spec().template.every_host)
            .filter_map(|job| {
                let mut own = host.tasks.values().filter(|task| task.job == job.id);
                if let Some(bound) = own.find(|task| task.volume.is_some() && !task.is_stopping()) {
                    let (name, index) = (job.name(), bound.index);
                    let reason = format!(
                        "replica {index} stays with its volumes; stop the job, or see `tailbound volume --help`"
                    );
                    return Some((name.clone(), reason));
                }
                let replaced =
                    planner.replace_missing(&survey, &mut trial, &Roster::new(&survey, job));
                Some((job.name().clone(), replaced.err()?))
            })
            .collect()
    }
}

//! Fills the places that a service has lost, and says which services stand in the way of a drain.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{Change, Host, HostChange, Reason, Transaction};
use tailbound_model::JobKey;

use super::{
    rollout::is_to_be_undone,
    roster::{Roster, explain},
};
use crate::{
    Planner, Survey,
    placement::{Opening, Urgency, grant_openings},
};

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
        grant_openings(survey, &mut self.rng, transaction, (roster.job, Urgency::Owed), &openings)
            .map_err(|no_room| format!("no room for a replacement: {no_room}"))
    }
}

impl Survey<'_> {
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

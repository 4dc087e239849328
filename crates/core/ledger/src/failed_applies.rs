//! Deploys that failed and left no version to undo, so that the `rollback` which follows one undoes no other.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tailbound_model::JobKey;

use crate::{Job, Ledger, Refusal, Rollout};

/// What a failed `apply` did to one of its jobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// The job.
    pub job: JobKey,
    /// The version that its file was accepted as, if it was.
    pub version: Option<u32>,
    /// Whether that version was new.
    pub changed: bool,
}

impl Job {
    /// The log index at which its newest version came.
    pub fn latest_index(&self) -> u64 {
        self.declared_index.max(self.unstarted().map_or(0, |it| it.index))
    }

    /// Whether a deploy has failed since then, without a version of its own.
    pub fn follows_a_failed_apply(&self) -> bool {
        self.failed_apply.is_some_and(|index| index >= self.latest_index())
    }

    /// Whether a rollback would undo just what `attempt` asked for.
    fn has_deploy_of(&self, attempt: &Attempt) -> bool {
        let version = attempt.version.map(|it| self.waited(it).map_or(it, |it| it.version));
        let is_unfinished = self.waiting().is_some() || self.rollout == Rollout::Rolling;
        // It passes over a version that changed only the count.
        let is_new_program = self.waiting().is_some()
            || self.stable().is_none_or(|it| !it.is_same_program(self.spec()));
        version == Some(self.latest_version())
            && is_new_program
            && (attempt.changed || is_unfinished)
    }
}

impl Ledger {
    /// Notes a client's failed `apply`. With no `attempts`, it could not even tell which jobs it was for.
    pub(crate) fn note_failed_apply(&mut self, attempts: &[Attempt]) {
        for attempt in attempts {
            if self.with_job(&attempt.job, |job| job.has_deploy_of(attempt)) == Some(false) {
                self.note_failed_apply_of(&attempt.job);
            }
        }
        if attempts.is_empty() {
            let tokens = BTreeSet::from_iter(self.access.tokens.values().map(|it| &*it.name));
            let is_live = |by: &str| by.rsplit('/').next().is_some_and(|it| tokens.contains(it));
            let live = self.failed_applies.clone().into_iter().filter(|(by, _)| is_live(by));
            let newest = (self.events.by.clone().unwrap_or_default(), self.version.index);
            self.failed_applies = live.chain([newest]).collect();
        }
    }

    pub(crate) fn note_failed_apply_of(&mut self, name: &JobKey) {
        if self.cluster_version() >= 4
            && self.revive(name.as_str()).is_ok()
            && let Some(job) =
                self.job_named(name.as_str()).filter(|it| !it.follows_a_failed_apply())
        {
            let id = job.id;
            self.job_mut(id).failed_apply = Some(self.version.index);
            if self.jobs[&id].ended.is_some() {
                self.archive(id);
            }
        }
    }

    /// Whether any client has had an `apply` of unknown jobs fail, from log index `since` on.
    pub fn has_failed_applies(&self, since: u64) -> bool {
        self.failed_applies.values().any(|index| *index >= since)
    }

    /// Gives `refusal` if the client of the present command has.
    pub(crate) fn check_no_failed_apply(&self, since: u64, refusal: &str) -> Result<(), Refusal> {
        match self.failed_applies.get(self.events.by.as_deref().unwrap_or_default()) {
            Some(index) if *index >= since => Err(Refusal::Invalid(refusal.into())),
            _ => Ok(()),
        }
    }
}

//! Applies log entries. Every change checks all that can fail before it alters anything.

mod access;
mod books;
mod capacity;
mod grants;
mod hosts;
mod jobs;
mod queueing;
mod reports;
mod standby;
mod succession;
mod volume_orders;
mod volume_search;
mod volumes;

use tailbound_model::{JobKey, Resources};

use crate::{
    BatchChange, Change, Command, Conflict, Declaration, Entry, Event, EventKind,
    FINISHED_RETENTION, HostChange, JobChange, Ledger, Outcome, Placement, Receipt, Refusal, Stamp,
    outcome::Rejection,
};

/// Whether the same command must grant every place that the change leaves empty.
fn opens_places(change: &Change) -> bool {
    matches!(change, Change::Job(JobChange::Declare(_) | JobChange::Promote { .. }))
}

/// The job that a client's command would give a version. A rollback may be the leader's own, which it
/// tries again and again.
fn applied_job(command: &Command) -> Option<&JobKey> {
    command.changes.iter().find_map(|change| match change {
        Change::Job(JobChange::Declare(it)) if it.cause != crate::Cause::Rollback => {
            Some(&it.spec.name)
        }
        _ => None,
    })
}

impl Ledger {
    /// Applies the committed entry at `index`, and returns one outcome for each of its commands.
    pub fn apply(&mut self, index: u64, entry: &Entry) -> Vec<Outcome> {
        // A term begins with an entry that is not the ledger's.
        let begins_term = index != self.version.index + 1;
        self.note_outage(entry.stamp, entry.blind, begins_term);
        if begins_term {
            self.note_leaderless(entry.stamp);
        }
        self.advance(index, entry.stamp);
        self.expire();
        let mut as_drafted = true;
        let outcomes = entry.commands.iter().map(|command| {
            let secrets = self.access.secrets.len();
            let outcome = self.apply_command(command, as_drafted);
            if command.changes.iter().any(access::names_a_secret)
                && self.access.secrets.len() <= secrets
            {
                self.erased_at = index;
            }
            // Later commands were planned on a ledger that a refusal had left as it was.
            as_drafted &= !matches!(outcome, Outcome::Conflict(_))
                || command.is_refusal() && self.cluster_version() >= 3;
            outcome
        });
        let outcomes = outcomes.collect();
        self.timeline.extend(index);
        outcomes
    }

    pub(crate) fn advance(&mut self, index: u64, stamp: Stamp) {
        self.version.index = index;
        self.stamp = Stamp { wall: stamp.wall, steady: self.stamp.steady.max(stamp.steady) };
    }

    fn expire(&mut self) {
        let now = self.stamp.steady;
        self.keys.expire(now);
        self.credentials.expire(now);
        self.expire_history();
        self.expire_records(now);
        while let Some(&(at, id)) = self.ended.front()
            && now.since(at) > FINISHED_RETENTION
        {
            self.ended.pop_front();
            if self.job(id).is_some_and(|job| job.ended == Some(at)) {
                self.drop_ended(id);
            }
        }
    }

    /// Leaves only the record of a job that has ended.
    pub(crate) fn drop_ended(&mut self, id: tailbound_model::JobId) {
        if let Some(job) = self.jobs.remove(&id) {
            self.job_ids.remove(job.name());
            self.release_user(job.name());
            self.spec_bytes -= job.spec_bytes();
        }
    }

    /// `as_drafted` says whether every earlier command of the entry went as its author expected.
    pub(crate) fn apply_command(&mut self, command: &Command, as_drafted: bool) -> Outcome {
        if let Some(outcome) = command.key.and_then(|key| self.recall(key)) {
            return outcome;
        }
        self.events.by.clone_from(&command.by);
        let result = match command.changes.as_slice() {
            [
                Change::Host(HostChange::Register(_))
                | Change::Host(HostChange::Report(_))
                | Change::Batch(BatchChange::Dispatch { .. }),
            ] => self.apply_changes(&command.changes),
            // Any other may have been planned on what an earlier command would have done.
            _ if !as_drafted => Err(Conflict::Premise.into()),
            [change] if !opens_places(change) => self.apply_changes(&command.changes),
            changes => {
                let mut copy = self.clone();
                let result = copy.apply_changes(changes);
                let result = result.and_then(|it| self.check_versions(changes, &copy).map(|()| it));
                result.inspect(|_| *self = copy)
            }
        };
        if let (Err(Rejection::Refused(refusal)), Some(job)) = (&result, applied_job(command))
            && self.cluster_version() >= 3
            && !matches!(refusal, Refusal::UnknownTeam(_))
        {
            self.record_refusal(job, refusal);
            self.note_failed_apply_of(job);
        }
        self.events.by = None;
        self.release_held_runs();
        self.pass_on_ends();
        let outcome = result.map_or_else(Outcome::from, Outcome::Accepted);
        if let Some(key) = command.key
            && !matches!(outcome, Outcome::Conflict(_))
        {
            self.keys.remember(self.stamp.steady, key, &outcome);
        }
        outcome
    }

    /// Checks new versions against their teams' limits as a whole command leaves them, since it may go on
    /// to shrink the replicas that they keep.
    fn check_versions(&self, changes: &[Change], after: &Self) -> Result<(), Rejection> {
        for change in changes {
            if let Change::Job(JobChange::Declare(Declaration { spec, cause, .. })) = change
                && (spec.template.class.is_committed()
                    || self.counts_teams_tasks() && !spec.shape.is_batch())
                && !self
                    .job_named(spec.name.as_str())
                    .is_some_and(|it| it.is_rescued_by(spec, *cause))
                && let Some(job) = after.job_named(spec.name.as_str())
                && !job.is_undoing_a_failure()
            {
                after.check_pile(self, job, *cause).map_err(Refusal::OverQuota)?;
                self.check_claim(&spec.name, || after.claim(job)).map_err(Refusal::OverQuota)?;
                if !spec.template.class.is_committed() {
                    // A promotion queues the rest, and is not checked.
                    let is_tried = job.canary.is_some() && *cause == crate::Cause::Submit;
                    let more = if is_tried { job.current.replicas } else { job.queued() as u32 };
                    let replaced = self.job(job.id).map_or(0, |it| it.queued());
                    self.check_requeue(spec.name.team(), more, replaced)?;
                }
            }
        }
        Ok(())
    }

    fn apply_changes(&mut self, changes: &[Change]) -> Result<Receipt, Rejection> {
        let mut receipt = Receipt { index: self.version.index, ..Receipt::default() };
        for change in changes {
            self.apply_change(change, &mut receipt)?;
        }
        let Some(job) = receipt.job.and_then(|id| self.job(id)) else { return Ok(receipt) };
        receipt.version = job.current.version;
        if job.class().is_committed() && !job.stopped {
            let mut places = vec![None; job.current.replicas as usize];
            for (task, host) in self.tasks_of(job).filter(|(task, _)| job.is_current(task)) {
                places[task.index as usize] = Some(Placement {
                    task: task.id,
                    host: host.name().clone(),
                    measurement_age_ms: task.measurement_age_ms,
                });
            }
            let declared = changes.iter().any(opens_places);
            let is_missing = |(index, place): (u32, &Option<_>)| {
                place.is_none() && !self.may_stay_empty(job, index)
            };
            if declared && (0..).zip(&places).any(is_missing) {
                return Err(Conflict::Incomplete.into());
            }
            // A lost replica holds its place until it is replaced, but is no placement to rely on.
            let is_heard = |it: &Placement| {
                self.host_named(it.host.as_str())
                    .is_some_and(|it| it.standing == crate::Standing::Present)
            };
            receipt.placements = places.into_iter().flatten().filter(is_heard).collect();
        }
        Ok(receipt)
    }

    pub(crate) fn refuse(
        &mut self,
        job: Option<&JobKey>,
        refusal: Refusal,
        of_file: bool,
    ) -> Rejection {
        if let Some(job) = job.filter(|_| of_file) {
            self.note_failed_apply_of(job);
        }
        if let Some(job) = job.filter(|_| self.cluster_version() >= 3 || refusal.is_for_room()) {
            self.record_refusal(job, &refusal);
        }
        refusal.into()
    }

    fn record_refusal(&mut self, job: &JobKey, refusal: &Refusal) {
        self.record(Event::new(EventKind::Refused).job(job).because(&*refusal.to_string()));
    }

    /// Whether an earlier entry, from index `first` on, freed room on a host that now fits `size`.
    pub(crate) fn has_freed(&self, size: Resources, first: u64) -> bool {
        let freeing = self
            .events_since(first)
            .filter(|event| matches!(event.kind, EventKind::Released | EventKind::Budget));
        let mut hosts = freeing.filter_map(|event| self.host_named(event.host.as_ref()?.as_str()));
        hosts.any(|host| size.fits(host.free()))
    }

    /// Whether an earlier entry, from index `first` on, may have lowered what `team` holds of its quota.
    pub(crate) fn has_relieved(&self, team: &str, first: u64) -> bool {
        self.events_since(first).any(|event| match event.kind {
            EventKind::Released => event.job.is_some_and(|job| job.team() == team),
            kind => kind == EventKind::HostLost,
        })
    }

    /// The events of earlier entries, from index `first` on.
    fn events_since(&self, first: u64) -> impl Iterator<Item = Event> {
        let events = self.events_from(0, |_| true).rev().take_while(move |it| it.index >= first);
        events.filter(|event| event.index < self.version.index)
    }
}

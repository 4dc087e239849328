//! Applies log entries. Every change checks all that can fail before it alters anything.

mod books;
mod grants;
mod hosts;
mod jobs;
mod queueing;
mod reports;

use crate::format1::model::{JobName, Resources};

use crate::format1::{
    AccessChange, Change, Command, Conflict, Entry, Event, EventKind, FINISHED_RETENTION, Ledger,
    Outcome, Placement, Receipt, Refusal, Stamp, outcome::Rejection,
};

impl Ledger {
    /// Applies the committed entry at `index`.
    pub fn apply(&mut self, index: u64, entry: &Entry) -> Vec<Outcome> {
        self.advance(index, entry.stamp);
        self.expire();
        let mut as_drafted = true;
        let outcomes = entry.commands.iter().map(|command| {
            let outcome = self.apply_command(command, as_drafted);
            as_drafted &= !matches!(outcome, Outcome::Conflict(_));
            outcome
        });
        outcomes.collect()
    }

    pub(crate) fn advance(&mut self, index: u64, stamp: Stamp) {
        self.version.index = index;
        self.stamp = Stamp { wall: stamp.wall, steady: self.stamp.steady.max(stamp.steady) };
    }

    fn expire(&mut self) {
        let now = self.stamp.steady;
        self.keys.expire(now);
        self.history.expire(now);
        while let Some(&(at, id)) = self.ended.front()
            && now.since(at) > FINISHED_RETENTION
        {
            self.ended.pop_front();
            if self.job(id).is_some_and(|job| job.ended == Some(at))
                && let Some(job) = self.jobs.remove(&id)
            {
                self.job_ids.remove(job.name());
                self.spec_bytes -= job.spec_bytes();
            }
        }
    }

    pub(crate) fn apply_command(&mut self, command: &Command, as_drafted: bool) -> Outcome {
        if let Some(outcome) = command.key.and_then(|key| self.recall(key)) {
            return outcome;
        }
        let result = match command.changes.as_slice() {
            [Change::Register(_) | Change::Report(_) | Change::Dispatch { .. }] => {
                self.apply_changes(&command.changes)
            }
            // Any other may have been planned on what an earlier command would have done.
            _ if !as_drafted => Err(Conflict::Premise.into()),
            [change] if !matches!(change, Change::Declare(_)) => {
                self.apply_changes(&command.changes)
            }
            changes => {
                let mut copy = self.clone();
                copy.apply_changes(changes).inspect(|_| *self = copy)
            }
        };
        let outcome = result.map_or_else(Outcome::from, Outcome::Accepted);
        if let Some(key) = command.key
            && !matches!(outcome, Outcome::Conflict(_))
        {
            self.keys.remember(self.stamp.steady, key, &outcome);
        }
        outcome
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
            let declared = changes.iter().any(|change| matches!(change, Change::Declare(_)));
            if declared && places.contains(&None) {
                return Err(Conflict::Incomplete.into());
            }
            receipt.placements = places.into_iter().flatten().collect();
        }
        Ok(receipt)
    }

    pub(crate) fn apply_change(
        &mut self,
        change: &Change,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        match change {
            Change::Declare(declaration) => receipt.job = Some(self.declare(declaration)?),
            Change::Confirm(job) => {
                receipt.index = self.active_job(*job)?.declared_index;
                receipt.job = Some(*job);
                receipt.unchanged = true;
            }
            Change::Refuse { job, refusal } => {
                return Err(self.refuse(job.as_ref(), refusal.clone()));
            }
            Change::StopJob(job) => {
                receipt.unchanged = !self.stop_job(*job)?;
                receipt.job = Some(*job);
            }
            Change::Run { job, scheduled } => {
                self.run(*job, *scheduled)?;
                receipt.job = Some(*job);
            }
            Change::Settle { job, version, failure } => {
                self.settle(*job, *version, failure.as_deref())?;
            }
            Change::Size { job, cpu, replicas, reason } => {
                self.size(*job, *cpu, *replicas, reason)?
            }
            Change::Block { job, reason } => self.block(*job, reason.as_deref())?,
            Change::Grant(grant) => self.grant(grant, &mut receipt.displaced)?,
            Change::Resize { task, cpu, measurement_age_ms, reason } => {
                self.resize(*task, *cpu, *measurement_age_ms, reason)?;
            }
            Change::StopTask { task, afterwards, reason } => {
                self.task(*task).ok_or(Conflict::Task)?;
                self.stop_task(*task, *afterwards, Some(reason));
            }
            Change::Dispatch { job, hosts } => self.dispatch(*job, hosts)?,
            Change::Register(hello) => self.register(hello)?,
            Change::Report(report) => self.report(report)?,
            Change::SetLost { host, lost } => self.set_lost(*host, *lost)?,
            Change::SetDraining { host, draining } => self.set_draining(*host, *draining)?,
            Change::Forget(host) => self.forget(*host)?,
            Change::Access(change) => self.change_access(change)?,
            Change::RefuseRoom { no_room, unseen, .. } if self.has_freed(no_room.size, *unseen) => {
                return Err(Conflict::Premise.into());
            }
            Change::RefuseRoom { job, no_room, .. } => {
                return Err(self.refuse(Some(job), Refusal::NoRoom(no_room.clone())));
            }
            Change::Expect(foreseen) if foreseen.holds(self) => {}
            Change::Expect(_) => return Err(Conflict::Premise.into()),
        }
        Ok(())
    }

    fn refuse(&mut self, job: Option<&JobName>, refusal: Refusal) -> Rejection {
        if let (Some(job), Refusal::NoRoom(_) | Refusal::Impossible(_)) = (job, &refusal) {
            self.record(Event::new(EventKind::Refused).job(job).because(&*refusal.to_string()));
        }
        refusal.into()
    }

    fn has_freed(&self, size: Resources, first: u64) -> bool {
        let events = self.events.iter().rev().take_while(|event| event.index >= first);
        let freeing = events.filter(|event| {
            event.index < self.version.index
                && matches!(event.kind, EventKind::Released | EventKind::Budget)
        });
        let mut hosts = freeing.filter_map(|event| self.host_named(event.host.as_ref()?.as_str()));
        hosts.any(|host| size.fits(host.free()))
    }

    fn change_access(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        let (AccessChange::SetSecret(name, _) | AccessChange::RemoveSecret(name)) = change else {
            return self.access.apply(change, self.version);
        };
        let users = self.jobs.values().filter(|job| job.ended.is_none()).filter(|job| {
            job.templates
                .values()
                .any(|template| template.secrets.values().any(|used| used == name))
        });
        let users: Vec<_> = users.cloned().collect();
        if let (AccessChange::RemoveSecret(_), Some(user)) = (change, users.first()) {
            return Err(Refusal::Invalid(format!(
                "job {} uses the secret {name}, or would after a rollback; stop or change it first",
                user.name()
            )));
        }
        self.access.apply(change, self.version)?;
        users.iter().flat_map(|job| job.live.values()).for_each(|host| self.reassign(*host));
        Ok(())
    }
}

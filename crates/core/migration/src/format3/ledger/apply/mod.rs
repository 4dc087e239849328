mod books;
mod capacity;
mod grants;
mod hosts;
mod jobs;
mod queueing;
mod reports;
mod succession;
mod volume_orders;
mod volume_search;
mod volumes;
mod volumes_format_2;

use crate::format3::model::{JobId, JobName, Resources};

use crate::format3::ledger::{
    AccessChange, Change, Command, Conflict, Entry, Event, EventKind, FINISHED_RETENTION, HostId,
    Ledger, Outcome, Placement, Receipt, Refusal, Stamp, outcome::Rejection,
};

impl Ledger {
    pub fn apply(&mut self, index: u64, entry: &Entry) -> Vec<Outcome> {
        // A term begins with an entry that is not the ledger's.
        self.note_outage(entry.stamp, index != self.version.index + 1);
        self.advance(index, entry.stamp);
        self.expire();
        let mut as_drafted = true;
        let outcomes = entry.commands.iter().map(|command| {
            let secrets = self.access.secrets.len();
            let outcome = self.apply_command(command, as_drafted);
            if command.changes.iter().any(names_a_secret) && self.access.secrets.len() <= secrets {
                self.erased_at = index;
            }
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
        self.added.credentials.expire(now);
        self.expire_history();
        self.records.expire(now);
        while let Some(&(at, id)) = self.ended.front()
            && now.since(at) > FINISHED_RETENTION
        {
            self.ended.pop_front();
            if self.job(id).is_some_and(|job| job.ended == Some(at))
                && let Some(job) = self.jobs.remove(&id)
            {
                self.job_ids.remove(job.name());
                self.added.runs.forget(id);
                self.added.mishaps.remove(&id);
                self.added.volumes.counted.remove(&id);
                self.release_user(job.name());
                self.spec_bytes -= job.spec_bytes();
            }
        }
    }
    pub(crate) fn apply_command(&mut self, command: &Command, as_drafted: bool) -> Outcome {
        if let Some(outcome) = command.key.and_then(|key| self.recall(key)) {
            return outcome;
        }
        self.events.by.clone_from(&command.by);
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
        self.events.by = None;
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
            let is_missing = |(index, place): (u32, &Option<_>)| {
                place.is_none() && !self.may_stay_empty(job, index)
            };
            if declared && (0..).zip(&places).any(is_missing) {
                return Err(Conflict::Incomplete.into());
            }
            receipt.placements = places.into_iter().flatten().collect();
        }
        Ok(receipt)
    }

    fn confirm(&self, id: JobId, receipt: &mut Receipt) -> Result<(), Conflict> {
        let job = self.job(id).filter(|job| !job.stopped || !self.replays_format_2);
        receipt.index = job.ok_or(Conflict::Job)?.declared_index;
        (receipt.job, receipt.unchanged) = (Some(id), true);
        Ok(())
    }

    fn make_way(&mut self, job: JobId, host: HostId) -> Result<(), Conflict> {
        self.active_job(job)?;
        self.known_host(host)?;
        self.set_way(job, Some(host));
        Ok(())
    }

    pub(crate) fn apply_change(
        &mut self,
        change: &Change,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        match change {
            Change::Declare(declaration) => receipt.job = Some(self.declare(declaration)?),
            Change::Confirm(job) => self.confirm(*job, receipt)?,
            Change::Refuse { job, refusal } => {
                return Err(self.refuse(job.as_ref(), refusal.clone()));
            }
            Change::StopJob(job) => {
                receipt.unchanged = !self.stop_job(*job)?;
                receipt.job = Some(*job);
            }
            // The command's own declaration has started the run that it asks for.
            Change::Run { job, .. }
                if receipt.job == Some(*job)
                    && self.job(*job).is_some_and(|it| it.queued() > 0)
                    && !self.replays_format_2 => {}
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
            Change::Learn { job, version, profile, vouch } => {
                self.learn_profile(*job, *version, profile, *vouch)?;
            }
            Change::Trust(task) => self.trust(*task)?,
            Change::SetBar { job, bar } => {
                self.active_job(*job)?;
                self.course_mut(*job).bar = Some(*bar);
            }
            Change::KeepCeiling { job, max_replicas } => {
                self.active_job(*job)?;
                self.course_mut(*job).ceiling = Some(*max_replicas);
            }
            Change::Forgo { job, index } => self.forgive_place(*job, *index),
            Change::MakeWay { job, host } => self.make_way(*job, *host)?,
            Change::FreeKeptRoom(job) => {
                self.active_job(*job)?;
                self.release_kept_room(*job);
            }
            Change::Drive(task) => self.drive(*task)?,
            Change::Publish { job, version } => self.publish(*job, *version)?,
            Change::Grant(grant) => self.grant(grant, &mut receipt.displaced)?,
            Change::Resize { task, cpu, measurement_age_ms, reason } => {
                self.resize(*task, *cpu, *measurement_age_ms, reason)?;
            }
            Change::StopTask { task, afterwards, reason } => {
                self.task(*task).ok_or(Conflict::Task)?;
                self.stop_task(*task, *afterwards, Some(reason));
            }
            Change::Dispatch { job, hosts } => self.dispatch(*job, hosts)?,
            Change::Teach(lesson) => self.take_lesson(lesson),
            Change::Register(hello) => self.register(hello)?,
            Change::Report(report) => self.report(report)?,
            Change::SetLost { host, lost } => self.set_lost(*host, *lost)?,
            Change::SetDraining { host, draining } => self.set_draining(*host, *draining)?,
            Change::Forget(host) => self.forget(*host)?,
            Change::Revive(job) => self.revive(job.as_str())?,
            Change::Volumes(job, order) => self.order_volumes(job, order)?,
            Change::ResumeVolumes { force } => self.resume_volumes(*force)?,
            Change::Access(change) => {
                self.change_access(change)?;
                self.record(
                    crate::format3::ledger::Event::new(crate::format3::ledger::EventKind::Access)
                        .because(&*change.told()),
                );
            }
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
        let events = self.events_from(0, |_| true).rev().take_while(|event| event.index >= first);
        let freeing = events.filter(|event| {
            event.index < self.version.index
                && matches!(event.kind, EventKind::Released | EventKind::Budget)
        });
        let mut hosts = freeing.filter_map(|event| self.host_named(event.host.as_ref()?.as_str()));
        hosts.any(|host| size.fits(host.free()))
    }

    fn change_access(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        let (AccessChange::SetSecret(name, _) | AccessChange::RemoveSecret(name)) = change else {
            return self.change_credentials(change);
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
        if let AccessChange::SetSecret(_, value) = change {
            for user in &users {
                let fits = self.access.check_size(&user.spec().template, Some((name, value)));
                let refuse =
                    |excess| format!("job {} has other secrets too: {excess}", user.name());
                fits.map_err(|excess| Refusal::Invalid(refuse(excess)))?;
            }
        }
        self.access.apply(change, self.version)?;
        users.iter().flat_map(|job| job.live.values()).for_each(|host| self.reassign(*host));
        Ok(())
    }
}
fn names_a_secret(change: &Change) -> bool {
    matches!(change, Change::Access(AccessChange::SetSecret(..) | AccessChange::RemoveSecret(_)))
}

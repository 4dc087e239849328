//! Commits room on hosts. The budget and freshness promises are enforced here.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use tailbound_model::{MAX_MEASUREMENT_AGE, Memory, Millicores, Resources, TaskState};

use crate::{
    Afterwards, Conflict, Displaced, EventKind, Grant, Host, HostId, Intent, Ledger, Rollout,
    Standing, Task, TaskRef,
};

/// The check that every grant and every growth passes.
fn admit(host: &Host, extra: Resources, measurement_age_ms: u32) -> Result<(), Conflict> {
    if host.standing != Standing::Present {
        Err(Conflict::Host)
    } else if u128::from(measurement_age_ms) > MAX_MEASUREMENT_AGE.as_millis() {
        Err(Conflict::StaleMeasurement)
    } else if !extra.fits(host.free()) {
        Err(Conflict::OverBudget)
    } else {
        Ok(())
    }
}

impl Host {
    /// The task that waits to take over the room of `task`.
    pub fn heir_of(&self, task: &Task) -> Option<&Task> {
        self.tasks.values().map(|heir| &**heir).find(|heir| heir.intent == Intent::Wait(task.id))
    }

    /// Whether a new task may wait to take over the room of `task`.
    pub fn can_bequeath(&self, task: &Task) -> bool {
        task.class.is_committed()
            && !matches!(task.intent, Intent::Wait(_))
            && self.heir_of(task).is_none()
    }
}

impl Ledger {
    pub(crate) fn grant(
        &mut self,
        grant: &Grant,
        displaced: &mut Vec<Displaced>,
    ) -> Result<(), Conflict> {
        let job = self.active_job(grant.job)?;
        let host = self.known_host(grant.host)?;
        if !job.class().is_committed() || grant.index >= job.current.replicas {
            return Err(Conflict::Job);
        }
        let own_task =
            |task| self.task(task).filter(|task| task.job == job.id).ok_or(Conflict::Task);
        let leaver = grant.replaces.map(own_task).transpose()?;
        let leaver = leaver.filter(|task| !task.is_stopping()).map(Task::outgoing);
        grant.follows.map(own_task).transpose()?;
        let predecessor = grant.inherits.map(|task| own_task(TaskRef { host: host.id, task }));
        let predecessor = predecessor.transpose()?;
        if predecessor.is_some_and(|task| !host.can_bequeath(task)) {
            return Err(Conflict::Task);
        }
        let release = match grant.control {
            Some(version) => job.good.iter().find(|it| it.version == version),
            None => Some(job.release_at(grant.index)),
        };
        let release = release.ok_or(Conflict::Job)?;
        let (revision, size) = (release.revision, release.size());
        let charge = size - predecessor.map_or_else(Resources::default, |task| task.charge);
        admit(host, charge, grant.measurement_age_ms)?;
        let awaited = grant.inherits.or(grant.follows.map(|task| task.task));
        self.check_home(job, (grant.index, host), awaited)?;
        let in_place = predecessor.filter(|task| task.index == grant.index).map(Task::reference);

        let trial = release.untested.then_some(crate::Trial::Waiting);
        if let Some(before) = in_place.or(grant.follows) {
            self.dismiss_successors(before);
        }
        let id = self.new_task_ids(1);
        if grant.control.is_some() {
            self.course_mut(grant.job).control = Some(id);
        }
        let mut task = Task {
            revision,
            size,
            charge,
            intent: awaited.map_or(Intent::Run, Intent::Wait),
            measurement_age_ms: grant.measurement_age_ms,
            trial,
            despite: grant.despite.clone(),
            ..self.new_task(id, grant.job, grant.index, grant.host)
        };
        task.volume = self.bind_volumes(&task);
        if let Some(before) = grant.follows {
            self.edit_task(before, |before| before.successor = Some(task.reference()));
        }
        let event = self.task_event(EventKind::Reserved, &task).amount(charge);
        let age = format!("measurements {} ms old", grant.measurement_age_ms);
        let reason = grant.reason.as_ref().map_or(age.clone(), |reason| format!("{reason}; {age}"));
        self.record(event.because(&*reason));
        if grant.reason.is_some() {
            self.track_mut(id).unasked = true;
        }
        self.add_task(task);
        self.host_mut(grant.host).rearranged = self.stamp.steady;
        if let Some(leaver) = leaver.filter(|it| self.task(it.reference()).is_some()) {
            self.begin_replacement(leaver, crate::Reason::Moved);
            self.track_mut(id).is_move = true;
            self.job_mut(grant.job).moved = Some(self.stamp.steady);
        }
        self.displace(grant.host, displaced);
        Ok(())
    }

    /// The host's best-effort tasks that are not stopping: the newest first, which have the least to
    /// lose. Among one team's tasks the lowest priority comes first, so priority costs no other team.
    pub fn eviction_order(&self, host: &Host) -> Vec<Arc<Task>> {
        let staying = host.tasks.values().filter(|t| !t.class.is_committed() && !t.is_stopping());
        let mut tasks: Vec<_> = staying.map(|task| (task, self.jobs[&task.job].spec())).collect();
        tasks.sort_by_key(|(task, _)| Reverse((task.assigned_index, task.id)));
        let losers: Vec<_> = tasks.iter().map(|(_, spec)| spec.name.team()).collect();
        tasks.sort_by_key(|(_, spec)| spec.priority);
        let mut of_team = BTreeMap::<_, Vec<_>>::new();
        for (task, spec) in tasks.into_iter().rev() {
            of_team.entry(spec.name.team()).or_default().push(task.clone());
        }
        losers.into_iter().filter_map(|team| of_team.get_mut(team)?.pop()).collect()
    }

    /// Evicts best-effort tasks until the rest fit in the host's uncommitted memory.
    fn displace(&mut self, host: HostId, displaced: &mut Vec<Displaced>) {
        let host = self.host(host);
        if host.best_effort.memory <= host.free().memory {
            return;
        }
        let staying = self.eviction_order(host);
        let held: Memory = staying.iter().map(|task| task.size.memory).sum();
        let mut excess = held - host.free().memory;
        let name = host.name().clone();
        let reason =
            format!("committed work needs {excess} of the memory that best-effort work held");
        for task in staying {
            if excess == Memory(0) {
                break;
            }
            excess -= task.size.memory;
            self.stop_task(task.reference(), Afterwards::Requeue(None), Some(&reason));
            let job = self.jobs[&task.job].name().clone();
            displaced.push(Displaced { job, task: task.id, host: name.clone() });
        }
    }

    pub(crate) fn resize(
        &mut self,
        reference: TaskRef,
        cpu: Millicores,
        measurement_age_ms: u32,
        reason: &str,
    ) -> Result<(), Conflict> {
        let task = self.task(reference).ok_or(Conflict::Task)?;
        let host = self.host(task.host);
        // An heir counts on its predecessor's charge, so neither may change.
        if !host.can_bequeath(task) {
            return Err(Conflict::Task);
        }
        let size = Resources { cpu, ..task.size };
        if cpu > task.size.cpu {
            admit(host, size - task.charge, measurement_age_ms)?;
            self.check_resize(task, cpu).map_err(|_| Conflict::OverQuota)?;
        }
        let now = Some(self.stamp.steady);
        let task = self.edit_task(reference, |task| {
            (task.size, task.charge.cpu, task.resized) = (size, cpu, now)
        });
        self.record(self.task_event(EventKind::Resized, &task).amount(task.charge).because(reason));
        self.fit_budget(task.host);
        Ok(())
    }

    /// Asks a live task to end. Its room stays held until its host reports that it has.
    pub(crate) fn stop_task(
        &mut self,
        task: TaskRef,
        afterwards: Afterwards,
        reason: Option<&str>,
    ) {
        let Some(held) = self.task(task) else { return };
        match (held.intent, afterwards) {
            (Intent::Wait(_), _) => self.finish_task(task, TaskState::Stopped, None),
            (Intent::Stop(_), Afterwards::Requeue(_)) => {}
            (Intent::Stop(_) | Intent::Run, _) => {
                let task = self.edit_task(task, |task| task.intent = Intent::Stop(afterwards));
                self.note_departure(task.outgoing());
                self.evict_standby(task.job, task.host);
                let kind = match afterwards {
                    Afterwards::Nothing => EventKind::Stopping,
                    Afterwards::Requeue(_) => EventKind::Evicted,
                };
                if reason.is_some() {
                    self.record(self.task_event(kind, &task).because(reason));
                }
            }
        }
    }

    /// Hands the room of a task that has just ended to its heir, if it has one.
    pub(super) fn bequeath(&mut self, ended: &Task) {
        let Some(heir) = self.host(ended.host).heir_of(ended) else { return };
        let job = &self.jobs[&ended.job];
        let may_go_back = job.rollout == Rollout::Rolling && job.stable().is_some();
        let kept = if may_go_back { ended.charge } else { Resources::default() };
        let heir = self.start_waiting(heir.reference(), kept);
        let event = self.task_event(EventKind::Resized, &heir).amount(heir.charge);
        self.record(event.because(&*format!("takes over the room of task {}", ended.id)));
    }
}

//! Commits room on hosts. The budget and freshness promises are enforced here.

use std::cmp::Reverse;

use crate::format1::model::{MAX_MEASUREMENT_AGE, Memory, Millicores, Resources, TaskState};

use crate::format1::{
    Afterwards, Conflict, Displaced, EventKind, Grant, Host, HostId, Intent, Ledger, Standing,
    Task, TaskRef,
};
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
    pub(crate) fn heir_of(&self, task: &Task) -> Option<&Task> {
        self.tasks.values().map(|heir| &**heir).find(|heir| heir.intent == Intent::Wait(task.id))
    }

    pub(crate) fn can_bequeath(&self, task: &Task) -> bool {
        task.class.is_committed()
            && !matches!(task.intent, Intent::Wait(_))
            && self.heir_of(task).is_none()
    }
}

impl Ledger {
    pub(super) fn grant(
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
        grant.replaces.map(own_task).transpose()?;
        let predecessor = grant.inherits.map(|task| own_task(TaskRef { host: host.id, task }));
        let predecessor = predecessor.transpose()?;
        if predecessor.is_some_and(|task| !host.can_bequeath(task)) {
            return Err(Conflict::Task);
        }
        let charge = job.size() - predecessor.map_or_else(Resources::default, |task| task.charge);
        admit(host, charge, grant.measurement_age_ms)?;

        let id = self.new_task_ids(1);
        let task = Task {
            charge,
            intent: grant.inherits.map_or(Intent::Run, Intent::Wait),
            measurement_age_ms: grant.measurement_age_ms,
            ..self.new_task(id, grant.job, grant.index, grant.host)
        };
        let event = self.task_event(EventKind::Reserved, &task).amount(charge);
        let age = format!("measurements {} ms old", grant.measurement_age_ms);
        let reason = grant.reason.as_ref().map_or(age.clone(), |reason| format!("{reason}; {age}"));
        self.record(event.because(&*reason));
        self.add_task(task);
        self.host_mut(grant.host).rearranged = self.stamp.steady;
        if let Some(leaver) = grant.replaces {
            self.edit_task(leaver, |task| task.leaving = true);
            self.job_mut(grant.job).moved = Some(self.stamp.steady);
        }
        self.displace(grant.host, displaced);
        Ok(())
    }

    fn displace(&mut self, host: HostId, displaced: &mut Vec<Displaced>) {
        let host = self.host(host);
        if host.best_effort.memory <= host.free().memory {
            return;
        }
        let staying = host.tasks.values().filter(|t| !t.class.is_committed() && !t.is_stopping());
        let mut staying: Vec<_> = staying.cloned().collect();
        staying.sort_by_key(|task| Reverse((task.assigned_index, task.id)));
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

    pub(super) fn resize(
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
        }
        let now = Some(self.stamp.steady);
        let task = self.edit_task(reference, |task| {
            (task.size, task.charge, task.resized) = (size, size, now)
        });
        self.record(self.task_event(EventKind::Resized, &task).amount(size).because(reason));
        self.fit_budget(task.host);
        Ok(())
    }

    pub(super) fn stop_task(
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

    pub(super) fn bequeath(&mut self, ended: &Task) {
        let Some(heir) = self.host(ended.host).heir_of(ended) else { return };
        let (index, now) = (self.version.index, self.stamp.steady);
        let heir = self.edit_task(heir.reference(), |heir| {
            (heir.intent, heir.charge) = (Intent::Run, heir.size);
            (heir.assigned_index, heir.assigned, heir.since) = (index, now, now);
        });
        let event = self.task_event(EventKind::Resized, &heir).amount(heir.charge);
        self.record(event.because(&*format!("takes over the room of task {}", ended.id)));
    }
}

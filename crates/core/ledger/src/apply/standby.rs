//! Batch tasks that wait on a host, and start there as soon as a task of their job ends.
//!
//! A standby holds no room. It takes over that of the task which ended, so it adds nothing to its
//! host's memory, its team's share or its job's `max_running`. The host and the ledger each pass the room
//! to the lowest id. The ledger frees the room only when no standby is left, even one that it has
//! recalled, since the host may have started that one already.

use std::sync::Arc;

use tailbound_model::{JobId, TaskId, TaskState};
use tailbound_wire::{Ending, Phase, TaskStatus};

use crate::{Afterwards, Conflict, EventKind, Host, HostId, Intent, Job, Ledger, Queued, Task};

impl Host {
    /// The job's standbys, the next to start first.
    pub fn standby_of(&self, job: JobId) -> impl Iterator<Item = &Task> {
        self.standby.values().map(|task| &**task).filter(move |task| task.job == job)
    }

    /// Whether the job has room here to pass on: it has tasks, and none has been asked to end.
    pub fn may_pass_room_on(&self, job: JobId) -> bool {
        let own = || self.tasks.values().map(|task| &**task).filter(|task| task.job == job);
        own().any(|task| task.batch)
            && !own().chain(self.standby_of(job)).any(|task| task.is_stopping() || task.leaving)
    }
}

impl Job {
    /// How many of its tasks have yet to get room: those in its queue, and its standbys.
    pub fn unplaced(&self) -> u64 {
        self.queued() + self.standby.len() as u64
    }
}

impl Ledger {
    /// The job's standbys with ids above `after`, in order of id.
    pub(crate) fn standby_after(&self, job: &Job, after: TaskId) -> impl Iterator<Item = Queued> {
        job.standby.range(after..).filter(move |(id, _)| **id > after).map(|(id, host)| {
            let Task { id, index, failures, moves, run, .. } = *self.host(*host).standby[id];
            Queued { id, index, failures, moves, run, bound_for: None }
        })
    }

    pub(crate) fn stand_by(&mut self, id: JobId, hosts: &[HostId]) -> Result<(), Conflict> {
        let spec = self.active_job(id)?.current.spec.clone();
        for &host in hosts {
            let fits = self.known_host(host).is_ok_and(|host| {
                host.is_open()
                    && host.may_pass_room_on(id)
                    && self.missing_label(host, &spec).is_none()
            });
            // Only a task that is being moved leaves the queue out of the order of ids. A template is
            // kept for as long as a placed task has it.
            let may_wait = |next: Queued| {
                let mut own = self.host(host).tasks.values().filter(|task| task.job == id);
                let revision = self.jobs[&id].revision_of(&next);
                next.bound_for.is_none() && own.all(|task| task.revision == revision)
            };
            if fits
                && self.jobs[&id].queue().next().is_some_and(may_wait)
                && let Some(task) = self.take_queued(id, host)
            {
                self.counts.tally(TaskState::Queued, 1);
                self.job_mut(id).standby.insert(task.id, host);
                self.host_mut(host).standby.insert(task.id, Arc::new(task));
                self.reassign_batch(host);
            }
        }
        self.index_job(id);
        Ok(())
    }

    /// Asks the host to give back those of the job's standbys that it has not started.
    pub(crate) fn recall_standby(&mut self, job: JobId, host: HostId) {
        self.edit_standby(job, host, |task| task.leaving = true);
    }

    /// Has the host give them all back, started or not, since the job is losing room there.
    pub(super) fn evict_standby(&mut self, job: JobId, host: HostId) {
        self.edit_standby(job, host, |task| task.intent = Intent::Stop(Afterwards::Requeue(None)));
    }

    fn edit_standby(&mut self, job: JobId, host: HostId, edit: impl Fn(&mut Task)) {
        let waiting = self.host(host).standby_of(job).filter(|task| !task.is_stopping());
        for task in Vec::from_iter(waiting.map(|task| task.id)) {
            edit(self.standby_mut(host, task));
            self.reassign_batch(host);
        }
    }

    /// Has the job's standbys end for good.
    pub(super) fn cancel_standby(&mut self, job: JobId) {
        for (task, host) in std::mem::take(&mut self.job_mut(job).standby) {
            self.standby_mut(host, task).intent = Intent::Stop(Afterwards::Nothing);
            self.counts.tally(TaskState::Queued, -1);
            self.reassign_batch(host);
        }
    }

    /// Queues the host's standbys again, without word from it.
    pub(super) fn abandon_standby(&mut self, host: HostId) {
        for task in Vec::from_iter(self.host(host).standby.keys().copied()) {
            self.return_to_queue(host, task);
        }
    }

    /// Gives the room of a task that is about to be finished to the next standby.
    pub(super) fn pass_room_on(&mut self, ended: &Task, ending: &Ending) {
        let Some(next) = self.host(ended.host).standby_of(ended.job).next().map(|it| it.id) else {
            return;
        };
        if !ending.passes_room_on() {
            self.evict_standby(ended.job, ended.host);
        }
        self.give_room(ended.host, next);
    }

    /// Takes a status that is ahead of the end of the standby's predecessor, or answers a recall.
    pub(super) fn standby_status(&mut self, host: HostId, status: &TaskStatus) {
        let Some(task) = self.host(host).standby.get(&status.task) else { return };
        let has_started = task.phase.is_some() || task.cpu_counted != (0, 0);
        match &status.phase {
            Phase::Ended(Ending::Stopped) if !has_started => {
                self.return_to_queue(host, status.task)
            }
            Phase::Ended(ending) => {
                let task = self.give_room(host, status.task);
                self.end(&task, ending);
            }
            phase => self.standby_mut(host, status.task).phase = Some(phase.clone()),
        }
    }

    fn give_room(&mut self, host: HostId, id: TaskId) -> Arc<Task> {
        let (assigned_index, now) = (self.version.index, self.stamp.steady);
        let task = self.remove_standby(host, id);
        self.add_task(Task { assigned_index, assigned: now, since: now, leaving: false, ..task });
        let task = self.host(host).tasks[&id].clone();
        // Only now is it known that the eviction of a standby may have stopped a running task.
        if matches!(task.intent, Intent::Stop(Afterwards::Requeue(_))) {
            let event = self.task_event(EventKind::Evicted, &task);
            self.record(event.because("its job was losing room on this host when its turn came"));
        }
        task
    }

    fn return_to_queue(&mut self, host: HostId, id: TaskId) {
        let task = self.remove_standby(host, id);
        if task.intent != Intent::Stop(Afterwards::Nothing) {
            self.requeue(&task, task.failures, None);
        }
        self.reassign_batch(host);
        self.index_job(task.job);
    }

    fn remove_standby(&mut self, host: HostId, id: TaskId) -> Task {
        let task = self.host_mut(host).standby.remove(&id).expect("the caller has found it");
        let listed = &mut self.job_mut(task.job).standby;
        let was_listed = listed.remove(&id).is_some();
        if listed.is_empty() {
            // An emptied map keeps its root node.
            listed.clear();
        }
        self.counts.tally(TaskState::Queued, -i64::from(was_listed));
        Arc::unwrap_or_clone(task)
    }

    fn standby_mut(&mut self, host: HostId, id: TaskId) -> &mut Task {
        Arc::make_mut(self.host_mut(host).standby.get_mut(&id).expect("the caller has found it"))
    }

    pub(crate) fn audit_standby(&self) -> Result<(), String> {
        let mut wanted = 0;
        for task in self.hosts.iter().flat_map(|host| host.standby.values()) {
            let mut others = self.host(task.host).tasks.values();
            let is_wanted = task.intent != Intent::Stop(Afterwards::Nothing);
            if !others.any(|it| (it.job, it.revision) == (task.job, task.revision))
                || self.jobs[&task.job].standby.get(&task.id) != is_wanted.then_some(&task.host)
            {
                return Err(format!("standby {} follows no task, or is wrongly listed", task.id));
            }
            wanted += usize::from(is_wanted);
        }
        let listed: usize = self.jobs.values().map(|job| job.standby.len()).sum();
        if listed == wanted {
            Ok(())
        } else {
            Err(format!("jobs list {listed} of {wanted} standbys"))
        }
    }
}

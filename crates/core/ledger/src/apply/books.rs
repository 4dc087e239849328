//! The only code that adds, alters and removes tasks, and so keeps every sum in step.

use std::sync::Arc;

use tailbound_model::{JobId, TaskId, TaskState};

use crate::{
    Conflict, Event, EventKind, Finished, Host, HostId, Job, Ledger, Standing, Task, TaskCounts,
    TaskRef, events::bounded,
};

impl TaskCounts {
    pub(super) fn tally(&mut self, state: TaskState, step: i64) {
        let count = match state {
            TaskState::Queued => &mut self.queued,
            TaskState::Placed => &mut self.placed,
            TaskState::Running => &mut self.running,
            TaskState::Succeeded => &mut self.succeeded,
            TaskState::Failed => &mut self.failed,
            TaskState::Stopped | TaskState::Lost => return,
        };
        *count = count.saturating_add_signed(step);
    }
}

impl Ledger {
    pub(crate) fn record(&mut self, event: Event) {
        let by = self.events.by.clone();
        self.events.push(Event { index: self.version.index, time: self.stamp.wall, by, ..event });
    }

    pub(crate) fn task_event(&self, kind: EventKind, task: &Task) -> Event {
        let event = Event::new(kind).job(self.jobs[&task.job].name());
        Event { task: Some(task.id), ..event.host(self.host(task.host).name()) }
    }

    pub(crate) fn active_job(&self, id: JobId) -> Result<&Job, Conflict> {
        self.job(id).filter(|job| !job.stopped).ok_or(Conflict::Job)
    }

    pub(crate) fn known_host(&self, id: HostId) -> Result<&Host, Conflict> {
        let host = self.hosts.get(id.0 as usize).ok_or(Conflict::Host)?;
        if host.standing == Standing::Forgotten { Err(Conflict::Host) } else { Ok(host) }
    }

    pub(crate) fn job_mut(&mut self, id: JobId) -> &mut Job {
        let job = Arc::make_mut(&mut self.jobs[&id]);
        job.modified_index = self.version.index;
        job
    }

    /// Notes that one of a service's replicas, or its host, changed in this entry.
    fn touch(&mut self, task: &Task) {
        if !task.batch && self.jobs[&task.job].modified_index != self.version.index {
            self.job_mut(task.job);
        }
    }

    /// Has the reconciler visit every service on the host.
    pub(crate) fn touch_services_on(&mut self, host: HostId) {
        self.hosts[host.0 as usize].clone().tasks.values().for_each(|task| self.touch(task));
    }

    pub(crate) fn host_mut(&mut self, id: HostId) -> &mut Host {
        Arc::make_mut(&mut self.hosts[id.0 as usize])
    }

    /// Reserves `count` consecutive task ids and returns the first.
    pub(crate) fn new_task_ids(&mut self, count: u32) -> TaskId {
        let first = TaskId(self.last_task + 1);
        self.last_task += u64::from(count);
        first
    }

    /// Notes that the host's assignment changed in this entry.
    pub(crate) fn reassign(&mut self, id: HostId) {
        self.reassign_batch(id);
        self.host_mut(id).rewritten_index = self.version.index;
    }

    fn reassign_for(&mut self, task: &Task) {
        if task.batch { self.reassign_batch(task.host) } else { self.reassign(task.host) }
    }

    /// Notes that one of the host's batch tasks came, went, or is wanted otherwise.
    pub(super) fn reassign_batch(&mut self, id: HostId) {
        let (before, now) = (self.host(id).assignment_index, self.version.index);
        if before != now {
            self.host_mut(id).assignment_index = now;
            self.assignment_order.remove(&(before, id));
            self.assignment_order.insert((now, id));
        }
    }

    pub(super) fn add_task(&mut self, task: Task) {
        self.job_mut(task.job).live.insert(task.id, task.host);
        self.note_placed(&task, true);
        self.note_life(None, Some(&task));
        self.reassign_for(&task);
        self.enter(Arc::new(task));
    }

    /// Alters a live task, and returns it as it now is.
    pub(crate) fn edit_task(&mut self, task: TaskRef, edit: impl FnOnce(&mut Task)) -> Arc<Task> {
        let mut held = self.withdraw(task);
        let (told, before) = ((held.intent, held.size), (!held.batch).then(|| held.clone()));
        edit(Arc::make_mut(&mut held));
        self.note_life(before.as_deref(), Some(&held));
        self.enter(held.clone());
        if told != (held.intent, held.size) {
            self.reassign_for(&held);
            if told.1 != held.size || self.is_freed_by_a_stop(&held) {
                self.recount_claim(held.job);
            }
        }
        held
    }

    /// Moves a live task to the history, and frees what it held.
    pub(super) fn finish_task(&mut self, task: TaskRef, state: TaskState, reason: Option<&str>) {
        let task = self.withdraw(task);
        self.reassign_for(&task);
        self.note_placed(&task, false);
        self.note_life(Some(&task), None);
        self.counts.tally(state, 1);
        self.note_end(&task);
        if state != TaskState::Succeeded {
            self.note_mishap(&task);
        }
        let was_waiting =
            matches!(task.intent, crate::Intent::Wait(_)) && self.cluster_version() >= 2;
        let told = reason.or(was_waiting.then_some(Finished::WITHDRAWN));
        let record = Finished {
            id: task.id,
            index: task.index,
            host: task.host,
            state,
            reason: told.map(|text| Arc::new(bounded(text).to_owned())),
            at: self.stamp.steady,
            back: 0,
        };
        let job = Arc::make_mut(&mut self.jobs[&task.job]);
        job.note_finished(&record);
        self.history.push(record, &mut job.finished);
        job.live.remove(&task.id);
        if state == TaskState::Succeeded {
            job.lengths.count += 1;
            job.lengths.total += self.stamp.steady.since(task.assigned);
        }
        if job.live.is_empty() {
            // An emptied map keeps its root node, and an ended job is kept for a long while.
            job.live.clear();
            self.note_emptied(task.job);
        }
        if task.class.is_committed() {
            self.record(
                self.task_event(EventKind::Released, &task).amount(task.charge).because(reason),
            );
            self.host_mut(task.host).rearranged = self.stamp.steady;
            self.bequeath(&task);
            self.fit_budget(task.host);
            self.recount_claim(task.job);
        }
        self.release_successor(&task);
        self.index_job(task.job);
    }

    fn enter(&mut self, task: Arc<Task>) {
        self.meter(&task, true);
        let host = self.host_mut(task.host);
        host.committed += task.charge;
        if !task.class.is_committed() {
            host.best_effort += task.size;
        }
        assert!(host.committed.fits(host.budget), "{} is over its budget", host.name());
        let state = task.state(host);
        host.tasks.insert(task.id, task);
        self.counts.tally(state, 1);
    }

    fn withdraw(&mut self, task: TaskRef) -> Arc<Task> {
        let host = self.host_mut(task.host);
        let task = host.tasks.remove(&task.task).expect("the caller has found the task");
        host.committed -= task.charge;
        if !task.class.is_committed() {
            host.best_effort -= task.size;
        }
        let state = task.state(host);
        self.counts.tally(state, -1);
        self.meter(&task, false);
        self.touch(&task);
        task
    }

    /// Lists a profiled job under its command, or takes it off that list before it changes.
    pub(super) fn list_profiled(&mut self, id: JobId, listed: bool) {
        let job = &self.jobs[&id];
        if !job.is_profiled() {
            return;
        }
        let command = &job.spec().template.command;
        let jobs = self.profiled.remove(command).unwrap_or_default();
        let jobs = if listed { jobs.update(id) } else { jobs.without(&id) };
        if !jobs.is_empty() {
            self.profiled.insert(command.clone(), jobs);
        }
    }

    /// Brings the indexes over jobs up to date with one job.
    pub(crate) fn index_job(&mut self, id: JobId) {
        self.release_repeat(id);
        if self.jobs[&id].schedule().is_some() && self.jobs[&id].is_idle() {
            self.put_file_back(id);
        }
        self.recount_held(id);
        let job = &self.jobs[&id];
        if job.is_idle() && job.run_cut_short {
            return self.start_run(id, crate::pipeline::Occasion::Repeat, &Default::default());
        }
        let tended = !job.stopped && (!job.spec().shape.is_batch() || job.schedule().is_some());
        let pending = job.waiting().is_some();
        let ended = !tended && !pending && job.is_idle();
        let (waiting, was_ended) = (job.startable() > 0, job.ended.is_some());
        for (index, member) in
            [(&mut self.tended, tended), (&mut self.waiting, waiting), (&mut self.pending, pending)]
        {
            // Checked first, because even an idle write copies a path of the shared tree.
            match (index.contains(&id), member) {
                (false, true) => drop(index.insert(id)),
                (true, false) => drop(index.remove(&id)),
                _ => {}
            }
        }
        if ended != was_ended {
            let (now, wall) = (self.stamp.steady, self.stamp.wall);
            let job = self.job_mut(id);
            job.ended = ended.then_some(now);
            Arc::make_mut(&mut job.run).ended = ended.then_some(wall);
            self.records.remove(self.jobs[&id].name());
            if ended {
                self.ended.push_back((now, id));
                self.job_mut(id).shrink();
                self.ended_runs.insert(id);
            }
        }
        if ended {
            self.archive(id);
        }
    }
}

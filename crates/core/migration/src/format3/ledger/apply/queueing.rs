use crate::format3::model::{JobId, Resources, TaskId, TaskState};

use crate::format3::ledger::{
    Conflict, Event, EventKind, HostId, Intent, Ledger, Queued, Refusal, Task, outcome::Rejection,
};
const MAX_QUEUED_TASKS: u64 = 20_000_000;

impl Ledger {
    pub(super) fn check_queue_room(&self, more: u32) -> Result<(), Refusal> {
        let queued = self.counts.queued;
        if queued + u64::from(more) > MAX_QUEUED_TASKS {
            return Err(Refusal::Limit(format!(
                "{queued} tasks are queued, and the limit is {MAX_QUEUED_TASKS}; try again later"
            )));
        }
        Ok(())
    }
    fn enqueue(&mut self, id: JobId, first: Queued, count: u32) {
        let first = Queued { id: self.new_task_ids(count), ..first };
        let now = self.stamp.steady;
        let job = self.job_mut(id);
        if job.queued() == 0 {
            job.queued_since = now;
        }
        job.queue.push(first, count);
        self.counts.tally(TaskState::Queued, count.into());
    }
    pub(super) fn requeue(&mut self, task: &Task, failures: u32, to: Option<HostId>) {
        let job = &self.jobs[&task.job];
        if task.revision == job.current.revision && task.index < job.current.replicas {
            let moves = task.moves.saturating_add(to.is_some().into());
            let next = Queued { failures, moves, bound_for: to, ..Queued::at(task.index) };
            self.enqueue(task.job, next, 1);
        }
    }

    pub(super) fn clear_queue(&mut self, id: JobId) {
        let dropped = std::mem::take(&mut self.job_mut(id).queue).len();
        self.counts.tally(TaskState::Queued, -(dropped as i64));
    }
    pub(super) fn fill_queue(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let count = job.current.replicas;
        if job.class().is_committed() || job.schedule().is_some() {
            return;
        }
        let filled = self.tasks_of(job).filter(|(task, host)| {
            job.is_current(task)
                && (self.replays_format_2 || self.missing_label(host, job.spec()).is_none())
        });
        let mut filled: Vec<u32> = filled.map(|(task, _)| task.index).collect();
        filled.sort_unstable();
        let mut next = 0;
        for index in filled.into_iter().chain([count]) {
            self.enqueue(id, Queued::at(next), index.saturating_sub(next));
            next = index + 1;
        }
    }

    pub(super) fn run(&mut self, id: JobId, scheduled: bool) -> Result<(), Rejection> {
        let job = self.active_job(id)?;
        if !job.spec().shape.is_batch() {
            return Err(Conflict::Job.into());
        }
        self.check_queue_room(job.current.replicas)?;
        // A job that had ended did not keep its secrets from being removed.
        self.access.check_secrets(&job.spec().template)?;
        if scheduled {
            self.job_mut(id).scheduled = self.stamp.wall;
        }
        self.start_run(id, if scheduled { "its schedule came due" } else { "on request" });
        Ok(())
    }

    pub(super) fn start_run(&mut self, id: JobId, cause: &str) {
        self.added.cut_runs.remove(&id);
        if self.jobs[&id].is_idle() {
            self.close_run(id);
        }
        let job = &self.jobs[&id];
        let count = job.current.replicas;
        let event = Event::new(EventKind::RunStarted).job(job.name()).because(cause);
        self.record(event);
        self.enqueue(id, Queued::at(0), count);
        self.index_job(id);
    }

    pub(super) fn dispatch(&mut self, id: JobId, hosts: &[HostId]) -> Result<(), Conflict> {
        let spec = self.active_job(id)?.current.spec.clone();
        for &host in hosts {
            let fits = self.known_host(host).is_ok_and(|host| {
                host.is_open()
                    && spec.template.memory <= host.spare_memory()
                    && self.missing_label(host, &spec).is_none()
            });
            if fits && let Some(next) = self.job_mut(id).queue.pop() {
                self.counts.tally(TaskState::Queued, -1);
                let task = self.new_task(next.id, id, next.index, host);
                self.add_task(Task { failures: next.failures, moves: next.moves, ..task });
                self.set_way(id, None);
            }
        }
        self.index_job(id);
        Ok(())
    }
    pub(super) fn new_task(&self, id: TaskId, job: JobId, index: u32, host: HostId) -> Task {
        let job = &self.jobs[&job];
        Task {
            id,
            job: job.id,
            host,
            index,
            revision: job.current.revision,
            class: job.class(),
            batch: job.spec().shape.is_batch(),
            size: job.size(),
            charge: Resources::default(),
            intent: Intent::Run,
            leaving: false,
            successor: None,
            volume: None,
            phase: None,
            restarts: 0,
            failures: 0,
            moves: 0,
            assigned_index: self.version.index,
            assigned: self.stamp.steady,
            since: self.stamp.steady,
            since_wall: None,
            resized: None,
            trial: None,
            measurement_age_ms: 0,
        }
    }
}

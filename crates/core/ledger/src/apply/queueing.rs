//! Best-effort work: into the queue, onto a host, and back.

use std::sync::Arc;

use tailbound_model::{JobId, JobSpec, Resources, TaskId, TaskState};

use crate::{
    BatchRun, Conflict, Event, EventKind, Host, HostId, Intent, Job, Ledger, Queued, Refusal,
    RunTerms, Task, outcome::Rejection, pipeline::Occasion,
};

/// Half an hour of starts at the largest cell's rate.
const MAX_QUEUED_TASKS: u64 = 20_000_000;

impl Job {
    pub(super) fn revision_of(&self, task: &Queued) -> u32 {
        let of_run = self.run_numbered(task.run).map(|run| run.revision);
        of_run.unwrap_or_else(|| self.release_at(task.index).revision)
    }
}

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

    /// Queues `count` new tasks like `first`, with new ids.
    pub(crate) fn enqueue(&mut self, id: JobId, first: Queued, count: u32) {
        let first = Queued { id: self.new_task_ids(count), ..first };
        let now = self.stamp.steady;
        let job = self.job_mut(id);
        if job.queued() == 0 {
            job.queued_since = now;
        }
        job.queue.push(first, count);
        self.count_queued(id, count.into());
    }

    fn count_queued(&mut self, job: JobId, step: i64) {
        self.counts.tally(TaskState::Queued, step);
        let queued = &mut self.owner_mut(job).queued;
        *queued = queued.saturating_add_signed(step);
    }

    /// Queues a successor to a best-effort task that is about to be finished.
    pub(super) fn requeue(&mut self, task: &Task, failures: u32, to: Option<HostId>) {
        let job = &self.jobs[&task.job];
        let is_wanted = job.run_numbered(task.run).map_or_else(
            || {
                task.revision == job.release_at(task.index).revision
                    && task.index < job.current.replicas
            },
            BatchRun::is_open,
        );
        if is_wanted && !self.has_successor(task) {
            let moves = task.moves.saturating_add(to.is_some().into());
            let next =
                Queued { failures, moves, bound_for: to, run: task.run, ..Queued::at(task.index) };
            self.enqueue(task.job, next, 1);
        }
    }

    /// Whether a replacement has already queued or placed another replica for the place of `task`.
    fn has_successor(&self, task: &Task) -> bool {
        let job = &self.jobs[&task.job];
        let fills = |(other, host): (&Task, &Host)| {
            other.id != task.id
                && other.index == task.index
                && job.is_current(other)
                && host.missed.is_none()
        };
        !task.batch
            && (job.queue().any(|it| it.index == task.index) || self.tasks_of(job).any(fills))
    }

    /// Queues a successor to a best-effort replica that runs on.
    pub(crate) fn queue_successor(&mut self, task: &Task, to: Option<HostId>) {
        self.requeue(task, task.failures, to);
        self.index_job(task.job);
    }

    /// Takes that successor back, if it has found no host. The attempt counts as a move.
    pub(crate) fn unqueue_successor(&mut self, task: &Task) {
        if let Some(successor) = self.job_mut(task.job).queue.remove_single(task.index) {
            self.count_queued(task.job, -1);
            self.edit_task(task.reference(), |task| task.moves = successor.moves);
            self.index_job(task.job);
        }
    }

    pub(crate) fn clear_queue(&mut self, id: JobId) {
        self.cancel_standby(id);
        let dropped = std::mem::take(&mut self.job_mut(id).queue).len();
        self.count_queued(id, -(dropped as i64));
    }

    /// Queues what a new version of a best-effort service lacks.
    pub(crate) fn fill_queue(&mut self, id: JobId) {
        let job = &self.jobs[&id];
        let count = job.current.replicas;
        if job.class().is_committed() || job.spec().shape.is_batch() {
            return;
        }
        let filled = self
            .tasks_of(job)
            .filter(|(task, host)| job.is_current(task) && !self.is_misplaced(job, task, host));
        let mut filled: Vec<u32> = filled.map(|(task, _)| task.index).collect();
        filled.sort_unstable();
        let mut next = 0;
        for index in filled.into_iter().chain([count]) {
            self.enqueue(id, Queued::at(next), index.saturating_sub(next));
            next = index + 1;
        }
    }

    pub(crate) fn check_room_for_run(&self, job: &Job, tasks: u32) -> Result<(), Refusal> {
        self.check_queue_room(tasks)?;
        self.check_team_queue(job.name().team(), tasks, 0)
    }

    pub(crate) fn run(
        &mut self,
        id: JobId,
        scheduled: bool,
        terms: &RunTerms,
    ) -> Result<(), Rejection> {
        let job = self.active_job(id)?;
        if !job.spec().shape.is_batch() {
            return Err(Conflict::Job.into());
        }
        self.check_room_for_run(job, job.file().replicas).and(self.check_open_runs(job))?;
        self.check_file_alongside(job)?;
        // A job that had ended did not keep its secrets from being removed.
        self.access.check_secrets(job.name(), &job.file().spec.template)?;
        // A `run` of a changed file that has itself cut a run short is the repeat.
        let is_the_repeat = !terms.alongside && self.is_just_declared(job);
        self.put_file_back(id);
        if !is_the_repeat {
            self.open_repeat(id);
        }
        if scheduled {
            self.job_mut(id).scheduled = self.stamp.wall;
        }
        self.start_run(id, if scheduled { Occasion::Schedule } else { Occasion::Request }, terms);
        Ok(())
    }

    pub(crate) fn start_run(&mut self, id: JobId, occasion: Occasion, terms: &RunTerms) {
        let cause = match occasion {
            Occasion::Request => "on request",
            Occasion::Schedule => "its schedule came due",
            Occasion::Repeat => "a new version cut its last run short",
        };
        self.job_mut(id).unshrink();
        if self.jobs[&id].is_idle() {
            self.close_run(id);
        }
        let event = Event::new(EventKind::RunStarted).job(self.jobs[&id].name()).because(cause);
        self.record(event);
        let first = TaskId(self.last_task + 1);
        self.open_run(id, occasion, terms);
        self.job_mut(id).run_cut_short = false;
        Arc::make_mut(&mut self.job_mut(id).run).first_task.get_or_insert(first);
        self.index_job(id);
    }

    /// The file against which the job's next task is checked. In cluster version 1 it is always the newest.
    pub fn spec_to_dispatch<'a>(&self, job: &'a Job) -> &'a JobSpec {
        if self.cluster_version() >= 2 { &job.next_release().spec } else { job.spec() }
    }

    /// Whether `host` has the memory and the labels for a best-effort task of `spec`.
    pub fn fits_best_effort(&self, host: &Host, spec: &JobSpec) -> bool {
        spec.template.memory <= host.spare_memory() && self.missing_label(host, spec).is_none()
    }

    pub(crate) fn dispatch(&mut self, id: JobId, hosts: &[HostId]) -> Result<(), Conflict> {
        self.active_job(id)?;
        for &host in hosts {
            let fits = self.known_host(host).is_ok_and(|host| {
                host.is_open()
                    && self.fits_best_effort(host, self.spec_to_dispatch(&self.jobs[&id]))
            });
            if fits
                && self.jobs[&id].startable() > 0
                && let Some(task) = self.take_queued(id, host)
            {
                self.add_task(task);
                self.set_way(id, None);
            }
        }
        self.index_job(id);
        Ok(())
    }

    /// Takes the job's next task out of its queue, for `host`.
    pub(super) fn take_queued(&mut self, id: JobId, host: HostId) -> Option<Task> {
        let next = self.job_mut(id).queue.pop()?;
        self.count_queued(id, -1);
        let task = self.new_task(next.id, id, next.index, host);
        let revision = self.jobs[&id].revision_of(&next);
        Some(Task { failures: next.failures, moves: next.moves, run: next.run, revision, ..task })
    }

    /// A task of the job's present version that holds no budget.
    pub(crate) fn new_task(&self, id: TaskId, job: JobId, index: u32, host: HostId) -> Task {
        let job = &self.jobs[&job];
        let release = job.release_at(index);
        Task {
            id,
            job: job.id,
            host,
            index,
            revision: release.revision,
            class: release.spec.template.class,
            batch: job.spec().shape.is_batch(),
            size: release.size(),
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
            cpu_counted: (0, 0),
            despite: Box::default(),
            measurement_age_ms: 0,
            run: 0,
        }
    }
}

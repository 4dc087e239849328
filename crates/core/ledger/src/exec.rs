//! The record of who ran which command inside a task.

use tailbound_model::{JobId, TaskId, TaskState};

use crate::{Conflict, EventKind, Ledger, Placement, Refusal, outcome::Rejection};

impl Ledger {
    /// Records that `command` is about to run in a task of the job, and says in which: the one
    /// that is `wanted`, or else the first that is ready, or else the first that runs.
    pub(crate) fn note_exec(
        &mut self,
        job: JobId,
        wanted: Option<TaskId>,
        command: &str,
    ) -> Result<Placement, Rejection> {
        let job = self.job(job).ok_or(Conflict::Job)?;
        let running = self.tasks_of(job).filter(|(task, host)| {
            task.state(host) == TaskState::Running && wanted.is_none_or(|id| id == task.id)
        });
        let best = running
            .min_by_key(|(task, host)| (!task.is_ready(host), task.is_stopping(), task.index));
        let Some((task, host)) = best else {
            let (name, which) = (job.name(), wanted.map(|id| format!(" {id}")).unwrap_or_default());
            let text = format!(
                "{name} has no running task{which}; `tailbound status {name}` lists its tasks"
            );
            return Err(Refusal::Invalid(format!("task: {text}")).into());
        };
        let chosen = Placement { task: task.id, host: host.name().clone(), measurement_age_ms: 0 };
        self.record(self.task_event(EventKind::Exec, task).because(command));
        Ok(chosen)
    }
}

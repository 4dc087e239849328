//! The numbered runs of a batch job, as `status` and `wait` show them.

use tailbound_client::api::{Job, Run};
use tailbound_model::{RunState, TaskState, grouped};

use super::wait::Step;
use crate::{
    row,
    terminal::{BAD, GOOD, Table, Text, say, words::or_blank},
};

/// Of those that have ended, without `--all`.
const RUNS_SHOWN: usize = 5;

fn progress(run: &Run) -> String {
    let failed =
        or_blank((run.failed > 0).then(|| format!(", {} failed", grouped(run.failed.into()))));
    format!("{} of {} succeeded{failed}", grouped(run.succeeded.into()), grouped(run.tasks.into()))
}

/// The runs that the job's state and counts cover: the latest, and those that overlap with it.
fn counted(job: &Job) -> &[Run] {
    &job.runs[job.runs.iter().rposition(|run| !run.overlaps).unwrap_or(0)..]
}

/// Whether each of those is still listed, and has succeeded.
pub fn have_all_succeeded(job: &Job) -> bool {
    let runs = counted(job);
    runs.first().is_none_or(|first| !first.overlaps)
        && runs.iter().all(|run| run.state == RunState::Succeeded)
}

/// Why the last of those runs to fail did so.
pub fn failure(job: &Job) -> Option<String> {
    let runs = counted(job);
    let of_run = runs.iter().rev().find_map(|run| match (run.state, run.reason.as_ref()?) {
        (RunState::Failed, reason) if runs.len() == 1 => Some(reason.clone()),
        (RunState::Failed, reason) => Some(format!("run {}, {reason}", run.id)),
        (RunState::Skipped, reason) => Some(format!("run {} was skipped, since {reason}", run.id)),
        _ => None,
    });
    // Only so many runs are listed, and none from before they had ids.
    of_run.or_else(|| {
        let mut failed =
            job.tasks.iter().filter(|task| task.state == TaskState::Failed && !task.earlier_run);
        failed.find_map(|task| Some(format!("task {}: {}", task.index, task.reason.as_ref()?)))
    })
}

/// How run `id` stands. `of_job` is how its whole job does.
pub fn judge(job: &Job, id: u32, of_job: Step) -> Step {
    let name = &job.summary.name;
    let Some(run) = job.runs.iter().find(|run| run.id == id) else {
        return Step::Unknown(format!(
            "{name} has run too often since for run {id}'s outcome to be kept"
        ));
    };
    let (progress, reason) = (progress(run), or_blank(run.reason.as_ref()));
    let is_alone = job.runs.iter().all(|other| other.id == id || other.state != RunState::Running);
    match (run.state, of_job) {
        (RunState::Waiting, _) => Step::Going(format!("{name} {reason}")),
        (RunState::Running, going @ Step::Going(_)) if is_alone => going,
        (RunState::Running, _) => Step::Going(progress),
        (RunState::Succeeded, _) => Step::Done(format!("{name} has finished: {progress}")),
        (RunState::Failed, _) => Step::Failed(format!(
            "{name} has finished: {progress} ({reason}); see `tailbound status {name}`"
        )),
        (RunState::Stopped, _) => Step::Failed(reason),
        (RunState::Skipped, _) => Step::Failed(format!("{name} was skipped, since {reason}")),
    }
}

/// Lists the runs, unless the job's own state says all.
pub fn print(job: &Job, all: bool) {
    if matches!(
        &job.runs[..],
        [] | [Run {
            state: RunState::Running | RunState::Succeeded | RunState::Failed | RunState::Stopped,
            ..
        }]
    ) {
        return;
    }
    let first = if all { 0 } else { job.runs.len().saturating_sub(RUNS_SHOWN) };
    let is_open = |run: &Run| matches!(run.state, RunState::Waiting | RunState::Running);
    let shown = job.runs.iter().enumerate().filter(|(at, run)| *at >= first || is_open(run));
    let rows = shown.map(|(_, run)| {
        let state = match run.state {
            RunState::Succeeded => Text::styled(GOOD, run.state),
            RunState::Failed | RunState::Skipped => Text::styled(BAD, run.state),
            state => state.into(),
        };
        row![run.id, run.version, state, progress(run), or_blank(run.reason.as_ref())]
    });
    say("");
    Table::new(&["RUN", "VERSION", "STATE", "TASKS", "NOTE"], rows).print();
}

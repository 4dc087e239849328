//! The outcome of a batch job's runs.

use tailbound_ledger::{BatchRun, Job, JobState, Ledger};
use tailbound_model::{RunState, grouped};

use super::{Fate, because, trouble};

pub(super) fn alone(ledger: &Ledger, job: &Job, id: u32, progress: &str) -> Fate {
    match job.runs().iter().find(|run| run.id == id) {
        Some(run) => together(ledger, job, std::slice::from_ref(run), progress),
        None => forgotten(job, id),
    }
}

pub(super) fn overlapping(ledger: &Ledger, job: &Job, id: u32, progress: &str) -> Fate {
    let all = job.runs();
    let mut spells = all.chunk_by(|_, next| next.overlaps);
    let Some(runs) = spells.find(|runs| runs.iter().any(|run| run.id == id)) else {
        return forgotten(job, id);
    };
    let (first, last) = (&runs[0], &runs[runs.len() - 1]);
    let is_whole = !first.overlaps && (last.id - first.id) as usize == runs.len() - 1;
    let is_counted = all.last() == Some(last) && last.version == job.current.version;
    match together(ledger, job, runs, progress) {
        // The counters also cover runs that are no longer listed, and one from before runs had ids.
        Fate::Done(_) if is_counted && !job.stopped && (!is_whole || first.id == 1) => {
            by_counters(job, progress)
        }
        Fate::Done(_) if !is_whole => forgotten(job, id),
        fate => fate,
    }
}

fn forgotten(job: &Job, id: u32) -> Fate {
    let name = job.name();
    Fate::Unknown(format!("{name} has run too often for run {id}'s outcome to be kept"))
}

/// They succeed if each one does, and fail only once all have ended.
fn together(ledger: &Ledger, job: &Job, runs: &[BatchRun], progress: &str) -> Fate {
    let name = job.name();
    let running =
        |runs: &[BatchRun]| runs.iter().filter(|run| run.state == RunState::Running).count();
    match running(runs) {
        0 => {}
        ours if ours == running(&job.runs()) => return going(job, trouble(ledger, job), progress),
        _ => return Fate::Going(tally(runs)),
    }
    if let Some(wait) = runs.iter().find_map(|run| ledger.explain_wait(run)) {
        return Fate::Going(format!("{name} {wait}"));
    }
    let Some(run) = runs.iter().rfind(|run| run.state != RunState::Succeeded) else {
        return Fate::Done(format!("{name} has finished: {}", tally(runs)));
    };
    let (id, reason) = (run.id, run.reason.as_deref().unwrap_or_default());
    let failed = |cause: &str| failed(job, &tally(runs), Some(cause));
    match (run.state, runs.len()) {
        (RunState::Stopped, _) => Fate::Failed(reason.into()),
        (RunState::Skipped, 1) => Fate::Failed(format!("{name} was skipped, since {reason}")),
        (RunState::Skipped, _) => failed(&format!("run {id} was skipped, since {reason}")),
        (_, 1) => failed(reason),
        _ => failed(&format!("run {id}, {reason}")),
    }
}

/// The outcome of a version whose file has no listed run.
pub(super) fn without_a_run(job: &Job, progress: &str) -> Fate {
    let is_apart =
        job.runs().last().is_some_and(|it| it.is_apart && it.version == job.current.version);
    match job.schedule() {
        Some(_) if is_apart && !job.stopped => {
            Fate::Done(format!("{} waits for its next run", job.name()))
        }
        _ => by_counters(job, progress),
    }
}

/// The outcome of all that the job has done since it was last idle.
fn by_counters(job: &Job, progress: &str) -> Fate {
    let name = job.name();
    match job.state() {
        JobState::Stopping | JobState::Stopped => Fate::Failed(format!("{name} was stopped")),
        _ if !job.is_idle() => going(job, None, progress),
        _ if job.counts_a_failure() => {
            let mut tasks = job.run.failures().iter();
            let cause =
                tasks.find_map(|it| Some(format!("task {}: {}", it.index, it.reason.as_ref()?)));
            failed(job, progress, cause.as_deref())
        }
        JobState::Scheduled if job.succeeded == 0 => {
            Fate::Done(format!("{name} waits for its next run"))
        }
        _ => Fate::Done(format!("{name} has finished: {progress}")),
    }
}

fn going(job: &Job, trouble: Option<&str>, progress: &str) -> Fate {
    Fate::Going(match job.live.is_empty() && job.queued() > 0 {
        true => format!("{progress}; if this lasts, see `tailbound why {}`", job.name()),
        false => format!("{progress}{}", because(trouble)),
    })
}

fn failed(job: &Job, progress: &str, cause: Option<&str>) -> Fate {
    let (name, cause) = (job.name(), cause.map(|it| format!(" ({it})")).unwrap_or_default());
    Fate::Failed(format!("{name} has finished: {progress}{cause}; see `tailbound status {name}`"))
}

fn tally(runs: &[BatchRun]) -> String {
    let sum = |count: fn(&BatchRun) -> u32| runs.iter().map(count).map(u64::from).sum::<u64>();
    let (good, all) = (grouped(sum(|run| run.succeeded)), grouped(sum(|run| run.tasks)));
    match sum(|run| run.failed) {
        0 => format!("{good} of {all} succeeded"),
        failed => format!("{good} of {all} succeeded, {} failed", grouped(failed)),
    }
}

//! What a client's `rollback` means. Where that is in doubt it is refused, with the command to use.

use tailbound_ledger::{Cause, Change, Job, JobChange, Ledger, Release, Rollout, WaitState};

/// The version to return to, or why there is none.
pub(crate) fn target(job: &Job, to: Option<u32>) -> Result<&Release, String> {
    let name = job.name();
    if let Some(to) = to {
        let kept = || job.good.iter().chain([job.file()]);
        return kept().find(|it| it.version == to).ok_or_else(|| {
            let versions = Vec::from_iter(kept().map(|it| it.version.to_string())).join(", ");
            format!(
                "{name} cannot return to version {to}. It keeps the present version and the last good \
                 one of each earlier program: {versions}"
            )
        });
    }
    // A script that rolls back whenever a deploy fails must not undo the deploy before it,
    // whether it comes before the automatic rollback or after it.
    // A file that replaces no replica gets no automatic rollback, and is a deploy all the same.
    let is_deploy_over = |it: &&Release| {
        job.current.runs_otherwise_than(it)
            || job.cause() == Some(Cause::Submit) && job.current.spec != it.spec
    };
    let is_unfinished = job.rollout == Rollout::Failed
        || job.rollout == Rollout::Rolling && job.cause() == Some(Cause::Submit);
    let owed = job.stable().filter(|_| is_unfinished).filter(is_deploy_over);
    let previous = owed.or(job.previous_sound_program());
    if let Some(doubt) = doubt(job, previous) {
        return Err(format!("{doubt}. {}", way_back(job, previous)));
    }
    // Early releases kept the version that a rollback had left, and no note of why a version came.
    if let Some(left) =
        previous.filter(|it| job.notes.is_empty() && it.revision > job.current.revision)
    {
        return Err(format!(
            "{name} went back from version {0} before the upgrade, so that version may be bad. To return \
             to it anyway, run `tailbound rollback {name} --to {0}`",
            left.version
        ));
    }
    previous.ok_or_else(|| {
        format!("{name} has no earlier good version to return to; a scale or a restart makes none")
    })
}

/// Why going back to `previous` may undo more than the client means to.
fn doubt(job: &Job, previous: Option<&Release>) -> Option<String> {
    let (name, version) = (job.name(), job.current.version);
    if let Some((failed, restored)) = job.rolled_back_failure() {
        let fate = if job.rollout == Rollout::Failed { ", and has failed too" } else { "" };
        return Some(format!(
            "{name} has been rolled back already: version {failed} failed, and version {version} runs \
             the program of version {} again{fate}",
            restored.version
        ));
    }
    let target = previous.filter(|_| job.rollout != Rollout::Failed)?.version;
    if let Some(dropped) = job.unstarted().filter(|it| matches!(it.state, WaitState::Dropped(_))) {
        let dropped = dropped.version;
        return Some(format!(
            "{name} has nothing to undo: version {dropped} never started, and version {version} runs on"
        ));
    }
    if job.follows_a_failed_apply() {
        return Some(after_a_failed_apply(job));
    }
    // An earlier rollback has left whatever came before it.
    let since = job.notes.iter().rev().take_while(|it| it.cause != Cause::Rollback);
    let mut passed = since.filter(|it| (target + 1..version).contains(&it.version));
    passed.find(|it| it.has_served && it.failure.is_none()).map(|it| {
        format!(
            "version {0} of {name} served some of its traffic before version {version} came, but never \
             rolled out. To return to version {0}, apply its file",
            it.version
        )
    })
}

fn after_a_failed_apply(job: &Job) -> String {
    format!(
        "a deploy has failed since {} got version {}, and left no version of it to undo",
        job.name(),
        job.latest_version()
    )
}

fn way_back(job: &Job, previous: Option<&Release>) -> String {
    previous.map_or("There is no earlier good version".into(), |it| {
        format!("To go further back, run `tailbound rollback {} --to {}`", job.name(), it.version)
    })
}

/// What a rollback that names no version needs, besides giving up the job's version that waits.
pub(crate) fn of_waiting(ledger: &Ledger, job: &Job) -> Result<Vec<Change>, String> {
    let (name, version) = (job.name(), job.latest_version());
    let command = match job.stopped {
        true => format!("stop {name}"),
        false => format!("rollback {name} --to {}", job.current.version),
    };
    let refusal = format!(
        "{}. To give version {version} up, run `tailbound {command}`",
        after_a_failed_apply(job)
    );
    if job.follows_a_failed_apply() {
        return Err(refusal);
    }
    let running = (!job.stopped).then_some(Change::Job(JobChange::Confirm(job.id)));
    Ok(running.into_iter().chain(unless_apply_failed(ledger, job, refusal)).collect())
}

/// What a rollback to `target` needs if it named no version.
pub(crate) fn guard(ledger: &Ledger, job: &Job, target: &Release) -> Option<Change> {
    let refusal = format!("{}. {}", after_a_failed_apply(job), way_back(job, Some(target)));
    unless_apply_failed(ledger, job, refusal).filter(|_| job.rollout != Rollout::Failed)
}

/// Checks that the same client has had no `apply` that could not read its files. Only the ledger knows who that is.
fn unless_apply_failed(ledger: &Ledger, job: &Job, refusal: String) -> Option<Change> {
    let since = job.latest_index();
    let check = Change::Job(JobChange::UnlessApplyFailed { since, refusal });
    ledger.has_failed_applies(since).then_some(check)
}

//! `GET /v1/jobs/NAME/history`, and how the newest version's rollout stands.

use std::{cmp::Reverse, collections::BTreeMap};

use axum::{Extension, response::Response};
use tailbound_api::{self as api, JobVersion, VersionCause, VersionState};
use tailbound_ledger::{Cause, EventKind, Job, Ledger, Rollout, Served, WaitState, Waited};
use tailbound_model::JobKey;
use tailbound_planner::{CanaryStanding, Fate, Survey};

use super::{find_job, why::history::of_present_version, with_record};
use crate::http::{ApiResult, Cleared, Name, json_aside};

pub async fn history(
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobKey>,
) -> ApiResult<Response> {
    json_aside(move || {
        let ledger = with_record(ledger, &name);
        let versions = versions(&ledger, find_job(&ledger, &name)?);
        Ok(api::History { versions, job: name })
    })
    .await
}

fn versions(ledger: &Ledger, job: &Job) -> Vec<JobVersion> {
    let kept = job.good.iter().chain([&job.current]).map(|it| it.version);
    let known = job.notes.iter().map(|it| it.version).chain(kept);
    let mut tasks = BTreeMap::from_iter(known.map(|version| (version, 0)));
    for (task, _) in ledger.tasks_of(job) {
        *tasks.entry(job.version_of(task)).or_default() += 1;
    }
    tasks.remove(&0);
    let started = tasks.into_iter().map(|(number, tasks)| version(ledger, job, number, tasks));
    let mut all = Vec::from_iter(started.chain(job.waits().iter().filter_map(never_started)));
    all.sort_by_key(|it| Reverse(it.version));
    all
}

fn never_started(waited: &Waited) -> Option<JobVersion> {
    let (state, reason) = match &waited.state {
        WaitState::Started => return None,
        WaitState::Waiting(_) => (VersionState::Waiting, None),
        WaitState::Withdrawn(_) => (VersionState::Abandoned, None),
        WaitState::Dropped(reason) => {
            (VersionState::Failed, Some(format!("it was not started: {reason}")))
        }
    };
    Some(JobVersion {
        version: waited.version.into(),
        time: Some(waited.time.seconds()),
        token: waited.by.as_deref().and_then(|by| by.rsplit('/').next()).map(Into::into),
        cause: Some(VersionCause::Apply),
        restores: None,
        changes: waited.changes.to_string(),
        state,
        reason,
        tasks: 0,
        restorable: false,
    })
}

/// Says so if the job's newest version waits, or was dropped.
pub fn unstarted(ledger: &Ledger, job: &Job) -> Option<api::Mark> {
    let Waited { version, state, .. } = job.unstarted()?;
    let (label, text) = match state {
        WaitState::Waiting(waiting) => ("waiting", ledger.explain_waiting(waiting)),
        WaitState::Dropped(reason) | WaitState::Withdrawn(reason) => {
            ("not started", format!("was dropped: {reason}"))
        }
        WaitState::Started => return None,
    };
    Some(api::Mark { label: label.into(), reason: format!("its version {version} {text}") })
}

fn version(ledger: &Ledger, job: &Job, number: u32, tasks: u32) -> JobVersion {
    let note = job.notes.iter().find(|it| it.version == number);
    let of_runs = job.ran_badly(number).then_some("a task failed, and no run succeeded");
    let failure = job.failure_of(number).or(of_runs);
    let state = match job.rollout {
        _ if failure.is_some() => VersionState::Failed,
        _ if number != job.current.version => match note.map(|it| it.rollout) {
            None | Some(Rollout::Complete) => VersionState::Superseded,
            Some(Rollout::Rolling | Rollout::RollingBack) => VersionState::Abandoned,
            Some(Rollout::Failed) => VersionState::Failed,
        },
        Rollout::Failed => VersionState::Failed,
        _ if job.stopped => VersionState::Stopped,
        _ if job.canary.is_some() => VersionState::Canary,
        Rollout::Rolling | Rollout::RollingBack => VersionState::Deploying,
        Rollout::Complete => VersionState::Current,
    };
    // A batch job's first version has no note.
    let submission =
        (note.is_none() && number == job.current.version && job.spec().shape.is_batch())
            .then(|| of_present_version(ledger, job, &[EventKind::Submitted]));
    let (time, token) = submission.flatten().map(|it| (it.time, it.token)).unzip();
    let by = note.and_then(|it| it.by.as_deref()?.rsplit('/').next());
    JobVersion {
        version: number.into(),
        time: note.map(|it| it.time.seconds()).or(time),
        token: by.map(Into::into).or(token.flatten()),
        cause: note.map(|it| match it.cause {
            Cause::Submit => VersionCause::Apply,
            Cause::Scale => VersionCause::Scale,
            Cause::Restart => VersionCause::Restart,
            Cause::Rollback => VersionCause::Rollback,
        }),
        restores: note.and_then(|it| it.restores).map(Into::into),
        changes: note.map(|it| it.changes.to_string()).unwrap_or_default(),
        state,
        reason: failure.map(Into::into),
        tasks,
        restorable: !job.stopped && job.good.iter().any(|it| it.version == number),
    }
}

/// While the version that undid a failed one is current, the failure is the news.
pub fn rollout<'a>(survey: &Survey<'a>, job: &'a Job) -> api::Rollout {
    let version = job.current.version;
    let mut failed = [Some(version), job.undone_version()].into_iter().flatten();
    if let Some((version, reason)) = failed.find_map(|it| Some((it, job.failure_of(it)?))) {
        let obstacle = job.blocked.as_ref().map(|it| format!("; {it}")).unwrap_or_default();
        let (state, reason) = (api::RolloutState::Failed, Some(format!("{reason}{obstacle}")));
        return api::Rollout {
            version: version.into(),
            state,
            reason,
            canary: None,
            unproved: None,
        };
    }
    if let Some(stage) = canary_stage(survey, job) {
        return stage;
    }
    let (state, reason) = match (job.rollout, survey.unconfirmed(job)) {
        (Rollout::Rolling | Rollout::RollingBack, _) => (api::RolloutState::InProgress, None),
        (Rollout::Failed, _) => (api::RolloutState::Failed, None),
        (Rollout::Complete, Some(Fate::Failed(why))) => (api::RolloutState::Failed, Some(why)),
        (Rollout::Complete, Some(Fate::Going(why))) => (api::RolloutState::InProgress, Some(why)),
        (Rollout::Complete, _) => (api::RolloutState::Complete, None),
    };
    let is_running = state == api::RolloutState::Complete && !job.stopped;
    let (reason, unproved) =
        (reason.or(job.blocked.clone()), is_running.then(|| survey.unproved(job)).flatten());
    api::Rollout { version: version.into(), state, reason, canary: None, unproved }
}

fn canary_stage(survey: &Survey, job: &Job) -> Option<api::Rollout> {
    let (stage, CanaryStanding { is_paused, reason }) =
        (job.canary.as_ref()?, survey.canary_standing(job)?);
    let hold = job.spec().canary.and_then(|it| it.hold);
    let figures = |version: u32, it: Served| api::VersionFigures {
        version: version.into(),
        requests: it.requests,
        failed: it.failed,
        late: it.missed - it.failed,
        tail: it.tail(),
    };
    Some(api::Rollout {
        version: job.current.version.into(),
        state: if is_paused { api::RolloutState::Paused } else { api::RolloutState::InProgress },
        reason: Some(reason),
        unproved: None,
        canary: Some(api::CanaryStatus {
            replicas: stage.replicas,
            hold_seconds: hold.map(|hold| hold.as_secs()),
            held_seconds: stage.evidence.held_seconds,
            compared_seconds: stage.evidence.total.seconds,
            new: figures(job.current.version, stage.evidence.total.new),
            old: figures(job.baseline()?.version, stage.evidence.total.old),
        }),
    })
}

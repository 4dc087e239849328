//! The outcome of a service's versions.

use std::collections::BTreeSet;

use tailbound_ledger::{Cause, Job, Rollout, Standing};

use super::{Awaited, Fate, because, trouble};
use crate::{CanaryState, Survey, measured::Replica};

fn failure(job: &Job, version: u32) -> Option<Fate> {
    let reason = job.failure_of(version)?;
    let obstacle =
        job.blocked.as_ref().filter(|_| job.version_before(job.current.version) <= version);
    let obstacle = obstacle.map(|it| format!("; {it}")).unwrap_or_default();
    let name = job.name();
    Some(Fate::Failed(format!("{name} version {version} was not rolled out: {reason}{obstacle}")))
}

/// Of a version that another has followed.
pub(super) fn earlier<'a>(survey: &Survey<'a>, job: &'a Job, version: u32, progress: &str) -> Fate {
    if let Some(failure) = failure(job, version) {
        return failure;
    }
    let (name, next) = (job.name(), job.versions_since(version).last().unwrap_or(version + 1));
    let note = |version| job.notes.iter().find(|it| it.version == version);
    let came_by = |version, cause| note(version).is_some_and(|it| it.cause == cause);
    let replaced = format!("version {next} of {name} has replaced version {version}");
    let is_unfinished = note(version).is_some_and(|it| it.rollout != Rollout::Complete);
    // A scale or a restart goes on with the rollout that it finds.
    if is_unfinished && (came_by(next, Cause::Scale) || came_by(next, Cause::Restart)) {
        return survey.outcome(job, Awaited::Version(next), progress);
    }
    if is_unfinished || came_by(next, Cause::Rollback) {
        return Fate::Failed(format!("{replaced}; see `tailbound why {name}`"));
    }
    // A revision is named after its first version, and has one template.
    let mut kept = job.good.iter().chain([&job.current]);
    let kept = kept.find(|it| it.version == version || it.revision == version);
    if note(version).is_some() && kept.is_some_and(|it| it.spec.template.ready.is_some()) {
        return Fate::Done(format!(
            "{name} version {version} was rolled out, and version {next} has followed"
        ));
    }
    // Without a check its replicas are the evidence, and only a scale keeps them.
    match job.versions_since(version).all(|it| came_by(it, Cause::Scale)) {
        true => present(survey, job, progress),
        false => Fate::Unknown(format!(
            "{replaced}, and it is no longer known how that version's tasks did"
        )),
    }
}

pub(super) fn present<'a>(survey: &Survey<'a>, job: &'a Job, progress: &str) -> Fate {
    let (name, version) = (job.name(), job.current.version);
    if let Some(failure) = failure(job, version) {
        return failure;
    }
    if job.stopped {
        return Fate::Failed(format!("{name} was stopped"));
    }
    let heard = survey.replicas(job).into_iter().filter(|it| it.host.standing == Standing::Present);
    let (new, old): (Vec<_>, Vec<_>) =
        heard.partition(|it| it.task.revision == job.current.revision);
    let (wanted, ledger) = (job.current.replicas, survey.ledger);
    let serving = new.iter().filter(|it| it.task.index < wanted && ledger.is_serving(it.task));
    let ready = BTreeSet::from_iter(serving.map(|it| it.task.index)).len();
    if job.rollout == Rollout::Complete {
        match survey.lives(job, &new) {
            Some(failed @ Fate::Failed(_)) => return failed,
            _ if ready < wanted as usize || job.inquiry().is_some() => {}
            Some(going) => return going,
            None if ledger.has_quota_to_free(job) => {
                return Fate::Going("its surplus replicas hold quota until they have ended".into());
            }
            None => {
                let doubt = survey.unproved(job).map(|it| format!("; it is unproved: {it}"));
                let doubt = doubt.unwrap_or_default();
                return Fate::Done(format!(
                    "{name} version {version} is rolled out: {progress}{doubt}"
                ));
            }
        }
    } else if old.iter().any(|it| ledger.is_control(it.task))
        && let Some(failed @ Fate::Failed(_)) = survey.lives(job, &new)
    {
        // The control holds the rollout's verdict back for as long as an outage lasts, but no wait.
        return failed;
    }
    if let Some(stall) = survey.stall(job) {
        return Fate::Failed(format!("{name} version {version} goes on when it can, but {stall}"));
    }
    let reason = survey.canary_standing(job).map(|it| it.reason).or_else(|| job.blocked.clone());
    let reason = survey.inquiry_of(job).or(reason);
    let because = because(reason.as_deref().or_else(|| trouble(ledger, job)));
    Fate::Going(if !old.is_empty() {
        let old = old.into_iter().filter(Replica::is_ready).count();
        format!("{ready} of {wanted} new replicas ready, {old} old serving{because}")
    } else if because.is_empty() && job.live.is_empty() {
        format!("{progress}; if this lasts, see `tailbound why {name}`")
    } else {
        format!("{progress}{because}")
    })
}

/// What a canary waits for.
#[derive(Clone, Debug)]
pub struct CanaryStanding {
    /// Whether only a client can end the wait.
    pub is_paused: bool,
    /// In words.
    pub reason: String,
}

impl Survey<'_> {
    /// What the job's canary waits for, if it has one.
    pub fn canary_standing(&self, job: &Job) -> Option<CanaryStanding> {
        let (verdict, name) =
            (job.canary.as_ref().and_then(|_| self.canary_verdict(job))?, job.name());
        let hold = job.spec().canary.and_then(|it| it.hold);
        let is_paused = verdict.state == CanaryState::Unjudged
            || verdict.state == CanaryState::Good && hold.is_none();
        let advice = is_paused
            .then(|| format!("run `tailbound promote {name}` or `tailbound rollback {name}`"));
        // A pause may last for hours, so its text stays the same and has no figures.
        let reason = match verdict.state {
            CanaryState::Good if is_paused => "the canary did well, and waits for you".into(),
            _ => verdict.reason,
        };
        let (count, full) = (job.current.replicas, job.current.full_count());
        let deferred = (count < full).then(|| {
            format!(
                "it has {count} of its {full} replicas until the promotion, since the team's quota \
                 has no room for more at the old version's size"
            )
        });
        let clauses = [Some(reason), job.blocked.clone(), deferred, advice];
        Some(CanaryStanding {
            is_paused,
            reason: Vec::from_iter(clauses.into_iter().flatten()).join("; "),
        })
    }
}

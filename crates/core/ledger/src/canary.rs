//! The first stage of a rollout, in which only a few replicas run the new program.
//!
//! The first places of the job belong to the new version, and all others to the last good one. So a
//! replica that is lost, drained or added meanwhile gets a successor of the old program, by the same
//! replacements as ever. Promotion gives every place to the new version.
//!
//! An old replica may also run beside a canary, in that one's place. To replace it, the canaries lend
//! their places to the old version, and run on meanwhile.

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobSpec};

use crate::{
    Cause, Conflict, Event, EventKind, Job, Ledger, Queued, Release, Rollout, Steady, Task,
};

/// A version that has yet to be promoted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CanaryStage {
    /// The places below this run the new version.
    pub replicas: u32,
    /// The old replicas in places below this run on, unless a canary must have their very place.
    pub kept: u32,
    /// How the two versions have done.
    pub evidence: CanaryEvidence,
    /// Whether the canaries' places belong to the old version for now.
    #[serde(default)]
    pub lent: bool,
}

/// What has been seen of a canary. It is in the log, so that a new leader goes on from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CanaryEvidence {
    /// Every second that was compared.
    pub total: Comparison,
    /// The latest of them, so that a long good start cannot hide a bad turn.
    pub recent: Comparison,
    /// The seconds that count towards its `hold`.
    pub held_seconds: u32,
    /// Tells the digest of the latest second from the next.
    pub last: u64,
    /// When that second was added.
    pub at: Steady,
}

/// The requests of both versions in the same seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    /// How many seconds.
    pub seconds: u32,
    /// Those in which the canaries missed with a larger share of their requests.
    pub worse_seconds: u32,
    /// Those in which their tail was far longer.
    pub slower_seconds: u32,
    /// The canaries' requests.
    pub new: Served,
    /// The old replicas'.
    pub old: Served,
}

/// One version's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Served {
    /// All that ended.
    pub requests: u64,
    /// Those that failed.
    pub failed: u64,
    /// Those that failed or were late.
    pub missed: u64,
    /// The sum, over the requests, of their replica's tail as a share of its target.
    pub tails: f64,
}

impl Served {
    /// Its replicas' mean tail, as a share of the target.
    pub fn tail(&self) -> Option<f64> {
        (self.requests > 0).then(|| self.tails / self.requests as f64)
    }
}

impl std::ops::AddAssign for Served {
    fn add_assign(&mut self, more: Self) {
        self.requests += more.requests;
        self.failed += more.failed;
        self.missed += more.missed;
        self.tails += more.tails;
    }
}

impl std::ops::AddAssign for Comparison {
    fn add_assign(&mut self, more: Self) {
        self.seconds += more.seconds;
        self.worse_seconds += more.worse_seconds;
        self.slower_seconds += more.slower_seconds;
        self.new += more.new;
        self.old += more.old;
    }
}

impl Release {
    /// The change that keeps canaries of `spec` from running beside it. A job has one way to place
    /// its replicas, and one set of volumes.
    pub fn bars_canary_of(&self, spec: &JobSpec) -> Option<&'static str> {
        let (old, new) = (&self.spec.template, &spec.template);
        let class = old.class.is_committed() != new.class.is_committed();
        class
            .then_some("to or from best-effort")
            .or((old.volumes != new.volumes).then_some("of `volumes`"))
    }
}

impl Job {
    /// The version with which its canaries are compared, while it has any.
    pub fn baseline(&self) -> Option<&Release> {
        self.canary.as_ref().and(self.stable())
    }

    /// Whether the place is kept for that version.
    pub fn is_held(&self, index: u32) -> bool {
        self.canary.as_ref().is_some_and(|it| it.lent || index >= it.replicas)
            && self.stable().is_some()
    }

    /// The version that is to fill the place.
    pub fn release_at(&self, index: u32) -> &Release {
        self.stable().filter(|_| self.is_held(index)).unwrap_or(&self.current)
    }

    /// The version of the task that is first in its queue, or else the present one.
    pub fn next_release(&self) -> &Release {
        let next = self.canary.as_ref().and_then(|_| self.queue().next());
        next.map_or(&self.current, |it| self.release_at(it.index))
    }

    /// How many tasks of that version may start before one of another is next.
    pub fn startable_alike(&self) -> usize {
        let (most, next) = (self.startable() as usize, self.next_release().revision);
        let is_alike = |it: &Queued| self.release_at(it.index).revision == next;
        self.canary.as_ref().map_or(most, |_| self.queue().take(most).take_while(is_alike).count())
    }

    /// Whether `task` runs a version that has yet to be promoted.
    pub fn is_canary(&self, task: &Task) -> bool {
        self.canary.is_some() && task.revision == self.current.revision
    }

    /// Whether `task` is a canary that will get its place back.
    pub fn has_lent_place_of(&self, task: &Task) -> bool {
        self.is_canary(task)
            && self.canary.as_ref().is_some_and(|it| it.lent && task.index < it.replicas)
    }

    /// Whether `task` is an old replica that serves until the canaries are promoted.
    pub fn awaits_promotion(&self, task: &Task) -> bool {
        let stage = self.canary.as_ref().zip(self.stable());
        stage.is_some_and(|(stage, old)| task.revision == old.revision && task.index < stage.kept)
    }

    /// Whether a version of `spec` that followed this one would begin as a canary of `stable`.
    fn would_try(&self, spec: &JobSpec, stable: &Release) -> bool {
        spec.template != stable.spec.template
            && stable.bars_canary_of(spec).is_none()
            && (self.canary.is_some() || spec.template != self.spec().template)
    }

    /// Begins or continues the canary stage of a version that has just followed `before`.
    pub(crate) fn stage_canary(&mut self, before: &Job, cause: Cause) {
        let is_tried = self.stable().is_some_and(|stable| before.would_try(self.spec(), stable));
        let wanted = self.spec().canary.filter(|_| is_tried && cause != Cause::Rollback);
        let (earlier, places) = (before.canary.as_deref(), self.current.replicas);
        let same = earlier.filter(|_| before.current.revision == self.current.revision);
        let kept = match cause {
            Cause::Scale => places,
            _ => before.current.replicas.max(earlier.map_or(0, |it| it.kept)),
        };
        let evidence = same.map(|it| it.evidence).unwrap_or_default();
        self.canary = wanted.map(|it| {
            Box::new(CanaryStage { replicas: it.replicas.min(places), kept, evidence, lent: false })
        });
    }
}

impl Ledger {
    /// Whether `host` lacks a label that the place of `task` needs. A canary's `require` moves no old replica.
    pub fn is_misplaced(&self, job: &Job, task: &Task, host: &crate::Host) -> bool {
        (self.cluster_version() >= 2 || !job.is_held(task.index))
            && self.missing_label_for(Some(task), host, &job.release_at(task.index).spec).is_some()
    }

    /// The replicas that serve and that a canary of `spec` is to spare, if the job has no good version.
    pub fn serving_without_baseline<'a>(&'a self, job: &'a Job, spec: &JobSpec) -> Vec<&'a Task> {
        if spec.canary.is_none() || job.stable().is_some() || spec.template == job.spec().template {
            return Vec::new();
        }
        let serves = |task: &&Task| {
            !task.batch && !task.is_stopping() && task.was_ready() && !self.cannot_stay_up(task)
        };
        let serving = self.tasks_of(job).map(|(task, _)| task).filter(serves);
        serving.filter(|task| *job.template_of(task) != spec.template).collect()
    }

    /// Whether the present version is the one to compare canaries of `spec` with, though it never
    /// rolled out whole.
    pub(crate) fn is_only_baseline(&self, job: &Job, spec: &JobSpec) -> bool {
        let serving = self.serving_without_baseline(job, spec);
        self.cluster_version() >= 2
            && !serving.is_empty()
            && serving.iter().all(|task| task.revision == job.current.revision)
    }

    fn canary_mut(&mut self, id: JobId, version: u32) -> Result<&mut CanaryStage, Conflict> {
        let job = self.active_job(id)?;
        if (job.current.version, job.rollout) != (version, Rollout::Rolling) || job.canary.is_none()
        {
            return Err(Conflict::Job);
        }
        self.job_mut(id).canary.as_deref_mut().ok_or(Conflict::Job)
    }

    pub(crate) fn note_evidence(
        &mut self,
        id: JobId,
        version: u32,
        evidence: &CanaryEvidence,
    ) -> Result<(), Conflict> {
        self.canary_mut(id, version)?.evidence = *evidence;
        Ok(())
    }

    pub(crate) fn lend_places(
        &mut self,
        id: JobId,
        version: u32,
        lent: bool,
    ) -> Result<(), Conflict> {
        self.canary_mut(id, version)?.lent = lent;
        self.clear_queue(id);
        self.fill_queue(id);
        self.index_job(id);
        Ok(())
    }

    pub(crate) fn promote(
        &mut self,
        id: JobId,
        version: u32,
        reason: &str,
    ) -> Result<(), Conflict> {
        self.canary_mut(id, version)?;
        self.clear_queue(id);
        let job = self.job_mut(id);
        (job.canary, job.blocked) = (None, None);
        job.current.replicas = match job.class().is_committed() {
            true => job.current.full_count(),
            false => job.spec().shape.count(),
        };
        job.edit_note(|note| note.promoted = true);
        let event = Event::new(EventKind::Promoted).job(job.name());
        self.record(event.because(&*format!("version {version}: {reason}")));
        self.stop_tasks(id, |task, _| matches!(task.intent, crate::Intent::Wait(_)));
        if self.counts_teams_tasks() {
            self.recount_claim(id);
        }
        self.fill_queue(id);
        self.index_job(id);
        Ok(())
    }
}

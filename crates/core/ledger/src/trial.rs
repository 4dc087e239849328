//! A program's trial, which lasts from its deploy until there is evidence that it is good.
//!
//! The planner counts and judges. The ledger keeps the counts for the next leader, and passes the
//! trial on to each version that runs the same program.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};
use tailbound_wire::Totals;

use crate::{Cause, Conflict, Job, Ledger, Release, Steady, Task, events::bounded};

/// For this long after its rollout, a program fails if it crashes more than the one before.
const CRASH_WATCH: Duration = Duration::from_secs(3600);

/// How far a service's program has been shown to be good. The default has nothing left to show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// What its requests have shown.
    pub proof: Proof,
    /// Whether its crashes and failed checks count against it, until an hour after its rollout.
    pub counts_crashes: bool,
    /// When it was rolled out.
    pub since: Option<Steady>,
    /// Whether it has answered a request well.
    pub has_served: bool,
    /// The requests of the program that it replaced.
    pub baseline: Totals,
    /// That program's crashes.
    pub old_lives: Lives,
    /// Whether that program was last seen to break the promise, and this one has yet to keep it.
    pub is_excused: bool,
    /// Whether a control was tried, and could show nothing.
    pub lacks_control: bool,
    /// The version that brought it.
    pub first: u32,
}

/// What a program's requests have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// They are not judged: it has no promise, its answers cannot be read, or it predates trials.
    #[default]
    Unjudged,
    /// Too little so far.
    Unproved,
    /// It keeps its promise, or misses no more than the program before.
    Proved,
    /// It failed its trial, and stays because an older program may not be able to read its volumes.
    Worse,
}

/// The crashes of some replicas, and the time in which they came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lives {
    /// Exits with a failure, after a spell of work.
    pub crashes: u64,
    /// The sum of the replicas' ages.
    pub seconds: u64,
}

/// The counts by which a service's new replicas are judged, in a rollout, a trial, a drain or a move.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scores {
    /// The job's revision when they were begun.
    pub revision: u32,
    /// When they were last brought up to date.
    pub at: Steady,
    /// The old replicas' requests before the comparison.
    pub past: Totals,
    /// And during it.
    pub beside: Totals,
    /// The replicas on both sides.
    pub replicas: BTreeMap<TaskId, Score>,
    /// The control, if there is one.
    pub control: Option<(TaskId, Score)>,
}

/// One replica's part in those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Score {
    /// Its host's totals when they were last read.
    pub read: Totals,
    /// The registration of the agent that gave them.
    pub agent: u64,
    /// Whether it is one of the old replicas.
    pub is_old: bool,
    /// Its requests, with the attempts that lost to hedges.
    pub own: Totals,
    /// The old replicas' requests in its lifetime.
    pub beside: Totals,
    /// Its requests since a control last came or went, with no excuse that a control would share.
    pub tried: Totals,
}

impl Release {
    /// How far its program has been shown to be good.
    pub fn watch(&self) -> Watch {
        self.watch.as_deref().copied().unwrap_or_default()
    }
}

impl Ledger {
    /// The counts of the job's comparison, if one is under way.
    pub fn scores(&self, job: &Job) -> Option<&Scores> {
        self.progress.scores.get(&job.id).map(|it| &**it)
    }

    /// Whether `task` runs an earlier program beside one on trial, for comparison. It fills no place.
    pub fn is_control(&self, task: &Task) -> bool {
        self.job(task.job).is_some_and(|job| self.course(job).control == Some(task.id))
    }

    /// Whether crashes and failed checks can still fail the job's program.
    pub fn counts_crashes(&self, job: &Job) -> bool {
        let Watch { counts_crashes, since, .. } = job.current.watch();
        // A case that was opened in time is heard to its end, unless the control has crashed too.
        let control = self.course(job).control.filter(|_| self.cluster_version() >= 4);
        let control = control.and_then(|id| self.host(*job.live.get(&id)?).tasks.get(&id));
        let opened = control.filter(|it| it.restarts == 0).map(|it| it.assigned);
        let moment = opened.unwrap_or(self.stamp.steady);
        counts_crashes && since.is_none_or(|it| moment.since(it) < CRASH_WATCH)
    }

    /// Whether the job's program may yet be found worse than the one before.
    pub fn is_on_trial(&self, job: &Job) -> bool {
        job.current.watch().proof == Proof::Unproved || self.counts_crashes(job)
    }

    /// Whether the job's program is down or misses, beside a control that does neither.
    pub(crate) fn is_losing_to_control(&self, job: &Job) -> bool {
        let (control, own): (Vec<_>, Vec<_>) = self
            .tasks_of(job)
            .filter(|(task, _)| !task.is_stopping())
            .map(|(task, _)| task)
            .partition(|task| self.is_control(task));
        let Some(control) = control.first().filter(|it| it.was_ready()) else { return false };
        let scores = self.scores(job).filter(|it| it.control.is_some_and(|it| it.0 == control.id));
        let rival = scores.and_then(|it| it.control).map(|(_, it)| it.own).unwrap_or_default();
        let misses = |task: &Task| {
            let score = scores.and_then(|it| it.replicas.get(&task.id));
            rival.requests > 0 && score.is_some_and(|it| it.tried.bad_seconds > 1)
        };
        let failing = own.iter().filter(|task| !task.was_ready() || misses(task)).count();
        rival.bad_seconds == 0 && control.restarts == 0 && 2 * failing > own.len()
    }

    /// The trial with which `next` begins: that of its program so far, or a new one.
    pub(crate) fn watch_for(
        &self,
        before: Option<&Job>,
        next: &Release,
        cause: Cause,
    ) -> Option<Arc<Watch>> {
        if self.cluster_version() < 3 || next.spec.shape.is_batch() {
            return None;
        }
        let before = before.filter(|job| !job.stopped && !job.spec().shape.is_batch());
        let is_same = |it: &&Release| it.spec.template == next.spec.template;
        let proof =
            next.spec.template.promise.as_ref().map_or(Proof::Unjudged, |_| Proof::Unproved);
        let Some(job) = before else { return Some(Arc::new(Watch { proof, ..Watch::default() })) };
        if is_same(&&job.current) && cause != Cause::Rollback {
            return job.current.watch.clone();
        }
        let kept = match cause {
            Cause::Rollback => job.good.iter().rfind(is_same),
            _ => job.stable().filter(is_same),
        };
        if let Some(kept) = kept {
            return Some(&job.current).filter(is_same).unwrap_or(kept).watch.clone();
        }
        // A program that nothing has tried hands on what it was to be compared with.
        let Watch { has_served, baseline, .. } = job.current.watch();
        let baseline = if has_served { Totals::default() } else { baseline };
        let first = next.version;
        Some(Arc::new(Watch { proof, counts_crashes: true, baseline, first, ..Watch::default() }))
    }

    pub(crate) fn note_scores(
        &mut self,
        (id, version): (JobId, u32),
        scores: Option<&Arc<Scores>>,
        watch: Option<&Arc<Watch>>,
    ) -> Result<(), Conflict> {
        if self.active_job(id)?.current.version != version {
            return Err(Conflict::Job);
        }
        if let Some(watch) = watch {
            self.job_mut(id).current.watch = Some(watch.clone());
        }
        self.progress.scores = self.progress.scores.alter(|_| scores.cloned(), id);
        Ok(())
    }
}

impl Job {
    /// Marks the version that brought the present program as failed, whatever scales have followed.
    pub(crate) fn blame_first_version(&mut self, reason: &str) {
        let first = self.current.watch().first;
        for note in Arc::make_mut(&mut self.notes).iter_mut().filter(|it| it.version == first) {
            note.failure.get_or_insert_with(|| bounded(reason).into());
        }
    }

    /// The present program has failed its trial. Before cluster version 4, the one that is put back could
    /// fail in turn only if it never served, and one before it did.
    pub(crate) fn end_earlier_trials(&mut self) {
        for watch in self.good.iter_mut().filter_map(|it| it.watch.as_mut()).map(Arc::make_mut) {
            watch.counts_crashes = false;
            watch.is_excused |= watch.has_served || watch.baseline.requests == 0;
        }
    }
}

//! The steps by which replicas are replaced.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use super::Named;
use crate::{Ledger, Outgoing, Reason, Scores, Step, TaskRef, Watch, outcome::Rejection};

/// One such change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum RolloutChange {
    /// Ends the rollout of `version`, with the reason if it failed.
    Settle { job: JobId, version: u32, failure: Option<String> },
    /// Has a replica's host load-test it.
    Drive(TaskRef),
    /// Lets the replicas of `version`, which waited for its load test, have traffic.
    Publish { job: JobId, version: u32 },
    /// Records that a replica has passed the checks of a replacement.
    Trust(TaskRef),
    /// Records how the replicas that the job's rollout replaces are doing.
    SetBar { job: JobId, bar: crate::Bar },
    /// Takes the replacement of `old` one step further.
    Advance { old: Outgoing, reason: Reason, step: Step },
    /// Frees the room that the job's replicas keep for a rollback, before its rollout ends.
    FreeKeptRoom(JobId),
    /// Records that a replica has begun or ended a run of bad windows.
    Bout { task: TaskRef, is_on: bool },
    /// Records how the canaries of `version` and the old replicas have done so far.
    Compare { job: JobId, version: u32, evidence: Box<crate::CanaryEvidence> },
    /// Lends the places of the canaries of `version` to the old version, or takes them back.
    Lend { job: JobId, version: u32, lent: bool },
    /// Records what has been seen of the program that the job's rollout replaces.
    NoteHabits { job: JobId, habits: crate::Habits },
    /// Fails `version`, and with it every version of its program.
    FailWatch { job: JobId, version: u32, failure: String },
    /// Records the counts of the job's comparison or ends it, and what is new in its program's trial.
    Score { job: JobId, version: u32, scores: Option<Arc<Scores>>, watch: Option<Arc<Watch>> },
    /// Marks `version` as failed, and leaves it running.
    Condemn { job: JobId, version: u32, failure: String },
    /// Records how far the callers of `version` have been heard, or that this is over. An `acquittal` is for its events.
    Hear {
        job: JobId,
        version: u32,
        hearing: Option<Arc<crate::Hearing>>,
        acquittal: Option<String>,
    },
}

impl RolloutChange {
    pub(super) fn names(&self) -> Named {
        match self {
            Self::Settle { job, .. }
            | Self::FailWatch { job, .. }
            | Self::Score { job, .. }
            | Self::Condemn { job, .. }
            | Self::Hear { job, .. }
            | Self::Publish { job, .. }
            | Self::SetBar { job, .. }
            | Self::Compare { job, .. }
            | Self::Lend { job, .. }
            | Self::NoteHabits { job, .. }
            | Self::FreeKeptRoom(job) => (Some(*job), [None; 2]),
            Self::Advance { old, .. } => (Some(old.job), [Some(old.reference()), None]),
            Self::Drive(task) | Self::Trust(task) | Self::Bout { task, .. } => {
                (None, [Some(*task), None])
            }
        }
    }

    pub(super) fn apply(&self, ledger: &mut Ledger) -> Result<(), Rejection> {
        match self {
            Self::Settle { job, version, failure } => {
                ledger.settle(*job, *version, failure.as_deref(), false)?;
            }
            Self::FailWatch { job, version, failure } => {
                ledger.settle(*job, *version, Some(failure), true)?;
            }
            Self::Score { job, version, scores, watch } => {
                ledger.note_scores((*job, *version), scores.as_ref(), watch.as_ref())?;
            }
            Self::Condemn { job, version, failure } => ledger.condemn(*job, *version, failure)?,
            Self::Hear { job, version, hearing, acquittal } => {
                ledger.note_hearing((*job, *version), hearing.as_ref(), acquittal.as_deref())?;
            }
            Self::Compare { job, version, evidence } => {
                ledger.note_evidence(*job, *version, evidence)?
            }
            Self::Lend { job, version, lent } => ledger.lend_places(*job, *version, *lent)?,
            Self::Drive(task) => ledger.drive(*task)?,
            Self::Publish { job, version } => ledger.publish(*job, *version)?,
            Self::Trust(task) => ledger.trust(*task)?,
            Self::Bout { task, is_on } => ledger.note_bout(*task, *is_on)?,
            Self::SetBar { job, bar } => {
                ledger.active_job(*job)?;
                ledger.course_mut(*job).bar = Some(*bar);
            }
            Self::NoteHabits { job, habits } => {
                ledger.active_job(*job)?;
                ledger.course_mut(*job).habits = *habits;
            }
            Self::Advance { old, reason, step } => {
                ledger.advance_replacement(*old, *reason, step)?
            }
            Self::FreeKeptRoom(job) => {
                ledger.active_job(*job)?;
                ledger.release_kept_room(*job);
            }
        }
        Ok(())
    }
}

//! Changes to the queue of best-effort work.

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use super::Named;
use crate::{HostId, Ledger, Lesson, Receipt, outcome::Rejection};

/// One such change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum BatchChange {
    /// Queues another run of a batch job.
    Run {
        job: JobId,
        scheduled: bool,
        #[serde(default)]
        terms: crate::RunTerms,
    },
    /// Places the job's next queued tasks, one on each listed host that still has the memory.
    Dispatch { job: JobId, hosts: Vec<HostId> },
    /// Records what was learned of a program or a service.
    Teach(Box<Lesson>),
    /// Has the job's next queued tasks wait on the listed hosts, for the room of its tasks there.
    StandBy { job: JobId, hosts: Vec<HostId> },
    /// Asks a host to give the job's standbys back to the queue.
    Recall { job: JobId, host: HostId },
    /// Makes what the job's latest run was asked for with its file, which has these `changes`.
    Adopt { job: JobId, changes: std::sync::Arc<str> },
}

impl BatchChange {
    pub(super) fn names(&self) -> Named {
        match self {
            Self::Run { job, .. }
            | Self::Adopt { job, .. }
            | Self::Dispatch { job, .. }
            | Self::StandBy { job, .. }
            | Self::Recall { job, .. } => (Some(*job), [None; 2]),
            Self::Teach(_) => (None, [None; 2]),
        }
    }

    pub(super) fn apply(
        &self,
        ledger: &mut Ledger,
        receipt: &mut Receipt,
    ) -> Result<(), Rejection> {
        match self {
            // The command's own declaration has started the run that it asks for.
            Self::Run { job, .. } if receipt.job == Some(*job) && receipt.run.is_some() => {}
            Self::Run { job, scheduled, terms } => {
                ledger.run(*job, *scheduled, terms)?;
                (receipt.job, receipt.run) = (Some(*job), ledger.jobs[job].run_of_version());
                receipt.unchanged = false;
            }
            Self::Dispatch { job, hosts } => ledger.dispatch(*job, hosts)?,
            Self::Adopt { job, changes } => {
                (receipt.job, receipt.unchanged) = (Some(*job), !ledger.adopt_run(*job, changes)?);
            }
            Self::Teach(lesson) => ledger.take_lesson(lesson),
            Self::StandBy { job, hosts } => ledger.stand_by(*job, hosts)?,
            Self::Recall { job, host } => ledger.recall_standby(*job, ledger.known_host(*host)?.id),
        }
        Ok(())
    }
}

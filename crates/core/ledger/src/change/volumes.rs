//! Operators' orders about volumes.

use serde::{Deserialize, Serialize};
use tailbound_model::JobKey;

use crate::{Ledger, Refusal, VolumeOrder};

/// One such change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum VolumeChange {
    /// Removes, abandons or moves volumes of the job with this name, which may be long gone.
    Order(JobKey, VolumeOrder),
    /// Ends the search for volumes that follows a restore. Without `force`, it must be complete.
    Resume { force: bool },
}

impl VolumeChange {
    pub(super) fn apply(&self, ledger: &mut Ledger) -> Result<(), Refusal> {
        match self {
            Self::Order(job, order) => ledger.order_volumes(job, order),
            Self::Resume { force } => ledger.resume_volumes(*force),
        }
    }
}

//! What hosts report, and what is decided about them.

use serde::{Deserialize, Serialize};
use tailbound_wire::{Hello, Report};

use crate::{HostId, Ledger, outcome::Rejection};

/// One such change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum HostChange {
    /// Adds a host, or a new start of its agent.
    Register(Hello),
    /// Records what a host reported.
    Report(Report),
    /// Marks a host as silent for too long, or as back.
    SetLost { host: HostId, lost: bool },
    /// Starts or ends the emptying of a host.
    SetDraining { host: HostId, draining: bool },
    /// Frees everything on a host, and fences its agent.
    Forget(HostId),
    /// Replaces a host's health record.
    SetHealth { host: HostId, health: crate::Health },
    /// Records what the leader makes of a host's silence, or that it has ended.
    SetMissed { host: HostId, missed: Option<crate::Missed> },
}

impl HostChange {
    pub(super) fn apply(&self, ledger: &mut Ledger) -> Result<(), Rejection> {
        match self {
            Self::Register(hello) => ledger.register(hello)?,
            Self::Report(report) => ledger.report(report)?,
            Self::SetLost { host, lost } => ledger.set_lost(*host, *lost)?,
            Self::SetDraining { host, draining } => ledger.set_draining(*host, *draining)?,
            Self::SetHealth { host, health } => ledger.set_health(*host, health)?,
            Self::SetMissed { host, missed } => ledger.set_missed(*host, *missed)?,
            Self::Forget(host) => ledger.forget(*host)?,
        }
        Ok(())
    }
}

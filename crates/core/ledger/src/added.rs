//! The state that disk format 3 added, and how to change the ledger without splitting its replicas.
//!
//! Each server replays the log from its own snapshot, so an entry of format 2 must still do exactly
//! what it did when it was written, down to the text of its events and refusals. Stored types are
//! encoded by position, so `#[serde(default)]` migrates nothing. `tests/format_2.rs` checks both.
//!
//! - **New state** is a field of [`Added`], reached as `self.added`. No type that format 2 stored or
//!   logged may gain a field, so what belongs to a job or task goes in a map under its id, and is
//!   removed with it. If the default is wrong for an upgraded cluster, set it in
//!   [`Ledger::leave_format_2`]. What an entry of format 2 writes here is thrown away.
//! - **A new kind of change,** order, notice, event or refusal is a variant at the end of its enum.
//! - **A changed rule** in `apply/` keeps its old branch under `if self.replays_format_2`. The planner
//!   and the API need none: they only ever see a ledger that follows today's rules.

use serde::{Deserialize, Serialize};

use crate::{Ledger, credentials::Credentials, events::Numbering, volumes::Notes};

/// The part of the ledger that format 2 lacked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Added {
    pub volumes: Notes,
    pub credentials: Credentials,
    pub users: crate::users::Users,
    pub vouched: crate::labels::Vouched,
    pub event_numbers: Numbering,
    pub bystanders: crate::events::Bystanders,
    pub progress: crate::progress::Progress,
    pub runs: crate::runs::Runs,
    pub mishaps: crate::history::Mishaps,
    /// Scheduled jobs whose run a new version cut short. It starts again once their tasks have gone.
    pub cut_runs: imbl::OrdSet<tailbound_model::JobId>,
}

impl Ledger {
    /// Carries the state over, just before the first entry of format 3.
    pub(crate) fn leave_format_2(mut self) -> Self {
        self.added.volumes.upgraded_at = Some(self.version.index);
        self.hold_users_of_format_2();
        self.vouch_for_labels_of_format_2();
        self.doubt_moves_of_format_2();
        let draining = self.hosts.iter().filter(|host| host.draining).map(|host| host.id);
        draining.collect::<Vec<_>>().into_iter().for_each(|host| self.note_drain(host));
        self
    }
}

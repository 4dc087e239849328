use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Ledger, credentials::Credentials, events::Numbering, volumes::Notes};
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Added {
    pub volumes: Notes,
    pub credentials: Credentials,
    pub users: crate::format3::ledger::users::Users,
    pub vouched: crate::format3::ledger::labels::Vouched,
    pub event_numbers: Numbering,
    pub bystanders: crate::format3::ledger::events::Bystanders,
    pub progress: crate::format3::ledger::progress::Progress,
    pub runs: crate::format3::ledger::runs::Runs,
    pub mishaps: crate::format3::ledger::history::Mishaps,
    pub cut_runs: imbl::OrdSet<crate::format3::model::JobId>,
}

impl Ledger {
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

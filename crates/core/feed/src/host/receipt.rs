//! The leader's word on a host's deltas.

use tailbound_model::{HostName, Incarnation};

use crate::{Ranges, ToHost};

/// Tells a host which of its deltas it may let go of. It is sent only once that is committed.
#[derive(Clone, Debug, PartialEq)]
pub struct Receipt {
    /// The host.
    pub host: HostName,
    /// The start and the sequence of the newest delta that the leader has seen, whether or not it counted that.
    pub heard: (Incarnation, u64),
    /// For each start, the deltas that are on a majority's disks, or will never be counted.
    pub done: Vec<(Incarnation, Ranges)>,
    /// Whether the host may be of release 0.5, and so waits for a receipt in the name of each server.
    pub is_for_each_server: bool,
}

impl Receipt {
    /// Stands for the replica in a receipt that speaks for all.
    pub const MAJORITY: Incarnation = Incarnation(0);

    /// The messages for the start that was heard.
    pub fn into_messages(self, servers: &[Incarnation]) -> Vec<ToHost> {
        let own = self.done.iter().find(|(start, _)| *start == self.heard.0);
        let lacked = own.and_then(|(_, done)| done.gaps(1..u64::MAX).next());
        let through = lacked.map_or(0, |gap| gap.start - 1);
        let message = |replica, heard, done| ToHost::Receipt {
            replica,
            through,
            stored: through,
            heard,
            done,
        };
        let each = servers.iter().filter(|_| self.is_for_each_server);
        let each = each.map(|server| message(*server, 0, Vec::new()));
        each.chain([message(Self::MAJORITY, self.heard.1, self.done)]).collect()
    }
}

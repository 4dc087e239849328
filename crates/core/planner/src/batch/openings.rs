//! The hosts that may have idle CPU, so that a full cell costs nothing to search.

use std::time::Duration;

use tailbound_ledger::{HostId, Ledger};
use tailbound_model::Mono;

/// Room also comes without a change in the ledger, as when a service calms down. So full hosts are
/// listed again in turn: all within this time, or this many in that time if there are more.
const RELIST_ALL: Duration = Duration::from_millis(500);
const MAX_RELISTED: u32 = 2500;

/// A host is listed when its assignment changes, and dropped when it is found full.
#[derive(Clone, Debug, Default)]
pub(super) struct Openings {
    hosts: Vec<HostId>,
    /// For each host: its position in `hosts`.
    positions: Vec<Option<u32>>,
    /// The first log index whose changes may not have been seen.
    unseen: u64,
    relisted: Option<Mono>,
    next_host: u32,
}

impl Openings {
    pub(super) fn follow(&mut self, ledger: &Ledger, now: Mono) {
        let slots = ledger.host_slots();
        self.positions.resize(slots as usize, None);
        ledger.assignments_changed_from(self.unseen).for_each(|host| self.list(host.id));
        // The index is a draft's, which may never be committed, or be taken by the other lane.
        self.unseen = ledger.version().index;
        let share = now.since(*self.relisted.get_or_insert(now)).div_duration_f32(RELIST_ALL);
        let count = (share.min(1.0) * slots.min(MAX_RELISTED) as f32) as u32;
        for _ in 0..count {
            self.next_host = (self.next_host + 1) % slots;
            self.list(HostId(self.next_host));
            self.relisted = Some(now);
        }
    }

    pub(super) fn hosts(&self) -> &[HostId] {
        &self.hosts
    }

    fn list(&mut self, host: HostId) {
        self.positions[host.0 as usize].get_or_insert_with(|| {
            self.hosts.push(host);
            self.hosts.len() as u32 - 1
        });
    }

    pub(super) fn drop_full(&mut self, host: HostId) {
        let Some(position) = self.positions[host.0 as usize].take() else { return };
        self.hosts.swap_remove(position as usize);
        if let Some(moved) = self.hosts.get(position as usize) {
            self.positions[moved.0 as usize] = Some(position);
        }
    }
}

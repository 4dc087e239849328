//! The hosts that may have idle CPU, so that a full cell costs nothing to search.

use std::{ops::Range, time::Duration};

use rand::rngs::SmallRng;
use tailbound_ledger::{HostId, Ledger};
use tailbound_model::Mono;

use crate::placement::shuffled;

/// Room also comes without a change in the ledger, as when a service calms down. So full hosts are
/// listed again in turn: all within this time, or this many in that time if there are more.
const RELIST_ALL: Duration = Duration::from_millis(500);
const MAX_RELISTED: u32 = 2500;
/// The most tasks that a host should get from one call.
const MAX_DEPTH: usize = 16;
/// And the fewest while reports wait for the log, which then holds up every task more than a worse host would.
const CONGESTED_DEPTH: usize = 4;
/// Up to this many hosts, a call gives each of them several tasks without being made to.
const MIN_FOCUS: usize = 128;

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
    /// The positions that are searched first, if any, and how many tasks each of those hosts should get.
    focus: Range<usize>,
    depth: usize,
    /// Whether the last call placed all that it might, or had time to.
    pub(super) behind: bool,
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

    /// Chooses the hosts for a call that may place `most` of the `queued` tasks.
    ///
    /// Each host in an entry costs a measurement, a signed assignment and a report, however many tasks it
    /// gets. So when every host is going to get several anyway, or the log is what holds tasks up, hosts
    /// take turns and get them together.
    pub(super) fn focus(&mut self, queued: u64, most: usize, congested: bool) {
        let all = self.hosts.len();
        let depth = (queued as usize / all.max(1))
            .clamp(if congested { CONGESTED_DEPTH } else { 1 }, MAX_DEPTH);
        if !self.behind || depth < 2 || all <= MIN_FOCUS {
            return (self.focus, self.depth) = (0..0, 1);
        }
        let first = if self.focus.end < all { self.focus.end } else { 0 };
        (self.focus, self.depth) = (first..first + most.div_ceil(depth), depth);
    }

    /// The fewest tasks that are worth a search, for one of this many `jobs`. While hosts take turns
    /// there is room for all, and single tasks would only make more searches and entries.
    pub(super) fn shortest_turn(&self, jobs: usize) -> usize {
        (self.hosts.len() * self.depth / jobs).clamp(1, self.depth)
    }

    /// The hosts that are wanted for `tasks`.
    pub(super) fn needed_for(&self, tasks: usize) -> usize {
        tasks.div_ceil(self.depth)
    }

    /// Every host once, in a random order but for those in focus, which come first.
    pub(super) fn search<'a>(
        &'a self,
        rng: &mut SmallRng,
    ) -> impl Iterator<Item = HostId> + use<'a> {
        let focus = self.focus.start..self.focus.end.min(self.hosts.len());
        let first = (!focus.is_empty()).then(|| shuffled(focus.len(), rng)).into_iter().flatten();
        let first = first.map(move |offset| focus.start + offset);
        let others = shuffled(self.hosts.len(), rng).filter(|it| !self.focus.contains(it));
        first.chain(others).map(|position| self.hosts[position])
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

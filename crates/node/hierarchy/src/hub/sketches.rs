//! Takes bundles into the history, no faster than its disk can follow.

use std::{collections::VecDeque, iter, sync::Arc, time::Duration};

use parking_lot::MutexGuard;
use tailbound_feed::{Bundle, Down, Probe};
use tokio::{
    sync::{
        SemaphorePermit,
        mpsc::{UnboundedReceiver, UnboundedSender},
    },
    time::Instant,
};

use super::Shared;
use crate::link::Outlet;

/// Resent deltas come one by one. Those that have arrived share a hold on the history, up to so many cells.
const CELLS_PER_HOLD: usize = 4096;
/// Cells do not tell a bundle's cost: one delta may revise every second that its host still owes.
const LONGEST_HOLD: Duration = Duration::from_millis(10);
const CHECKPOINT_POLL: Duration = Duration::from_millis(20);
/// Several seconds of the largest cell's bundles, at about 500 bytes a cell. Long before that, the relays find their
/// probes late, and hosts put off all sketches but those that are over a target.
pub(super) const WAITING_CELLS: usize = 200_000;

/// What a relay has sent, in the order in which the history is to take it.
pub(super) enum Waiting {
    Bundle(Bundle),
    /// Its echo tells the relay how far behind the history is.
    Probe(Probe),
}

/// Each item holds its share of [`WAITING_CELLS`].
pub(super) type Queue<'a> = UnboundedSender<(Waiting, Option<SemaphorePermit<'a>>)>;

impl Shared {
    /// Waits only if the history is [`WAITING_CELLS`] behind.
    pub(super) async fn enqueue<'a>(&'a self, queue: &Queue<'a>, item: Waiting) {
        let room = match &item {
            Waiting::Bundle(it) => {
                let cells = (1 + it.cells.len() + it.contributors.len()).min(WAITING_CELLS);
                self.waiting_cells.acquire_many(cells as u32).await.ok()
            }
            // The urgent channel has probes too, and they come only a few times a second.
            Waiting::Probe(_) => None,
        };
        let _outlives_the_sender = queue.send((item, room));
    }

    /// Returns when one relay's queue is closed and empty.
    pub(super) async fn count_waiting(
        self: &Arc<Self>,
        mut queue: UnboundedReceiver<(Waiting, Option<SemaphorePermit<'_>>)>,
        back: &Outlet<Down>,
    ) {
        while let Some(first) = queue.recv().await {
            let (mut bundles, mut room, mut probes) = (VecDeque::new(), Vec::new(), Vec::new());
            let mut cells = 0;
            for (item, permit) in iter::once(first).chain(iter::from_fn(|| queue.try_recv().ok())) {
                cells += permit.as_ref().map_or(0, SemaphorePermit::num_permits);
                room.push(permit);
                match item {
                    Waiting::Bundle(bundle) => bundles.push_back(bundle),
                    Waiting::Probe(probe) => probes.push(probe),
                }
                if cells >= CELLS_PER_HOLD || !probes.is_empty() {
                    break;
                }
            }
            if !bundles.is_empty() {
                self.count(bundles, back).await;
            }
            probes.into_iter().for_each(|it| self.count_drop(back.push(Down::Probe(it), 1)));
        }
    }

    /// While it waits for the disk, the queue stands, and so hosts put off their sketches. Refusing
    /// a merged bundle would bring it back as thousands of resends.
    async fn count(self: &Arc<Self>, mut bundles: VecDeque<Bundle>, back: &Outlet<Down>) {
        let mut may_wait = true;
        loop {
            let counting = self.aside(move |hub| {
                let ((mut history, second), mut receipts) = (hub.present_history()?, Vec::new());
                let (began, mut is_clogged) = (Instant::now(), false);
                while let Some(bundle) = bundles.pop_front_if(|it| {
                    is_clogged = may_wait && history.needs_checkpoint_before(it);
                    !is_clogged
                }) {
                    receipts.extend(history.handle_bundle(second, bundle));
                    if began.elapsed() >= LONGEST_HOLD {
                        break;
                    }
                }
                MutexGuard::unlock_fair(history);
                Some((receipts, bundles, is_clogged))
            });
            let Some((receipts, waiting, is_clogged)) = counting.await else { return };
            receipts.into_iter().for_each(|one| self.count_drop(back.push(one, 1)));
            if waiting.is_empty() {
                return;
            }
            bundles = waiting;
            may_wait &= !is_clogged || self.hasten_checkpoint();
            if is_clogged && may_wait {
                tokio::time::sleep(CHECKPOINT_POLL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests;

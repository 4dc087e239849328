//! Takes bundles into the history, no faster than its disk can follow.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use futures::FutureExt;
use parking_lot::MutexGuard;
use tailbound_feed::{Bundle, Down, Up};
use tailbound_transport::Receiver;
use tokio::time::Instant;

use super::{Shared, tasks::open};
use crate::link::Outlet;

/// Resent deltas come one by one. Those that have arrived share a hold on the history, up to so many cells.
const CELLS_PER_HOLD: usize = 4096;
/// Cells do not tell a bundle's cost: one delta may revise every second that its host still owes.
const LONGEST_HOLD: Duration = Duration::from_millis(10);
const CHECKPOINT_POLL: Duration = Duration::from_millis(20);

/// The `first` bundle with those that have arrived behind it, and any other message that ended them.
pub(super) fn gather(
    first: Bundle,
    receiver: &mut Receiver,
) -> io::Result<(VecDeque<Bundle>, Option<Up>)> {
    let (mut cells, mut bundles) = (first.cells.len(), VecDeque::from([first]));
    while cells < CELLS_PER_HOLD {
        match receiver.recv_by(open).now_or_never().transpose()?.flatten() {
            Some(Up::Bundle(next) | Up::Resent(_, next)) => {
                cells += 1 + next.cells.len();
                bundles.push_back(next);
            }
            other => return Ok((bundles, other)),
        }
    }
    Ok((bundles, None))
}

impl Shared {
    /// While it waits for the disk, the relay's queue stands, and so hosts put off their sketches. Refusing
    /// a merged bundle would bring it back as thousands of resends.
    pub(super) async fn count(
        self: &Arc<Self>,
        mut bundles: VecDeque<Bundle>,
        back: &Outlet<Down>,
    ) {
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

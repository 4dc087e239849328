//! The leader's seals. `tailbound-history` has its own simulation of the disks and the log, so here they never fail.

use tailbound_model::Mono;

use super::Server;
use crate::network::{Io, millis};

pub const INBOX_BYTES: usize = 1 << 20;
const SEALED_AT_MS: u64 = 600;
/// A leader commits nothing unless a majority has answered within this time.
const IN_TOUCH_MS: u64 = 300;

impl Server {
    pub(super) fn seal(&mut self, io: &mut Io, now: Mono) {
        let time = self.time.time().millis(now).0;
        let second = time.saturating_sub(SEALED_AT_MS) / 1000;
        if std::mem::replace(&mut self.sealed, second) == second {
            return;
        }
        let has_quorum = self.raft.confirmed().is_some_and(|at| io.now < at + millis(IN_TOUCH_MS));
        if self.lanes.is_some() && has_quorum {
            let (sealer, next) = self.sealer.get_or_insert_with(|| (io.history.sealer(now), 0));
            while let Some((bundle, after)) = self.inbox.next(now, *next) {
                sealer.handle_bundle(
                    now,
                    tailbound_codec::decode(&bundle).expect("it was encoded here"),
                );
                *next = after;
            }
            let receipts =
                io.history.seal(sealer, (now, time / 1000), self.view.ledger.all_lives());
            self.sealer.take_if(|_| receipts.is_none());
            for receipt in receipts.into_iter().flatten() {
                let (host, start) = (receipt.host.clone(), receipt.heard.0);
                for message in receipt.into_messages(&[]) {
                    self.view.tracker.send(&host, Some(start), message);
                }
            }
        }
        self.totals.follow(&io.history.manifest, &io.history).expect("it has every file");
    }
}

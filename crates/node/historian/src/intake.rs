//! Where a server's hub leaves bundles for whoever leads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tailbound_history::Inbox;
use tailbound_transport::clock;
use tokio::sync::Notify;

/// Some 15 s of the largest cell's bundles, which outlasts an election.
const INBOX_BYTES: usize = 256 << 20;
/// About two seconds of them.
const BEHIND_BYTES: usize = 32 << 20;

/// The bundles that have lately arrived, each as the frame of an [`tailbound_feed::Up`].
#[derive(Debug)]
pub struct Intake {
    inbox: Mutex<Inbox>,
    pub(crate) filled: Notify,
    /// The number of the next bundle to be counted, or `u64::MAX` while this server does not lead.
    place: AtomicU64,
}

impl Default for Intake {
    fn default() -> Self {
        Self {
            inbox: Mutex::new(Inbox::new(INBOX_BYTES)),
            filled: Notify::new(),
            place: u64::MAX.into(),
        }
    }
}

impl Intake {
    /// It never waits.
    pub fn push(&self, frame: Bytes) {
        self.inbox.lock().push(clock::now(), frame);
        self.filled.notify_one();
    }

    /// Whether this server leads and has so much left to count that hosts should put their sketches off.
    pub fn is_behind(&self) -> bool {
        self.inbox.lock().bytes_from(self.place.load(Relaxed)) > BEHIND_BYTES
    }

    /// As [`Inbox::next`], for the leader, which has counted all before `number`.
    pub fn next(&self, number: u64) -> Option<(Bytes, u64)> {
        self.place.store(number, Relaxed);
        self.inbox.lock().next(clock::now(), number)
    }

    pub(crate) fn stop_counting(&self) {
        self.place.store(u64::MAX, Relaxed);
    }
}

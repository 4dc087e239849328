//! Where a server's hub leaves bundles for whoever leads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tailbound_history::Inbox;
use tailbound_transport::clock;
use tokio::sync::Notify;

/// Some 15 s of the largest cell's bundles, which outlasts an election.
const INBOX_BYTES: usize = 256 << 20;
/// Sketches that hosts put off come back poorly merged, and cost several times as much to count. So the inbox takes
/// any backlog that it can, and keeps a quarter for what arrives until the hosts have slowed down.
const BEHIND_BYTES: usize = INBOX_BYTES / 4 * 3;
/// Small bundles go to a thread together, up to about this size.
const BATCH_BYTES: usize = 256 << 10;

/// The bundles that have lately arrived, each as the frame of an [`tailbound_feed::Up`].
#[derive(Debug)]
pub struct Intake {
    inbox: Mutex<Inbox>,
    filled: Notify,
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
        self.waiting_bytes() > BEHIND_BYTES
    }

    pub(crate) fn waiting_bytes(&self) -> usize {
        self.inbox.lock().bytes_from(self.place.load(Relaxed))
    }

    /// As [`Inbox::next`].
    pub fn next(&self, number: u64) -> Option<(Bytes, u64)> {
        self.inbox.lock().next(clock::now(), number)
    }

    /// One or more of those in a row, once there is one. Only one caller may wait at a time.
    pub(crate) async fn batch(&self, mut number: u64) -> Vec<(Bytes, u64)> {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES {
            match self.next(number) {
                Some((frame, after)) => {
                    (bytes, number) = (bytes + frame.len(), after);
                    frames.push((frame, after));
                }
                None if frames.is_empty() => self.filled.notified().await,
                None => break,
            }
        }
        frames
    }

    /// This server leads, and has counted all before `number`.
    pub(crate) fn handle_counted(&self, number: u64) {
        self.place.store(number, Relaxed);
    }

    pub(crate) fn stop_counting(&self) {
        self.place.store(u64::MAX, Relaxed);
    }
}

#[test]
fn a_leader_is_behind_only_while_three_quarters_of_its_inbox_wait() {
    let (intake, frame) = (Intake::default(), Bytes::from(vec![0; INBOX_BYTES / 16]));
    intake.handle_counted(0);
    let is_behind_with_one_more = |_: &u32| {
        intake.push(frame.clone());
        intake.is_behind()
    };
    assert_eq!(Vec::from_iter((1..=16).filter(is_behind_with_one_more)), [13, 14, 15, 16]);
    intake.handle_counted(4);
    assert!(!intake.is_behind());
    intake.handle_counted(0);
    intake.stop_counting();
    assert!(!intake.is_behind());
}

//! Paces a host's resends to one replica.
//!
//! A resent delta is not merged, so it costs a replica hundreds of times what it did at first. If
//! hosts resent at a fixed rate, a replica that had fallen behind would never catch up. They yield
//! as soon as receipts are slow, since digests wait for the same CPUs and links.

use std::{ops::Range, time::Duration};

use tailbound_model::Mono;

/// A receipt takes about half a second through two levels of relays.
pub(super) const RESEND_AFTER: Duration = Duration::from_millis(1500);
/// A receipt that takes longer has waited in a queue, and counts as none.
const PROMPT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(6);
/// Covers the death of a relay.
const FIRST_BURST: usize = 4;
/// Clears a backlog about ten times as fast as it grew.
pub(super) const FULL_BURST: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Resends {
    last: Option<Round>,
}

#[derive(Debug)]
struct Round {
    sequences: Range<u64>,
    burst: usize,
    at: Mono,
    wait: Duration,
    /// What the replica had confirmed [`PROMPT`] later.
    through: u64,
}

impl Resends {
    /// How many deltas to resend, of those `overdue` at a replica whose receipt says `through`:
    /// more after a round that was confirmed promptly, and fewer after one that was not.
    pub fn poll(&mut self, now: Mono, through: u64, overdue: Range<u64>) -> usize {
        if overdue.is_empty() {
            self.last = None;
            return 0;
        }
        if let Some(last) = self.last.as_mut().filter(|last| now <= last.at + PROMPT) {
            last.through = through;
        }
        let (burst, wait) = match &self.last {
            None => (FIRST_BURST, RESEND_AFTER),
            Some(last) if now < last.at + last.wait => return 0,
            Some(last) if last.through < last.sequences.start => {
                (last.burst / 2, last.wait * 3 / 2)
            }
            Some(last) if last.through < last.sequences.end - 1 => (last.burst * 3 / 4, last.wait),
            Some(last) if last.wait > RESEND_AFTER => (last.burst, last.wait * 2 / 3),
            Some(last) => (last.burst * 2, last.wait),
        };
        let wait = wait.clamp(RESEND_AFTER, LONGEST_WAIT);
        let burst = burst.clamp(1, FULL_BURST);
        let sequences = overdue.start..overdue.end.min(overdue.start + burst as u64);
        let count = sequences.end - sequences.start;
        self.last = Some(Round { sequences, burst, at: now, wait, through });
        count as usize
    }
}

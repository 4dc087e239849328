//! Whether a task's packets are copied whole, or only their starts.
//!
//! Starts are cheaper, and are enough for most traffic. A task begins with whole packets, so that its
//! first requests can show that they are not. All tasks share one ring, so one whose whole packets
//! overflow it goes without them for a while.

use std::time::Duration;

use tailbound_model::Mono;

/// So much of a packet's data is in its start.
pub(crate) const START: usize = 1900;
/// The trial of whole packets ends after so many packets, or so many bytes beyond their starts.
const TRIAL_PACKETS: usize = 4096;
const TRIAL_BYTES: usize = 512 << 10;
/// A task has helped to overflow the ring if it has just had this many bytes beyond the starts.
const HEAVY: usize = 2 << 20;
const JUST: Duration = Duration::from_secs(1);
/// Its lapse doubles with each overflow, until there has been none for twice the longest.
const SHORTEST_LAPSE: Duration = Duration::from_millis(500);
const LONGEST_LAPSE: Duration = Duration::from_secs(64);

#[derive(Debug, Default)]
pub(crate) struct Copying {
    /// Whether the start of a packet has proved too little to follow its protocol by.
    pub is_needed: bool,
    packets: usize,
    /// The bytes that were copied beyond the starts: all, and lately, halved for each [`JUST`].
    bytes: usize,
    recent: usize,
    halved: Mono,
    /// When the latest lapse began, and its length.
    lapse: Option<(Mono, Duration)>,
    now: Mono,
}

impl Copying {
    pub(super) fn is_whole(&self) -> bool {
        let is_on_trial = self.packets < TRIAL_PACKETS && self.bytes < TRIAL_BYTES;
        (self.is_needed || is_on_trial) && !self.has_lapsed()
    }

    fn has_lapsed(&self) -> bool {
        self.lapse.is_some_and(|(since, length)| self.now.since(since) < length)
    }

    /// Takes a packet of which so many bytes were `copied`.
    pub(super) fn count(&mut self, copied: usize) {
        let beyond = copied.saturating_sub(START + START / 8);
        self.packets = self.packets.saturating_add(1);
        self.bytes = self.bytes.saturating_add(beyond);
        self.recent = self.recent.saturating_add(beyond);
    }

    pub(super) fn tick(&mut self, now: Mono) {
        self.now = now;
        if now.since(self.halved) >= JUST {
            (self.recent, self.halved) = (self.recent / 2, now);
        }
    }

    pub(super) fn overflowed(&mut self, at: Mono) {
        self.now = self.now.max(at);
        if std::mem::take(&mut self.recent) >= HEAVY && !self.has_lapsed() {
            let last = self.lapse.filter(|&(since, _)| at.since(since) < 2 * LONGEST_LAPSE);
            let length = last.map_or(SHORTEST_LAPSE, |(_, length)| LONGEST_LAPSE.min(2 * length));
            self.lapse = Some((at, length));
        }
    }
}

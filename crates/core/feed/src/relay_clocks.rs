//! Checks the wall clock of a cluster's only server against its relays'.
//!
//! The clock that most of them agree with counts. Between equal sides, the one that has not stepped wins: the one nearer
//! to the time so far, or after a start, to the last time that the server recorded.

use std::collections::BTreeMap;

use tailbound_model::{HostName, Incarnation, Mono, UnixMillis};

use crate::{
    Beacon, FleetTime,
    clock::{MEMORY, NANOS_PER_SECOND},
};

/// Clocks that are this close agree. It leaves alone whatever NTP is still slewing away.
const TOLERANCE: i64 = 5 * NANOS_PER_SECOND;
/// A start that its own clock puts this soon after the last record needs no relay's word first.
const BRIEF_STOP: i64 = 60 * NANOS_PER_SECOND;

/// The least and the most that a clock's offset can be, since its reading took time to arrive.
#[derive(Clone, Copy, Debug)]
struct Bounds(i64, i64);

impl Bounds {
    fn nearest_to(self, offset: i64) -> i64 {
        offset.clamp(self.0, self.1)
    }

    fn agrees_with(self, offset: i64) -> bool {
        self.nearest_to(offset).abs_diff(offset) <= TOLERANCE as u64
    }
}

/// What a server knows of the top relays' wall clocks.
#[derive(Debug)]
pub struct RelayClocks {
    relays: BTreeMap<HostName, (Bounds, Mono)>,
    /// The time so far. Until a relay has been heard, it is that of the last record before the start.
    held: i64,
}

impl RelayClocks {
    /// `recorded` is the last time before this start, or the server's own if it has none.
    pub fn new(recorded: FleetTime) -> Self {
        Self { relays: BTreeMap::new(), held: recorded.offset }
    }

    /// Takes a relay's list of beacons. The relay read its clock after this `replica` had sent the one in it.
    pub fn handle_relayed(
        &mut self,
        now: Mono,
        relay: &HostName,
        replica: Incarnation,
        beacons: &[Beacon],
    ) {
        let Some(own) = beacons.iter().find(|beacon| beacon.replica == replica) else { return };
        if let wall @ UnixMillis(1..) = own.timing.relay_wall {
            let [least, most] = [now, own.sent.min(now)].map(|at| FleetTime::at(at, wall).offset);
            self.relays.insert(relay.clone(), (Bounds(least, most), now));
        }
    }

    /// Whether the server's `own` clock is far from its last record, and no relay has been heard yet.
    pub fn is_in_doubt(&self, own: FleetTime) -> bool {
        let since = own.offset.saturating_sub(self.held);
        self.relays.is_empty() && !(-TOLERANCE..=BRIEF_STOP).contains(&since)
    }

    /// Whether it is before the last record, which no stop can explain, and no relay has been heard yet.
    pub fn has_gone_back(&self, own: FleetTime) -> bool {
        self.is_in_doubt(own) && own.offset < self.held
    }

    /// The server's `own` clock, unless the relays' outvote it.
    pub fn check(&mut self, now: Mono, own: FleetTime) -> FleetTime {
        self.relays.retain(|_, (_, heard)| now.since(*heard) < MEMORY);
        if self.relays.is_empty() {
            return own;
        }
        let relays = || self.relays.values().map(|(bounds, _)| *bounds);
        let rivals = relays().filter(|it| !it.agrees_with(own.offset));
        let standing = |offset: &i64| {
            let for_it = relays().filter(|it| it.agrees_with(*offset)).count();
            (for_it + usize::from(*offset == own.offset), u64::MAX - offset.abs_diff(self.held))
        };
        let candidates = rivals.map(|it| it.nearest_to(self.held)).chain([own.offset]);
        self.held = candidates.max_by_key(standing).unwrap_or(own.offset);
        FleetTime { offset: self.held }
    }
}

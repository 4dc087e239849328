//! What a host knows of each replica: its recent beacons, and its receipts.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tailbound_model::{HostName, Incarnation, Mono, WINDOW};

use super::resends::{RESEND_AFTER, Resends};
use crate::{Beacon, Echo};

/// A start of a server is forgotten after this much silence. Its seat is still waited for.
const GONE_AFTER: Duration = Duration::from_secs(30);
/// Eight seconds of pulses: a digest that needs an older beacon is stale in any case.
const BEACONS_KEPT: usize = 32;
/// A host's next delta leaves within a second, and brings back a receipt that says what a copy lacks.
const RECEIPT_AFTER_COPY: Duration = RESEND_AFTER.saturating_add(WINDOW);

#[derive(Debug)]
pub(super) struct Replica {
    name: HostName,
    /// How many servers it says there are.
    servers: usize,
    /// When each beacon arrived here, and when it was sent.
    beacons: VecDeque<(Mono, Mono)>,
    pub heard: Mono,
    /// It is resent nothing before this, which is when its first receipt after a copy is due.
    pub spared_until: Mono,
    /// Its latest receipt. This falls when the replica takes over a peer's history.
    pub through: u64,
    /// How far it said that it would remember them after a crash.
    pub stored: u64,
    /// When it was last asked for a newer receipt.
    pub asked: Mono,
    pub resends: Resends,
}

#[derive(Debug, Default)]
pub(super) struct Replicas {
    pub each: BTreeMap<Incarnation, Replica>,
    /// Whether servers that have been forgotten go without their deltas.
    pub skip_silent: bool,
}

impl Replicas {
    pub fn handle_pulse(&mut self, now: Mono, beacons: &[Beacon]) {
        for beacon in beacons {
            let replica = self.each.entry(beacon.replica).or_insert_with(|| Replica {
                name: beacon.name.clone(),
                servers: 0,
                beacons: VecDeque::new(),
                heard: now,
                spared_until: Mono(0),
                through: 0,
                stored: 0,
                asked: Mono(0),
                resends: Resends::default(),
            });
            if replica.beacons.back().is_some_and(|&(_, sent)| sent >= beacon.sent) {
                continue;
            }
            if replica.beacons.len() == BEACONS_KEPT {
                replica.beacons.pop_front();
            }
            replica.beacons.push_back((now, beacon.sent));
            replica.heard = now;
            replica.servers = beacon.servers;
            if beacon.progress.filling {
                // The history that gave the receipt is about to be replaced.
                (replica.through, replica.stored) = (0, 0);
                replica.spared_until = now + RECEIPT_AFTER_COPY;
            }
        }
        self.each.retain(|_, replica| now.since(replica.heard) < GONE_AFTER);
    }

    /// The sequence up to which every server has stored the deltas. One that is out of reach may
    /// be counting hosts that the others miss, and then no copy of a history can make it whole.
    pub fn stored_by_all(&self) -> u64 {
        self.least(|replica| replica.stored)
    }

    /// The same for the deltas that they have counted.
    pub fn counted_by_all(&self) -> u64 {
        self.least(|replica| replica.through)
    }

    fn least(&self, sequence: impl Fn(&Replica) -> u64) -> u64 {
        let heard: BTreeSet<_> = self.each.values().map(|replica| &replica.name).collect();
        if !self.skip_silent && self.each.values().any(|replica| replica.servers > heard.len()) {
            return 0;
        }
        self.each.values().map(sequence).min().unwrap_or(0)
    }

    /// The sequence up to which at least one server has counted the deltas.
    pub fn counted_by_any(&self) -> u64 {
        self.each.values().map(|replica| replica.through).max().unwrap_or(0)
    }

    /// The last beacon of one replica.
    pub fn latest(&self, replica: Incarnation) -> Option<Echo> {
        Some(Echo { replica, sent: self.each.get(&replica)?.beacons.back()?.1 })
    }

    /// The last beacon of each replica that arrived before `measured`.
    pub fn echoes(&self, measured: Mono) -> Vec<Echo> {
        let last = |(&id, replica): (&Incarnation, &Replica)| {
            let &(_, sent) = replica.beacons.iter().rfind(|(arrived, _)| *arrived < measured)?;
            Some(Echo { replica: id, sent })
        };
        self.each.iter().filter_map(last).collect()
    }
}

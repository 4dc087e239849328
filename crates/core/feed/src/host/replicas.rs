//! What a host knows of each replica: its recent beacons, and its receipts if it is of release 0.5.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailbound_model::{Incarnation, Mono};

use crate::{Beacon, Echo};

/// A start of a server is forgotten after this much silence.
const GONE_AFTER: Duration = Duration::from_secs(30);
/// Eight seconds of pulses: a digest that needs an older beacon is stale in any case.
const BEACONS_KEPT: usize = 32;

#[derive(Debug)]
struct Replica {
    /// When each beacon arrived here, and when it was sent.
    beacons: VecDeque<(Mono, Mono)>,
    heard: Mono,
    /// How many servers it says there are.
    servers: usize,
    /// How far it has the deltas on its disk.
    stored: u64,
}

#[derive(Debug, Default)]
pub(super) struct Replicas {
    each: BTreeMap<Incarnation, Replica>,
}

impl Replicas {
    pub fn handle_pulse(&mut self, now: Mono, beacons: &[Beacon]) {
        for beacon in beacons {
            let replica = self.each.entry(beacon.replica).or_insert_with(|| Replica {
                beacons: VecDeque::new(),
                heard: now,
                servers: 0,
                stored: 0,
            });
            if replica.beacons.back().is_some_and(|&(_, sent)| sent >= beacon.sent) {
                continue;
            }
            if replica.beacons.len() == BEACONS_KEPT {
                replica.beacons.pop_front();
            }
            replica.beacons.push_back((now, beacon.sent));
            (replica.heard, replica.servers) = (now, beacon.servers);
        }
        self.each.retain(|_, replica| now.since(replica.heard) < GONE_AFTER);
    }

    /// Takes one server's receipt, and returns the sequence up to which every server has stored the deltas.
    pub fn handle_stored(&mut self, replica: Incarnation, stored: u64) -> u64 {
        self.each.get_mut(&replica).into_iter().for_each(|it| it.stored = stored);
        let hears_all = self.each.values().all(|it| it.servers <= self.each.len());
        self.each.values().map(|it| it.stored).min().filter(|_| hears_all).unwrap_or(0)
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

//! The hosts' latest digests, which every replica keeps so that a new leader starts warm.

use std::sync::Arc;

use parking_lot::Mutex;
use tailbound_hierarchy::Measured;
use tailbound_ledger::Ledger;
use tailbound_planner::{Fleet, Survey};
use tailbound_transport::clock;
use tokio::sync::mpsc;

use crate::replica::Replica;

/// Digests taken in under one hold of the lock: about a quarter of a millisecond.
const DIGESTS_PER_TURN: usize = 128;

/// The planner's view of the fleet, behind a lock that readers hold only to clone it.
#[derive(Default)]
pub struct Measurements(Mutex<Fleet>);

impl Measurements {
    pub fn fleet(&self) -> Fleet {
        self.0.lock().clone()
    }

    /// Reads `ledger` beside the present measurements.
    pub fn survey<T>(&self, ledger: &Ledger, read: impl FnOnce(Survey) -> T) -> T {
        read(Survey { ledger, fleet: &self.fleet(), now: clock::now() })
    }
}

/// Takes in digests for as long as the hub yields them.
pub async fn follow(replica: Arc<Replica>, mut digests: mpsc::Receiver<Measured>) {
    let mut arrived = Vec::new();
    while digests.recv_many(&mut arrived, DIGESTS_PER_TURN).await > 0 {
        let mut fleet = replica.measurements.0.lock();
        for Measured { digest, not_before } in arrived.drain(..) {
            fleet.observe(digest, not_before);
        }
    }
}

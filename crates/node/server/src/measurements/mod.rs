//! The hosts' latest digests, which every replica keeps so that a new leader starts warm.

mod overruns;
pub mod withdrawals;

use std::{collections::BTreeSet, mem::replace, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_hierarchy::Measured;
use tailbound_ledger::Ledger;
use tailbound_model::{JobId, MAX_MEASUREMENT_AGE, Mono};
use tailbound_planner::{Fleet, Survey};
use tailbound_transport::clock;
use tailbound_wire::CallReport;
use tokio::{sync::mpsc, time::sleep};

use crate::{epochs::LaterEpoch, replica::Replica};

/// Digests taken in before the view is replaced: a few milliseconds of work.
const DIGESTS_PER_TURN: usize = 2_048;

/// The same for relays' merged reports of calls.
const CALL_REPORTS_PER_TURN: usize = 32;

/// Lets digests gather, since each new view copies the parts that it shares with the last.
const GATHERING: Duration = Duration::from_millis(5);

/// The time between looks for the jobs that tasks call.
const RESOLVING: Duration = Duration::from_secs(2);

/// The time between looks for hosts that were forgotten.
const PRUNING: Duration = Duration::from_secs(60);

type Calls = mpsc::Receiver<(CallReport, Mono)>;

/// What this server has heard of the fleet.
#[derive(Default)]
pub struct Measurements {
    pub listings: crate::callees::Listings,
    /// The planner's view, behind a lock that is held only to clone or replace it.
    fleet: Mutex<Fleet>,
    in_breach: Mutex<Arc<BTreeSet<JobId>>>,
    is_shielded: Mutex<bool>,
    withdrawn: withdrawals::Withdrawn,
    /// What a host last showed of an epoch after this server's.
    pub later_epoch: Mutex<Option<LaterEpoch>>,
}

impl Measurements {
    pub fn fleet(&self) -> Fleet {
        let mut fleet = self.fleet.lock().clone();
        fleet.in_breach = self.in_breach.lock().clone();
        fleet.is_shielded = *self.is_shielded.lock();
        fleet
    }

    /// Reads `ledger` beside the present measurements.
    pub fn survey<T>(&self, ledger: &Ledger, read: impl FnOnce(Survey) -> T) -> T {
        read(Survey { ledger, fleet: &self.fleet(), now: clock::now() })
    }
}

/// Takes in digests and routers' reports, and notices silence, for as long as the hub runs.
pub async fn follow(replica: Arc<Replica>, digests: mpsc::Receiver<Measured>, calls: Calls) {
    tokio::select! {
        () = take_in(&replica, digests, calls) => {}
        () = withdrawals::follow(replica.clone()) => {}
        () = overruns::keep(replica.clone()) => {}
        () = step_aside_when_deaf(&replica) => {}
        () = keep_room_for_the_log(&replica) => {}
    }
}

/// The log must still have the room that it needs while it grows, and while a snapshot is being written.
async fn keep_room_for_the_log(replica: &Replica) {
    loop {
        replica.history.folder().leave_to_log(2 * replica.consensus.status().needed_bytes);
        sleep(Duration::from_secs(1)).await;
    }
}

/// A leader that no relay reaches can place and replace nothing.
async fn step_aside_when_deaf(replica: &Replica) {
    loop {
        sleep(MAX_MEASUREMENT_AGE).await;
        if replica.hub.leads_deaf() {
            tracing::warn!("no relay reaches this server's feed port; asking another to lead");
            replica.consensus.hand_over().await;
        }
    }
}

async fn take_in(replica: &Replica, mut digests: mpsc::Receiver<Measured>, mut calls: Calls) {
    let (mut fleet, mut arrived, mut pruned) = (Fleet::default(), Vec::new(), clock::now());
    let mut resolved = pruned;
    let (mut reports, mut outdated) = (Vec::new(), None);
    loop {
        tokio::select! {
            1.. = digests.recv_many(&mut arrived, DIGESTS_PER_TURN) => {}
            1.. = calls.recv_many(&mut reports, CALL_REPORTS_PER_TURN) => {}
            else => return,
        }
        let is_behind = digests.len() >= DIGESTS_PER_TURN / 2;
        reports.drain(..).for_each(|(report, at)| fleet.observe_calls(&report, at));
        let epoch = replica.consensus.applied().borrow().version.epoch;
        let ahead = arrived.iter().map(|it| &it.digest).filter(|it| it.reflects.epoch > epoch);
        if let Some(later) = ahead.filter_map(|digest| LaterEpoch::of(digest)).max() {
            *replica.measurements.later_epoch.lock() = Some(later);
        }
        for Measured { digest, not_before } in arrived.drain(..) {
            tracing::trace!(target: "digests", "{}", serde_json::json!(*digest));
            fleet.observe(digest, not_before);
        }
        if clock::now().since(resolved) >= RESOLVING {
            resolved = clock::now();
            fleet.resolve_calls(&replica.applied(), resolved);
        }
        if clock::now().since(pruned) >= PRUNING {
            pruned = clock::now();
            fleet.prune(&replica.applied(), pruned);
        }
        // Whoever lets go of a view last frees its digests, and that should not be a lane.
        let last = replace(&mut *replica.measurements.fleet.lock(), fleet.clone());
        drop(outdated.replace(last));
        if is_behind { tokio::task::yield_now().await } else { sleep(GATHERING).await }
    }
}

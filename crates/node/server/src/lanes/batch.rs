//! Drives the batch lane: waits for hosts' requests, commits and tells the hosts.

use std::{
    iter::from_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tailbound_hierarchy::{Hub, Request};
use tailbound_lanes::{Asker, BatchLane, Reply, Turn};
use tailbound_transport::clock;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Lead;
use crate::{metrics::LaneMeter, replica::Replica};

/// How often the dispatcher runs when no host reports.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Requests that wait for the lane's own entry, where a task's end and the next start share one commit.
const LANE_QUEUE: usize = 32;
/// The rest go in up to this many entries at once, so that their commits overlap.
const OVERFLOW_ENTRIES: usize = 12;
/// While one is in flight, the next waits this long to fill up, since an entry costs every server a write.
const FILLING: Duration = Duration::from_millis(5);
/// If it is full it waits this long, which lets admissions in between. About this many requests fill it.
const SPACING: Duration = Duration::from_millis(2);
const FULL: usize = 100;
/// Requests that would fill all of those entries again.
const CONGESTION: usize = FULL * OVERFLOW_ENTRIES;

/// The lane, and the loop that feeds it. Each wants a thread.
pub fn loops(
    replica: Arc<Replica>,
    requests: mpsc::Receiver<Request>,
) -> (impl Future<Output = ()>, impl Future<Output = ()>) {
    let ((to_lane, passed), congested) = (mpsc::channel(LANE_QUEUE), Arc::<AtomicBool>::default());
    (run(replica.clone(), passed, congested.clone()), feed(replica, requests, to_lane, congested))
}

/// Serves each term in which this replica leads. Hosts repeat whatever is lost between terms.
async fn run(
    replica: Arc<Replica>,
    mut requests: mpsc::Receiver<Request>,
    congested: Arc<AtomicBool>,
) {
    let meter = replica.metrics.lane("batch");
    loop {
        let lead = Lead::begin(&replica).await;
        let mut lane = BatchLane::begin(lead.tenure, rand::random(), clock::now());
        while lead.is_current() {
            let wait = if lane.has_backlog() { Duration::ZERO } else { DISPATCH_INTERVAL };
            let first = timeout(wait, requests.recv()).await.ok().flatten();
            let arrived = first.into_iter().chain(from_fn(|| requests.try_recv().ok()));
            lane.set_congested(congested.load(Ordering::Relaxed));
            commit(&lead, lane.plan(&*replica, arrived.take(LANE_QUEUE)), &meter).await;
        }
        while requests.try_recv().is_ok() {}
    }
}

/// Passes requests to the lane, and commits those that it has no room for.
async fn feed(
    replica: Arc<Replica>,
    mut requests: mpsc::Receiver<Request>,
    lane: mpsc::Sender<Request>,
    congested: Arc<AtomicBool>,
) {
    let meter = replica.metrics.lane("batch");
    loop {
        let lead = Lead::begin(&replica).await;
        let mut entries = FuturesUnordered::new();
        while lead.is_current() {
            congested.store(requests.len() >= CONGESTION, Ordering::Relaxed);
            let request = tokio::select! {
                biased;
                Some(()) = entries.next() => continue,
                request = timeout(DISPATCH_INTERVAL, requests.recv()), if entries.len() < OVERFLOW_ENTRIES => request,
            };
            if let Ok(Some(request)) = request
                && let Err(full) = lane.try_send(request)
            {
                let arrived =
                    [full.into_inner()].into_iter().chain(from_fn(|| requests.try_recv().ok()));
                let turn = BatchLane::plan_overflow(lead.tenure, &*replica, arrived);
                entries.push(commit(&lead, turn, &meter));
                let pause = if requests.len() < FULL { FILLING } else { SPACING };
                let _or_all_have_committed = timeout(pause, entries.by_ref().count()).await;
            }
        }
        while requests.try_recv().is_ok() {}
    }
}

async fn commit(
    lead: &Lead<'_>,
    Turn { draft, waiting, replies }: Turn<Asker, Reply>,
    meter: &LaneMeter,
) {
    let replica = lead.replica;
    tell(&replica.hub, replies);
    let Some(draft) = draft else { return };
    match lead.commit(draft, meter).await {
        Ok(outcomes) => {
            tell(&replica.hub, BatchLane::settle(waiting, &outcomes, &replica.applied()))
        }
        Err(error) => {
            tracing::debug!(%error, "the batch lane could not commit");
            sleep(DISPATCH_INTERVAL).await;
        }
    }
}

fn tell(hub: &Hub, replies: Vec<Reply>) {
    for reply in replies {
        match reply {
            Reply::Confirm(host, start, sequence) => hub.confirm(&host, start, sequence),
            Reply::Refuse(host, start, reason) => hub.refuse(&host, start, reason),
            Reply::Dismiss(host, nothing) => hub.publish(&host, nothing),
        }
    }
}

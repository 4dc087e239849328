//! Drives the batch lane: waits for hosts' requests, commits and tells the hosts.

use std::{iter::from_fn, sync::Arc, time::Duration};

use tailbound_hierarchy::{Hub, Request};
use tailbound_lanes::{BatchLane, Reply, Turn};
use tailbound_transport::clock;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Lead;
use crate::replica::Replica;

/// How often the dispatcher runs when no host reports.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(20);

/// Serves each term in which this replica leads. Hosts repeat whatever is lost between terms.
pub async fn run(replica: Arc<Replica>, mut requests: mpsc::Receiver<Request>) {
    let meter = replica.metrics.lane("batch");
    loop {
        let lead = Lead::begin(&replica).await;
        let mut lane = BatchLane::begin(lead.tenure, rand::random(), clock::now());
        while lead.is_current() {
            let wait = if lane.has_backlog() { Duration::ZERO } else { DISPATCH_INTERVAL };
            let first = timeout(wait, requests.recv()).await.ok().flatten();
            let arrived = first.into_iter().chain(from_fn(|| requests.try_recv().ok()));
            let Turn { draft, waiting, replies } = lane.plan(&*replica, arrived);
            tell(&replica.hub, replies);
            let Some(draft) = draft else { continue };
            match lead.commit(draft, &meter).await {
                Ok(outcomes) => {
                    tell(&replica.hub, BatchLane::settle(waiting, &outcomes, &replica.applied()));
                }
                Err(error) => {
                    tracing::debug!(%error, "the batch lane could not commit");
                    sleep(DISPATCH_INTERVAL).await;
                }
            }
        }
        while requests.try_recv().is_ok() {}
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

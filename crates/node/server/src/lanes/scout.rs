//! Looks over every service for the admission lane, so that clients never wait behind the search.
//!
//! Nearly all visits find nothing to do, and one to a large service takes milliseconds. The scout
//! makes them on a draft that it throws away, and names the jobs that needed something. The lane
//! then decides those again, in order with everything else that grants room.

use std::{sync::Arc, time::Duration};

use tailbound_model::JobId;
use tailbound_planner::Planner;
use tailbound_transport::clock;
use tokio::{sync::mpsc, time::sleep};

use super::Lead;
use crate::replica::Replica;

/// Jobs that wait for the lane. One that does not fit is found again in the next round.
pub const MAX_FOUND: usize = 1_024;

/// The rest between two stretches of the round.
const REST: Duration = Duration::from_millis(10);

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>, found: mpsc::Sender<JobId>) {
    loop {
        let (lead, mut planner) = (Lead::begin(&replica).await, Planner::new(rand::random()));
        while lead.is_current() {
            let needy =
                planner.reconcile(&mut lead.draft(), &replica.measurements.fleet(), clock::now());
            for job in needy {
                found.try_send(job).ok();
            }
            sleep(REST).await;
        }
    }
}

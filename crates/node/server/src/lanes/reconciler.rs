//! Drives the reconciler, and passes what it finds to the admission lane.

use std::{sync::Arc, time::Duration};

use tailbound_lanes::Reconciler;
use tailbound_model::JobId;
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
        let lead = Lead::begin(&replica).await;
        let mut reconciler = Reconciler::begin(lead.tenure, rand::random());
        while lead.is_current() {
            for job in reconciler.search(&*replica) {
                found.try_send(job).ok();
            }
            sleep(REST).await;
        }
    }
}

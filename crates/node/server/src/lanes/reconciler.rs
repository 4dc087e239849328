//! Drives the reconciler, and passes what it finds to the admission lane.

use std::{sync::Arc, time::Duration};

use tailbound_lanes::Reconciler;
use tailbound_model::JobId;
use tokio::{sync::mpsc, time::sleep};

use super::Lead;
use crate::replica::Replica;

/// Jobs that wait in each line. One that does not fit is found again in the next round.
const MAX_FOUND: usize = 1_024;

/// The rest between two stretches of the round.
const REST: Duration = Duration::from_millis(10);

/// The ends of two lines of jobs, so that a user's change or a missing replica waits behind no routine step.
pub struct Lines<End> {
    pressing: End,
    routine: End,
}

/// The lane's ends.
pub type Needy = Lines<mpsc::Receiver<JobId>>;

pub fn lines() -> (Lines<mpsc::Sender<JobId>>, Needy) {
    let (pressing, routine) = (mpsc::channel(MAX_FOUND), mpsc::channel(MAX_FOUND));
    (
        Lines { pressing: pressing.0, routine: routine.0 },
        Lines { pressing: pressing.1, routine: routine.1 },
    )
}

impl Needy {
    pub async fn recv(&mut self) -> Option<JobId> {
        tokio::select! {
            biased;
            job = self.pressing.recv() => job,
            job = self.routine.recv() => job,
        }
    }

    pub fn try_recv(&mut self) -> Option<JobId> {
        self.pressing.try_recv().or_else(|_| self.routine.try_recv()).ok()
    }
}

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>, found: Lines<mpsc::Sender<JobId>>) {
    loop {
        let lead = Lead::begin(&replica).await;
        let mut reconciler = Reconciler::begin(lead.tenure, rand::random());
        while lead.is_current() {
            for job in reconciler.search(&*replica) {
                let line =
                    if reconciler.is_pressing(job) { &found.pressing } else { &found.routine };
                line.try_send(job).ok();
            }
            sleep(REST).await;
        }
    }
}

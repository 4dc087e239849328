//! The threads that drive the leader's lanes. What they decide is in `tailbound-lanes`.

mod admission;
mod batch;
mod cell_use;
mod gateways;
mod prepare;
mod reconciler;
mod submission;
mod upgrade;

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

pub use prepare::Planners;
pub use submission::{Admission, OUTCOME_TIMEOUT, Origin, Submissions, queue};
use tailbound_consensus::ProposeError;
use tailbound_hierarchy::Request;
use tailbound_lanes::Outlook;
use tailbound_ledger::{Draft, Ledger, Outcome};
use tailbound_model::{Mono, UnixMillis};
use tailbound_planner::{Fleet, Tenure};
use tailbound_transport::clock;
use tokio::{runtime::Handle, sync::mpsc, task::JoinSet};

use crate::{metrics::LaneMeter, replica::Replica, threads};

/// The pause before a leader that cannot confirm its quorum asks again.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Gives each lane a thread, so that planning and serving requests cannot starve each other.
/// They run until the process ends.
pub fn spawn(
    parts: &mut JoinSet<()>,
    replica: &Arc<Replica>,
    submissions: Submissions,
    requests: mpsc::Receiver<Request>,
) {
    let (found, needy) = reconciler::lines();
    let reconciler = reconciler::run(replica.clone(), found);
    parts.spawn_blocking(|| run_giving_way(reconciler));
    let admission = admission::run(replica.clone(), submissions, needy);
    parts.spawn_blocking(|| Handle::current().block_on(admission));
    let (batch, feeder) = batch::loops(replica.clone(), requests);
    parts.spawn_blocking(|| run_giving_way(feeder));
    parts.spawn_blocking(|| run_giving_way(batch));
    parts.spawn(cell_use::run(replica.clone()));
    parts.spawn(gateways::run(replica.clone()));
    parts.spawn(upgrade::run(replica.clone()));
}

fn run_giving_way(lane: impl Future<Output = ()>) {
    threads::give_way();
    Handle::current().block_on(lane);
}

/// One loop during one term as leader.
pub struct Lead<'a> {
    replica: &'a Replica,
    pub term: u64,
    pub tenure: Tenure,
}

impl<'a> Lead<'a> {
    /// Waits until this replica leads and has applied everything from earlier terms.
    pub async fn begin(replica: &'a Replica) -> Self {
        let mut leaders = replica.consensus.leader();
        loop {
            match replica.leading_term() {
                Some(term) if let Ok(ledger) = replica.confirmed().await => {
                    replica.hub.consult_clocks().await;
                    replica.established_term.fetch_max(term, Ordering::Release);
                    let tenure = Tenure::begin(&ledger, clock::now());
                    return Self { replica, term, tenure };
                }
                _ if replica.raft_term().is_some() => tokio::time::sleep(RETRY_PAUSE).await,
                _ => drop(leaders.changed().await),
            }
        }
    }

    pub fn is_current(&self) -> bool {
        self.replica.leading_term() == Some(self.term)
    }

    /// Returns once the next draft would see this one's effects, or it can have none, or the term
    /// is over. A draft that was planned while an earlier one could still commit would undo it.
    async fn commit(&self, draft: Draft, meter: &LaneMeter) -> Result<Vec<Outcome>, ProposeError> {
        let began = Instant::now();
        let committed = self.replica.propose_in(self.term, draft.finish()).await?;
        meter.record(&committed.output, began.elapsed());
        Ok(committed.output)
    }
}

impl Outlook for Replica {
    fn ledger(&self) -> Ledger {
        self.applied()
    }

    fn fleet(&self) -> Fleet {
        let mut fleet = self.measurements.fleet();
        fleet.silences = self.measurements.silences();
        fleet.certificate_check = Some(tailbound_transport::SiteCertificate::serves);
        fleet
    }

    fn now(&self) -> Mono {
        clock::now()
    }

    fn wall(&self) -> UnixMillis {
        self.time()
    }
}

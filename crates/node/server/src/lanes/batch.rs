//! The lane for churn: hosts' hellos and reports, and the dispatch of best-effort work.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tailbound_hierarchy::Request;
use tailbound_ledger::{Change, Draft, Outcome};
use tailbound_model::{HostName, Incarnation};
use tailbound_planner::Dispatcher;
use tailbound_transport::clock;
use tailbound_wire::Assignment;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Lead;
use crate::replica::Replica;

/// How often the dispatcher runs when no host reports.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(20);

/// An idle leader still commits this often, since retention and grace periods run on the log's clock.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// Task changes in one entry. Admissions queue behind its application, which this keeps short.
const CHANGES_PER_ENTRY: usize = 500;

/// A host that waits for the outcome of one command.
struct Asker {
    host: HostName,
    incarnation: Incarnation,
    /// Absent for a hello.
    report: Option<u64>,
}

/// Serves each term in which this replica leads. Hosts repeat whatever is lost between terms.
pub async fn run(replica: Arc<Replica>, mut requests: mpsc::Receiver<Request>) {
    let meter = replica.metrics.lane("batch");
    loop {
        let lead = Lead::begin(&replica).await;
        let mut dispatcher = Dispatcher::new(rand::random(), clock::now());
        let (mut committed, mut wait) = (Instant::now(), Duration::ZERO);
        while lead.is_current() {
            let first = timeout(wait, requests.recv()).await.ok().flatten();
            let mut draft = lead.draft();
            let arrived = first.into_iter().chain(std::iter::from_fn(|| requests.try_recv().ok()));
            let askers = take_requests(&replica, &mut draft, arrived);
            dispatcher.dispatch(&mut draft, &replica.measurements.fleet(), clock::now());
            wait = if draft.len() > askers.len() { Duration::ZERO } else { DISPATCH_INTERVAL };
            if draft.is_empty() && committed.elapsed() < HEARTBEAT {
                continue;
            }
            committed = Instant::now();
            match lead.commit(draft, &meter).await {
                Ok(outcomes) => {
                    askers
                        .into_iter()
                        .zip(outcomes)
                        .for_each(|(asker, outcome)| asker.tell(&replica, outcome));
                }
                Err(error) => {
                    tracing::debug!(%error, "the batch lane could not commit");
                    sleep(DISPATCH_INTERVAL).await;
                }
            }
        }
    }
}

/// Drafts one command for each request that is news, and returns their senders in the same order.
fn take_requests(
    replica: &Replica,
    draft: &mut Draft,
    mut arrived: impl Iterator<Item = Request>,
) -> Vec<Asker> {
    let (committed, mut askers, mut changes) = (draft.ledger().clone(), Vec::new(), 0);
    while changes < CHANGES_PER_ENTRY
        && let Some(request) = arrived.next()
    {
        let (host, incarnation, report) = match &request {
            Request::Hello(hello) => (hello.host.clone(), hello.incarnation, None),
            Request::Report(report) => {
                (report.host.clone(), report.incarnation, Some(report.sequence))
            }
        };
        let known = committed
            .host_named(host.as_str())
            .filter(|known| known.hello.incarnation == incarnation);
        let asker = Asker { host, incarnation, report };
        changes += 1;
        match request {
            _ if known.is_some_and(|known| report <= Some(known.report_sequence)) => {
                asker.confirm(replica);
                continue;
            }
            // A host reports only once it has an assignment, so this start has been fenced since.
            Request::Report(_) if known.is_none() => continue,
            Request::Hello(hello) => draft.push(Change::Register(hello)),
            Request::Report(report) => {
                changes += report.tasks.len() + report.notices.len();
                draft.push(Change::Report(report))
            }
        };
        askers.push(asker);
    }
    askers
}

impl Asker {
    fn tell(self, replica: &Replica, outcome: Outcome) {
        match outcome {
            Outcome::Accepted(_) => self.confirm(replica),
            Outcome::Refused(refusal) => {
                replica.hub.refuse(&self.host, self.incarnation, refusal.to_string());
                self.dismiss_if_revoked(replica);
            }
            Outcome::Conflict(_) => {}
        }
    }

    /// A forgotten host's room was given away, so it must end whatever it still runs.
    fn dismiss_if_revoked(self, replica: &Replica) {
        let ledger = replica.applied();
        if ledger.access().revocation(&self.host).is_some_and(|revocation| revocation.barred) {
            let (version, incarnation) = (ledger.version(), self.incarnation);
            replica.hub.publish(
                &self.host,
                Assignment { version, incarnation, tasks: Default::default() },
            );
        }
    }

    /// A hello needs no confirmation: the publisher sends the assignment that names it.
    fn confirm(self, replica: &Replica) {
        if let Some(sequence) = self.report {
            replica.hub.confirm(&self.host, self.incarnation, sequence);
        }
    }
}

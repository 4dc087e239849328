//! Drives the admission lane: waits for work, confirms the quorum, commits and answers.

use std::{iter::from_fn, sync::Arc, time::Duration};

use tailbound_lanes::{AdmissionLane, Answer, Turn, Write};
use tailbound_model::JobId;
use tokio::time::timeout;

use super::{
    Lead, Submissions,
    reconciler::Needy,
    submission::{Client, Submission},
};
use crate::{http::ApiError, metrics::LaneMeter, replica::Replica};

/// How often an idle lane checks that it still leads.
const IDLE_CHECK: Duration = Duration::from_millis(100);

/// What the lane works on.
struct Queues {
    submissions: Submissions,
    /// The jobs that the reconciler has found.
    needy: Needy,
}

/// What ended an idle lane's wait.
#[derive(Default)]
struct First {
    write: Option<Write<Client>>,
    needy: Option<JobId>,
}

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>, submissions: Submissions, needy: Needy) {
    let (meter, mut queues) = (replica.metrics.lane("admission"), Queues { submissions, needy });
    loop {
        let lead = tokio::select! {
            lead = Lead::begin(&replica) => lead,
            () = turn_away(&replica, &mut queues.submissions) => return,
        };
        let mut lane = AdmissionLane::begin(lead.tenure, rand::random());
        while lead.is_current() {
            let first = if lane.has_backlog() {
                Some(First::default())
            } else {
                queues.wait(&replica).await
            };
            if let Some(first) = first {
                take_turn(&lead, &mut lane, first, &mut queues, &meter).await;
            }
        }
        lane.withdraw(|_| true).into_iter().for_each(not_leading);
    }
}

/// Sends writes back to the preflight, which looks for the leader again.
async fn turn_away(replica: &Replica, submissions: &mut Submissions) {
    let mut leaders = replica.consensus.leader();
    while leaders.wait_for(|now| now.as_ref().is_none_or(|now| !now.is_me)).await.is_ok() {
        tokio::select! {
            biased;
            _ = leaders.changed() => {}
            Some(submission) = submissions.recv() => {
                submission.claim().into_iter().for_each(|write| not_leading(write.client));
            }
        }
    }
}

fn not_leading(client: Client) {
    client.answer(Err(ApiError::no_quorum("this server no longer leads")));
}

impl Queues {
    /// Waits for work, and for a confirmed quorum, after which ages may be taken. A client's preflight
    /// has just confirmed it, so tending needs a confirmation of its own only when it travels alone.
    async fn wait(&mut self, replica: &Replica) -> Option<First> {
        let mut needy = None;
        let tending_alone = async {
            needy = timeout(IDLE_CHECK, self.needy.recv()).await.ok().flatten();
            needy.is_some() && replica.confirmed().await.is_ok()
        };
        let write = tokio::select! {
            biased;
            Some(submission) = self.submissions.recv() => Some(submission.claim()?),
            confirmed = tending_alone => if confirmed { None } else { return None },
        };
        Some(First { write, needy })
    }
}

async fn take_turn(
    lead: &Lead<'_>,
    lane: &mut AdmissionLane<Client>,
    first: First,
    queues: &mut Queues,
    meter: &LaneMeter,
) {
    let queued = from_fn(|| queues.submissions.try_recv().ok()).filter_map(Submission::claim);
    let needy = first.needy.into_iter().chain(from_fn(|| queues.needy.try_recv()));
    let Turn { draft, waiting, replies } =
        lane.plan(lead.replica, first.write.into_iter().chain(queued), needy);
    replies.into_iter().for_each(answer);
    let Some(draft) = draft else { return };
    match lead.commit(draft, meter).await {
        Ok(outcomes) => lane.settle(waiting, outcomes).into_iter().for_each(answer),
        Err(error) => {
            let error = ApiError::from(error);
            waiting.into_iter().for_each(|write| write.client.answer(Err(error.clone())));
        }
    }
    for _ in lane.withdraw(Client::is_gone) {
        tracing::warn!("a write met conflicts until its client gave up");
    }
}

fn answer((client, outcome): Answer<Client>) {
    client.answer(outcome.map_err(ApiError::from));
}

//! The lane that grants committed room: clients' writes, and the planner's tending of services.

use std::{
    collections::{BTreeSet, VecDeque},
    iter::from_fn,
    sync::Arc,
    time::{Duration, Instant},
};

use tailbound_ledger::{Draft, Outcome};
use tailbound_model::JobId;
use tailbound_planner::Planner;
use tailbound_transport::clock;
use tokio::{sync::mpsc, time::sleep};

use super::{Lead, Submissions, submission::Submission};
use crate::{http::ApiError, metrics::LaneMeter, replica::Replica};

/// How often an idle lane checks that it still leads.
const IDLE_CHECK: Duration = Duration::from_millis(100);

/// An entry is closed after this much planning, so that its first write is not kept waiting.
const PLANNING_SLICE: Duration = Duration::from_millis(5);

/// How long the writes in an entry wait for services to be tended.
const TENDING_SLICE: Duration = Duration::from_micros(500);

struct Lane<'a> {
    lead: Lead<'a>,
    planner: Planner,
    meter: LaneMeter,
    /// Claimed writes that are in no log: new ones, and those that met a conflict.
    unplanned: VecDeque<Submission>,
}

/// Serves each term in which this replica leads.
pub async fn run(
    replica: Arc<Replica>,
    mut submissions: Submissions,
    mut needy: mpsc::Receiver<JobId>,
) {
    loop {
        let lead = tokio::select! {
            lead = Lead::begin(&replica) => lead,
            () = turn_away(&replica, &mut submissions) => return,
        };
        let planner = Planner::new(rand::random());
        let mut lane = Lane {
            lead,
            planner,
            meter: replica.metrics.lane("admission"),
            unplanned: VecDeque::new(),
        };
        while lane.lead.is_current() {
            lane.turn(&mut submissions, &mut needy).await;
        }
        lane.unplanned.into_iter().for_each(not_leading);
    }
}

/// Sends writes back to the gate, which looks for the leader again.
async fn turn_away(replica: &Replica, submissions: &mut Submissions) {
    let mut leaders = replica.consensus.leader();
    while leaders.wait_for(|now| now.as_ref().is_none_or(|now| !now.is_me)).await.is_ok() {
        tokio::select! {
            biased;
            _ = leaders.changed() => {}
            Some(submission) = submissions.recv() => not_leading(submission),
        }
    }
}

fn not_leading(submission: Submission) {
    submission.answer(Err(ApiError::no_quorum("this server no longer leads")));
}

impl Lane<'_> {
    async fn turn(&mut self, submissions: &mut Submissions, needy: &mut mpsc::Receiver<JobId>) {
        let mut first_needy = None;
        if self.unplanned.is_empty() {
            tokio::select! {
                biased;
                Some(first) = submissions.recv() => self.unplanned.extend(first.claim()),
                Some(job) = needy.recv() => first_needy = Some(job),
                () = sleep(IDLE_CHECK) => return,
            }
        }
        // Ages are taken after the quorum is confirmed. A client's gate has just done that, so
        // tending needs a confirmation of its own only when it travels alone.
        if self.unplanned.is_empty() && self.lead.replica.confirmed().await.is_err() {
            return;
        }
        let mut draft = self.lead.draft();
        let planned = self.plan(&mut draft, submissions);
        self.tend(&mut draft, first_needy.into_iter().chain(from_fn(|| needy.try_recv().ok())));
        if draft.is_empty() {
            return;
        }
        match self.lead.commit(draft, &self.meter).await {
            Ok(outcomes) => {
                planned
                    .into_iter()
                    .zip(outcomes)
                    .for_each(|(write, outcome)| self.settle(write, outcome));
            }
            Err(error) => {
                let error = ApiError::from(error);
                planned.into_iter().for_each(|write| write.answer(Err(error.clone())));
            }
        }
    }

    fn tend(&mut self, draft: &mut Draft, mut needy: impl Iterator<Item = JobId>) {
        let (began, mut visited) = (Instant::now(), BTreeSet::new());
        while began.elapsed() < TENDING_SLICE
            && let Some(job) = needy.next()
        {
            if visited.insert(job) {
                let fleet = self.lead.replica.measurements.fleet();
                self.planner.visit(draft, &fleet, clock::now(), job);
            }
        }
    }

    /// Drafts one command for each write, and returns the writes in the same order.
    fn plan(&mut self, draft: &mut Draft, submissions: &mut Submissions) -> Vec<Submission> {
        let (began, committed, mut planned) = (Instant::now(), draft.ledger().clone(), Vec::new());
        let mut queued = from_fn(|| submissions.try_recv().ok()).filter_map(Submission::claim);
        while began.elapsed() < PLANNING_SLICE
            && let Some(write) = self.unplanned.pop_front().or_else(|| queued.next())
        {
            if let Some(first_outcome) = write.key.and_then(|key| committed.recall(key)) {
                self.settle(write, first_outcome);
                continue;
            }
            let command = self.lead.replica.measurements.survey(draft.ledger(), |survey| {
                self.planner.admit(survey, &write.request, write.if_version, write.key)
            });
            draft.push(command);
            planned.push(write);
        }
        planned
    }

    fn settle(&mut self, write: Submission, outcome: Outcome) {
        match outcome {
            Outcome::Accepted(receipt) => write.answer(Ok(receipt)),
            Outcome::Refused(refusal) => write.answer(Err(refusal.into())),
            Outcome::Conflict(conflict) if write.is_abandoned() => {
                tracing::warn!(%conflict, "a write met conflicts until its client gave up");
            }
            Outcome::Conflict(_) => self.unplanned.push_back(write),
        }
    }
}

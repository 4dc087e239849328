//! The lane that grants committed room: clients' writes, and the planner's tending of services.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use tailbound_ledger::{Draft, Outcome};
use tailbound_planner::Planner;
use tailbound_transport::clock;
use tokio::time::timeout;

use super::{Lead, Submissions, submission::Submission};
use crate::{http::ApiError, replica::Replica};

/// How often the planner visits the next few services.
const TEND_INTERVAL: Duration = Duration::from_millis(10);

/// An entry is closed after this much planning, so that its first write is not kept waiting.
const PLANNING_SLICE: Duration = Duration::from_millis(5);

struct Lane<'a> {
    lead: Lead<'a>,
    planner: Planner,
    tended: Instant,
    /// Claimed writes that are in no log: new ones, and those that met a conflict.
    unplanned: VecDeque<Submission>,
}

/// Serves each term in which this replica leads.
pub async fn run(replica: Arc<Replica>, mut submissions: Submissions) {
    loop {
        let lead = tokio::select! {
            lead = Lead::begin(&replica, "admission") => lead,
            () = turn_away(&replica, &mut submissions) => return,
        };
        let planner = Planner::new(rand::random());
        let mut lane = Lane { lead, planner, tended: Instant::now(), unplanned: VecDeque::new() };
        while lane.lead.is_current() {
            lane.turn(&mut submissions).await;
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
    async fn turn(&mut self, submissions: &mut Submissions) {
        if self.unplanned.is_empty() {
            let idle = TEND_INTERVAL.saturating_sub(self.tended.elapsed());
            let first = timeout(idle, submissions.recv()).await.ok().flatten();
            self.unplanned.extend(first.and_then(Submission::claim));
        }
        // Ages are taken after the quorum is confirmed. A client's gate has just done that, so
        // tending needs a confirmation of its own only when it travels alone.
        let tend = self.unplanned.is_empty() || self.tended.elapsed() >= 2 * TEND_INTERVAL;
        let tend = tend && self.has_tending();
        if self.unplanned.is_empty() && (!tend || self.lead.replica.confirmed().await.is_err()) {
            return;
        }
        let mut draft = self.lead.draft();
        let planned = self.plan(&mut draft, submissions);
        if tend {
            let fleet = self.lead.replica.measurements.fleet();
            self.planner.reconcile(&mut draft, &fleet, clock::now());
        }
        if draft.is_empty() {
            return;
        }
        match self.lead.commit(draft).await {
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

    /// Rehearses the planner's next visits, and moves past them if they would change nothing.
    fn has_tending(&mut self) -> bool {
        let (mut rehearsal, mut draft) = (self.planner.clone(), self.lead.draft());
        rehearsal.reconcile(&mut draft, &self.lead.replica.measurements.fleet(), clock::now());
        self.tended = Instant::now();
        if draft.is_empty() {
            self.planner = rehearsal;
        }
        !draft.is_empty()
    }

    /// Drafts one command for each write, and returns the writes in the same order.
    fn plan(&mut self, draft: &mut Draft, submissions: &mut Submissions) -> Vec<Submission> {
        let (began, committed, mut planned) = (Instant::now(), draft.ledger().clone(), Vec::new());
        let mut queued =
            std::iter::from_fn(|| submissions.try_recv().ok()).filter_map(Submission::claim);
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

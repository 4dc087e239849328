//! The lane that grants committed room: clients' writes, and the planner's tending of services.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tailbound_ledger::{Command, Draft, Ledger, Outcome, Receipt, Refusal, RequestKey};
use tailbound_model::JobId;
use tailbound_planner::{Effort, Planner, Prepared, Request, Survey, Tenure};

use crate::{Outlook, Turn, begin_draft};

/// An entry is closed after this much planning, so that its first write is not kept waiting.
const PLANNING_SLICE: Duration = Duration::from_millis(5);
/// The slice doubles up to this while writes are left waiting. With a fixed one, a slow leader would
/// put fewer writes in each entry just as its entries take longer.
const LONGEST_SLICE: Duration = Duration::from_millis(40);

/// How long the writes in an entry wait for services to be tended.
const TENDING_SLICE: Duration = Duration::from_micros(500);

/// A client's write.
pub struct Write<Client> {
    /// What it asks for.
    pub request: Request,
    /// The version that the job must be at.
    pub if_version: Option<u32>,
    /// Makes a repeat get the first outcome.
    pub key: Option<RequestKey>,
    /// The name of the token that it came with.
    pub by: Option<Arc<str>>,
    /// The hash under which the ledger must still hold that token.
    pub token: Option<[u8; 32]>,
    /// Who gets the answer.
    pub client: Client,
    prepared: Option<Box<Prepared>>,
}

impl<Client> Write<Client> {
    /// A write that is not yet planned.
    pub fn new(
        request: Request,
        if_version: Option<u32>,
        key: Option<RequestKey>,
        client: Client,
    ) -> Self {
        Self { request, if_version, key, by: None, token: None, client, prepared: None }
    }

    /// Chooses its hosts now, on any thread, which leaves its turn in the lane little to do.
    pub fn prepare(&mut self, outlook: &impl Outlook, seed: u64) {
        let ledger = outlook.ledger();
        if self.key.is_some_and(|key| ledger.recall(key).is_some()) {
            return;
        }
        let draft =
            Tenure::begin(&ledger, outlook.now()).draft(ledger, outlook.now(), outlook.wall());
        let survey = Survey { ledger: draft.ledger(), fleet: &outlook.fleet(), now: outlook.now() };
        let prepared = Planner::new(seed).prepare(survey, &self.request, self.if_version, self.key);
        self.prepared = prepared.map(Box::new);
    }

    fn is_revoked(&self, ledger: &Ledger) -> bool {
        self.token.is_some_and(|token| !ledger.access().tokens.contains_key(&token))
    }
}

/// A committed outcome, and whom to tell.
pub type Answer<Client> = (Client, Result<Receipt, Refusal>);

/// The admission lane during one term.
pub struct AdmissionLane<Client> {
    tenure: Tenure,
    planner: Planner,
    /// Writes that met a conflict or were put off. They changed nothing, and go before new ones.
    unplanned: VecDeque<Write<Client>>,
    /// How long the next turn may plan for.
    slice: Duration,
}

impl<Client> AdmissionLane<Client> {
    /// The same seed and inputs give the same decisions.
    pub fn begin(tenure: Tenure, seed: u64) -> Self {
        Self {
            tenure,
            planner: Planner::new(seed),
            unplanned: VecDeque::new(),
            slice: PLANNING_SLICE,
        }
    }

    /// Whether it has work even if nothing arrives.
    pub fn has_backlog(&self) -> bool {
        !self.unplanned.is_empty()
    }

    /// Drafts one command for each write, then tends the jobs that the reconciler found `needy`. It takes
    /// no more from either than it has time and room for. The quorum must have been confirmed since each
    /// write arrived, or just now if there is none.
    pub fn plan(
        &mut self,
        outlook: &impl Outlook,
        mut arrived: impl Iterator<Item = Write<Client>>,
        needy: impl Iterator<Item = JobId>,
    ) -> Turn<Write<Client>, Answer<Client>> {
        let (began, mut draft) = (outlook.now(), begin_draft(self.tenure, outlook));
        let (committed, mut waiting, mut replies) = (draft.ledger().clone(), vec![], vec![]);
        let slice = std::mem::replace(&mut self.slice, PLANNING_SLICE);
        while let Some(mut write) = self.unplanned.pop_front().or_else(|| arrived.next()) {
            if write.is_revoked(&committed) {
                replies.push((write.client, Err(Refusal::Revoked)));
            } else if let Some(first_outcome) = write.key.and_then(|key| committed.recall(key)) {
                replies.extend(self.settle_one(write, first_outcome));
            } else if write.is_revoked(draft.ledger())
                || write.key.is_some_and(|key| draft.ledger().recall(key).is_some())
            {
                // Its answer depends on whether this entry commits.
                self.unplanned.push_front(write);
                break;
            } else {
                let effort = write.request.effort(draft.ledger());
                let command = self.command(outlook, draft.ledger(), &mut write);
                waiting.push(write);
                if effort == Effort::Large {
                    draft.push_last(command);
                    return Turn { draft: Some(draft), waiting, replies };
                }
                draft.push(command);
            }
            if outlook.now().since(began) >= slice || draft.is_full() {
                self.slice = (2 * slice).min(LONGEST_SLICE);
                break;
            }
        }
        self.tend(outlook, &mut draft, needy);
        Turn { draft: (!draft.is_empty()).then_some(draft), waiting, replies }
    }

    /// The write's prepared plan if that still holds, or else a new one.
    fn command(
        &mut self,
        outlook: &impl Outlook,
        ledger: &Ledger,
        write: &mut Write<Client>,
    ) -> Command {
        let survey = Survey { ledger, fleet: &outlook.fleet(), now: outlook.now() };
        let adopted = write.prepared.take().and_then(|prepared| prepared.adopt(survey));
        let command = adopted.unwrap_or_else(|| {
            self.planner.admit(survey, &write.request, write.if_version, write.key)
        });
        Command { by: write.by.clone(), ..command }
    }

    fn tend(
        &mut self,
        outlook: &impl Outlook,
        draft: &mut Draft,
        needy: impl Iterator<Item = JobId>,
    ) {
        let (began, mut visited) = (outlook.now(), BTreeSet::new());
        for job in needy.filter(|&job| visited.insert(job)) {
            self.planner.visit(draft, &outlook.fleet(), outlook.now(), job);
            if outlook.now().since(began) >= TENDING_SLICE || draft.is_full() {
                break;
            }
        }
    }

    /// Takes the outcomes of a turn's entry. A write that met a conflict gets no answer yet.
    pub fn settle(
        &mut self,
        waiting: Vec<Write<Client>>,
        outcomes: impl IntoIterator<Item = Outcome>,
    ) -> Vec<Answer<Client>> {
        let settled = waiting.into_iter().zip(outcomes);
        settled.filter_map(|(write, outcome)| self.settle_one(write, outcome)).collect()
    }

    fn settle_one(&mut self, write: Write<Client>, outcome: Outcome) -> Option<Answer<Client>> {
        match outcome {
            Outcome::Accepted(receipt) => Some((write.client, Ok(receipt))),
            Outcome::Refused(refusal) => Some((write.client, Err(refusal))),
            Outcome::Conflict(_) => {
                self.unplanned.push_back(write);
                None
            }
        }
    }

    /// Gives back the clients in the backlog that are `unwanted`. Their writes will never be applied.
    pub fn withdraw(&mut self, unwanted: impl Fn(&Client) -> bool) -> Vec<Client> {
        let (withdrawn, kept) = self.unplanned.drain(..).partition(|write| unwanted(&write.client));
        self.unplanned = kept;
        VecDeque::into_iter(withdrawn).map(|write| write.client).collect()
    }
}

//! The leader's two planning lanes. Each has one entry in flight, so the two can conflict.

use std::time::Duration;

use rand::RngExt;
use tailbound_feed::{Request, ToHost};
use tailbound_gate::Ballot;
use tailbound_ledger::{Change, Draft, Outcome};
use tailbound_planner::{Dispatcher, Planner, Survey, Tenure};

use super::{
    View,
    raft::{Proposal, Raft},
};
use crate::{
    clients::{Attempt, Reply},
    network::{Io, Time, millis},
};

/// A write that has not been planned by then is refused.
const QUORUM_DEADLINE: Duration = millis(4000);
/// An idle leader still commits this often, to advance the ledger's clock.
const HEARTBEAT: Duration = millis(1000);

pub struct Lanes {
    pub ballot: Ballot,
    pub from_hosts: Vec<Request>,
    tenure: Tenure,
    planner: Planner,
    dispatcher: Dispatcher,
    /// Writes that are in no log, with their arrival.
    unplanned: Vec<(Time, Attempt)>,
    /// Each lane's entry in flight, and who waits for its first outcomes.
    admitting: Option<(usize, Vec<(Time, Attempt)>)>,
    dispatching: Option<(usize, Vec<Request>)>,
    tended: Time,
    committed: Time,
}

impl Lanes {
    pub fn begin(io: &mut Io, ballot: Ballot, view: &View) -> Self {
        let now = view.clock.mono(io.now);
        Self {
            ballot,
            from_hosts: Vec::new(),
            tenure: Tenure::begin(&view.ledger, now),
            planner: Planner::new(io.random.random()),
            dispatcher: Dispatcher::new(io.random.random(), now),
            unplanned: Vec::new(),
            admitting: None,
            dispatching: None,
            tended: io.now,
            committed: io.now,
        }
    }

    pub fn submit(&mut self, now: Time, attempt: Attempt) {
        self.unplanned.push((now, attempt));
    }

    /// Refuses what was never proposed. The outcome of the rest stays unknown.
    pub fn abandon(self, io: &mut Io) {
        self.unplanned.iter().for_each(|(_, attempt)| io.oracle.reply(attempt, Reply::Unavailable));
    }

    pub fn turn(&mut self, io: &mut Io, raft: &mut Raft, view: &mut View) {
        let now = io.now;
        for (_, attempt) in
            self.unplanned.extract_if(.., |(arrived, _)| now > *arrived + QUORUM_DEADLINE)
        {
            io.oracle.reply(&attempt, Reply::Unavailable);
        }
        let admission_first: bool = io.random.random();
        for admission in [admission_first, !admission_first] {
            match raft.confirmed() {
                Some(confirmed)
                    if admission && self.admitting.is_none() && confirmed >= self.tended =>
                {
                    // A lane that gives up on a slow commit plans its next entry from the same ledger.
                    if self.unplanned.len() > 1 && io.random.random_bool(0.3) {
                        let rest = self.unplanned.split_off(1);
                        self.admit(io, raft, view, confirmed);
                        self.unplanned.extend(rest);
                    }
                    self.admit(io, raft, view, confirmed);
                }
                _ if !admission && self.dispatching.is_none() => self.dispatch(io, raft, view),
                _ => {}
            }
        }
    }

    fn draft(&self, io: &Io, view: &View) -> Draft {
        self.tenure.draft(view.ledger.clone(), view.clock.mono(io.now), view.clock.wall(io.now))
    }

    fn admit(&mut self, io: &mut Io, raft: &mut Raft, view: &View, confirmed: Time) {
        let (now, mut draft, mut planned) =
            (view.clock.mono(io.now), self.draft(io, view), Vec::new());
        for (arrived, attempt) in
            self.unplanned.extract_if(.., |(arrived, _)| *arrived <= confirmed)
        {
            if let Some(outcome) = view.ledger.recall(attempt.key) {
                io.oracle.reply(&attempt, Reply::Settled(outcome));
                continue;
            }
            let survey = Survey { ledger: draft.ledger(), fleet: &view.fleet, now };
            draft.push(self.planner.admit(survey, &attempt.request, None, Some(attempt.key)));
            planned.push((arrived, attempt));
        }
        // Best-effort writes travel alone where they can, so that the oracle can see their effects.
        let for_best_effort =
            !planned.is_empty() && planned.iter().all(|(_, write)| write.best_effort);
        if !for_best_effort {
            self.planner.reconcile(&mut draft, &view.fleet, now);
        }
        self.tended = io.now;
        if draft.is_empty() {
            return;
        }
        match Self::propose(io, raft, view, draft, for_best_effort) {
            Some(index) => self.admitting = Some((index, planned)),
            None => {
                planned.iter().for_each(|(_, attempt)| io.oracle.reply(attempt, Reply::Unavailable))
            }
        }
    }

    fn dispatch(&mut self, io: &mut Io, raft: &mut Raft, view: &View) {
        let (mut draft, askers) = (self.draft(io, view), std::mem::take(&mut self.from_hosts));
        for request in &askers {
            draft.push(match request.clone() {
                Request::Hello(hello) => Change::Register(hello),
                Request::Report(report) => Change::Report(report),
            });
        }
        self.dispatcher.dispatch(&mut draft, &view.fleet, view.clock.mono(io.now));
        if !draft.is_empty() || io.now >= self.committed + HEARTBEAT {
            self.committed = io.now;
            self.dispatching =
                Self::propose(io, raft, view, draft, true).map(|index| (index, askers));
        }
    }

    fn propose(
        io: &mut Io,
        raft: &mut Raft,
        view: &View,
        draft: Draft,
        for_best_effort: bool,
    ) -> Option<usize> {
        let expected = draft.ledger().clone();
        let entry = draft.finish();
        io.oracle.check_ages(io.now, &entry, [&view.ledger, &expected], &view.newest);
        raft.propose(io, Some(Proposal { entry, expected, for_best_effort }))
    }

    /// Takes the outcomes of the entry at `index`.
    pub fn settle(&mut self, io: &mut Io, view: &mut View, index: usize, outcomes: &[Outcome]) {
        let writes = self.admitting.take_if(|(awaited, _)| *awaited == index);
        for (write, outcome) in writes.into_iter().flat_map(|(_, writes)| writes).zip(outcomes) {
            match outcome {
                Outcome::Conflict(_) => self.unplanned.push(write),
                settled => io.oracle.reply(&write.1, Reply::Settled(settled.clone())),
            }
        }
        let askers = self.dispatching.take_if(|(awaited, _)| *awaited == index);
        for (request, outcome) in askers.into_iter().flat_map(|(_, askers)| askers).zip(outcomes) {
            let (host, start) = match &request {
                Request::Hello(hello) => (&hello.host, hello.incarnation),
                Request::Report(report) => (&report.host, report.incarnation),
            };
            let answer = match (outcome, &request) {
                (Outcome::Refused(refusal), _) => ToHost::Refused(refusal.to_string()),
                (Outcome::Accepted(_), Request::Report(report)) => {
                    ToHost::Confirmed(report.sequence)
                }
                _ => continue,
            };
            view.desk.send(host, Some(start), answer);
        }
    }
}

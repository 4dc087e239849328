//! Drives the leader's two lanes. Each has one entry in flight, so the two can conflict.

use std::{collections::VecDeque, iter::from_fn, time::Duration};

use rand::RngExt;
use tailbound_feed::{Request, ToHost};
use tailbound_gate::Ballot;
use tailbound_lanes::{AdmissionLane, Answer, Asker, BatchLane, Outlook, Reconciler, Turn, Write};
use tailbound_ledger::{Draft, Ledger, Outcome};
use tailbound_model::{JobId, Mono, UnixMillis};
use tailbound_planner::{Fleet, Tenure};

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

/// A write's arrival, and its attempt.
type Client = (Time, Attempt);

pub struct Lanes {
    pub ballot: Ballot,
    pub from_hosts: VecDeque<Request>,
    admission: AdmissionLane<Client>,
    batch: BatchLane,
    tenure: Tenure,
    reconciler: Reconciler,
    from_clients: VecDeque<Write<Client>>,
    needy: VecDeque<JobId>,
    /// Each lane's entry in flight, and who waits for its first outcomes.
    admitting: Option<(usize, Vec<Write<Client>>)>,
    dispatching: Option<(usize, Vec<Asker>)>,
    overflowing: Vec<(usize, Vec<Asker>)>,
    tended: Time,
}

/// A server's view at one instant.
struct Instant<'a>(&'a View, Time);

impl Outlook for Instant<'_> {
    fn ledger(&self) -> Ledger {
        self.0.ledger.clone()
    }

    fn fleet(&self) -> Fleet {
        self.0.fleet.clone()
    }

    fn now(&self) -> Mono {
        self.0.clock.mono(self.1)
    }

    fn wall(&self) -> UnixMillis {
        self.0.clock.wall(self.1)
    }
}

impl Lanes {
    pub fn begin(io: &mut Io, ballot: Ballot, view: &View) -> Self {
        let now = view.clock.mono(io.now);
        let tenure = Tenure::begin(&view.ledger, now);
        Self {
            ballot,
            tenure,
            from_hosts: VecDeque::new(),
            admission: AdmissionLane::begin(tenure, io.random.random()),
            batch: BatchLane::begin(tenure, io.random.random(), now),
            reconciler: Reconciler::begin(tenure, io.random.random()),
            from_clients: VecDeque::new(),
            needy: VecDeque::new(),
            admitting: None,
            dispatching: None,
            overflowing: Vec::new(),
            tended: io.now,
        }
    }

    pub fn submit(&mut self, io: &mut Io, view: &View, attempt: Attempt) {
        let (request, key) = (attempt.request.clone(), Some(attempt.key));
        let mut write = Write::new(request, None, key, (io.now, attempt));
        write.prepare(&Instant(view, io.now), io.random.random());
        self.from_clients.push_back(write);
    }

    /// Refuses the writes that arrived before `limit` and are in no log, or met a conflict there.
    pub fn refuse_unplanned(&mut self, io: &mut Io, limit: Time) {
        let is_late = |(arrived, _): &Client| *arrived < limit;
        let queued = from_fn(|| self.from_clients.pop_front_if(|write| is_late(&write.client)));
        let queued = queued.map(|write| write.client);
        for (_, attempt) in self.admission.withdraw(is_late).into_iter().chain(queued) {
            io.oracle.reply(&attempt, Reply::Unavailable);
        }
    }

    pub fn turn(&mut self, io: &mut Io, raft: &mut Raft, view: &mut View) {
        self.refuse_unplanned(io, io.now.saturating_sub(QUORUM_DEADLINE));
        self.needy.extend(self.reconciler.search(&Instant(view, io.now)));
        let admission_first: bool = io.random.random();
        for admission in [admission_first, !admission_first] {
            match raft.confirmed() {
                Some(confirmed)
                    if admission && self.admitting.is_none() && confirmed >= self.tended =>
                {
                    // A lane that gives up on a slow commit plans its next entry from the same ledger.
                    if self.from_clients.len() > 1 && io.random.random_bool(0.3) {
                        self.admit(io, raft, view, (confirmed, 1));
                    }
                    self.admit(io, raft, view, (confirmed, usize::MAX));
                }
                _ if !admission && self.dispatching.is_none() => self.dispatch(io, raft, view),
                _ if !admission && self.from_hosts.len() > 1 => self.overflow(io, raft, view),
                _ => {}
            }
        }
    }

    /// Takes at most `most` of the writes that arrived before the quorum was `confirmed`.
    fn admit(
        &mut self,
        io: &mut Io,
        raft: &mut Raft,
        view: &View,
        (confirmed, most): (Time, usize),
    ) {
        let cleared =
            from_fn(|| self.from_clients.pop_front_if(|write| write.client.0 <= confirmed));
        let arrived: Vec<_> = cleared.take(most).collect();
        // Best-effort writes travel alone where they can, so that the oracle can see their effects.
        let for_best_effort = !self.admission.has_backlog()
            && !arrived.is_empty()
            && arrived.iter().all(|write| write.client.1.best_effort);
        let needy = from_fn(|| self.needy.pop_front_if(|_| !for_best_effort));
        let Turn { draft, waiting, replies } =
            self.admission.plan(&Instant(view, io.now), arrived.into_iter(), needy);
        self.tended = io.now;
        answer(io, replies);
        let Some(draft) = draft else { return };
        match propose(io, raft, view, draft, for_best_effort) {
            Some(index) => self.admitting = Some((index, waiting)),
            None => waiting
                .iter()
                .for_each(|write| io.oracle.reply(&write.client.1, Reply::Unavailable)),
        }
    }

    fn dispatch(&mut self, io: &mut Io, raft: &mut Raft, view: &mut View) {
        let Turn { draft, waiting, replies } =
            self.batch.plan(&Instant(view, io.now), from_fn(|| self.from_hosts.pop_front()));
        tell(io, view, replies);
        let index = draft.and_then(|draft| propose(io, raft, view, draft, true));
        self.dispatching = index.map(|index| (index, waiting));
    }

    /// Commits requests beside the batch lane's entry. One is left for the lane, and so is overtaken.
    fn overflow(&mut self, io: &mut Io, raft: &mut Raft, view: &mut View) {
        let Turn { draft, waiting, replies } = BatchLane::plan_overflow(
            self.tenure,
            &Instant(view, io.now),
            from_fn(|| self.from_hosts.remove(1)),
        );
        tell(io, view, replies);
        let index = draft.and_then(|draft| propose(io, raft, view, draft, true));
        self.overflowing.extend(index.map(|index| (index, waiting)));
    }

    /// Takes the outcomes of the entry at `index`.
    pub fn settle(&mut self, io: &mut Io, view: &mut View, index: usize, outcomes: &[Outcome]) {
        if let Some((_, waiting)) = self.admitting.take_if(|(awaited, _)| *awaited == index) {
            answer(io, self.admission.settle(waiting, outcomes.iter().cloned()));
        }
        let overflowed = self.overflowing.extract_if(.., |it| it.0 == index).next();
        if let Some((_, waiting)) = self.dispatching.take_if(|it| it.0 == index).or(overflowed) {
            let replies = BatchLane::settle(waiting, outcomes, &view.ledger);
            tell(io, view, replies);
        }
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

fn answer(io: &mut Io, answers: Vec<Answer<Client>>) {
    for ((_, attempt), outcome) in answers {
        let outcome = outcome.map_or_else(Outcome::Refused, Outcome::Accepted);
        io.oracle.reply(&attempt, Reply::Settled(outcome));
    }
}

fn tell(io: &Io, view: &mut View, replies: Vec<tailbound_lanes::Reply>) {
    use tailbound_lanes::Reply::{Confirm, Dismiss, Refuse};
    for reply in replies {
        let (host, start, message) = match reply {
            Confirm(host, start, sequence) => (host, start, ToHost::Confirmed(sequence)),
            Refuse(host, start, reason) => (host, start, ToHost::Refused(reason)),
            Dismiss(host, nothing) => {
                view.tracker.publish(view.clock.mono(io.now), &host, nothing);
                continue;
            }
        };
        view.tracker.send(&host, Some(start), message);
    }
}

//! The lane for churn: hosts' hellos and reports, and the dispatch of best-effort work.

use std::time::Duration;

use tailbound_feed::Request;
use tailbound_ledger::{Change, Draft, HostChange, Ledger, Outcome};
use tailbound_model::{HostName, Incarnation, Mono};
use tailbound_planner::{Dispatcher, Tenure};
use tailbound_wire::Assignment;

use crate::{Outlook, Turn, begin_draft};

/// An idle leader still commits this often, since retention and grace periods run on the log's clock.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// Task changes in one entry. Admissions queue behind its application, which this keeps short.
const CHANGES_PER_ENTRY: usize = 300;

/// A host that waits for the outcome of one command.
pub struct Asker {
    host: HostName,
    incarnation: Incarnation,
    /// Absent for a hello.
    report: Option<u64>,
}

/// What to tell a host. Hosts repeat their requests until they are told, so any of these may be lost.
#[derive(Debug, PartialEq)]
pub enum Reply {
    /// That start's report with this sequence is committed.
    Confirm(HostName, Incarnation, u64),
    /// That start may not take part, for this reason.
    Refuse(HostName, Incarnation, String),
    /// An empty assignment. A forgotten host's room was given away, so it must end what it runs.
    Dismiss(HostName, Assignment),
}

/// The batch lane during one term.
pub struct BatchLane {
    tenure: Tenure,
    dispatcher: Dispatcher,
    proposed: Mono,
    dispatching: bool,
}

impl BatchLane {
    /// The same seed and inputs give the same decisions.
    pub fn begin(tenure: Tenure, seed: u64, now: Mono) -> Self {
        Self { tenure, dispatcher: Dispatcher::new(seed, now), proposed: now, dispatching: true }
    }

    /// Whether it may have work even if nothing arrives. If not, plan every 20 ms or so.
    pub fn has_backlog(&self) -> bool {
        self.dispatching
    }

    /// Drafts one command for each request that is news, as far as the entry has room, and then
    /// whatever the dispatcher decides.
    pub fn plan(
        &mut self,
        outlook: &impl Outlook,
        arrived: impl Iterator<Item = Request>,
    ) -> Turn<Asker, Reply> {
        let mut draft = begin_draft(self.tenure, outlook);
        let (waiting, replies) =
            take_requests(&mut draft, arrived, |it, change| drop(it.push(change)));
        let (fleet, now) = (outlook.fleet(), outlook.now());
        self.dispatcher.dispatch(&mut draft, &fleet, now);
        self.dispatching = draft.len() > waiting.len();
        let due = !draft.is_empty() || now.since(self.proposed) >= HEARTBEAT;
        if due {
            self.proposed = now;
        }
        Turn { draft: due.then_some(draft), waiting, replies }
    }

    /// Says whether hosts' requests come faster than all entries take them.
    pub fn set_congested(&mut self, congested: bool) {
        self.dispatcher.set_congested(congested);
    }

    /// Drafts an entry of requests alone, for those that arrive while the lane is busy. The ledger checks
    /// all that they rest on, so they are not tried first, and any number of these entries may be in flight.
    pub fn plan_overflow(
        tenure: Tenure,
        outlook: &impl Outlook,
        arrived: impl Iterator<Item = Request>,
    ) -> Turn<Asker, Reply> {
        let mut draft = begin_draft(tenure, outlook);
        let (waiting, replies) =
            take_requests(&mut draft, arrived, |it, change| it.push_last(change.into()));
        Turn { draft: (!draft.is_empty()).then_some(draft), waiting, replies }
    }

    /// Takes the outcomes of a turn's entry, and a ledger that has applied it.
    pub fn settle(waiting: Vec<Asker>, outcomes: &[Outcome], ledger: &Ledger) -> Vec<Reply> {
        let mut replies = Vec::new();
        for (asker, outcome) in waiting.into_iter().zip(outcomes) {
            match outcome {
                Outcome::Accepted(_) => replies.extend(asker.confirmation()),
                Outcome::Refused(refusal) => {
                    let (host, reason) = (asker.host.clone(), refusal.to_string());
                    replies.push(Reply::Refuse(host, asker.incarnation, reason));
                    replies.extend(asker.dismissal(ledger));
                }
                Outcome::Conflict(_) => {}
            }
        }
        replies
    }
}

fn take_requests(
    draft: &mut Draft,
    mut arrived: impl Iterator<Item = Request>,
    push: impl Fn(&mut Draft, Change),
) -> (Vec<Asker>, Vec<Reply>) {
    let (committed, mut askers, mut replies) = (draft.ledger().clone(), Vec::new(), Vec::new());
    let mut changes = 0;
    while changes < CHANGES_PER_ENTRY
        && !draft.is_full()
        && let Some(request) = arrived.next()
    {
        let asker = Asker::of(&request);
        let known = committed
            .host_named(asker.host.as_str())
            .filter(|known| known.hello.incarnation == asker.incarnation);
        changes += 1;
        match request {
            _ if known.is_some_and(|known| asker.report <= Some(known.report_sequence)) => {
                replies.extend(asker.confirmation());
                continue;
            }
            // A host reports only once it has an assignment, so this start has been fenced since.
            Request::Report(..) if known.is_none() => continue,
            // A delayed hello can register a dead start again. What that start said is outdated.
            Request::Report(_, held)
                if held.epoch == committed.version().epoch
                    && known.is_some_and(|known| held.index < known.registered_index) =>
            {
                continue;
            }
            Request::Hello(hello) => push(draft, Change::Host(HostChange::Register(hello))),
            Request::Report(report, _) => {
                changes += report.tasks.len() + report.notices.len();
                push(draft, Change::Host(HostChange::Report(report)))
            }
        };
        askers.push(asker);
    }
    (askers, replies)
}

impl Asker {
    fn of(request: &Request) -> Self {
        let (host, incarnation, report) = match request {
            Request::Hello(hello) => (&hello.host, hello.incarnation, None),
            Request::Report(report, _) => (&report.host, report.incarnation, Some(report.sequence)),
        };
        Self { host: host.clone(), incarnation, report }
    }

    /// A hello needs none: the publisher sends the assignment that names it.
    fn confirmation(self) -> Option<Reply> {
        Some(Reply::Confirm(self.host, self.incarnation, self.report?))
    }

    fn dismissal(self, ledger: &Ledger) -> Option<Reply> {
        ledger.access().revocation(&self.host).filter(|revocation| revocation.barred)?;
        let (version, incarnation) = (ledger.version(), self.incarnation);
        let nothing = Assignment {
            version,
            incarnation,
            tasks: Default::default(),
            removals: Vec::new(),
            sources: Vec::new(),
            roll_call: 0,
            freeze_batch: false,
            router_key: None,
            volume_disk: None,
        };
        Some(Reply::Dismiss(self.host, nothing))
    }
}

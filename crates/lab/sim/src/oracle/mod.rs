//! Checks the five promises against what really happened.
//!
//! 1. Every server applies the same entries, an acknowledged write stays in the ledger with its
//!    outcome, and one that was refused for want of a quorum never appears.
//! 2. The ledger's books add up after each entry, and no machine runs more than it has.
//! 3. The age that a grant claims is at most 3 s, and no less than the true age.
//! 4. Best-effort work really slows down in time (`throttle`).
//! 5. No entry made for best-effort work stops or shrinks a committed task, and no host signals one
//!    that the ledger wants running.
//!
//! `volumes` checks what is promised of stored data.

mod endpoints;
mod tally;
mod throttle;
mod volumes;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use tailbound_gate::Ballot;
use tailbound_ledger::{
    Change, Entry, Intent, JobChange, Ledger, Outcome, RequestKey, RolloutChange,
};
use tailbound_model::{HostName, Incarnation, JobId, MAX_MEASUREMENT_AGE, TaskId};
pub use tally::Tally;
pub use throttle::ThrottleWatch;

use crate::{
    clients::{Attempt, Reply},
    host::host_name,
    network::{Io, Time, millis},
    server::raft::{Proposal, Record},
};

#[derive(Default)]
pub struct Oracle {
    pub tally: Tally,
    pub violation: Option<String>,
    /// When each digest's window really ended, by agent start and sequence.
    pub measured: BTreeMap<(Incarnation, u64), Time>,
    /// The requests that each job has really served.
    pub requests: BTreeMap<JobId, u64>,
    /// The number of each replica's last write to its volumes.
    pub written: BTreeMap<u32, u64>,
    pub lives: endpoints::Lives,
    /// The latest committed state.
    pub ledger: Ledger,
    log: Vec<Rc<Applied>>,
    writes: BTreeMap<u128, Write>,
    last_event: u64,
}

/// A committed entry's effect. It is worked out once, and shared by the servers.
pub struct Applied {
    ballot: Ballot,
    pub ledger: Ledger,
    pub outcomes: Vec<Outcome>,
}

struct Write {
    key: RequestKey,
    /// Attempts that have not been refused for want of a quorum.
    open_attempts: u32,
    outcome: Option<Outcome>,
}

/// A server applies `record` at `index`.
pub fn commit(io: &mut Io, index: usize, record: &Record) -> Rc<Applied> {
    let oracle = &mut io.oracle;
    if let Some(known) = oracle.log.get(index - 1).cloned() {
        oracle.require(known.ballot == record.ballot, || {
            format!("promise 1: entry {index} was committed twice")
        });
        return known;
    }
    let mut outcomes = Vec::new();
    if let Some(proposal) = &record.proposal {
        let before = oracle.ledger.clone();
        outcomes = oracle.ledger.apply(index as u64, &proposal.entry);
        oracle.tally.entry(&proposal.entry, &outcomes);
        if let Err(problem) = oracle.ledger.audit() {
            oracle.require(false, || format!("promise 2: after entry {index}, {problem}"));
        }
        // Hosts' reports share that lane, and tell a restored ledger of tasks that have ended since.
        if proposal.for_best_effort && !oracle.was_restored() {
            oracle.check_undisturbed(&before);
        }
        oracle.check_aim(&before, proposal, &outcomes);
        oracle.check_writes();
    }
    let applied =
        Rc::new(Applied { ballot: record.ballot, ledger: oracle.ledger.clone(), outcomes });
    oracle.log.push(applied.clone());
    for event in applied.ledger.events_from(io.oracle.last_event + 1, |_| true) {
        io.oracle.last_event = event.sequence;
        io.trace(|| {
            let (job, host) = (
                event.job.as_ref().map(|job| job.as_str()),
                event.host.as_ref().map(HostName::as_str),
            );
            let (job, host, reason) =
                (job.unwrap_or(""), host.unwrap_or(""), event.reason.as_deref().unwrap_or(""));
            format!(
                "entry {index}: {:?} {job} {} {host} {reason}",
                event.kind,
                event.task.map_or(String::new(), |task| task.to_string())
            )
        });
    }
    applied
}

impl Oracle {
    /// Keeps the first violation, which ends the run.
    pub fn require(&mut self, holds: bool, problem: impl FnOnce() -> String) {
        if !holds {
            self.violation.get_or_insert_with(problem);
        }
    }

    /// The state after each entry so far, any of which a backup may hold.
    pub fn states(&self) -> &[Rc<Applied>] {
        &self.log
    }

    /// Begins the history of a restored `ledger`, whose log has `length` entries of this `ballot`.
    pub fn restore(&mut self, ledger: Ledger, length: usize, ballot: Ballot) {
        let applied = Applied { ballot, ledger: ledger.clone(), outcomes: Vec::new() };
        self.log = std::iter::repeat_n(Rc::new(applied), length).collect();
        self.ledger = ledger;
        self.writes.clear();
    }

    pub fn was_restored(&self) -> bool {
        self.ledger.version().epoch > 0
    }

    /// Whether a write was sent to this cluster, and not to one that a restore has replaced.
    pub fn knows(&self, key: RequestKey) -> bool {
        self.writes.contains_key(&key.id)
    }

    pub fn sent(&mut self, attempt: &Attempt) {
        let write = Write { key: attempt.key, open_attempts: 0, outcome: None };
        self.writes.entry(attempt.key.id).or_insert(write).open_attempts += 1;
    }

    /// Whether the write's client is still in doubt.
    pub fn is_unknown(&self, key: RequestKey) -> bool {
        let write = &self.writes[&key.id];
        write.outcome.is_none() && write.open_attempts > 0
    }

    pub fn reply(&mut self, attempt: &Attempt, reply: Reply) {
        let write = self.writes.get_mut(&attempt.key.id).expect("it was sent");
        match reply {
            Reply::Unavailable => {
                write.open_attempts -= 1;
                self.tally.count("writes refused for want of a quorum");
            }
            Reply::Settled(outcome) => {
                let accepted = matches!(outcome, Outcome::Accepted(_));
                self.tally.count(if accepted {
                    "writes accepted"
                } else {
                    "writes refused by admission"
                });
                let consistent = *write.outcome.get_or_insert_with(|| outcome.clone()) == outcome;
                self.require(consistent, || {
                    format!("promise 2: write {} had two outcomes", attempt.key.id)
                });
            }
        }
        self.check_writes();
    }

    fn check_writes(&mut self) {
        let wrong = self.writes.values().find(|write| match &write.outcome {
            Some(told) => self.ledger.recall(write.key).as_ref() != Some(told),
            None => write.open_attempts == 0 && self.ledger.recall(write.key).is_some(),
        });
        if let Some(id) = wrong.map(|write| write.key.id) {
            self.require(false, || {
                format!("promise 1: the ledger does not hold what write {id} was told")
            });
        }
    }

    /// Ids are handed out as an entry is applied, so one that its draft foresaw may go to other work.
    fn check_aim(&mut self, before: &Ledger, proposal: &Proposal, outcomes: &[Outcome]) {
        let applied = proposal
            .entry
            .commands
            .iter()
            .zip(outcomes)
            .filter(|(_, outcome)| matches!(outcome, Outcome::Accepted(_)));
        // A repeat of a key is answered with the first outcome, and none of its changes is applied.
        let mut keys = BTreeSet::new();
        let applied = applied.filter(|(command, _)| {
            command.key.is_none_or(|key| before.recall(key).is_none() && keys.insert(key.id))
        });
        for change in applied.flat_map(|(command, _)| &command.changes) {
            let task = match change {
                Change::Job(JobChange::StopTask { task, .. } | JobChange::Resize { task, .. }) => {
                    task
                }
                Change::Rollout(RolloutChange::Advance { old, .. }) => &old.reference(),
                _ => continue,
            };
            let owner = |ledger: &Ledger| Some(ledger.job(ledger.task(*task)?.job)?.name().clone());
            if let (Some(meant), Some(hit)) = (owner(&proposal.expected), owner(&self.ledger)) {
                self.require(meant == hit, || {
                    format!("promise 1: a change to {meant} hit task {} of {hit}", task.task)
                });
            }
        }
    }

    fn check_undisturbed(&mut self, before: &Ledger) {
        let tasks = before.hosts_after("").flat_map(|host| host.tasks.values());
        for task in tasks.filter(|task| task.class.is_committed() && task.intent == Intent::Run) {
            let after = self.ledger.task(task.reference());
            let kept = after.is_some_and(|after| {
                after.intent == Intent::Run
                    && after.size == task.size
                    && after.leaving == task.leaving
            });
            self.require(kept, || {
                format!("promise 5: best-effort work disturbed task {}", task.id)
            });
        }
    }

    /// A host is about to signal a committed task.
    pub fn check_stop(&mut self, host: usize, id: TaskId) {
        let task =
            self.ledger.host_named(host_name(host).as_str()).and_then(|host| host.tasks.get(&id));
        let wanted = task.is_some_and(|task| task.intent == Intent::Run);
        // The order to stop may have come after the backup.
        self.require(!wanted || self.was_restored(), || {
            format!("promise 5: host {host} stopped task {id}, which should run")
        });
    }

    /// A leader has drafted `entry`, which takes its ledger from `before` to `after`. `newest` says
    /// when the newest digest that has reached it from each host was measured.
    pub fn check_ages(
        &mut self,
        now: Time,
        entry: &Entry,
        [before, after]: [&Ledger; 2],
        newest: &BTreeMap<HostName, Time>,
    ) {
        for change in entry.commands.iter().flat_map(|command| &command.changes) {
            let (host, claimed_ms) = match change {
                Change::Job(JobChange::Grant(grant)) => (grant.host, grant.measurement_age_ms),
                Change::Job(JobChange::Resize { task, cpu, measurement_age_ms, .. })
                    if before.task(*task).is_some_and(|task| task.size.cpu < *cpu) =>
                {
                    (task.host, *measurement_age_ms)
                }
                _ => continue,
            };
            let (name, claimed) = (after.host(host).name(), millis(claimed_ms.into()));
            let age = newest.get(name).map_or(Time::MAX, |&measured| now - measured);
            self.tally.count("measurement ages checked");
            self.require(age <= claimed && claimed <= MAX_MEASUREMENT_AGE, || {
                format!("promise 3: room on {name} was granted on data {age:?} old, said to be {claimed:?}")
            });
        }
    }
}

//! Builds a log entry on a private copy of the ledger, so that each command sees those before it.

use std::time::Duration;

use crate::{
    Change, Command, Conflict, Entry, Foreseen, JobChange, Ledger, Outcome, Receipt, RequestKey,
    Stamp,
};

/// An entry takes no more requests once it has this size. It is sent and written whole, and all wait for it.
const FULL_BYTES: usize = 1 << 20;

/// An entry in the making.
#[derive(Clone, Debug)]
pub struct Draft {
    ledger: Ledger,
    commands: Vec<Command>,
    /// The last job and task ids that were given out before it began.
    committed_ids: (u64, u64),
    /// How many of the commands have been measured, and their encoded size.
    measured: (usize, usize),
    /// See [`Entry::blind`].
    blind: Duration,
}

impl Draft {
    /// Starts an entry that follows `ledger`.
    pub fn new(mut ledger: Ledger, stamp: Stamp) -> Self {
        let blind = match ledger.cluster_version() {
            ..3 => Duration::ZERO,
            _ => stamp.steady.since(ledger.stamp.steady),
        };
        // It may be the first of its term.
        ledger.note_outage(stamp, blind, true);
        ledger.advance(ledger.version.index + 1, stamp);
        Self {
            committed_ids: (ledger.last_job, ledger.last_task),
            ledger,
            commands: Vec::new(),
            measured: (0, 0),
            blind,
        }
    }

    /// The ledger as the commands so far would leave it.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// How many commands it holds, which is also the position of the next one's outcome.
    pub fn len(&self) -> usize {
        self.commands.len()
    }

    /// Whether it holds no command.
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    /// Whether further requests should wait for the next entry.
    pub fn is_full(&mut self) -> bool {
        let (count, bytes) = self.measured;
        let more = self.commands[count..].iter().map(|it| tailbound_codec::encode(it).len());
        self.measured = (self.commands.len(), bytes + more.sum::<usize>());
        self.measured.1 >= FULL_BYTES
    }

    /// Adds a command, and returns the outcome that it has if nothing else is committed first.
    pub fn push(&mut self, command: impl Into<Command>) -> Outcome {
        self.push_last(command.into());
        self.ledger.apply_command(&self.commands[self.commands.len() - 1], true)
    }

    /// Adds a command without the cost of trying it. No other that depends on it may follow, as it
    /// would not see this one.
    pub fn push_last(&mut self, command: Command) {
        let mut command = self.ledger.readable_by_all(command);
        command.changes.splice(..0, self.foreseen(&command.changes));
        self.commands.push(command);
    }

    /// A check for each job and task that `changes` name and that this draft has created.
    fn foreseen(&self, changes: &[Change]) -> Vec<Change> {
        let (ledger, (last_job, last_task)) = (&self.ledger, self.committed_ids);
        let mut checks = Vec::new();
        for (job, tasks) in changes.iter().map(Change::names) {
            let job = job.filter(|job| job.0 > last_job);
            let tasks = tasks.into_iter().flatten().filter(|task| task.task.0 > last_task);
            checks.extend(job.and_then(|job| Foreseen::job(ledger, job)));
            checks.extend(tasks.filter_map(|task| Foreseen::task(ledger, task)));
        }
        checks.dedup();
        checks.into_iter().map(JobChange::Expect).map(Change::Job).collect()
    }

    /// The entry to propose.
    pub fn finish(self) -> Entry {
        Entry { stamp: self.ledger.stamp, commands: self.commands, blind: self.blind }
    }
}

/// One command in the making, whose changes are tried as they are added.
#[derive(Clone, Debug)]
pub struct Transaction {
    ledger: Ledger,
    changes: Vec<Change>,
}

impl Transaction {
    /// Starts a command that follows `ledger`.
    pub fn new(ledger: &Ledger) -> Self {
        Self { ledger: ledger.clone(), changes: Vec::new() }
    }

    /// The ledger as the changes so far would leave it.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Adds `change`. One that the ledger would refuse is added too, so that the refusal is the
    /// command's outcome; one that conflicts is left out.
    pub fn push(&mut self, change: Change) -> Result<(), Conflict> {
        let tried = self.ledger.apply_change(&change, &mut Receipt::default());
        if let Err(Outcome::Conflict(conflict)) = tried.map_err(Outcome::from) {
            return Err(conflict);
        }
        self.changes.push(change);
        Ok(())
    }

    /// Why the ledger would refuse `change`, if it would.
    pub fn refusal_of(&self, change: &Change) -> Option<crate::Refusal> {
        match self.ledger.clone().apply_change(change, &mut Receipt::default()).err()?.into() {
            Outcome::Refused(refusal) => Some(refusal),
            _ => None,
        }
    }

    /// Adds changes without the cost of trying them. No other may follow, as it would not see these.
    pub fn push_last(&mut self, changes: Vec<Change>) {
        self.changes.extend(changes);
    }

    /// Whether it holds no change.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// The finished command.
    pub fn finish(self, key: Option<RequestKey>) -> Command {
        Command { key, by: None, changes: self.changes }
    }
}

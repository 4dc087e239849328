//! Builds a log entry on a private copy of the ledger, so that each command sees those before it.

use crate::{Change, Command, Conflict, Entry, Ledger, Outcome, Receipt, RequestKey, Stamp};

/// An entry in the making.
#[derive(Clone, Debug)]
pub struct Draft {
    ledger: Ledger,
    commands: Vec<Command>,
}

impl Draft {
    /// Starts an entry that follows `ledger`.
    pub fn new(mut ledger: Ledger, stamp: Stamp) -> Self {
        ledger.advance(ledger.version.index + 1, stamp);
        Self { ledger, commands: Vec::new() }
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

    /// Adds a command, and returns the outcome that it has if nothing else is committed first.
    pub fn push(&mut self, command: impl Into<Command>) -> Outcome {
        let command = command.into();
        let outcome = self.ledger.apply_command(&command, true);
        self.commands.push(command);
        outcome
    }

    /// The entry to propose.
    pub fn finish(self) -> Entry {
        Entry { stamp: self.ledger.stamp, commands: self.commands }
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

    /// Whether it holds no change.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// The finished command.
    pub fn finish(self, key: Option<RequestKey>) -> Command {
        Command { key, changes: self.changes }
    }
}

//! Keeps two jobs from running as one user.
//!
//! A name holds its user while the ledger has its job, and for good if it leaves volumes behind.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobKey, TaskId};
use tailbound_wire::UserNumber;

use crate::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Users {
    holders: OrdMap<UserNumber, JobKey>,
    /// The names whose own user was taken, with the one that their tasks have from this one on.
    displaced: OrdMap<JobKey, (UserNumber, TaskId)>,
}

impl Ledger {
    /// The user of a task, unless it is the usual one of its job's name.
    pub(crate) fn unusual_user(&self, name: &JobKey, task: TaskId) -> Option<UserNumber> {
        let displaced = self.users.displaced.get(name).filter(|(_, from)| task >= *from);
        displaced.map(|(user, _)| *user).or_else(|| Some(UserNumber(self.first_ids.get(name)?.0)))
    }

    fn user_of(&self, name: &JobKey) -> UserNumber {
        let unusual = self.unusual_user(name, TaskId(u64::MAX));
        unusual.unwrap_or_else(|| UserNumber::usual(name.as_str()))
    }

    /// Whether files that outlast the job belong to its user.
    fn owns_files(&self, name: &JobKey) -> bool {
        self.volumes.of(name, None).next().is_some()
    }

    /// Gives `name` a user that no other has. One that owns volumes keeps the user that it has.
    pub(crate) fn hold_user(&mut self, name: &JobKey) {
        let (own, holders) = (self.user_of(name), &self.users.holders);
        let Some(holder) = holders.get(&own) else {
            self.users.holders.insert(own, name.clone());
            return;
        };
        if holder == name || self.owns_files(name) {
            return;
        }
        let mut others = (1u64..).map(|attempt| UserNumber::usual(&format!("{name}/{attempt}")));
        let free = others.find(|user| !holders.contains_key(user)).expect("most are free");
        self.users.holders.insert(free, name.clone());
        self.users.displaced.insert(name.clone(), (free, TaskId(self.last_task + 1)));
    }

    /// Frees the user of a job that the ledger no longer has.
    pub(crate) fn release_user(&mut self, name: &JobKey) {
        let own = self.user_of(name);
        if !self.owns_files(name) && self.users.holders.get(&own) == Some(name) {
            self.users.holders.remove(&own);
            self.users.displaced.remove(name);
        }
    }
}

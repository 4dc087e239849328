//! Keeps two names from ever running as one user.
//!
//! A job is given the next number of a counter. Its name keeps that while the ledger has the job or its
//! record, and for good if it leaves volumes behind. A job that begins with volumes gets the usual user of
//! its name instead, for good, so that it can open them in a restored or rebuilt cluster too.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use tailbound_model::{JobKey, TaskId};
use tailbound_wire::UserNumber;

use crate::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Users {
    holders: OrdMap<UserNumber, JobKey>,
    /// The names that do not have their usual user, with the one that their tasks have from this one on.
    displaced: OrdMap<JobKey, (UserNumber, TaskId)>,
    /// Every number that the counter has passed.
    #[serde(default)]
    counted: Vector<Stretch>,
}

/// The numbers that one epoch has counted. Its start is arbitrary, since a restore forgets how far the
/// counter had come, and a host may have files of another cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Stretch {
    epoch: u64,
    first: UserNumber,
    length: u64,
}

const COUNT: u64 = UserNumber::COUNT as u64;

impl Users {
    fn has_counted(&self, user: UserNumber) -> bool {
        self.counted.iter().any(|it| (user.0 + COUNT - it.first.0) % COUNT < it.length)
    }

    /// Only once all numbers have been passed does one come again.
    fn count(&mut self, epoch: u64, first: UserNumber) -> UserNumber {
        if self.counted.back().is_none_or(|it| it.epoch != epoch) {
            self.counted.push_back(Stretch { epoch, first, length: 0 });
        }
        loop {
            let is_exhausted = self.counted.iter().map(|it| it.length).sum::<u64>() >= COUNT;
            let latest = self.counted.back().expect("one was added");
            let user = UserNumber((latest.first.0 + latest.length) % COUNT);
            let is_free =
                !self.holders.contains_key(&user) && (is_exhausted || !self.has_counted(user));
            self.counted.back_mut().expect("one was added").length += 1;
            if is_free {
                return user;
            }
        }
    }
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

    /// The user that the counter gave `name`, which the record of its job keeps.
    pub(crate) fn counted_user(&self, name: &JobKey) -> Option<UserNumber> {
        self.unusual_user(name, TaskId(u64::MAX)).filter(|user| self.users.has_counted(*user))
    }

    /// Gives `name` a user that no other name has had. Call it before the name's record is removed.
    pub(crate) fn hold_user(&mut self, name: &JobKey, has_volumes: bool) {
        if self.cluster_version() < 3 {
            return self.hold_user_of_version_2(name);
        }
        let own = self.user_of(name);
        if self.users.holders.get(&own) == Some(name) || self.owns_files(name) {
            self.users.holders.entry(own).or_insert_with(|| name.clone());
            return;
        }
        let recorded = self.recorded_user(name);
        let is_free = |user: &UserNumber| !self.users.holders.contains_key(user);
        let is_unused = |user: &UserNumber| is_free(user) && !self.users.has_counted(*user);
        let wanted = match recorded {
            Some(Some(counted)) => Some(counted).filter(is_free),
            _ => Some(own).filter(|it| (has_volumes || recorded.is_some()) && is_unused(it)),
        };
        let first = UserNumber::usual(&format!("{name}/{}", self.stamp.wall.0));
        let user = wanted.unwrap_or_else(|| self.users.count(self.version.epoch, first));
        self.users.holders.insert(user, name.clone());
        if user != own {
            self.users.displaced.insert(name.clone(), (user, TaskId(0)));
        }
    }

    fn hold_user_of_version_2(&mut self, name: &JobKey) {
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

    /// Forgets the user of a job that the ledger no longer has, if that is safe.
    pub(crate) fn release_user(&mut self, name: &JobKey) {
        let own = self.user_of(name);
        let is_safe = self.cluster_version() < 3 || self.users.has_counted(own);
        if is_safe && !self.owns_files(name) && self.users.holders.get(&own) == Some(name) {
            self.users.holders.remove(&own);
            self.users.displaced.remove(name);
        }
    }
}

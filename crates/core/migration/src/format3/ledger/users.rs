use crate::format3::model::{JobName, TaskId};
use crate::format3::wire::UserNumber;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Users {
    holders: OrdMap<UserNumber, JobName>,
    displaced: OrdMap<JobName, (UserNumber, TaskId)>,
}

impl Ledger {
    pub(crate) fn unusual_user(&self, name: &JobName, task: TaskId) -> Option<UserNumber> {
        let displaced = self.added.users.displaced.get(name).filter(|(_, from)| task >= *from);
        displaced.map(|(user, _)| *user).or_else(|| Some(UserNumber(self.first_ids.get(name)?.0)))
    }

    fn user_of(&self, name: &JobName) -> UserNumber {
        let unusual = self.unusual_user(name, TaskId(u64::MAX));
        unusual.unwrap_or_else(|| UserNumber::usual(name.as_str()))
    }
    fn owns_files(&self, name: &JobName) -> bool {
        self.volumes.of(name, None).next().is_some()
    }
    pub(crate) fn hold_user(&mut self, name: &JobName) {
        let (own, holders) = (self.user_of(name), &self.added.users.holders);
        let Some(holder) = holders.get(&own) else {
            self.added.users.holders.insert(own, name.clone());
            return;
        };
        if holder == name || self.owns_files(name) {
            return;
        }
        let mut others = (1u64..).map(|attempt| UserNumber::usual(&format!("{name}/{attempt}")));
        let free = others.find(|user| !holders.contains_key(user)).expect("most are free");
        self.added.users.holders.insert(free, name.clone());
        self.added.users.displaced.insert(name.clone(), (free, TaskId(self.last_task + 1)));
    }
    pub(crate) fn release_user(&mut self, name: &JobName) {
        let own = self.user_of(name);
        if !self.owns_files(name) && self.added.users.holders.get(&own) == Some(name) {
            self.added.users.holders.remove(&own);
            self.added.users.displaced.remove(name);
        }
    }
    pub(crate) fn hold_users_of_format_2(&mut self) {
        let owners = self.volumes_from(None).map(|volume| volume.key().0.job);
        let names = owners.chain(self.jobs.values().map(|job| job.name().clone()));
        Vec::from_iter(names).iter().for_each(|name| self.hold_user(name));
    }
}

use std::collections::BTreeSet;

use crate::format3::model::{Class, JobId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{HostId, Ledger};
const MAX_KEPT: usize = 50_000;
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bystanders(OrdMap<u64, Vec<JobId>>);

impl Ledger {
    pub(crate) fn note_bystanders(&mut self, host: HostId) {
        let tasks = self.host(host).tasks.values().filter(|task| task.class == Class::BestEffort);
        let jobs = BTreeSet::from_iter(tasks.map(|task| task.job));
        let kept = &mut self.added.bystanders.0;
        kept.insert(self.events.kept().end, jobs.into_iter().collect());
        if kept.len() > MAX_KEPT {
            *kept = kept.without_min().1;
        }
    }
}

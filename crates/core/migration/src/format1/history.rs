//! Finished tasks: one time-ordered list for the cluster, chained by job.

use std::{sync::Arc, time::Duration};

use crate::format1::model::{TaskId, TaskState};
use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::format1::{HostId, Steady};
pub const FINISHED_RETENTION: Duration = Duration::from_secs(10 * 60 + 5);
const IDS_PER_CHAIN: u64 = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    pub id: TaskId,
    pub index: u32,
    pub host: HostId,
    pub state: TaskState,
    pub reason: Option<Arc<String>>,
    pub at: Steady,
    pub(crate) back: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chains(Vec<Chain>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Chain {
    stretch: u64,
    head: u64,
}

impl Chains {
    fn find(&self, id: TaskId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&(id.0 / IDS_PER_CHAIN), |chain| chain.stretch)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    dropped: u64,
    kept: Vector<Finished>,
}

impl History {
    pub(crate) fn push(&mut self, mut record: Finished, chains: &mut Chains) {
        let position = self.dropped + self.kept.len() as u64 + 1;
        match chains.find(record.id) {
            Ok(at) => {
                let head = std::mem::replace(&mut chains.0[at].head, position);
                record.back = if head > self.dropped { (position - head) as u32 } else { 0 };
            }
            Err(at) => {
                chains.0.reserve_exact(1);
                chains.0.insert(at, Chain { stretch: record.id.0 / IDS_PER_CHAIN, head: position });
                chains.0.retain(|chain| chain.head > self.dropped);
            }
        }
        self.kept.push_back(record);
    }

    pub(crate) fn expire(&mut self, now: Steady) {
        while self.kept.front().is_some_and(|record| now.since(record.at) > FINISHED_RETENTION) {
            self.kept.pop_front();
            self.dropped += 1;
        }
    }
}

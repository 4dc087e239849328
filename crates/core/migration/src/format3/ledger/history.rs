use std::{collections::BinaryHeap, sync::Arc, time::Duration};

use crate::format3::model::{JobId, TaskId, TaskState};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{HostId, Job, Ledger, Steady, Task};
pub const FINISHED_RETENTION: Duration = Duration::from_secs(10 * 60 + 5);
const LOG_RETENTION: Duration = Duration::from_secs(60 * 60 + 5);
const ROOM: usize = 1_000_000;
const MISHAPS_PER_JOB: usize = 32;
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

    fn expire(&mut self, now: Steady, room: usize) {
        while let Some(oldest) = self.kept.front()
            && now.since(oldest.at)
                > if self.kept.len() > room { FINISHED_RETENTION } else { LOG_RETENTION }
        {
            self.kept.pop_front();
            self.dropped += 1;
        }
    }

    pub(crate) fn has(&self, chains: &Chains, id: TaskId) -> bool {
        chains.find(id).is_ok_and(|at| self.follow(&chains.0[at..=at]).any(|it| it.id == id))
    }
    fn follow(&self, chains: &[Chain]) -> impl Iterator<Item = &Finished> + use<'_> {
        let mut next: BinaryHeap<u64> = chains.iter().map(|chain| chain.head).collect();
        std::iter::from_fn(move || {
            let position = next.pop()?;
            let record = self.kept.get(position.checked_sub(self.dropped + 1)? as usize)?;
            next.extend((record.back > 0).then(|| position - u64::from(record.back)));
            Some(record)
        })
    }
}
pub(crate) type Mishaps = OrdMap<JobId, Vec<(TaskId, HostId, Steady)>>;

impl Ledger {
    pub(crate) fn expire_history(&mut self) {
        self.history.expire(self.stamp.steady, if self.replays_format_2 { 0 } else { ROOM });
    }

    pub(crate) fn note_mishap(&mut self, task: &Task) {
        let now = self.stamp.steady;
        let kept = self.added.mishaps.entry(task.job).or_default();
        kept.retain(|(.., at)| now.since(*at) <= LOG_RETENTION);
        kept.push((task.id, task.host, now));
        kept.drain(..kept.len().saturating_sub(MISHAPS_PER_JOB));
    }
    pub fn finished_of(&self, job: &Job) -> impl Iterator<Item = &Finished> {
        self.history.follow(&job.finished.0)
    }
}

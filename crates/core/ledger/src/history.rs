//! Finished tasks: one time-ordered list for the cluster, chained by job.

use std::{collections::BinaryHeap, sync::Arc, time::Duration};

use imbl::Vector;
use serde::{Deserialize, Serialize};
use tailbound_model::{TaskId, TaskState};

use crate::{HostId, Job, Ledger, Queued, Steady, Task, packed::Packed};

/// How long a job with nothing left to do stays among the others, and a finished task at the least.
pub const FINISHED_RETENTION: Duration = Duration::from_secs(10 * 60 + 5);
/// How long a finished task is kept if there is room. Its host keeps its log for that long.
const LOG_RETENTION: Duration = Duration::from_secs(60 * 60 + 5);
/// That room, which takes about 10 MB.
const ROOM: usize = 1_000_000;
/// As many as one answer of logs holds.
const MISHAPS_PER_JOB: usize = 32;
/// A job has one chain for each stretch of this many task ids, so that a page of a large job reads
/// a chain or two and not all its records.
const IDS_PER_CHAIN: u64 = 4096;
/// Few enough that the entry which packs them is not held up.
const BLOCK_TASKS: usize = 1024;

/// A task that has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    /// The task.
    pub id: TaskId,
    /// Its position in its job.
    pub index: u32,
    /// Where it ran.
    pub host: HostId,
    /// How it ended.
    pub state: TaskState,
    /// Why, if not by success or on request.
    pub reason: Option<Arc<String>>,
    /// When.
    pub at: Steady,
    /// How far back the previous record of its chain lies; 0 if there is none.
    pub(crate) back: u32,
}

impl Finished {
    pub(crate) const WITHDRAWN: &str = "it was withdrawn before its turn";

    /// Whether it ended before its host was told of it.
    pub fn was_withdrawn(&self) -> bool {
        self.reason.as_ref().is_some_and(|reason| **reason == Self::WITHDRAWN)
    }
}

/// The position of the newest record in each of a job's chains, in order of their stretches.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Chains(Vec<Chain>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Chain {
    stretch: u64,
    head: u64,
}

impl Chains {
    /// Where the chain that would hold `id` is, or belongs.
    fn find(&self, id: TaskId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&(id.0 / IDS_PER_CHAIN), |chain| chain.stretch)
    }
}

/// Positions count records from 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    dropped: u64,
    /// The newest, which do not fill a block yet.
    kept: Vector<Finished>,
    #[serde(default)]
    blocks: Vector<Arc<Packed>>,
    /// How many of the first block's are dropped.
    #[serde(default)]
    skipped: usize,
}

impl History {
    fn len(&self) -> usize {
        self.blocks.len() * BLOCK_TASKS - self.skipped + self.kept.len()
    }

    fn get(&self, position: u64) -> Option<Finished> {
        let at = position.checked_sub(self.dropped + 1)? as usize + self.skipped;
        match self.blocks.get(at / BLOCK_TASKS) {
            Some(block) => Some(block.get(at % BLOCK_TASKS)),
            None => self.kept.get(at - self.blocks.len() * BLOCK_TASKS).cloned(),
        }
    }

    /// Appends `record`, and links it into its job's `chains`.
    pub(crate) fn push(&mut self, mut record: Finished, chains: &mut Chains) {
        let position = self.dropped + self.len() as u64 + 1;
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
        while self.kept.len() >= BLOCK_TASKS {
            let rest = self.kept.split_off(BLOCK_TASKS);
            self.blocks.push_back(Arc::new(Packed::of(self.kept.iter())));
            self.kept = rest;
        }
    }

    fn expire(&mut self, now: Steady, room: usize) {
        while let Some(oldest) = self.get(self.dropped + 1)
            && now.since(oldest.at)
                > if self.len() > room { FINISHED_RETENTION } else { LOG_RETENTION }
        {
            self.dropped += 1;
            if self.blocks.is_empty() {
                self.kept.pop_front();
                continue;
            }
            self.skipped = (self.skipped + 1) % BLOCK_TASKS;
            if self.skipped == 0 {
                self.blocks.pop_front();
            }
        }
    }

    pub(crate) fn has(&self, chains: &Chains, id: TaskId) -> bool {
        chains.find(id).is_ok_and(|at| self.follow(&chains.0[at..=at]).any(|it| it.id == id))
    }

    /// The records of `chains`, newest first.
    fn follow(&self, chains: &[Chain]) -> impl Iterator<Item = Finished> + use<'_> {
        let mut next: BinaryHeap<u64> = chains.iter().map(|chain| chain.head).collect();
        std::iter::from_fn(move || {
            let position = next.pop()?;
            let record = self.get(position)?;
            next.extend(position.checked_sub(record.back.into()).filter(|_| record.back > 0));
            Some(record)
        })
    }

    /// In no order, records with ids above `after`, among which are the `limit` lowest.
    fn lowest(&self, chains: &Chains, after: TaskId, limit: usize) -> Vec<Finished> {
        let (Ok(first) | Err(first)) = chains.find(after);
        let mut found = Vec::new();
        for &chain in &chains.0[first..] {
            if found.len() >= limit {
                break;
            }
            found.extend(self.follow(&[chain]).filter(|record| record.id > after));
        }
        found
    }
}

/// A task at any stage of its life.
#[derive(Clone, Debug)]
pub enum Listed<'a> {
    /// Waiting for a host.
    Queued(Queued),
    /// On a host.
    Live(&'a Task),
    /// Ended.
    Finished(Finished),
}

impl Listed<'_> {
    /// The task's id, which it keeps through all three stages.
    pub fn id(&self) -> TaskId {
        match self {
            Self::Queued(task) => task.id,
            Self::Live(task) => task.id,
            Self::Finished(task) => task.id,
        }
    }
}

impl Ledger {
    pub(crate) fn expire_history(&mut self) {
        self.history.expire(self.stamp.steady, ROOM);
    }

    pub(crate) fn note_mishap(&mut self, task: &Task) {
        let now = self.stamp.steady;
        let job = self.job_mut(task.job);
        let mut kept = job.mishaps.to_vec();
        kept.retain(|(.., at)| now.since(*at) <= LOG_RETENTION);
        kept.push((task.id, task.host, now));
        job.mishaps = kept[kept.len().saturating_sub(MISHAPS_PER_JOB)..].into();
    }

    /// The job's last tasks that failed or were stopped within the hour, and that a crowded history
    /// no longer has. The newest is first.
    pub fn crowded_out(&self, job: &Job) -> impl Iterator<Item = (TaskId, HostId)> {
        let kept = job.mishaps.iter().rev();
        kept.filter(|(task, _, at)| {
            self.stamp.steady.since(*at) <= LOG_RETENTION && !self.history.has(&job.finished, *task)
        })
        .map(|&(task, host, _)| (task, host))
    }

    /// The job's recently finished tasks, newest first.
    pub fn finished_of(&self, job: &Job) -> impl Iterator<Item = Finished> {
        self.history.follow(&job.finished.0)
    }

    /// Up to `limit` of the job's tasks with ids above `after`, in order of id. Ids start at 1.
    pub fn list_tasks<'a>(&'a self, job: &'a Job, after: TaskId, limit: usize) -> Vec<Listed<'a>> {
        let live = job.live.range(after..).filter(|(id, _)| **id > after).take(limit);
        let mut tasks: Vec<Listed> = (job.queue.iter(after, limit).map(Listed::Queued))
            .chain(self.standby_after(job, after).take(limit).map(Listed::Queued))
            .chain(live.map(|(id, host)| Listed::Live(&self.host(*host).tasks[id])))
            .chain(
                self.history.lowest(&job.finished, after, limit).into_iter().map(Listed::Finished),
            )
            .collect();
        if tasks.len() > limit {
            tasks.select_nth_unstable_by_key(limit, Listed::id);
            tasks.truncate(limit);
        }
        tasks.sort_unstable_by_key(Listed::id);
        tasks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TASKS: u64 = 3 * IDS_PER_CHAIN + 1;

    fn finish(history: &mut History, chains: &mut Chains, id: u64, at: u64) {
        let (id, host, state, at) = (TaskId(id), HostId(0), TaskState::Succeeded, Steady(at));
        history.push(Finished { id, index: 0, host, state, reason: None, at, back: 0 }, chains);
    }

    #[test]
    fn a_page_reads_little_and_misses_nothing_whatever_the_order_of_ends() {
        let (mut history, mut chains, mut others) = Default::default();
        let order: Vec<u64> = (0..TASKS).map(|at| at * 7919 % TASKS + 1).collect();
        for (at, &id) in (0..).zip(&order) {
            finish(&mut history, &mut chains, id, at);
            finish(&mut history, &mut others, TASKS + id, at);
        }
        history.expire(Steady(FINISHED_RETENTION.as_millis() as u64 + 100), 0);
        let mut kept = order[100..].to_vec();
        assert!(history.follow(&chains.0).map(|record| record.id.0).eq(kept.iter().rev().copied()));

        kept.sort_unstable();
        for after in [0, 1, IDS_PER_CHAIN - 50, IDS_PER_CHAIN, TASKS - 1, TASKS, u64::MAX] {
            let found = history.lowest(&chains, TaskId(after), 100);
            let mut found: Vec<u64> = found.iter().map(|record| record.id.0).collect();
            assert!(found.len() as u64 <= IDS_PER_CHAIN + 100);
            found.sort_unstable();
            assert!(found.iter().take(100).eq(kept.iter().filter(|id| **id > after).take(100)));
        }
    }

    #[test]
    fn a_finished_task_of_a_large_cell_takes_under_twelve_bytes() {
        let (mut history, mut chains) = (History::default(), vec![Chains::default(); 100]);
        let used = allocation_counter::measure(|| {
            for at in 0..200_000 {
                let (id, host) = (TaskId(at * 7919 % 200_000), HostId(at as u32 * 613 % 50_000));
                let (index, state, at) =
                    (id.0 as u32 % 2000, TaskState::Succeeded, Steady(at / 20));
                let task = Finished { id, index, host, state, reason: None, at, back: 0 };
                history.push(task, &mut chains[id.0 as usize / 2000]);
            }
        });
        assert!(used.bytes_current < 12 * 200_000, "{used:?}");
    }

    #[test]
    fn a_long_lived_job_drops_its_expired_chains() {
        let (mut history, mut chains) = (History::default(), Chains::default());
        for minute in 0..100 {
            history.expire(Steady(minute * 60_000), 0);
            finish(&mut history, &mut chains, minute * IDS_PER_CHAIN, minute * 60_000);
        }
        assert_eq!((chains.0.len(), history.follow(&chains.0).count()), (11, 11));
    }
}

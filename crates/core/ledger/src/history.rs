//! Finished tasks: one time-ordered list for the cluster, chained by job.

use std::{sync::Arc, time::Duration};

use imbl::Vector;
use serde::{Deserialize, Serialize};
use tailbound_model::{TaskId, TaskState};

use crate::{HostId, Job, Ledger, Queued, Steady, Task};

/// How long a finished task, and a job with nothing left to do, stay readable.
pub const FINISHED_RETENTION: Duration = Duration::from_secs(10 * 60 + 5);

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
    /// How far back the same job's previous record lies; 0 if there is none.
    pub(crate) back: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    dropped: u64,
    kept: Vector<Finished>,
}

impl History {
    /// Appends `record` to the chain that ends at `head`, and returns the new head.
    pub(crate) fn push(&mut self, mut record: Finished, head: u64) -> u64 {
        let position = self.dropped + self.kept.len() as u64 + 1;
        record.back = if head > self.dropped { (position - head) as u32 } else { 0 };
        self.kept.push_back(record);
        position
    }

    pub(crate) fn expire(&mut self, now: Steady) {
        while self.kept.front().is_some_and(|record| now.since(record.at) > FINISHED_RETENTION) {
            self.kept.pop_front();
            self.dropped += 1;
        }
    }

    fn chain(&self, mut position: u64) -> impl Iterator<Item = &Finished> {
        std::iter::from_fn(move || {
            let record = self.kept.get(position.checked_sub(self.dropped + 1)? as usize)?;
            position = if record.back == 0 { 0 } else { position - u64::from(record.back) };
            Some(record)
        })
    }
}

/// A task at any stage of its life.
#[derive(Clone, Copy, Debug)]
pub enum Listed<'a> {
    /// Waiting for a host.
    Queued(Queued),
    /// On a host.
    Live(&'a Task),
    /// Ended.
    Finished(&'a Finished),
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
    /// The job's recently finished tasks, newest first.
    pub fn finished_of(&self, job: &Job) -> impl Iterator<Item = &Finished> {
        self.history.chain(job.last_finished)
    }

    /// Up to `limit` of the job's tasks with ids above `after`, in order of id. Ids start at 1.
    pub fn list_tasks<'a>(&'a self, job: &'a Job, after: TaskId, limit: usize) -> Vec<Listed<'a>> {
        let live = job.live.range(after..).filter(|(id, _)| **id > after).take(limit);
        let mut tasks: Vec<Listed> = (job.queue.iter(after, limit).map(Listed::Queued))
            .chain(live.map(|(id, host)| Listed::Live(&self.host(*host).tasks[id])))
            .chain(self.finished_of(job).filter(|task| task.id > after).map(Listed::Finished))
            .collect();
        if tasks.len() > limit {
            tasks.select_nth_unstable_by_key(limit, Listed::id);
            tasks.truncate(limit);
        }
        tasks.sort_unstable_by_key(Listed::id);
        tasks
    }
}

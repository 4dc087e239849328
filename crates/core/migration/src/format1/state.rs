//! The ledger's contents, and the ways to read them.

use std::sync::Arc;

use crate::format1::model::{HostName, JobId, JobName, Version};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format1::{
    Access, Host, HostId, Job, Outcome, RequestKey, Stamp, Standing, Steady, Task, TaskRef,
    events::EventLog, history::History, keys::Keys,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Ledger {
    pub(crate) version: Version,
    pub(crate) stamp: Stamp,
    pub(crate) last_job: u64,
    pub(crate) last_task: u64,
    pub(crate) counts: TaskCounts,
    pub(crate) jobs: OrdMap<JobId, Arc<Job>>,
    pub(crate) job_ids: OrdMap<JobName, JobId>,
    pub(crate) tended: OrdSet<JobId>,
    pub(crate) resized: OrdMap<Vec<String>, OrdSet<JobId>>,
    pub(crate) waiting: OrdSet<JobId>,
    pub(crate) ended: Vector<(Steady, JobId)>,
    pub(crate) hosts: Vector<Arc<Host>>,
    pub(crate) host_ids: OrdMap<HostName, HostId>,
    pub(crate) assignment_order: OrdSet<(u64, HostId)>,
    pub(crate) history: History,
    pub(crate) events: EventLog,
    pub(crate) keys: Keys,
    pub(crate) access: Access,
    #[serde(skip)]
    pub(crate) spec_bytes: u64,
}

impl Serialize for Ledger {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Ledger {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ledger = Self::deserialize(deserializer)?;
        Ok(Self { spec_bytes: ledger.count_spec_bytes(), ..ledger })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskCounts {
    pub queued: u64,
    pub placed: u64,
    pub running: u64,
    pub succeeded: u64,
    pub failed: u64,
}

impl Ledger {
    pub(crate) fn recall(&self, key: RequestKey) -> Option<Outcome> {
        self.keys.recall(key)
    }

    pub(crate) fn job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(|job| &**job)
    }

    pub(crate) fn job_named(&self, name: &str) -> Option<&Job> {
        self.job(*self.job_ids.get(name)?)
    }

    pub(crate) fn host(&self, id: HostId) -> &Host {
        &self.hosts[id.0 as usize]
    }

    pub(crate) fn host_named(&self, name: &str) -> Option<&Host> {
        Some(self.host(*self.host_ids.get(name)?))
            .filter(|host| host.standing != Standing::Forgotten)
    }

    pub(crate) fn host_slots(&self) -> u32 {
        self.hosts.len() as u32
    }

    pub(crate) fn task(&self, task: TaskRef) -> Option<&Task> {
        self.hosts.get(task.host.0 as usize)?.tasks.get(&task.task).map(|task| &**task)
    }

    pub(crate) fn tasks_of<'a>(
        &'a self,
        job: &'a Job,
    ) -> impl Iterator<Item = (&'a Task, &'a Host)> {
        job.live.iter().map(|(task, host)| {
            let host = self.host(*host);
            (&*host.tasks[task], host)
        })
    }
}

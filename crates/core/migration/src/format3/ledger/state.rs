use std::sync::Arc;

use crate::format3::model::{HostName, JobId, JobName, Version};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format3::ledger::{
    Access, Event, EventRef, Host, HostId, Job, Outcome, Programs, RequestKey, Stamp, Standing,
    Steady, Task, TaskRef, added::Added, events::EventLog, history::History, keys::Keys,
    records::Records, volumes::Volumes,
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
    #[serde(default)]
    pub(crate) profiled: OrdMap<Vec<String>, OrdSet<JobId>>,
    pub(crate) waiting: OrdSet<JobId>,
    pub(crate) ended: Vector<(Steady, JobId)>,
    pub(crate) hosts: Vector<Arc<Host>>,
    pub(crate) host_ids: OrdMap<HostName, HostId>,
    pub(crate) assignment_order: OrdSet<(u64, HostId)>,
    pub(crate) history: History,
    pub(crate) events: EventLog,
    pub(crate) keys: Keys,
    pub(crate) access: Access,
    #[serde(default)]
    pub(crate) erased_at: u64,
    #[serde(default)]
    pub(crate) records: Records,
    #[serde(default)]
    pub(crate) volumes: Volumes,
    #[serde(default)]
    pub(crate) first_ids: OrdMap<JobName, JobId>,
    #[serde(default)]
    pub(crate) programs: Programs,
    #[serde(skip)]
    pub(crate) spec_bytes: u64,
    #[serde(skip)]
    pub(crate) added: Added,
    #[serde(skip)]
    pub(crate) replays_format_2: bool,
}
#[derive(Clone, Debug)]
pub(crate) struct Format2(pub Ledger);

impl Serialize for Format2 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Ledger::serialize(&self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Format2 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ledger = Ledger::deserialize(deserializer)?;
        Ok(Self(Ledger { spec_bytes: ledger.count_spec_bytes(), ..ledger }))
    }
}

impl Serialize for Ledger {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (Format2(self.clone()), &self.added).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Ledger {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (Format2(ledger), added) = Deserialize::deserialize(deserializer)?;
        Ok(Self { added, ..ledger })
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
    pub fn recall(&self, key: RequestKey) -> Option<Outcome> {
        self.keys.recall(key)
    }
    pub fn job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(|job| &**job)
    }
    pub fn job_named(&self, name: &str) -> Option<&Job> {
        self.job(*self.job_ids.get(name)?)
    }
    pub fn host(&self, id: HostId) -> &Host {
        &self.hosts[id.0 as usize]
    }
    pub fn host_named(&self, name: &str) -> Option<&Host> {
        Some(self.host(*self.host_ids.get(name)?))
            .filter(|host| host.standing != Standing::Forgotten)
    }
    pub fn host_slots(&self) -> u32 {
        self.hosts.len() as u32
    }
    pub fn hosts_after<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Host> {
        let range = (std::ops::Bound::Excluded(name), std::ops::Bound::Unbounded);
        let hosts = self.host_ids.range::<_, str>(range).map(|(_, id)| self.host(*id));
        hosts.filter(|host| host.standing != Standing::Forgotten)
    }
    pub fn task(&self, task: TaskRef) -> Option<&Task> {
        self.hosts.get(task.host.0 as usize)?.tasks.get(&task.task).map(|task| &**task)
    }
    pub fn tasks_of<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = (&'a Task, &'a Host)> {
        job.live.iter().map(|(task, host)| {
            let host = self.host(*host);
            (&*host.tasks[task], host)
        })
    }
    pub fn events_from(
        &self,
        first: u64,
        wanted: impl Fn(&EventRef) -> bool + Copy,
    ) -> impl DoubleEndedIterator<Item = Event> {
        let numbers = &self.added.event_numbers;
        let wanted = move |event: &EventRef| {
            wanted(&EventRef { sequence: numbers.sequence(event.sequence), ..*event })
        };
        let events = self.events.read(numbers.position(first), wanted);
        events.map(|event| Event { sequence: numbers.sequence(event.sequence), ..event })
    }
}

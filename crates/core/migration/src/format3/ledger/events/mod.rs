mod bystanders;
mod log;
mod numbering;

pub(crate) use bystanders::Bystanders;
pub(crate) use numbering::Numbering;
use std::sync::Arc;

use crate::format3::model::{HostName, JobName, Resources, TaskId, UnixMillis};
use serde::{Deserialize, Serialize};

pub(crate) use self::log::EventLog;
const MAX_REASON_BYTES: usize = 2000;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event<Job = JobName, Host = HostName, Text = Arc<str>> {
    pub sequence: u64,
    pub index: u64,
    pub time: UnixMillis,
    pub kind: EventKind,
    pub job: Option<Job>,
    pub task: Option<TaskId>,
    pub host: Option<Host>,
    pub amount: Option<Resources>,
    pub reason: Option<Text>,
    pub by: Option<Text>,
}
pub type EventRef<'a> = Event<&'a str, &'a str, &'a str>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EventKind {
    Budget,
    Reserved,
    Resized,
    Released,
    Submitted,
    Refused,
    RolledOut,
    RolloutFailed,
    Sized,
    Blocked,
    RunStarted,
    JobStopped,
    Stopping,
    Evicted,
    TaskFailed,
    Declined,
    Unhealthy,
    Throttled,
    Restored,
    NotBatch,
    Harm,
    BadSpans,
    HostJoined,
    HostLost,
    HostReturned,
    HostDraining,
    HostUndrained,
    HostForgotten,
    Protected,
    Volume,
    Shaping,
    LoadTested,
    Access,
}

impl Event {
    pub(crate) fn new(kind: EventKind) -> Self {
        Self {
            sequence: 0,
            index: 0,
            time: UnixMillis(0),
            kind,
            job: None,
            task: None,
            host: None,
            amount: None,
            reason: None,
            by: None,
        }
    }

    fn borrowed(&self) -> EventRef<'_> {
        let Self { sequence, index, time, kind, task, amount, .. } = *self;
        let job = self.job.as_ref().map(JobName::as_str);
        let host = self.host.as_ref().map(HostName::as_str);
        Event {
            sequence,
            index,
            time,
            kind,
            job,
            task,
            host,
            amount,
            reason: self.reason.as_deref(),
            by: self.by.as_deref(),
        }
    }

    pub(crate) fn job(self, job: &JobName) -> Self {
        Self { job: Some(job.clone()), ..self }
    }

    pub(crate) fn host(self, host: &HostName) -> Self {
        Self { host: Some(host.clone()), ..self }
    }

    pub(crate) fn amount(self, amount: Resources) -> Self {
        Self { amount: Some(amount), ..self }
    }

    pub(crate) fn because<'a>(self, reason: impl Into<Option<&'a str>>) -> Self {
        Self { reason: reason.into().map(|text| bounded(text).into()), ..self }
    }
}

pub(crate) fn bounded(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_REASON_BYTES)]
}

//! The record of decisions, in log order.

mod log;

use std::sync::Arc;

use crate::format1::model::{HostName, JobName, Resources, TaskId, UnixMillis};
use serde::{Deserialize, Serialize};

pub(crate) use self::log::EventLog;
const MAX_REASON_BYTES: usize = 2000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub sequence: u64,
    pub index: u64,
    pub time: UnixMillis,
    pub kind: EventKind,
    pub job: Option<JobName>,
    pub task: Option<TaskId>,
    pub host: Option<HostName>,
    pub amount: Option<Resources>,
    pub reason: Option<Arc<str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

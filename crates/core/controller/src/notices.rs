//! Telling the servers of decisions, without flooding the log.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono};
use tailbound_wire::{Notice, NoticeKind};

/// Notices of different topics do not hold each other back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Floor,
    FloorLifted,
    Frozen,
    Lock,
    Capped,
    Restored,
    NotBatch,
    Harm,
    BadSpans,
}

impl Topic {
    /// The least time between two of its notices about one job. Every host of a fleet has hiccups.
    fn quiet(self) -> Duration {
        Duration::from_secs(match self {
            Self::Frozen | Self::Capped => 300,
            Self::Harm => 60,
            _ => 20,
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Notices {
    last: BTreeMap<(Topic, Option<JobId>), Mono>,
    due: Vec<Notice>,
}

impl Notices {
    /// Queues a notice unless one like it went out lately, and says whether it did.
    pub fn post(
        &mut self,
        now: Mono,
        (topic, job): (Topic, Option<JobId>),
        kind: NoticeKind,
        evidence: impl FnOnce() -> String,
    ) -> bool {
        let fresh = self.last.get(&(topic, job)).is_none_or(|at| now.since(*at) >= topic.quiet());
        if fresh {
            self.last.retain(|(topic, _), at| now.since(*at) < topic.quiet());
            self.last.insert((topic, job), now);
            self.due.push(Notice { kind, job, evidence: evidence() });
        }
        fresh
    }

    pub fn take(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.due)
    }
}

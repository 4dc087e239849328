//! Putting decisions into words for `tailbound why`, without flooding the log.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono, Resource};
use tailbound_wire::{Notice, NoticeKind};

use crate::{
    cap::{Basis, Cap},
    service::{Service, View},
};

/// Notices of different topics do not hold each other back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Floor,
    FloorLifted,
    Frozen,
    Hiccup,
    Capped,
    Restored,
    NotBatch,
    Harm,
    BadSpans,
}

impl Topic {
    /// The least time between two of its notices about one job. Every host of a fleet has hiccups.
    fn quiet(self) -> Duration {
        Duration::from_secs(if self == Self::Hiccup { 300 } else { 20 })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Notices {
    last: BTreeMap<(Topic, Option<JobId>), Mono>,
    due: Vec<Notice>,
}

impl Notices {
    /// Queues a notice unless one like it went out lately, and says whether it did.
    pub fn post(&mut self, now: Mono, topic: Topic, notice: Notice) -> bool {
        self.last.retain(|(topic, _), at| now.since(*at) < topic.quiet());
        let fresh = !self.last.contains_key(&(topic, notice.job));
        if fresh {
            self.last.insert((topic, notice.job), now);
            self.due.push(notice);
        }
        fresh
    }

    pub fn take(&mut self) -> Vec<Notice> {
        std::mem::take(&mut self.due)
    }
}

pub(crate) fn notice(kind: NoticeKind, job: Option<JobId>, evidence: String) -> Notice {
    Notice { kind, job, evidence }
}

/// Such as "checkout's tail was at 340% of its target (p99 under 25 ms; 96 of 2400 requests missed
/// it in the handler)".
pub(crate) fn describe(service: &Service, view: &View) -> String {
    let targets: Vec<String> = service.spec.targets.iter().map(ToString::to_string).collect();
    let mut text = format!(
        "{}'s tail was at {} of its target ({}; {} of {} requests missed it in the handler",
        service.spec.name,
        percent(view.tail),
        targets.join(" and "),
        view.missed,
        view.requests
    );
    if view.late_at_port > view.missed {
        text += &format!(", and {} between arrival and reply", view.late_at_port);
    }
    let waits = view.waits;
    for (wait, place) in [
        (waits.socket, "in its sockets"),
        (waits.run_queue, "for a CPU"),
        (waits.link, "for the link"),
    ] {
        if wait >= Duration::from_millis(1) {
            text += &format!("; outside it they waited {} ms {place}", wait.as_millis());
        }
    }
    text + ")"
}

pub(crate) fn percent(share: f64) -> String {
    format!("{:.*}%", usize::from(share < 0.1), share * 100.0)
}

/// Such as "31.2 MB/s of disk (3.1% of its unthrottled use)".
pub(crate) fn allowance(cap: &Cap) -> String {
    let rate = amount(cap.resource, cap.level() * cap.full);
    match cap.basis {
        Basis::Own => format!("{rate} ({} of its unthrottled use)", percent(cap.level())),
        Basis::Borrowed | Basis::Assumed => rate,
    }
}

/// A rate of use of `resource`, with its unit.
pub(crate) fn amount(resource: Resource, rate: f64) -> String {
    match resource {
        Resource::Cpu | Resource::Cache => format!("{rate:.2} cores"),
        Resource::Disk => format!("{:.1} MB/s of disk", rate / 1e6),
        Resource::Network => format!("{:.1} Mbit/s of network", rate * 8.0 / 1e6),
    }
}

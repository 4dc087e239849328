//! Notes, as measurements arrive, which hosts may be sick. Nothing has to look at the others.

use std::{ops::Bound, time::Duration};

use tailbound_model::{HostName, Mono, TaskId};
use tailbound_wire::{BudgetState, CallReport, Digest, Reach};

use crate::measured::HostView;

/// A gap of this length between a host's measurements has cost it its endpoints.
const OUTAGE: Duration = Duration::from_secs(4);
/// A digest that is this much older than another host's has waited in a queue.
const QUEUED: Duration = Duration::from_secs(2);
/// An agent that has skipped this many seconds' digests was paused.
const PAUSE: f64 = 1.5;
/// Far more than two clocks drift apart.
const DRIFT: f64 = 0.01;
/// A host flaps if the last two outages ended within the first time, or the last three within the second.
const FLAPPING: [Duration; 2] = [Duration::from_secs(45), Duration::from_secs(180)];
/// Flapping is a present symptom for this long after an outage, and so is a caller's complaint.
const PRESENT: Duration = Duration::from_secs(10);

/// The times at which a host was cut off, and kept running.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outages {
    /// When its agent would have started, in seconds, had it made a digest in every second since. A pause
    /// makes that later. A cut does not, since the agent goes on measuring.
    origin: f64,
    /// When the latest ended, newest first.
    ended: [Option<Mono>; 3],
    /// Whether only queued digests have come since the latest. Relays drop some of those, and a gap
    /// among the rest is no new outage.
    is_catching_up: bool,
}

impl Outages {
    /// What follows `before`, given a digest that was measured no earlier than `not_before`.
    /// `newest` is the latest such time of any host.
    pub(crate) fn after(
        before: Option<&HostView>,
        digest: &Digest,
        not_before: Mono,
        newest: Mono,
    ) -> Self {
        let origin = not_before.since(Mono(0)).as_secs_f64() - f64::from(digest.number);
        let Some(before) = before else { return Self { origin, ..Self::default() } };
        let (mut next, gap) = (before.outages, not_before.since(before.not_before));
        // The tasks of an agent that was paused or restarted were reachable meanwhile.
        if digest.incarnation != before.digest.incarnation || origin > next.origin + PAUSE {
            return Self { origin, ..next };
        }
        if gap >= OUTAGE {
            if !next.is_catching_up {
                next.ended.rotate_right(1);
            }
            (next.ended[0], next.is_catching_up) = (Some(not_before), true);
        }
        next.is_catching_up &= newest.since(not_before) >= QUEUED;
        // Digests that it made while cut off are dated too early.
        Self { origin: origin.max(next.origin - DRIFT * gap.as_secs_f64()), ..next }
    }

    /// How many outages in how long a time show that it flaps, if they do.
    pub(super) fn flapping(&self, now: Mono) -> Option<(usize, Duration)> {
        let latest = self.ended[0].filter(|at| now.since(*at) <= PRESENT)?;
        let is_within = |it: &(usize, Duration)| {
            self.ended[it.0 - 1].is_some_and(|at| latest.since(at) <= it.1)
        };
        (2..).zip(FLAPPING).find(is_within)
    }

    /// Whether the latest `count` all ended too long after `moment` to be due to trouble that ended then.
    pub(super) fn are_clear_of(&self, count: usize, moment: Mono) -> bool {
        self.ended[count - 1].is_some_and(|first| first.since(moment) > PRESENT)
    }

    /// Whether an outage of each ended at about the same time, among the latest `count` of these.
    pub(super) fn coincide(&self, count: usize, other: &Self) -> bool {
        let is_near = |a: Mono, b: Mono| a.since(b).max(b.since(a)) <= PRESENT;
        self.ended[..count]
            .iter()
            .flatten()
            .any(|ours| other.ended.iter().flatten().any(|it| is_near(*ours, *it)))
    }
}

/// The hosts whose latest digest, or whose callers, show trouble. Cloning it is O(1).
#[derive(Clone, Debug, Default)]
pub(crate) struct Suspects {
    hosts: imbl::OrdSet<HostName>,
    /// When a caller last complained of each replica.
    complaints: imbl::HashMap<TaskId, Mono>,
}

impl Suspects {
    pub(crate) fn observe(&mut self, view: &HostView) {
        let (digest, now) = (&view.digest, view.not_before);
        let has_complaint =
            |task| self.complaints.get(task).is_some_and(|at| now.since(*at) <= PRESENT);
        let is_suspect = view.outages.flapping(now).is_some()
            || digest.delivery.is_some_and(|it| it.lossy > 0)
            || digest
                .residents
                .iter()
                .any(|it| it.budget.state == BudgetState::Breached || has_complaint(&it.task));
        match (self.hosts.contains(&digest.host), is_suspect) {
            (false, true) => _ = self.hosts.insert(digest.host.clone()),
            (true, false) => _ = self.hosts.remove(&digest.host),
            _ => {}
        }
    }

    pub(crate) fn observe_calls(&mut self, report: &CallReport, at: Mono) {
        let troubled = report
            .replicas
            .iter()
            .filter(|(_, it)| it.named.iter().any(|it| it.reach != Reach::Reached));
        self.complaints.extend(troubled.map(|(task, _)| (*task, at)));
    }

    pub(crate) fn prune(&mut self, now: Mono, is_known: impl Fn(&HostName) -> bool) {
        self.complaints.retain(|_, at| now.since(*at) <= PRESENT);
        self.hosts = self.hosts.iter().filter(|it| is_known(it)).cloned().collect();
    }

    /// Each of them once, beginning after `last`.
    pub(super) fn after<'a>(
        &'a self,
        last: Option<&'a HostName>,
    ) -> impl Iterator<Item = &'a HostName> {
        let later = self.hosts.range::<_, HostName>((
            last.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        ));
        later.chain(self.hosts.iter().take_while(move |it| Some(*it) <= last))
    }
}

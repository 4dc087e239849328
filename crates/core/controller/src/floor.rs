//! When the floor is in force, and how one job is held to it.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::{Mono, Resource, WINDOW};

use crate::{Use, pacer::Pacer};

/// The share of its unthrottled use that a job keeps: far enough under half that any one second,
/// with its whole number of runs, is at most half.
pub(crate) const SHARE: f64 = 0.44;

/// The share of its unthrottled CPU time at which the kernel stops a job that nobody paces.
const BACKSTOP_SHARE: f64 = 0.48;
/// In cores. The kernel cannot keep to a smaller quota.
const LEAST_BACKSTOP: f64 = 0.004;

/// Covers two whole seconds, however they are aligned.
const MIN_HOLD: Duration = Duration::from_secs(3);

/// A host that has been blind holds the floor until it has seen this many good windows in a row.
const GOOD_WINDOWS: u32 = 2;

/// What progress is measured by, besides running time.
const METERED: [Resource; 3] = [Resource::Cpu, Resource::Disk, Resource::Network];
/// Less than this is not metered: for CPU, it cannot be told from the cost of freezing and thawing.
const LEAST_METERED: Use = Use { cpu: 0.002, ..Use::NOTABLE };
const MAX_DEBT: f64 = 2.0;

/// A job's unthrottled use is the least of its means over these numbers of ticks, so that it is
/// halved by any reasonable account of how fast it was.
const BASELINES: [usize; 3] = [20, 30, 50];
/// The ticks that a newcomer runs under the floor before its unthrottled use is taken as known.
const KNOWN_AFTER: usize = 5;

#[derive(Debug, Default)]
pub(crate) struct Floor {
    until: Mono,
    good_windows_owed: u32,
}

impl Floor {
    pub fn trigger(&mut self, now: Mono) {
        self.until = self.until.max(now + MIN_HOLD);
    }

    /// Holds it after a restart or a pause, in which a breach may have gone unseen.
    pub fn hold_until_good(&mut self) {
        self.good_windows_owed = GOOD_WINDOWS;
    }

    /// Takes the verdict on a whole window, over all guaranteed tasks.
    pub fn close_window(&mut self, now: Mono, bad: bool) {
        if bad && self.is_on(now) {
            self.until = self.until.max(now + WINDOW + WINDOW / 4);
        }
        if self.good_windows_owed > 0 {
            self.good_windows_owed = if bad { GOOD_WINDOWS } else { self.good_windows_owed - 1 };
        }
    }

    pub fn is_on(&self, now: Mono) -> bool {
        now < self.until || self.good_windows_owed > 0
    }
}

/// Holds one job's running time, and its use of each resource, to [`SHARE`].
#[derive(Debug, Default)]
pub(crate) struct Halver {
    /// Its use in the latest ticks in which it ran, newest first.
    history: VecDeque<Use>,
    /// While the floor is on: the pacers of running time and of each metered resource.
    pacers: Option<(Pacer, [Pacer; 3])>,
}

impl Halver {
    pub fn is_on(&self) -> bool {
        self.pacers.is_some()
    }

    pub fn set(&mut self, on: bool) {
        if on != self.is_on() {
            self.pacers = on.then(Default::default);
        }
    }

    /// Takes a tick of which the job ran for the share `ran`, and returns what it cost the job, in
    /// seconds of its allowance.
    pub fn observe(&mut self, seconds: f64, ran: f64, used: Use) -> f64 {
        // Under the floor a job runs in bursts, which overstate its use.
        if ran > 0.0 && (!self.is_on() || self.history.len() < KNOWN_AFTER) {
            self.history.truncate(BASELINES[2] - 1);
            self.history.push_front(used.map(|rate| rate / ran));
        }
        let Some(mut pacers) = self.pacers else { return 0.0 };
        let baseline = self.baseline();
        let mut cost = pacers.0.charge(ran, SHARE, seconds, MAX_DEBT);
        for (pacer, resource) in pacers.1.iter_mut().zip(METERED) {
            if baseline.of(resource) >= LEAST_METERED.of(resource) {
                let allowed = baseline.of(resource) * SHARE;
                cost = cost.max(pacer.charge(used.of(resource), allowed, seconds, MAX_DEBT));
            }
        }
        self.pacers = Some(pacers);
        cost
    }

    pub fn is_in_debt(&self) -> bool {
        let pacers = self.pacers.iter().flat_map(|(time, metered)| metered.iter().chain([time]));
        pacers.into_iter().any(|pacer| pacer.debt() > 0.0)
    }

    /// While the floor is on, the cores that halve the job by themselves. Whatever a job is bound
    /// by, it needs CPU time in proportion to its progress.
    pub fn backstop(&self) -> Option<f64> {
        let is_known = self.is_on() && self.history.len() >= KNOWN_AFTER;
        let before = self.baseline();
        // A job that was idle has no speed to halve, and may be about to start its work.
        let worked = before.cpu >= LEAST_METERED.cpu
            || before.disk >= LEAST_METERED.disk
            || before.network >= LEAST_METERED.network;
        (is_known && worked).then(|| (before.cpu * BACKSTOP_SHARE).max(LEAST_BACKSTOP))
    }

    fn baseline(&self) -> Use {
        let means = BASELINES.map(|ticks| self.mean(ticks)).into_iter();
        means.reduce(|least, mean| least.zip(mean, f64::min)).unwrap_or_default()
    }

    fn mean(&self, ticks: usize) -> Use {
        let count = self.history.len().clamp(1, ticks) as f64;
        let add = |sum: Use, used: &Use| sum.zip(*used, |sum, used| sum + used / count);
        self.history.iter().take(ticks).fold(Use::default(), add)
    }
}

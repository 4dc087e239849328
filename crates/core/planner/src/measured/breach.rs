//! Remembers what a replica's present breach consists of, and how little traffic it has needed.
//!
//! The latest window's requests do not say. A backlog drains faster than it came, and a broken
//! service draws retries.

use tailbound_wire::{Resident, Work};

/// A replica is breaching when this many of its last so many windows were over a target.
pub(super) const BAD_WINDOWS: u32 = 5;
pub(super) const JUDGED_WINDOWS: u32 = 8;
/// The median of this many windows is not that of one in which the traffic had only begun.
const LEAST_TELLING: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Breach {
    /// The requests of the latest windows, newest first.
    requests: [Option<u32>; JUDGED_WINDOWS as usize],
    /// Bit `n` is set if window `n` was bad when it was counted. Spans that came later were not.
    counted_bad: u8,
    /// The lowest rate at which it has stayed over target, since it last did not.
    pub(crate) least_rate: Option<u32>,
    pub(crate) outcomes: Outcomes,
}

/// Requests a second over the last few windows, by what became of them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outcomes {
    pub(crate) good: f32,
    pub(crate) late: f32,
    pub(crate) failed: f32,
}

impl Outcomes {
    fn add(&mut self, work: Work) {
        let follow = |mean: &mut f32, latest: u32| *mean += (latest as f32 - *mean) / 3.0;
        follow(&mut self.good, work.requests.saturating_sub(work.missed));
        follow(&mut self.late, work.missed.saturating_sub(work.failed));
        follow(&mut self.failed, work.failed);
    }

    pub(crate) fn failed_share(&self) -> f32 {
        self.failed / (self.good + self.late + self.failed).max(f32::MIN_POSITIVE)
    }
}

impl Breach {
    pub(super) fn add(&mut self, window: &Resident) {
        window.work.into_iter().for_each(|work| self.outcomes.add(work));
        self.requests.rotate_right(1);
        self.requests[0] = Some(window.requests);
        self.counted_bad = self.counted_bad << 1 | (window.bad_windows & 1) as u8;
        let bad = window.bad_windows & ((1 << JUDGED_WINDOWS) - 1);
        let is_breaching = bad.count_ones() >= BAD_WINDOWS;
        if !is_breaching && !window.recurring.is_some_and(|misses| misses.sure) {
            self.least_rate = None;
            return;
        }
        let latest = (0..).zip(self.requests).filter_map(|(back, it)| Some((back, it?)));
        let telling = latest.filter(|&(back, requests)| {
            if is_breaching || self.counted_bad.count_ones() as usize >= LEAST_TELLING {
                self.counted_bad >> back & 1 == 1
            } else {
                // Stalls, and misses that are sure only when pooled, may leave no window bad.
                back < BAD_WINDOWS && requests > 0
            }
        });
        let mut rates: Vec<u32> = telling.map(|(_, requests)| requests).collect();
        rates.sort_unstable();
        let median = (rates.len() >= LEAST_TELLING).then(|| rates[(rates.len() - 1) / 2]);
        self.least_rate = median.into_iter().chain(self.least_rate).min();
    }
}

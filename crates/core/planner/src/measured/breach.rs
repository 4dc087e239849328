//! Remembers what a replica's present breach consists of, and how little traffic it has needed.
//!
//! The latest window's requests do not say. A backlog drains faster than it came, and a broken
//! service draws retries.

use tailbound_wire::{BudgetState, Resident, Work};

/// The windows whose rates are kept.
pub(crate) const KEPT_WINDOWS: usize = 8;
/// The median of this many windows is not that of one in which the traffic had only begun.
const LEAST_TELLING: usize = 3;
/// So many good windows in a row show that a replica can hold where it is, and so few end a breach.
const HELD_WINDOWS: u8 = 30;
pub(super) const RECOVERED_WINDOWS: u8 = 4;
/// Fewer runs of bad windows than this in one breach may be chance.
const LEAST_FITS: u8 = 4;
/// A surge halves in about 30 windows, since a higher one leaves a longer backlog.
const SURGE_FADE: f32 = 0.977;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Breach {
    /// The highest rate since it last had a run of good windows, fading.
    pub(crate) surge: f32,
    /// The windows for which it has been in breach without recovering.
    pub(crate) lasted: u8,
    /// The windows for which it has been in breach or at risk, and the runs of bad ones that were a breach.
    troubled: u8,
    fits: u8,
    /// The good windows with traffic since the last bad one, and whether there were ever enough.
    good: u8,
    pub(crate) has_held: bool,
    /// The highest rate that it has served through a run of good windows.
    pub(crate) held_rate: f32,
    /// The requests of the latest windows, newest first, and whether each was bad when it was counted.
    windows: [(u32, bool); KEPT_WINDOWS],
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
    /// Whether some of the latest windows were bad, but not most: stalls, and no lasting slowness.
    pub(crate) fn is_fitful(&self) -> bool {
        (1..=KEPT_WINDOWS / 2).contains(&self.windows.iter().filter(|(_, bad)| *bad).count())
    }

    /// The mean requests of up to so many of the latest windows.
    pub(crate) fn rate_over(&self, windows: usize) -> f32 {
        let latest = &self.windows[..windows.clamp(1, KEPT_WINDOWS)];
        latest.iter().map(|(requests, _)| *requests as f32).sum::<f32>() / latest.len() as f32
    }

    /// The windows for which stalls that keep coming have put it in breach.
    pub(crate) fn fitful_for(&self) -> u8 {
        if self.fits >= LEAST_FITS { self.troubled } else { 0 }
    }

    pub(super) fn add(&mut self, window: &Resident) {
        window.work.into_iter().for_each(|work| self.outcomes.add(work));
        self.windows.rotate_right(1);
        self.windows[0] = (window.requests, window.budget.bad_for > 0);
        let is_over = window.totals.is_none_or(|it| it.clean_seconds >= RECOVERED_WINDOWS.into());
        self.surge = self.rate_over(3).max(if is_over { 0.0 } else { SURGE_FADE * self.surge });
        let budget = window.budget;
        let is_ill = budget.state == BudgetState::Breached && budget.good_for < RECOVERED_WINDOWS;
        self.lasted = if is_ill { self.lasted.saturating_add(1) } else { 0 };
        (self.troubled, self.fits) = match budget.state {
            // Between two stalls it may be only at risk.
            BudgetState::Breached | BudgetState::AtRisk if budget.good_for < HELD_WINDOWS / 2 => {
                let is_new = is_ill && self.windows[0].1 && !self.windows[1].1;
                (self.troubled.saturating_add(1), self.fits.saturating_add(is_new.into()))
            }
            _ => (0, 0),
        };
        self.good = self.good.saturating_add((window.requests > 0).into()).min(budget.good_for);
        self.has_held |= self.good >= HELD_WINDOWS;
        if usize::from(self.good) >= 2 * KEPT_WINDOWS {
            let requests: f32 = self.windows.iter().map(|(requests, _)| *requests as f32).sum();
            self.held_rate = self.held_rate.max(requests / KEPT_WINDOWS as f32);
        }
        if budget.state != BudgetState::Breached {
            self.least_rate = None;
            return;
        }
        let mut telling: Vec<_> = self.windows.iter().filter(|(_, bad)| *bad).collect();
        if telling.is_empty() {
            // Misses that are sure only when pooled may leave no window bad.
            let latest = self.windows.iter().take(KEPT_WINDOWS / 2 + 1);
            telling = latest.filter(|(requests, _)| *requests > 0).collect();
        }
        let mut rates: Vec<u32> = telling.iter().map(|(requests, _)| *requests).collect();
        rates.sort_unstable();
        let median = (rates.len() >= LEAST_TELLING).then(|| rates[(rates.len() - 1) / 2]);
        self.least_rate = median.into_iter().chain(self.least_rate).min();
    }
}

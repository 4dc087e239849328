//! Remembers a replica's bad windows until good ones under traffic have made up for them.
//!
//! A host counts a window without requests as good. If requests come in bursts, or clients leave a
//! replica out after errors, its error budget recovers although no request has gone well.

use tailbound_model::Promise;
use tailbound_wire::{Doubt, ErrorBudget, Resident, Tail};

use super::breach::{KEPT_WINDOWS, RECOVERED_WINDOWS};

/// So many requests without a success, or runs of bad windows without a good one, are no cold start.
const PAST_COLD: u8 = 5;
/// Nor is a single run of so many bad windows, after the warm-up.
const LONG_SPELL: u8 = 15;
/// So many good requests in a row make up for one bad window.
const AMENDS: u32 = 8;
/// A good run is no luck if so many of its requests would have missed at the earlier rate. Chance gives
/// such a run less than once in 100,000 tries.
const BEYOND_LUCK: f32 = 12.0;
/// A tally is halved when it has so many windows with requests, so that the past fades.
const TALLIED_WINDOWS: u8 = 200;
/// The shares that two equal replicas miss may differ by this factor, if their requests are few.
const SCATTER: f32 = 4.0;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lapses {
    /// The runs of windows with too many misses, since it last recovered under traffic.
    spells: u8,
    /// The latest of them, with no good window under traffic between or since.
    unbroken: u8,
    /// The requests of all those windows.
    requests: u32,
    /// Whether most of its recent requests had missed, at the latest of them.
    missed_most: bool,
    /// The good windows with requests since then.
    good: u8,
    /// Whether any of its answers was a success, or may have been.
    may_work: bool,
    /// The `good_for` of the digest before.
    good_for: Option<u8>,
    /// Its requests after its warm-up.
    life: Tally,
    /// The same, from a bad window on until a good run that is no luck.
    tally: Tally,
    /// The share of the `tally` that had missed, at the latest bad window.
    missed_share: f32,
    /// Its requests since that window.
    run: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    requests: u32,
    /// Estimated from the share that missed, since a digest's exact counts skip most windows of a quiet service.
    missed: f32,
    windows: u8,
    bad_windows: u8,
    spells: u8,
}

impl Tally {
    fn add(&mut self, window: &Resident, has_missed: bool, is_new: bool) {
        self.requests = self.requests.saturating_add(window.requests);
        self.missed += window.budget.late_share * window.requests as f32;
        self.windows += u8::from(window.requests > 0 || has_missed);
        self.bad_windows += u8::from(has_missed);
        self.spells += u8::from(has_missed && (is_new || self.spells == 0));
        if self.windows >= TALLIED_WINDOWS {
            (self.requests, self.missed) = (self.requests / 2, self.missed / 2.0);
            for count in [&mut self.windows, &mut self.bad_windows, &mut self.spells] {
                *count /= 2;
            }
        }
    }

    fn share(&self) -> f32 {
        self.missed / self.requests.max(1) as f32
    }
}

impl Lapses {
    pub(super) fn add(&mut self, window: &Resident, has_succeeded: bool) {
        let ErrorBudget { good_for, bad_for, late_share, .. } = window.budget;
        let is_new =
            good_for < self.good_for.replace(good_for).unwrap_or(ErrorBudget::UNSPENT.good_for);
        self.may_work |= has_succeeded || window.doubt.is_some_and(Doubt::hides_errors);
        // A wait for a CPU makes a window bad with no request in it. And late spans or a gap in the
        // digests bring news of an earlier window, of which in the end only the tail tells.
        let has_missed = match window.tail {
            _ if bad_for > 0 => window.requests > 0 && late_share > 0.0,
            Tail::Measured { recent, .. } if is_new && recent > 1.0 => {
                late_share > 0.0 || usize::from(good_for) >= KEPT_WINDOWS
            }
            _ => false,
        };
        if has_missed {
            self.spells = self.spells.saturating_add(is_new.into()).max(1);
            self.unbroken = self.unbroken.saturating_add(is_new.into()).max(1);
            self.requests = self.requests.saturating_add(window.requests.max(1));
            (self.missed_most, self.good) = (late_share >= 0.5, 0);
        } else if window.requests > 0 {
            (self.good, self.unbroken) = (self.good.saturating_add(1), 0);
        }
        if self.good >= RECOVERED_WINDOWS || window.warming && self.may_work {
            (self.spells, self.requests) = (0, 0);
        } else if window.warming {
            self.spells = self.spells.min(1);
        }
        self.unbroken = self.unbroken.min(self.spells);
        self.count(window, has_missed, is_new);
    }

    fn count(&mut self, window: &Resident, has_missed: bool, is_new: bool) {
        self.life.add(window, has_missed, is_new);
        self.tally.add(window, has_missed, is_new);
        self.run = self.run.saturating_add(window.requests);
        if has_missed {
            (self.run, self.missed_share) = (0, self.tally.share());
        }
        let has_recovered =
            self.good >= RECOVERED_WINDOWS && self.run as f32 * self.missed_share >= BEYOND_LUCK;
        if window.warming || has_recovered || self.tally.bad_windows == 0 {
            self.tally = Tally::default();
        }
        if window.warming {
            self.life = Tally::default();
        }
    }

    /// Whether misses keep coming, whatever succeeds between them, and are too many for the promise.
    /// A digest does not say which target they missed, so the most lenient counts.
    pub(crate) fn exceed(&self, promise: &Promise) -> bool {
        let Tally { requests, missed, bad_windows, spells, .. } = self.tally;
        let convincing = promise.targets.first().map(|it| it.quantile.convincing(requests.into()));
        let too_many = convincing.unwrap_or(u64::MAX).min(u64::from(requests) / 2 + 1);
        let needed = if spells > 1 { PAST_COLD } else { LONG_SPELL };
        let was_a_cold_start = self.good >= RECOVERED_WINDOWS && self.run >= requests.div_ceil(2);
        !was_a_cold_start && bad_windows >= needed && missed >= too_many as f32
    }

    /// Whether too few requests have followed its misses to tell a mishap from a habit.
    pub(crate) fn are_fresh(&self) -> bool {
        self.run < AMENDS * u32::from(self.tally.bad_windows)
    }

    /// The share of its requests that it has missed, good runs included.
    pub(crate) fn share(&self) -> f32 {
        self.life.share()
    }

    /// A successor that misses a smaller share than this is no worse. It is 0 if this one keeps the promise.
    pub(crate) fn excuse(&self, promise: &Promise) -> f32 {
        let Tally { requests, missed, spells, .. } = self.life;
        let target = promise.targets.first();
        let is_over = target.is_some_and(|it| it.quantile.is_over(missed as u64, requests.into()));
        match self.exceed(promise) {
            true => f32::INFINITY,
            false if is_over && spells > 1 => SCATTER * self.share(),
            false => 0.0,
        }
    }

    /// Whether its requests speak against it, so that windows without any show nothing.
    pub(crate) fn are_outstanding(&self) -> bool {
        self.spells > self.good
    }

    /// Whether they have done so more than once. Once may be a cold start.
    pub(crate) fn recur(&self) -> bool {
        self.are_outstanding() && self.spells > 1
    }

    /// Whether the last that is known of it is that it does not serve. One late answer is too little for that.
    pub(crate) fn are_grave(&self) -> bool {
        self.unbroken > 0 && (!self.may_work || self.missed_most && self.requests > 1)
    }

    /// Whether that has been so for more than one burst of requests.
    pub(crate) fn persist(&self) -> bool {
        self.are_grave() && self.unbroken > 1
    }

    /// Whether it has been so for too long to wait for more.
    pub(crate) fn are_a_breach(&self) -> bool {
        let is_hopeless = !self.may_work && self.requests >= PAST_COLD.into();
        self.persist() && (is_hopeless || self.unbroken >= PAST_COLD)
    }

    /// Whether it has had requests, and none has succeeded.
    pub(crate) fn are_total(&self) -> bool {
        self.are_grave() && !self.may_work
    }

    /// What speaks against it, as a predicate.
    pub(crate) fn describe(&self) -> Option<&'static str> {
        (self.are_outstanding() || self.tally.spells >= PAST_COLD).then_some(
            match self.are_grave() {
                true if !self.may_work => "has had requests, and answered none with success",
                true => "failed most of its latest requests, or was late with them",
                false => "keeps missing its target when requests come",
            },
        )
    }
}

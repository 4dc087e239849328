//! Running means of one task's windows, at the level of traffic that it has now.

use tailbound_model::Quantile;
use tailbound_wire::{Doubt, Resident, Tail, Totals, Work};

use super::breach::Breach;

/// Means follow enough windows to hold this many requests, within the next two bounds.
const MEMORY_REQUESTS: f32 = 3000.0;
const MEMORY_WINDOWS: [f32; 2] = [10.0, 60.0];
/// Traffic is at a new level once it differs by this factor, beyond chance.
const NEW_LEVEL: f32 = 1.4;
/// Compilers and caches take this many windows of traffic to warm, or longer. Before that a request
/// may cost up to the next factor more than it will.
const WARM_WINDOWS: u32 = 30;
const COLDEST: f32 = 4.0;
/// After that it is still warming if its cost fell by this factor while its age doubled.
const STILL_FALLING: f32 = 1.1;
/// Two windows in a row without requests show its idle use, if that is under this many cores. The
/// CPU of its start-up would pass for a fixed cost, and make requests look free.
const MAX_IDLE_CORES: f32 = 0.05;
/// The windows over which the highest cost per request is forgotten.
const PEAK_MEMORY: f32 = 3600.0;
/// So many windows in a row begin or end a breach, whose windows are not mixed with others.
const TURN_WINDOWS: u8 = 3;
/// Replicas' rates are added up over this many windows, and their hosts' latest differ by up to the next.
const COMMON_WINDOWS: usize = 5;
const SKEW_WINDOWS: usize = tailbound_model::MAX_MEASUREMENT_AGE.as_secs() as usize;

/// Means over windows with requests.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Means {
    /// Requests a second.
    pub(crate) rate: f32,
    pub(crate) cores: f32,
    /// Seconds from arrival to answer.
    pub(crate) mean: f32,
    pub(crate) p50: f32,
    pub(crate) p90: f32,
    /// As a share of its target.
    pub(crate) tail: f32,
    /// Those of `rate` that failed, and those that failed or were late. They fade as `cores` does.
    pub(crate) failed: f32,
    pub(crate) missed: f32,
    /// The share of those windows in which too many requests were unknown, as when clients leave hung ones.
    pub(crate) unknown: f32,
    /// The cores that batch work used on its host.
    pub(crate) batch: f32,
    /// Bytes a second.
    sent: f32,
    /// The variance of a window's requests over their mean, which is 1 for random arrivals.
    dispersion: f32,
}

/// One task's use, after its warm-up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// Windows with requests.
    pub(crate) windows: u32,
    /// All windows from the first of those on.
    pub(crate) age: u32,
    /// The windows that went into the means.
    pub(crate) samples: u32,
    pub(crate) recent: Means,
    /// The least CPU seen while idle.
    pub(crate) idle: Option<f32>,
    /// Its worker processes, if each does its work on one thread.
    pub(crate) workers: Option<u16>,
    pub(crate) breach: Breach,
    pub(crate) totals: Totals,
    pub(crate) spikes: crate::placement::Spikes,
    /// The latest window's work, and the rate over the last two or three.
    last: Option<Work>,
    quick_rate: f32,
    /// The requests of each of the latest windows, the empty ones too, oldest first.
    counts: [u32; COMMON_WINDOWS + SKEW_WINDOWS],
    in_breach: bool,
    /// The highest CPU time per request at this level, once warmed to it.
    peak_cost: f32,
    /// That time when its age last doubled, and the factor by which it had then fallen, until it is warm.
    warming: Option<(f32, f32)>,
}

impl Usage {
    /// Windows that never came prove no requests, and keep earlier ones apart from other replicas' later ones.
    pub(crate) fn after_unseen(mut self, windows: u64) -> Self {
        let windows = windows.min(self.counts.len() as u64) as usize;
        self.counts[..windows].fill(0);
        self.counts.rotate_left(windows);
        self
    }

    pub(crate) fn after(mut self, window: &Resident, batch: f32) -> Self {
        // An older agent gives no totals, and only some of its windows.
        let work = window.work.filter(|_| !window.warming).unwrap_or_default();
        let [requests, failed, missed] = [work.requests, work.failed, work.missed].map(u64::from);
        let summed =
            || self.totals.then(Totals::of_second(requests, failed, missed, Quantile::P99));
        self.totals = window.totals.unwrap_or_else(summed);
        self.counts.rotate_left(1);
        self.counts[self.counts.len() - 1] = window.work.map_or(window.requests, |it| it.requests);
        if window.warming || window.tail == Tail::Unmeasured {
            return self;
        }
        self.windows = self.windows.saturating_add((window.requests > 0).into());
        self.age = self.age.saturating_add((self.windows > 0).into());
        self.breach.add(window);
        self.spikes.add(window);
        if window.requests > 0 {
            self.follow_warming();
        }
        let Some(work) = window.work else { return self };
        let last =
            self.last.replace(work).filter(|last| (last.requests == 0) == (work.requests == 0));
        if work.requests == 0 {
            let cores = last.map(|last| last.cpu.max(work.cpu).cores() as f32);
            let idle = cores.filter(|cores| *cores <= MAX_IDLE_CORES);
            self.idle = idle.into_iter().chain(self.idle).reduce(f32::min);
            return self;
        }
        let (rate, mean) = (work.requests as f32, self.recent.rate);
        self.quick_rate += (rate - self.quick_rate) / if self.samples == 0 { 1.0 } else { 2.0 };
        let (least, most) = (mean.min(self.quick_rate), mean.max(self.quick_rate));
        let turn = if self.in_breach { window.budget.good_for } else { window.budget.bad_for };
        self.in_breach ^= turn >= TURN_WINDOWS;
        if most > NEW_LEVEL * least + 3.0 * least.sqrt()
            || turn >= TURN_WINDOWS
            || self.windows == WARM_WINDOWS / 2
        {
            (self.samples, self.quick_rate, self.peak_cost) = (0, rate, 0.0);
        }
        let tail = if let Tail::Measured { recent, .. } = window.tail { recent } else { 0.0 };
        let step = last.map_or(0.0, |last| rate - last.requests as f32);
        let is_unknown = window.doubt == Some(Doubt::Unknown);
        self.add(work, (tail, batch, is_unknown), if self.samples == 0 { 0.0 } else { step });
        self
    }

    /// Each time that its age doubles, takes the next fall of its cost to be like the last.
    fn follow_warming(&mut self) {
        let (first, cost) = (WARM_WINDOWS / 2, self.recent.cores / self.recent.rate);
        if self.windows == first {
            self.warming = Some((cost, 1.0));
        } else if self.windows.is_multiple_of(first) && (self.windows / first).is_power_of_two() {
            let fall = self.warming.map(|(earlier, _)| (cost, earlier / cost));
            self.warming = fall.filter(|(_, fall)| *fall > STILL_FALLING);
        }
    }

    fn add(&mut self, work: Work, (tail, batch, is_unknown): (f32, f32, bool), step: f32) {
        let (means, [least, most], rate) = (&mut self.recent, MEMORY_WINDOWS, work.requests as f32);
        self.samples = self.samples.saturating_add(1);
        let memory = (MEMORY_REQUESTS / rate).clamp(least, most).min(self.samples as f32);
        let follow = |mean: &mut f32, latest: f32| *mean += (latest - *mean) / memory;
        follow(&mut means.rate, rate);
        follow(&mut means.cores, work.cpu.cores() as f32);
        follow(&mut means.failed, work.failed as f32);
        follow(&mut means.missed, work.missed as f32);
        follow(&mut means.unknown, is_unknown.into());
        follow(&mut means.mean, work.mean_span_us as f32 / 1e6);
        follow(&mut means.p50, work.p50_us as f32 / 1e6);
        follow(&mut means.p90, work.p90_us as f32 / 1e6);
        follow(&mut means.batch, batch);
        follow(&mut means.sent, work.sent_bytes as f32);
        follow(&mut means.dispersion, step * step / (2.0 * means.rate));
        // The host pools the tail over windows, some of which are of the level before.
        means.tail += (tail - means.tail) / (memory / 3.0).max(1.0);
        let cost = means.cores / means.rate;
        let faded = self.peak_cost + (cost - self.peak_cost) / PEAK_MEMORY;
        self.peak_cost =
            if self.samples < WARM_WINDOWS || self.cold() > 1.0 { cost } else { cost.max(faded) };
    }

    /// A rate that it served in some seconds that are the same for all replicas, so that these can be added.
    /// [`Means::rate`] cannot: it stands still once the traffic has gone to another replica.
    pub(crate) fn common_rate(&self) -> f32 {
        let sums = self.counts.windows(COMMON_WINDOWS).map(|it| it.iter().map(|n| *n as f32).sum());
        sums.fold(f32::INFINITY, f32::min) / COMMON_WINDOWS as f32
    }

    /// How many times cheaper its requests may yet get.
    pub(crate) fn cold(&self) -> f32 {
        let fall = self.warming.map_or(1.0, |(_, fall)| fall);
        (WARM_WINDOWS as f32 / self.windows as f32).max(fall).clamp(1.0, COLDEST)
    }

    /// Whether its requests come at random, and not at even intervals as from some load generators.
    pub(crate) fn arrives_at_random(&self) -> bool {
        self.samples >= MEMORY_WINDOWS[0] as u32 && self.recent.dispersion >= 0.3
    }

    /// The most cores that its present rate has lately taken.
    pub(crate) fn peak_cores(&self) -> f32 {
        self.peak_cost * self.recent.rate
    }

    /// The bytes that it sends for a request, if it has had any.
    pub(crate) fn reply_bytes(&self) -> Option<f32> {
        (self.samples > 0).then(|| self.recent.sent / self.recent.rate)
    }
}

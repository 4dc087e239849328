//! Learns what a task needs for a given request rate.
//!
//! A request costs more CPU in a trickle than under load: it wakes a cold core, and shares no export
//! or system call with others. So light traffic gives an upper bound, from which only a saving that
//! the measurements can account for is taken, and heavier traffic is remembered when it has passed.

use tailbound_wire::{Resident, Tail, Work};

use super::breach::Breach;

/// Means follow enough windows to hold this many requests, within the next two bounds.
const MEMORY_REQUESTS: f32 = 3000.0;
const MEMORY_WINDOWS: [f32; 2] = [15.0, 60.0];
/// From this share of a rate on, traffic tells what that rate takes. Below it, it is a trickle.
const TELLING_SHARE: f32 = 0.25;
/// A trickle must have this share of the rate, this many requests a window, and this many in all.
const TRICKLE_SHARE: f32 = 0.02;
const TRICKLE_RATE: f32 = 3.0;
const TRICKLE_REQUESTS: f32 = 50.0;
/// A task is idle once two windows without requests agree within this many cores, at no more than
/// the next. The CPU of its start-up would pass for a fixed cost, and make requests look free.
const IDLE_STEADY_WITHIN: f32 = 0.003;
const MAX_IDLE_CORES: f32 = 0.05;
/// The windows before a fit of CPU to requests is believed.
const FIT_WINDOWS: u32 = 8;
/// A request gets cheaper as the rate grows by up to this factor.
const FULL_SAVING_AT: f32 = 20.0;
/// It then saves this share of the CPU that lies outside its span, and at most the next of its cost.
const SAVED_OUTSIDE_SPAN: f32 = 2.0 / 3.0;
const MAX_SAVED_SHARE: f32 = 0.25;
/// A span that waits hides how much lies outside it. Such a request saves a wake-up's seconds.
const SAVED_WAKE_UP: f32 = 60e-6;
/// A sync wakes several times, and shares its flush with others: seconds, and the most as a share.
const SAVED_SYNC: f32 = 250e-6;
const MAX_SAVED_SYNC_SHARE: f32 = 0.4;
/// Caches and compilers have warmed to a level of traffic after this many windows of it.
pub(crate) const WARMED_WINDOWS: u32 = 40;
/// A breach is over after this many good windows.
const RECOVERED_WINDOWS: u32 = 2;
/// The windows over which the highest cost per request is forgotten, and the highest rate.
const PEAK_MEMORY: f32 = 3600.0;
const TOP_MEMORY: f32 = 86_400.0;

/// Means over windows with requests.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Means {
    /// Requests a second.
    pub(crate) rate: f32,
    pub(crate) cores: f32,
    /// Seconds of spans a second.
    spans: f32,
    /// Bytes a second.
    sent: f32,
    /// The share of windows in which requests went to the disk.
    syncing: f32,
    /// The least and the most CPU time that one more request adds, by a fit over the windows.
    slope: Option<[f32; 2]>,
    /// How many requests these rest on.
    requests: f32,
}

/// How CPU and requests vary from window to window.
#[derive(Clone, Copy, Debug, Default)]
struct Scatter {
    rate: f32,
    cores: f32,
    both: f32,
}

/// One task's use, after its warm-up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// Windows with requests.
    pub(crate) windows: u32,
    /// Those that went into the means.
    pub(crate) samples: u32,
    pub(crate) recent: Means,
    /// The latest means at nearly the highest rate.
    busiest: Means,
    top_rate: f32,
    /// The rate when it last doubled, and the windows since, with or without requests.
    level: f32,
    pub(crate) level_windows: u32,
    /// The highest CPU time per request at that level, once warmed.
    peak_cost: f32,
    /// Whether any of the means is from a window that was over target.
    overloaded: bool,
    scatter: Scatter,
    /// Whether most of its CPU was shown to rise and fall with its requests.
    follows_requests: bool,
    /// The least CPU seen while idle.
    idle_cores: Option<f32>,
    /// The CPU of the latest window without requests.
    quiet_cores: Option<f32>,
    pub(crate) breach: Breach,
}

impl Means {
    /// CPU seconds per request.
    fn cost(&self) -> f32 {
        self.cores / self.rate
    }

    /// The seconds that a request takes under load, if it takes `cost` in this trickle.
    fn under_load(&self, cost: f32) -> f32 {
        let span = self.spans / self.rate;
        if self.syncing > 0.5 {
            return cost - SAVED_SYNC.min(MAX_SAVED_SYNC_SHARE * cost);
        }
        if span > cost {
            return cost - SAVED_WAKE_UP.min(MAX_SAVED_SHARE * cost);
        }
        // Timers and exports cost the same at any rate, which the fit shows. It would also hide work
        // that is put off to a later window, so it is believed only in part.
        let cost = self.slope.map_or(cost, |[_, most]| most.max(span).max(cost / 2.0).min(cost));
        cost - (SAVED_OUTSIDE_SPAN * (cost - span)).min(MAX_SAVED_SHARE * cost)
    }
}

impl Scatter {
    /// The slope of CPU over requests, less and plus two standard errors.
    fn slope(&self, windows: f32) -> Option<[f32; 2]> {
        let slope = (self.rate > 0.0).then(|| self.both / self.rate)?;
        let unexplained = (self.cores - slope * self.both).max(0.0);
        let error = 2.0 * (unexplained / self.rate / (windows - 2.0)).sqrt();
        Some([slope - error, slope + error])
    }
}

impl Usage {
    pub(crate) fn after(mut self, window: &Resident) -> Self {
        self.level_windows = self.level_windows.saturating_add(1);
        self.top_rate -= self.top_rate / TOP_MEMORY;
        if window.warming || window.tail == Tail::Unmeasured {
            return self;
        }
        self.windows = self.windows.saturating_add((window.requests > 0).into());
        self.breach.add(window);
        if self.has_just_recovered(window) {
            let Self { windows, idle_cores, breach, .. } = self;
            self = Self { windows, idle_cores, breach, ..Self::default() };
        }
        match window.work {
            None => {}
            Some(Work { requests: 0, cpu, .. }) => self.add_quiet(cpu.cores() as f32),
            Some(work) => {
                self.add_busy(work, window.waits_for_disk);
                self.keep_extremes();
                self.overloaded |= window.bad_windows & 1 == 1;
            }
        }
        self
    }

    /// Whether a breach that made up most of what is known has ended. An overloaded task also spends
    /// CPU on requests that it drops, and loses spans, so it is better measured afresh.
    fn has_just_recovered(&self, window: &Resident) -> bool {
        let bad = window.bad_windows;
        bad.trailing_zeros() >= RECOVERED_WINDOWS
            && 2 * bad.count_ones()
                >= self.samples.min(self.level_windows).max(2 * RECOVERED_WINDOWS)
            && self.overloaded
            && window.work.is_some_and(|work| work.requests > 0)
    }

    fn add_quiet(&mut self, cores: f32) {
        let change = self.quiet_cores.replace(cores).map(|before| (before - cores).abs());
        if cores <= MAX_IDLE_CORES && change.is_some_and(|it| it <= IDLE_STEADY_WITHIN) {
            self.idle_cores = Some(self.idle_cores.map_or(cores, |least| least.min(cores)));
        }
    }

    fn add_busy(&mut self, window: Work, waits_for_disk: bool) {
        let (rate, cores) = (window.requests as f32, window.cpu.cores() as f32);
        let (means, scatter, [least, most]) = (&mut self.recent, &mut self.scatter, MEMORY_WINDOWS);
        self.samples = self.samples.saturating_add(1);
        let memory = (MEMORY_REQUESTS / rate.max(means.rate)).clamp(least, most);
        let memory = memory.min(self.samples as f32);
        let follow = |mean: &mut f32, latest: f32| *mean += (latest - *mean) / memory;
        let before = *means;
        follow(&mut means.rate, rate);
        follow(&mut means.cores, cores);
        follow(&mut means.spans, rate * window.mean_span_us as f32 / 1e6);
        follow(&mut means.sent, window.sent_bytes as f32);
        follow(&mut means.syncing, u8::from(waits_for_disk).into());
        means.requests = means.rate * memory;
        follow(&mut scatter.rate, (rate - before.rate) * (rate - means.rate));
        follow(&mut scatter.cores, (cores - before.cores) * (cores - means.cores));
        follow(&mut scatter.both, (rate - before.rate) * (cores - means.cores));
        means.slope = scatter.slope(memory).filter(|_| self.samples >= FIT_WINDOWS);
        self.follows_requests |= means.slope.is_some_and(|[least, _]| least >= means.cost() / 2.0);
    }

    fn keep_extremes(&mut self) {
        let recent = self.recent;
        if recent.rate >= 2.0 * self.level {
            (self.level, self.level_windows) = (recent.rate, 1);
        }
        self.top_rate = self.top_rate.max(recent.rate);
        if recent.rate >= 0.75 * self.top_rate {
            self.busiest = recent;
        }
        let cost = self.busiest.cost();
        let faded = self.peak_cost + (cost - self.peak_cost) / PEAK_MEMORY;
        self.peak_cost = if self.level_windows <= WARMED_WINDOWS { cost } else { cost.max(faded) };
    }

    /// The means that say the most about `rate`.
    pub(crate) fn basis(&self, rate: f32) -> &Means {
        let telling = self.recent.rate >= (TELLING_SHARE * rate).min(self.busiest.rate / 2.0);
        if telling { &self.recent } else { &self.busiest }
    }

    /// The cores used at `rate` requests per second, if the traffic so far is enough to tell.
    pub(crate) fn at(&self, rate: f32) -> Option<f32> {
        let means = self.basis(rate);
        let share = means.rate / rate;
        // Without either of the last two, fixed costs could pass for the cost of requests.
        let usable_trickle = means.rate >= TRICKLE_RATE.max(TRICKLE_SHARE * rate)
            && means.requests >= TRICKLE_REQUESTS
            && (self.idle_cores.is_some() || self.follows_requests);
        if self.samples == 0 || share < TELLING_SHARE && !usable_trickle {
            return None;
        }
        let cost = (means.cores - self.idle_cores.unwrap_or(0.0)).max(0.0) / means.rate;
        let stretch = share.recip().log(FULL_SAVING_AT).clamp(0.0, 1.0);
        // One standard error, for requests whose costs vary as much as their mean.
        let doubt = cost / means.requests.sqrt();
        let saved = stretch * (cost - means.under_load(cost) - doubt);
        Some(means.cores + (rate - means.rate) * (cost - saved))
    }

    /// How many times its present CPU per request it has lately needed at the most.
    pub(crate) fn peak(&self) -> f32 {
        (self.peak_cost / self.busiest.cost()).max(1.0)
    }

    /// The bytes that it sends for a request, if enough were seen.
    pub(crate) fn reply_bytes(&self) -> Option<f32> {
        let means = &self.busiest;
        (means.requests >= TRICKLE_REQUESTS).then(|| means.sent / means.rate)
    }
}

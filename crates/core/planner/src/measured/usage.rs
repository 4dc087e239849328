//! Learns how much CPU a task needs for a given request rate.

use tailbound_wire::{Resident, Tail};

/// Means follow about this many windows.
const MEMORY_WINDOWS: u32 = 15;
/// Below this share of a rate, fixed costs hide the cost per request, unless idle use is known.
const SHARE_WITHOUT_BASELINE: f32 = 0.25;
/// With idle use known, the estimate may reach this much further.
const SHARE_WITH_BASELINE: f32 = 0.02;
/// A task is idle once two windows without requests agree within this many cores, at no more than
/// the next. The CPU of its start-up would pass for a fixed cost, and make requests look free.
const IDLE_STEADY_WITHIN: f32 = 0.003;
const MAX_IDLE_CORES: f32 = 0.05;
/// A request gets cheaper under load by about this many seconds, as wake-ups and cache misses are
/// shared, and by no more than the next share of its cost.
const SAVED_UNDER_LOAD: f32 = 150e-6;
const MAX_SAVED_SHARE: f32 = 0.3;

/// One task's recent use, after its warm-up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// Windows with requests.
    pub(crate) windows: u32,
    /// Requests per second over those windows.
    pub(crate) rate: f32,
    /// Cores used over those windows.
    pub(crate) cores: f32,
    /// The least CPU seen while idle.
    idle_cores: Option<f32>,
    /// The CPU of the latest window without requests.
    quiet_cores: Option<f32>,
}

impl Usage {
    pub(crate) fn after(mut self, window: &Resident) -> Self {
        let cores = window.cpu.cores() as f32;
        if window.warming || window.tail == Tail::Unmeasured {
            return self;
        }
        if window.requests == 0 {
            let change = self.quiet_cores.replace(cores).map(|before| (before - cores).abs());
            if cores <= MAX_IDLE_CORES && change.is_some_and(|it| it <= IDLE_STEADY_WITHIN) {
                self.idle_cores = Some(self.idle_cores.map_or(cores, |least| least.min(cores)));
            }
            return self;
        }
        self.windows = self.windows.saturating_add(1);
        let weight = 1.0 / self.windows.min(MEMORY_WINDOWS) as f32;
        self.rate += weight * (window.requests as f32 - self.rate);
        self.cores += weight * (cores - self.cores);
        self
    }

    /// The cores used at `rate` requests per second, if the traffic so far is enough to tell.
    pub(crate) fn at(&self, rate: f32) -> Option<f32> {
        let needed = self.idle_cores.map_or(SHARE_WITHOUT_BASELINE, |_| SHARE_WITH_BASELINE);
        if self.windows == 0 || self.rate < needed * rate {
            return None;
        }
        let fixed = self.idle_cores.unwrap_or(0.0).min(self.cores);
        let cost = (self.cores - fixed) / self.rate;
        let saved = SAVED_UNDER_LOAD.min(MAX_SAVED_SHARE * cost);
        Some(self.cores + (rate - self.rate) * (cost - saved))
    }
}

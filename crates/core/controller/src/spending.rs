//! Counting a task's bad windows as its requests come, against what batch work may break.

use crate::{Policy, TICK, evidence::missed, sample, service::Service};

/// The windows behind the recent share of bad ones.
const RECENT: f64 = 40.0;

/// Windows, and how many were bad. One that nearly was counts in part.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    windows: f64,
    pub bad: f64,
}

impl Tally {
    fn add(&mut self, other: Self, kept: f64) {
        self.windows = self.windows * kept + other.windows;
        self.bad = self.bad * kept + other.bad;
    }

    /// The share that are bad, which a few windows cannot make high.
    pub fn share(self) -> f64 {
        self.bad / (self.windows + 3.0)
    }

    /// The log likelihood ratio that the share of bad windows is still `before`, and not `after`.
    pub fn evidence(self, before: f64, after: f64) -> f64 {
        self.bad * (before / after).ln() - self.windows * (before - after)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Spending {
    /// The shares of the open window's requests and of its allowed misses that have come.
    open: (f64, f64),
    /// The windows that have yet to be acted on, the recent ones, and those with no batch work running.
    pub latest: Tally,
    pub recent: Tally,
    pub own: Tally,
    /// The bad windows beyond the budget.
    pub spent: f64,
}

impl Spending {
    /// Takes this tick's requests. Those that a hypervisor held up are left to the headroom.
    pub fn add(&mut self, policy: &Policy, service: &Service, is_alone: bool) {
        let ((window, allowed), before) = (sample::window(service), self.open);
        for piece in service.fresh.iter().filter(|it| !service.steal.explains((it.at, it.at))) {
            self.open.0 += piece.spans.count() as f64 / window;
            self.open.1 += missed(&piece.spans) as f64 / allowed;
        }
        let badness = |misses: f64| misses.min(1.0).powi(8);
        let new = Tally {
            windows: self.open.0 - before.0,
            bad: badness(self.open.1) - badness(before.1),
        };
        self.open = if self.open.0 < 1.0 { self.open } else { (0.0, 0.0) };
        self.latest.add(new, 1.0);
        self.recent.add(new, (-new.windows / RECENT).exp());
        self.own.add(if is_alone { new } else { Tally::default() }, policy.kept(TICK));
        let allowed = new.windows * (policy.budget + policy.leniency * self.own.share());
        self.spent = if is_alone { 0.0 } else { (self.spent + new.bad - allowed).max(0.0) };
    }

    /// The mean seconds between the recent bad windows.
    pub fn gap(&self, service: &Service) -> f64 {
        sample::window(service).0 / service.rate() / self.recent.share()
    }
}

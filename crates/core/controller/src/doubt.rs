//! Noticing when a task's spans may not be the whole story, and nothing can say for sure.
//!
//! A doubt keeps a promise from being shown as holding. It throttles nobody.

use std::time::Duration;

use tailbound_model::{Mono, Quantile};
use tailbound_wire::Doubt;

use crate::{
    PortReading, evidence,
    recurring::{self, Count},
    windows::Windows,
};

/// A port is stuck after this long with neither a reply nor a span, unless its target allows more.
const STUCK: Duration = Duration::from_secs(2);
/// What a request may spend outside its span without any sample of the sockets showing it.
const UNSEEN: Duration = Duration::from_millis(2);
/// How long it is remembered that a port's traffic could not be timed.
const UNTIMED: Duration = Duration::from_secs(5);
/// And that its workers were too busy, which comes and goes near the limit.
const SATURATED: Duration = Duration::from_secs(10);

/// Samples catch about one in this many of the requests that are just late.
const CAUGHT_ONE_IN: u64 = 5;

#[derive(Debug, Default)]
pub(crate) struct Doubts {
    stuck_for: Duration,
    last_untimed: Option<Mono>,
    last_saturated: Option<Mono>,
}

impl Doubts {
    pub fn observe(&mut self, now: Mono, port: &PortReading, limit: Duration) {
        self.stuck_for = port.stuck_for;
        self.last_untimed = port.untimed.then_some(now).or(self.last_untimed);
        let saturated = port.likely_tail.is_some_and(|tail| tail > limit);
        self.last_saturated = saturated.then_some(now).or(self.last_saturated);
    }

    /// Whether its workers have lately been so busy that requests are probably late.
    pub fn saturated(&self, now: Mono) -> Option<Doubt> {
        self.last_saturated.filter(|&at| now.since(at) <= SATURATED).map(|_| Doubt::Saturated)
    }

    /// Whether requests have waited at the port for longer than `limit`, and spans for as long.
    pub fn stuck(&self, limit: Duration, since_spans: Duration) -> Option<Doubt> {
        (self.stuck_for.min(since_spans) > limit.max(STUCK)).then_some(Doubt::Unanswered)
    }

    /// Whether a `tail`, as a share of `limit`, leaves less room than can go unseen.
    pub fn too_close(&self, now: Mono, tail: f64, limit: Duration) -> Option<Doubt> {
        let untimed = self.last_untimed.is_some_and(|at| now.since(at) <= UNTIMED);
        (untimed && tail + UNSEEN.div_duration_f64(limit) > 1.0).then_some(Doubt::TooClose)
    }
}

/// Whether the latest `warm` windows keep having suspects, or more overdue requests than slow spans
/// explain. Either might be long polls, so this is never more than a doubt.
pub(crate) fn overdue(windows: &Windows, quantile: Quantile, warm: i64) -> Option<Doubt> {
    let missed = |back| windows.get(back).map_or(0, |window| evidence::missed(&window.spans));
    let count = |back| {
        let window = windows.get(back)?;
        // A request may end in the window after the one in which it was seen.
        let unexplained = window.overdue.saturating_sub(missed(back) + missed(back - 1));
        // Late requests may be sure in one window and suspects in the next.
        let late = window.suspects + evidence::missed(&window.timed);
        Some(Count { judged: window.spans.count(), missed: late.max(unexplained * CAUGHT_ONE_IN) })
    };
    let mut pooled = (0..warm.min(recurring::POOLED.1)).filter_map(|back| windows.get(back));
    pooled.find(|window| window.suspects + window.overdue > 0)?;
    let habit = recurring::sudden(quantile, warm, count);
    habit.or_else(|| recurring::pool(quantile, warm, count)).map(|_| Doubt::Overdue)
}

//! Decides which requests of a surge are refused.
//!
//! Requests within the promised rate always pass. So do all others, until the service has been late
//! twice in a row, or has stopped answering in time. Then they pass only while fewer are open than the service can answer in time, which
//! Little's law gives from the latest answers. journal/surges.md gives the reasons.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{Mono, Target};

/// Traffic at just the promised rate is over it half of the time, by chance.
const RATE_MARGIN: f64 = 1.05;
/// Best-effort callers leave the others this share of the limit, and of the wait.
const RESERVE: f64 = 0.25;
/// Whoever has this share of the traffic sees the queues by itself.
pub(crate) const NEARLY_ALL: f64 = 0.9;
/// A request counts as open for so many targets. By then it has hung, or its end was never told.
const OPEN_FOR: u32 = 4;
/// A round has at least so many requests, and lasts at least half a target.
const ROUND: usize = 16;
const MAX_SAMPLES: usize = 512;
/// A round has too few requests to show a higher quantile.
const HIGHEST_QUANTILE: f64 = 0.95;
/// The end of one replica's stall makes one round late.
const LATE_ROUNDS: u32 = 2;
/// The limit is lifted when it has refused nothing for [`OPEN_FOR`] targets, and for this long.
const LEAST_HOLD: Duration = Duration::from_secs(1);

/// How a request's wait ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// A replica began to answer after this long.
    Answered(Duration),
    /// Its caller left after this long. The replica may still have it.
    GivenUp(Duration),
    /// It says nothing of the service's queues.
    Void,
}

/// Why a request is refused. No replica has seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("is over its promised rate, with {open} requests waiting, and can answer {limit} in time")]
pub struct Surplus {
    /// The requests that wait for an answer.
    pub open: u32,
    /// The most that may, for this caller's class.
    pub limit: u32,
}

/// What one limiter has of a service's traffic.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Part {
    /// The requests a second that always pass.
    promised: f64,
    is_nearly_all: bool,
}

impl Part {
    /// Splits a promised `rate` between `own` traffic and that of `rivals`, out of `all` the traffic.
    pub fn of(rate: f64, own: f64, rivals: f64, all: f64) -> Self {
        let promised = (rate - rivals).max(rate * own / (own + rivals)).max(0.0);
        Self { promised, is_nearly_all: own >= NEARLY_ALL * all }
    }
}

pub(crate) fn tightest(targets: &[Target]) -> Duration {
    targets.iter().map(|it| it.latency).min().unwrap_or_default()
}

fn loosest(targets: &[Target]) -> Duration {
    targets.iter().map(|it| it.latency).max().unwrap_or_default()
}

/// For how long a request counts as open.
pub(crate) fn horizon(targets: &[Target]) -> Duration {
    loosest(targets).saturating_mul(OPEN_FOR)
}

/// The latest requests to end. Times are in seconds.
#[derive(Debug, Default)]
struct Round {
    start: Mono,
    samples: Vec<f64>,
    /// The waits of all that were answered.
    waited: f64,
    /// How many passed within the promised rate, and beyond it.
    passed: (u64, u64),
    /// Whether any committed and any best-effort request was refused.
    has_refused: [bool; 2],
    /// Whether other limiters have let much of the traffic pass.
    is_shared: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Limiter {
    /// How many are open, by when the first of them was sent.
    slots: VecDeque<(Mono, u32)>,
    open: u32,
    /// The share of a second's promised requests that is used up, and as of when.
    spent: (f64, Mono),
    /// When the last timely answer came.
    timely: Mono,
    round: Round,
    late_rounds: u32,
    /// The share of its target that the service takes with no surge.
    calm: f64,
    limit: Option<f64>,
    /// When the limit was set, or last refused a request.
    needed: Mono,
}

impl Limiter {
    /// Whether the limit is in force, or no answer has been timely since a request became overdue.
    pub fn is_limiting(&self, now: Mono, targets: &[Target]) -> bool {
        self.limit.is_some() || self.is_jammed(now, targets, 1)
    }

    /// A request with no `part` always passes.
    pub fn admit(
        &mut self,
        now: Mono,
        targets: &[Target],
        part: Option<Part>,
        is_best_effort: bool,
    ) -> Result<(), Surplus> {
        let horizon = horizon(targets);
        while let Some((_, count)) = self.slots.pop_front_if(|(at, _)| now.since(*at) > horizon) {
            self.open -= count;
        }
        self.limit.take_if(|_| now.since(self.needed) > horizon.max(LEAST_HOLD));
        let Some(Part { promised, is_nearly_all }) = part else { return Ok(()) };
        self.round.is_shared |= !is_nearly_all;
        let burst = promised + 3.0 * promised.sqrt() + 1.0;
        let earned = now.since(self.spent.1).as_secs_f64() * promised * RATE_MARGIN;
        self.spent = ((self.spent.0 - earned / burst).max(0.0), now);
        if self.spent.0 + 1.0 / burst <= if is_best_effort { 0.5 } else { 1.0 } {
            self.spent.0 += 1.0 / burst;
            self.round.passed.0 += 1;
            return Ok(());
        }
        let share = if is_best_effort { 1.0 - RESERVE } else { 1.0 };
        let limit = self.limit.map(|limit| (limit * share).round() as u32);
        match self.is_jammed(now, targets, ROUND).then_some(0).or(limit) {
            Some(limit) if self.open >= limit => {
                (self.needed, self.round.has_refused[usize::from(is_best_effort)]) = (now, true);
                Err(Surplus { open: self.open, limit })
            }
            _ => {
                self.round.passed.1 += 1;
                Ok(())
            }
        }
    }

    /// How many open requests have missed every target.
    fn overdue(&self, now: Mono, targets: &[Target]) -> u32 {
        let late = loosest(targets).saturating_mul(5) / 4;
        let old = self.slots.iter().take_while(|(at, _)| now.since(*at) > late);
        old.map(|(_, count)| count).sum()
    }

    /// Whether the answers that would set a limit are stuck in the queues themselves.
    fn is_jammed(&self, now: Mono, targets: &[Target], least: usize) -> bool {
        now.since(self.timely) > loosest(targets) && self.overdue(now, targets) as usize >= least
    }

    /// A request goes to a replica.
    pub fn handle_sent(&mut self, now: Mono, targets: &[Target]) {
        self.open += 1;
        match self.slots.back_mut().filter(|(at, _)| now.since(*at) <= loosest(targets) / 4) {
            Some((_, count)) => *count += 1,
            None => self.slots.push_back((now, 1)),
        }
    }

    /// `sent` is the time that [`Self::handle_sent`] was given, if that is still known.
    pub fn handle_end(
        &mut self,
        now: Mono,
        targets: &[Target],
        sent: Option<Mono>,
        outcome: Outcome,
    ) {
        let (sample, is_gone) = match outcome {
            Outcome::Answered(took) => {
                self.timely = if took <= loosest(targets) { now } else { self.timely };
                self.round.waited += took.as_secs_f64();
                (Some(took.as_secs_f64()), true)
            }
            // Callers whose deadline is the target never see a late answer.
            Outcome::GivenUp(took) if took >= tightest(targets) / 2 => {
                (Some(took.as_secs_f64().max(1.1 * tightest(targets).as_secs_f64())), false)
            }
            Outcome::GivenUp(_) | Outcome::Void => (None, true),
        };
        let slot = self.slots.iter_mut().rfind(|(at, _)| Some(*at) <= sent).filter(|_| is_gone);
        if let Some((_, count @ 1..)) = slot {
            (*count, self.open) = (*count - 1, self.open - 1);
        }
        let Round { start, samples, .. } = &mut self.round;
        samples.extend(sample);
        let is_long = samples.len() >= ROUND && now.since(*start) >= loosest(targets) / 2;
        if is_long || samples.len() >= MAX_SAMPLES {
            self.judge(now, targets);
            self.round.samples.clear();
            let samples = std::mem::take(&mut self.round.samples);
            self.round = Round { start: now, samples, ..Round::default() };
        }
    }

    fn judge(&mut self, now: Mono, targets: &[Target]) {
        let Round { start, samples, waited, passed, has_refused, is_shared } = &mut self.round;
        let mean = samples.iter().sum::<f64>() / samples.len() as f64;
        let mut over_target = |quantile: fn(f64) -> f64| {
            let each = targets.iter().map(|it| {
                let rank = quantile(it.quantile.share().min(1.0)) * (samples.len() - 1) as f64;
                let took = *samples.select_nth_unstable_by(rank as usize, f64::total_cmp).1;
                took / it.latency.as_secs_f64()
            });
            each.fold(0.0, f64::max)
        };
        // For a p99, a quarter of the requests are then late.
        let is_late = over_target(|it| it * 0.75) > 1.0;
        // A few long requests, or some that a stall has trapped, say nothing of the queues.
        let most = 2.0 * mean / tightest(targets).as_secs_f64();
        let strain = over_target(|it| it.min(HIGHEST_QUANTILE)).min(most);
        self.late_rounds = if is_late { self.late_rounds.saturating_add(1) } else { 0 };
        // Limiters that took each other's queues for calm would outbid each other.
        let is_calm = self.limit.is_none() || !*is_shared && passed.1 <= passed.0 / 8;
        if strain < 1.0 && is_calm {
            self.calm += (strain - self.calm) / 8.0;
        }
        let usually_open = *waited / now.since(*start).as_secs_f64();
        let share = if *has_refused == [false, true] { 1.0 - RESERVE } else { 1.0 };
        let room = share * (1.0 + self.calm) / 2.0 / strain;
        let fitting = usually_open * room;
        match &mut self.limit {
            _ if !fitting.is_finite() => {}
            // A limit that is seldom reached must not follow the traffic down, and refuse its peaks.
            Some(limit) => *limit += ((*limit * room).clamp(fitting, 2.0 * fitting) - *limit) / 4.0,
            None if self.late_rounds >= LATE_ROUNDS => {
                (self.limit, self.needed) = (Some(fitting), now);
            }
            None => {}
        }
    }
}

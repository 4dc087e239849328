//! What one router has seen of one replica.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

/// A slow answer or an error counts half as much after this long, so the replica is tried again.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// The weight of the newest answer in a replica's averages.
const NEWEST: f64 = 0.25;
/// A replica that fails answers fast, and has few requests open. So it looks this many times as busy
/// for each failure that one success takes, which outweighs any number of open requests elsewhere.
const ERROR_COST: f64 = 24.0;
/// The first and the longest wait before a replica that could not be reached is tried again.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(25), Duration::from_secs(1));
/// Only the oldest unanswered attempt matters, so the others are kept up to this many.
const MAX_UNANSWERED: usize = 64;

/// An average that fades while nothing is added to it.
#[derive(Clone, Copy, Debug, Default)]
struct Fading {
    value: f64,
    at: Mono,
}

impl Fading {
    fn get(self, now: Mono) -> f64 {
        if self.value == 0.0 {
            return 0.0;
        }
        self.value * (-now.since(self.at).as_secs_f64() / HALF_LIFE.as_secs_f64()).exp2()
    }

    fn add(&mut self, now: Mono, sample: f64) {
        *self = Self { value: self.get(now) * (1.0 - NEWEST) + sample * NEWEST, at: now };
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Record {
    open: u32,
    attempts: u64,
    last_sent: Mono,
    /// Attempts that neither have an answer nor were overtaken by a later one's. A long poll is
    /// soon overtaken. A cancelled attempt stays, since it is still evidence of a stall.
    unanswered: VecDeque<(u64, Mono)>,
    latency_seconds: Fading,
    errors: Fading,
    /// How many attempts in a row did not get through, and when the last one ended.
    unreachable: Option<(u32, Mono)>,
    /// It was warned of, and has shown no life since. Its host may be dead.
    pub is_doubted: bool,
}

impl Record {
    /// Numbers a new attempt.
    pub fn handle_sent(&mut self, now: Mono) -> u64 {
        (self.open, self.attempts, self.last_sent) = (self.open + 1, self.attempts + 1, now);
        if self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.push_back((self.attempts, now));
        }
        self.attempts
    }

    pub fn handle_answer(&mut self, now: Mono, attempt: u64, latency: Duration) {
        let overtaken = self.unanswered.partition_point(|(number, _)| *number <= attempt);
        self.unanswered.drain(..overtaken);
        self.latency_seconds.add(now, latency.as_secs_f64());
        (self.unreachable, self.is_doubted) = (None, false);
    }

    pub fn handle_status(&mut self, now: Mono, failed: bool) {
        self.errors.add(now, f64::from(u8::from(failed)));
    }

    pub fn handle_unreachable(&mut self, now: Mono, attempt: u64, sent: Mono) {
        self.unanswered.retain(|(number, _)| *number != attempt);
        // Attempts that were under way together fail for one reason.
        let earlier = self.unreachable.map_or(0, |(count, at)| count - u32::from(sent < at));
        self.unreachable = Some((earlier + 1, now));
    }

    pub fn handle_closed(&mut self) {
        self.open = self.open.saturating_sub(1);
    }

    /// When it may be tried again, if the last attempt did not get through.
    pub fn back_at(&self) -> Option<Mono> {
        let (count, at) = self.unreachable?;
        Some(at + (BACKOFF.0 * 2u32.pow(count.min(16) - 1)).min(BACKOFF.1))
    }

    /// How long it has kept this router waiting with no sign of progress.
    pub fn stall(&self, now: Mono) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |(_, sent)| now.since(*sent))
    }

    /// Whether a stalled replica is due another request, which is the only way to see it recover.
    /// The pauses double, from `shortest`.
    pub fn is_due_a_trial(&self, now: Mono, shortest: Duration) -> bool {
        now.since(self.last_sent) >= self.stall(self.last_sent).max(shortest).min(BACKOFF.1)
    }

    pub fn latency(&self, now: Mono) -> Duration {
        Duration::from_secs_f64(self.latency_seconds.get(now))
    }

    /// The wait to expect, in units of `usual`. Replicas that are all within it tie, so that many
    /// quiet callers do not all choose the one that is a little faster.
    /// All its callers have a `load` of open requests there, as far as that is known.
    pub fn cost(&self, now: Mono, usual: Duration, stall: Duration, load: u16) -> f64 {
        let slowness = self.latency_seconds.get(now).max(stall.as_secs_f64()) / usual.as_secs_f64();
        let failing = self.errors.get(now);
        let errors = ERROR_COST * failing / (1.0 - failing).max(f64::EPSILON);
        f64::from(self.open.max(load.into()) + 1) * slowness.max(errors).max(1.0)
    }
}

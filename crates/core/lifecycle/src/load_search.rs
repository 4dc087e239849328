//! Chooses the steps of a load test.
//!
//! The rate doubles in short steps until they miss. Longer ones then rise while they hold and fall
//! when they miss, so that they gather about the limit, which [`findings`] reads off them all. The
//! last steps measure the CPU of lower rates, now that the program is warm.
//!
//! A test that shares a dependency with live requests must not look for the limit, since they would
//! miss with it. It rises in small steps, and turns back at the first queue.

use std::time::Duration;

use tailbound_model::Point;
use tailbound_wire::{SharedLimit, TestEnd};

use crate::load_limit::findings;

/// No first step is faster than this, and no step at all than the next.
const GENTLE_RATE: f32 = 50.0;
const MAX_RATE: f32 = 400_000.0;
/// A long step that holds is followed by one this much higher, and a miss by one twice as much
/// lower. The stride grows by the next factor with each step in a row that ends alike.
const STRIDE: f32 = 0.05;
const LENGTHENING: f32 = 1.5;
/// A step that holds at this many times the rate that ended the doubling shows that the limit has moved.
const MOVED: f32 = 1.25;
/// How a test that shares a dependency rises. A queue then grows by at most a quarter more before it is seen.
const CAREFUL_RISE: f32 = 1.25;
/// A long step has enough requests for this many to miss within the promise, if its time allows.
const TAIL_REQUESTS: f32 = 7.0;
/// Steps are planned to fill this share of their room.
const ROOM_SHARE: f32 = 0.9;
/// The long steps last this long, to see the machine both fast and slow. All steps but the
/// closing ones end by the next time. The job's warm-up is added to both.
const NEAR_TIME: Duration = Duration::from_secs(55);
const MOST_TIME: Duration = Duration::from_secs(80);

/// Requests to send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    /// How many a second.
    pub rate: f32,
    /// For how long.
    pub seconds: f32,
    /// If set, the step misses at once when a [`QueueWatch`](crate::QueueWatch) with this time sees a queue.
    pub slow: Option<Duration>,
}

/// The times that bound a test which shares a dependency with live requests.
#[derive(Clone, Copy, Debug)]
struct Sharing {
    own_target: Duration,
    live_target: Duration,
    /// The lowest median of a step that held.
    usual: Option<Duration>,
}

impl Sharing {
    /// The test's queue may take half of what any live request can spare.
    fn slow(self) -> Duration {
        let spare = |usual| self.own_target.saturating_sub(usual).min(self.live_target);
        self.usual.map_or(self.own_target, |usual| usual + spare(usual) / 2)
    }
}

/// What came of a [`Step`].
#[derive(Clone, Debug)]
pub struct StepOutcome {
    /// What was measured.
    pub point: Point,
    /// Good answers a second, however late.
    pub served: f32,
    /// The share of its room that the replica and the sender used.
    pub fullness: f32,
    /// Set if something other than the replica's own speed spoiled the step.
    pub spoiled: Option<TestEnd>,
}

/// One test's progress.
#[derive(Clone, Debug)]
pub struct LoadSearch {
    promised: f32,
    rarity: f32,
    warmup: Duration,
    rate: f32,
    /// Steps in a row that held, or below zero that missed.
    streak: i32,
    ever_held: bool,
    /// The rate at which the doubling ended.
    overshoot: f32,
    /// When the long steps began, and those that were taken since.
    near_since: Option<Duration>,
    steps: Vec<Point>,
    /// The rate that must not be passed for others' sake, and the spoiled steps since one held.
    cap: f32,
    spoiled: u8,
    end: TestEnd,
    /// Once the search is over: the lower rates that are left, the next last, and the points so far.
    closing: Option<(Vec<f32>, Vec<Point>)>,
    sharing: Option<Sharing>,
}

impl LoadSearch {
    /// For a replica that is to serve the `promised` rate, and may be late with the share `rarity` of it.
    pub fn new(promised: f32, rarity: f32, warmup: Duration) -> Self {
        Self {
            promised,
            rarity,
            warmup,
            rate: (promised / 4.0).clamp(promised.min(2.0), GENTLE_RATE),
            streak: 0,
            ever_held: false,
            overshoot: f32::INFINITY,
            near_since: None,
            steps: Vec::new(),
            cap: MAX_RATE,
            spoiled: 0,
            end: TestEnd::Bound,
            closing: None,
            sharing: None,
        }
    }

    /// For a replica with this tightest target, whose requests may queue where live ones do.
    pub fn sharing(self, limit: SharedLimit, own_target: Duration) -> Self {
        let cap = limit.rate.map_or(MAX_RATE, |rate| rate as f32);
        let sharing = Some(Sharing { own_target, live_target: limit.target, usual: None });
        Self { cap, rate: self.rate.min(cap), sharing, ..self }
    }

    /// The step to take, unless the test is over.
    pub fn next_step(&self) -> Option<Step> {
        let (rate, seconds) = match (&self.closing, self.near_since) {
            (Some((rates, _)), _) => {
                let rate = *rates.last()?;
                (rate, if rate == self.promised { 5.0 } else { 1.0 })
            }
            (None, Some(_)) => {
                (self.rate, (TAIL_REQUESTS / self.rarity / self.rate).clamp(2.0, 5.0))
            }
            (None, None) => (self.rate, (10.0 / self.rate).clamp(1.0, 3.0)),
        };
        let slow = self.sharing.map(Sharing::slow);
        Some(Step { rate, seconds: seconds.max(3.0 / rate).min(10.0), slow })
    }

    /// Takes in the latest step, which ended `elapsed` after the test began.
    pub fn handle_step(&mut self, elapsed: Duration, outcome: StepOutcome) {
        let StepOutcome { point, served, mut fullness, mut spoiled } = outcome;
        match &mut self.sharing {
            Some(Sharing { usual, .. }) if point.held => {
                let median = Duration::from_secs_f32(point.p50);
                *usual = Some(usual.map_or(median, |usual| usual.min(median)));
            }
            // Once a lower rate has held, a miss may mean that the dependency is full.
            Some(Sharing { usual: Some(_), .. }) => {
                (spoiled, fullness) = (spoiled.or(Some(TestEnd::Neighbours)), fullness.max(1.0));
            }
            _ => {}
        }
        if let Some((rates, points)) = &mut self.closing {
            rates.truncate(if spoiled.is_some() { 0 } else { rates.len() - 1 });
            return points.extend((point.held && spoiled.is_none()).then_some(point));
        }
        let elapsed = elapsed.saturating_sub(self.warmup);
        if elapsed.is_zero() {
            self.steps.clear();
        }
        let is_over = if let Some(cause) = spoiled {
            self.handle_spoiled(elapsed, cause, fullness)
        } else {
            self.steps.extend(self.near_since.map(|_| point));
            self.streak = if point.held { self.streak.max(0) + 1 } else { self.streak.min(0) - 1 };
            if point.held {
                self.handle_held(elapsed, fullness)
            } else {
                self.handle_miss(elapsed, served);
                false
            }
        };
        let deadline = self.near_since.map_or(MOST_TIME, |since| MOST_TIME.min(since + NEAR_TIME));
        if is_over || elapsed >= deadline {
            let points = findings(&self.steps, self.end == TestEnd::Target);
            let offer = points.first().filter(|point| point.held).map_or(0.0, |point| point.rate);
            let mut rates = vec![self.promised, offer / 3.0];
            rates.retain(|rate| *rate < offer);
            rates.sort_by(f32::total_cmp);
            self.closing = Some((rates, points));
        }
    }

    fn stride(&self) -> f32 {
        STRIDE * LENGTHENING.powi(self.streak.abs().min(5) - 1)
    }

    /// Returns whether the search is over, as does the next.
    fn handle_spoiled(&mut self, elapsed: Duration, cause: TestEnd, fullness: f32) -> bool {
        self.spoiled += 1;
        if !matches!(cause, TestEnd::Failing(_)) {
            self.cap = self.rate * 0.7 / fullness.max(0.8);
            self.rate = self.cap;
            self.near_since.get_or_insert(elapsed);
        }
        self.end = cause;
        self.spoiled >= 4 || self.steps.iter().any(|step| step.held && step.rate >= self.cap)
    }

    fn handle_held(&mut self, elapsed: Duration, fullness: f32) -> bool {
        if matches!(self.end, TestEnd::Failing(_)) {
            self.end = TestEnd::Bound;
        }
        let room = self.rate * ROOM_SHARE / fullness;
        let most = room.min(self.cap);
        // Compilers may have warmed, and the search then begins again.
        let has_moved = self.rate > MOVED * self.overshoot || !self.ever_held;
        let rise = self.sharing.map_or(2.0, |_| CAREFUL_RISE);
        if has_moved && elapsed < MOST_TIME / 2 && rise * self.rate <= most {
            (self.near_since, self.steps) = (None, Vec::new());
        }
        (self.ever_held, self.spoiled) = (true, 0);
        let wanted = self.rate * self.near_since.map_or(rise, |_| self.stride().exp());
        let is_top = self.near_since.is_some() && most < self.rate * STRIDE.exp();
        if wanted > most {
            self.near_since.get_or_insert(elapsed);
        }
        if is_top && room < self.cap {
            self.end = TestEnd::Room;
        } else if is_top && self.end == TestEnd::Target {
            self.end = TestEnd::Bound;
        }
        self.rate = wanted.min(most);
        is_top
    }

    fn handle_miss(&mut self, elapsed: Duration, served: f32) {
        // A first miss may be a hiccup, and a program's first requests are its slowest.
        let lower = match self.near_since {
            Some(_) => self.rate / (2.0 * self.stride()).exp(),
            None if self.streak > if self.ever_held { -2 } else { -4 } => return,
            None => {
                (self.near_since, self.streak, self.overshoot) = (Some(elapsed), 0, self.rate);
                (0.85 * served.min(self.rate)).max(self.rate / 2.0)
            }
        };
        (self.rate, self.end) = (lower.max(self.promised.min(2.0)), TestEnd::Target);
    }

    /// What was measured once the replica was warm, in rising order of rate, and why it ended there.
    pub fn finish(self) -> (Vec<Point>, TestEnd) {
        let mut points = self.closing.map(|(_, points)| points).unwrap_or_default();
        points.sort_by(|a, b| a.rate.total_cmp(&b.rate));
        (points, self.end)
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::Origin;

    use super::*;

    fn point(rate: f32, seconds: f32, tail: f32) -> Point {
        let ([cores, mean, p50, p90, cold], held) = ([1.0; 5], tail <= 1.0);
        Point {
            rate,
            cores,
            mean,
            p50,
            p90,
            tail,
            held,
            seconds,
            cold,
            origin: Origin::LoadTest,
            at: 0,
            total: 0.0,
            pressure: 0.0,
        }
    }

    /// Tests a replica that meets its target up to `limit(seconds)`, at a core for 1,000 requests a
    /// second. Returns the highest rate that held, the end, the highest rate sent, and the seconds.
    fn search(promised: f32, room: f32, limit: impl Fn(f32) -> f32) -> (f32, TestEnd, f32, f32) {
        let (mut search, mut now, mut highest) =
            (LoadSearch::new(promised, 0.01, Duration::ZERO), 0.0, 0.0);
        while let Some(Step { rate, seconds, .. }) = search.next_step() {
            let (held, cores) = (rate <= limit(now), rate / 1e3);
            let point = Point {
                cores,
                mean: 0.001,
                p50: 0.001,
                p90: 0.002,
                held,
                ..point(rate, seconds, 0.5)
            };
            let served = rate.min(1.12 * limit(now));
            now += if held { seconds } else { seconds / 2.0 };
            highest = rate.max(highest);
            let outcome = StepOutcome { point, served, fullness: cores / room, spoiled: None };
            search.handle_step(Duration::from_secs_f32(now), outcome);
            assert!(now < 100.0);
        }
        let (points, end) = search.finish();
        let held = points.iter().rfind(|point| point.held).map_or(0.0, |point| point.rate);
        (held, end, highest, now)
    }

    #[test]
    fn the_limit_is_found_within_a_tenth_whatever_was_promised() {
        for limit in [12.0, 75.0, 270.0, 1700.0, 9000.0, 90_000.0] {
            for promised in [5.0, 200.0, 50_000.0] {
                let (held, end, highest, _) = search(promised, f32::INFINITY, |_| limit);
                assert!((0.9 * limit..=limit).contains(&held), "{held} of {limit} for {promised}");
                assert!(end == TestEnd::Target && highest <= (2.0 * limit).max(GENTLE_RATE));
            }
        }
    }

    #[test]
    fn a_program_that_warms_up_is_measured_warm_and_a_hiccup_is_no_limit() {
        let warming = |now: f32| 1000.0 * (now / 18.0).clamp(0.0, 1.0);
        let hiccup = |now: f32| if (3.0..3.4).contains(&now) { 0.0 } else { 1000.0 };
        for (held, ..) in [search(400.0, 99.0, warming), search(400.0, 99.0, hiccup)] {
            assert!(held >= 880.0, "{held}");
        }
    }

    #[test]
    fn no_step_needs_more_than_its_room() {
        let (held, end, highest, seconds) = search(800.0, 0.5, |_| 5000.0);
        assert!(end == TestEnd::Room && held >= 400.0 && highest <= 500.0 && seconds < 25.0);
    }

    #[test]
    fn the_offer_is_about_five_sixths_of_the_limit_whatever_the_shape_of_the_tail() {
        // A tail that rises steeply at the limit, one that creeps up to it, and one that is always long.
        for (base, power) in [(0.1, 20), (0.5, 1), (0.9, 1)] {
            let (mut search, mut now) =
                (LoadSearch::new(300.0, 0.01, Duration::ZERO), Duration::ZERO);
            while let Some(Step { rate, seconds, .. }) = search.next_step() {
                let tail = base + (1.0 - base) * (rate / 1e3).powi(power);
                let point = point(rate, seconds, tail);
                now += Duration::from_secs_f32(seconds);
                search.handle_step(
                    now,
                    StepOutcome { point, served: rate.min(1.1e3), fullness: 0.0, spoiled: None },
                );
            }
            let proof =
                search.finish().0.into_iter().rfind(|it| it.held && it.origin == Origin::LoadTest);
            assert!((800.0..=860.0).contains(&proof.unwrap().rate), "{proof:?}");
        }
    }

    #[test]
    fn a_newcomer_that_takes_most_of_the_room_lowers_the_steps_at_once() {
        let mut search = LoadSearch::new(100.0, 0.01, Duration::ZERO);
        for number in 0.. {
            let Some(Step { rate, seconds, .. }) = search.next_step() else { break };
            let fullness = rate / if number < 7 { 4000.0 } else { 200.0 };
            let point = point(rate, seconds, 1.0);
            let spoiled = (fullness >= 1.0).then_some(TestEnd::Room);
            assert!(spoiled.is_none() || number == 7);
            search.handle_step(
                Duration::ZERO,
                StepOutcome { point, served: rate, fullness, spoiled },
            );
        }
        assert!((130.0..200.0).contains(&search.finish().0.last().unwrap().rate));
    }

    #[test]
    fn a_target_that_no_rate_meets_ends_it_with_nothing_held() {
        let (held, end, highest, _) = search(800.0, 4.0, |_| 0.0);
        assert_eq!((held, end, highest), (0.0, TestEnd::Target, GENTLE_RATE));
    }
}

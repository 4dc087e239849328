//! Chooses the steps of a load test: the highest rate at which a replica meets its targets.
//!
//! The rate doubles in short steps until one misses. A staircase of longer steps then closes in from
//! below, and goes on rising for as long as the program warms. The last steps confirm what will be
//! promised, and measure the CPU of lower rates now that it is warm.

use std::time::Duration;

use tailbound_model::{Origin, Point};
use tailbound_wire::TestEnd;

/// No first step is faster than this, and no step at all than the next.
const GENTLE_RATE: f32 = 50.0;
const MAX_RATE: f32 = 400_000.0;
/// The least step of the staircase. It doubles with each step in a row that holds.
const RISE: f32 = 0.06;
/// The highest step that held was short and may have been lucky. So only this share of it is offered, and
/// only once a longer step at that rate has kept its tail within the next share of its target.
const OFFERED_SHARE: f32 = 0.85;
const SAFE_TAIL: f32 = 0.8;
/// A confirmation that falls short is followed by one at this share of its rate.
const RETREAT: f32 = 0.93;
/// Steps are planned to fill this share of their room.
const ROOM_SHARE: f32 = 0.9;
/// A test that meets a limit goes on for this long at least, in case compilers lift it, and its search
/// for no longer than the next. The job's warm-up is added to both.
const LEAST_TIME: Duration = Duration::from_secs(20);
const MOST_TIME: Duration = Duration::from_secs(50);
/// The most confirmations, and how long each lasts.
const CONFIRMATIONS: u8 = 7;
const CONFIRMING_SECONDS: f32 = 7.0;

/// Requests to send.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    /// How many a second.
    pub rate: f32,
    /// For how long.
    pub seconds: f32,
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
    warmup: Duration,
    rate: f32,
    /// What the next rate is multiplied by, less one.
    rise: f32,
    /// Steps in a row that missed.
    misses: u8,
    ever_held: bool,
    /// The highest long step that held, and the lowest above it that did not.
    good: Option<Point>,
    bad: Option<Point>,
    /// The rate that must not be passed for others' sake.
    cap: f32,
    end: TestEnd,
    closing: Option<Closing>,
}

/// The last steps.
#[derive(Clone, Debug)]
struct Closing {
    confirmations: u8,
    retreats: u8,
    /// The next is last.
    rates: Vec<f32>,
    points: Vec<Point>,
}

impl LoadSearch {
    /// For a replica that is to serve the `promised` rate.
    pub fn new(promised: f32, warmup: Duration) -> Self {
        Self {
            promised,
            warmup,
            rate: (promised / 4.0).clamp(promised.min(2.0), GENTLE_RATE),
            rise: 1.0,
            misses: 0,
            ever_held: false,
            good: None,
            bad: None,
            cap: MAX_RATE,
            end: TestEnd::Bound,
            closing: None,
        }
    }

    /// The step to take, unless the test is over.
    pub fn next_step(&self) -> Option<Step> {
        let (rate, is_long) = match &self.closing {
            Some(closing) => {
                let rate = *closing.rates.last()?;
                if closing.confirmations > 0 {
                    return Some(Step { rate, seconds: CONFIRMING_SECONDS });
                }
                (rate, rate == self.promised)
            }
            None => (self.rate, self.is_close()),
        };
        let seconds =
            if is_long { (1200.0 / rate).clamp(3.0, 5.0) } else { (10.0 / rate).clamp(1.0, 3.0) };
        Some(Step { rate, seconds: seconds.max(3.0 / rate).min(10.0) })
    }

    fn is_close(&self) -> bool {
        self.rise < 0.2
    }

    /// Takes in the latest step, which ended `elapsed` after the test began.
    pub fn handle_step(&mut self, elapsed: Duration, outcome: StepOutcome) {
        if self.closing.is_some() {
            return self.handle_closing(outcome);
        }
        let elapsed = elapsed.saturating_sub(self.warmup);
        let is_over = match outcome {
            StepOutcome { spoiled: Some(cause), fullness, .. } => {
                self.handle_spoiled(cause, fullness)
            }
            StepOutcome { point, fullness, .. } if point.held => self.handle_held(point, fullness),
            StepOutcome { point, served, .. } => {
                self.handle_miss(point, served) && elapsed >= LEAST_TIME
            }
        };
        if is_over || elapsed >= MOST_TIME {
            self.close();
        }
    }

    fn handle_spoiled(&mut self, cause: TestEnd, fullness: f32) -> bool {
        self.misses += 1;
        let is_failing = matches!(cause, TestEnd::Failing(_));
        if !is_failing {
            (self.cap, self.rise) = (self.rate * 0.7 / fullness.max(0.8), RISE);
            self.rate = self.cap;
        }
        self.end = cause;
        self.misses >= 4 || self.good.is_some_and(|good| good.rate >= self.cap)
    }

    fn handle_held(&mut self, point: Point, fullness: f32) -> bool {
        let was_long = self.is_close();
        if was_long {
            self.good = Some(point);
        }
        self.bad = self.bad.filter(|bad| bad.rate > point.rate);
        if matches!(self.end, TestEnd::Failing(_)) {
            self.end = TestEnd::Bound;
        }
        // A step that held only at its second try is near the limit.
        self.rise =
            if self.misses > 0 && was_long { self.rise } else { (2.0 * self.rise).min(1.0) };
        (self.ever_held, self.misses) = (true, 0);
        let room = self.rate * ROOM_SHARE / fullness;
        let (wanted, most) = (self.rate * (1.0 + self.rise), room.min(self.cap));
        if wanted <= most {
            self.rate = wanted;
            return false;
        }
        if room < self.cap {
            self.end = TestEnd::Room;
        }
        let is_top = was_long && most < self.rate * (1.0 + RISE);
        (self.rate, self.rise) = (most, RISE);
        is_top
    }

    /// Returns whether the limit is found.
    fn handle_miss(&mut self, point: Point, served: f32) -> bool {
        self.misses = self.misses.saturating_add(1);
        // A first miss may be a hiccup, and a program's first requests are its slowest.
        if self.misses < if self.ever_held { 2 } else { 4 } {
            return false;
        }
        // Its CPU was spent on fewer requests than were sent.
        self.bad = Some(Point { cores: 0.0, ..point });
        self.end = TestEnd::Target;
        let is_far = !self.is_close() || !self.ever_held;
        let below = (served.min(self.rate) * 0.88).max(self.rate / 2.0);
        self.rise = RISE;
        match self.good {
            Some(good) if self.rate <= good.rate * (1.0 + 1.5 * RISE) => return true,
            Some(good) if is_far => self.rate = below.max(good.rate * (1.0 + RISE)),
            Some(good) => self.rate = good.rate * (1.0 + RISE),
            None if self.ever_held => self.rate = below,
            None => {
                self.rate = (self.rate / 2.0).max(self.promised.min(2.0));
                return true;
            }
        }
        self.misses = 1;
        false
    }

    fn close(&mut self) {
        let top = self.good.map_or(0.0, |good| good.rate);
        let lower = [self.promised, top / 3.0].into_iter();
        let mut rates: Vec<_> =
            lower.filter(|rate| *rate > 0.0 && *rate < top * OFFERED_SHARE).collect();
        rates.sort_by(f32::total_cmp);
        // One that ended for others' sake, with its tail still short, is nowhere near its limit.
        let near_limit = self
            .good
            .as_mut()
            .filter(|good| self.end == TestEnd::Target || good.tail > SAFE_TAIL / 2.0);
        let confirmations = near_limit.map_or(0, |good| {
            good.origin = Origin::CpuOnly;
            rates.push(top * OFFERED_SHARE);
            CONFIRMATIONS
        });
        self.closing = Some(Closing { confirmations, retreats: 0, rates, points: Vec::new() });
    }

    fn handle_closing(&mut self, StepOutcome { point, spoiled, .. }: StepOutcome) {
        let Some(closing) = &mut self.closing else { return };
        let Some(rate) = closing.rates.pop().filter(|_| spoiled.is_none()) else {
            return closing.rates.clear();
        };
        // A program whose tail is long at any rate gains nothing by going on down.
        let is_safe =
            point.tail <= SAFE_TAIL || closing.confirmations == 0 || closing.retreats >= 2;
        if point.held && is_safe {
            closing.confirmations = 0;
            closing.points.push(point);
        } else if closing.confirmations > 0 {
            // The first outright miss may be a hiccup. After many, small steps would not do.
            let retreat =
                match (point.held || closing.confirmations < CONFIRMATIONS, closing.retreats) {
                    (false, _) => 1.0,
                    (true, ..3) => RETREAT,
                    (true, _) => RETREAT.powi(3),
                };
            closing.confirmations -= 1;
            closing.retreats += u8::from(retreat < 1.0);
            closing.rates.retain(|lower| *lower < rate * retreat);
            closing.rates.push(rate * retreat);
        }
    }

    /// What was measured once the replica was warm, in rising order of rate, and why it ended there.
    pub fn finish(self) -> (Vec<Point>, TestEnd) {
        let mut points = self.closing.map(|closing| closing.points).unwrap_or_default();
        points
            .extend(self.good.into_iter().chain(self.bad.filter(|_| self.end == TestEnd::Target)));
        points.sort_by(|a, b| a.rate.total_cmp(&b.rate));
        (points, self.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tests a replica that meets its target up to `limit(seconds)`, at a core for 1,000 requests a
    /// second. Returns the highest rate that held, the end, the highest rate sent, and the seconds.
    fn search(promised: f32, room: f32, limit: impl Fn(f32) -> f32) -> (f32, TestEnd, f32, f32) {
        let (mut search, mut now, mut highest) =
            (LoadSearch::new(promised, Duration::ZERO), 0.0, 0.0);
        while let Some(Step { rate, seconds }) = search.next_step() {
            let (held, cores, origin) = (rate <= limit(now), rate / 1e3, Origin::LoadTest);
            let [mean, p90, tail, cold] = [0.001, 0.002, 0.5, 1.0];
            let point = Point {
                rate,
                cores,
                mean,
                p50: mean,
                p90,
                tail,
                held,
                seconds,
                cold,
                origin,
                at: 0,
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
    fn only_a_rate_that_is_confirmed_with_slack_is_offered() {
        // A tail that rises steeply at the limit, one that creeps up to it, and one that is always long.
        for (base, power, offered) in
            [(0.1, 20, 790.0..=850.0), (0.5, 1, 680.0..=750.0), (0.9, 1, 680.0..=750.0)]
        {
            let (mut search, mut now) = (LoadSearch::new(300.0, Duration::ZERO), Duration::ZERO);
            while let Some(Step { rate, seconds }) = search.next_step() {
                let tail = base + (1.0 - base) * (rate / 1e3).powi(power);
                let ([cores, mean, p90, cold], held, origin) =
                    ([1.0; 4], tail <= 1.0, Origin::LoadTest);
                let point = Point {
                    rate,
                    cores,
                    mean,
                    p50: mean,
                    p90,
                    tail,
                    held,
                    seconds,
                    cold,
                    origin,
                    at: 0,
                };
                now += Duration::from_secs_f32(seconds);
                search.handle_step(
                    now,
                    StepOutcome { point, served: rate.min(1.1e3), fullness: 0.0, spoiled: None },
                );
            }
            let proof =
                search.finish().0.into_iter().rfind(|it| it.held && it.origin == Origin::LoadTest);
            assert!(offered.contains(&proof.unwrap().rate), "{proof:?}");
        }
    }

    #[test]
    fn a_newcomer_that_takes_most_of_the_room_lowers_the_steps_at_once() {
        let mut search = LoadSearch::new(100.0, Duration::ZERO);
        for number in 0.. {
            let Some(Step { rate, seconds }) = search.next_step() else { break };
            let fullness = rate / if number < 7 { 4000.0 } else { 200.0 };
            let ([cores, mean, p90, tail, cold], origin) = ([1.0; 5], Origin::LoadTest);
            let point = Point {
                rate,
                cores,
                mean,
                p50: mean,
                p90,
                tail,
                held: true,
                seconds,
                cold,
                origin,
                at: 0,
            };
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

//! Load tests of modelled programs on machines whose speed drifts, judged as `lab capacity` does.
//!
//! The costs, pauses and drift are those that real programs showed on shared virtual machines.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_lifecycle::{LoadSearch, Step, StepOutcome};
use tailbound_model::{Origin, Point};

const SEEDS: u64 = 60;

/// Times are in milliseconds.
#[derive(Clone, Copy)]
struct Program {
    name: &'static str,
    workers: usize,
    /// A request computes for an even time and a random one, and waits.
    times: [f64; 3],
    /// The share of requests that stop every worker, as a collector does, and for how long.
    pauses: (f64, f64),
    /// How much dearer its first requests are.
    cold: f64,
    target: f64,
}

const EVEN: Program = Program {
    name: "two workers",
    workers: 2,
    times: [5.0, 0.3, 0.0],
    pauses: (0.0, 0.0),
    cold: 0.0,
    target: 50.0,
};
const BRISK: Program = Program { target: 25.0, ..EVEN };
const LONG_PAUSES: Program = Program {
    name: "long pauses",
    times: [1.8, 0.1, 0.0],
    pauses: (0.005, 14.0),
    cold: 2.0,
    ..BRISK
};
const PROGRAMS: [Program; 6] = [
    EVEN,
    Program { name: "waiting pool", workers: 4, times: [1.0, 0.1, 8.1], ..EVEN },
    Program {
        name: "event loop",
        workers: 1,
        times: [1.4, 0.1, 0.0],
        pauses: (0.04, 2.5),
        cold: 1.0,
        ..BRISK
    },
    Program { name: "collector", times: [1.1, 0.1, 0.0], pauses: (0.01, 4.0), cold: 2.0, ..BRISK },
    Program { name: "uneven", times: [0.05, 1.0, 0.0], pauses: (0.002, 10.0), ..BRISK },
    Program { name: "cheap", workers: 1, times: [0.1, 0.0, 0.0], target: 10.0, ..EVEN },
];

struct Machine {
    program: Program,
    /// The standard deviation of the logarithm of its speed.
    drift: f64,
    /// Two random walks, which forget in seconds and in a minute.
    walks: [f64; 2],
    seconds: f64,
    rng: SmallRng,
}

impl Machine {
    fn exponential(&mut self) -> f64 {
        -(1.0 - self.rng.random::<f64>()).ln()
    }

    /// How long computing takes in the next `seconds`, as a multiple of the usual.
    fn slowness(&mut self, seconds: f64) -> f64 {
        self.seconds += seconds;
        for (walk, memory) in self.walks.iter_mut().zip([4.0, 60.0]) {
            let normal: f64 = (0..3).map(|_| self.rng.random_range(-1.0..1.0)).sum();
            let kept = (-seconds / memory).exp();
            *walk = *walk * kept + normal * (1.0 - kept * kept).sqrt();
        }
        let cold = 1.0 + self.program.cold * (-self.seconds / 4.0).exp();
        cold * (self.drift * (0.85 * self.walks[0] + 0.5 * self.walks[1])).exp()
    }

    /// Sends a step, or its start if `hopeless` requests are late. Returns its tail and answers a second.
    fn send(&mut self, rate: f64, seconds: f64, hopeless: usize) -> (f32, f32) {
        let Program { workers, times: [even, random, wait], pauses, target, .. } = self.program;
        let (mut free, mut times, mut late) = (vec![0.0_f64; workers], Vec::new(), 0);
        let (mut now, mut drawn, mut slowness) = (0.0, 0.0, 1.0);
        while now < 1e3 * seconds && late < hopeless {
            let mut pause = if self.rng.random_bool(pauses.0) { pauses.1 * slowness } else { 0.0 };
            if now >= drawn {
                (drawn, slowness) = (drawn + 250.0, self.slowness(0.25));
                // The hypervisor stops it too.
                pause +=
                    if self.rng.random_bool(self.drift) { 4.0 * self.exponential() } else { 0.0 };
            }
            if pause > 0.0 {
                free.iter_mut().for_each(|free| *free = free.max(now) + pause);
            }
            let takes = (even + random * self.exponential()) * slowness + wait;
            let first = free.iter_mut().min_by(|a, b| a.total_cmp(b)).unwrap();
            *first = first.max(now) + takes;
            late += usize::from(*first - now > target);
            times.push(*first - now);
            now += 1e3 * self.exponential() / rate;
        }
        let (count, end) = (times.len(), free.into_iter().fold(now, f64::max));
        let p99 = *times.select_nth_unstable_by(count * 99 / 100, f64::total_cmp).1;
        ((p99 / target) as f32, (1e3 * count as f64 / end) as f32)
    }

    fn offer(&mut self) -> f64 {
        let mut search = LoadSearch::new(100.0, 0.01, Duration::ZERO);
        while let Some(Step { rate, seconds, .. }) = search.next_step() {
            let hopeless = (0.1 * rate * seconds) as usize + 5;
            let (tail, served) = self.send(rate.into(), seconds.into(), hopeless);
            let ([cores, mean, p50, p90, cold], origin) = ([1.0; 5], Origin::LoadTest);
            let held = tail <= 1.0;
            let point = Point {
                rate,
                cores,
                mean,
                p50,
                p90,
                tail,
                held,
                seconds,
                cold,
                origin,
                at: 0,
                total: 0.0,
                pressure: 0.0,
            };
            let outcome = StepOutcome { point, served, fullness: 0.0, spoiled: None };
            search.handle_step(Duration::from_secs_f64(self.seconds), outcome);
        }
        let points = search.finish().0;
        let offer = points.iter().rfind(|point| point.held && point.origin.tells_tail());
        offer.map_or(1.0, |point| point.rate.into())
    }

    /// Whether `offer` holds for a client, and the best rate of a sweep that ends at two misses in a row.
    fn judge(&mut self, offer: f64) -> (bool, f64) {
        let mut holds = |rate| self.send(rate, 12.0, usize::MAX).0 <= 1.0;
        let (held, mut rate) = (holds(offer), offer);
        let (mut best, mut misses) = if held { (offer, 0) } else { (0.0, 1) };
        while misses < 2 {
            rate *= 1.06;
            (best, misses) = if holds(rate) { (rate, 0) } else { (best, misses + 1) };
        }
        (held, best)
    }
}

/// The shares of `program`'s trials whose offer missed, and in which it was under 80% of the best.
fn failures(program: Program, drift: f64) -> [f64; 2] {
    let mut failed = [0.0; 2];
    for seed in 0..SEEDS {
        let rng = SmallRng::seed_from_u64(seed);
        let mut machine = Machine { program, drift, walks: [0.0; 2], seconds: 0.0, rng };
        let offer = machine.offer();
        let (held, best) = machine.judge(offer);
        failed[0] += f64::from(!held);
        failed[1] += f64::from(held && offer < 0.8 * best);
    }
    let failed = failed.map(|count| count / SEEDS as f64);
    println!("drift {drift}, {}: {failed:.3?}", program.name);
    failed
}

/// Those shares over all of [`PROGRAMS`] are at most `bounds`.
fn check(drift: f64, bounds: [f64; 2]) {
    let each = PROGRAMS.map(|program| failures(program, drift));
    let all = [0, 1].map(|at| each.iter().map(|it| it[at]).sum::<f64>() / each.len() as f64);
    println!("drift {drift}, all: {all:.3?}");
    assert!(all[0] <= bounds[0] && all[1] <= bounds[1], "{all:?}");
}

#[test]
fn on_a_steady_machine_nearly_every_offer_holds_and_is_near_the_best() {
    check(0.02, [0.025, 0.025]);
}

#[test]
fn a_drift_of_a_twentieth_spoils_few() {
    check(0.05, [0.04, 0.06]);
}

/// No rate is then both safe in a slow spell and 80% of a fast one's best.
#[test]
fn a_drift_of_a_tenth_spoils_a_minority() {
    check(0.1, [0.12, 0.2]);
}

/// Nor is there one if the tail is near its target at any rate, since the judge then tosses a coin.
#[test]
fn a_tail_that_is_always_long_gets_a_rate_that_mostly_holds() {
    assert!(failures(LONG_PAUSES, 0.05)[0] <= 0.15);
}

//! A load test beside live traffic, with which it shares a store that serves one request at a time.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_lifecycle::{LoadSearch, QueueWatch, Step, StepOutcome};
use tailbound_model::{Origin, Point};
use tailbound_wire::{SharedLimit, TestEnd};

const TARGET: f64 = 0.1;

struct Store {
    random: Xoshiro256PlusPlus,
    capacity: f64,
    live_rate: f64,
    /// The live requests, and the late ones among them.
    live: (u32, u32),
}

impl Store {
    fn take(&mut self, step: Step) -> StepOutcome {
        let time = Duration::from_secs_f64;
        let all = self.live_rate + f64::from(step.rate);
        let mut watch = QueueWatch::new(step.slow.unwrap_or(Duration::MAX));
        let (mut now, mut free_at, mut took) = (0.0, 0.0, Vec::new());
        let (mut open, mut queued) = (VecDeque::new(), false);
        while now < f64::from(step.seconds) || now < free_at {
            now -= (1.0 - self.random.random::<f64>()).ln() / all;
            while let Some((due, end)) = open.pop_front_if(|(_, end)| *end <= now) {
                watch.handle_answer(time(end), time(due));
            }
            queued |= watch.is_queueing(time(now));
            // As in the real sender, no step is empty.
            let is_live = !took.is_empty() && self.random.random_bool(self.live_rate / all);
            if is_live || took.is_empty() || !queued && now < f64::from(step.seconds) {
                free_at = f64::max(free_at, now) + 1.0 / self.capacity;
                if is_live {
                    self.live = (self.live.0 + 1, self.live.1 + u32::from(free_at - now > TARGET));
                } else {
                    watch.handle_sent(time(now));
                    open.push_back((now, free_at));
                    took.push((free_at - now) as f32);
                }
            }
        }
        took.sort_by(f32::total_cmp);
        let at = |share: f32| took.get((share * took.len() as f32) as usize).map_or(0.0, |it| *it);
        let tail = at(0.99) / TARGET as f32;
        let point = Point {
            rate: step.rate,
            cores: step.rate * 1e-4,
            mean: at(0.5),
            p50: at(0.5),
            p90: at(0.9),
            tail,
            held: tail <= 1.0 && !queued,
            seconds: step.seconds,
            cold: 1.0,
            origin: Origin::LoadTest,
            at: 0,
            total: 0.0,
            pressure: 0.0,
        };
        let served = step.rate.min((self.capacity - self.live_rate) as f32);
        StepOutcome { point, served, fullness: 0.0, spoiled: None }
    }

    /// Gives what a whole test finds, and the highest rate that it sent.
    fn test(&mut self, limit: Option<SharedLimit>) -> (Vec<Point>, TestEnd, f32) {
        let mut search = LoadSearch::new(self.live_rate as f32 / 2.0, 0.01, Duration::ZERO);
        if let Some(limit) = limit {
            search = search.sharing(limit, Duration::from_secs_f64(TARGET));
        }
        let (mut now, mut highest) = (Duration::ZERO, 0.0);
        while let Some(step) = search.next_step() {
            (now, highest) = (now + Duration::from_secs_f32(step.seconds), step.rate.max(highest));
            search.handle_step(now, self.take(step));
        }
        let (points, end) = search.finish();
        (points, end, highest)
    }

    fn late_share(&self) -> f64 {
        f64::from(self.live.1) / f64::from(self.live.0)
    }
}

fn store(seed: u64, capacity: f64, used: f64) -> Store {
    let random = Xoshiro256PlusPlus::seed_from_u64(seed);
    Store { random, capacity, live_rate: used * capacity, live: (0, 0) }
}

fn limit(rate: Option<u64>) -> Option<SharedLimit> {
    Some(SharedLimit { target: Duration::from_secs_f64(TARGET), rate })
}

#[test]
fn a_test_that_shares_a_dependency_keeps_the_live_promise_and_still_proves_a_rate() {
    for seed in 0..20 {
        for (capacity, used) in [(320.0, 0.2), (320.0, 0.5), (320.0, 0.7), (5000.0, 0.5)] {
            let mut store = store(seed, capacity, used);
            let (points, end, _) = store.test(limit(None));
            let case = format!("seed {seed}, {used} of {capacity}");
            assert!(store.late_share() < 0.005, "{case}: {} were late", store.late_share());
            // The queue was not the program's own, so it rules no rate out.
            assert!(end != TestEnd::Target && points.iter().all(|it| it.held), "{case}");
            let proof = points.iter().rfind(|it| it.origin == Origin::LoadTest);
            let proven = proof.map_or(0.0, |it| it.rate);
            let spare = (capacity * (1.0 - used)) as f32;
            assert!((0.3 * spare..1.1 * spare).contains(&proven), "{case}: {proven}");
        }
    }
}

#[test]
fn a_search_for_the_limit_would_break_that_promise() {
    let mut store = store(0, 320.0, 0.5);
    store.test(None);
    assert!(store.late_share() > 0.02, "{}", store.late_share());
}

#[test]
fn a_dependency_gets_no_more_than_it_promises() {
    for most in [10, 200] {
        let (points, _, highest) = store(0, 5000.0, 0.1).test(limit(Some(most)));
        assert_eq!(highest, most as f32);
        assert!(points.iter().any(|it| it.held && it.rate > 0.8 * highest), "{points:?}");
    }
}

#[test]
fn a_program_that_misses_its_target_at_any_rate_is_still_found_out() {
    let (points, end, _) = store(0, 5.0, 0.01).test(limit(None));
    assert!(end == TestEnd::Target && points.iter().all(|it| !it.held), "{points:?}");
}

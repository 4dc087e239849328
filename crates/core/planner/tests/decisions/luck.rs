//! Replicas whose requests miss at random, over many seeds: luck proves none, and good ones get through.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::Rollout;
use tailbound_model::Quantile;
use tailbound_wire::{BudgetState, ErrorBudget};

use crate::{
    turns::{drain, serving},
    world::{IDLE, Program},
};

const SEEDS: u64 = 20;

/// The chance that a request misses, by the seconds since the replica's start.
type Chance = fn(u32) -> f64;

/// What a host makes of one replica's requests. It has each window's count and misses, latest first.
#[derive(Default)]
struct Meter(Vec<(u64, u64)>);

impl Meter {
    fn measure(&mut self, rng: &mut SmallRng, rate: f64, chance: Chance) -> Program {
        let age = self.0.len() as u32;
        let requests = (f64::from(age + 1) * rate).ceil() - (f64::from(age) * rate).ceil();
        let missed = (0..requests as u32).filter(|_| rng.random_bool(chance(age))).count();
        self.0.insert(0, (requests as u64, missed as u64));
        let minute = || self.0.iter().take(60);
        let bad = || minute().map(|it| Quantile::P99.breaks_window(it.1, it.0));
        let pool = |n| minute().take(n).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let good_for = bad().take_while(|it| !it).count() as u8;
        let pooled = pool(((2400.0 / rate) as usize).max(10));
        let is_habit = good_for < 5 && pooled.1 >= Quantile::P99.convincing(pooled.0).max(7);
        let (count, late) = if is_habit { pooled } else { pool(8) };
        let bad_among = |n| bad().take(n).filter(|it| *it).count();
        let is_breached = bad_among(8) >= 5 || is_habit && bad_among(60) >= 7;
        let budget = ErrorBudget {
            state: if is_breached { BudgetState::Breached } else { BudgetState::Within },
            bad_for: bad().take_while(|it| *it).count() as u8,
            good_for,
            late_share: late as f32 / count.max(1) as f32,
            ..ErrorBudget::UNSPENT
        };
        Program { requests: requests as u32, late: missed as u32, budget, ..IDLE }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Drain,
    Deploy,
    StopFirst,
    Canary,
}

/// The seconds until the new replica had replaced the old one for good, if it did in five minutes.
fn replace(way: Way, rate: f64, [old, new]: [Chance; 2], seed: u64) -> Option<u32> {
    let fields = match way {
        Way::Drain | Way::Deploy => "promise",
        Way::StopFirst => "promise; replace = 'stop-first'",
        Way::Canary => "promise; canary.hold = '5s'",
    };
    let (mut world, mut rng) = (serving(2, fields), SmallRng::seed_from_u64(seed));
    let (mut before, mut after) = (Meter::default(), Meter::default());
    let host = world.ready("web").remove(0);
    for _ in 0..90 {
        world.programs.insert("v1", before.measure(&mut rng, rate, old));
        world.run(1);
    }
    match way {
        Way::Drain => drain(&mut world, &host),
        _ => drop(world.accept(&format!("web v2; {fields}"))),
    }
    for second in 1..=300 {
        let (old, new) = (before.measure(&mut rng, rate, old), after.measure(&mut rng, rate, new));
        world.programs.extend([("v1", if way == Way::Drain { new } else { old }), ("v2", new)]);
        world.on_host.extend((way == Way::Drain).then(|| (host.clone(), old)));
        world.run(1);
        let job = world.job("web");
        match way {
            Way::Drain if world.ledger.is_drained(world.host(&host)) => return Some(second),
            Way::Drain => {}
            _ if job.spec().template.command[0] == "v1" => return None,
            _ if job.rollout == Rollout::Complete => return Some(second),
            _ => {}
        }
    }
    None
}

/// Those times, sorted, for the seeds on which it got through.
fn times(way: Way, rate: f64, chances: [Chance; 2], seeds: u64) -> Vec<u32> {
    let mut times = Vec::from_iter((0..seeds).filter_map(|it| replace(way, rate, chances, it)));
    times.sort_unstable();
    times
}

#[test]
fn a_lucky_run_does_not_prove_a_replica_that_has_missed() {
    let at_random: Chance = |age| if age == 0 { 1.0 } else { 0.6 };
    let in_runs: Chance = |age| f64::from(age % 15 < 9);
    let each_fifth: Chance = |age| f64::from(age % 5 == 0);
    for way in [Way::Drain, Way::Deploy, Way::StopFirst] {
        for (new, seeds) in [(at_random, SEEDS), (in_runs, 1), (each_fifth, 1)] {
            assert_eq!(times(way, 1.0, [|_| 0.0, new], seeds), [0; 0], "{way:?}");
        }
    }
}

#[test]
fn a_replica_that_has_recovered_gets_through_at_any_rate() {
    for (rate, cold, outage) in [(0.1, 62, 230), (1.0, 18, 115), (100.0, 8, 106)] {
        for way in [Way::Drain, Way::Deploy, Way::StopFirst] {
            let took = replace(way, rate, [|_| 0.0, |age| f64::from(age < 2)], 0);
            assert!(took.is_some_and(|it| it <= cold), "{way:?}, {rate}: {took:?}");
        }
        let took = replace(Way::Drain, rate, [|_| 0.0, |age| f64::from(age < 100)], 0);
        assert!(took.is_some_and(|it| it <= outage), "{rate}: {took:?}");
    }
    assert!(replace(Way::Canary, 100.0, [|_| 0.0, |age| f64::from(age < 2)], 0).is_some());
}

#[test]
fn a_replica_that_misses_as_the_old_one_does_gets_through() {
    for rate in [1.0, 100.0] {
        assert_eq!(times(Way::Drain, rate, [|_| 0.2; 2], SEEDS).len() as u64, SEEDS, "{rate}");
    }
    for way in [Way::Deploy, Way::StopFirst] {
        let took = replace(way, 1.0, [|age| f64::from(age % 7 == 0); 2], 0);
        assert!(took.is_some_and(|it| it <= 10), "{way:?}: {took:?}");
    }
}

#[test]
fn a_cold_start_is_forgiven_though_few_requests_follow() {
    let cold: Chance = |age| f64::from(age < 27 && age / 3 % 2 == 0);
    assert!(replace(Way::Deploy, 1.0 / 3.0, [|_| 0.0, cold], 0).is_some());
}

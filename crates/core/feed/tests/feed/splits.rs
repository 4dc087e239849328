//! Splits that leave some hosts with some of the replicas, and the rest with the others.

use std::time::Duration;

use rand::RngExt;
use tailbound_feed::{Attempts, JobWindow};
use tailbound_model::JobId;
use tailbound_sketch::{Recorder, Summary};

use crate::{
    fleet::{Fleet, TARGET, requests},
    windows::{HOSTS, PER_HOST, assert_exact, seconds, steady},
};

/// The first relay and its hosts keep replica 0, and the second keeps the other two.
fn split(fleet: &mut Fleet) {
    fleet.cuts = vec![(0, 1), (0, 2), (1, 0)];
}

fn heal(fleet: &mut Fleet) {
    (fleet.cuts, fleet.trouble) = (Vec::new(), 0.0);
    steady(fleet, 60);
}

#[test]
fn the_history_is_exact_within_a_minute_of_a_split_of_up_to_five_minutes() {
    for (seed, length) in (0..).zip((5..=290).step_by(15)) {
        let mut fleet = Fleet::new(seed, HOSTS);
        steady(&mut fleet, 10);
        fleet.trouble = 0.02 * (seed % 3) as f64;
        split(&mut fleet);
        steady(&mut fleet, length);
        heal(&mut fleet);
        assert_exact(&fleet, fleet.second() - 2, &format!("after a split of {length} s"));
        assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)), "{length} s");
    }
}

#[test]
fn hosts_and_a_replica_that_start_during_a_split_lose_nothing() {
    let mut fleet = Fleet::new(1, HOSTS);
    split(&mut fleet);
    steady(&mut fleet, 60);
    fleet.replicas[0] = fleet.new_replica();
    steady(&mut fleet, 60);
    heal(&mut fleet);
    assert_exact(&fleet, fleet.second() - 2, "no host had heard of the other side");
}

#[test]
fn splits_that_keep_changing_shape_lose_nothing() {
    for seed in 0..40 {
        let mut fleet = Fleet::new(seed, HOSTS);
        steady(&mut fleet, 10);
        for _ in 0..6 {
            let links = (0..2).flat_map(|relay| (0..3).map(move |replica| (relay, replica)));
            fleet.cuts = links.filter(|_| fleet.random.random_bool(0.5)).collect();
            let length = fleet.random.random_range(1..48);
            steady(&mut fleet, length);
        }
        heal(&mut fleet);
        assert_exact(&fleet, fleet.second() - 2, &format!("seed {seed}"));
    }
}

#[test]
fn a_split_of_most_of_an_hour_loses_nothing() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);

    split(&mut fleet);
    steady(&mut fleet, 3000);
    for _ in 0..7 {
        heal(&mut fleet);
        assert_coverage_is_the_share_counted(&fleet);
    }
    assert_exact(&fleet, fleet.second() - 2, "seven minutes after healing");
    assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)));
}

/// A host's second is covered only once those on each side of it are counted too.
fn assert_coverage_is_the_share_counted(fleet: &Fleet) {
    let windows = seconds(fleet, fleet.history.manifest.settled_until());
    for near in windows.windows(3) {
        let counts = near.iter().map(|window| window.sketch.count());
        let share = counts.min().unwrap() as f64 / (HOSTS as u64 * PER_HOST) as f64;
        assert_eq!(near[1].coverage, share, "at {}", near[1].start);
    }
}

#[test]
fn a_split_beyond_what_hosts_can_hold_takes_bounded_memory_and_shows_in_coverage() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);

    split(&mut fleet);
    let bulky = |job, second| JobWindow::of_spans(JobId(job), second, spread());
    let others: Vec<_> = (2..200).map(|job| bulky(job, 0)).collect();
    for _ in 0..600 {
        steady(&mut fleet, 1);
        let second = fleet.second() - 1;
        for host in &mut fleet.hosts[..2] {
            let windows = others.iter().map(|it| JobWindow { second, ..it.clone() }).collect();
            host.feed.push_sketches(fleet.now, None, windows);
        }
    }
    let kept = fleet.hosts[1].feed.backlog().0 / 2;
    assert!((100..500).contains(&kept), "{kept} s");
    (0..3).for_each(|_| heal(&mut fleet));
    assert_coverage_is_the_share_counted(&fleet);
    let windows = seconds(&fleet, fleet.second() - 2);
    assert!(windows.iter().any(|window| window.coverage < 1.0));
    assert!(windows.iter().rev().take(170 + kept).all(|window| window.coverage == 1.0));
}

/// Requests that fill as many buckets as a real service's.
fn spread() -> Summary {
    let mut recorder = Recorder::new(&[TARGET]);
    (1..1000).for_each(|n| recorder.record(Duration::from_micros(500 + n * n / 50), false));
    recorder.summary()
}

#[test]
fn a_dead_replica_costs_no_loss_and_none_of_the_hosts_memory() {
    let mut fleet = Fleet::new(1, HOSTS);
    fleet.replicas[2].reachable = false;
    steady(&mut fleet, 400);
    assert!(fleet.hosts.iter().all(|host| matches!(host.feed.backlog(), (..=2, 0))));
    fleet.replicas[2] = fleet.new_replica();
    steady(&mut fleet, 15);
    assert_exact(&fleet, fleet.second() - 2, "after its return");
    assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)));
}

#[test]
fn a_leader_that_cannot_keep_up_is_resent_nothing() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);
    fleet.replicas[0].swamped = Some(0);
    steady(&mut fleet, 120);
    assert_eq!(fleet.replicas[0].swamped.take(), Some(0));
    heal(&mut fleet);
    assert_exact(&fleet, fleet.second() - 2, "once it keeps up");
}

#[test]
fn an_agent_that_dies_in_a_split_or_just_after_loses_none_of_what_it_had_spilled() {
    for (seed, healed_for) in (0..).zip([0, 0, 2, 4]) {
        let mut fleet = Fleet::new(seed, HOSTS);
        steady(&mut fleet, 10);
        let late = Duration::from_secs(2);
        assert_eq!(fleet.hosts[0].feed.spill(fleet.now, late, 0), None, "a sound host");
        split(&mut fleet);
        steady(&mut fleet, 50);
        if healed_for > 0 {
            fleet.cuts.clear();
            steady(&mut fleet, healed_for);
        }
        let (died, mut starts) = (fleet.second(), Vec::new());
        for index in [1, 3] {
            let (old, new) = (&fleet.hosts[index], fleet.now);
            let (start, spill) = (old.hello.incarnation, old.feed.spill(new, late, 0).unwrap());
            fleet.hosts[index] = fleet.new_host(index);
            fleet.hosts[index].feed.inherit(start, spill.deltas);
            starts.push(start);
        }
        steady(&mut fleet, 5);
        heal(&mut fleet);
        let windows = seconds(&fleet, fleet.second() - 2);
        assert!(windows.iter().all(|it| it.sketch.count() == HOSTS as u64 * PER_HOST));
        let doubted = Vec::from_iter(windows.iter().filter(|it| it.coverage < 1.0));
        assert!(doubted.len() <= 3, "{doubted:?}");
        assert!(doubted.iter().any(|it| it.start == died - 1), "its last second");
        assert!(
            [1, 3]
                .map(|at| &fleet.hosts[at])
                .iter()
                .zip(starts)
                .all(|(it, start)| !it.feed.is_resending(start))
        );
    }
}

#[test]
fn hosts_that_return_long_after_a_split_make_the_history_whole() {
    for (emptied, away) in [(true, 50), (false, 700)] {
        let mut fleet = Fleet::new(1, HOSTS);
        steady(&mut fleet, 30);
        split(&mut fleet);
        if emptied {
            fleet.replicas[0] = fleet.new_replica();
        }
        steady(&mut fleet, 12);
        fleet.hosts.iter_mut().filter(|it| it.relay == 0).for_each(|it| it.reachable = false);
        steady(&mut fleet, 3);
        fleet.hosts.iter_mut().for_each(|host| host.reachable = false);
        fleet.cuts.clear();
        steady(&mut fleet, away);

        fleet.hosts.iter_mut().for_each(|host| host.reachable = true);
        (0..3).for_each(|_| heal(&mut fleet));
        assert_exact(&fleet, fleet.second() - 2, &format!("{away} s away"));
    }
}

#[test]
fn batch_work_of_both_sides_is_counted_when_their_hosts_return() {
    let mut fleet = Fleet::new(1, 2);
    let run = |fleet: &mut Fleet, seconds, attempts: bool| {
        for _ in 0..seconds {
            fleet.run(1000);
            let (now, second) = (fleet.now, fleet.second() - 1);
            for (job, host) in (1..).zip(&mut fleet.hosts) {
                if attempts {
                    host.feed.push_attempt(now, Attempts::one(true, Duration::ZERO));
                }
                let window = JobWindow::of_spans(JobId(job), second, requests(PER_HOST, 0));
                host.feed.push_sketches(now, Some(second), vec![window]);
            }
        }
    };
    run(&mut fleet, 30, false);
    split(&mut fleet);
    run(&mut fleet, 6, true);
    run(&mut fleet, 6, false);
    fleet.hosts[0].reachable = false;
    run(&mut fleet, 3, false);
    fleet.hosts[1].reachable = false;
    fleet.cuts.clear();
    run(&mut fleet, 700, false);

    fleet.hosts.iter_mut().for_each(|host| host.reachable = true);
    run(&mut fleet, 180, false);
    let account = fleet.history.manifest.account(0..fleet.second(), None, &fleet.history);
    assert_eq!(account.unwrap().attempts.finished, 12);
}

//! Splits that leave some hosts with some of the replicas, and the rest with the others.

use std::time::Duration;

use rand::RngExt;
use tailbound_feed::{Attempts, JobWindow};
use tailbound_model::JobId;
use tailbound_sketch::{Recorder, Summary};

use crate::{
    fleet::{EPOCH, Fleet, JOB, TARGET, requests},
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
fn every_replica_is_exact_within_a_minute_of_a_split_of_up_to_five_minutes() {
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
    fleet.in_ledger = HOSTS;
    split(&mut fleet);
    steady(&mut fleet, 3000);
    for _ in 0..7 {
        heal(&mut fleet);
        assert_coverage_is_the_share_counted(&fleet);
    }
    assert_exact(&fleet, fleet.second() - 2, "seven minutes after healing");
    assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)));
}

fn assert_coverage_is_the_share_counted(fleet: &Fleet) {
    for replica in 0..3 {
        for window in seconds(fleet, replica, fleet.second() - 2) {
            let share = window.sketch.count() as f64 / (HOSTS as u64 * PER_HOST) as f64;
            assert_eq!(window.coverage, share, "replica {replica} at {}", window.start);
        }
    }
}

#[test]
fn a_split_beyond_what_hosts_can_hold_takes_bounded_memory_and_shows_in_coverage() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);
    fleet.in_ledger = HOSTS;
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
    let kept = fleet.hosts[0].feed.backlog().0 / 2;
    assert!((100..500).contains(&kept), "{kept} s");
    (0..3).for_each(|_| heal(&mut fleet));
    assert_coverage_is_the_share_counted(&fleet);
    let windows = seconds(&fleet, 1, fleet.second() - 2);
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
fn a_dead_replica_costs_no_loss_and_its_return_frees_the_hosts_memory() {
    let mut fleet = Fleet::new(1, HOSTS);
    fleet.replicas[2].reachable = false;
    steady(&mut fleet, 400);
    assert!(fleet.hosts.iter().all(|host| matches!(host.feed.backlog(), (..=400, 0))));
    fleet.replicas[2] = fleet.new_replica();
    steady(&mut fleet, 15);
    assert_exact(&fleet, fleet.second() - 2, "after its return");
    assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)));
}

#[test]
fn a_replica_that_cannot_keep_up_is_resent_less_than_it_is_sent() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);
    fleet.replicas[2].swamped = Some(0);
    steady(&mut fleet, 120);
    let resent = fleet.replicas[2].swamped.take().unwrap();
    assert!(resent < 120 * HOSTS / 2, "{resent} deltas were resent");
    assert!(fleet.replicas[2].history.counts().refills <= 6);
    heal(&mut fleet);
    assert_exact(&fleet, fleet.second() - 2, "once it keeps up");
}

#[test]
fn followers_that_fell_behind_need_one_copy_however_slow_and_no_resends_after_it() {
    for copy_seconds in [2, 10, 18, 40] {
        let mut fleet = Fleet::new(1, HOSTS);
        fleet.copy_time = Duration::from_secs(copy_seconds);
        steady(&mut fleet, 10);
        fleet.replicas[1..].iter_mut().for_each(|replica| replica.reachable = false);
        steady(&mut fleet, 120);
        fleet.replicas[1..].iter_mut().for_each(|replica| replica.reachable = true);
        steady(&mut fleet, 8);
        let resent = |fleet: &Fleet| fleet.replicas.iter().map(|it| it.resent).sum::<usize>();
        let before = resent(&fleet);
        steady(&mut fleet, 200);
        let refills = fleet.replicas.iter().map(|replica| replica.history.counts().refills);
        assert_eq!(refills.collect::<Vec<_>>(), [0, 1, 1], "copies of {copy_seconds} s");
        assert_eq!(resent(&fleet), before, "copies of {copy_seconds} s");
        assert_exact(&fleet, fleet.second() - 2, &format!("copies of {copy_seconds} s"));
        assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)));
        let totals: Vec<_> = fleet.replicas.iter().map(|it| it.history.totals()).collect();
        assert!(totals.iter().all(|total| total[0].1.series.requests().count()
            <= totals[0][0].1.series.requests().count()));
    }
}

#[test]
fn resends_yield_while_receipts_are_slow_even_though_all_arrive() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);
    fleet.replicas.iter_mut().for_each(|replica| replica.swamped = Some(0));
    steady(&mut fleet, 60);
    fleet.replicas.iter_mut().for_each(|replica| replica.swamped = None);
    fleet.hosts.iter_mut().for_each(|host| host.lag = Duration::from_millis(1200));
    steady(&mut fleet, 20);
    let before = fleet.replicas[0].resent;
    steady(&mut fleet, 60);
    let resent = fleet.replicas[0].resent - before;
    assert_eq!(resent, 10 * HOSTS, "each host sends one every 6 s");
    fleet.hosts.iter_mut().for_each(|host| host.lag = Duration::ZERO);
    heal(&mut fleet);
    assert_exact(&fleet, fleet.second() - 2, "once receipts are prompt");
}

#[test]
fn a_replica_that_keeps_falling_behind_spends_little_of_its_time_on_slow_copies() {
    let mut fleet = Fleet::new(1, HOSTS);
    fleet.copy_time = Duration::from_secs(9);
    steady(&mut fleet, 10);
    fleet.replicas[2].swamped = Some(0);
    steady(&mut fleet, 300);
    assert_eq!(fleet.replicas[2].history.counts().refills, 3);
    fleet.replicas[2].swamped = None;
    heal(&mut fleet);
    assert_exact(&fleet, fleet.second() - 2, "once it keeps up");
}

#[test]
fn a_replica_that_was_away_as_an_agent_died_gets_its_last_seconds_from_a_peer() {
    for away in [1, 2, 4] {
        let mut fleet = Fleet::new(1, HOSTS);
        steady(&mut fleet, 10);
        fleet.replicas[2].reachable = false;
        steady(&mut fleet, away + 1);
        fleet.hosts[0] = fleet.new_host(0);
        fleet.replicas[2].reachable = true;
        steady(&mut fleet, 90);
        let counted = |replica: usize| {
            let whole = fleet.replicas[replica].history.latency(JOB, EPOCH..EPOCH + 60, 3600);
            whole.iter().map(|window| window.sketch.count()).sum::<u64>()
        };
        assert_eq!(counted(2), counted(0), "{away} s away");
        let refills = fleet.replicas.iter().map(|replica| replica.history.counts().refills);
        assert_eq!(refills.collect::<Vec<_>>(), [0, 0, 1], "{away} s away");
    }
}

#[test]
fn last_seconds_of_dead_agents_that_different_replicas_hold_reach_all_without_a_wait_for_resends() {
    for tails in [&[3, 2][..], &[2, 2], &[4, 2, 2]] {
        let mut fleet = Fleet::new(1, HOSTS);
        steady(&mut fleet, 10);
        for (alone, &tail) in tails.iter().enumerate() {
            (0..3).for_each(|at| fleet.replicas[at].reachable = at == alone);
            steady(&mut fleet, tail);
            fleet.hosts[alone] = fleet.new_host(alone);
            fleet.replicas.iter_mut().for_each(|replica| replica.reachable = true);
            steady(&mut fleet, 3);
        }
        steady(&mut fleet, 5);
        let end = fleet.second() - 2;
        let counts = |fleet: &Fleet, at| {
            Vec::from_iter(seconds(fleet, at, end).iter().map(|it| it.sketch.count()))
        };
        let apart = [0, 1, 2].map(|at| counts(&fleet, at));
        let most = |second| apart.iter().map(|it: &Vec<u64>| it[second]).max().unwrap();
        let shown = Vec::from_iter((0..apart[0].len()).map(most));
        assert!(!apart.contains(&shown), "{tails:?}: one replica has it all");
        steady(&mut fleet, 30 * tails.len() as u64);
        for at in 0..3 {
            assert_eq!(counts(&fleet, at), shown, "{tails:?}: replica {at}");
            for window in seconds(&fleet, at, fleet.second() - 2) {
                let share = window.sketch.count() as f64 / (HOSTS as u64 * PER_HOST) as f64;
                assert!(window.coverage <= share, "{tails:?}: {window:?}");
                assert!(window.start < end || (window.coverage, share) == (1.0, 1.0), "{window:?}");
            }
        }
    }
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
        for index in 0..2 {
            let (old, new) = (&fleet.hosts[index], fleet.now);
            let (start, spill) = (old.hello.incarnation, old.feed.spill(new, late, 0).unwrap());
            fleet.hosts[index] = fleet.new_host(index);
            fleet.hosts[index].feed.inherit(start, spill.deltas);
            starts.push(start);
        }
        steady(&mut fleet, 5);
        heal(&mut fleet);
        for replica in 0..3 {
            let windows = seconds(&fleet, replica, fleet.second() - 2);
            assert!(windows.iter().all(|it| it.sketch.count() == HOSTS as u64 * PER_HOST));
            let doubted = Vec::from_iter(windows.iter().filter(|it| it.coverage < 1.0));
            assert!(doubted.len() <= 3, "{doubted:?}");
            assert!(doubted.iter().any(|it| it.start == died - 1), "its last second");
        }
        assert!(fleet.hosts.iter().zip(starts).all(|(it, start)| !it.feed.is_resending(start)));
    }
}

/// Each side of a split of 40 s has a host that then goes for good, if it is among the `gone`.
fn counts_after_hosts_go_in_a_split(gone: &[usize]) -> impl Iterator<Item = [Vec<u64>; 3]> {
    let mut fleet = Fleet::new(1, 7);
    // So that the second side counts more.
    [2, 4, 6].into_iter().for_each(|host| fleet.hosts[host].relay = 1);
    fleet.restart_relay(1);
    steady(&mut fleet, 10);
    split(&mut fleet);
    steady(&mut fleet, 40);
    fleet.run(1000);
    gone.iter().for_each(|host| fleet.hosts[*host].reachable = false);
    (0..900).map(move |_| {
        let count = |window: &tailbound_feed::Window| window.sketch.count();
        let counts =
            [0, 1, 2].map(|at| seconds(&fleet, at, EPOCH + 48).iter().map(count).collect());
        fleet.cuts.clear();
        steady(&mut fleet, 1);
        counts
    })
}

#[test]
fn no_second_shrinks_when_the_only_host_that_could_resend_it_is_gone() {
    for (gone, in_the_end) in [(&[0][..], 7), (&[0, 1], 6)] {
        let all = Vec::from_iter(counts_after_hosts_go_in_a_split(gone));
        for (time, pair) in all.windows(2).enumerate() {
            let (before, after) = (pair[0].iter().flatten(), pair[1].iter().flatten());
            assert!(before.zip(after).all(|(before, after)| before <= after), "{gone:?} at {time}");
        }
        let least = all.last().unwrap().iter().flatten().min();
        assert_eq!(least, Some(&(in_the_end * PER_HOST)), "{gone:?}");
    }
}

#[test]
fn sides_that_no_resend_can_make_whole_are_joined_within_a_minute() {
    let mut fleet = Fleet::new(1, HOSTS);
    fleet.hosts[1..].iter_mut().for_each(|host| host.feed.skip_silent_servers());
    fleet.hosts[1..].iter_mut().for_each(|host| host.relay = 1);
    fleet.restart_relay(1);
    let second_of = |fleet: &mut Fleet, alone: bool| {
        fleet.run(1000);
        (1..HOSTS).for_each(|host| fleet.close(host, spread()));
        let second = fleet.second() - 1;
        let window = JobWindow::of_spans(JobId(2), second, spread());
        fleet.hosts[0].feed.push_sketches(
            fleet.now,
            Some(second),
            Vec::from_iter(alone.then_some(window)),
        );
    };
    (0..10).for_each(|_| second_of(&mut fleet, true));
    split(&mut fleet);
    (0..45).for_each(|_| second_of(&mut fleet, true));
    fleet.run(1000);
    fleet.hosts[0].reachable = false;
    fleet.cuts.clear();
    (0..60).for_each(|_| second_of(&mut fleet, false));
    for replica in &fleet.replicas {
        let count = |job| replica.history.latency(job, EPOCH..EPOCH + 55, 55)[0].sketch.count();
        assert_eq!([JOB, JobId(2)].map(count), [5 * 55 * 999, 55 * 999]);
    }
}

#[test]
fn hosts_that_return_after_two_sides_were_joined_make_every_replica_whole() {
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
        assert!(fleet.replicas[0].history.counts().refills > 0, "the sides were not joined");
        fleet.hosts.iter_mut().for_each(|host| host.reachable = true);
        (0..3).for_each(|_| heal(&mut fleet));
        assert_exact(&fleet, fleet.second() - 2, &format!("{away} s away"));
    }
}

#[test]
fn batch_work_of_both_sides_is_counted_when_their_hosts_return_after_a_join() {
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
    assert!(fleet.replicas[0].history.counts().refills > 0, "the sides were not joined");
    fleet.hosts.iter_mut().for_each(|host| host.reachable = true);
    run(&mut fleet, 180, false);
    for replica in &fleet.replicas {
        let reading = replica.history.read(fleet.second(), 0..u64::MAX, None);
        let account = reading.account(0..fleet.second(), None, &Default::default(), &());
        assert_eq!(account.attempts.finished, 12);
    }
}

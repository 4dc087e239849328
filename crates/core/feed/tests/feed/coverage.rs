//! Coverage never claims more than a window holds, even of hosts that a replica has not heard.

use std::time::Duration;

use tailbound_feed::JobWindow;

use crate::{
    fleet::{EPOCH, Fleet, JOB, requests},
    windows::{PER_HOST, idle, seconds, steady},
};

/// Runs a fleet of two, and checks every window from `from` on after each second.
fn watch(fleet: &mut Fleet, length: u64, from: u64) {
    for _ in 0..length {
        steady(fleet, 1);
        for window in seconds(fleet, fleet.second()).iter().filter(|it| it.start >= from) {
            let counted = window.sketch.count() as f64 / (2 * PER_HOST) as f64;
            assert!(window.coverage <= counted, "at {}: {window:?}", fleet.second());
        }
    }
}

fn latest(fleet: &Fleet, count: usize) -> Vec<f64> {
    let windows = seconds(fleet, fleet.history.manifest.settled_until());
    let mut coverage: Vec<_> = windows.iter().rev().take(count).map(|it| it.coverage).collect();
    coverage.dedup();
    coverage
}

#[test]
fn a_host_is_missed_however_long_it_stays_away_after_all_replicas_restart() {
    for (sound, outage, away) in [(0, 23, 3), (20, 23, 3), (20, 0, 10), (20, 5, 45), (20, 5, 400)] {
        let mut fleet = Fleet::new(1, 2);
        steady(&mut fleet, sound);

        fleet.replicas.iter_mut().for_each(|replica| replica.reachable = false);
        fleet.hosts[1].reachable = false;
        steady(&mut fleet, outage);
        fleet.replicas = (0..3).map(|_| fleet.new_replica()).collect();
        watch(&mut fleet, away, EPOCH + 1);
        fleet.hosts[1].reachable = true;
        watch(&mut fleet, 70, EPOCH + 1);
        assert_eq!(latest(&fleet, 60), [1.0], "{sound} {outage} {away}");
    }
}

#[test]
fn a_host_that_was_given_up_is_missed_until_it_is_forgotten() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);

    fleet.hosts[1].reachable = false;
    watch(&mut fleet, 400, EPOCH);
    assert_eq!(latest(&fleet, 380), [0.5]);

    fleet.lives[1].end = fleet.second();
    steady(&mut fleet, 10);
    assert_eq!(latest(&fleet, 5), [1.0]);
}

#[test]
fn a_task_whose_host_falls_silent_before_its_first_window_is_missed() {
    let mut fleet = Fleet::new(1, 2);
    (fleet.hosts[1].reachable, fleet.lives[1].start) = (false, u64::MAX);
    steady(&mut fleet, 40);
    let from = fleet.second() + 1;
    fleet.lives[1].start = from;
    watch(&mut fleet, 20, from);
    assert_eq!(latest(&fleet, 15), [0.5]);
}

#[test]
fn a_late_vouch_counts_only_with_the_spans_that_went_before_it() {
    let mut fleet = Fleet::new(1, 1);
    fleet.run(1000);
    for round in 0..20 {
        // Each second's spans go up in three deltas, and some of those are lost at first.
        let second = fleet.second() - 1;
        let part = |back: u64| JobWindow {
            tasks: u32::from(back == 0),
            measured: f32::from(u8::from(back == 2)),
            spans_measured: 0.0,
            ..JobWindow::of_spans(JOB, second - back, requests(10, 0))
        };
        let parts = (0..=round.min(2)).map(part).collect();
        fleet.hosts[0].reachable = round % 5 != 3;
        fleet.hosts[0].feed.push_sketches(fleet.now, Some(second), parts);
        for _ in 0..20 {
            fleet.run(50);
            for window in seconds(&fleet, u64::MAX) {
                assert!(window.coverage == 0.0 || window.sketch.count() == 30, "{window:?}");
            }
        }
    }
    idle(&mut fleet, 6);
    let coverage: Vec<_> = seconds(&fleet, EPOCH + 18).iter().map(|it| it.coverage).collect();
    assert_eq!(coverage, [1.0; 18]);
}

#[test]
fn an_account_ends_where_a_task_with_no_requests_has_vouched() {
    let mut fleet = Fleet::new(1, 1);

    fleet.run(1250);
    let mut coverage = Vec::new();
    for round in 0..20 {
        let second = fleet.second() - 1;
        let closed = JobWindow { tasks: 1, ..JobWindow::empty(JOB, second) };
        let vouched = JobWindow { measured: 1.0, ..JobWindow::empty(JOB, second - 3) };
        let parts = [closed].into_iter().chain((round >= 3).then_some(vouched)).collect();
        fleet.hosts[0].feed.push_sketches(fleet.now, Some(second), parts);
        for _ in 0..20 {
            fleet.run(50);
            let account =
                fleet.history.manifest.account(EPOCH..u64::MAX, None, &fleet.history).unwrap();
            coverage.extend(account.services.iter().map(|it| it.2.coverage));
        }
    }
    coverage.dedup();
    assert_eq!(coverage, [1.0]);
}

#[test]
fn a_long_window_that_has_just_ended_or_is_still_open_counts_its_missing_seconds() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 20);
    fleet.run(950);
    let now = fleet.second() + 1;
    for (to, share) in [(now, 0.8), (now + 1, 0.6), (now + 3, 0.2)] {
        let windows = fleet.latency(JOB, to - 5..to, 5);
        let counted = windows[0].sketch.count() as f64 / (10 * PER_HOST) as f64;
        assert!(counted == share && (windows[0].coverage - share).abs() < 1e-9, "{windows:?}");
    }
}

#[test]
fn coverage_returns_to_one_although_a_task_ended_while_its_host_was_cut_off() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);
    fleet.hosts[1].reachable = false;
    steady(&mut fleet, 10);
    for round in 0..60 {
        fleet.run(1000);
        fleet.close(0, requests(PER_HOST, 0));
        let second = fleet.second() - 1;
        fleet.hosts[1].feed.push_sketches(fleet.now, Some(second), Vec::new());
        if round == 35 {
            assert_eq!(latest(&fleet, 40), [0.5]);
            (fleet.lives[1].end, fleet.hosts[1].reachable) = (second, true);
        }
    }
    assert_eq!(latest(&fleet, 75), [1.0]);
    assert_eq!(fleet.hosts[1].feed.backlog(), (1, 0), "only the newest");
}

#[test]
fn coverage_returns_to_one_although_a_task_ended_while_the_server_was_cut_off() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);
    fleet.replicas.iter_mut().for_each(|it| it.reachable = false);
    for round in 0..80 {
        fleet.run(1000);
        fleet.close(0, requests(PER_HOST, 0));
        let second = fleet.second() - 1;
        fleet.hosts[1].feed.push_sketches(fleet.now, Some(second), Vec::new());
        if round == 28 {
            fleet.lives[1].end = second;
            fleet.replicas.iter_mut().for_each(|it| it.reachable = true);
        }
    }
    assert_eq!(latest(&fleet, 85), [1.0]);
    assert_eq!(fleet.hosts[1].feed.backlog(), (1, 0), "only the newest");
}

#[test]
fn a_server_that_hears_a_new_agent_first_does_not_doubt_the_second_in_which_it_left() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);
    fleet.run(1000);
    fleet.replicas[0].reachable = false;
    fleet.close(0, requests(PER_HOST, 0));
    fleet.close(1, requests(PER_HOST, 0));
    steady(&mut fleet, 1);
    let (old, last) = (&fleet.hosts[1], fleet.second() - 1);
    let (start, spill) = (old.hello.incarnation, old.feed.spill(fleet.now, Duration::ZERO, 0));
    fleet.hosts[1] = fleet.new_host(1);
    fleet.hosts[1].feed.inherit(start, spill.unwrap().deltas);
    steady(&mut fleet, 1);
    fleet.replicas[0].reachable = true;
    steady(&mut fleet, 30);
    let windows = fleet.latency(JOB, last - 4..last + 2, 1);
    assert_eq!(
        Vec::from_iter(windows.iter().map(|it| it.coverage)),
        [1.0, 1.0, 1.0, 1.0, 0.5, 0.5]
    );
}

#[test]
fn a_task_that_ended_while_its_agent_was_down_is_missed_in_the_next_agents_first_second() {
    for away in [1, 8] {
        let mut fleet = Fleet::new(1, 2);
        steady(&mut fleet, 10);
        let first = fleet.second() + away;
        for step in 0..away + 10 {
            fleet.run(1000);
            fleet.close(0, requests(PER_HOST, 0));
            if step == away {
                fleet.hosts[1] = fleet.new_host(1);
            }
            if step >= away {
                let second = fleet.second() - 1;
                fleet.hosts[1].feed.push_sketches(fleet.now, Some(second), Vec::new());
            }
        }
        let windows = fleet.latency(JOB, first - 1..first + 2, 1);
        let coverage = Vec::from_iter(windows.iter().map(|it| it.coverage));
        assert_eq!(coverage, [0.5, 0.5, 1.0], "{away} s");
    }
}

#[test]
fn a_task_that_ends_on_one_host_does_not_stand_in_for_that_of_a_silent_one() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);
    fleet.hosts[1].reachable = false;
    steady(&mut fleet, 10);
    let last = fleet.second() - 1;
    fleet.run(1000);
    fleet.hosts[0].feed.push_sketches(fleet.now, Some(last + 1), Vec::new());
    for wait in [500, 3000] {
        fleet.run(wait);
        let window = fleet.latency(JOB, last..last + 1, 1).remove(0);
        assert_eq!((window.sketch.count(), window.coverage), (PER_HOST, 0.5));
    }
}

#[test]
fn a_host_that_comes_back_empty_is_no_longer_missed() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);
    fleet.hosts[1] = fleet.new_host(1);
    for _ in 0..20 {
        fleet.run(1000);
        fleet.close(0, requests(PER_HOST, 0));
        let second = fleet.second() - 1;
        fleet.hosts[1].feed.push_sketches(fleet.now, Some(second), Vec::new());
    }
    let coverage: Vec<_> = seconds(&fleet, EPOCH + 25).iter().map(|it| it.coverage).collect();
    assert_eq!(coverage[12..], [1.0; 13]);
}

#[test]
fn a_task_that_started_just_before_an_outage_is_missed_while_its_agent_is_away() {
    for outage in [25, 100, 400] {
        let mut fleet = Fleet::new(1, 2);
        let idle = |fleet: &mut Fleet| {
            fleet.run(1000);
            fleet.close(0, requests(PER_HOST, 0));
            let second = fleet.second() - 1;
            fleet.hosts[1].feed.push_sketches(fleet.now, Some(second), Vec::new());
        };
        (0..10).for_each(|_| idle(&mut fleet));
        fleet.run(1000);
        fleet.replicas.iter_mut().for_each(|replica| replica.reachable = false);
        steady(&mut fleet, 6);
        let (old, gone) = (&fleet.hosts[1], fleet.second());
        let (start, spill) = (old.hello.incarnation, old.feed.spill(fleet.now, Duration::ZERO, 0));
        for _ in 0..8 {
            fleet.run(1000);
            fleet.close(0, requests(PER_HOST, 0));
        }
        fleet.hosts[1] = fleet.new_host(1);
        fleet.hosts[1].feed.inherit(start, spill.unwrap().deltas);
        steady(&mut fleet, outage - 14);
        fleet.replicas = (0..3).map(|_| fleet.new_replica()).collect();
        steady(&mut fleet, 120);
        let windows = fleet.latency(JOB, gone..gone + 20, 1);
        let coverage = Vec::from_iter(windows.iter().map(|it| it.coverage));
        assert_eq!(coverage, [&[0.5; 9][..], &[1.0; 11]].concat(), "{outage} s");
    }
}

#[test]
fn a_step_of_the_servers_clocks_that_no_host_hears_costs_no_coverage() {
    for (skew, length) in [(-12, 5), (-12, 20), (-100, 5), (12, 5), (100, 5)] {
        let mut fleet = Fleet::new(1, 2);
        steady(&mut fleet, 120);
        fleet.hosts.iter_mut().for_each(|host| host.reachable = false);
        fleet.replicas.iter_mut().for_each(|replica| replica.skew_seconds = skew);
        steady(&mut fleet, length);
        fleet.replicas.iter_mut().for_each(|replica| replica.skew_seconds = 0);
        steady(&mut fleet, 2);
        fleet.hosts.iter_mut().for_each(|host| host.reachable = true);
        steady(&mut fleet, 130);
        assert_eq!(latest(&fleet, 240), [1.0], "{skew} s for {length} s");
    }
}

//! No window is lost or counted twice, and coverage tells the truth meanwhile.

use std::time::Duration;

use rand::RngExt;
use tailbound_feed::{Breaches, Down, FloorOrder, HostEvent, JobWindow, Receipt, ToHost, Window};
use tailbound_model::Quantile;
use tailbound_sketch::Series;

use crate::fleet::{EPOCH, Fleet, Host, JOB, RELAYS, requests};

pub const HOSTS: usize = 6;
pub const PER_HOST: u64 = 1000;

pub fn steady(fleet: &mut Fleet, seconds: u64) {
    for _ in 0..seconds {
        fleet.run(1000);
        (0..fleet.hosts.len()).for_each(|host| fleet.close(host, requests(PER_HOST, 0)));
    }
}

/// Hosts close every second, even if they have no tasks.
pub fn idle(fleet: &mut Fleet, seconds: u64) {
    for _ in 0..seconds {
        fleet.run(1000);
        let (now, second) = (fleet.now, fleet.second() - 1);
        fleet
            .hosts
            .iter_mut()
            .for_each(|host| host.feed.push_sketches(now, Some(second), Vec::new()));
    }
}

pub fn seconds(fleet: &Fleet, until: u64) -> Vec<Window> {
    fleet.latency(JOB, EPOCH..until, 1)
}

pub fn assert_exact(fleet: &Fleet, until: u64, context: &str) {
    let whole: Vec<_> = (EPOCH..until).map(|at| (at, HOSTS as u64 * PER_HOST, 1.0)).collect();
    let windows = seconds(fleet, until);
    let seen: Vec<_> = windows.iter().map(|w| (w.start, w.sketch.count(), w.coverage)).collect();
    assert_eq!(seen, whole, "{context}");
}

#[test]
fn the_history_ends_up_exact_after_loss_repeats_and_restarts() {
    for seed in 0..100 {
        let mut fleet = Fleet::new(seed, HOSTS);
        steady(&mut fleet, 5);
        fleet.trouble = 0.1;
        let victim = fleet.random.random_range(0..3);
        for _ in 0..30 {
            let (host, relay) = (fleet.random.random_range(0..HOSTS), seed as usize % RELAYS);
            match fleet.random.random_range(0..5) {
                0 => fleet.restart_relay(relay),
                1 => fleet.hosts[host].reachable ^= true,
                2 => fleet.replicas[victim] = fleet.new_replica(),
                3 => fleet.replicas[victim].reachable ^= true,
                _ => {}
            }
            let pause = fleet.random.random_range(1..6);
            steady(&mut fleet, pause);

            for window in seconds(&fleet, fleet.second()) {
                let share = window.sketch.count() as f64 / (HOSTS as u64 * PER_HOST) as f64;
                assert!(share <= 1.0 && window.coverage <= share, "seed {seed}: {window:?}");
            }
        }
        fleet.trouble = 0.0;
        fleet.hosts.iter_mut().for_each(|host| host.reachable = true);
        fleet.replicas[victim].reachable = true;
        steady(&mut fleet, 40);
        assert_exact(&fleet, fleet.second() - 2, &format!("seed {seed}"));
        assert!(fleet.hosts.iter().all(|host| host.feed.backlog() <= (2, 0)), "seed {seed}");
    }
}

#[test]
fn no_delay_or_restart_makes_a_span_count_twice() {
    for seed in 0..60 {
        let mut fleet = Fleet::new(seed, HOSTS);
        (fleet.trouble, fleet.longest_delay) =
            (0.1 * (1 + seed % 6) as f64, Duration::from_secs(90));
        for _ in 0..30 {
            let (host, replica) =
                (fleet.random.random_range(0..HOSTS), fleet.random.random_range(0..3));
            match fleet.random.random_range(0..6) {
                0 => fleet.restart_relay(replica % RELAYS),
                1 => fleet.hosts[host].lag = Duration::from_secs(fleet.random.random_range(0..45)),
                2 => {
                    fleet.hosts[host] =
                        Host { relay: fleet.hosts[host].relay, ..fleet.new_host(host) }
                }
                3 => fleet.replicas[replica] = fleet.new_replica(),
                4 => fleet.replicas[replica].reachable ^= true,
                _ => fleet.replicas[replica].swamped = fleet.replicas[replica].swamped.xor(Some(0)),
            }
            for _ in 0..fleet.random.random_range(1..12) {
                fleet.run(1000);
                // Each host has a digit of its own, so another's loss cannot hide its repeat.
                (0..HOSTS).for_each(|host| fleet.close(host, requests(10u64.pow(host as u32), 0)));
            }
            for window in seconds(&fleet, u64::MAX) {
                let digits = window.sketch.count().to_string();
                let once = digits.len() <= HOSTS && digits.chars().all(|digit| digit <= '1');
                assert!(once, "seed {seed}: {digits} at {}", window.start);
            }
        }
    }
}

#[test]
fn a_silent_host_lowers_coverage_until_its_windows_arrive() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 5);
    fleet.hosts[0].reachable = false;
    steady(&mut fleet, 100);
    let partial = &seconds(&fleet, fleet.second() - 4)[5..];
    assert!(partial.len() > 90 && partial.iter().all(|window| window.coverage == 5.0 / 6.0));

    fleet.hosts[0].reachable = true;
    steady(&mut fleet, 20);
    assert_exact(&fleet, fleet.second() - 2, "after healing");
}

#[test]
fn a_restart_of_an_agent_shows_in_the_coverage_of_every_second_that_it_may_have_cut_short() {
    let mut fleet = Fleet::new(1, 2);
    steady(&mut fleet, 10);
    fleet.run(1000);
    fleet.close(1, requests(PER_HOST, 0));
    fleet.hosts[0] = fleet.new_host(0);
    steady(&mut fleet, 10);
    let coverage: Vec<_> = seconds(&fleet, EPOCH + 13).iter().map(|w| w.coverage).collect();
    // The seconds that the two agents closed last and first may each lack requests.
    assert_eq!(coverage[8..], [1.0, 0.5, 0.5, 0.5, 1.0]);
}

#[test]
fn what_was_on_its_way_through_a_relay_that_died_is_two_seconds_late_and_is_resent_once() {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 10);
    let lost = fleet.second() - 1;
    fleet.run(50);
    fleet.restart_relay(0);
    fleet.run(950);
    let counted = [(); 3].map(|()| {
        (0..HOSTS).for_each(|host| fleet.close(host, requests(PER_HOST, 0)));
        let count = fleet.latency(JOB, lost..lost + 1, 1)[0].sketch.count();
        fleet.run(1000);
        count / PER_HOST
    });
    assert_eq!(counted, [3, 3, 6]);
    (0..HOSTS).for_each(|host| fleet.close(host, requests(PER_HOST, 0)));
    steady(&mut fleet, 20);
    assert_exact(&fleet, fleet.second() - 2, "after the relay's death");
    assert_eq!(fleet.replicas[0].resent, 1, "its three hosts' deltas go as one bundle");
}

#[test]
fn each_replica_in_turn_restarts_and_the_history_survives() {
    let mut fleet = Fleet::new(1, HOSTS);
    for replica in 0..3 {
        steady(&mut fleet, 15);
        fleet.replicas[replica] = fleet.new_replica();
    }
    steady(&mut fleet, 15);
    assert_exact(&fleet, fleet.second() - 2, "after a rolling restart");
}

#[test]
fn late_spans_join_their_own_window_and_the_totals() {
    let mut fleet = Fleet::new(1, 1);
    steady(&mut fleet, 20);
    let sketch = requests(7, 7);
    let late = JobWindow { series: Series::of_spans(sketch), ..JobWindow::empty(JOB, EPOCH + 3) };
    fleet.hosts[0].feed.push_sketches(fleet.now, None, vec![late]);
    fleet.run(6000);

    let window = &seconds(&fleet, EPOCH + 4)[3];
    assert_eq!((window.sketch.count(), window.coverage), (PER_HOST + 7, 1.0));
    assert_eq!(fleet.totals.cells()[0].1.series.requests().count(), 20 * PER_HOST + 7);
}

#[test]
fn a_spike_outlives_the_rollup_and_memory_stops_growing() {
    let mut fleet = Fleet::new(1, 1);
    steady(&mut fleet, 70);
    fleet.run(1000);
    fleet.close(0, requests(PER_HOST, 900));
    steady(&mut fleet, 2 * 3600 + 200);

    assert!(fleet.latency(JOB, 0..u64::MAX, 1).len() < 2 * 3600 + 70);

    let [before, spike] = &fleet.latency(JOB, EPOCH + 7..EPOCH + 100, 1)[..] else { panic!() };
    assert_eq!((before.start, before.seconds, before.verdicts.bad_seconds()), (EPOCH, 60, 0));
    assert_eq!((spike.start, spike.seconds, spike.verdicts.bad_seconds()), (EPOCH + 60, 60, 1));
    assert_eq!(spike.verdicts.worst.unwrap().second, EPOCH + 70);
    assert!(spike.sketch.quantile(Quantile::P999).unwrap().as_millis() >= 79);

    // Whatever the step, the windows tile the range and hold every request once.
    for step in [1, 7, 60, 90, 3600, u64::MAX] {
        let windows = fleet.latency(JOB, EPOCH..EPOCH + 7000, step);
        assert!(windows.windows(2).all(|w| w[0].start + w[0].seconds == w[1].start), "{step}");
        assert!(windows.iter().all(|w| w.sketch.count() == w.seconds * PER_HOST), "{step}");
        assert_eq!(windows.iter().map(|window| window.seconds).sum::<u64>(), 7000, "{step}");
    }
}

pub fn floors(fleet: &Fleet, host: usize) -> Vec<FloorOrder> {
    let order = |event: &HostEvent| match event {
        HostEvent::Floor(order) => Some(*order),
        _ => None,
    };
    fleet.hosts[host].events.iter().filter_map(order).collect()
}

/// Host 0 has `late` requests in one second, and host 1 in the next.
fn hop(late: u64) -> (Fleet, u64) {
    let mut fleet = Fleet::new(1, 3);
    fleet.replicas[0].tracker.set_leading(fleet.now, false);
    steady(&mut fleet, 5);
    for bad in [0, 1] {
        fleet.run(1000);
        (0..3)
            .for_each(|host| fleet.close(host, requests(PER_HOST, late * u64::from(host == bad))));
    }
    let second = fleet.second() - 1;
    steady(&mut fleet, 2);
    (fleet, second)
}

#[test]
fn a_breach_that_hops_floors_both_hosts_once_even_with_no_leader() {
    let (fleet, second) = hop(100);
    let order = FloorOrder { second, job: JOB };
    assert_eq!([0, 1, 2].map(|host| floors(&fleet, host)), [vec![order], vec![order], vec![]]);
}

#[test]
fn late_requests_that_a_fast_clock_dated_ahead_are_no_part_of_a_breach_when_their_second_comes() {
    for (early, orders) in [(0, 2), (12, 0)] {
        let mut breaches = Breaches::default();
        for (host, second, now) in [("a", EPOCH, EPOCH + 1 - early), ("b", EPOCH + 1, EPOCH + 2)] {
            let mut delta = crate::fleet::delta(host, JOB, 0);
            let (_, mut cell) = delta.cells.pop_first().unwrap();
            cell.series = tailbound_sketch::Series::of_spans(requests(100, 100));
            delta.cells.insert((second, JOB), cell);
            delta.contributors[0].bad = vec![(second, JOB)];
            delta.contributors[0].made = second + 1;
            breaches.handle_bundle(now, &delta);
            breaches.poll(now);
        }
        assert_eq!(breaches.poll(EPOCH + 4).len(), orders, "{early} s early");
    }
}

#[test]
fn a_delta_that_comes_again_is_no_part_of_a_breach_twice_and_a_late_host_is_waited_for() {
    let delta = |host: &str, second: u64, late: u64| {
        let mut delta = crate::fleet::delta(host, JOB, 0);
        let (_, mut cell) = delta.cells.pop_first().unwrap();
        cell.series = tailbound_sketch::Series::of_spans(requests(1000, late));
        delta.cells.insert((second, JOB), cell);
        let name = &mut delta.contributors[0];
        (name.sequence, name.made) = (second, second + 1);
        name.bad.extend((late > 0).then_some((second, JOB)));
        delta
    };
    for (good_host_reports, orders) in [(true, [0, 0]), (false, [0, 1])] {
        let mut breaches = Breaches::default();
        for host in ["bad", "good"] {
            breaches.handle_bundle(EPOCH, &delta(host, EPOCH - 1, 0));
        }
        for second in [EPOCH, EPOCH + 1] {
            (0..9).for_each(|_| breaches.handle_bundle(second + 1, &delta("bad", second, 18)));
        }
        let early = breaches.poll(EPOCH + 2).len();
        for second in [EPOCH, EPOCH + 1].into_iter().filter(|_| good_host_reports) {
            breaches.handle_bundle(EPOCH + 3, &delta("good", second, 0));
        }
        assert_eq!([early, breaches.poll(EPOCH + 4).len()], orders);
    }
}

#[test]
fn single_bad_windows_that_the_service_absorbs_floor_nobody() {
    let (fleet, _) = hop(20);
    assert!((0..3).all(|host| floors(&fleet, host).is_empty()));
}

#[test]
fn an_agent_keeps_for_its_next_start_all_that_is_not_committed() {
    let mut fleet = Fleet::new(1, 1);
    steady(&mut fleet, 5);
    fleet.run(1500);
    let spill = |fleet: &Fleet, late| {
        fleet.hosts[0].feed.spill(fleet.now, Duration::from_secs(late), 0).map(|it| it.deltas.len())
    };
    assert_eq!(spill(&fleet, 0), None);
    fleet.replicas[0].swamped = Some(0);
    steady(&mut fleet, 1);
    assert_eq!([spill(&fleet, 1), spill(&fleet, 0)], [None, Some(1)]);
    steady(&mut fleet, 19);
    assert_eq!(spill(&fleet, 1), Some(20));
}

#[test]
fn a_host_behind_a_relay_of_the_last_release_lets_go_of_what_a_majority_has_and_not_of_what_one_server_has()
 {
    let mut fleet = Fleet::new(1, 1);
    fleet.replicas[0].swamped = Some(0);
    steady(&mut fleet, 5);
    let (now, server, host) = (fleet.now, fleet.replicas[1].id, &mut fleet.hosts[0]);
    let left = [server, Receipt::MAJORITY].map(|replica| {
        let receipt =
            ToHost::Receipt { replica, through: 3, stored: 3, heard: 0, done: Vec::new() };
        let (own, down) = (
            host.feed.time(),
            Down::Host(host.hello.host.clone(), host.hello.incarnation, receipt),
        );
        host.feed.handle_down(now, own, down);
        host.feed.backlog().0
    });
    assert_eq!(left, [5, 2]);
}

#[test]
fn servers_of_the_last_release_are_each_resent_what_they_lack_until_all_have_it() {
    let mut fleet = Fleet::new(1, 1);
    fleet.replicas[0].swamped = Some(0);
    steady(&mut fleet, 9);
    fleet.run(100);
    let (now, host) = (fleet.now, &mut fleet.hosts[0]);
    let answers = [(0, 9), (1, 2), (2, 9), (1, 9)].map(|(at, through): (usize, _)| {
        let replica = fleet.replicas[at].id;
        let receipt =
            ToHost::Receipt { replica, through, stored: through, heard: 0, done: Vec::new() };
        let down = Down::Host(host.hello.host.clone(), host.hello.incarnation, receipt);
        host.feed.handle_down(now, host.feed.time(), down);
        let resent = host.feed.poll(now).into_iter().filter(|up| up.addressee() == Some(replica));
        (
            resent.filter_map(|up| Some(up.into_bundle()?.contributors[0].sequence)).next(),
            host.feed.backlog().0,
        )
    });
    assert_eq!(answers, [(None, 9), (Some(3), 9), (None, 7), (None, 0)]);
}

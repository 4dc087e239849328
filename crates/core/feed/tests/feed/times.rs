//! Slow links do not move fleet time, and what was measured before it was known gets its true date.

use std::{collections::VecDeque, time::Duration};

use tailbound_feed::{Beacon, Down, FleetClock, FleetTime, JobWindow, RelayClocks, Router, Up};
use tailbound_model::{Incarnation, Mono};

use crate::{
    fleet::{Fleet, JOB, name, requests, wall},
    windows::{PER_HOST, idle},
};

const TICK: Duration = Duration::from_millis(50);

/// Three servers and a relay, whose lists of beacons take some time to reach them.
struct Servers {
    now: Mono,
    clocks: [FleetClock; 3],
    skews: [i64; 3],
    relay: Router,
    on_the_way: VecDeque<(Mono, Vec<Beacon>)>,
}

impl Servers {
    fn new(skews: [i64; 3]) -> Self {
        let now = Mono(1_000_000_000);
        let clocks = skews.map(|skew| FleetClock::new(FleetTime::at(now, wall(now, skew))));
        Self { now, clocks, skews, relay: Router::default(), on_the_way: VecDeque::new() }
    }

    /// Returns the largest error of any server's time, in milliseconds.
    fn run(&mut self, ticks: u32, delay: Duration, are_paused: bool) -> u64 {
        let mut worst = 0;
        for _ in 0..ticks {
            self.now = self.now + TICK;
            let now = self.now;
            self.on_the_way.push_back((now + delay, self.relay.beacons(now)));
            if are_paused {
                continue;
            }
            let due = self.on_the_way.iter().take_while(|(at, _)| *at <= now).count();
            let lists = Vec::from_iter(self.on_the_way.drain(..due));
            for (index, clock) in self.clocks.iter_mut().enumerate() {
                let (replica, own) = (Incarnation(index as u64), wall(now, self.skews[index]));
                for (_, list) in &lists {
                    clock.handle_relayed(now, FleetTime::at(now, own), replica, list);
                    worst = worst.max(clock.time().millis(now).0.abs_diff(wall(now, 0).0));
                }
                let beacons = vec![Beacon {
                    name: name(format!("server-{index}")),
                    replica,
                    sent: now,
                    wall: own,
                    timing: clock.timing(),
                    leading: false,
                    servers: 3,
                    progress: Default::default(),
                    shield: None,
                }];
                clock.handle_beacons(now, FleetTime::at(now, own), &beacons);
                self.relay.handle_down(now, Down::Pulse(beacons));
            }
        }
        worst
    }
}

#[test]
fn servers_that_start_or_pause_behind_a_slow_link_keep_the_true_time() {
    let slow = Duration::from_secs(2);
    assert_eq!(Servers::new([0; 3]).run(2000, slow, false), 0);

    let mut servers = Servers::new([0; 3]);
    servers.run(100, Duration::ZERO, false);
    for _ in 0..50 {
        servers.run(4, slow, true);
        assert_eq!(servers.run(40, slow, false), 0);
    }
}

#[test]
fn one_wrong_clock_of_three_is_outvoted_from_a_start_and_at_once_later() {
    for skew in [-70, 1, 70] {
        let mut servers = Servers::new([skew, 0, 0]);
        servers.run(6, Duration::ZERO, false);
        assert!(servers.run(2000, Duration::ZERO, false) <= 50, "{skew}");
        assert!(servers.clocks.iter().all(|clock| clock.agreed().is_some()));
        for skews in [[0; 3], [0, skew, 0]] {
            servers.skews = skews;
            assert!(servers.run(2000, Duration::ZERO, false) <= 50, "{skews:?}");
        }
    }
}

#[test]
fn a_server_with_a_wrong_clock_follows_its_peers_back() {
    let mut servers = Servers::new([-300, 70, 70]);
    servers.run(100, Duration::ZERO, false);
    servers.skews = [-300, 0, 0];
    servers.run(6, Duration::ZERO, false);
    assert!(servers.run(100, Duration::ZERO, false) <= 50);
}

#[test]
fn what_a_host_measured_before_it_knew_fleet_time_is_counted_in_its_true_second() {
    for (skew, restarts) in [(70, false), (-70, false), (70, true), (-70, true), (0, true)] {
        let mut fleet = Fleet::new(1, 1);
        fleet.replicas.iter_mut().for_each(|replica| replica.skew_seconds = skew);
        fleet.hosts[0].reachable = false;
        fleet.run(100_000);
        let second = (fleet.second() - 1).saturating_add_signed(skew);
        fleet.close(0, requests(PER_HOST, 0));
        fleet.run(2000);
        if restarts {
            let old = &fleet.hosts[0];
            let (start, spill) =
                (old.hello.incarnation, old.feed.spill(fleet.now, Duration::ZERO, 0));
            fleet.hosts[0] = fleet.new_host(0);
            fleet.hosts[0].feed.inherit(start, spill.unwrap().deltas);
        }
        fleet.hosts[0].reachable = true;
        idle(&mut fleet, 10);
        let windows = fleet.latency(JOB, second - 200..second + 200, 1);
        let busy = windows.iter().filter(|it| !it.sketch.is_empty());
        let counts = Vec::from_iter(busy.map(|it| (it.start, it.sketch.count())));
        assert_eq!(counts, [(second, PER_HOST)], "{skew} s, restarting: {restarts}");
    }
}

#[test]
fn one_hosts_report_of_a_repeated_second_does_not_make_up_for_anothers_hole() {
    for restarts in [false, true] {
        let mut fleet = Fleet::new(1, 1);
        fleet.run(700_000);
        let first = fleet.second();
        let vouched = |fleet: &mut Fleet, second: u64| {
            let window = JobWindow::of_spans(JOB, second, requests(PER_HOST, 0));
            fleet.hosts[0].feed.push_sketches(fleet.now, Some(second), vec![window]);
            let sent = fleet.hosts[0].feed.poll(fleet.now).into_iter();
            let mut bundles =
                sent.filter_map(|up| if let Up::Bundle(it) = up { Some(it) } else { None });
            let cell = bundles.next().unwrap().cells.remove(&(second, JOB)).unwrap();
            assert_eq!((cell.series.requests().count(), cell.tasks), (PER_HOST, 1));
            cell.measured
        };
        assert_eq!([first - 9, first - 8].map(|it| vouched(&mut fleet, it)), [1000; 2]);
        if restarts {
            let time = fleet.hosts[0].feed.learned_time().unwrap();
            fleet.hosts[0] = fleet.new_host(0);
            fleet.hosts[0].feed.resume_time(fleet.now, time);
        }
        let again = [first - 9, first - 8, first].map(|it| vouched(&mut fleet, it));
        assert_eq!(again, [0, 0, 1000], "restarting: {restarts}");
    }
}

fn beacon(index: u64, sent: Mono, skew: i64) -> Beacon {
    Beacon {
        name: name(format!("server-{index}")),
        replica: Incarnation(index),
        sent,
        wall: wall(sent, skew),
        timing: Default::default(),
        leading: false,
        servers: 3,
        progress: Default::default(),
        shield: None,
    }
}

#[test]
fn a_server_behind_slow_relays_asks_its_peers_and_no_late_beacon_undoes_their_answer() {
    let own = |now, skew| FleetTime::at(now, wall(now, skew));
    let all = |sent, skew| [0, 1, 2].map(|index| beacon(index, sent, skew));
    let (began, slow) = (Mono(1_000_000_000), Duration::from_secs(3));
    for wrong in [-12, 12] {
        let mut clock = FleetClock::new(own(began, wrong));
        clock.handle_relayed(began, own(began, wrong), Incarnation(0), &all(began, wrong));
        assert!(!clock.lacks_beacons(began + TICK));

        // All clocks have been put right, and the relay still brings what was sent before.
        let now = began + slow;
        clock.handle_relayed(now, own(now, 0), Incarnation(0), &all(began + TICK, wrong));
        assert!(clock.lacks_beacons(now));
        clock.handle_fetched(now, own(now, 0), now, &all(now, 0));
        assert_eq!(clock.time(), own(now, 0));
        let now = now + TICK;
        clock.handle_relayed(now, own(now, 0), Incarnation(0), &all(began + 2 * TICK, wrong));
        assert_eq!(clock.time(), own(now, 0));
    }
}

/// The error, in seconds, of the only server's time once it has heard relays with these `skews`.
fn checked(clocks: &mut RelayClocks, now: Mono, own: i64, skews: &[i64]) -> i64 {
    for (index, skew) in skews.iter().enumerate() {
        let mut ours = beacon(0, now - 2 * TICK, own);
        ours.timing.relay_wall = wall(now - TICK, *skew);
        clocks.handle_relayed(now, &name(format!("relay-{index}")), Incarnation(0), &[ours]);
    }
    let time = clocks.check(now, FleetTime::at(now, wall(now, own))).millis(now);
    (time.0 as i64 - wall(now, 0).0 as i64 + 500).div_euclid(1000)
}

#[test]
fn the_only_server_outvotes_or_is_outvoted_by_its_relays_whichever_clock_is_wrong() {
    let now = Mono(1_000_000_000);
    for (wrong, stopped) in [(3600, 10), (-3600, 10), (86_400, 7200), (-86_400, 7200), (90, 0)] {
        let start = || RelayClocks::new(FleetTime::at(now, wall(now, -stopped)));
        assert!(start().is_in_doubt(FleetTime::at(now, wall(now, wrong))));
        assert_eq!(start().is_in_doubt(FleetTime::at(now, wall(now, 0))), stopped > 60);
        assert_eq!(checked(&mut start(), now, wrong, &[]), wrong, "it has nothing else");
        for relays in [&[0][..], &[0, 0]] {
            assert_eq!(checked(&mut start(), now, wrong, relays), 0, "{wrong} s, {relays:?}");
        }
        for relays in [&[wrong][..], &[wrong, 0]] {
            assert_eq!(checked(&mut start(), now, 0, relays), 0, "{relays:?}");
        }

        // Each clock steps alone, and then both, as when NTP corrects a machine that runs them both.
        let mut clocks = start();
        let steps = [(0, 0), (wrong, 0), (0, 0), (0, wrong), (wrong, wrong), (0, 0)];
        let errors = steps.map(|(own, relay)| checked(&mut clocks, now, own, &[relay]));
        assert_eq!(errors, [0, 0, 0, 0, wrong, 0]);
        let silent =
            [500, 700].map(|it| checked(&mut clocks, now + Duration::from_secs(it), wrong, &[]));
        assert_eq!(silent, [0, wrong], "a relay that is gone does not keep its vote for ever");
    }
}

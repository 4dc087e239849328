//! Ages and window labels do not depend on any one wall clock.

use std::time::Duration;

use tailbound_feed::{
    Beacon, FleetClock, FleetTime, FromHost, HostFeed, Measured, TrackerEvent, Up,
};
use tailbound_model::{Incarnation, Millicores, Mono};

use crate::fleet::{Fleet, digest, wall};

fn digests(fleet: &Fleet, replica: usize) -> Vec<Measured> {
    let measured = |event: &TrackerEvent| match event {
        TrackerEvent::Measured(measured) => Some(measured.clone()),
        TrackerEvent::Request(_) => None,
    };
    fleet.replicas[replica].events.iter().filter_map(measured).collect()
}

#[test]
fn no_digest_looks_younger_than_it_is_or_overtakes_a_newer_one() {
    for seed in 0..50 {
        let mut fleet = Fleet::new(seed, 1);
        (fleet.trouble, fleet.hosts[0].skew_millis) = (0.2, 300_000);
        let mut measured_at = Vec::new();
        for number in 0..40 {
            // The host measures, and is then held up for as long as five seconds.
            measured_at.push(fleet.now);
            fleet.run(250 * (1 + u64::from(number) % 20));
            let mut digest = digest(&fleet.hosts[0].hello);
            digest.other_cpu = Millicores(number);
            fleet.hosts[0].feed.push_digest(digest, measured_at[number as usize]);
        }
        for seen in (0..3).map(|replica| digests(&fleet, replica)) {
            assert!(
                seen.len() > 10
                    && seen.is_sorted_by(|a, b| a.digest.other_cpu < b.digest.other_cpu)
            );
            for Measured { digest, not_before } in seen {
                assert!(not_before <= measured_at[digest.other_cpu.0 as usize], "seed {seed}");
            }
        }
    }
}

#[test]
fn on_a_sound_network_the_bound_is_close_at_every_replica() {
    let mut fleet = Fleet::new(1, 1);
    fleet.run(2000);
    let (digest, measured) = (digest(&fleet.hosts[0].hello), fleet.now);
    fleet.hosts[0].feed.push_digest(digest, measured);
    fleet.run(500);
    for replica in 0..3 {
        assert!(
            measured.since(digests(&fleet, replica)[0].not_before) <= Duration::from_millis(400)
        );
    }
}

#[test]
fn fleet_time_ignores_any_one_wrong_clock_even_after_the_others_fall_silent() {
    for (wrong, skew) in (0..4).flat_map(|wrong| [(wrong, 300), (wrong, -300)]) {
        let mut fleet = Fleet::new(1, 1);
        match fleet.replicas.get_mut(wrong) {
            Some(replica) => replica.skew_seconds = skew,
            None => fleet.hosts[0].skew_millis = skew * 1000,
        }
        for silent in 0..3 {
            fleet.run(10_500);
            let middle = fleet.now - Duration::from_millis(fleet.now.0 / 1_000_000 % 1000)
                + Duration::from_millis(500);
            assert_eq!(fleet.hosts[0].feed.time().second(middle), fleet.second(), "{wrong} {skew}");
            fleet.replicas[silent].reachable = silent == wrong;
        }
    }
}

#[test]
fn a_host_cannot_put_another_name_inside_its_own_envelope() {
    let fleet = Fleet::new(1, 2);
    let (ours, theirs) = (&fleet.hosts[0].hello, &fleet.hosts[1].hello);
    let hello = |outer: &tailbound_wire::Hello, inner: &tailbound_wire::Hello| {
        Up::Host(outer.host.clone(), outer.incarnation, FromHost::Hello(inner.clone()))
    };
    assert!(hello(ours, ours).speaks_only_for(&ours.host));
    assert!(!hello(ours, theirs).speaks_only_for(&ours.host));
    assert!(!hello(theirs, theirs).speaks_only_for(&ours.host));
}

#[test]
fn twenty_seconds_of_late_beacons_do_not_move_a_window() {
    let wall = |now| wall(now, 0);
    let own = FleetTime::at(Mono(0), wall(Mono(0)));
    let mut clock = FleetClock::new(own);
    for pulse in 0..400 {
        let sent = Mono(pulse * 250_000_000);
        let delay = Duration::from_millis(if (200..280).contains(&pulse) { 240 } else { 1 });
        let (name, replica) = ("server".parse().unwrap(), Incarnation(1));
        let beacon = Beacon {
            name,
            replica,
            sent,
            wall: wall(sent),
            timing: Default::default(),
            leading: true,
            servers: 1,
            progress: Default::default(),
            shield: None,
        };
        clock.handle_beacons(sent + delay, own, &[beacon]);
        assert_eq!(clock.time(), own, "pulse {pulse}");
    }
}

#[test]
fn a_host_with_a_true_clock_keeps_it_however_late_its_beacons_are_and_for_however_long() {
    for (sound_seconds, lag) in [(0, 50), (0, 19_000), (5, 50), (5, 400), (5, 19_000)] {
        let mut fleet = Fleet::new(1, 1);
        fleet.run(sound_seconds * 1000);
        fleet.hosts[0].lag = Duration::from_millis(lag);
        for _ in 0..3000 {
            fleet.run(50);
            let time = fleet.hosts[0].feed.time().millis(fleet.now);
            assert_eq!(time, wall(fleet.now, 0), "{lag} ms late after {sound_seconds} s");
        }
    }
}

#[test]
fn a_host_that_starts_with_a_wrong_clock_has_fleet_time_within_a_second() {
    for skew in [-300, -1, 1, 300] {
        let mut fleet = Fleet::new(1, 1);
        let host = &mut fleet.hosts[0];
        host.skew_millis = skew * 1000;
        host.feed = HostFeed::new(host.hello.clone(), FleetTime::at(Mono(0), wall(Mono(0), skew)));
        fleet.run(1000);
        let time = fleet.hosts[0].feed.time().millis(fleet.now);
        assert!(time.0.abs_diff(wall(fleet.now, 0).0) <= 100, "{skew}: {time:?}");
    }
}

#[test]
fn a_host_follows_when_the_servers_clocks_really_step_back() {
    let mut fleet = Fleet::new(1, 1);
    fleet.run(5000);
    fleet.replicas.iter_mut().for_each(|replica| replica.skew_seconds = -300);
    fleet.run(62_000);
    let time = fleet.hosts[0].feed.time().millis(fleet.now);
    assert!(time.0.abs_diff(wall(fleet.now, -300).0) <= 100, "{time:?}");
}

#[test]
fn beacons_that_waited_in_a_relay_through_an_outage_do_not_set_a_new_servers_clock() {
    let beacon = |number: u64, sent: Mono| Beacon {
        name: format!("server-{}", number % 3).parse().unwrap(),
        replica: Incarnation(number),
        sent,
        wall: wall(sent, 0),
        timing: Default::default(),
        leading: false,
        servers: 3,
        progress: Default::default(),
        shield: None,
    };
    let now = Mono(23_000_000_000);
    let own = FleetTime::at(now, wall(now, 0));
    let mut clock = FleetClock::new(own);
    clock.handle_relayed(now, own, Incarnation(3), &[0, 1, 2].map(|n| beacon(n, Mono(0))));
    assert_eq!(clock.time(), own);

    let wrong = FleetTime::at(now, wall(now, 300));
    let mut clock = FleetClock::new(wrong);
    let mut beacons = [3, 4, 5].map(|n| beacon(n, now));
    clock.handle_relayed(now, wrong, Incarnation(3), &beacons);
    assert!(clock.timing().asks && clock.agreed().is_none());
    let echo = tailbound_feed::Echo { replica: Incarnation(3), sent: now };
    beacons.iter_mut().for_each(|beacon| beacon.timing.echoes.push(echo));
    clock.handle_relayed(now, wrong, Incarnation(3), &beacons);
    assert_eq!(clock.time(), own);
}

#[test]
fn two_servers_that_run_ahead_one_after_the_other_move_no_window() {
    let mut fleet = Fleet::new(1, 1);
    fleet.run(5000);
    for wrong in [0, 2] {
        fleet.replicas[wrong].skew_seconds = 300;
        fleet.run(10_000);
        let time = fleet.hosts[0].feed.time().millis(fleet.now);
        assert!(time.0.abs_diff(wall(fleet.now, 0).0) <= 100, "server {wrong}: {time:?}");
        fleet.replicas[wrong].skew_seconds = 0;
        fleet.run(3000);
    }
}

/// What the host adds to its own clock, in milliseconds.
fn correction(fleet: &Fleet) -> i64 {
    let host = &fleet.hosts[0];
    host.feed.time().millis(fleet.now).0 as i64 - host.wall(fleet.now).0 as i64
}

#[test]
fn a_host_that_drifts_by_half_a_second_keeps_its_own_clock() {
    for direction in [-1, 1] {
        let mut fleet = Fleet::new(1, 1);
        for drift in (0..=600).step_by(5) {
            fleet.hosts[0].skew_millis = direction * drift;
            fleet.run(1000);
            assert_eq!(correction(&fleet), 0, "{} ms", direction * drift);
        }
    }
}

#[test]
fn a_clock_that_wanders_about_any_offset_is_corrected_by_whole_seconds_and_does_not_flip() {
    for middle in (-2000..=2000).step_by(50) {
        let mut fleet = Fleet::new(1, 1);
        let mut corrections = Vec::new();
        for wander in [-80, 0, 80, 0].repeat(5) {
            fleet.hosts[0].skew_millis = middle + wander;
            fleet.run(2000);
            corrections.push(correction(&fleet));
            assert!((middle + wander + correction(&fleet)).abs() <= 850, "{middle} ms");
        }
        corrections.dedup();
        assert!(corrections.iter().all(|millis| millis % 1000 == 0), "{middle}: {corrections:?}");
        assert!(corrections.len() <= 2, "{middle}: {corrections:?}");
    }
}

#[test]
fn a_step_of_a_hosts_clock_never_moves_its_windows_by_over_half_a_second() {
    for step in [-300_000, -7_400, -1_600, 900, 2_300, 299_501, 86_400_000] {
        let mut fleet = Fleet::new(1, 1);
        fleet.run(5000);
        for skew in [step, 0] {
            fleet.hosts[0].skew_millis = skew;
            for _ in 0..100 {
                fleet.run(50);
                let time = fleet.hosts[0].feed.time().millis(fleet.now);
                assert!(time.0.abs_diff(wall(fleet.now, 0).0) <= 500, "{step} ms: {time:?}");
            }
        }
        assert_eq!(correction(&fleet), 0);
    }
}

//! What hosts put off for a busy relay, and what they never do.

use std::time::Duration;

use tailbound_feed::{
    Attachment, BEACON_INTERVAL, Beacon, Child, Down, FloorOrder, HOST_PATIENCE, LinkId, Quality,
    Router, TrackerEvent,
};
use tailbound_model::{Incarnation, Mono};

use crate::{
    fleet::{Fleet, JOB, digest, name, requests, wall},
    windows::{HOSTS, PER_HOST, assert_exact, floors, seconds, steady},
};

fn overloaded() -> Fleet {
    let mut fleet = Fleet::new(1, HOSTS);
    steady(&mut fleet, 5);
    fleet.is_overloaded = true;
    steady(&mut fleet, 3);
    fleet
}

fn counted(fleet: &Fleet) -> u64 {
    seconds(fleet, fleet.second()).iter().map(|window| window.sketch.count()).sum()
}

#[test]
fn sketches_wait_while_digests_go_and_then_catch_up_gradually_and_merged() {
    let mut fleet = overloaded();
    let before = counted(&fleet);
    steady(&mut fleet, 60);
    let host = &mut fleet.hosts[0];
    host.feed.push_digest(digest(&host.hello), fleet.now);
    steady(&mut fleet, 1);
    assert!(matches!(fleet.replicas[1].events[..], [TrackerEvent::Measured(_)]));
    assert_eq!(counted(&fleet), before);

    fleet.is_overloaded = false;
    steady(&mut fleet, 6);
    assert!((1..=12).contains(&((counted(&fleet) - before) / PER_HOST / HOSTS as u64)));
    steady(&mut fleet, 20);
    assert_exact(&fleet, fleet.second() - 2, "after the overload");
    assert!(fleet.replicas.iter().all(|replica| replica.resent == 0));
}

#[test]
fn a_breach_that_hops_is_floored_within_five_seconds_though_sketches_are_put_off() {
    let mut fleet = overloaded();
    for bad in [0, 1] {
        fleet.run(1000);
        (0..HOSTS)
            .for_each(|host| fleet.close(host, requests(PER_HOST, 100 * u64::from(host == bad))));
    }
    let order = FloorOrder { second: fleet.second() - 1, job: JOB };
    steady(&mut fleet, 3);
    assert_eq!([0, 1, 2].map(|host| floors(&fleet, host)), [vec![order], vec![order], vec![]]);
}

#[test]
fn a_relay_with_no_beacons_keeps_its_hosts_only_if_it_knows_the_servers_to_be_overloaded() {
    let stays_for = |is_overloaded| {
        let (mut relay, mut attachment) = (Router::default(), Attachment::new(HOST_PATIENCE));
        let beacon = Beacon {
            name: name("server".into()),
            replica: Incarnation(1),
            sent: Mono(0),
            wall: wall(Mono(0), 0),
            timing: Default::default(),
            leading: true,
            servers: 1,
            progress: Default::default(),
            shield: None,
        };
        let mut now = Mono(0);
        relay.handle_down(now, Down::Pulse(vec![beacon]));
        relay.handle_interval(0, is_overloaded);
        let mut sent = relay.handle_opened(now, LinkId(0), Child::Host(name("host".into())));
        loop {
            sent.iter().for_each(|down| attachment.handle_down(now, down));
            if attachment.quality(now) == Quality::Silent {
                return now.since(Mono(0));
            }
            now = now + BEACON_INTERVAL;
            sent = relay.poll(now).into_iter().flat_map(|(_, frame)| frame).collect();
        }
    };
    assert!(stays_for(false) <= Duration::from_secs(1));
    assert_eq!(stays_for(true).as_secs(), 3);
}

//! When a new leader takes the hello of a host that has rebooted, or is a copy of one that runs.

use std::{ops::Range, time::Duration};

use tailbound_feed::{FromHost, LinkId, Tracker};
use tailbound_model::{HostName, Incarnation, Mono};
use tailbound_wire::Hello;

const ELECTED: u64 = 20;

/// The seconds in which a server hears each of these, once a second.
struct Heard {
    /// It is also heard from 15 s on.
    relay: Range<u64>,
    registered: Vec<u64>,
    newcomer: Vec<u64>,
}

/// The host goes down at 10 s, and is back at 15 s.
fn reboot() -> Heard {
    Heard { relay: 0..30, registered: (0..10).collect(), newcomer: (15..30).collect() }
}

/// How many seconds after its election the server proposes the newcomer's hello.
fn wait(heard: Heard) -> Option<u64> {
    let (mut tracker, link) = (Tracker::new(Incarnation(1)), LinkId(0));
    let host: HostName = "h1".parse().unwrap();
    let hello = Hello {
        host: host.clone(),
        incarnation: Incarnation(8),
        address: "10.0.0.1".into(),
        capacity: Default::default(),
        threads_per_core: None,
        labels: Default::default(),
        missing_controls: Vec::new(),
        virtio: false,
        alive: Some(Default::default()),
        version: 0,
        router_port: 0,
        may_be_copy: true,
    };
    for quarter in 0..120 {
        let (second, now) = (quarter / 4, Mono(0) + Duration::from_millis(250 * quarter));
        if heard.relay.contains(&second) || second >= 15 {
            tracker.hearing.handle_relay(now, link, Some(now));
        }
        tracker.hearing.poll(now);
        tracker.set_leading(now, second >= ELECTED);
        let mut send = |start, it| tracker.handle_host(now, link, (host.clone(), start), it);
        if quarter % 4 == 2 && heard.registered.contains(&second) {
            send(Incarnation(7), FromHost::AskTime(now));
        }
        if quarter % 4 == 0
            && heard.newcomer.contains(&second)
            && send(hello.incarnation, FromHost::Hello(hello.clone())).is_some()
        {
            return Some(second - ELECTED);
        }
    }
    None
}

#[test]
fn a_new_leader_that_saw_a_host_reboot_takes_its_hello_at_once() {
    assert_eq!(wait(reboot()), Some(0));
}

#[test]
fn a_new_leader_that_may_have_missed_the_registered_agent_listens_for_it_first() {
    let has_just_started = Heard { relay: 0..0, registered: Vec::new(), ..reboot() };
    let lost_the_relay_too = Heard { relay: 0..10, ..reboot() };
    let was_deaf_since =
        Heard { newcomer: [15, 16].into_iter().chain(20..30).collect(), ..reboot() };
    let heard_it_return = Heard { registered: (0..10).chain([19]).collect(), ..reboot() };
    let never_missed_it = Heard { registered: (0..15).collect(), ..reboot() };
    let cases =
        [has_just_started, lost_the_relay_too, was_deaf_since, heard_it_return, never_missed_it];
    assert_eq!(cases.map(wait), [Some(3); 5]);
    assert_eq!(wait(Heard { newcomer: (19..30).collect(), ..reboot() }), Some(2));
}

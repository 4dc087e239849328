use super::*;

/// Hosts 0 to 11, each heard once a second through the relay that `route` gives it, if any.
struct Rig(Hearing, u64);

impl Rig {
    fn new() -> Self {
        let mut rig = Self(Hearing::default(), 1000);
        assert_eq!(rig.run(60, 0..6, |host| Some(host / 2)), []);
        rig
    }

    /// Runs for `tenths` of a second, and gives every verdict that was reached meanwhile.
    fn run(
        &mut self,
        tenths: u64,
        relays: std::ops::Range<u64>,
        route: impl Fn(u64) -> Option<u64>,
    ) -> Vec<(u64, Absence)> {
        let mut seen = Vec::new();
        for _ in 0..tenths {
            self.1 += 1;
            let now = Mono(self.1 * 100_000_000);
            relays.clone().for_each(|id| self.0.handle_relay(now, LinkId(id), Some(now)));
            for host in (0..12).filter(|host| host % 10 == self.1 % 10) {
                let name = format!("h{host}").parse().unwrap();
                self.0.expect(now, &name);
                route(host).into_iter().for_each(|id| self.0.handle_host(now, LinkId(id), &name));
            }
            for (name, absence) in self.0.poll(now) {
                let verdict = (name.as_str()[1..].parse().unwrap(), absence);
                seen.extend((!seen.contains(&verdict)).then_some(verdict));
            }
        }
        seen
    }
}

fn own(verdicts: Vec<(u64, Absence)>) -> Vec<u64> {
    (0..12).filter(|host| verdicts.contains(&(*host, Absence::Own))).collect()
}

#[test]
fn a_dead_host_is_missed_in_time_even_if_its_relay_dies_with_it() {
    let dead = |relay| move |host: u64| (host != 0).then_some((host / 2).max(relay));
    assert_eq!(Rig::new().run(23, 0..6, dead(0)), [(0, Absence::Own)]);
    assert_eq!(Rig::new().run(23, 1..6, dead(1)), [(0, Absence::Own)]);
}

/// Runs for 3 s in which host 0 and relay 0, which it has to itself, are not heard here.
fn verdicts_on_a_lone_host(can_move: bool, peer_hears_it: bool) -> Vec<Absence> {
    let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
    rig.run(30, 0..6, |host| Some(host.min(5)));
    rig.0.handle_route(Mono(0), &name, can_move, None);
    let mut verdicts = Vec::new();
    for _ in 0..30 {
        let now = Mono(rig.1 * 100_000_000);
        let asked = rig.0.overdue(now);
        if peer_hears_it && asked.contains(&name) {
            rig.0.handle_hearsay(
                now,
                &name,
                Hearsay { silence: Duration::from_millis(500), is_own: false, start: None },
            );
        }
        rig.0.handle_consulted(now, &asked);
        let seen = rig.run(1, 1..6, |host| (host > 0).then_some(host.min(5)));
        verdicts.extend(seen.into_iter().map(|(_, absence)| absence));
    }
    verdicts.dedup();
    verdicts
}

#[test]
fn a_host_alone_behind_a_dead_relay_is_blamed_if_it_had_another() {
    assert_eq!(verdicts_on_a_lone_host(true, false), [Absence::Own]);
    assert_eq!(verdicts_on_a_lone_host(false, false), [Absence::Unclear]);
}

#[test]
fn a_neighbour_that_died_earlier_does_not_hide_a_dead_host() {
    let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
    rig.0.handle_route(Mono(0), &name, true, None);
    rig.run(100, 0..6, |host| (host != 1).then_some(host / 2));
    let dead = |host| (host > 1).then_some(host / 2);
    rig.run(20, 1..6, dead);
    rig.0.handle_consulted(Mono(rig.1 * 100_000_000), &[name]);
    assert!(own(rig.run(10, 1..6, dead)).contains(&0));
}

#[test]
fn a_host_is_not_blamed_for_its_lower_relay_though_the_top_one_lives() {
    for (relays, verdict) in [(0..7, Absence::Own), (0..6, Absence::Unclear)] {
        let mut rig = Rig::new();
        rig.0.handle_route(Mono(0), &"h0".parse().unwrap(), false, Some(LinkId(6)));
        rig.run(60, 0..7, |host| Some(host / 2));
        assert_eq!(rig.run(100, relays, |host| (host > 0).then_some(host / 2)), [(0, verdict)]);
    }
}

#[test]
fn a_host_that_a_peer_hears_is_not_blamed_or_doubted() {
    assert_eq!(verdicts_on_a_lone_host(true, true), [Absence::Over]);
}

#[test]
fn no_host_is_blamed_for_its_only_relay_or_when_half_of_the_fleet_falls_silent() {
    let cut_off = Rig::new().run(300, 1..6, |host| (host >= 2).then_some(host / 2));
    assert_eq!(cut_off, [(1, Absence::Unclear), (0, Absence::Unclear)]);
    assert_eq!(own(Rig::new().run(300, 0..6, |host| (host % 2 > 0).then_some(host / 2))), [0; 0]);
}

#[test]
fn a_third_of_the_fleet_is_blamed_if_its_relays_live_or_it_knew_others() {
    assert_eq!(
        own(Rig::new().run(30, 0..6, |host| (host % 3 > 0).then_some(host / 2))),
        [0, 3, 6, 9]
    );
    for (can_move, blamed) in [(true, &[0, 1, 2, 3][..]), (false, &[])] {
        let (mut rig, dead) = (Rig::new(), |host| (host >= 4).then_some(host / 2));
        let zone = [0, 1, 2, 3].map(|host| format!("h{host}").parse().unwrap());
        zone.iter().for_each(|name| rig.0.handle_route(Mono(0), name, can_move, None));
        rig.run(12, 2..6, dead);
        rig.0.handle_consulted(Mono(rig.1 * 100_000_000), &zone);
        assert_eq!(own(rig.run(18, 2..6, dead)), blamed);
    }
}

#[test]
fn a_replica_that_was_deaf_or_has_just_started_blames_nobody_until_it_hears_others() {
    let mut rig = Rig::new();
    assert_eq!(own(rig.run(100, 0..0, |_| None)), [0; 0]);
    assert_eq!(own(rig.run(100, 0..6, |host| Some(host / 2))), [0; 0]);
    assert_eq!(rig.run(1, 0..6, |host| Some(host / 2)), []);

    let (mut rig, route) = (Rig(Hearing::default(), 1000), |host| (host != 3).then_some(0));
    assert_eq!(rig.run(45, 0..1, route), [(3, Absence::Unclear)]);
    assert_eq!(own(rig.run(10, 0..1, route)), [3]);
}

#[test]
fn the_last_hosts_to_return_from_a_shared_silence_are_not_blamed_for_it() {
    let mut rig = Rig::new();
    rig.run(100, 0..0, |_| None);
    // One comes back each second, through another relay than it had. The last has died.
    for back in 1..12 {
        let route = |host| (host < back).then_some((host + 1) % 6);
        assert_eq!(own(rig.run(10, 0..6, route)), [0; 0], "with {back} back");
    }
    let without = |dead| move |host| (host < dead).then_some((host + 1) % 6);
    assert_eq!(own(rig.run(75, 0..6, without(11))), [11]);
    assert!(own(rig.run(23, 0..6, without(10))).contains(&10));
}

#[test]
fn when_all_fall_silent_all_are_late_before_the_first_is_absent() {
    let mut rig = Rig::new();
    let late = |rig: &Rig| rig.0.late(Mono(rig.1 * 100_000_000)).len();
    assert_eq!(late(&rig), 0);
    while rig.run(1, 0..0, |_| None).is_empty() {}
    assert_eq!(late(&rig), 12);
}

#[test]
fn what_waited_for_a_paused_replica_revives_no_host() {
    let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
    let (paused, resumed) = (Mono(rig.1 * 100_000_000), Mono((rig.1 + 100) * 100_000_000));
    rig.0.handle_relay(resumed, LinkId(0), Some(paused));
    rig.0.handle_host(resumed, LinkId(0), &name);
    assert!(rig.0.hearsay(resumed, &name).unwrap().silence > Duration::from_secs(8));
    assert_ne!(rig.0.poll(resumed)[&name], Absence::Over);
}

#[test]
fn a_replica_that_has_just_started_takes_its_peers_word_on_dead_hosts() {
    let (mut peer, mut fresh) = (Rig::new(), Hearing::default());
    for dead in 1..=4 {
        peer.run(40, 0..6, |host| (host % 3 > 0 || host / 3 >= dead).then_some(host / 2));
    }
    let now = Mono(peer.1 * 100_000_000);
    (0..12).for_each(|host| fresh.expect(now, &format!("h{host}").parse().unwrap()));
    for name in fresh.overdue(now) {
        fresh.handle_hearsay(now, &name, peer.0.hearsay(now, &name).unwrap());
    }
    let absences = fresh.poll(now);
    assert_eq!(absences.values().filter(|it| **it == Absence::Own).count(), 4);
    assert_eq!(absences, peer.0.poll(now));
}

#[test]
fn a_replica_that_has_just_started_blames_no_host_that_its_peers_do_not() {
    let (name, route) = ("h3".parse().unwrap(), |host| (host != 3).then_some(0));
    for tenths_before_the_answer in [10, 70] {
        let mut rig = Rig(Hearing::default(), 1000);
        rig.run(tenths_before_the_answer, 0..1, route);
        let (now, silence) = (Mono(rig.1 * 100_000_000), Duration::from_secs(9));
        rig.0.handle_hearsay(now, &name, Hearsay { silence, is_own: false, start: None });
        assert_eq!(rig.run(100, 0..1, route), [(3, Absence::Unclear)]);
    }
}

#[test]
fn a_lost_host_that_was_never_heard_is_in_doubt_only_on_a_peers_word() {
    let (mut rig, name) = (Rig(Hearing::default(), 1000), "h3".parse().unwrap());
    let route = |host| (host != 3).then_some(0);
    rig.0.expect_lost(Mono(rig.1 * 100_000_000), &name);
    assert_eq!(rig.run(40, 0..1, route), []);
    let told = Hearsay { silence: Duration::from_secs(30), is_own: false, start: None };
    rig.0.handle_hearsay(Mono(rig.1 * 100_000_000), &name, told);
    assert_eq!(rig.run(40, 0..1, route), [(3, Absence::Unclear)]);
}

#[test]
fn a_host_is_not_blamed_for_a_slow_link_to_its_relay() {
    let (mut rig, name) = (Rig::new(), "h0".parse().unwrap());
    rig.run(20, 0..6, |host| Some(host.min(1)));
    let mut verdicts = Vec::new();
    for _ in 0..100 {
        let now = Mono(rig.1 * 100_000_000);
        rig.0.handle_relay(now, LinkId(0), Some(now - Duration::from_secs(4)));
        rig.0.handle_host(now, LinkId(0), &name);
        verdicts.extend(rig.run(1, 1..6, |host| (host > 0).then_some(1)));
    }
    assert_eq!(own(verdicts), [0; 0]);
}

#[test]
fn a_replica_is_deaf_only_if_it_hears_no_host_and_a_peer_hears_some() {
    for (heard_here, silence, is_deaf) in [(0, 1, true), (1, 1, false), (0, 9, false)] {
        let mut rig = Rig::new();
        rig.run(90, 0..heard_here, |host| (host < heard_here).then_some(0));
        let (now, silence) = (Mono(rig.1 * 100_000_000), Duration::from_secs(silence));
        rig.0.handle_hearsay(
            now,
            &"h5".parse().unwrap(),
            Hearsay { silence, is_own: false, start: None },
        );
        assert_eq!(rig.0.is_deaf(now), is_deaf);
    }
}

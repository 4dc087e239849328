//! Hosts that flap, lose packets or turn slow.

use std::time::Duration;

use tailbound_ledger::Obstacle;
use tailbound_planner::Request;
use tailbound_wire::{Delivery, Reach};

use crate::world::{HEALTHY, IDLE, Program, World};

const LIGHT: Program = Program { cores: 0.05, requests: 35, ..HEALTHY };
const SLOW: Program = Program { tail: 3.0, worst: 3.0, in_spans: 200.0, ..LIGHT };
const PINNED: &str = "new web; promise; cpu = 0.2; require.host = 'h1'";

/// Five hosts with a replica of `web` each. The only one of `solo` is on h1.
fn serving() -> World {
    let mut world = World::new(1, 8.0);
    world.programs.extend([("web", LIGHT), ("solo", LIGHT)]);
    world.accept("solo solo; promise; cpu = 0.2");
    (2..=5).for_each(|number| _ = world.register(number, 8.0, 1));
    world.run(2);
    world.accept("web web; promise; cpu = 0.2; replicas = 5");
    world.run(40);
    world
}

fn sick(world: &World) -> Vec<String> {
    let sick = world.ledger.ailing_hosts().filter(|host| host.sickness().is_some());
    sick.map(|host| host.name().to_string()).collect()
}

#[track_caller]
fn assert_abandoned(world: &mut World, because: &str) {
    let host = world.host("h1");
    assert!(host.sickness().is_some_and(|it| it.reason.contains(because)), "{:?}", host.health);
    assert!(host.tasks.values().all(|task| !task.class.is_committed()), "{:?}", host.tasks);
    assert_eq!([world.ready("web").len(), world.ready("solo").len()], [5, 1]);
    world.follow_and_take_over(2);
    world.run(2);
    assert!(world.refuse(PINNED).exclusions.iter().any(|it| it.obstacle == Obstacle::Sick));
}

fn flap(world: &mut World, hosts: &[&str]) {
    for _ in 0..2 {
        world.silent.extend(hosts.iter().map(ToString::to_string));
        world.run(8);
        world.silent.clear();
        world.run(4);
    }
    world.run(6);
}

#[test]
fn a_flapping_host_is_abandoned_and_cleared_once_it_is_heard_steadily() {
    let mut world = serving();
    flap(&mut world, &["h1"]);
    assert_abandoned(&mut world, "cut off 2 times");
    world.run(70);
    assert_eq!(world.host("h1").health, None);
}

#[test]
fn one_cut_counts_once_however_few_of_the_queued_digests_arrive() {
    for ages in [&[4, 0][..], &[6, 5, 0], &[9, 5, 1]] {
        let mut world = serving();
        world.silent.insert("h1".into());
        world.run(13);
        let now = world.now;
        for age in ages {
            world.now = now - Duration::from_secs(*age);
            world.measure("h1");
        }
        world.now = now;
        world.silent.clear();
        world.run(6);
        assert!(sick(&world).is_empty(), "{ages:?}");

        world.silent.insert("h1".into());
        world.run(8);
        world.silent.clear();
        world.run(6);
        assert_eq!(sick(&world), ["h1"], "{ages:?}");
    }
}

#[test]
fn a_canary_keeps_no_replica_on_a_sick_host() {
    let mut world = serving();
    world.programs.insert("v2", LIGHT);
    world.accept("web v2; promise; cpu = 0.2; replicas = 5; canary = {}");
    world.run(10);
    flap(&mut world, &["h1"]);
    assert!(world.host("h1").tasks.is_empty(), "{:?}", world.host("h1").tasks);
    assert_eq!((world.ready("web").len(), world.job("web").canary.is_some()), (6, true));
}

#[test]
fn no_host_is_blamed_for_a_flapping_relay_or_server_or_for_a_paused_agent() {
    for hosts in [&["h1"][..], &["h1", "h2", "h3"], &["h1", "h2", "h3", "h4", "h5"]] {
        let mut world = serving();
        world.paused.extend((hosts.len() == 1).then(|| "h1".into()));
        flap(&mut world, hosts);
        assert!(sick(&world).is_empty(), "{hosts:?}");
    }
}

#[test]
fn the_last_host_to_be_heard_after_a_brief_silence_of_all_is_not_blamed_for_it() {
    let mut world = serving();
    world.silent.insert("h1".into());
    world.run(5);
    world.silent.clear();
    world.run(15);
    world.silent.extend((1..=5).map(|number| format!("h{number}")));
    world.run(2);
    world.silent.retain(|host| host == "h1");
    world.run(1);
    world.silent.clear();
    world.run_checking(12, |world| assert!(sick(world).is_empty()));
    flap(&mut world, &["h1"]);
    assert_eq!(sick(&world), ["h1"]);
}

#[test]
fn a_slow_host_loses_even_a_lone_replica_and_is_cleared_only_by_one_that_holds() {
    for is_mended in [true, false] {
        let mut world = serving();
        world.on_host.insert("h1".into(), SLOW);
        world.run_checking(20, |world| assert!(!world.ready("solo").is_empty()));
        assert_abandoned(&mut world, "turned slow for 2 of its 2 replicas");
        world.on_host.retain(|_, _| !is_mended);
        world.run(300);
        assert!(world.host("h1").is_on_probation());
        assert_ne!(world.accept("new web; promise; cpu = 0.2").placements[0].host.as_str(), "h1");
        world.accept("wide web; promise; cpu = 0.2; replicas = 5");
        world.run(50);
        let relapses = world.host("h1").sickness().map(|it| it.relapses);
        assert_eq!(
            (world.host("h1").health.is_none(), relapses),
            (is_mended, (!is_mended).then_some(1))
        );
    }
}

#[test]
fn few_hosts_are_sick_at_once_and_an_operator_can_clear_one() {
    let mut world = serving();
    world.accept("more web; promise; cpu = 0.2; replicas = 5");
    world.run(40);
    world.on_host.extend(["h1", "h2"].map(|host| (host.into(), SLOW)));
    world.run_checking(30, |world| assert!(sick(world).len() <= 1));
    let host = sick(&world)[0].parse().unwrap();
    world.request(Request::Undrain { host });
    assert!(sick(&world).is_empty());
}

#[test]
fn batch_work_is_frozen_before_a_host_is_blamed_and_no_replica_moves_for_it() {
    for is_the_cause in [true, false] {
        let mut world = serving();
        world.programs.insert("crunch", Program { cores: 1.0, ..IDLE });
        world.accept("crunch crunch; tasks = 1; require.host = 'h1'");
        let (tasks, mut frozen) = (world.tasks("web"), 0);
        for _ in 0..if is_the_cause { 120 } else { 28 } {
            let is_frozen = world.ledger.assignment(world.host("h1")).freeze_batch;
            frozen += u32::from(is_frozen);
            world.on_host.insert("h1".into(), if is_frozen && is_the_cause { LIGHT } else { SLOW });
            world.run(1);
            assert!(
                frozen >= 9 && !is_the_cause
                    || sick(&world).is_empty() && world.tasks("web").len() == tasks.len()
            );
        }
        if !is_the_cause {
            assert_abandoned(&mut world, "turned slow");
            assert!(frozen <= 11, "frozen for {frozen} s");
        }
    }
}

#[test]
fn lost_packets_count_against_a_host_only_if_its_clients_lose_none_elsewhere() {
    let of = |clients, lossy, busiest| Delivery {
        clients,
        lossy,
        resent_per_mille: 80 * lossy / clients,
        busiest,
    };
    for (here, elsewhere, is_blamed) in [
        (of(3, 3, 1), Some(of(3, 0, 2)), true),
        (of(1, 1, 1), Some(of(1, 0, 1)), true),
        (of(1, 1, 1), Some(of(1, 0, 2)), false),
        (of(3, 1, 1), Some(of(3, 0, 1)), false),
        (of(3, 3, 1), Some(of(3, 3, 1)), false),
        (of(3, 3, 1), None, false),
    ] {
        let mut world = serving();
        world
            .delivery
            .extend((2..=5).filter_map(|number| Some((format!("h{number}"), elsewhere?))));
        world.delivery.insert("h1".into(), here);
        world.run_checking(6, |world| assert!(sick(world).is_empty(), "one burst is enough"));
        world.run(12);
        match is_blamed {
            true => assert_abandoned(&mut world, "loses packets"),
            false => assert!(sick(&world).is_empty(), "{here:?} beside {elsewhere:?}"),
        }
    }
}

#[test]
fn several_callers_must_agree_and_be_content_with_other_hosts() {
    for (callers, elsewhere, is_blamed) in
        [(3, Reach::Reached, true), (1, Reach::Reached, false), (3, Reach::Late, false)]
    {
        let mut world = serving();
        for _ in 0..18 {
            for task in world.tasks("web") {
                let reach = if task.host == world.host("h1").id { Reach::Late } else { elsewhere };
                world.call_replica(task.id, 0..callers, reach);
            }
            world.run(1);
        }
        match is_blamed {
            true => assert_abandoned(&mut world, "3 callers"),
            false => assert!(sick(&world).is_empty(), "{callers} callers, {elsewhere:?} elsewhere"),
        }
    }
}

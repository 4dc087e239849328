//! A deploy or a drain that is blocked tries another host, or ends its wait with the reason.

use tailbound_planner::{Fate, Request};

use crate::{
    trials::fate,
    turns::{TOLD, drain, programs, serving, tell},
    world::HEALTHY,
};

#[test]
fn a_drained_best_effort_replica_serves_until_its_successor_does() {
    for replicas in [1, 4] {
        let mut world = serving(2, &format!("replicas = {replicas}"));
        let host = world.ready("web").remove(0);
        world.programs.insert("v1", TOLD);
        drain(&mut world, &host);
        world.run_checking(30, |world| assert_eq!(world.ready("web").len(), replicas));
        world.programs.insert("v1", HEALTHY);
        world.run_checking(10, |world| assert!(world.ready("web").len() >= replicas));
        assert!(world.ledger.is_drained(world.host(&host)));
        assert_eq!(world.tasks("web").len(), replicas);
    }
}

#[test]
fn one_whose_successor_waits_for_it_stops_at_the_deadline() {
    let mut world = serving(2, "replicas = 1");
    let host = world.ready("web").remove(0);
    world.programs.insert("v1", TOLD);
    drain(&mut world, &host);
    world.run(150);
    assert!(world.host(&host).tasks.is_empty());
}

#[test]
fn a_replica_that_is_down_elsewhere_blocks_no_drain_that_starts_first() {
    let fields = "class = 'reserved'; replace = 'start-first'; replicas = 2; warmup = '5m'";
    let mut world = serving(3, fields);
    let [leaver, sick] = <[_; 2]>::try_from(world.tasks("web")).unwrap();
    let host = world.ledger.host(leaver.host).name().to_string();
    world.programs.insert("v1", TOLD);
    tell(&mut world, &sick, false, 0);
    world.run(400);
    drain(&mut world, &host);
    world.run(30);
    assert_eq!(world.tasks("web").len(), 3);
    assert_eq!(world.survey().drain_blockers(world.host(&host)), []);
}

#[test]
fn one_whose_successor_finds_no_room_stops_all_the_same_unless_the_drain_is_called_off() {
    for is_called_off in [false, true] {
        let mut world = serving(1, "replicas = 3; memory = '2GiB'");
        world.register(2, 4.0, 1);
        world.run(2);
        world.accept("other x; class = 'reserved'; memory = '7GiB'; require = { host = 'h2' }");
        world.run(5);
        let host = world.ready("web").remove(0);
        drain(&mut world, &host);
        world.run(5);
        if is_called_off {
            world.request(Request::Undrain { host: host.parse().unwrap() });
        }
        world.run(20);
        assert_eq!(world.ledger.is_drained(world.host(&host)), !is_called_off);
        let counts = (world.tasks("web").len(), world.job("web").queued());
        assert_eq!(counts, if is_called_off { (3, 0) } else { (0, 3) });
    }
}

#[test]
fn the_wait_for_a_best_effort_version_that_lacks_a_host_ends_and_the_version_stays() {
    let fields = "replicas = 3; ports = { admin = 9000 }";
    let mut world = serving(3, fields);
    world.silent.insert("h3".into());
    world.accept(&format!("web v2; {fields}"));
    world.run(200);
    assert!(matches!(fate(&world, 2), Fate::Going(_)));
    world.run(200);
    assert!(matches!(fate(&world, 2), Fate::Failed(it) if it.contains("waits for a host")));
    world.silent.clear();
    world.run(60);
    assert!(matches!(fate(&world, 2), Fate::Done(_)));
    assert_eq!(programs(&world), ["v2"; 3]);
}

#[test]
fn the_wait_for_a_stop_first_version_ends_and_names_the_dead_host() {
    let fields = "volumes = ['data']; replicas = 3";
    let mut world = serving(3, fields);
    world.accept(&format!("web v2; {fields}"));
    let last = world.tasks("web").into_iter().find(|it| it.index == 2).unwrap();
    let host = world.ledger.host(last.host).name().to_string();
    world.silent.insert(host.clone());
    world.run(400);
    assert!(
        matches!(fate(&world, 2), Fate::Failed(it) if it.contains(&host)),
        "{:?}",
        fate(&world, 2)
    );
    world.silent.clear();
    world.run(60);
    assert!(matches!(fate(&world, 2), Fate::Done(_)));
}

#[test]
fn a_slow_download_is_no_stall() {
    let mut world = serving(2, "class = 'reserved'; replace = 'start-first'");
    world.accept("web told; class = 'reserved'; replace = 'start-first'");
    world.run(400);
    assert!(matches!(fate(&world, 2), Fate::Going(_)));
}

#[test]
fn a_stop_first_successor_that_never_turns_ready_is_tried_on_another_host() {
    let mut world = serving(3, "class = 'reserved'");
    let host = world.ready("web").remove(0);
    world.programs.insert("v1", TOLD);
    drain(&mut world, &host);
    world.run(2);
    let successor = world.tasks("web").remove(0);
    tell(&mut world, &successor, false, 0);
    world.run_checking(55, |world| assert_eq!(world.tasks("web").len(), 1));
    world.run(15);
    let next = world.tasks("web").pop().unwrap();
    assert_ne!(next.host, successor.host);
    tell(&mut world, &next, true, 0);
    world.run(5);
    assert!(world.ledger.is_drained(world.host(&host)));
}

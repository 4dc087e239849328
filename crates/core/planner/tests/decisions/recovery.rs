//! Stand-ins for silent hosts, the order in which scarce room is given, and spreading again.

use tailbound_ledger::{Change, HostChange, Standing};
use tailbound_model::{PromiseState, TaskId};
use tailbound_planner::Request;
use tailbound_wire::{Absence, Reach};

use crate::world::{HEALTHY, IDLE, Program, World};

fn ids(world: &World, job: &str) -> Vec<TaskId> {
    world.tasks(job).iter().filter(|task| !task.is_stopping()).map(|task| task.id).collect()
}

fn live(world: &World, job: &str) -> usize {
    world.ready(job).iter().filter(|host| !world.silent.contains(*host)).count()
}

fn lost(world: &World) -> usize {
    world.ledger.hosts_after("").filter(|host| host.standing == Standing::Lost).count()
}

fn silence(world: &mut World, hosts: u32) {
    world.silent.extend((1..=hosts).map(|number| format!("h{number}")));
}

/// One caller says `reach` of every task on h1, for `seconds`.
fn call_h1(world: &mut World, reach: Reach, seconds: u32) {
    for _ in 0..seconds {
        for task in Vec::from_iter(world.host("h1").tasks.keys().copied()) {
            world.call_replica(task, 0..1, reach);
        }
        world.run(1);
    }
}

#[test]
fn a_promise_gets_a_stand_in_once_callers_fail_and_its_own_task_stays_if_the_host_returns() {
    let mut world = World::new(3, 8.0);
    world.accept("web web; promise; replicas = 3; max_replicas = 3");
    world.accept("turns web; promise; replicas = 3; replace = 'stop-first'");
    world.accept("db web; promise; replicas = 3; volumes = ['data']");
    world.run(5);
    let before = ["web", "turns", "db"].map(|job| ids(&world, job));
    silence(&mut world, 1);
    call_h1(&mut world, Reach::Failing, 4);
    assert_eq!(["web", "turns", "db"].map(|job| live(&world, job)), [3, 2, 2]);
    world.run(9);
    assert_eq!(["web", "turns", "db"].map(|job| ids(&world, job).len()), [4, 3, 3]);
    world.silent.clear();
    world.run_checking(8, |world| assert!(live(world, "web") >= 3));
    assert_eq!(["web", "turns", "db"].map(|job| ids(&world, job)), before);
    assert_eq!(world.ledger.replacements(world.job("web")).count(), 0);
}

#[test]
fn a_host_that_returns_is_not_given_the_stand_in_of_its_own_replica() {
    let mut world = World::new(3, 8.0);
    world.accept("web web; promise; require = { host = 'h1' }");
    world.run(5);
    let before = ids(&world, "web");
    silence(&mut world, 1);
    call_h1(&mut world, Reach::Failing, 8);
    world.return_between_patrols();
    assert_eq!(ids(&world, "web"), before);
    world.run_checking(5, |world| assert_eq!(ids(world, "web"), before));
    assert_eq!(world.ledger.replacements(world.job("web")).count(), 0);
}

#[test]
fn no_stand_in_comes_early_for_a_host_that_callers_or_another_server_reach() {
    for (reach, absence) in [(Reach::Reached, Absence::Own), (Reach::Failing, Absence::Over)] {
        let mut world = World::new(3, 8.0);
        world.accept("web web; promise; replicas = 3");
        world.run(5);
        world.absence = Some(absence);
        silence(&mut world, 1);
        call_h1(&mut world, reach, 14);
        assert_eq!(world.tasks("web").len(), 3);
    }
}

#[test]
fn without_routers_a_stand_in_comes_once_the_other_replicas_miss_their_target() {
    let mut world = World::new(4, 8.0);
    world.programs.insert("web", Program { requests: 25, ..HEALTHY });
    world.accept("web web; promise; replicas = 4; max_replicas = 4");
    world.run(20);
    silence(&mut world, 1);
    world.programs.insert("web", Program { requests: 33, tail: 2.0, ..HEALTHY });
    world.run(6);
    assert_eq!(live(&world, "web"), 4);
}

#[test]
fn a_stand_in_keeps_the_place_if_the_returning_task_stays_down() {
    let mut world = World::new(3, 8.0);
    world.accept("web web; promise; replicas = 3");
    world.run(5);
    silence(&mut world, 1);
    call_h1(&mut world, Reach::Failing, 6);
    world.crashing.insert("h1".into());
    world.silent.clear();
    world.run_checking(65, |world| assert!(live(world, "web") >= 3));
    assert!(world.host("h1").tasks.keys().all(|id| id.0 > 3));
}

#[test]
fn a_third_of_the_hosts_die_with_the_leader_and_every_replica_is_back_in_20_seconds() {
    let mut world = World::new(300, 8.0);
    let jobs = [("web", "promise"), ("cache", "class = 'reserved'"), ("spare", "cpu = 0.1")];
    for (name, class) in jobs {
        world.accept(&format!("{name} web; {class}; replicas = 60"));
    }
    world.run(5);
    silence(&mut world, 100);
    world.follow_and_take_over(1);
    assert!(jobs.iter().all(|(name, _)| live(&world, name) < 60));
    world.run(19);
    assert_eq!(jobs.map(|(name, _)| live(&world, name)), [60; 3]);
}

#[test]
fn when_the_relays_may_be_at_fault_stand_ins_start_and_no_replica_is_stopped() {
    for silent in [1, 4, 8] {
        let mut world = World::new(10, 16.0);
        world.accept("web web; promise; replicas = 10; cpu = 0.5");
        world.run(5);
        let before = ids(&world, "web");
        world.absence = Some(Absence::Unclear);
        silence(&mut world, silent);
        world.run(20);
        assert_eq!(live(&world, "web"), 10);
        world.run_checking(120, |world| assert!(ids(world, "web").starts_with(&before)));
        world.silent.clear();
        world.run(10);
        assert_eq!(ids(&world, "web"), before, "{silent} silent");
    }
}

#[test]
fn a_best_effort_service_gets_one_stand_in_for_each_replica_whether_or_not_its_host_is_lost() {
    for seconds in [20, 120] {
        let mut world = World::new(10, 16.0);
        world.accept("spare web; replicas = 10; cpu = 0.1");
        world.run(5);
        silence(&mut world, 6);
        world.run(seconds);
        assert_eq!((live(&world, "spare"), world.job("spare").queued()), (10, 0));
        world.silent.clear();
        world.run(10);
        assert_eq!((world.tasks("spare").len(), live(&world, "spare")), (10, 10));
    }
}

#[test]
fn a_best_effort_stand_in_waits_if_only_silent_hosts_suit_it() {
    let mut world = World::new(4, 16.0);
    world.accept("spare web; cpu = 0.1; require = { host = 'h2' }");
    world.run(5);
    let before = ids(&world, "spare");
    silence(&mut world, 2);
    world.run_checking(25, |world| assert_eq!(ids(world, "spare"), before));
    world.silent.clear();
    world.run(10);
    assert_eq!((ids(&world, "spare"), world.job("spare").queued()), (before, 0));
}

#[test]
fn a_stand_in_that_never_found_a_host_leaves_its_teams_count_of_queued_tasks() {
    let mut world = World::new(3, 16.0);
    let queued = |world: &World| world.ledger.team("default").unwrap().queued;
    for host in ["h1", "h2"] {
        // Its host has no room for the stand-in, even once it has returned.
        world.accept(&format!("on-{host} web; memory = '5GiB'; require.host = '{host}'"));
    }
    world.run(5);
    silence(&mut world, 2);
    world.run(19);
    assert_eq!(queued(&world), 2);
    world.silent.clear();
    world.run(10);
    assert_eq!(queued(&world), 0);
}

#[test]
fn a_stand_in_takes_the_place_for_good_after_ten_minutes() {
    let mut world = World::new(3, 8.0);
    world.accept("web web; promise; replicas = 3");
    world.run(5);
    world.absence = Some(Absence::Unclear);
    silence(&mut world, 1);
    world.run(600);
    assert_eq!(ids(&world, "web").len(), 4);
    world.run(25);
    assert_eq!((ids(&world, "web").len(), live(&world, "web")), (3, 3));
}

#[test]
fn new_leaders_do_not_restart_a_dead_hosts_wait_unless_they_may_be_deaf_themselves() {
    for (absence, expected) in [(Absence::Own, 1), (Absence::Unclear, 0), (Absence::Over, 0)] {
        let mut world = World::new(8, 4.0);
        world.run(20);
        silence(&mut world, 1);
        world.run(6);
        world.absence = Some(absence);
        for _ in 0..3 {
            world.follow_and_take_over(0);
            world.run(4);
        }
        assert_eq!(lost(&world), expected, "{absence:?}");
    }
}

#[test]
fn a_time_in_which_no_host_was_heard_voids_the_wait_that_was_logged() {
    let mut world = World::new(8, 4.0);
    world.run(20);
    silence(&mut world, 1);
    world.run(6);
    silence(&mut world, 8);
    world.run(30);
    world.silent = ["h1".into()].into();
    world.follow_and_take_over(1);
    world.run_checking(12, |world| assert_eq!(lost(world), 0));
}

#[test]
fn scarce_room_goes_to_the_promise_that_is_furthest_short() {
    let mut world = World::new(4, 8.0);
    world.accept("worker web; class = 'reserved'; replicas = 4; memory = '2700MiB'");
    world.accept("wide web; promise; replicas = 4; memory = '2700MiB'");
    let receipt = world.accept("narrow web; promise; replicas = 3; memory = '2700MiB'");
    world.run(5);
    world.silent.insert(receipt.placements[0].host.to_string());
    world.run(25);
    assert_eq!(["worker", "wide", "narrow"].map(|job| live(&world, job)), [3, 3, 3]);
    world.request(Request::Scale { job: "narrow".parse().unwrap(), replicas: 2 });
    world.run(5);
    assert_eq!(["worker", "wide"].map(|job| live(&world, job)), [3, 4]);
}

#[test]
fn a_zone_that_returns_host_by_host_gets_one_replica_on_each() {
    let mut world = World::new(6, 8.0);
    world.accept("web web; promise; replicas = 6; spread = 'zone'");
    world.run(5);
    let before = world.ready("web");
    world.silent = ["h1", "h3", "h5"].map(String::from).into();
    world.absence = Some(Absence::Own);
    for host in ["h1", "h3", "h5"].map(|name| world.host(name).id) {
        world.commit(Change::Host(HostChange::SetLost { host, lost: true }));
    }
    world.skip(700);
    world.run(60);
    while world.silent.pop_first().is_some() {
        world.run(12);
    }
    world.run_checking(90, |world| {
        assert!(["h1", "h3", "h5"].iter().all(|host| world.host(host).tasks.len() <= 1));
    });
    assert_eq!(world.ready("web"), before);
}

#[test]
fn replicas_that_a_deploy_piled_on_one_host_are_at_risk_and_spread_again() {
    let mut world = World::new(2, 8.0);
    world.programs.insert("web", Program { requests: 50, ..HEALTHY });
    world.accept("other f; class = 'reserved'; memory = '8GiB'; require = { host = 'h1' }");
    world.accept("web web; promise; replicas = 2");
    world.run(40);
    world.request(Request::Restart { job: "web".parse().unwrap() });
    world.run(40);
    assert_eq!(world.ready("web"), ["h2", "h2"]);
    world.run(10);
    let assessment = world.survey().assess(world.job("web"));
    assert_eq!(assessment.state, Some(PromiseState::AtRisk));
    assert!(assessment.reason.contains("all 2 replicas are on h2"), "{assessment:?}");
    world.request(Request::Stop { job: "other".parse().unwrap() });
    world.run_checking(20, |world| assert!(live(world, "web") >= 2));
    assert_eq!(world.ready("web"), ["h1", "h2"]);
    assert_eq!(world.survey().assess(world.job("web")).state, Some(PromiseState::Holding));
}

#[test]
fn a_best_effort_replica_that_is_moved_serves_until_its_successor_does() {
    for does_start in [true, false] {
        let mut world = World::new(1, 4.0);
        world.programs.insert("hog", Program { cores: 4.0, ..IDLE });
        world.accept("api hog; replicas = 1");
        for name in ["b", "c"] {
            world.accept(&format!("{name} hog; replicas = 1; require = {{ host = 'h1' }}"));
        }
        world.run(30);
        world.crashing.extend((!does_start).then(|| "h2".into()));
        world.register(2, 4.0, 1);
        world.run_checking(60, |world| assert!(live(world, "api") >= 1));
        assert_eq!(world.ready("api"), [if does_start { "h2" } else { "h1" }]);
    }
}

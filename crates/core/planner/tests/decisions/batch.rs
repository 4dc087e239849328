//! The batch queue, and moves that follow learned harm.

use tailbound_ledger::{AccessChange, JobState, Listed, Outcome, Refusal};
use tailbound_model::{Resource, Secret, TaskId};
use tailbound_planner::Request;
use tailbound_wire::{Harm, Notice, NoticeKind};

use crate::world::{HEALTHY, IDLE, Program, World, submit};

const HOG: Program = Program { cores: 1.0, ..IDLE };

#[test]
fn every_task_completes_once_and_stays_readable_for_ten_minutes() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.accept("run ok; tasks = 100");
    world.run(600);
    let tasks = world.ledger.list_tasks(world.job("run"), TaskId(0), 1000);
    let done = tasks.iter().filter_map(|task| match task {
        Listed::Finished(task) => Some(task.index),
        _ => None,
    });
    assert_eq!(done.collect::<Vec<_>>(), (0..100).collect::<Vec<_>>());
    assert_eq!(world.job("run").state(), JobState::Succeeded);
    world.run(20);
    assert_eq!((world.ledger.job_count(), world.ledger.counts().succeeded), (0, 100));
}

#[test]
fn a_task_that_can_never_be_placed_is_told_what_to_change() {
    let mut world = World::new(1, 4.0);
    world.accept("holder x; class = 'reserved'; ports.http = 80");
    for (fields, expected) in [
        ("memory = '9GiB'", "the largest, h1, has 8 GiB"),
        ("require.zone = 'c'", "no host has zone=c"),
        ("require.host = 'h9'", "no host has host=h9"),
        ("ports.http = 80", "h1: another task holds port 80"),
    ] {
        world.accept(&format!("run x; tasks = 1; {fields}"));
        world.run(1);
        let cause = world.survey().explain_queue(world.job("run")).unwrap();
        assert!(cause.contains(expected), "{cause}");
    }
}

#[test]
fn failures_use_retries_and_evictions_do_not() {
    let mut world = World::new(1, 4.0);
    world.accept("run flaky; tasks = 1; retries = 2; memory = '6GiB'");
    world.run(1);
    let receipt = world.accept("web web; promise; memory = '4GiB'");
    assert_eq!(receipt.displaced.len(), 1);
    world.run(1);
    let cause = world.survey().explain_queue(world.job("run")).unwrap();
    assert!(cause.contains("1 host short of memory"), "{cause}");
    world.programs.insert("flaky", Program { exit: Some(false), ..IDLE });
    world.request(Request::Stop { job: "web".parse().unwrap() });
    world.run(5);
    assert_eq!((world.ledger.counts().failed, world.job("run").state()), (3, JobState::Failed));
}

#[test]
fn batch_fills_measured_idle_cpu_and_a_latecomer_is_not_starved() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("hog", HOG);
    world.accept("big hog; tasks = 1000");
    world.run(10);
    assert_eq!((world.host("h1").tasks.len(), world.host("h2").tasks.len()), (4, 4));
    world.accept("small hog; tasks = 5");
    world.run(10);
    assert_eq!(world.tasks("small").len(), 1);
}

#[test]
fn a_task_that_a_saturated_host_never_started_goes_elsewhere() {
    let mut world = World::new(1, 2.0);
    world.programs.extend([
        ("spin", Program { cores: 2.0, ..IDLE }),
        ("stuck", Program { heard: false, ..IDLE }),
    ]);
    world.accept("run stuck; tasks = 1");
    world.run(7);
    let first = world.tasks("run")[0].id;
    world.accept("spin spin; class = 'reserved'");
    world.register(2, 2.0, 1);
    world.run(4);
    let tasks = world.tasks("run");
    assert!(tasks[0].id != first && tasks[0].host == world.host("h2").id);
}

#[test]
fn run_always_starts_a_run_and_a_schedule_starts_one_each_time() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    let Request::Submit { spec } = submit("once ok; tasks = 2") else { panic!() };
    for _ in 0..3 {
        world.request(Request::Run { spec: spec.clone() });
    }
    world.run(3);
    assert_eq!(world.ledger.counts().succeeded, 6);
    world.accept("nightly ok; tasks = 1; schedule = '* * * * *'");
    world.run(180);
    assert_eq!(
        (world.ledger.counts().succeeded, world.job("nightly").state()),
        (9, JobState::Scheduled)
    );
}

#[test]
fn a_full_queue_refuses_more_batch_work_but_no_promise() {
    let mut world = World::new(1, 4.0);
    for number in 0..20 {
        world.accept(&format!("b{number} hog; tasks = 1000000"));
    }
    let outcome = world.request(submit("more hog; tasks = 1"));
    assert!(matches!(outcome, Outcome::Refused(Refusal::Limit(_))), "{outcome:?}");
    world.accept("web web; promise");
}

#[test]
fn a_finished_job_cannot_run_again_without_its_secret() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.request(Request::Access(AccessChange::SetSecret("key".into(), Secret::new("text"))));
    let Request::Submit { spec } = submit("once ok; tasks = 1; secrets = { KEY = 'key' }") else {
        panic!()
    };
    world.request(Request::Run { spec: spec.clone() });
    world.run(2);
    world.request(Request::Access(AccessChange::RemoveSecret("key".into())));
    let outcome = world.request(Request::Run { spec });
    assert!(matches!(outcome, Outcome::Refused(Refusal::Invalid(_))), "{outcome:?}");
}

#[test]
fn two_jobs_that_wait_together_never_get_the_same_port() {
    let mut world = World::new(1, 4.0);
    world.accept("a hog; ports = { admin = 9000 }");
    world.accept("b hog; ports = { admin = 9000 }");
    world.run(5);
    assert_eq!(world.host("h1").tasks.len(), 1);
}

/// A sensitive service with a throttled writer on h1, and a tolerant one with a hog on h2. Both are full.
fn throttled_writer() -> World {
    let mut world = World::new(2, 2.0);
    world.programs.extend([("service", HEALTHY), ("hog", HOG)]);
    world.accept("db service; promise; require = { host = 'h1' }");
    world.accept("web service; promise; require = { host = 'h2' }");
    world.accept("first hog; tasks = 1");
    world.accept("second hog; tasks = 1");
    world.run(5);
    world
}

fn job_on(world: &World, host: &str) -> &'static str {
    ["first", "second"].into_iter().find(|job| world.ready(job) == [host]).unwrap()
}

/// Has h1 cap `writer` for hurting `db` through the disk.
fn hold_writer(world: &mut World, writer: &str) {
    let (culprit, victim) = (world.job(writer).id, world.job("db").id);
    let harm = Harm { culprit, victim, resource: Resource::Disk, kept: 0.02 };
    world.notice(
        "h1",
        Notice { kind: NoticeKind::Harm(harm), job: Some(culprit), evidence: String::new() },
    );
    world.allowed.insert(("h1".into(), writer.into()), 0.02);
}

#[test]
fn a_proven_culprit_changes_places_with_an_innocent_job_and_stays_away() {
    let mut world = throttled_writer();
    let (writer, innocent) = (job_on(&world, "h1"), job_on(&world, "h2"));
    hold_writer(&mut world, writer);
    world.run(10);
    world.run_checking(30, |world| {
        assert_eq!((job_on(world, "h1"), job_on(world, "h2")), (innocent, writer));
    });
}

#[test]
fn a_throttle_with_no_proven_harm_moves_nothing() {
    let mut world = throttled_writer();
    let held = job_on(&world, "h1");
    let before = world.tasks(held);
    world.allowed.insert(("h1".into(), held.into()), 0.5);
    world.run(30);
    assert_eq!(world.tasks(held), before);
}

#[test]
fn best_effort_replicas_spread_over_hosts_and_zones() {
    for (replicas, spread) in [(6, ""), (2, "spread = 'zone'"), (4, "spread = 'zone'")] {
        let mut world = World::new(6, 4.0);
        for number in [1, 3, 5] {
            world.register(number, 32.0, 2);
        }
        world.run(1);
        world.accept(&format!("web x; replicas = {replicas}; cpu = 0.5; {spread}"));
        world.run(2);
        let mut hosts = world.ready("web");
        hosts.dedup();
        let in_a = hosts.iter().filter(|host| world.host(host).hello.labels["zone"] == "a").count();
        assert_eq!((hosts.len(), in_a), (replicas, replicas / 2), "{hosts:?}");
    }
}

/// Three endless tasks that each want `cores`, all placed on h1 before h2 had room.
fn crowded_host(cores: f64, seconds: u32) -> World {
    let mut world = World::new(1, 4.0);
    world.programs.insert("hog", Program { cores, ..IDLE });
    for name in ["a", "b", "c"] {
        world.accept(&format!("{name} hog; tasks = 1; cpu = 1"));
    }
    world.run(seconds);
    world.register(2, 4.0, 1);
    world.run(60);
    world
}

fn hosts_of_hogs(world: &World) -> Vec<String> {
    let mut hosts: Vec<_> = ["a", "b", "c"].iter().flat_map(|job| world.ready(job)).collect();
    hosts.sort();
    hosts
}

#[test]
fn one_of_three_starved_tasks_moves_to_an_idle_host_and_stays() {
    let mut world = crowded_host(4.0, 5);
    assert_eq!(hosts_of_hogs(&world), ["h1", "h1", "h2"]);
    let before = ["a", "b", "c"].map(|job| world.tasks(job));
    world.run(100);
    assert_eq!(["a", "b", "c"].map(|job| world.tasks(job)), before);
}

#[test]
fn tasks_that_get_what_they_want_or_have_run_for_long_do_not_move() {
    for world in [crowded_host(1.3, 5), crowded_host(4.0, 130)] {
        assert_eq!(hosts_of_hogs(&world), ["h1", "h1", "h1"]);
    }
}

#[test]
fn tasks_that_end_before_they_are_measured_run_twice_as_many_at_once() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("brief", Program { exit: Some(true), ..IDLE });
    world.accept("many brief; tasks = 10000");
    world.run(5);
    assert_eq!(world.host("h1").tasks.len(), 8);
}

#[test]
fn a_task_does_not_chase_idle_cpu_that_changes_hosts() {
    let mut world = World::new(2, 4.0);
    world.programs.insert("hog", Program { cores: 4.0, ..IDLE });
    for zone in ["a", "b"] {
        let there = format!("require = {{ zone = '{zone}' }}");
        world.accept(&format!("tide-{zone} {zone}; class = 'reserved'; cpu = 3; {there}"));
        world.accept(&format!("fixed-{zone} hog; tasks = 1; {there}"));
    }
    world.accept("roamer hog; tasks = 1");
    for (busy, idle) in [("a", "b"), ("b", "a")].into_iter().cycle().take(8) {
        world.programs.extend([(busy, Program { cores: 3.0, ..IDLE }), (idle, IDLE)]);
        world.run(50);
    }
    assert_eq!(world.tasks("roamer")[0].moves, 2);
}

#[test]
fn a_disk_culprit_is_not_sent_to_another_service_that_waits_for_the_disk() {
    for syncing in ["h2", "h3"] {
        let mut world = World::new(3, 2.0);
        let store = Program { syncs: true, ..HEALTHY };
        world.programs.extend([("service", HEALTHY), ("store", store), ("hog", HOG)]);
        for host in ["h2", "h3"] {
            let program = if host == syncing { "store" } else { "service" };
            world.accept(&format!("on-{host} {program}; promise; require = {{ host = '{host}' }}"));
            world.silent.insert(host.into());
        }
        world.accept("db store; promise; require = { host = 'h1' }");
        world.run(5);
        world.accept("writer hog; tasks = 1");
        world.run(2);
        assert_eq!(world.ready("writer"), ["h1"]);
        world.silent.clear();
        world.run(5);
        hold_writer(&mut world, "writer");
        world.run(10);
        let hosts = world.ready("writer");
        assert!(hosts.len() == 1 && hosts[0] != "h1" && hosts[0] != syncing, "{hosts:?}");
    }
}

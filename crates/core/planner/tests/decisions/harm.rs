//! Placement that follows learned harm, and the price of a move.

use tailbound_ledger::{Change, HostChange};
use tailbound_model::Resource;
use tailbound_planner::Request;
use tailbound_wire::{Harm, Notice, NoticeKind};

use crate::world::{HEALTHY, IDLE, Program, World};

const HOG: Program = Program { cores: 1.0, ..IDLE };

/// A service that syncs on h1, and one that does not on h2, which is the busier host.
fn store_and_web() -> World {
    let mut world = World::new(2, 4.0);
    let (store, web) = (Program { syncs: true, ..HEALTHY }, Program { cores: 1.5, ..HEALTHY });
    world.programs.extend([("store", store), ("web", web), ("hog", HOG), ("wrap", HOG)]);
    world.accept("db store; promise; require.host = 'h1'");
    world.accept("web web; promise; cpu = 2; require.host = 'h2'");
    world.run(5);
    world
}

/// Starts `job` on h1, as if no other host had room.
fn start_beside_store(world: &mut World, job: &str) {
    let host = world.host("h2").id;
    world.commit(Change::Host(HostChange::SetDraining { host, draining: true }));
    world.accept(job);
    world.run(1);
    world.commit(Change::Host(HostChange::SetDraining { host, draining: false }));
}

/// Has h1 cap `job` for hurting `db`.
fn hold(world: &mut World, job: &str, resource: Resource, kept: f32) {
    let (culprit, victim) = (world.job(job).id, world.job("db").id);
    let kind = NoticeKind::Harm(Harm { culprit, victim, resource, kept });
    world.notice("h1", Notice { kind, job: Some(culprit), evidence: String::new() });
    world.allowed.insert(("h1".into(), job.into()), kept);
}

#[test]
fn an_unknown_program_meets_a_tolerant_host_first() {
    let mut world = store_and_web();
    world.accept("new hog; tasks = 1");
    world.run(1);
    assert_eq!(world.ready("new"), ["h2"]);
    world.run(10);
    world.accept("known hog; tasks = 1");
    world.run(1);
    assert_eq!(world.ready("known"), ["h1"]);
}

#[test]
fn an_unknown_program_stays_away_from_a_database_that_has_no_promise() {
    let mut world = World::new(2, 4.0);
    world.programs.extend([("web", Program { cores: 1.5, ..HEALTHY }), ("hog", HOG)]);
    world.accept("db x; class = 'reserved'; volumes = ['data']; require.host = 'h1'");
    world.accept("web web; promise; cpu = 2; require.host = 'h2'");
    world.run(5);
    world.accept("new hog; tasks = 1");
    world.run(1);
    assert_eq!(world.ready("new"), ["h2"]);
}

#[test]
fn on_virtual_machines_heavy_disk_work_waits_for_the_hosts_that_were_left_without_a_promise() {
    for virtio in [true, false] {
        let mut world = World::new(0, 4.0);
        world.virtio = virtio;
        (1..=4).for_each(|number| drop(world.register(number, 4.0, 1)));
        world
            .programs
            .extend([("web", HEALTHY), ("dd", Program { cores: 0.3, disk: 300 << 20, ..IDLE })]);
        world.run(1);
        for name in ["a", "b"] {
            world.accept(&format!("{name} web; promise; replicas = 2"));
        }
        world.accept("first dd; tasks = 1");
        world.run(15);
        world.accept("second dd; tasks = 4");
        world.run(5);
        let hosts = [world.ready("first"), world.ready("second")].concat();
        assert_eq!(hosts.iter().all(|host| host == "h4"), virtio, "{hosts:?}");
    }
}

#[test]
fn one_host_in_four_stays_empty_despite_pinned_services_and_past_spikes_until_the_others_are_full()
{
    let mut world = World::new(8, 4.0);
    let empty =
        |world: &World| world.ledger.hosts_after("").filter(|it| it.tasks.is_empty()).count();
    world.programs.insert("web", Program { worst: 0.95, ..HEALTHY });
    world.accept("db x; class = 'reserved'; require.host = 'h4'");
    world.accept("a web; promise; replicas = 5");
    world.run(5);
    world.accept("b web; promise; replicas = 6");
    assert_eq!(empty(&world), 2);
    world.accept("c web; promise; replicas = 2");
    assert_eq!(empty(&world), 0);
}

#[test]
fn a_young_culprit_moves_and_no_bystander_is_killed() {
    let mut world = store_and_web();
    start_beside_store(&mut world, "writer hog; tasks = 1");
    world.accept("others hog; tasks = 3; require.host = 'h2'");
    world.run(1);
    let others = world.tasks("others");
    hold(&mut world, "writer", Resource::Disk, 0.02);
    world.run(5);
    world.run_checking(30, |world| assert_eq!(world.ready("writer"), ["h2"]));
    assert_eq!(world.tasks("others"), others);
}

#[test]
fn a_culprit_with_much_to_lose_stays_unless_it_would_never_finish() {
    for (kept, host) in [(0.6, "h1"), (0.0, "h2")] {
        let mut world = store_and_web();
        start_beside_store(&mut world, "writer hog; tasks = 1");
        world.run(60);
        hold(&mut world, "writer", Resource::Disk, kept);
        world.run_checking(60, |world| assert_eq!(world.ready("writer"), ["h1"]));
        world.run(240);
        assert_eq!(world.ready("writer"), [host]);
    }
}

#[test]
fn a_task_leaves_a_host_that_caps_all_batch_work_and_the_next_is_not_sent_there() {
    let mut world = store_and_web();
    world.capped.insert("h1".into(), 0.1);
    start_beside_store(&mut world, "first hog; tasks = 1");
    world.run(12);
    world.accept("next hog; tasks = 1");
    world.run(1);
    assert_eq!([world.ready("first"), world.ready("next")], [["h2"], ["h2"]]);
    world.capped.clear();
    world.run(60);
    world.accept("later hog; tasks = 1");
    world.run(1);
    assert_eq!(world.ready("later"), ["h1"]);
}

#[test]
fn a_cap_on_a_mere_suspicion_moves_a_task_only_if_it_lasts() {
    for evidence in
        [(tailbound_wire::Ground::TotalUse, 0.1), (tailbound_wire::Ground::Experiment, 0.9)]
    {
        let mut world = store_and_web();
        world.capped.insert("h1".into(), 0.05);
        (world.cap_ground, world.cap_confidence) = evidence;
        start_beside_store(&mut world, "first hog; tasks = 1");
        world.run_checking(25, |world| assert_eq!(world.ready("first"), ["h1"]));
        world.run(15);
        assert_eq!(world.ready("first"), ["h2"], "{evidence:?}");
    }
}

#[test]
fn a_throttle_with_no_proven_harm_moves_nothing() {
    let mut world = store_and_web();
    start_beside_store(&mut world, "held hog; tasks = 1");
    let before = world.tasks("held");
    world.allowed.insert(("h1".into(), "held".into()), 0.2);
    world.run(30);
    assert_eq!(world.tasks("held"), before);
}

#[test]
fn a_lesson_passes_to_the_same_program_under_a_new_name_and_not_to_another() {
    let mut world = store_and_web();
    let job = |name: &str, kind: &str, seed: u32| {
        format!("{name} wrap; tasks = 1; env = {{ KIND = '{kind}', SEED = '{seed}' }}")
    };
    for (name, kind) in [("monday", "stream"), ("tuesday", "primes")] {
        start_beside_store(&mut world, &job(name, kind, 1));
        world.run(3);
        if kind == "stream" {
            hold(&mut world, name, Resource::Cache, 0.3);
        }
        world.run(10);
        world.request(Request::Stop { job: name.parse().unwrap() });
        world.run(700);
    }
    world.accept("filler hog; tasks = 3; require.host = 'h2'");
    world.run(5);
    world.accept(&job("friday", "stream", 2));
    world.accept(&job("sunday", "primes", 2));
    world.run(1);
    assert_eq!((world.ready("friday"), world.ready("sunday")), (vec![], vec!["h1".into()]));
    let (survey, job) = (world.survey(), world.job("friday"));
    let why = format!("{:?}", (survey.explain_queue(job), survey.explain_forecast(job)));
    assert!(why.contains("a service that it may hurt") && why.contains("on the cache"), "{why}");
    world.run(5);
    assert_eq!(world.ready("friday"), ["h2"]);
}

/// Three of `job`, each of which wants four cores, share h1 for `seconds` before h2 joins.
fn crowded_host(job: &str, seconds: u32) -> Vec<String> {
    let mut world = World::new(1, 4.0);
    world.programs.insert("hog", Program { cores: 4.0, ..IDLE });
    for name in ["a", "b", "c"] {
        world.accept(&format!("{name} hog; {job}"));
    }
    world.run(seconds);
    world.register(2, 4.0, 1);
    world.run(60);
    let settled = ["a", "b", "c"].map(|job| world.tasks(job));
    world.run(100);
    assert_eq!(["a", "b", "c"].map(|job| world.tasks(job)), settled);
    let mut hosts: Vec<_> = ["a", "b", "c"].iter().flat_map(|job| world.ready(job)).collect();
    hosts.sort();
    hosts
}

#[test]
fn a_crowded_replica_moves_to_an_idle_host_but_a_batch_task_keeps_its_work() {
    assert_eq!(crowded_host("replicas = 1", 30), ["h1", "h1", "h2"]);
    assert_eq!(crowded_host("tasks = 1", 30), ["h1", "h1", "h1"]);
}

#[test]
fn services_that_can_be_hurt_leave_tolerant_hosts() {
    let mut world = World::new(8, 8.0);
    world.programs.insert("quick", Program { tail: 0.6, worst: 0.1, ..HEALTHY });
    for name in ["a", "b"] {
        world.accept(&format!("{name} quick; replicas = 3; promise = 'p99 under 3 ms at 300 rps'"));
        world.run(5);
    }
    assert_eq!(world.ready("a"), world.ready("b"));
}

#[test]
fn a_forgotten_host_leaves_no_digest_behind() {
    let mut world = World::new(2, 4.0);
    let hosts = ["h1", "h2"].map(|name| world.host(name).clone());
    world.silent.extend(["h1".into(), "h2".into()]);
    world.commit(Change::Host(HostChange::Forget(hosts[0].id)));
    world.run(61);
    world.fleet.prune(&world.ledger, world.now);
    assert_eq!(hosts.map(|host| world.survey().digest(&host).is_some()), [false, true]);
}

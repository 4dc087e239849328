//! Services that follow other jobs, and batch jobs that follow services.

use tailbound_ledger::{DeferredState, JobState, Outcome, Rollout, Setting};
use tailbound_model::{Millicores, RunState};
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

const DB: &str = "db store; class = 'reserved'";

fn world() -> World {
    let mut world = World::new(3, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world
}

fn web(program: &str) -> String {
    format!("web {program}; class = 'reserved'; replicas = 2; after = ['migrate']")
}

fn deferred(world: &World, job: &str) -> DeferredState {
    world.ledger.deferred(&job.parse().unwrap()).unwrap().state.clone()
}

fn wait_of(world: &World, job: &str) -> String {
    world.ledger.explain_deferred(&job.parse().unwrap()).unwrap()
}

/// `web` at version 1, with a second that waits for a migration which is still running.
fn in_a_migration() -> World {
    let mut world = world();
    world.accept("migrate ok; tasks = 1");
    world.accept(&web("one"));
    world.run(20);
    world.accept("migrate slow; tasks = 1");
    assert!(world.accept(&web("two")).deferred.is_some());
    world
}

#[track_caller]
fn assert_refused(outcome: Outcome, cause: &str) {
    let is_it = matches!(&outcome, Outcome::Refused(it) if it.to_string().contains(cause));
    assert!(is_it, "{outcome:?}");
}

#[test]
fn a_database_a_migration_and_two_services_start_in_order_whatever_order_they_came_in() {
    let jobs = [
        DB.to_owned(),
        "migrate ok; tasks = 1; after = ['db']".into(),
        web("one"),
        "front page; after = ['web']".into(),
    ];
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1]] {
        let mut world = world();
        order.iter().for_each(|at| drop(world.accept(&jobs[*at])));
        world.run_checking(30, |world| {
            let has_begun = |job| world.ledger.job_named(job).is_some();
            let is_out = |job| world.job(job).rollout == Rollout::Complete;
            let migration = world.job("migrate").runs()[0].state;
            assert!(migration == RunState::Waiting || is_out("db"));
            assert!(!has_begun("web") || migration == RunState::Succeeded);
            assert!(!has_begun("front") || is_out("web"));
        });
        assert_eq!((world.ready("web").len(), world.ready("front").len()), (2, 1), "{order:?}");
        assert_eq!(deferred(&world, "web"), DeferredState::Started(1));
    }
}

#[test]
fn the_old_version_is_tended_while_the_new_waits_and_a_new_leader_starts_that() {
    let mut world = in_a_migration();
    let host = world.ready("web").remove(0);
    world.request(Request::Drain { host: host.parse().unwrap() });
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 3 });
    world.run(120);
    assert_eq!(wait_of(&world, "web"), "waits for run 2 of migrate");
    assert!(world.ready("web").len() == 3 && !world.ready("web").contains(&host));
    assert_eq!(world.job("web").spec().template.command, ["one"]);

    world.replace_planner();
    world.programs.insert("slow", Program { exit: Some(true), ..IDLE });
    world.run(40);
    let job = world.job("web");
    assert_eq!((&*job.spec().template.command[0], job.rollout), ("two", Rollout::Complete));
    assert_eq!(deferred(&world, "web"), DeferredState::Started(3));
}

#[test]
fn a_failed_migration_drops_the_version_and_whatever_follows_it() {
    let mut world = in_a_migration();
    world.accept("front page; after = ['web']");
    world.accept("warm ok; tasks = 1; after = ['web']");
    world.programs.insert("slow", Program { exit: Some(false), ..IDLE });
    world.run(5);
    assert_eq!(deferred(&world, "web"), DeferredState::Dropped("run 2 of migrate failed".into()));
    assert_eq!(deferred(&world, "front"), DeferredState::Dropped("web was not rolled out".into()));
    assert_eq!(world.job("warm").runs()[0].state, RunState::Skipped);
    assert_refused(world.request(submit(&web("two"))), "run 2 of migrate failed");

    // Nobody has asked for the version again, and the one that runs is still good to follow.
    world.accept("migrate ok; tasks = 1");
    world.accept("warm ok; tasks = 1; after = ['web']");
    world.run(20);
    assert_eq!((world.job("web").current.version, world.ready("web").len()), (1, 2));
    assert_eq!(world.job("warm").state(), JobState::Succeeded);
}

#[test]
fn a_version_that_fails_and_is_rolled_back_starts_nothing_that_waited_for_it() {
    let mut world = world();
    world.accept(DB);
    world.run(20);
    world.programs.insert("crash", Program { starts: false, ..IDLE });
    world.accept("db crash; class = 'reserved'");
    world.accept("migrate ok; tasks = 1; after = ['db']");
    world.accept("front page; after = ['db']");
    world.run(200);
    assert_eq!(world.job("db").spec().template.command, ["store"]);
    assert_eq!(world.job("migrate").runs()[0].state, RunState::Skipped);
    assert_eq!(deferred(&world, "front"), DeferredState::Dropped("db was not rolled out".into()));
    assert_eq!(world.accept("front page; after = ['db']").deferred, None);
}

#[test]
fn a_folder_that_is_applied_again_while_it_waits_loses_no_version() {
    let mut world = in_a_migration();
    let front = "front page; after = ['web']";
    assert_eq!(world.accept(front).deferred, world.accept(front).deferred);
    world.accept("web three; class = 'reserved'");
    world.accept(front);
    world.run(40);
    assert_eq!(deferred(&world, "front"), DeferredState::Started(1));
}

#[test]
fn a_stop_or_another_file_takes_the_place_of_a_version_that_waits() {
    let stop = || Request::Stop { job: "web".parse().unwrap() };
    for request in [stop(), submit(&web("one")), submit("web three; class = 'reserved'")] {
        let mut world = in_a_migration();
        assert!(matches!(world.request(request), Outcome::Accepted(_)));
        world.programs.insert("slow", Program { exit: Some(true), ..IDLE });
        world.run(20);
        assert!(matches!(deferred(&world, "web"), DeferredState::Dropped(_)));
        assert_ne!(world.job("web").spec().template.command, ["two"]);
    }
    let mut world = world();
    world.accept(&web("one"));
    assert_eq!(wait_of(&world, "web"), "waits for migrate, which has not been submitted");
    assert!(matches!(world.request(stop()), Outcome::Accepted(_)));
    world.accept("migrate ok; tasks = 1");
    world.run(20);
    assert!(world.ledger.job_named("web").is_none());
}

#[test]
fn a_version_that_could_not_start_is_refused_at_once_and_one_whose_room_has_gone_waits_for_it() {
    let mut world = world();
    world.refuse("web one; class = 'reserved'; cpu = 5; after = ['migrate']");
    world.accept("web one; class = 'reserved'; cpu = 3; after = ['migrate']");
    let cycle = submit("migrate ok; tasks = 1; after = ['web']");
    assert_refused(world.request(cycle), "migrate after web after migrate");

    world.accept("hog store; class = 'reserved'; cpu = 3; replicas = 3");
    world.accept("migrate ok; tasks = 1");
    world.run(20);
    assert!(wait_of(&world, "web").starts_with("waits for room"), "{}", wait_of(&world, "web"));
    world.request(Request::Stop { job: "hog".parse().unwrap() });
    world.run(20);
    assert_eq!(world.ready("web").len(), 1);
}

#[test]
fn a_version_whose_quota_has_gone_waits_for_it() {
    let mut world = world();
    world.set_team("pay", &[Setting::Cpu(Some(Millicores(2000)))]);
    world.accept("web one; team = 'pay'; class = 'reserved'; cpu = 2; after = ['migrate']");
    world.accept("hog store; team = 'pay'; class = 'reserved'; cpu = 2");
    world.accept("migrate ok; team = 'pay'; tasks = 1");
    world.run(20);
    assert!(wait_of(&world, "pay/web").contains("quota"), "{}", wait_of(&world, "pay/web"));
    world.request(Request::Stop { job: "pay/hog".parse().unwrap() });
    world.run(20);
    assert_eq!(world.ready("pay/web").len(), 1);
}

#[test]
fn a_cluster_with_an_older_server_refuses_what_that_would_misread() {
    let mut world = World::at_version(2, 1, 4.0);
    world.accept(DB);
    assert_refused(world.request(submit(&web("one"))), "every server has been upgraded");
    assert_refused(world.request(submit("m ok; tasks = 1; after = ['db']")), "never finishes");
}

//! Services that follow other jobs, and batch jobs that follow services.

use tailbound_ledger::{
    AccessChange, JobState, Outcome, Refusal, Rollout, Setting, TeamChange, WaitState,
};
use tailbound_model::{Millicores, RunState, Secret};
use tailbound_planner::{Awaited, Fate, Planner, Request};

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

/// The number of the job's latest version that had to wait, and how that stands.
fn waited(world: &World, job: &str) -> (u32, WaitState) {
    let waited = world.job(job).waits().last().unwrap();
    (waited.version, waited.state.clone())
}

fn dropped(reason: &str) -> WaitState {
    WaitState::Dropped(reason.into())
}

fn wait_of(world: &World, job: &str) -> String {
    world.ledger.explain_waiting(world.job(job).waiting().unwrap())
}

fn program(world: &World, job: &str) -> String {
    world.job(job).spec().template.command[0].clone()
}

fn fate(world: &World, job: &str, version: Option<u32>) -> Fate {
    let job = world.job(job);
    world.survey().outcome(job, version.map_or(Awaited::latest(job), Awaited::Version), "")
}

fn roll_back(world: &mut World, job: &str) -> Outcome {
    world.request(Request::Rollback { job: job.parse().unwrap(), to: None })
}

fn end_migration(world: &mut World, succeeds: bool) {
    world.programs.insert("slow", Program { exit: Some(succeeds), ..IDLE });
    world.run(40);
}

/// `web` at version 1, with a second that waits for a migration which is still running.
fn in_a_migration() -> World {
    migrating(world())
}

fn migrating(mut world: World) -> World {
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
            let has_begun = |job| world.job(job).has_started();
            let is_out = |job| world.job(job).rollout == Rollout::Complete;
            let migration = world.job("migrate").runs()[0].state;
            assert!(migration == RunState::Waiting || is_out("db"));
            assert!(!has_begun("web") || migration == RunState::Succeeded);
            assert!(!has_begun("front") || is_out("web"));
        });
        assert_eq!((world.ready("web").len(), world.ready("front").len()), (2, 1), "{order:?}");
        assert_eq!(waited(&world, "web"), (1, WaitState::Started));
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
    assert_eq!((waited(&world, "web"), world.ready("web").len()), ((4, WaitState::Started), 3));
    assert!([2, 4].iter().all(|it| matches!(fate(&world, "web", Some(*it)), Fate::Done(_))));
}

#[test]
fn a_failed_migration_drops_the_version_and_whatever_follows_it() {
    let mut world = in_a_migration();
    world.accept("front page; after = ['web']");
    world.accept("warm ok; tasks = 1; after = ['web']");
    world.programs.insert("slow", Program { exit: Some(false), ..IDLE });
    world.run(5);
    assert_eq!(waited(&world, "web"), (2, dropped("run 2 of migrate failed")));
    assert_eq!(waited(&world, "front"), (1, dropped("web version 2 was not rolled out")));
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
    assert_eq!(waited(&world, "front"), (1, dropped("db version 2 was not rolled out")));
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
    assert_eq!(waited(&world, "front"), (2, WaitState::Started));
}

#[test]
fn a_stop_or_another_file_takes_the_place_of_a_version_that_waits() {
    let stop = || Request::Stop { job: "web".parse().unwrap() };
    for request in [stop(), submit(&web("one")), submit("web three; class = 'reserved'")] {
        let mut world = in_a_migration();
        assert!(matches!(world.request(request), Outcome::Accepted(_)));
        world.programs.insert("slow", Program { exit: Some(true), ..IDLE });
        world.run(20);
        assert!(matches!(waited(&world, "web"), (2, WaitState::Withdrawn(_))));
        assert_ne!(world.job("web").spec().template.command, ["two"]);
    }
    let mut world = world();
    world.accept(&web("one"));
    assert_eq!(wait_of(&world, "web"), "waits for migrate, which has not been submitted");
    assert!(matches!(world.request(stop()), Outcome::Accepted(_)));
    world.accept("migrate ok; tasks = 1");
    world.run(20);
    assert!(!world.job("web").has_started() && world.job("web").state() == JobState::Stopped);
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

#[test]
fn a_conditional_write_must_name_the_version_that_waits() {
    let write = |world: &mut World, program, expected| {
        let command =
            Planner::new(1).admit(world.survey(), &submit(&web(program)), Some(expected), None);
        world.commit(command)
    };
    let mismatch =
        |expected, actual| Outcome::Refused(Refusal::VersionMismatch { expected, actual });
    let mut first = world();
    assert!(matches!(write(&mut first, "one", 0), Outcome::Accepted(it) if it.version == 1));
    assert_eq!(write(&mut first, "other", 0), mismatch(0, 1));

    let mut world = in_a_migration();
    assert_eq!(write(&mut world, "three", 1), mismatch(1, 2));
    assert!(matches!(write(&mut world, "three", 2), Outcome::Accepted(it) if it.version == 3));
    assert!(matches!(fate(&world, "web", Some(2)), Fate::Failed(_)));
    end_migration(&mut world, true);
    assert_eq!((program(&world, "web"), world.job("web").current.version), ("three".into(), 3));
}

#[test]
fn a_version_that_waits_keeps_its_team_and_its_secrets() {
    let mut world = world();
    world.set_team("pay", &[]);
    let key = || "pay/key".parse().unwrap();
    let remove_team = || Request::Team(TeamChange::Remove("pay".parse().unwrap()));
    world.accept("web one; team = 'pay'; after = ['migrate']");
    world.skip(3600);
    assert_refused(world.request(remove_team()), "the job pay/web");

    world.request(Request::Access(AccessChange::SetSecret(key(), Secret::new("text"))));
    world.accept("web two; team = 'pay'; after = ['migrate']; secrets.KEY = 'key'");
    let remove_secret = || Request::Access(AccessChange::RemoveSecret(key()));
    assert_refused(world.request(remove_secret()), "uses the secret");

    world.request(Request::Stop { job: "pay/web".parse().unwrap() });
    for request in [remove_secret(), remove_team()] {
        assert!(matches!(world.request(request), Outcome::Accepted(_)));
    }
}

#[test]
fn a_version_keeps_to_the_run_that_it_came_with() {
    let mut world = in_a_migration();
    assert!(matches!(roll_back(&mut world, "migrate"), Outcome::Accepted(_)));
    world.run(40);
    assert_eq!(world.job("migrate").runs()[2].state, RunState::Succeeded);
    assert_eq!(waited(&world, "web"), (2, dropped("run 2 of migrate was stopped")));
    assert!(
        program(&world, "web") == "one" && matches!(fate(&world, "web", None), Fate::Failed(_))
    );
}

#[test]
fn a_rollback_undoes_only_the_version_that_waits_or_was_dropped() {
    for fails in [false, true] {
        let mut world = in_a_migration();
        end_migration(&mut world, true);
        world.programs.remove("slow");
        world.accept("migrate slow; tasks = 1; retries = 0; env.V = 3");
        world.accept(&web("three"));
        if fails {
            end_migration(&mut world, false);
            assert_refused(roll_back(&mut world, "web"), "rollback web --to 1");
        } else {
            assert!(
                matches!(roll_back(&mut world, "web"), Outcome::Accepted(it) if it.withdrawn == Some(3))
            );
            end_migration(&mut world, true);
        }
        assert_eq!((program(&world, "web"), world.job("web").current.version), ("two".into(), 2));
        assert_eq!(matches!(fate(&world, "web", None), Fate::Failed(_)), fails);
    }
}

#[test]
fn a_plan_is_refused_as_the_version_would_be() {
    let mut world = in_a_migration();
    let plan = |world: &mut World| {
        let request = submit(&web("three"));
        let command = Planner::new(1).without_waiting().admit(world.survey(), &request, None, None);
        world.draft().push(command)
    };
    assert!(matches!(plan(&mut world), Outcome::Accepted(it) if it.placements.len() == 2));
    end_migration(&mut world, false);
    assert_refused(plan(&mut world), "run 2 of migrate failed");
}

/// `db` with a second version of these fields, which a run and another service's version follow.
fn followed(db: &str) -> World {
    let mut world = world();
    world.accept("db store; class = 'reserved'; replicas = 2; replace = 'start-first'");
    world.accept("front one; after = ['db']");
    world.run(40);
    world.accept(&format!("db {db}; class = 'reserved'; replicas = 2; replace = 'start-first'"));
    world.accept("front two; after = ['db']");
    world.accept("cleanup ok; tasks = 1; after = ['db']");
    world
}

fn followers(world: &World) -> (RunState, String) {
    (world.job("cleanup").runs()[0].state, program(world, "front"))
}

#[test]
fn what_follows_a_canary_waits_for_its_promotion() {
    for is_promoted in [true, false] {
        let mut world = followed("new; canary = { replicas = 1 }");
        world.run(60);
        assert_eq!(followers(&world), (RunState::Waiting, "one".into()));
        match is_promoted {
            true => world.request(Request::Promote { job: "db".parse().unwrap() }),
            false => roll_back(&mut world, "db"),
        };
        world.run(60);
        let expected =
            if is_promoted { (RunState::Succeeded, "two") } else { (RunState::Skipped, "one") };
        assert_eq!(followers(&world), (expected.0, expected.1.into()));
    }
}

#[test]
fn what_follows_a_rollout_outlasts_a_scale_and_not_a_rollback() {
    let scale = Request::Scale { job: "db".parse().unwrap(), replicas: 3 };
    let back = Request::Rollback { job: "db".parse().unwrap(), to: None };
    for (request, run, front) in
        [(scale, RunState::Succeeded, "two"), (back, RunState::Skipped, "one")]
    {
        let mut world = followed("new");
        assert!(matches!(world.request(request), Outcome::Accepted(_)));
        world.run(60);
        assert_eq!(followers(&world), (run, front.into()));
    }
}

#[test]
fn what_follows_a_service_with_no_check_waits_until_its_replicas_have_lasted() {
    let mut world = followed("new");
    world.run_until(30, |world| world.job("db").rollout == Rollout::Complete);
    world.run(1);
    assert_eq!(followers(&world), (RunState::Waiting, "one".into()));
    world.programs.insert("new", Program { starts: false, ..IDLE });
    world.run(60);
    assert_eq!(followers(&world), (RunState::Skipped, "one".into()));
    assert_eq!(program(&world, "db"), "store");
}

#[test]
fn a_version_that_waits_outlasts_the_automatic_rollback_of_the_one_before() {
    let mut world = in_a_migration();
    end_migration(&mut world, true);
    world.programs.remove("slow");
    world.accept("web crash; class = 'reserved'; replicas = 2");
    world.programs.insert("crash", Program { starts: false, ..IDLE });
    world.accept("migrate slow; tasks = 1; env.V = 3");
    assert_eq!(world.accept(&web("four")).version, 4);
    world.run(60);
    assert_eq!(
        (program(&world, "web"), world.job("web").undone_version()),
        ("two".into(), Some(3))
    );
    end_migration(&mut world, true);
    assert!(
        program(&world, "web") == "four" && matches!(fate(&world, "web", Some(4)), Fate::Done(_))
    );
}

#[test]
fn versions_and_runs_that_wait_under_release_0_6_come_through_the_upgrade() {
    for succeeds in [true, false] {
        let mut old = World::at_version(3, 3, 4.0);
        old.programs.insert("ok", Program { exit: Some(true), ..IDLE });
        let mut world = migrating(old);
        let index = world.accept("front page; after = ['web']").deferred.unwrap();
        world.accept("warm ok; tasks = 1; after = ['front']");
        world.run(5);
        let shown = world.ledger.with_waiting_versions().unwrap();
        assert!(world.ledger.job_named("front").is_none() && shown.job_named("front").is_some());

        world.ledger = tailbound_codec::decode(&tailbound_codec::encode(&world.ledger)).unwrap();
        world.raise(4);
        world.run(5);
        assert_eq!(world.ledger.with_waiting_versions(), None);
        assert_eq!(wait_of(&world, "web"), "waits for run 2 of migrate");
        assert_eq!(wait_of(&world, "front"), "waits for web version 2 to roll out");
        assert_eq!(world.job("front").waits()[0].index, index);

        end_migration(&mut world, succeeds);
        world.run(20);
        let warm = world.job("warm").runs()[0].state;
        let seen = (&*program(&world, "web"), world.ready("front").len(), warm);
        assert_eq!(
            seen,
            if succeeds { ("two", 1, RunState::Succeeded) } else { ("one", 0, RunState::Skipped) }
        );
    }
}

#[test]
fn a_version_still_starts_or_is_dropped_beside_a_server_of_release_0_6() {
    for succeeds in [true, false] {
        let mut old = World::at_version(3, 3, 4.0);
        old.programs.insert("ok", Program { exit: Some(true), ..IDLE });
        let mut world = migrating(old);
        end_migration(&mut world, succeeds);
        assert_eq!(program(&world, "web"), if succeeds { "two" } else { "one" });
        world.raise(4);
        assert_eq!(matches!(fate(&world, "web", None), Fate::Done(_)), succeeds);
    }
}

#[test]
fn a_version_that_waits_keeps_its_routes_and_their_certificate() {
    let (mut world, key) =
        (in_a_migration(), "cert".parse::<tailbound_model::SecretKey>().unwrap());
    world.request(Request::Access(AccessChange::SetSecret(key.clone(), Secret::new("text"))));
    world.accept(&format!("{}; expose = {{ host = 'shop.example', tls = 'cert' }}", web("two")));
    assert_eq!(world.ledger.routes_with(&key).count(), 1);
    assert_refused(world.request(Request::Access(AccessChange::RemoveSecret(key))), "certificate");
    let other = submit("other one; expose = { host = 'shop.example' }");
    assert_refused(world.request(other), "leads to the job web");
    end_migration(&mut world, true);
    assert_eq!(world.ledger.route_table().routes.len(), 1);
}

#[test]
fn the_upgrade_forgets_a_version_whose_team_was_removed_while_it_waited() {
    let mut world = World::at_version(3, 1, 4.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.set_team("pay", &[]);
    world.accept("web one; team = 'pay'; after = ['migrate']");
    world.request(Request::Team(TeamChange::Remove("pay".parse().unwrap())));
    world.raise(4);
    world.set_team("pay", &[]);
    world.accept("migrate ok; team = 'pay'; tasks = 1");
    world.run(10);
    assert!(world.ledger.job_named("pay/web").is_none());
}

//! Jobs that ended long ago.

use tailbound_ledger::{JobState, Outcome, RECORD_RETENTION};
use tailbound_model::TaskState;
use tailbound_planner::Request;
use tailbound_wire::UserNumber;

use crate::world::{IDLE, Program, World, submit};

const MIGRATION: &str = "migrate work; tasks = 100; cpu = 0.01; memory = '8MiB'";
const DAY: u64 = 24 * 3600;

/// A day after a run in which every task failed.
fn after_a_run() -> World {
    let mut world = World::new(2, 4.0);
    world.programs.insert("work", Program { exit: Some(false), ..IDLE });
    world.accept(MIGRATION);
    world.run(5);
    world.skip(DAY);
    assert!(world.ledger.has_only_record("migrate"));
    world
}

#[test]
fn a_record_tells_what_failed_where_and_why() {
    let ledger = after_a_run().ledger.revived("migrate").unwrap();
    ledger.audit().unwrap();
    let job = ledger.job_named("migrate").unwrap();
    assert_eq!((job.state(), job.failed, job.run.hosts.len()), (JobState::Failed, 100, 2));
    assert!(job.run.failed_ranges() == "0-99" && job.run.ended.is_some());
    assert_eq!(submit(MIGRATION), Request::Submit { spec: job.current.spec.clone() });
    let task = ledger.finished_of(job).next().unwrap();
    assert_eq!(
        (task.state, task.reason.as_deref().unwrap().as_str()),
        (TaskState::Failed, "exit code 1")
    );
}

#[test]
fn a_file_that_keeps_being_applied_never_runs_again() {
    let mut world = after_a_run();
    for _ in 0..5 {
        let receipt = world.accept(MIGRATION);
        assert_eq!((receipt.unchanged, receipt.version), (true, 1));
        world.skip(6 * DAY);
    }
    assert_eq!(world.ledger.counts().failed, 100);
    world.skip(RECORD_RETENTION.as_secs());
    assert!(!world.accept(MIGRATION).unchanged);
}

#[test]
fn a_run_a_change_or_a_stop_and_a_run_start_it_again() {
    let Request::Submit { spec } = submit(MIGRATION) else { unreachable!() };
    let stop = Request::Stop { job: spec.name.clone() };
    for (requests, version) in [
        (vec![Request::Run { spec: spec.clone(), terms: Default::default() }], 1),
        (vec![submit(&format!("{MIGRATION}; retries = 0; env = {{ A = 1 }}"))], 2),
        (vec![stop, Request::Run { spec, terms: Default::default() }], 2),
    ] {
        let mut world = after_a_run();
        world.programs.insert("work", Program { exit: Some(true), ..IDLE });
        for request in requests {
            assert!(matches!(world.request(request), Outcome::Accepted(_)));
            world.run(5);
            world.skip(DAY);
        }
        let ledger = world.ledger.revived("migrate").unwrap();
        let job = ledger.job_named("migrate").unwrap();
        assert_eq!((job.state(), job.current.version), (JobState::Succeeded, version));
        assert_eq!(job.run.failed_ranges(), "");
    }
}

#[test]
fn a_batch_job_that_was_stopped_is_run_again_by_run_and_not_by_apply() {
    let mut world = after_a_run();
    world.request(Request::Stop { job: "migrate".parse().unwrap() });
    assert!(world.accept(MIGRATION).unchanged);
    assert_eq!(world.job("migrate").queued(), 0);
    world.request(Request::Run {
        spec: world.job("migrate").current.spec.clone(),
        terms: Default::default(),
    });
    assert_eq!(world.job("migrate").queued(), 100);
}

#[test]
fn a_job_is_starved_only_since_its_last_task_left_a_host() {
    let mut world = World::new(1, 4.0);
    world.accept("long work; tasks = 100");
    world.run(30);
    world.request(Request::Drain { host: "h1".parse().unwrap() });
    world.run(3);
    let since = world.ledger.starved_since(world.job("long")).unwrap();
    assert!(world.ledger.stamp().steady.since(since).as_secs() <= 3);
}

#[test]
fn a_run_that_a_new_version_begins_again_leaves_no_empty_outcome() {
    let mut world = World::new(1, 4.0);
    world.accept("nightly work; tasks = 1; schedule = '@daily'");
    world.request(Request::Run {
        spec: world.job("nightly").current.spec.clone(),
        terms: Default::default(),
    });
    world.run(3);
    world.accept("nightly other; tasks = 1; schedule = '@daily'");
    world.run(3);
    assert_eq!(world.tasks("nightly").len(), 1);
    assert_eq!(world.ledger.past_runs(world.job("nightly")), []);
}

#[test]
fn a_job_that_runs_again_from_its_record_shares_no_user() {
    // The two names have the same usual user, and either may come first.
    let (batch, service) = ("job-4251 work; tasks = 1", "job-16880 serve; class = 'reserved'");
    for is_service_first in [true, false] {
        let mut world = World::new(1, 4.0);
        world.programs.insert("work", Program { exit: Some(true), ..IDLE });
        world.accept(batch);
        world.run(5);
        world.skip(DAY);
        world.programs.insert("work", IDLE);
        let again = format!("{batch}; env = {{ A = 'b' }}");
        for job in if is_service_first { [service, &again] } else { [&again, service] } {
            world.accept(job);
        }
        world.run(2);
        let tasks = world.ledger.assignment(world.host("h1")).tasks;
        let users = Vec::from_iter(tasks.values().map(|task| task.user));
        assert!(users.len() == 2 && users[0] != users[1], "{users:?}");
    }
}

/// Runs a batch job to its end, and returns its user.
fn user_of_a_run(world: &mut World, job: &str) -> UserNumber {
    world.programs.insert("work", IDLE);
    world.accept(job);
    world.run(2);
    let tasks = world.ledger.assignment(world.host("h1")).tasks;
    let [task] = &Vec::from_iter(tasks.values())[..] else { panic!("{tasks:?}") };
    world.request(Request::Stop { job: task.job_name.clone() });
    world.run(5);
    task.user.unwrap_or_else(|| UserNumber::usual(task.job_name.as_str()))
}

#[test]
fn the_user_of_an_ended_job_goes_to_no_other_name_and_stays_with_its_record() {
    // The two names have the same usual user.
    let (first, second) = ("job-4251 work; tasks = 1", "job-16880 work; tasks = 1");
    for (version, wait) in [(2, DAY), (3, DAY), (3, RECORD_RETENTION.as_secs() + DAY)] {
        let mut world = World::at_version(version, 1, 4.0);
        let own = user_of_a_run(&mut world, first);
        assert_eq!(own == UserNumber::usual("job-4251"), version == 2);
        world.raise(3);
        world.skip(wait);
        assert_ne!(user_of_a_run(&mut world, second), own);
        let again = user_of_a_run(&mut world, &format!("{first}; env = {{ A = 'b' }}"));
        assert_eq!(again == own, wait == DAY);
    }
}

#[test]
fn a_restored_cluster_does_not_count_out_the_users_that_its_backup_missed() {
    let mut world = World::new(1, 4.0);
    user_of_a_run(&mut world, "early work; tasks = 1");
    let mut backup = world.ledger.clone();
    let missed = user_of_a_run(&mut world, "missed work; tasks = 1");
    backup.begin_epoch(7);
    world.ledger = backup;
    world.run(30);
    assert_ne!(user_of_a_run(&mut world, "later work; tasks = 1"), missed);
}

//! Runs with values of their own, and files that have succeeded.

use tailbound_ledger::{Outcome, RECORD_RETENTION};
use tailbound_model::RunState;
use tailbound_planner::{Awaited, Fate, Request};

use crate::{
    pipelines::{run, world},
    world::{World, submit},
};

fn on_host(world: &World) -> Vec<(String, u32)> {
    let tasks = world.ledger.assignment(world.host("h1")).tasks;
    Vec::from_iter(tasks.values().map(|it| (it.template.env["DAY"].clone(), it.cpu.0)))
}

fn fate_of_file(world: &World, job: &str) -> Fate {
    let job = world.job(job);
    world.survey().outcome(job, Awaited::of_version(job, job.current.version), "")
}

#[test]
fn a_schedule_goes_on_with_its_file() {
    let night = |day, cpu| {
        format!("night slow; tasks = 1; schedule = '@daily'; env.DAY = '{day}'; cpu = {cpu}")
    };
    let mut world = world();
    world.accept(&night("today", 1));
    run(&mut world, &night("old", 2), &[]);
    world.run(3);
    assert!(world.accept(&night("today", 1)).unchanged);
    assert_eq!(on_host(&world), [("old".into(), 2000)]);

    let failing = crate::world::Program { exit: Some(false), ..crate::world::IDLE };
    world.programs.insert("slow", failing);
    world.run(10);
    world.programs.remove("slow");
    assert!(matches!(fate_of_file(&world, "night"), Fate::Done(_)));
    world.skip(24 * 3600);
    assert_eq!(on_host(&world), [("today".into(), 1000)]);
    assert_eq!(world.job("night").current.version, 1);
}

#[test]
fn a_run_with_other_values_neither_repeats_a_migration_nor_stands_for_it() {
    for (own, other) in [("ok", "bad"), ("bad", "ok")] {
        let migrate = |program| format!("migrate {program}; tasks = 1; retries = 0");
        let mut world = world();
        world.accept(&migrate(own));
        world.run(5);
        for _ in 0..130 {
            run(&mut world, &migrate(other), &[]);
            world.run(2);
        }
        world.skip(3600);
        assert!(world.accept(&migrate(own)).unchanged);
        assert_eq!(matches!(fate_of_file(&world, "migrate"), Fate::Done(_)), own == "ok");
        let outcome = world.request(submit("web one; after = ['migrate']"));
        assert_eq!(matches!(outcome, Outcome::Accepted(_)), own == "ok", "{outcome:?}");
    }
}

#[test]
fn applying_what_has_just_been_run_does_not_run_it_again() {
    let migrate = |version| format!("migrate ok; tasks = 1; env.V = {version}");
    for was_applied in [true, false] {
        let mut world = world();
        match was_applied {
            true => drop(world.accept(&migrate(1))),
            false => drop(run(&mut world, &migrate(1), &[])),
        }
        for version in [2, 3] {
            world.run(5);
            run(&mut world, &migrate(version), &[]);
            world.run(5);
            world.accept(&migrate(2));
        }
        world.run(5);
        assert_eq!(world.ledger.counts().succeeded, 3);
        assert_eq!(world.job("migrate").current.version, 1 + u32::from(was_applied));
        assert!(matches!(fate_of_file(&world, "migrate"), Fate::Done(_)));
    }
}

#[test]
fn a_file_that_succeeded_is_not_run_again_until_its_job_is_stopped() {
    let mut world = world();
    world.accept("migrate ok; tasks = 1");
    world.run(5);
    for _ in 0..3 {
        world.skip(5 * RECORD_RETENTION.as_secs());
        world.skip(3600);
        assert!(world.accept("migrate ok; tasks = 1").unchanged);
    }
    world.skip(5 * RECORD_RETENTION.as_secs());
    assert_eq!(world.accept("web one; after = ['migrate']").deferred, None);
    assert_eq!(world.ledger.counts().succeeded, 1);

    world.request(Request::Stop { job: "migrate".parse().unwrap() });
    world.skip(5 * RECORD_RETENTION.as_secs());
    assert_eq!(world.accept("migrate ok; tasks = 1").run, Some(1));
    assert_eq!(world.job("migrate").runs()[0].state, RunState::Running);
}

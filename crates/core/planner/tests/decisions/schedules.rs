//! Time zones, and what is kept of a scheduled job's runs for alerts.

use tailbound_ledger::LastRuns;
use tailbound_model::RunState;

use crate::{
    pipelines::world,
    world::{IDLE, Program},
};

#[test]
fn a_run_is_due_in_its_zone_and_follows_the_run_of_the_same_instant_in_another() {
    let mut world = world();
    world.accept("a ok; tasks = 1; schedule = '0 3 * * *'");
    world.accept(
        "b ok; tasks = 1; schedule = '0 12 * * *'; time_zone = 'Asia/Tokyo'; after = ['a']",
    );
    let [a, b] = ["a", "b"].map(|job| world.survey().next_run(world.job(job)).unwrap());
    assert_eq!((a, a.0 / 3_600_000 % 24), (b, 3));
    world.skip(24 * 3600);
    world.run(10);
    let [a, b] = ["a", "b"].map(|job| world.job(job).last_runs().succeeded.unwrap());
    assert!(a < b);

    // A time of the new zone that has passed is owed no run.
    world.skip(20 * 3600);
    let runs = world.job("a").runs().len();
    let hour = world.ledger.stamp().wall.0 / 3_600_000 % 24;
    let zone = format!("Etc/GMT{:+}", (hour as i64 - 4 + 12).rem_euclid(24) - 12);
    world.accept(&format!("a ok; tasks = 1; schedule = '0 3 * * *'; time_zone = '{zone}'"));
    world.run(10);
    assert_eq!(world.job("a").runs().len(), runs);
}

#[test]
fn the_last_success_outlasts_the_list_of_runs_and_a_skipped_run_is_a_failure() {
    let mut world = world();
    world.accept("a ok; tasks = 1; schedule = '* * * * *'");
    world.accept("b ok; tasks = 1; schedule = '* * * * *'; after = ['a']");
    assert_eq!(world.job("a").last_runs(), LastRuns::default());
    world.run(70);
    let first = world.job("a").last_runs();
    assert!(first.succeeded.is_some() && first.failed.is_none());

    world.accept("a bad; tasks = 1; schedule = '* * * * *'");
    for _ in 0..150 {
        world.skip(58);
        world.run(2);
    }
    assert!(world.job("a").runs().iter().all(|run| run.state != RunState::Succeeded));
    assert_eq!(world.job("a").last_runs().succeeded, first.succeeded);
    let is_failing = |it: LastRuns| it.failed > it.succeeded;
    assert!(["a", "b"].iter().all(|job| is_failing(world.job(job).last_runs())));

    world.programs.insert("bad", Program { exit: Some(true), ..IDLE });
    world.run(70);
    assert!(["a", "b"].iter().all(|job| !is_failing(world.job(job).last_runs())));
}

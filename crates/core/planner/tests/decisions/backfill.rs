//! Large tasks among small ones, and `max_running`.

use crate::world::{IDLE, Program, World};

#[test]
fn a_large_task_reserves_the_host_that_clears_first() {
    for (priority, seconds) in [(100, 9), (0, 20)] {
        let mut world = World::new(2, 8.0);
        world.programs.insert("fetch", Program { lasts: Some((3, 4)), ..IDLE });
        world.accept("train x; tasks = 1; memory = '4GiB'; require.host = 'h1'");
        world.accept("array fetch; tasks = 5000; memory = '1GiB'; cpu = 0.01; require.host = 'h2'");
        world.run(30);
        world.accept(&format!("large y; tasks = 1; memory = '7GiB'; priority = {priority}"));
        world.run(seconds);
        assert_eq!(world.ready("large"), ["h2"], "priority {priority}");
    }
}

#[test]
fn small_tasks_fill_in_only_if_they_cannot_delay_the_large_one() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("mail", Program { lasts: Some((2, 0)), ..IDLE });
    world.accept("train x; tasks = 1; memory = '5GiB'");
    world.run(1);
    world.accept("large y; tasks = 1; memory = '6GiB'; priority = 1");
    world.run(8);
    world.accept("brief mail; tasks = 5; memory = '3GiB'; timeout = '5s'; priority = 1");
    world.run(20);
    assert_eq!(world.job("brief").succeeded, 5);
    world.accept("endless z; tasks = 9; memory = '1GiB'; priority = 1");
    world.run(60);
    assert_eq!(world.tasks("endless").len(), 2);
    world.programs.insert("train", Program { exit: Some(true), ..IDLE });
    world.run(1);
    assert_eq!(world.tasks("large").len(), 1);
}

#[test]
fn cpu_is_gathered_for_a_wide_task() {
    let mut world = World::new(1, 32.0);
    world.programs.insert("thumb", Program { cores: 1.0, lasts: Some((30, 40)), ..IDLE });
    world.accept("array thumb; tasks = 5000; memory = '32MiB'");
    world.run(200);
    world.accept("link y; tasks = 1; cpu = 32");
    world.run(40);
    assert_eq!(world.tasks("link").len(), 1);
}

#[test]
fn max_running_holds_through_overlapping_runs_and_says_so() {
    let mut world = World::new(3, 8.0);
    world.programs.insert("step", Program { lasts: Some((1, 2)), ..IDLE });
    world.accept("load step; tasks = 20; max_running = 3");
    let spec = world.job("load").current.spec.clone();
    world.request(tailbound_planner::Request::Run { spec, terms: Default::default() });
    world.run_batch_lane();
    let cause = world.survey().explain_queue(world.job("load")).unwrap();
    assert_eq!(cause, "37 tasks queued, since `max_running` is 3");
    world.run_checking(40, |world| assert!(world.tasks("load").len() <= 3));
    assert_eq!(world.job("load").succeeded, 40);
}

//! Plans that are made ahead of their turn, while other decisions commit.

use std::time::Duration;

use tailbound_ledger::{Outcome, Receipt};
use tailbound_planner::{Effort, Planner, Prepared, Request};

use crate::world::{HEALTHY, Program, World, submit};

const SMALL: &str = "web serve; promise; cpu = 1";
const LARGE: &str = "web serve; promise; cpu = 0.1; memory = '16MiB'; replicas = 80";

fn prepare(world: &World, request: &Request) -> Prepared {
    Planner::new(7).prepare(world.survey(), request, None, None).unwrap()
}

/// `None` if the plan is given up.
fn adopt(world: &mut World, prepared: Prepared) -> Option<Receipt> {
    let command = prepared.adopt(world.survey())?;
    let Outcome::Accepted(receipt) = world.commit(command) else { panic!("it was not applied") };
    Some(receipt)
}

#[test]
fn only_a_change_to_a_large_service_is_a_large_effort() {
    let mut world = World::new(8, 8.0);
    let job = "web serve; class = 'reserved'; cpu = 0.1; memory = '16MiB'; replicas = 300";
    let batch = submit("chores work; tasks = 300");
    let effort = |world: &World, request: &Request| request.effort(&world.ledger);
    assert_eq!(effort(&world, &submit(job)), Effort::Large);
    world.accept(job);
    assert_eq!(effort(&world, &submit(job)), Effort::Trivial);
    assert_eq!(effort(&world, &batch), Effort::Trivial);
    assert_eq!(effort(&world, &submit(SMALL)), Effort::Large);
    assert_eq!(effort(&world, &submit("other serve; promise")), Effort::Small);
}

#[test]
fn a_plan_outlives_new_jobs_elsewhere_and_its_ages_grow() {
    let mut world = World::new(2, 4.0);
    let prepared = prepare(&world, &submit("web serve; promise; require = { host = 'h1' }"));
    world.accept("other serve; promise; require = { host = 'h2' }");
    world.accept("chores work; tasks = 1");
    world.now = world.now + Duration::from_millis(2900);
    let receipt = adopt(&mut world, prepared).unwrap();
    assert_eq!(receipt.placements[0].measurement_age_ms, 2900);
    assert_eq!([world.tasks("web").len(), world.tasks("other").len()], [1, 1]);
}

#[test]
fn no_plan_is_adopted_on_measurements_over_three_seconds_old() {
    for job in [SMALL, LARGE] {
        let mut world = World::new(4, 8.0);
        let prepared = prepare(&world, &submit(job));
        world.now = world.now + Duration::from_millis(3001);
        assert_eq!(adopt(&mut world, prepared), None);
    }
}

#[test]
fn a_small_plan_is_given_up_if_its_host_has_changed() {
    let mut world = World::new(1, 8.0);
    let prepared = prepare(&world, &submit(SMALL));
    world.accept("other serve; promise");
    assert_eq!(adopt(&mut world, prepared), None);
}

#[test]
fn a_plan_is_given_up_if_its_job_has_changed() {
    let mut world = World::new(4, 8.0);
    world.accept(LARGE);
    world.run(5);
    let prepared = prepare(&world, &Request::Restart { job: "web".parse().unwrap() });
    world.request(Request::Stop { job: "web".parse().unwrap() });
    assert_eq!(adopt(&mut world, prepared), None);
}

#[test]
fn a_large_deploy_outlives_admissions_on_its_hosts_that_leave_it_room() {
    let mut world = World::new(4, 8.0);
    world.accept(LARGE);
    world.run(5);
    let prepared = prepare(&world, &Request::Restart { job: "web".parse().unwrap() });
    world.accept("other serve; promise; replicas = 4");
    assert_eq!(adopt(&mut world, prepared).unwrap().placements.len(), 80);
}

#[test]
fn a_large_plan_is_given_up_if_measured_room_has_gone_though_the_budget_has_it() {
    let mut world = World::new(4, 4.0);
    world.programs.insert("hog", Program { cores: 7.0, ..HEALTHY });
    let prepared = prepare(&world, &submit(LARGE));
    assert!(prepare(&world, &submit(LARGE)).adopt(world.survey()).is_some());
    world.accept("hog serve; class = 'reserved'; cpu = 1");
    world.run(2);
    assert_eq!(adopt(&mut world, prepared), None);
}

#[test]
fn a_large_plan_is_given_up_if_one_of_its_hosts_is_drained() {
    let mut world = World::new(4, 8.0);
    let prepared = prepare(&world, &submit(LARGE));
    world.request(Request::Drain { host: "h1".parse().unwrap() });
    assert_eq!(adopt(&mut world, prepared), None);
}

#[test]
fn a_plan_stands_if_batch_work_has_taken_its_port() {
    let mut world = World::new(1, 8.0);
    let prepared = prepare(&world, &submit("web serve; promise; ports = { admin = 9000 }"));
    world.accept("chores work; tasks = 1; ports = { admin = 9000 }");
    world.run_batch_lane();
    assert_eq!(adopt(&mut world, prepared).unwrap().placements.len(), 1);
}

#[test]
fn a_plan_is_given_up_if_committed_work_has_taken_its_port() {
    for (port, stands) in [(9000, false), (9001, true)] {
        // Only a large plan outlives a change of its host's books.
        let mut world = World::new(41, 8.0);
        let job = "web serve; promise; replicas = 41; ports = { admin = 9000 }";
        let prepared = prepare(&world, &submit(job));
        world.accept(&format!("other serve; class = 'reserved'; ports = {{ admin = {port} }}"));
        assert_eq!(prepared.adopt(world.survey()).is_some(), stands);
    }
}

#[test]
fn a_plan_is_given_up_if_its_host_has_chosen_its_port_for_committed_work() {
    for (port, stands) in [(9000, false), (9001, true)] {
        let mut world = World::new(1, 8.0);
        world.port = port;
        world.accept("other serve; class = 'reserved'");
        let prepared = prepare(&world, &submit("web serve; promise; ports = { admin = 9000 }"));
        world.hear_from("h1");
        assert_eq!(prepared.adopt(world.survey()).is_some(), stands);
    }
}

#[test]
fn batch_entries_are_short_only_while_services_are_being_admitted() {
    let mut world = World::new(20, 32.0);
    world.accept(SMALL);
    world.accept("chores work; tasks = 1200; cpu = 0.1; memory = '16MiB'");
    world.run_batch_lane();
    assert_eq!(world.tasks("chores").len(), 200);
    world.now = world.now + Duration::from_secs(1);
    world.run_batch_lane();
    assert_eq!(world.tasks("chores").len(), 1200);
}

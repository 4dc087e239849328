//! Reservations and replicas that follow the promised rate.

use tailbound_model::Millicores;
use tailbound_planner::Request;

use crate::world::{HEALTHY, Program, World};

#[test]
fn a_wrong_guess_is_corrected_in_place_and_then_left_alone() {
    for declared in [0.4, 6.0] {
        let mut world = World::new(1, 8.0);
        world.programs.insert("web", Program { cores: 1.5, ..HEALTHY });
        let task = world.accept(&format!("web web; promise; cpu = {declared}")).placements[0].task;
        world.run(50);
        world.run_checking(30, |world| {
            let tasks = world.tasks("web");
            assert_eq!((tasks[0].id, tasks[0].size.cpu), (task, Millicores(2000)));
        });
        assert_eq!(world.job("web").current.cpu, Millicores(2000));
    }
}

#[test]
fn a_second_service_of_the_same_program_starts_at_the_size_that_the_first_needed() {
    let mut world = World::new(1, 3.0);
    world.programs.insert("web", Program { cores: 1.5, ..HEALTHY });
    world.accept("first web; promise; cpu = 0.4");
    world.run(12);
    assert_eq!(world.refuse("second web; promise; cpu = 0.4").size.cpu, Millicores(2000));
    world.accept("unlike other; promise; cpu = 0.4");
}

#[test]
fn a_nearly_idle_service_keeps_what_it_declared() {
    let mut world = World::new(1, 8.0);
    world.programs.insert("web", Program { cores: 0.01, requests: 1, ..HEALTHY });
    world.accept("web web; promise; cpu = 4");
    world.run(90);
    assert_eq!(world.tasks("web")[0].size.cpu, Millicores(4000));
}

#[test]
fn a_replica_that_outgrows_its_host_moves_replacement_first() {
    let mut world = World::new(2, 4.0);
    world.accept("away a; class = 'reserved'; cpu = 4; require = { host = 'h2' }");
    world.accept("cache c; class = 'reserved'; cpu = 3");
    world.programs.insert("web", Program { cores: 1.5, ..HEALTHY });
    world.accept("web web; promise");
    world.run(25);
    assert!(world.job("web").blocked.as_ref().unwrap().contains("h1 cannot give 2 cores"));
    world.request(tailbound_planner::Request::Stop { job: "away".parse().unwrap() });
    world.run_checking(10, |world| assert!(!world.ready("web").is_empty()));
    assert_eq!((world.ready("web"), world.job("web").blocked.clone()), (vec!["h2".into()], None));
}

#[test]
fn a_saturated_service_gains_replicas_up_to_its_limit_only() {
    let mut world = World::new(4, 4.0);
    world.programs.insert("web", Program { cores: 0.8, tail: 5.0, ..HEALTHY });
    world.accept("web web; promise; max_replicas = 3");
    world.accept("fixed web; promise");
    world.run(120);
    assert_eq!((world.ready("web").len(), world.ready("fixed").len()), (3, 1));
}

#[test]
fn of_two_services_that_hurt_each_other_the_newer_moves() {
    for newer in ["promise", "class = 'reserved'"] {
        let mut world = World::new(2, 2.5);
        world.accept("away a; class = 'reserved'; cpu = 2; require = { host = 'h2' }");
        let older = world.accept("older a; promise").placements[0].task;
        world.accept(&format!("newer b; {newer}"));
        world.request(Request::Stop { job: "away".parse().unwrap() });
        // Together they crowd the host, yet neither asks for more than it reserved.
        let busy = Program { cores: 0.9, requests: 120, ..HEALTHY };
        world.programs.extend([("a", Program { tail: 2.0, ..busy }), ("b", busy)]);
        world.run(20);
        assert_eq!((world.tasks("older")[0].id, world.ready("newer")), (older, vec!["h2".into()]));
    }
}

#[test]
fn scaling_keeps_what_was_learned_about_a_replicas_size() {
    for (replicas, cpu) in [(1, 2000), (4, 1000)] {
        let mut world = World::new(4, 8.0);
        world.programs.insert("web", Program { cores: 1.5, requests: 50, ..HEALTHY });
        world.accept("web web; promise; cpu = 0.4; replicas = 2");
        world.run(12);
        world.request(Request::Scale { job: "web".parse().unwrap(), replicas });
        let (job, tasks) = (world.job("web"), world.tasks("web"));
        let current = tasks.iter().filter(|task| job.is_current(task));
        let sizes: Vec<_> = current.map(|task| task.size.cpu).collect();
        assert_eq!(sizes, vec![Millicores(cpu); replicas as usize]);
    }
}

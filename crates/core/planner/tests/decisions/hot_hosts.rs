//! Hosts that have less room than their books say.

use tailbound_ledger::{Obstacle, Outcome};
use tailbound_planner::Request;

use crate::world::{HEALTHY, IDLE, Program, World, submit};

fn obstacles(world: &mut World, job: &str) -> Vec<Obstacle> {
    world.refuse(job).exclusions.iter().map(|it| it.obstacle).collect()
}

#[test]
fn new_reservations_do_not_hide_what_a_reserved_task_uses_beyond_its_own() {
    for pause in [0, 3] {
        let mut world = World::new(1, 2.0);
        world.programs.insert("hog", Program { cores: 1.0, ..IDLE });
        world.accept("hog hog; class = 'reserved'; cpu = 0.1");
        world.run(20);
        let taken = (0..15).filter(|number| {
            world.run(pause);
            let job = format!("j{number} idle; class = 'reserved'; cpu = 0.1; memory = '8MiB'");
            matches!(world.request(submit(&job)), Outcome::Accepted(_))
        });
        assert_eq!(taken.count(), 10);
    }
}

#[test]
fn a_service_that_computes_between_its_requests_counts_at_once() {
    let mut world = World::new(1, 1.0);
    world.programs.insert("web", Program { cores: 0.05, ..HEALTHY });
    world.accept("web web; promise; cpu = 0.1");
    world.run(40);
    world.programs.insert("web", Program { cores: 0.5, ..IDLE });
    world.run(2);
    assert_eq!(obstacles(&mut world, "new x; class = 'reserved'; cpu = 0.7"), [Obstacle::Load]);
    world.programs.insert("web", IDLE);
    world.run(10);
    world.accept("new x; class = 'reserved'; cpu = 0.7");
}

#[test]
fn the_first_promise_of_a_reserved_job_is_a_new_one() {
    for (home, fields) in [("h2", ""), ("h1", ""), ("h1", "; replace = 'stop-first'")] {
        let mut world = World::new(2, 8.0);
        world.accept(&format!("api api; class = 'reserved'; require.host = '{home}'{fields}"));
        world.accept(&format!("old old; promise; require.host = 'h1'{fields}"));
        world.accept("web web; promise; require.host = 'h1'");
        world.programs.insert("web", Program { worst: 3.0, ..HEALTHY });
        world.run(15);
        let promised = format!("api api; promise; require.host = 'h1'{fields}");
        assert!(obstacles(&mut world, &promised).contains(&Obstacle::Spike));
        world.accept(&format!("old newer; promise; require.host = 'h1'{fields}"));
    }
}

#[test]
fn a_host_that_comes_back_smaller_loses_what_it_has_no_room_for() {
    for fields in ["", "; replace = 'stop-first'"] {
        let mut world = World::new(1, 4.0);
        world.accept(&format!("db db; class = 'reserved'; replicas = 3; cpu = 1{fields}"));
        world.run(5);
        world.register(1, 1.0, 2);
        world.run(5);
        assert!(world.job("db").blocked.as_ref().unwrap().starts_with("h1 has 1 core"));
        let restart = world.request(Request::Restart { job: "db".parse().unwrap() });
        assert!(matches!(restart, Outcome::Refused(_)), "{restart:?}");
        world.register(2, 4.0, 1);
        world.run(40);
        assert_eq!(world.ready("db"), ["h1", "h2", "h2"]);
        assert_eq!((world.host("h1").budget.cpu.0, &world.job("db").blocked), (1000, &None));
    }
}

#[test]
fn a_port_that_was_given_to_committed_work_is_taken_and_one_of_best_effort_work_is_not() {
    let mut world = World::new(2, 4.0);
    world.accept("batch b; tasks = 1; ports = { db = 5000 }; require.host = 'h1'");
    world.run(3);
    let placed = world.accept("free a; class = 'reserved'; ports = { db = 5000 }").placements;
    assert_eq!(placed[0].host.as_str(), "h2");
    let placed = world.accept("takes a; class = 'reserved'; ports = { db = 5000 }").placements;
    assert_eq!(placed[0].host.as_str(), "h1");
    world.port = 27017;
    world.run(1);
    let job = "late a; class = 'reserved'; ports = { db = 27017 }";
    assert_eq!(obstacles(&mut world, job), [Obstacle::Port]);
}

#[test]
fn a_slow_dependency_can_be_mended_beside_the_callers_that_it_slows() {
    let slow = Program { tail: 3.0, worst: 3.0, cores: 0.1, ..HEALTHY };
    for (back, front, both_slow, mends) in [
        ("promise", "; depends_on = ['back']", false, true),
        ("class = 'reserved'", "; depends_on = ['back']", false, true),
        ("promise", "", true, true),
        ("promise", "", false, false),
    ] {
        let mut world = World::new(1, 8.0);
        world.accept(&format!("back v1; {back}"));
        world.accept(&format!("front front; promise{front}"));
        world.programs.extend([("front", slow), ("v1", if both_slow { slow } else { HEALTHY })]);
        world.run(15);
        let outcome = world.request(submit(&format!("back v2; {back}")));
        assert_eq!(matches!(outcome, Outcome::Accepted(_)), mends, "{outcome:?}");
        assert_eq!(obstacles(&mut world, "other x; promise"), [Obstacle::Tail]);
    }
}

#[test]
fn a_bad_version_is_undone_on_a_host_that_came_back_smaller() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    for name in ["one", "two"] {
        world.accept(&format!("{name} db; class = 'reserved'; cpu = 1; replace = 'stop-first'"));
    }
    world.run(10);
    world.register(1, 1.5, 2);
    world.run(5);
    world.accept("two bad; class = 'reserved'; cpu = 0.25; replace = 'stop-first'");
    world.run(90);
    assert_eq!((world.job("two").current.version, world.ready("two").len()), (3, 1));
}

#[test]
fn a_service_that_answers_with_errors_bars_its_host_only_if_it_is_also_slow_or_would_be_crowded() {
    let failing = Program { failed: 50, tail: 9.0, worst: 9.0, ..HEALTHY };
    for (program, cpu, is_admitted) in [
        (failing, 1, true),
        (failing, 6, false),
        (Program { late: 20, ..failing }, 1, false),
        (Program { in_spans: 10.0, ..failing }, 1, false),
    ] {
        let mut world = World::new(1, 8.0);
        world.accept("web web; promise");
        world.programs.insert("web", program);
        world.run(20);
        let outcome = world.request(submit(&format!("db db; class = 'reserved'; cpu = {cpu}")));
        assert_eq!(matches!(outcome, Outcome::Accepted(_)), is_admitted, "{outcome:?}");
    }
}

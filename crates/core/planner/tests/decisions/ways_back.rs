//! The room that a smaller version frees is held for its rollback, until its trial ends.

use tailbound_planner::Request;

use crate::{
    turns::{programs, serving},
    world::{IDLE, Program, World},
};

const OTHER: &str = "other x; class = 'reserved'; cpu = 0.1; memory = '6GiB'";

/// `web` has gone from 6 GiB on each of `replicas` to 1 GiB, ten minutes ago.
fn shrunk(hosts: u32, fields: &str) -> World {
    let mut world = serving(hosts, &format!("class = 'reserved'; {fields}; memory = '6GiB'"));
    world.accept(&format!("web v2; class = 'reserved'; {fields}; memory = '1GiB'"));
    world.run(40);
    world.skip(600);
    world
}

#[test]
fn a_smaller_version_that_fails_late_has_room_for_its_rollback() {
    for way in ["stop-first", "start-first"] {
        for (hosts, replicas) in [(1, 1), (2, 1), (3, 3), (4, 3), (6, 5)] {
            for is_restarted in [false, true] {
                let mut world = shrunk(hosts, &format!("replace = '{way}'; replicas = {replicas}"));
                if is_restarted {
                    world.request(Request::Restart { job: "web".parse().unwrap() });
                    world.run(100);
                }
                // Other jobs take all that they are given.
                for number in 0..8 * hosts {
                    let file =
                        format!("j{number} x; class = 'reserved'; cpu = 0.1; memory = '1GiB'");
                    world.request(crate::world::submit(&file));
                }
                world.programs.insert("v2", Program { starts: false, ..IDLE });
                world.run(150);
                let told = format!("{way}, {hosts}, {replicas}, {is_restarted}");
                assert_eq!(programs(&world), vec!["v1"; replicas], "{told}");
                assert_eq!(world.ready("web").len(), replicas, "{told}");
            }
        }
    }
}

#[test]
fn held_room_is_named_is_lent_to_best_effort_work_and_is_free_after_the_trial_or_a_stop() {
    for is_stopped in [false, true] {
        let mut world = shrunk(1, "replicas = 1");
        let refusal = world.refuse(OTHER).to_string();
        assert!(refusal.contains("held for a rollback of web"), "{refusal}");
        world.accept("filler x; memory = '6GiB'");
        world.run(5);
        assert_eq!(world.ready("filler").len(), 1);
        match is_stopped {
            true => drop(world.request(Request::Stop { job: "web".parse().unwrap() })),
            false => world.skip(3000),
        }
        world.accept(OTHER);
    }
}

#[test]
fn a_drain_gets_no_held_room_until_its_host_is_lost() {
    let mut world = shrunk(2, "require = { host = 'h1' }");
    world.accept(OTHER);
    world.run(10);
    crate::turns::drain(&mut world, "h2");
    world.run(40);
    assert_eq!(world.ready("other"), ["h2"]);
    world.silent.insert("h2".into());
    world.run(40);
    assert_eq!(world.ready("other"), ["h1"]);
}

#[test]
fn another_jobs_deploy_gets_no_held_room_but_its_lost_replica_does() {
    let mut world = shrunk(2, "require = { host = 'h1' }");
    world.accept(OTHER);
    world.run(10);
    world.refuse(&format!("{OTHER}; replace = 'start-first'; env.V = '2'"));
    world.silent.insert("h2".into());
    world.run(40);
    assert_eq!(world.ready("other"), ["h1"]);
}

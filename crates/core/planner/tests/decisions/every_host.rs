//! Services with one replica on each host.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Intent, Outcome, Rollout};
use tailbound_model::TaskId;
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

const LOGS: &str = "logs one; every_host = true; cpu = 0.1";

fn ids(world: &World) -> BTreeSet<TaskId> {
    world.tasks("logs").iter().map(|task| task.id).collect()
}

fn never_two_on_a_host(world: &World) {
    let mut started = world.tasks("logs");
    started.retain(|task| !matches!(task.intent, Intent::Wait(_)));
    assert_eq!(BTreeSet::from_iter(started.iter().map(|task| task.host)).len(), started.len());
}

#[test]
fn it_follows_hosts_that_come_and_go_and_restarts_no_other_replica() {
    let mut world = World::new(4, 2.0);
    assert_eq!(world.accept(LOGS).placements.len(), 4);
    world.run(10);
    for leaver in ["h1", "h2", "h3", "h4"] {
        let before = ids(&world);
        world.request(Request::Drain { host: leaver.parse().unwrap() });
        assert!(world.survey().drain_blockers(world.host(leaver)).is_empty());
        world.run_checking(10, never_two_on_a_host);
        assert!(world.host(leaver).tasks.is_empty() && ids(&world).is_subset(&before));
        assert_eq!((world.ready("logs").len(), &world.job("logs").blocked), (3, &None));
        // A host takes a task whose number has changed for another one.
        for host in world.heard() {
            assert!(world.ledger.assignment(host).tasks.values().all(|task| task.index == 0));
        }
        world.request(Request::Undrain { host: leaver.parse().unwrap() });
        world.run_checking(10, never_two_on_a_host);
    }
    world.register(5, 2.0, 1);
    world.run(10);
    assert_eq!(world.ready("logs"), ["h1", "h2", "h3", "h4", "h5"]);
    let scale = Request::Scale { job: "logs".parse().unwrap(), replicas: 2 };
    assert!(matches!(world.request(scale), Outcome::Refused(_)));
}

#[test]
fn a_new_version_goes_host_by_host_and_a_bad_one_is_rolled_back() {
    let mut world = World::new(8, 2.0);
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept(LOGS);
    world.run(20);
    for program in ["two", "bad"] {
        world.accept(&LOGS.replace("one", program));
        world.run_checking(200, |world| {
            never_two_on_a_host(world);
            assert!(world.ready("logs").len() >= 6);
        });
        let job = world.job("logs");
        assert_eq!((&*job.spec().template.command[0], job.rollout), ("two", Rollout::Complete));
        assert_eq!(world.ready("logs").len(), 8);
    }
    world.accept("logs two; every_host = true; cpu = 0.1; require.zone = 'a'");
    world.run_checking(30, never_two_on_a_host);
    assert_eq!(world.ready("logs"), ["h1", "h3", "h5", "h7"]);
}

#[test]
fn a_host_with_no_room_is_named_and_gets_no_neighbours_replica() {
    let mut world = World::new(2, 2.0);
    world.accept("logs one; every_host = true; cpu = 0.5");
    world.register(3, 0.25, 1);
    world.run_checking(20, never_two_on_a_host);
    assert!(world.job("logs").blocked.as_ref().unwrap().contains("h3"));
    assert!(matches!(world.request(submit("more one; every_host = true")), Outcome::Refused(_)));
}

#[test]
fn after_any_string_of_drains_outages_and_deploys_each_host_has_one_replica() {
    for seed in 0..40 {
        let (mut rng, mut world) = (SmallRng::seed_from_u64(seed), World::new(6, 2.0));
        world.accept(LOGS);
        for step in 0..25 {
            let name = format!("h{}", rng.random_range(1..=6));
            let host = name.parse().unwrap();
            match rng.random_range(0..6) {
                0 => drop(world.request(Request::Drain { host })),
                1 => drop(world.request(Request::Undrain { host })),
                2 => world.silent = [name].into(),
                3 => world.silent.clear(),
                4 => drop(world.request(submit(&format!("{LOGS}; env.V = {step}")))),
                _ => world.replace_planner(),
            }
            world.run_checking(rng.random_range(0..25), never_two_on_a_host);
        }
        world.silent.clear();
        world.request(Request::Undrain { host: "h1".parse().unwrap() });
        world.run_checking(300, never_two_on_a_host);
        let open = world.heard().filter(|host| host.is_open()).map(|host| host.name().to_string());
        assert_eq!(world.ready("logs"), Vec::from_iter(open), "seed {seed}");
        let job = world.job("logs");
        assert_eq!((job.rollout, job.live.len() as u32), (Rollout::Complete, job.current.replicas));
    }
}

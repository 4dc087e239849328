//! A version is good only on evidence, and is watched until it has some.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Proof, Rollout};
use tailbound_planner::{Awaited, Fate, Request};
use tailbound_wire::{CallCounts, CallReport, ErrorBudget};

use crate::{
    turns::{TOLD, drain, programs, serving, tell},
    world::{HEALTHY, IDLE, Program, World},
};

const FAILING: Program = Program { failed: 100, ..HEALTHY };
/// A host finds no breach in a few requests.
const CALM: ErrorBudget = ErrorBudget { good_for: 59, ..ErrorBudget::UNSPENT };

fn proof(world: &World) -> Proof {
    world.job("web").current.watch().proof
}

fn program(world: &World) -> &str {
    &world.job("web").spec().template.command[0]
}

fn fate(world: &World, version: u32) -> Fate {
    world.survey().outcome(world.job("web"), Awaited::Version(version), "")
}

fn all_do(world: &mut World, program: Program) {
    world.programs.extend(["v1", "v2", "v3"].map(|name| (name, program)));
}

/// `v1` has served, and these were then deployed while no requests came.
fn after_a_lull(fields: &str, deploys: &[&str]) -> World {
    let mut world = serving(3, fields);
    all_do(&mut world, IDLE);
    for program in deploys {
        world.run(5);
        world.accept(&format!("web {program}; {fields}"));
        world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
    }
    world
}

/// A server that has just started takes over.
fn change_leader(world: &mut World) {
    world.fleet = Default::default();
    world.replace_planner();
    world.follow_and_take_over(1);
}

fn second(random: &mut SmallRng, rate: f64, share: f64, fails: bool) -> Program {
    let requests = rate as u32 + u32::from(random.random_bool(rate.fract()));
    let bad = (0..requests).filter(|_| random.random_bool(share)).count() as u32;
    let (failed, late) = if fails { (bad, 0) } else { (0, bad) };
    Program { requests, failed, late, budget: CALM, ..IDLE }
}

#[test]
fn a_version_from_a_lull_is_unproved_until_its_requests_decide() {
    for (later, left) in [(HEALTHY, "v2"), (FAILING, "v1"), (Program { late: 10, ..HEALTHY }, "v1")]
    {
        let mut world = after_a_lull("promise", &["v2"]);
        world.skip(86_400);
        assert!(
            matches!(fate(&world, 2), Fate::Done(it) if it.contains("unproved: it has had 0 of the 300"))
        );
        world.programs.extend([("v1", HEALTHY), ("v2", later)]);
        world.run(25);
        assert_eq!((programs(&world), proof(&world)), (vec![left.into()], Proof::Proved));
        assert_eq!(
            matches!(fate(&world, 2), Fate::Done(it) if !it.contains("unproved")),
            left == "v2"
        );
        assert_eq!(world.ledger.scores(world.job("web")), None);
    }
}

#[test]
fn at_any_rate_and_under_any_leader_a_bad_version_is_undone_and_an_equal_one_stays() {
    for seed in 0..48 {
        let mut random = SmallRng::seed_from_u64(seed);
        let rate = [0.5, 2.0, 30.0][seed as usize % 3];
        let is_bad = seed % 2 == 0;
        let [old, new] = match is_bad {
            true => [0.0, [0.15, 0.5, 1.0][random.random_range(0..3)]],
            false => [[0.0, 0.005, 0.1, 0.3][random.random_range(0..4)]; 2],
        };
        let quantile = if !is_bad && random.random_bool(0.5) { "p50" } else { "p99" };
        let way = ["start-first", "stop-first"][random.random_range(0..2)];
        let fields = format!("promise = '{quantile} under 25 ms at 100 rps'; replace = '{way}'");
        let (lull, fails) = (100..100 + random.random_range(0..2) * 40, random.random_bool(0.5));
        let mut world = World::new(2, 4.0);
        world.accept(&format!("web v1; {fields}"));
        for time in 0..500 {
            let rate = if lull.contains(&time) {
                0.0
            } else if time < 10 {
                100.0
            } else {
                rate
            };
            for (name, share) in [("v1", old), ("v2", new)] {
                world.programs.insert(name, second(&mut random, rate, share, fails));
            }
            if time == 105 {
                world.accept(&format!("web v2; {fields}"));
            }
            match random.random_bool(0.05) {
                true => change_leader(&mut world),
                false => world.run(1),
            }
            assert!(
                !is_bad || program(&world) == "v1" || proof(&world) == Proof::Unproved,
                "{seed}"
            );
        }
        let told = format!("{seed}: {rate}, {old}, {new}, {fields}: {:?}", fate(&world, 2));
        assert_eq!(programs(&world), [if is_bad { "v1" } else { "v2" }], "{told}");
    }
}

#[test]
fn an_outage_that_both_versions_share_fails_neither() {
    for (fields, begins) in
        ["promise", "promise; replicas = 3"].into_iter().flat_map(|it| [(it, 0), (it, 2)])
    {
        let mut world = serving(4, fields);
        world.run(60);
        world.accept(&format!("web v2; {fields}"));
        world.run(begins);
        all_do(&mut world, FAILING);
        world.run(120);
        assert_eq!(program(&world), "v2");
        assert!(begins > 0 || proof(&world) == Proof::Unproved);
        all_do(&mut world, HEALTHY);
        world.run(30);
        assert_eq!((program(&world), proof(&world)), ("v2", Proof::Proved), "{fields}, {begins}");
    }
}

#[test]
fn trouble_with_another_known_cause_fails_no_version_on_trial() {
    let mut world = after_a_lull("promise; depends_on = ['db']", &["v2"]);
    world.accept("db db; class = 'reserved'");
    world.programs.extend([("db", Program { starts: false, ..IDLE }), ("v2", FAILING)]);
    world.run(60);
    world.programs.extend([("db", IDLE), ("v2", Program { requests: 400, late: 400, ..HEALTHY })]);
    world.run(60);
    world.programs.insert("v2", HEALTHY);
    world.run(90);
    assert_eq!((program(&world), proof(&world)), ("v2", Proof::Proved));
}

#[test]
fn a_trial_goes_back_past_untried_versions_only_to_one_that_has_served() {
    for (bad, left) in [(&["v3"][..], "v2"), (&["v2", "v3"], "v1"), (&["v1", "v2", "v3"], "v1")] {
        let mut world = after_a_lull("promise", &["v2", "v3"]);
        all_do(&mut world, HEALTHY);
        world.programs.extend(bad.iter().map(|name| (*name, FAILING)));
        world.run(90);
        assert_eq!(programs(&world), [left]);
    }
    let mut world = after_a_lull("promise", &["v2"]);
    world.programs.insert("v2", Program { requests: 1, ..IDLE });
    world.run(5);
    world.accept("web v3; promise");
    world.run(30);
    all_do(&mut world, FAILING);
    world.run(90);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn a_scale_a_restart_or_a_failed_deploy_does_not_end_a_trial() {
    let job = || "web".parse().unwrap();
    let steps = [Request::Scale { job: job(), replicas: 2 }, Request::Restart { job: job() }];
    for step in steps.into_iter().chain([crate::world::submit("web broken; promise")]) {
        let mut world = after_a_lull("promise", &["v2"]);
        world.programs.insert("broken", Program { starts: false, ..IDLE });
        world.request(step.clone());
        world.run(90);
        world.programs.insert("v2", FAILING);
        world.run(40);
        assert_eq!(program(&world), "v1", "{step:?}");
    }
}

#[test]
fn a_version_with_volumes_that_fails_its_trial_is_only_marked() {
    let mut world = after_a_lull("promise; volumes = ['data']", &["v2"]);
    world.programs.insert("v2", FAILING);
    world.run(90);
    assert!(matches!(fate(&world, 2), Fate::Failed(it) if it.contains("tailbound rollback web")));
    assert_eq!(programs(&world), ["v2"]);
    world.programs.insert("broken", Program { starts: false, ..IDLE });
    for request in ["web broken; promise; volumes = ['data']"; 2].map(crate::world::submit) {
        world.request(request);
        world.run(30);
        assert_eq!(programs(&world), ["v2"]);
    }
    world.programs.insert("v3", HEALTHY);
    world.accept("web v3; promise; volumes = ['data']");
    world.run(30);
    world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
    world.run(20);
    assert_eq!(programs(&world), ["v1"]);
}

#[test]
fn a_version_that_loses_to_hedges_is_undone_unless_the_old_one_does_too() {
    for (old, in_a_lull, left) in [(0, false, "v1"), (0, true, "v1"), (5, false, "v2")] {
        let mut world = match in_a_lull {
            true => after_a_lull("promise", &["v2"]),
            false => serving(2, "promise"),
        };
        all_do(&mut world, Program { requests: 50, ..HEALTHY });
        world.accept("web v2; promise");
        for _ in 0..60 {
            let mut report = CallReport::default();
            for (task, name) in world.tasks("web").iter().zip(programs(&world)) {
                let overtaken = if name == "v1" { old } else { 5 };
                let counts = CallCounts { requests: 50, overtaken, ..CallCounts::default() };
                report.replicas.entry(task.id).or_default().others = counts;
            }
            world.fleet.observe_calls(&report, world.now);
            world.run(1);
        }
        assert_eq!(programs(&world), [left], "{old}, {in_a_lull}");
    }
}

#[test]
fn a_drain_remembers_a_successors_failures_across_restarts_of_servers_and_agents() {
    let mut world = serving(2, "promise");
    let host = world.ready("web").remove(0);
    let other = if host == "h1" { 2 } else { 1 };
    world
        .on_host
        .insert(format!("h{other}"), Program { requests: 2, failed: 2, budget: CALM, ..IDLE });
    drain(&mut world, &host);
    world.run(4);
    world.on_host.insert(format!("h{other}"), IDLE);
    change_leader(&mut world);
    let successor = world.tasks("web").pop().unwrap();
    world.adopt(other, 4.0, 2, &[successor.id]);
    world.run(90);
    assert!(!world.ledger.is_drained(world.host(&host)));
    world.on_host.clear();
    world.run_until(10, |world| world.ledger.is_drained(world.host(&host)));
}

#[test]
fn crashes_count_for_an_hour_unless_the_old_version_had_as_many() {
    // The seconds between the old version's crashes, and the new one's.
    for (old, new, left) in
        [(0, 300, "v1"), (0, 2000, "told"), (300, 300, "told"), (3000, 45, "v1")]
    {
        let mut world = serving(1, "class = 'reserved'");
        let first = world.tasks("web")[0].id;
        world.supervised.crashes.extend(3000u64.checked_div(old).map(|it| (first, it as u8)));
        world.skip(3000);
        world.run(20);
        world.accept("web told; class = 'reserved'");
        world.run(1);
        let task = world.tasks("web").pop().unwrap();
        tell(&mut world, &task, true, 0);
        world.run(5);
        for crashes in 1..=4 {
            world.skip(new);
            world.supervised.crashes = [(task.id, crashes)].into();
            world.measure("h1");
            tell(&mut world, &task, true, crashes.into());
            world.run(5);
        }
        world.run(20);
        assert_eq!(programs(&world), [left], "{old}, {new}");
    }
}

#[test]
fn a_version_that_stops_passing_its_check_is_undone_unless_it_is_a_blip() {
    for (seconds, left) in [(20, "v2"), (40, "v1")] {
        let mut world = after_a_lull("class = 'reserved'", &["v2"]);
        world.run(120);
        world.programs.insert("v2", TOLD);
        let task = world.tasks("web").remove(0);
        tell(&mut world, &task, false, 0);
        world.run(seconds);
        world.programs.insert("v2", IDLE);
        world.run(60);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_deploy_that_fails_does_not_shield_the_young_version_before_it() {
    let mut world = after_a_lull("replicas = 2", &["v2"]);
    world.programs.insert("v3", TOLD);
    world.accept("web v3; replicas = 2");
    world.run(1);
    for task in world.tasks("web").split_off(2) {
        tell(&mut world, &task, false, 0);
    }
    world.run_until(90, |world| program(world) == "v2");
    world.programs.insert("v2", Program { starts: false, ..IDLE });
    world.run(45);
    assert_eq!(programs(&world), ["v1"; 2]);
}

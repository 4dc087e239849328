//! A version is good only on evidence, and is watched until it has some.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Proof, Rollout};
use tailbound_planner::{Awaited, Fate, Request};
use tailbound_wire::{CallCounts, CallReport, ErrorBudget};

use crate::{
    turns::{TOLD, drain, programs, serving, tell},
    world::{HEALTHY, IDLE, Program, World},
};

/// A job that cannot have a control.
const ALONE: &str = "promise; replace = 'stop-first'";
pub const FAILING: Program = Program { failed: 100, ..HEALTHY };
/// A host finds no breach in a few requests.
const CALM: ErrorBudget = ErrorBudget { good_for: 59, ..ErrorBudget::UNSPENT };

pub fn proof(world: &World) -> Proof {
    world.job("web").current.watch().proof
}

pub fn program(world: &World) -> &str {
    &world.job("web").spec().template.command[0]
}

pub fn fate(world: &World, version: u32) -> Fate {
    world.survey().outcome(world.job("web"), Awaited::Version(version), "")
}

pub fn all_do(world: &mut World, program: Program) {
    world.programs.extend(["v1", "v2", "v3"].map(|name| (name, program)));
}

/// `v1` has served, and these were then deployed while no requests came.
pub fn after_a_lull(fields: &str, deploys: &[&str]) -> World {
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
pub fn change_leader(world: &mut World) {
    world.fleet = Default::default();
    world.replace_planner();
    world.follow_and_take_over(1);
}

pub fn second(random: &mut SmallRng, rate: f64, share: f64, fails: bool) -> Program {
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
fn with_no_control_a_trial_goes_back_past_unproved_versions_only() {
    for (bad, left) in [(&["v3"][..], "v2"), (&["v2", "v3"], "v1"), (&["v1", "v2", "v3"], "v1")] {
        let mut world = after_a_lull(ALONE, &["v2", "v3"]);
        all_do(&mut world, HEALTHY);
        world.programs.extend(bad.iter().map(|name| (*name, FAILING)));
        world.run(90);
        assert_eq!(programs(&world), [left]);
    }
    let mut world = after_a_lull(ALONE, &["v2"]);
    world.programs.insert("v2", HEALTHY);
    world.run(10);
    all_do(&mut world, IDLE);
    world.accept(&format!("web v3; {ALONE}"));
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

/// So many requests a second, of which so many fail, and so many are late.
pub fn answers(requests: u32, failed: u32, late: u32) -> Program {
    Program { requests, failed, late, budget: CALM, ..IDLE }
}

/// `v2` runs through `phases`, each for so many seconds.
fn go_through(world: &mut World, phases: &[(Program, u32)]) {
    for (program, seconds) in phases {
        world.programs.insert("v2", *program);
        world.run(*seconds);
    }
}

const DB: &str = "db db; class = 'reserved'";

fn beside_a_database() -> World {
    let mut world = after_a_lull("promise; depends_on = ['db']", &["v2"]);
    world.accept(DB);
    world.run(70);
    world
}

#[test]
fn a_surge_and_its_backlog_fail_no_version_but_misses_that_outlast_them_do() {
    for surge in [answers(250, 0, 200), answers(250, 100, 0)] {
        for (backlog, left) in [(15, "v2"), (90, "v1")] {
            let mut world = after_a_lull("promise", &["v2"]);
            go_through(&mut world, &[(surge, 12), (answers(30, 0, 30), backlog), (HEALTHY, 10)]);
            assert_eq!(program(&world), left, "{}, {backlog}", surge.failed);
        }
    }
}

#[test]
fn failures_above_the_promised_rate_count_if_the_old_version_served_that_rate() {
    let mut world = after_a_lull("promise = 'p99 under 25 ms at 50 rps'", &["v2"]);
    go_through(&mut world, &[(answers(100, 20, 0), 20)]);
    assert_eq!(program(&world), "v1");
}

#[test]
fn a_cold_start_after_a_lull_fails_no_version_but_lasting_slowness_does() {
    for (slow, left) in [(8, "v2"), (30, "v1")] {
        let mut world = after_a_lull("promise; replicas = 2", &["v2"]);
        go_through(&mut world, &[(answers(2, 0, 2), slow), (answers(2, 0, 0), 30)]);
        assert_eq!(program(&world), left);
    }
}

#[test]
fn a_stopped_dependency_fails_no_version_but_failures_after_its_return_do() {
    for (later, left) in [(HEALTHY, "v2"), (FAILING, "v1")] {
        let mut world = beside_a_database();
        world.request(Request::Stop { job: "db".parse().unwrap() });
        go_through(&mut world, &[(FAILING, 30)]);
        world.accept(DB);
        go_through(&mut world, &[(FAILING, 8), (later, 30)]);
        assert_eq!(program(&world), left);
    }
}

#[test]
fn a_version_that_served_and_then_stalls_may_be_waiting_for_an_unmeasured_dependency() {
    for (served, then, left) in [(3, 10, "v2"), (0, 10, "v1"), (3, 3, "v1")] {
        let mut world = beside_a_database();
        go_through(&mut world, &[(answers(10, 0, 0), served), (answers(10, then, 0), 30)]);
        assert_eq!(program(&world), left, "{served}, {then}");
    }
}

#[test]
fn an_outage_that_no_leader_watched_fails_no_version_with_a_dependency() {
    let mut world = beside_a_database();
    world.programs.insert("v2", answers(10, 10, 0));
    world.follow_and_take_over(20);
    world.programs.insert("v2", IDLE);
    change_leader(&mut world);
    world.run(20);
    assert_eq!(program(&world), "v2");
}

#[test]
fn a_version_that_exits_without_its_dependency_has_time_to_come_back() {
    let down = Program { starts: false, ..IDLE };
    for (age, lag, left) in [(0, 30, "v2"), (90, 30, "v2"), (90, 90, "v1")] {
        let mut world = serving(3, &format!("{ALONE}; depends_on = ['db']"));
        world.accept(DB);
        world.run(10);
        all_do(&mut world, IDLE);
        world.accept(&format!("web v2; {ALONE}; depends_on = ['db']"));
        world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
        world.run(age);
        world.programs.insert("db", down);
        go_through(&mut world, &[(down, 20)]);
        world.programs.insert("db", IDLE);
        go_through(&mut world, &[(down, lag), (IDLE, 30)]);
        assert_eq!(program(&world), left, "{age}, {lag}");
    }
}

#[test]
fn excused_misses_prove_nothing() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut world = after_a_lull("promise; replicas = 2; depends_on = ['db']", &["v2"]);
    world.programs.insert("db", Program { starts: false, ..IDLE });
    world.accept(DB);
    world.run(5);
    for _ in 0..200 {
        for host in ["h1", "h2", "h3"] {
            world.on_host.insert(host.into(), second(&mut random, 10.0, 0.08, true));
        }
        world.run(1);
    }
    assert_eq!((program(&world), proof(&world)), ("v2", Proof::Unproved));
}

#[test]
fn a_dependencys_replica_excuses_nothing_if_the_old_version_did_without_it() {
    for (is_old, left) in [(true, "v1"), (false, "v2")] {
        let mut world = World::new(3, 4.0);
        world.programs.extend([("v1", HEALTHY), ("db", TOLD)]);
        world.accept(&format!("{DB}; replicas = 2"));
        world.run(1);
        let db = world.tasks("db");
        tell(&mut world, &db[0], true, 0);
        tell(&mut world, &db[1], !is_old, 0);
        world.accept("web v1; promise; depends_on = ['db']");
        world.run(20);
        all_do(&mut world, IDLE);
        tell(&mut world, &db[1], false, 0);
        world.accept("web v2; promise; depends_on = ['db']");
        world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
        go_through(&mut world, &[(FAILING, 20)]);
        assert_eq!(program(&world), left);
    }
}

#[test]
fn a_proved_version_sets_the_bar_though_its_agent_has_restarted() {
    for (failed, left) in [(2, "v1"), (0, "v2")] {
        let mut world = serving(1, "promise");
        all_do(&mut world, IDLE);
        let task = world.tasks("web").remove(0);
        world.adopt(1, 4.0, 2, &[task.id]);
        world.run(5);
        world.accept("web v2; promise");
        world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
        assert_eq!(world.job("web").current.watch().baseline.requests, 0);
        go_through(&mut world, &[(answers(20, failed, 0), 60)]);
        assert_eq!(program(&world), left);
    }
}

#[test]
fn a_few_requests_of_an_unproved_version_do_not_lower_the_bar() {
    let mut world = after_a_lull("promise", &["v2"]);
    go_through(&mut world, &[(answers(2, 1, 0), 2), (IDLE, 5)]);
    world.accept("web v3; promise");
    world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
    world.programs.insert("v3", answers(10, 5, 0));
    world.run_until(20, |world| program(world) != "v3");
}

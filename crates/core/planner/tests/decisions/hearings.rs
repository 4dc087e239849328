//! A new program fails if its callers' trouble follows its traffic, and for no other trouble of theirs.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::Rollout;
use tailbound_planner::{Awaited, Blame, Causes, Fate, Request, Trouble};

use crate::{
    trials::{answers, change_leader},
    world::{HEALTHY, IDLE, Program, World},
};

const STORE: &str = "promise = 'p99 under 25 ms at 200 rps'; replicas = 2";
const WEB: &str = "promise = 'p99 under 25 ms at 200 rps'; replicas = 2; calls = ['store']";

/// `web` calls `store`, which runs `old`.
fn chain(store: &str) -> World {
    let mut world = World::new(4, 8.0);
    world.programs.extend(["old", "new", "w1", "w2"].map(|it| (it, answers(50, 0, 0))));
    world.accept(&format!("store old; {store}"));
    world.accept(&format!("web w1; {WEB}"));
    world.run(30);
    world
}

/// The hosts of the replicas that routers use, each with whether it runs `new`.
fn routed(world: &World, job: &str) -> Vec<(String, bool)> {
    let (tasks, job) = (world.tasks(job), world.job(job));
    let listed = world.survey().callee(job.name(), &world.fleet.silences).endpoints;
    let tasks = listed.iter().map(|it| tasks.iter().find(|task| task.id == it.task).unwrap());
    let host = |task: &tailbound_ledger::Task| world.ledger.host(task.host).name().to_string();
    tasks.map(|task| (host(task), job.template_of(task).command[0] == "new")).collect()
}

fn share_of_new(world: &World, job: &str) -> f64 {
    let routed = routed(world, job);
    assert!(!routed.is_empty());
    routed.iter().filter(|it| it.1).count() as f64 / routed.len() as f64
}

/// Runs while `web` fails, or is late with, the share of its requests that `bad` gives each second.
fn suffer(world: &mut World, seconds: u32, fails: bool, mut bad: impl FnMut(&World) -> f64) {
    for _ in 0..seconds {
        let bad = (50.0 * bad(world)).round() as u32;
        let program = if fails { answers(50, bad, 0) } else { answers(50, 0, bad) };
        world.programs.extend([("w1", program), ("w2", program)]);
        world.run(1);
    }
}

#[track_caller]
fn assert_runs(world: &World, name: &str, program: &str) {
    let job = world.job(name);
    let running = world.tasks(name).into_iter().map(|it| job.template_of(&it).command[0].clone());
    assert_eq!(Vec::from_iter(running), vec![program; job.current.replicas as usize]);
    assert_eq!((job.rollout, job.inquiry()), (Rollout::Complete, None));
}

#[test]
fn a_version_that_breaks_its_caller_is_not_rolled_out() {
    let canary = format!("{STORE}; canary = {{ replicas = 1, hold = '10s' }}");
    for (store, fails, usual) in [
        (STORE, true, 0.0),
        (STORE, true, 0.06),
        (STORE, false, 0.0),
        (&canary, true, 0.0),
        ("promise", true, 0.0),
        ("class = 'reserved'; replicas = 3; replace = 'start-first'", true, 0.0),
    ] {
        let mut world = chain(store);
        suffer(&mut world, 30, fails, |_| usual);
        world.accept(&format!("store new; {store}"));
        suffer(&mut world, 70, fails, |world| {
            assert!(routed(world, "store").iter().any(|it| !it.1), "{store}, {fails}, {usual}");
            share_of_new(world, "store").max(usual)
        });
        assert_runs(&world, "store", "old");
        let fate = world.survey().outcome(world.job("store"), Awaited::Version(2), "");
        assert!(matches!(&fate, Fate::Failed(it) if it.contains("the promise of web")), "{fate:?}");
    }
}

#[test]
fn a_good_version_opens_no_inquiry_and_its_hearing_ends() {
    let mut world = chain(STORE);
    world.accept(&format!("store new; {STORE}"));
    world.run_checking(10, |world| assert_eq!(world.job("store").inquiry(), None));
    assert_runs(&world, "store", "new");
    assert!(world.job("store").hearing().is_some());
    world.run(10);
    assert_eq!(world.job("store").hearing(), None);
}

#[test]
fn a_version_from_a_lull_is_judged_by_its_callers_when_requests_come() {
    for (is_bad, left) in [(true, "old"), (false, "new")] {
        let mut world = chain(STORE);
        world.programs.extend(["old", "new", "w1"].map(|it| (it, IDLE)));
        world.accept(&format!("store new; {STORE}"));
        world.run(40);
        assert_runs(&world, "store", "new");
        world.skip(7200);
        world.programs.extend(["old", "new"].map(|it| (it, answers(30, 0, 0))));
        suffer(&mut world, 80, true, |it| if is_bad { share_of_new(it, "store") } else { 0.5 });
        assert_runs(&world, "store", left);
    }
}

#[test]
fn one_control_is_not_given_the_traffic_of_many_replicas() {
    let store = "promise = 'p99 under 25 ms at 400 rps'; replicas = 8";
    let mut world = chain(store);
    world.programs.insert("w1", IDLE);
    world.accept(&format!("store new; {store}"));
    world.run_until(120, |world| world.job("store").rollout == Rollout::Complete);
    suffer(&mut world, 90, true, |world| {
        assert!(routed(world, "store").len() >= 8);
        1.0
    });
    assert_runs(&world, "store", "new");
}

#[test]
fn a_caller_further_up_the_chain_is_heard_through_a_job_with_no_promise() {
    let mut world = World::new(4, 8.0);
    world.programs.extend(["old", "new", "w1"].map(|it| (it, answers(50, 0, 0))));
    world.accept(&format!("store old; {STORE}"));
    world.accept("proxy idle; class = 'reserved'; calls = ['store']");
    world.accept("web w1; promise; replicas = 2; calls = ['proxy']");
    world.run(30);
    world.accept(&format!("store new; {STORE}"));
    suffer(&mut world, 70, true, |world| share_of_new(world, "store"));
    assert_runs(&world, "store", "old");
}

#[test]
fn a_new_leader_begins_the_spells_again() {
    for after in [2, 9, 17, 25] {
        let mut world = chain(STORE);
        world.accept(&format!("store new; {STORE}"));
        suffer(&mut world, after, true, |world| share_of_new(world, "store"));
        change_leader(&mut world);
        suffer(&mut world, 70, true, |world| share_of_new(world, "store"));
        assert_runs(&world, "store", "old");
    }
}

#[test]
fn a_callers_own_fault_fails_no_version_whenever_it_comes_and_goes() {
    for seed in 0..60 {
        let (mut world, mut random) = (chain(STORE), SmallRng::seed_from_u64(seed));
        let (flips, period) = ([0.0, 0.05, 0.2, 0.4][seed as usize % 4], 3 + seed % 7);
        let (mut is_on, mut second, share) = (true, 0, [0.1, 1.0][seed as usize % 2]);
        world.accept(&format!("store new; {STORE}"));
        suffer(&mut world, 150, seed % 3 > 0, |_| {
            second += 1;
            is_on ^= if seed % 5 == 0 { second % period == 0 } else { random.random_bool(flips) };
            if is_on { share } else { 0.0 }
        });
        suffer(&mut world, 40, true, |_| 0.0);
        assert_eq!(world.job("store").current.version, 2, "{seed}");
        assert_runs(&world, "store", "new");
    }
}

#[test]
fn a_callers_own_deploy_fails_no_version_even_if_only_the_two_together_fail() {
    for delay in [None, Some(0), Some(2)] {
        let mut world = chain(STORE);
        let deploy = |world: &mut World| world.accept(&format!("web w2; {WEB}"));
        if delay.is_none() {
            deploy(&mut world);
        }
        world.accept(&format!("store new; {STORE}"));
        if let Some(delay) = delay {
            world.run(delay);
            deploy(&mut world);
        }
        suffer(&mut world, 90, true, |world| share_of_new(world, "store"));
        assert_runs(&world, "store", "new");
    }
}

#[test]
fn a_bad_host_under_one_new_replica_fails_no_version() {
    for (which, fails) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut world = chain(STORE);
        world.accept(&format!("store new; {STORE}"));
        let bad = world.ledger.host(world.tasks("store")[2 + which].host).name().to_string();
        suffer(&mut world, 200, fails, |world| {
            let routed = routed(world, "store");
            routed.iter().filter(|it| it.1 && it.0 == bad).count() as f64 / routed.len() as f64
        });
        assert_eq!(world.job("store").current.version, 2);
        assert_eq!(world.job("store").rollout, Rollout::Complete);
    }
}

#[test]
fn routers_use_every_replica_as_soon_as_an_old_one_falls_silent() {
    let mut world = chain(STORE);
    world.accept(&format!("store new; {STORE}"));
    suffer(&mut world, 3, true, |world| share_of_new(world, "store"));
    for _ in 0..30 {
        if share_of_new(&world, "store") > 0.0 {
            suffer(&mut world, 1, true, |world| share_of_new(world, "store"));
        }
    }
    let spared = routed(&world, "store");
    assert!(spared.iter().all(|it| !it.1));
    world.silent.insert(spared[0].0.clone());
    world.run_batch_lane();
    assert!(share_of_new(&world, "store") > 0.0);
}

#[test]
fn of_two_dependencies_that_are_deployed_together_only_the_bad_one_fails() {
    for (bad, good) in [("store", "cache"), ("cache", "store")] {
        let mut world = World::new(4, 8.0);
        world.programs.extend(["old", "new", "w1"].map(|it| (it, answers(50, 0, 0))));
        world.accept("web w1; promise; replicas = 2; calls = ['store', 'cache']");
        for (program, seconds) in [("old", 30), ("new", 0)] {
            world.accept(&format!("store {program}; {STORE}"));
            world.accept(&format!("cache {program}; {STORE}"));
            world.run(seconds);
        }
        suffer(&mut world, 120, true, |world| share_of_new(world, bad));
        assert_runs(&world, bad, "old");
        assert_runs(&world, good, "new");
    }
}

#[test]
fn a_deploy_that_mends_its_callers_is_not_held_up() {
    let mut world = chain(STORE);
    suffer(&mut world, 15, true, |_| 1.0);
    world.accept(&format!("store new; {STORE}"));
    suffer(&mut world, 10, true, |world| {
        assert_eq!(world.job("store").inquiry(), None);
        1.0 - share_of_new(world, "store")
    });
    assert_runs(&world, "store", "new");
}

#[test]
fn a_stop_or_a_rollback_ends_an_inquiry() {
    let job = || "store".parse().unwrap();
    for request in [Request::Rollback { job: job(), to: None }, Request::Stop { job: job() }] {
        let mut world = chain(STORE);
        world.accept(&format!("store new; {STORE}"));
        suffer(&mut world, 8, true, |world| share_of_new(world, "store"));
        assert!(world.job("store").inquiry().is_some());
        world.request(request);
        assert_eq!(world.job("store").hearing(), None);
    }
}

#[test]
fn quick_failures_add_no_replicas_and_shed_load_does() {
    for (requests, failed, grows) in [(130, 130, false), (130, 70, false), (200, 100, true)] {
        let mut world = World::new(4, 8.0);
        world.programs.insert("w1", HEALTHY);
        world.accept("web w1; promise; replicas = 2; max_replicas = 8");
        world.run(60);
        world.programs.insert("w1", Program { requests, failed, ..HEALTHY });
        world.run(60);
        assert_eq!(world.job("web").current.replicas > 2, grows, "{failed} of {requests}");
    }
}

#[test]
fn a_caller_adds_no_replicas_while_a_version_that_breaks_it_comes_and_goes() {
    let mut world = chain(STORE);
    world.accept(&format!("web w1; {WEB}; max_replicas = 8"));
    world.run(30);
    world.accept(&format!("store new; {STORE}"));
    for _ in 0..70 {
        // Its traffic is new to it, and the failures are too few to look like a collapse.
        let failed = (20.0 * share_of_new(&world, "store")) as u32;
        world.programs.insert("w1", Program { requests: 90, failed, cores: 0.1, ..HEALTHY });
        world.run(1);
    }
    assert_runs(&world, "store", "old");
    assert_eq!(world.job("web").current.replicas, 2);
}

#[test]
fn a_version_that_was_acquitted_is_not_named_as_the_cause() {
    for (is_bad, expected) in [(true, Blame::DependencyDeploy), (false, Blame::NoneFound)] {
        let mut world = chain(STORE);
        world.run(60);
        world.accept(&format!("store new; {STORE}"));
        let start = world.ledger.stamp().wall.0 / 1000 + 1;
        suffer(&mut world, 50, true, |it| if is_bad { share_of_new(it, "store") } else { 1.0 });
        let job = world.job("web").name();
        let trouble = Trouble { job, start, end: start + 48, rate: 100.0, is_mostly_late: false };
        let (blame, text) = Causes::of(&world.ledger, &[trouble]).explain(&trouble);
        assert_eq!(blame, expected, "{text}");
    }
}

#[test]
fn failures_that_have_ended_at_the_same_rate_teach_no_limit() {
    let mut world = World::new(4, 8.0);
    let light = Program { cores: 0.1, ..HEALTHY };
    world.programs.insert("w1", Program { requests: 50, ..light });
    world.accept("web w1; promise; replicas = 2");
    world.run(60);
    world.programs.insert("w1", Program { failed: 100, ..light });
    world.run(20);
    let budget = tailbound_wire::ErrorBudget {
        state: tailbound_wire::BudgetState::Breached,
        ..light.budget
    };
    world.programs.insert("w1", Program { budget, ..light });
    world.run(20);
    let points = world.survey().capacity(world.job("web")).unwrap().points;
    assert!(points.iter().all(|it| it.held || !it.origin.tells_tail()), "{points:?}");
}

#[test]
fn a_scale_of_either_job_around_the_deploy_does_not_skip_the_hearing() {
    let scale = |job: &str| Request::Scale { job: job.parse().unwrap(), replicas: 3 };
    for (before, after) in [(None, Some("store")), (None, Some("web")), (Some("web"), None)] {
        let mut world = chain(STORE);
        before.map(|it| world.request(scale(it)));
        world.accept(&format!("store new; {STORE}"));
        after.map(|it| world.request(scale(it)));
        suffer(&mut world, 90, true, |world| share_of_new(world, "store"));
        assert_runs(&world, "store", "old");
    }
}

/// One second in which each replica of `web` has so many requests, and fails this share on average.
fn trickle(world: &mut World, random: &mut SmallRng, requests: u32, share: f64) {
    world.programs.insert("w1", crate::trials::second(random, requests.into(), share, true));
    world.run(1);
    let fate = world.survey().outcome(world.job("store"), Awaited::Version(2), "");
    assert!(share == 0.0 || !matches!(fate, Fate::Done(_)), "{fate:?}");
}

#[test]
fn an_inquiry_that_is_cut_short_or_blurred_passes_no_version_that_breaks_its_caller() {
    for seed in 0..24 {
        let (mut world, mut random) = (chain(STORE), SmallRng::seed_from_u64(seed));
        world.accept(&format!("store new; {STORE}"));
        suffer(&mut world, 3, true, |world| share_of_new(world, "store"));
        let old = routed(&world, "store").into_iter().find(|it| !it.1).unwrap().0;
        for second in 0..400 {
            match (second, seed % 3) {
                (64, 1) => drop(world.silent.insert(old.clone())),
                (64, 2) => change_leader(&mut world),
                (69, _) => world.silent.clear(),
                _ => {}
            }
            let share = share_of_new(&world, "store");
            trickle(&mut world, &mut random, 1 + seed as u32 % 2, share);
        }
        assert_runs(&world, "store", "old");
    }
}

#[test]
fn after_a_callers_trouble_a_version_passes_only_if_some_requests_go_well() {
    for (requests, left) in [(1, "new"), (0, "old")] {
        let (mut world, mut random) = (chain(STORE), SmallRng::seed_from_u64(1));
        world.accept(&format!("store new; {STORE}"));
        while world.job("store").inquiry().is_none() {
            suffer(&mut world, 1, true, |_| 1.0);
        }
        (0..500).for_each(|_| trickle(&mut world, &mut random, requests, 0.0));
        assert_runs(&world, "store", left);
    }
}

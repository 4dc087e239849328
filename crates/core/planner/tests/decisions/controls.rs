//! A version on trial fails only if an earlier one does better beside it.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Proof, Rollout};
use tailbound_planner::{Fate, Request};

use crate::{
    trials::{FAILING, after_a_lull, all_do, answers, change_leader, fate, program, proof, second},
    turns::{TOLD, drain, programs, serving, tell},
    world::{HEALTHY, IDLE, Program, World},
};

const DOWN: Program = Program { starts: false, ..IDLE };

fn until_controlled(world: &mut World) {
    let has_one = |world: &World| world.tasks("web").iter().any(|it| world.ledger.is_control(it));
    world.run_until(45, has_one);
}

#[test]
fn trouble_that_reaches_the_old_program_too_fails_no_version_whatever_its_cause() {
    let troubles = [FAILING, answers(10, 0, 10), answers(10, 3, 0), answers(400, 0, 300), DOWN];
    for (number, trouble) in troubles.into_iter().enumerate() {
        for (fields, seconds) in [("promise", 20), ("promise; replicas = 3", 200)] {
            let mut world = after_a_lull(fields, &["v2"]);
            all_do(&mut world, trouble);
            world.run(seconds);
            change_leader(&mut world);
            all_do(&mut world, HEALTHY);
            world.run(60);
            let (left, job) = (programs(&world), world.job("web"));
            assert_eq!(left, vec!["v2"; job.current.replicas as usize], "{number}, {fields}");
            assert_eq!((job.current.version, proof(&world)), (2, Proof::Proved));
        }
    }
}

#[test]
fn a_control_leaves_soon_after_an_outage_that_took_both_programs_down() {
    let mut world = after_a_lull("promise", &["v2"]);
    all_do(&mut world, DOWN);
    until_controlled(&mut world);
    world.run(20);
    all_do(&mut world, IDLE);
    world.run(20);
    assert_eq!((programs(&world), proof(&world)), (vec!["v2".into()], Proof::Unproved));
}

#[test]
fn a_version_has_time_to_reconnect_after_an_outage_and_fails_if_it_never_does() {
    for (trouble, outage) in [(FAILING, 15), (FAILING, 600), (DOWN, 40)] {
        for (lag, left) in [(3, "v2"), (60, "v1")] {
            let mut world = after_a_lull("promise", &["v2"]);
            all_do(&mut world, trouble);
            world.run(outage);
            world.programs.insert("v1", HEALTHY);
            world.run(lag);
            world.programs.insert("v2", HEALTHY);
            world.run(60);
            assert_eq!(programs(&world), [left], "{outage}, {lag}");
        }
    }
}

#[test]
fn a_version_that_is_deployed_in_an_outage_is_judged_when_that_ends() {
    for (later, left) in [(HEALTHY, "v2"), (FAILING, "v1")] {
        let mut world = serving(3, "promise");
        all_do(&mut world, FAILING);
        world.run(30);
        world.accept("web v2; promise");
        world.run(120);
        world.programs.extend([("v1", HEALTHY), ("v2", later)]);
        world.run(60);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn no_excuse_keeps_a_version_that_does_worse_than_its_control() {
    let above_the_rate = [answers(300, 0, 0), answers(300, 0, 200)];
    let stall = [answers(10, 0, 0), answers(10, 10, 0)];
    for (fields, [good, bad]) in [
        ("promise", above_the_rate),
        ("promise; depends_on = ['absent']", stall),
        ("promise; depends_on = ['absent']", [IDLE, DOWN]),
        ("promise; depends_on = ['db']", stall),
    ] {
        let mut world = after_a_lull(fields, &["v2"]);
        world.accept("db db; class = 'reserved'");
        world.run(20);
        all_do(&mut world, answers(10, 0, 0));
        world.run(3);
        world.programs.extend([("v1", good), ("v2", bad)]);
        world.run(if bad.starts { 25 } else { 55 });
        assert_eq!(programs(&world), ["v1"], "{fields}");
    }
}

#[test]
fn the_backlog_of_a_surge_that_the_control_missed_fails_no_version() {
    let mut world = after_a_lull("promise", &["v2"]);
    world.programs.extend([("v1", answers(30, 0, 0)), ("v2", answers(400, 0, 300))]);
    world.run(4);
    world.programs.insert("v2", answers(30, 0, 30));
    world.run(25);
    all_do(&mut world, HEALTHY);
    world.run(30);
    assert_eq!(program(&world), "v2");
}

#[test]
fn a_long_cold_start_fails_no_version_if_the_old_one_has_it_too() {
    for cold in [answers(10, 0, 10), answers(10, 10, 0)] {
        let mut world = after_a_lull("promise", &["v2"]);
        all_do(&mut world, cold);
        world.run(25);
        world.programs.insert("v2", answers(10, 0, 0));
        world.run(60);
        assert_eq!((programs(&world), proof(&world)), (vec!["v2".into()], Proof::Proved));
    }
}

#[test]
fn a_version_needs_no_figures_of_the_old_one_to_be_found_worse() {
    for (old, left) in [(0, "v1"), (1, "v2")] {
        let mut world = World::new(3, 4.0);
        for file in ["web v1; promise", "web v2; promise"] {
            world.accept(file);
            world.run(30);
        }
        world.programs.extend([("v1", answers(10, old, 0)), ("v2", answers(10, 1, 0))]);
        world.run(330);
        assert_eq!((programs(&world), proof(&world)), (vec![left.into()], Proof::Proved));
    }
}

#[test]
fn a_trial_goes_back_past_every_version_that_is_as_bad_unless_all_are() {
    for (bad, left) in [(&["v3"][..], "v2"), (&["v2", "v3"], "v1"), (&["v1", "v2", "v3"], "v3")] {
        let mut world = after_a_lull("promise", &["v2"]);
        world.programs.insert("v2", answers(1, 0, 0));
        world.run(5);
        all_do(&mut world, IDLE);
        world.accept("web v3; promise");
        world.run(30);
        all_do(&mut world, HEALTHY);
        world.programs.extend(bad.iter().map(|name| (*name, FAILING)));
        world.run(90);
        all_do(&mut world, HEALTHY);
        world.run(30);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_version_that_fails_in_bursts_is_found_out_and_one_blip_only_costs_a_control_for_a_while() {
    for (bursts, left) in [(1, "v2"), (4, "v1")] {
        let mut world = after_a_lull("promise", &["v2"]);
        for burst in 0..8 {
            all_do(&mut world, answers(5, 0, 0));
            world.programs.extend((burst < bursts).then_some(("v2", answers(5, 5, 0))));
            world.run(6);
            all_do(&mut world, answers(5, 0, 0));
            world.run(40);
        }
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_control_that_does_worse_is_stopped_for_good() {
    let mut world = after_a_lull("promise", &["v2"]);
    world.programs.extend([("v1", answers(10, 10, 0)), ("v2", answers(10, 2, 0))]);
    until_controlled(&mut world);
    world.run(30);
    world.run_checking(120, |world| assert_eq!(programs(world), ["v2"]));
}

#[test]
fn with_no_room_for_a_control_a_bad_version_is_still_undone() {
    let mut world = serving(1, "promise; memory = '3GiB'");
    all_do(&mut world, IDLE);
    world.accept("web v2; promise; memory = '3GiB'");
    world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
    world.run(5);
    world.accept("other x; class = 'reserved'; cpu = 0.1; memory = '3GiB'");
    world.programs.extend([("v1", HEALTHY), ("v2", FAILING)]);
    world.run(25);
    assert_eq!(programs(&world), ["v1"]);
}

#[test]
fn a_scale_a_restart_or_a_new_count_in_an_outage_fails_only_a_bad_version() {
    let job = || "web".parse().unwrap();
    let requests = [
        Request::Scale { job: job(), replicas: 4 },
        Request::Scale { job: job(), replicas: 1 },
        Request::Restart { job: job() },
        crate::world::submit("web v2; promise; replicas = 4"),
    ];
    let cases = [(FAILING, 0), (FAILING, 8), (FAILING, 40), (DOWN, 20), (DOWN, 40)];
    for (request, (trouble, after)) in requests.iter().flat_map(|it| cases.map(|case| (it, case))) {
        for (later, left) in [(HEALTHY, "v2"), (FAILING, "v1")] {
            let mut world = after_a_lull("promise; replicas = 3", &["v2"]);
            all_do(&mut world, trouble);
            world.run(after);
            world.request(request.clone());
            let told = format!("{request:?} after {after} s, {}, {left}", trouble.starts);
            world.run_checking(80, |world| {
                assert_eq!(program(world), "v2", "{told}: {:?}", fate(world, 2))
            });
            world.programs.extend([("v1", HEALTHY), ("v2", later)]);
            world.run(120);
            let count = world.job("web").current.replicas as usize;
            assert_eq!(programs(&world), vec![left; count], "{told}");
        }
    }
}

#[test]
fn a_control_holds_up_no_drain_scale_or_deploy_and_is_explained() {
    let scale = Request::Scale { job: "web".parse().unwrap(), replicas: 2 };
    for request in [None, Some(scale), Some(crate::world::submit("web v3; promise"))] {
        let mut world = after_a_lull("promise", &["v2"]);
        all_do(&mut world, FAILING);
        until_controlled(&mut world);
        world.run(2);
        let control = world.tasks("web").pop().unwrap();
        let words = format!("task {} runs version 1 for comparison", control.id);
        assert!(matches!(fate(&world, 2), Fate::Done(it) if it.contains(&words)));
        let host = world.ledger.host(control.host).name().to_string();
        request.map(|it| world.request(it));
        drain(&mut world, &host);
        world.run(3);
        assert!(world.ledger.task(control.reference()).is_none());
        all_do(&mut world, HEALTHY);
        world.run(90);
        assert!(world.ledger.is_drained(world.host(&host)));
        assert!(!programs(&world).contains(&"v1".into()));
    }
}

#[test]
fn a_version_that_is_replaced_while_it_loses_to_its_control_is_not_one_to_return_to() {
    for (old, new, left) in [(HEALTHY, FAILING, "v1"), (IDLE, DOWN, "v1"), (FAILING, FAILING, "v2")]
    {
        for is_scaled in [false, true] {
            let mut world = after_a_lull("promise", &["v2"]);
            if is_scaled {
                world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 2 });
                world.run(30);
            }
            world.programs.extend([("v1", old), ("v2", new), ("v3", DOWN)]);
            until_controlled(&mut world);
            world.run(if new.starts { 4 } else { 1 });
            assert_eq!(program(&world), "v2");
            world.accept("web v3; promise");
            world.run_until(90, |world| program(world) != "v3");
            assert_eq!(program(&world), left, "{}, {is_scaled}", new.starts);
        }
    }
}

#[test]
fn a_job_whose_every_version_breaks_just_after_a_deploy_passes_no_wait_and_takes_the_first_to_mend()
{
    for (mended, version) in [("v1", 4), ("v2", 3)] {
        let mut world = after_a_lull("promise; replicas = 2", &["v2"]);
        all_do(&mut world, DOWN);
        world.run(70);
        assert!(matches!(fate(&world, 2), Fate::Failed(_)), "{:?}", fate(&world, 2));
        world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
        world.run(70);
        assert!(matches!(fate(&world, 3), Fate::Failed(_)), "{:?}", fate(&world, 3));
        world.programs.insert(mended, HEALTHY);
        world.run(90);
        let job = world.job("web");
        assert_eq!((job.current.version, job.rollout), (version, Rollout::Complete));
        assert_eq!(programs(&world), [mended]);
    }
}

#[test]
fn a_version_that_exits_without_its_dependency_has_time_to_come_back_beside_a_control() {
    for (age, lag, left) in [(0, 30, "v2"), (90, 30, "v2"), (90, 90, "v1")] {
        let mut world = after_a_lull("promise; depends_on = ['db']", &[]);
        world.accept("db db; class = 'reserved'");
        world.run(10);
        world.accept("web v2; promise; depends_on = ['db']");
        world.run_until(45, |world| world.job("web").rollout == Rollout::Complete);
        world.run(age);
        world.programs.extend(["db", "v1", "v2"].map(|name| (name, DOWN)));
        world.run(20);
        world.programs.extend([("db", IDLE), ("v1", IDLE)]);
        world.run(lag);
        world.programs.insert("v2", IDLE);
        world.run(30);
        assert_eq!(programs(&world), [left], "{age}, {lag}");
    }
}

#[test]
fn an_old_version_that_fails_every_burst_sets_no_bar_and_leaves_once_the_bursts_succeed() {
    let mut world = serving(2, "promise");
    let bursts = |world: &mut World, count, failed, current| {
        for _ in 0..count {
            for (program_now, seconds) in [(answers(20, failed, 0), 1), (answers(0, 0, 0), 7)] {
                all_do(world, program_now);
                world.run_checking(seconds, |world| assert_eq!(program(world), current));
            }
        }
    };
    bursts(&mut world, 3, 20, "v1");
    world.accept("web v2; promise");
    bursts(&mut world, 75, 20, "v2");
    assert_eq!(world.job("web").rollout, Rollout::Complete);
    bursts(&mut world, 20, 0, "v2");
    assert_eq!((programs(&world), proof(&world)), (vec!["v2".into()], Proof::Proved));
}

#[test]
fn a_control_that_came_late_in_an_outage_waits_for_the_longer_backoff_of_the_others() {
    for (lag, left) in [(30, "v2"), (50, "v1")] {
        let mut world = after_a_lull("promise", &["v2"]);
        world.run(90);
        all_do(&mut world, DOWN);
        until_controlled(&mut world);
        world.run(2);
        let control = world.tasks("web").pop().unwrap();
        world.programs.insert("v1", TOLD);
        tell(&mut world, &control, true, 3);
        world.run(lag);
        all_do(&mut world, IDLE);
        world.run(30);
        assert_eq!(programs(&world), [left], "{lag}");
    }
}

#[test]
fn history_blames_the_version_that_brought_a_program_though_a_scale_has_followed() {
    let mut world = after_a_lull("promise", &["v2"]);
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 2 });
    world.run(30);
    world.programs.extend([("v1", HEALTHY), ("v2", FAILING)]);
    world.run(40);
    assert!(matches!(fate(&world, 2), Fate::Failed(it) if it.contains("a replica of version 1")));
    assert_eq!(world.job("web").failure_of(1), None);
}

#[test]
fn through_random_outages_and_leaders_an_equal_version_stays_and_a_worse_one_goes() {
    for seed in 0..48 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (rate, is_bad) = ([1.0, 5.0, 30.0][seed as usize % 3], seed % 2 == 0);
        let own: f64 = if is_bad { [0.2, 0.5, 1.0][random.random_range(0..3)] } else { 0.0 };
        let (outage, fails) = ([0.1, 0.5, 1.0][random.random_range(0..3)], random.random_bool(0.5));
        let (begins, lasts) = (random.random_range(0..8), random.random_range(3..120));
        let replicas = random.random_range(1..=3);
        let mut world = after_a_lull(&format!("promise; replicas = {replicas}"), &["v2"]);
        for time in 0..400 {
            let shared = if (begins..begins + lasts).contains(&time) { outage } else { 0.0 };
            for (name, share) in [("v1", shared), ("v2", own.max(shared))] {
                world.programs.insert(name, second(&mut random, rate, share, fails));
            }
            match random.random_bool(0.05) {
                true => change_leader(&mut world),
                false => world.run(1),
            }
        }
        let told = format!("{seed}: {rate}, {own}, {outage} for {lasts}: {:?}", fate(&world, 2));
        assert_eq!(program(&world), if is_bad { "v1" } else { "v2" }, "{told}");
    }
}

//! A bad version fails, is undone and never comes back, and a good one is not blamed.

use tailbound_ledger::{Outcome, Rollout, Task};
use tailbound_model::{Memory, Shape};
use tailbound_planner::Request;

use crate::{
    turns::{TOLD, programs, serving, tell},
    world::{HEALTHY, IDLE, Program, World},
};

const FAILING: Program = Program { failed: 100, ..HEALTHY };

fn newest(world: &World) -> Task {
    world.tasks("web").pop().unwrap()
}

fn roll_back(world: &mut World) -> Outcome {
    world.request(Request::Rollback { job: "web".parse().unwrap(), to: None })
}

fn scale(world: &mut World, replicas: u32) {
    let outcome = world.request(Request::Scale { job: "web".parse().unwrap(), replicas });
    assert!(matches!(outcome, Outcome::Accepted(_)), "{outcome:?}");
}

#[test]
fn a_stop_first_version_is_held_to_what_its_predecessor_did() {
    for (before, after) in [(HEALTHY, "v1"), (FAILING, "bad")] {
        let mut world = serving(1, "promise; volumes = ['data']");
        world.programs.extend([("v1", before), ("bad", FAILING)]);
        world.run(2);
        world.accept("web bad; promise; volumes = ['data']");
        world.run(20);
        assert_eq!(programs(&world), [after]);
    }
}

#[test]
fn a_smaller_version_keeps_its_predecessors_room_until_it_is_rolled_out() {
    let mut world = serving(1, "class = 'reserved'; memory = '6GiB'");
    world.accept("web told; class = 'reserved'; memory = '1GiB'");
    world.run(5);
    world.refuse("other x; class = 'reserved'; memory = '6GiB'");
    world.programs.insert("told", IDLE);
    world.run(13);
    assert_eq!(world.host("h1").committed.memory, Memory::mib(1024));
}

#[test]
fn a_rollback_takes_the_room_of_the_replica_that_failed() {
    let mut world = World::new(1, 2.0);
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept("web v1; promise = 'p99 under 25 ms at 300 rps'; cpu = 1.5");
    world.run(5);
    world.accept("web bad; promise = 'p99 under 25 ms at 150 rps'; cpu = 0.8");
    world.run_checking(10, |world| assert!(!world.ready("web").is_empty()));
    assert_eq!((programs(&world), world.job("web").current.version), (vec!["v1".into()], 3));
}

#[test]
fn a_version_whose_readiness_comes_and_goes_fails_at_its_deadline() {
    let mut world = serving(1, "replicas = 1");
    world.accept("web told");
    world.run(1);
    let task = newest(&world);
    for second in 0..70 {
        tell(&mut world, &task, second % 10 == 0, 0);
        world.run(1);
    }
    assert_eq!(programs(&world), ["v1"]);
}

#[test]
fn a_version_that_dies_seconds_after_each_start_is_undone_even_once_rolled_out() {
    let mut world = serving(1, "class = 'reserved'");
    world.accept("web told; class = 'reserved'");
    world.run(1);
    let task = newest(&world);
    for restarts in 0..3 {
        tell(&mut world, &task, true, restarts);
        world.run(6);
    }
    assert_eq!(programs(&world), ["v1"]);
}

#[test]
fn reboots_do_not_fail_a_version() {
    let mut world = serving(1, "class = 'reserved'");
    world.accept("web told; class = 'reserved'");
    world.run(1);
    let task = newest(&world);
    for boots in 0..3 {
        world.register(1, 4.0, 2 + u64::from(boots));
        tell(&mut world, &task, false, boots);
        world.run(30);
    }
    tell(&mut world, &task, true, 2);
    world.run(5);
    assert_eq!(
        (world.job("web").current.version, world.job("web").rollout),
        (2, Rollout::Complete)
    );
}

#[test]
fn a_moment_of_readiness_does_not_make_a_version_the_last_good_one() {
    let mut world = serving(1, "class = 'reserved'");
    world.accept("web v2; class = 'reserved'");
    world.run(1);
    scale(&mut world, 2);
    world.programs.insert("v2", Program { starts: false, ..IDLE });
    world.run(10);
    assert_eq!(programs(&world), ["v1"; 2]);
}

#[test]
fn a_version_that_was_rolled_back_is_not_one_to_return_to() {
    let mut world = serving(1, "replicas = 1");
    world.accept("web v2");
    world.run(10);
    assert!(matches!(roll_back(&mut world), Outcome::Accepted(_)));
    world.run(10);
    assert!(matches!(roll_back(&mut world), Outcome::Refused(_)));
    assert_eq!(programs(&world), ["v1"]);
}

#[test]
fn a_rollback_that_stumbles_goes_on_and_is_no_longer_failed() {
    let fields = "class = 'reserved'; replicas = 3";
    let mut world = serving(3, fields);
    world.accept(&format!("web v2; {fields}"));
    world.run(20);
    world.programs.insert("v1", Program { starts: false, ..IDLE });
    roll_back(&mut world);
    world.run(5);
    assert_eq!((world.job("web").rollout, world.ready("web").len()), (Rollout::Failed, 2));
    world.programs.insert("v1", HEALTHY);
    world.run(20);
    assert_eq!(programs(&world), ["v1"; 3]);
    assert_eq!(world.job("web").failed_version, None);
}

#[test]
fn a_first_version_that_recovers_is_no_longer_failed() {
    let mut world = World::new(1, 4.0);
    world.crashing.insert("h1".into());
    world.accept("web v1");
    world.run(2);
    assert!(world.job("web").failed_version.is_some());
    world.crashing.clear();
    world.run(5);
    assert_eq!(world.job("web").failed_version, None);
}

#[test]
fn a_failed_load_test_leaves_older_replicas_serving_though_they_never_rolled_out() {
    let mut world = World::new(3, 4.0);
    world.programs.extend([("v1", TOLD), ("v2", Program { tested: Some((0.001, 5.0)), ..IDLE })]);
    world.accept("web v1; promise; replicas = 2");
    let first = newest(&world);
    tell(&mut world, &first, true, 0);
    world.accept("web v2; promise; replicas = 2; load_test = { http = '/' }");
    world.run(10);
    assert_eq!((world.job("web").rollout, world.ready("web").len()), (Rollout::Failed, 1));
}

#[test]
fn scaling_keeps_the_max_replicas_that_the_file_gave_and_invents_none() {
    let equal = ("promise; replicas = 3; max_replicas = 3", 3);
    for (fields, most) in [("promise; max_replicas = 3", 3), ("promise", 1), equal] {
        let mut world = serving(2, fields);
        for replicas in [3, 3, 4, 1] {
            scale(&mut world, replicas);
        }
        assert_eq!(
            world.job("web").spec().shape,
            Shape::Service { replicas: 1, max_replicas: most }
        );
    }
}

#[test]
fn an_equal_max_replicas_survives_the_api_and_is_not_inherited_by_a_rollback() {
    let mut world = serving(2, "promise; replicas = 3");
    world.accept("web v2; promise; replicas = 3; max_replicas = 3");
    world.run(30);
    let shown = tailbound_jobfile::to_json(world.job("web").spec());
    assert_eq!(shown["max_replicas"], 3);
    world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
    world.run(30);
    scale(&mut world, 1);
    assert_eq!(world.job("web").spec().shape, Shape::Service { replicas: 1, max_replicas: 1 });
}

#[test]
fn a_worker_that_is_restarted_after_each_spell_of_work_keeps_its_version() {
    let mut world = serving(1, "class = 'reserved'");
    world.accept("web told; class = 'reserved'");
    world.run(1);
    let task = newest(&world);
    for restarts in 0..4 {
        tell(&mut world, &task, true, restarts);
        world.run(20);
    }
    assert_eq!(programs(&world), ["told"]);
}

#[test]
fn a_job_whose_every_version_breaks_just_after_a_deploy_ends_as_failed() {
    let fields = "promise; replicas = 2; replace = 'stop-first'";
    let mut world = serving(2, fields);
    world.accept(&format!("web v2; {fields}"));
    world.run_until(30, |world| world.job("web").rollout == Rollout::Complete);
    let broken = Program { starts: false, ..IDLE };
    world.programs.extend([("v1", broken), ("v2", broken)]);
    world.run(70);
    let state = |world: &World| (world.job("web").current.version, world.job("web").rollout);
    assert_eq!(state(&world), (3, Rollout::Failed));
    scale(&mut world, 1);
    world.run(70);
    assert_eq!(state(&world), (4, Rollout::Failed));
    world.programs.insert("v1", HEALTHY);
    world.run(20);
    assert_eq!((state(&world), programs(&world)), ((4, Rollout::Complete), vec!["v1".into()]));
}

#[test]
fn a_job_that_cannot_go_back_to_its_host_is_still_tended() {
    for (program, drains) in [("v1", false), ("v2", false), ("v2", true)] {
        let mut world = serving(3, "class = 'reserved'; require = { host = 'h1' }");
        if program == "v1" {
            world.silent.insert("h1".into());
        } else {
            world.request(Request::Drain { host: "h1".parse().unwrap() });
        }
        world.run(30);
        world.crashing.extend(["h2", "h3"].map(String::from));
        world.accept(&format!("web {program}; class = 'reserved'"));
        world.run(5);
        world.crashing.clear();
        world.run(5);
        let host = world.ready("web").remove(0);
        if drains {
            world.request(Request::Drain { host: host.parse().unwrap() });
        } else {
            world.silent.insert(host.clone());
        }
        world.run(40);
        assert_eq!(world.ready("web"), [if host == "h2" { "h3" } else { "h2" }], "{program}");
    }
}

#[test]
fn a_lost_replica_gets_the_room_that_was_kept_for_a_rollback() {
    let mut world = serving(3, "class = 'reserved'; replicas = 3; memory = '7GiB'");
    world.accept("web v2; class = 'reserved'; replicas = 3; memory = '2GiB'");
    let last = world.tasks("web").into_iter().find(|task| task.index == 2).unwrap();
    world.run(4);
    world.silent.insert(world.ledger.host(last.host).name().to_string());
    world.run(60);
    assert_eq!((world.ready("web").len(), world.job("web").rollout), (3, Rollout::Complete));
}

#[test]
fn a_version_is_not_blamed_for_traffic_that_has_paused() {
    let mut world = serving(2, "promise");
    world.accept("web told; promise");
    world.run(2);
    let polling = Program { cores: 0.75, ..IDLE };
    world.programs.extend([("v1", polling), ("told", polling)]);
    world.run(30);
    assert_eq!(programs(&world), ["told"]);
}

#[test]
fn a_busy_version_that_listens_is_not_blamed_for_clients_that_keep_to_the_old_one() {
    use tailbound_wire::Doubt;
    for (doubt, left) in [(Doubt::Unasked, "told"), (Doubt::Unseen, "v1")] {
        let mut world = serving(2, "promise");
        world.programs.insert("told", Program { cores: 0.75, doubt: Some(doubt), ..IDLE });
        world.accept("web told; promise");
        world.run(100);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_best_effort_version_is_not_blamed_while_its_only_host_is_drained() {
    let mut world = serving(1, "replicas = 1");
    world.request(Request::Drain { host: "h1".parse().unwrap() });
    world.accept("web v2");
    world.run(70);
    world.request(Request::Undrain { host: "h1".parse().unwrap() });
    world.run(10);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn a_cold_start_does_not_fail_the_restart_of_a_lone_stop_first_replica() {
    let mut world = serving(1, "promise; volumes = ['data']");
    world.request(Request::Restart { job: "web".parse().unwrap() });
    world.run(1);
    world.programs.insert("v1", Program { tail: 3.0, ..HEALTHY });
    world.run(4);
    world.programs.insert("v1", HEALTHY);
    world.run(20);
    let job = world.job("web");
    assert_eq!((job.current.version, job.rollout), (2, Rollout::Complete));
}

#[test]
fn a_restart_that_fails_every_request_is_not_called_rolled_out() {
    let mut world = serving(1, "promise; volumes = ['data']");
    world.request(Request::Restart { job: "web".parse().unwrap() });
    world.run(1);
    world.programs.insert("v1", FAILING);
    world.run(80);
    assert_eq!(world.job("web").failed_version.as_ref().map(|it| it.version), Some(2));
}

#[test]
fn a_proven_worker_that_is_restarted_does_not_fail_a_long_rollout() {
    let fields = "class = 'reserved'; replicas = 2";
    let mut world = serving(2, fields);
    world.accept(&format!("web told; {fields}"));
    world.run(1);
    let of = |world: &World, index| {
        world.tasks("web").into_iter().find(|it| (it.index, it.revision) == (index, 2)).unwrap()
    };
    let first = of(&world, 0);
    for restarts in 0..3 {
        tell(&mut world, &first, true, restarts);
        world.run(15);
    }
    let second = of(&world, 1);
    tell(&mut world, &second, true, 0);
    world.run(4);
    let job = world.job("web");
    assert_eq!((job.current.version, job.rollout), (2, Rollout::Complete));
}

#[test]
fn a_scale_or_restart_just_after_a_rollout_keeps_the_way_back() {
    let job = || "web".parse().unwrap();
    for request in [Request::Scale { job: job(), replicas: 3 }, Request::Restart { job: job() }] {
        let mut world = serving(2, "replicas = 2");
        world.accept("web v2; replicas = 2");
        world.run(8);
        world.request(request);
        world.run(8);
        assert_eq!(world.job("web").rollout, Rollout::Complete);
        let count = world.job("web").current.replicas as usize;
        world.programs.insert("v2", Program { starts: false, ..IDLE });
        world.run(40);
        assert_eq!(programs(&world), vec!["v1"; count]);
    }
}

#[test]
fn a_version_that_was_scaled_in_its_first_minute_is_the_one_to_return_to() {
    let mut world = serving(2, "replicas = 2; ports = { admin = 9000 }");
    world.accept("web v2; replicas = 2; ports = { admin = 9000 }");
    world.run(30);
    assert_eq!(world.job("web").rollout, Rollout::Complete);
    scale(&mut world, 3);
    world.run(75);
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept("web bad; replicas = 2");
    world.run(30);
    assert_eq!(programs(&world), ["v2"; 2]);
}

#[test]
fn a_rollback_of_a_scale_keeps_the_files_max_replicas() {
    let mut world = serving(8, "promise; replicas = 2; max_replicas = 4");
    for step in [Some(6), Some(3), None, Some(2)] {
        match step {
            Some(replicas) => scale(&mut world, replicas),
            None => drop(roll_back(&mut world)),
        }
        world.run(10);
    }
    assert_eq!(world.job("web").spec().shape, Shape::Service { replicas: 2, max_replicas: 4 });
}

#[test]
fn a_smaller_version_that_dies_seconds_after_each_start_has_left_room_for_its_rollback() {
    for way in ["stop-first", "start-first"] {
        let fields = format!("class = 'reserved'; replace = '{way}'");
        let mut world = serving(1, &format!("{fields}; memory = '6GiB'"));
        world.accept(&format!("web told; {fields}; memory = '1GiB'"));
        world.run(1);
        let task = newest(&world);
        for restarts in 0..3 {
            tell(&mut world, &task, true, restarts);
            world.run(6);
            world.refuse("other x; class = 'reserved'; memory = '6GiB'");
        }
        assert_eq!(programs(&world), ["v1"]);
    }
}

#[test]
fn a_version_that_has_replaced_every_replica_and_lacks_a_host_is_the_one_to_return_to() {
    let fields = "replicas = 3; ports = { admin = 9000 }";
    for is_scaled in [false, true] {
        let mut world = serving(3, fields);
        world.silent.insert("h3".into());
        world.accept(&format!("web v2; {fields}"));
        world.run(160);
        assert_eq!(
            (world.job("web").rollout, programs(&world)),
            (Rollout::Rolling, vec!["v2".into(); 2])
        );
        if is_scaled {
            scale(&mut world, 4);
        }
        world.programs.insert("bad", Program { starts: false, ..IDLE });
        world.accept(&format!("web bad; {fields}"));
        world.run(90);
        assert_eq!(programs(&world), ["v2"; 2]);
    }
}

#[test]
fn a_version_that_never_opens_its_port_replaces_only_one_that_did_not_either() {
    for (listens, left) in [(true, "v1"), (false, "closed")] {
        let mut world = serving(2, "promise");
        let closed = Program { listens: false, ..IDLE };
        world.programs.extend([("v1", Program { listens, ..HEALTHY }), ("closed", closed)]);
        world.run(2);
        world.accept("web closed; promise");
        world.run(100);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_version_that_never_opens_its_port_gains_nothing_from_a_lapse_of_the_old_ones_agent() {
    for restarts in [false, true] {
        let mut world = serving(2, "promise");
        world.programs.insert("closed", Program { listens: false, ..IDLE });
        let old = world.ready("web").remove(0);
        world.accept("web closed; promise");
        world.run(20);
        if restarts {
            // Its new agent has yet to see the port.
            world.register(old[1..].parse().unwrap(), 4.0, 2);
            world.programs.insert("v1", Program { listens: false, ..HEALTHY });
        } else {
            world.silent.insert(old);
        }
        world.run(6);
        world.silent.clear();
        world.programs.insert("v1", HEALTHY);
        world.run(80);
        assert_eq!(programs(&world), ["v1"]);
    }
}

#[test]
fn a_version_that_never_opens_its_port_outwaits_no_crash_of_an_old_one_that_served() {
    for (crashes_before, left) in [(false, "v1"), (true, "closed")] {
        let mut world = serving(2, "promise");
        let closed = Program { listens: false, ..IDLE };
        world.programs.insert("closed", closed);
        if crashes_before {
            world.programs.insert("v1", Program { starts: false, ..closed });
            world.run(10);
        }
        world.accept("web closed; promise");
        world.run(20);
        // It waits for its restart, and then takes a while to open its port.
        for program in [Program { starts: false, ..closed }, closed] {
            world.programs.insert("v1", program);
            world.run(4);
        }
        world.programs.insert("v1", HEALTHY);
        world.run(80);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_version_whose_spells_of_work_end_in_crashes_fails_unless_the_old_ones_did() {
    for (old_crashes, left) in [(false, "v1"), (true, "told")] {
        let mut world = serving(1, "class = 'reserved'");
        world.supervised.crashes.extend(old_crashes.then_some((newest(&world).id, 1)));
        world.run(1);
        world.accept("web told; class = 'reserved'");
        world.run(1);
        let task = newest(&world);
        for restarts in 0..3 {
            world.replace_planner();
            world.supervised.crashes = [(task.id, restarts)].into();
            tell(&mut world, &task, true, restarts.into());
            world.run(15);
        }
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_failed_scale_or_restart_undoes_the_deploy_only_if_its_own_replicas_fail_too() {
    let job = || "web".parse().unwrap();
    for request in [Request::Scale { job: job(), replicas: 5 }, Request::Restart { job: job() }] {
        let mut world = serving(1, "replicas = 2");
        world.accept("web v2; replicas = 2");
        world.run(8);
        world.programs.insert("v2", TOLD);
        world.request(request);
        world.run(4);
        let added = newest(&world);
        tell(&mut world, &added, false, 2);
        world.run(10);
        let job = world.job("web");
        assert!(job.failure_of(3).is_some());
        assert_eq!(job.spec().template.command, ["v2"]);
        let count = job.current.replicas as usize;
        world.programs.insert("v2", Program { starts: false, ..IDLE });
        world.run(45);
        assert_eq!(programs(&world), vec!["v1"; count]);
    }
}

#[test]
fn a_blip_of_one_replica_does_not_make_a_rollback_pass_over_the_version_that_serves() {
    let mut world = serving(2, "replicas = 2; ports = { admin = 9000 }");
    world.accept("web v2; replicas = 3; ports = { admin = 9000 }");
    world.run(50);
    assert_eq!(
        (world.job("web").rollout, programs(&world)),
        (Rollout::Rolling, vec!["v2".into(); 2])
    );
    world.programs.extend([("v2", TOLD), ("bad", Program { starts: false, ..IDLE })]);
    let unready = newest(&world);
    tell(&mut world, &unready, false, 0);
    world.accept("web bad; replicas = 2");
    world.run(30);
    assert_eq!(world.job("web").spec().template.command, ["v2"]);
}

#[test]
fn a_best_effort_version_that_fits_less_often_fails_though_no_old_replica_is_left() {
    let mut world = serving(3, "replicas = 2; require = { zone = 'a' }");
    world.accept("web v2; replicas = 2; memory = '6GiB'; require = { zone = 'b' }");
    world.run(20);
    let host = world.ledger.host(world.tasks("web")[0].host).name().clone();
    world.request(Request::Drain { host });
    world.run(15);
    assert_eq!(programs(&world), ["v2"]);
    world.run(80);
    assert_eq!(programs(&world), ["v1"; 2]);
}

#[test]
fn a_new_program_is_not_rolled_back_to_a_dead_host() {
    for class in ["reserved", "best-effort"] {
        let mut world = serving(3, &format!("class = '{class}'; require = {{ host = 'h1' }}"));
        world.silent.insert("h1".into());
        world.run(30);
        world.crashing.extend(["h2", "h3"].map(String::from));
        world.accept(&format!("web v2; class = '{class}'"));
        world.run(5);
        world.crashing.clear();
        world.run(10);
        let job = world.job("web");
        assert_eq!((job.current.version, job.rollout), (2, Rollout::Complete), "{class}");
    }
}

/// Each of `tasks` exits after two spells of work, and with a failure if `crashes`.
fn exit_twice(world: &mut World, tasks: &[Task], crashes: bool) {
    for exits in 1..=2 {
        world.run(12);
        world.replace_planner();
        for task in tasks {
            world.supervised.crashes.extend(crashes.then_some((task.id, exits)));
            tell(world, task, true, exits.into());
        }
    }
    world.run(20);
}

#[test]
fn a_habit_of_crashing_outlives_versions_that_were_too_young_to_show_it() {
    for (old_crashes, pause, left) in [(true, 15, "v4"), (false, 15, "v3"), (true, 80, "v3")] {
        let mut world = serving(1, "class = 'reserved'");
        world.supervised.crashes.extend(old_crashes.then_some((newest(&world).id, 1)));
        world.run(1);
        for (program, pause) in [("v2", pause), ("v3", 15), ("v4", 3)] {
            world.accept(&format!("web {program}; class = 'reserved'"));
            world.run(pause);
        }
        let task = newest(&world);
        world.programs.insert("v4", TOLD);
        exit_twice(&mut world, &[task], true);
        assert_eq!(programs(&world), [left], "{old_crashes}, {pause}");
    }
}

#[test]
fn a_scale_that_fails_or_hangs_shields_no_deploy_whose_spells_of_work_end_in_crashes() {
    for restarts in [2, 0] {
        for (exiting, crashes, left) in [(2, true, "v1"), (1, true, "v2"), (2, false, "v2")] {
            let mut world = serving(1, "replicas = 2");
            world.accept("web v2; replicas = 2");
            world.run(8);
            let own = world.tasks("web");
            world.programs.insert("v2", TOLD);
            scale(&mut world, 3);
            world.run(4);
            let added = newest(&world);
            tell(&mut world, &added, false, restarts);
            exit_twice(&mut world, &own[..exiting], crashes);
            assert_eq!(programs(&world), [left; 3], "{restarts}, {exiting}, {crashes}");
        }
    }
}

//! Rolling deploys, rollbacks and changes that need no restart.

use tailbound_ledger::{Intent, JobState, Outcome, Rollout};
use tailbound_model::Millicores;
use tailbound_planner::Request;

use crate::world::{HEALTHY, IDLE, Program, World, submit};

const WEB: &str = "promise = 'p99 under 25 ms at 800 rps'; replicas = 8";

/// Eight replicas on hosts that take ten: room for the surge and nothing more.
fn serving() -> World {
    let mut world = World::new(5, 2.5);
    world.programs.extend([("v1", HEALTHY), ("v2", HEALTHY)]);
    world.accept(&format!("web v1; {WEB}"));
    world.run(10);
    world
}

fn programs(world: &World) -> Vec<String> {
    let job = world.job("web");
    world.tasks("web").iter().map(|task| job.template_of(task).command[0].clone()).collect()
}

fn run_at_full_strength(world: &mut World, seconds: u32) {
    world.run_checking(seconds, |world| assert!(world.ready("web").len() >= 8));
}

#[test]
fn a_host_that_falls_silent_or_owes_a_report_does_not_prove_that_a_replica_stayed_ready() {
    let mut world = World::new(1, 4.0);
    world.accept("web web; class = 'reserved'");
    world.run(1);
    world.silent.insert("h1".into());
    world.run(5);
    assert_eq!(world.job("web").rollout, Rollout::Rolling);
    world.silent.clear();
    world.report_lost = true;
    world.run(5);
    assert_eq!(world.job("web").rollout, Rollout::Rolling);
    world.report_lost = false;
    world.run(2);
    assert_eq!(world.job("web").rollout, Rollout::Complete);
}

#[test]
fn a_deploy_is_reserved_whole_and_never_loses_a_ready_replica() {
    let mut world = serving();
    assert_eq!(world.accept(&format!("web v2; {WEB}")).placements.len(), 8);
    world.refuse("intruder x; class = 'reserved'");
    run_at_full_strength(&mut world, 40);
    assert_eq!(programs(&world), ["v2"; 8]);
    assert_eq!(world.job("web").rollout, Rollout::Complete);
}

#[test]
fn a_version_that_crashes_or_is_slow_is_undone_and_the_old_tasks_stay() {
    for (bad, evidence) in [
        (Program { starts: false, ..IDLE }, "exit code 1"),
        (Program { tail: 3.0, ..HEALTHY }, "breaks the promise"),
    ] {
        let mut world = serving();
        let before = world.tasks("web");
        world.programs.insert("bad", bad);
        world.accept(&format!("web bad; {WEB}"));
        run_at_full_strength(&mut world, 20);
        let job = world.job("web");
        let failed = job.failed_version.as_ref().unwrap();
        assert!(failed.version == 2 && failed.reason.contains(evidence), "{failed:?}");
        assert_eq!((job.current.version, job.rollout), (3, Rollout::Complete));
        assert_eq!(world.tasks("web"), before);
    }
}

#[test]
fn a_version_is_one_to_return_to_from_the_moment_that_it_is_ready() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    world.accept("web v1; promise");
    world.hear_from("h1");
    world.accept("web bad; promise");
    world.run(3);
    assert_eq!((world.job("web").current.version, programs(&world)), (3, vec!["v1".into()]));
}

#[test]
fn a_rollback_at_any_moment_of_a_deploy_ends_whole() {
    for seconds in 0..30 {
        let mut world = serving();
        world.accept(&format!("web v2; {WEB}"));
        world.run(seconds);
        let outcome = world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
        assert!(matches!(outcome, Outcome::Accepted(_)), "after {seconds} s: {outcome:?}");
        run_at_full_strength(&mut world, 40);
        assert_eq!(programs(&world), ["v1"; 8], "after {seconds} s");
    }
}

#[test]
fn a_fix_for_a_service_in_breach_is_not_blamed_for_it() {
    let mut world = serving();
    let slow = Program { tail: 3.0, cores: 0.1, ..HEALTHY };
    world.programs.extend([("v1", slow), ("v2", slow)]);
    world.run(2);
    world.accept(&format!("web v2; {WEB}"));
    world.run(40);
    assert_eq!(programs(&world), ["v2"; 8]);
}

#[test]
fn a_refused_version_leaves_the_old_one_running() {
    let mut world = serving();
    world.refuse(&format!("web v2; {WEB}; cpu = 2"));
    world.run(2);
    assert_eq!((world.job("web").current.version, programs(&world).len()), (1, 8));
}

#[test]
fn a_first_version_that_keeps_dying_soon_after_its_start_never_rolls_out() {
    let mut world = World::new(1, 1.0);
    world.accept("web v1; class = 'reserved'");
    for _ in 0..3 {
        world.crashing.clear();
        world.run_checking(1, |world| assert_ne!(world.job("web").rollout, Rollout::Complete));
        assert_eq!(world.ready("web"), ["h1"]);
        world.crashing.insert("h1".into());
        world.run(1);
        assert_eq!(world.job("web").state(), JobState::Failed);
    }
    world.crashing.clear();
    world.run(3);
    assert_eq!(world.job("web").state(), JobState::Running);
}

#[test]
fn a_first_version_that_never_starts_fails_and_its_fix_takes_its_room() {
    let mut world = World::new(1, 1.0);
    world.programs.insert("typo", Program { starts: false, ..IDLE });
    world.accept("web typo; promise");
    world.run(2);
    assert_eq!(world.job("web").state(), JobState::Failed);
    world.accept("web v1; promise");
    world.run(3);
    assert_eq!(
        (world.job("web").state(), programs(&world)),
        (JobState::Running, vec!["v1".into()])
    );
}

#[test]
fn scaling_and_resizing_restart_nothing_but_a_restart_does() {
    let mut world = World::new(2, 8.0);
    let first = world.accept("web v1; class = 'reserved'; replicas = 2").placements[0].task;
    world.run(1);
    world.accept("web v1; class = 'reserved'; replace = 'start-first'; replicas = 3; cpu = 2");
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 1 });
    world.run(2);
    let tasks = world.tasks("web");
    assert_eq!((tasks.len(), tasks[0].id, tasks[0].size.cpu), (1, first, Millicores(2000)));
    world.request(Request::Restart { job: "web".parse().unwrap() });
    world.run_checking(5, |world| assert!(!world.ready("web").is_empty()));
    assert!(world.tasks("web").iter().all(|task| task.id != first));
}

#[test]
fn best_effort_replicas_roll_too_even_with_no_memory_to_spare() {
    let mut world = World::new(1, 4.0);
    world.accept("web v1; replicas = 2; memory = '4GiB'");
    world.run(2);
    world.accept("web v2; replicas = 2; memory = '4GiB'");
    world.run_checking(30, |world| assert!(!world.ready("web").is_empty()));
    assert_eq!(programs(&world), ["v2"; 2]);
}

#[test]
fn a_bad_version_is_undone_even_if_it_is_resized_or_scaled_meanwhile() {
    for (change, count) in [("replicas = 2; cpu = 0.5", 2), ("replicas = 1", 1)] {
        let mut world = World::new(4, 4.0);
        world.programs.insert("bad", Program { starts: false, ..IDLE });
        world.accept("web v1; promise; replicas = 2");
        world.run(3);
        world.accept("web bad; promise; replicas = 2");
        world.accept(&format!("web bad; promise; {change}"));
        world.run(5);
        assert_eq!(programs(&world), vec!["v1"; count], "{change}");
    }
}

#[test]
fn a_rollout_that_can_never_be_whole_ends_as_failed_and_a_rollback_is_not_undone() {
    let web = || "web".parse().unwrap();
    for request in
        [Request::Scale { job: web(), replicas: 1 }, Request::Rollback { job: web(), to: None }]
    {
        let mut world = World::new(2, 4.0);
        for program in ["v1", "v2"] {
            world.accept(&format!("web {program}; promise; replicas = 2"));
            world.run(70);
        }
        world.skip(3600);
        let broken = Program { starts: false, ..IDLE };
        world.programs.extend([("v1", broken), ("v2", broken)]);
        world.run(1);
        world.request(request);
        world.run(70);
        let job = world.job("web");
        assert_eq!((job.current.version, job.state()), (3, JobState::Failed));
    }
}

#[test]
fn an_old_version_on_a_host_that_missed_the_deploy_is_stopped_even_if_the_new_one_is_slow() {
    let mut world = World::new(2, 4.0);
    world.programs.extend([("v1", HEALTHY), ("v2", Program { tail: 3.0, ..HEALTHY })]);
    world.accept("web v1; promise; require = { host = 'h1' }");
    world.run(3);
    world.silent.insert("h1".into());
    world.run(20);
    world.accept("web v2; promise");
    world.run(5);
    world.silent.clear();
    world.run(5);
    assert_eq!(
        (world.job("web").rollout, programs(&world)),
        (Rollout::Complete, vec!["v2".into()])
    );
}

#[test]
fn replicas_stay_on_separate_hosts_through_deploys() {
    let mut world = World::new(3, 4.0);
    world.programs.extend([("v1", HEALTHY), ("v2", HEALTHY)]);
    for program in ["v1", "v2"].into_iter().cycle().take(12) {
        world.accept(&format!("web {program}; promise; replicas = 3"));
        world.run(60);
        let counts = ["h1", "h2", "h3"].map(|host| world.host(host).tasks.len());
        assert_eq!(counts, [1; 3]);
    }
}

#[test]
fn a_deploy_at_any_moment_of_another_starts_only_a_quarter_of_its_replicas() {
    for (replicas, quarter) in [(2, 1), (8, 2)] {
        for seconds in 0..30 {
            let mut world = World::new(5, 8.0);
            world.programs.extend([("v1", HEALTHY), ("v2", HEALTHY)]);
            world.programs.insert("bad", Program { heard: false, ..IDLE });
            let web = format!("promise = 'p99 under 25 ms at 200 rps'; replicas = {replicas}");
            world.accept(&format!("web v1; {web}"));
            world.run(10);
            world.accept(&format!("web v2; {web}"));
            world.run(seconds);
            world.accept(&format!("web bad; {web}"));
            world.run_checking(5, |world| {
                let started = world
                    .tasks("web")
                    .into_iter()
                    .filter(|task| world.job("web").is_current(task) && task.intent == Intent::Run);
                assert_eq!(started.count(), quarter, "after {seconds} s");
            });
        }
    }
}

#[test]
fn a_fix_for_replicas_that_are_all_down_starts_all_at_once() {
    for cores in [8.0, 32.0] {
        let mut world = World::new(1, cores);
        world.programs.insert("bad", Program { starts: false, ..IDLE });
        world.accept("web bad; class = 'reserved'; replicas = 8");
        world.run(2);
        world.accept("web v2; class = 'reserved'; replicas = 8");
        world.run(1);
        assert_eq!(world.ready("web").len(), 8);
    }
}

#[test]
fn a_change_to_a_stopped_job_is_refused_as_such() {
    let mut world = serving();
    let job = || "web".parse().unwrap();
    world.request(Request::Stop { job: job() });
    for request in [
        Request::Scale { job: job(), replicas: 2 },
        Request::Restart { job: job() },
        Request::Rollback { job: job(), to: None },
    ] {
        let Outcome::Refused(refusal) = world.request(request) else { panic!("accepted") };
        assert_eq!(refusal.to_string(), "web is stopped; apply its file to start it again");
    }
}

/// A job whose run is going, on a schedule that comes due two minutes after the start.
fn in_a_run(program: &str) -> (World, String) {
    let mut world = World::new(1, 4.0);
    let job = format!("nightly {program}; tasks = 1; schedule = '2 * * * *'");
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.accept(&job);
    let Request::Submit { spec } = submit(&job) else { panic!() };
    world.request(Request::Run { spec, terms: Default::default() });
    (world, job.replace(program, "ok"))
}

#[test]
fn a_new_version_starts_the_run_that_it_cut_short_again_and_keeps_the_one_that_is_owed() {
    for (seconds, runs) in [(0, 1), (5, 1), (150, 2)] {
        let (mut world, edited) = in_a_run("hog");
        world.run(seconds);
        world.accept(&edited);
        world.run_checking(10, |world| {
            let job = world.job("nightly");
            assert!(job.live.len() <= 1 && (!job.is_idle() || job.succeeded == 1));
        });
        assert_eq!(world.ledger.counts().succeeded, runs, "after {seconds} s");
    }
}

#[test]
fn a_run_with_a_new_version_is_one_run_and_a_stop_ends_one_that_was_cut_short() {
    for seconds in [0, 5] {
        let (mut world, edited) = in_a_run("hog");
        world.run(seconds);
        let Request::Submit { spec } = submit(&edited) else { panic!() };
        world.request(Request::Run { spec, terms: Default::default() });
        world.run(10);
        assert_eq!(world.ledger.counts().succeeded, 1, "after {seconds} s");
    }
    let (mut world, edited) = in_a_run("hog");
    world.run(5);
    world.accept(&edited);
    world.request(Request::Stop { job: "nightly".parse().unwrap() });
    world.run(10);
    assert!(world.job("nightly").is_idle() && world.ledger.counts().succeeded == 0);
}

#[test]
fn a_new_version_does_not_start_a_run_again_that_a_stop_has_ended() {
    let (mut world, edited) = in_a_run("hog");
    world.run(5);
    world.request(Request::Stop { job: "nightly".parse().unwrap() });
    world.accept(&edited);
    world.accept(&format!("{edited}; retries = 2"));
    world.run(10);
    assert!(world.job("nightly").is_idle() && world.ledger.counts().succeeded == 0);
}

#[test]
fn a_service_that_a_user_has_changed_does_not_wait_behind_those_whose_timers_ran_out() {
    let mut world = World::new(60, 32.0);
    let file = |number: u32, replicas: u32| {
        format!("s{number} idle; replicas = {replicas}; cpu = 0.1; memory = '16MiB'")
    };
    (0..200).for_each(|number| drop(world.accept(&file(number, 60))));
    world.run(4);
    for number in [20, 70, 120, 170] {
        world.accept(&file(number, 59));
        let mut steps = 0;
        world.run_checking(3, |world| {
            steps += u32::from(world.job(&format!("s{number}")).live.len() == 60);
        });
        assert!(steps <= 2, "s{number} waited for {steps} steps");
    }
}

//! An outcome is that of the work that was named, and is good only on evidence.

use tailbound_ledger::{JobState, Outcome, Rollout};
use tailbound_planner::{
    Awaited::{self, *},
    Fate::{self, *},
    Request,
};

use crate::{
    pipelines::{run, world},
    turns::{TOLD, serving, tell},
    world::{IDLE, Program, World, submit},
};

fn fate(world: &World, job: &str, awaited: Awaited) -> Fate {
    world.survey().outcome(world.job(job), awaited, "its progress")
}

#[track_caller]
fn assert_fate(fate: Fate, kind: fn(String) -> Fate, words: &str) {
    let (Going(text) | Done(text) | Failed(text) | Unknown(text)) = &fate;
    assert!(text.contains(words) && fate == kind(text.clone()), "{fate:?}");
}

fn stay_undecided(world: &mut World, awaited: Awaited, seconds: u32) {
    world.run_checking(seconds, |world| assert_fate(fate(world, "web", awaited), Going, ""));
}

fn stop(world: &mut World, job: &str) {
    world.request(Request::Stop { job: job.parse().unwrap() });
}

#[test]
fn a_run_keeps_its_outcome_whatever_follows_it() {
    let mut world = world();
    world.accept("a bad; tasks = 1");
    let days = ["bad", "ok", "ok; after = ['a']", "ok; env.DAY = 4", "bad"].map(|day| {
        run(&mut world, &format!("b {day}; tasks = 1"), &[]);
        let awaited = Awaited::latest(world.job("b"));
        world.run(5);
        awaited
    });
    let [bad, good, skipped, ..] = days.map(|day| fate(&world, "b", day));
    assert_fate(bad, Failed, "0 of 1 succeeded, 1 failed (task 0: exit code 1)");
    assert_fate(good, Done, "1 of 1 succeeded");
    assert_fate(skipped, Failed, "b was skipped, since run 1 of a failed");
}

#[test]
fn runs_that_overlap_share_an_outcome_once_all_have_ended() {
    let mut world = world();
    run(&mut world, "a ok; tasks = 1", &[]);
    let first = Awaited::latest(world.job("a"));
    run(&mut world, "a slow; tasks = 1", &[]);
    world.run(5);
    assert_fate(fate(&world, "a", first), Going, "");
    stop(&mut world, "a");
    world.run(5);
    run(&mut world, "a ok; tasks = 1", &[]);
    world.run(5);
    assert_fate(fate(&world, "a", first), Failed, "a was stopped");
    assert_fate(fate(&world, "a", Run(2)), Failed, "a was stopped");
    assert_fate(fate(&world, "a", Run(1)), Done, "1 of 1");
    assert_fate(fate(&world, "a", Overlapping(3)), Done, "1 of 1");
}

#[test]
fn a_scheduled_job_fails_if_one_of_its_overlapping_runs_is_skipped() {
    let mut world = world();
    let file = "b ok; tasks = 1; after = ['a']; schedule = '0 0 29 2 *'";
    world.accept(file);
    assert_fate(fate(&world, "b", Awaited::latest(world.job("b"))), Done, "its next run");
    for (day, program) in [(1, "bad"), (2, "ok")] {
        run(&mut world, &format!("a {program}; tasks = 1"), &[]);
        run(&mut world, file, &[("a", day)]);
    }
    world.run(10);
    assert_fate(fate(&world, "b", Awaited::latest(world.job("b"))), Failed, "run 1 was skipped");
}

#[test]
fn a_run_that_is_no_longer_listed_is_not_taken_for_a_success() {
    for (first, kind) in [("bad", Failed as fn(_) -> _), ("ok", Done)] {
        let mut world = world();
        run(&mut world, "a slow; tasks = 1", &[]);
        for program in [first].into_iter().chain(["ok"; 120]) {
            run(&mut world, &format!("a {program}; tasks = 1"), &[]);
            world.run(2);
        }
        world.programs.insert("slow", Program { exit: Some(true), ..IDLE });
        world.run(2);
        let all = Awaited::latest(world.job("a"));
        assert_fate(fate(&world, "a", all), kind, "has finished");
        assert_fate(fate(&world, "a", Run(2)), Unknown, "too often");
        run(&mut world, "a ok; tasks = 1", &[]);
        world.run(2);
        assert_fate(fate(&world, "a", all), Unknown, "too often");
    }
}

#[test]
fn a_first_version_without_a_check_fails_if_it_dies_seconds_after_each_start() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("told", TOLD);
    world.accept("web told; class = 'reserved'");
    let task = world.tasks("web").remove(0);
    for restarts in 0..2 {
        tell(&mut world, &task, true, restarts);
        stay_undecided(&mut world, Version(1), 8);
    }
    assert_eq!(world.job("web").rollout, Rollout::Complete);
    tell(&mut world, &task, true, 2);
    assert_fate(fate(&world, "web", Version(1)), Failed, "does not stay up");
}

#[test]
fn a_healthy_version_succeeds_and_so_does_a_worker_that_is_restarted_after_each_spell() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("told", TOLD);
    world.accept("checked x; ready.tcp = true");
    world.accept("plain x; replicas = 3");
    world.accept("web told; class = 'reserved'");
    let task = world.tasks("web").remove(0);
    for restarts in 0..3 {
        tell(&mut world, &task, true, restarts);
        world.supervised.lasted = Vec::from_iter((restarts > 0).then_some(task.id));
        world.run(5);
        assert_fate(fate(&world, "checked", Version(1)), Done, "is rolled out");
        world.run(5 * u32::from(restarts < 2));
    }
    assert_fate(fate(&world, "plain", Version(1)), Done, "is rolled out");
    assert_fate(fate(&world, "web", Version(1)), Done, "is rolled out");
}

#[test]
fn a_late_report_of_an_exit_does_not_lengthen_a_life() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("told", TOLD);
    world.accept("web told; class = 'reserved'");
    let task = world.tasks("web").remove(0);
    for restarts in 0..2 {
        tell(&mut world, &task, true, restarts);
        stay_undecided(&mut world, Version(1), 8);
    }
    world.silent.insert("h1".into());
    stay_undecided(&mut world, Version(1), 4);
    world.silent.clear();
    tell(&mut world, &task, true, 2);
    stay_undecided(&mut world, Version(1), 5);
    tell(&mut world, &task, true, 3);
    assert_fate(fate(&world, "web", Version(1)), Failed, "does not stay up");
}

#[test]
fn workers_need_not_all_be_far_into_a_life_at_once() {
    let mut world = World::new(1, 4.0);
    world.programs.insert("told", TOLD);
    world.accept("web told; class = 'reserved'; replicas = 2");
    let tasks = world.tasks("web");
    tasks.iter().for_each(|task| tell(&mut world, task, true, 0));
    world.run(12);
    for task in &tasks {
        tell(&mut world, task, true, 1);
        world.supervised.lasted.push(task.id);
        world.run(1);
        assert_fate(fate(&world, "web", Version(1)), Done, "is rolled out");
    }
    world.report_lost = true;
    world.run(1);
    assert_fate(fate(&world, "web", Version(1)), Going, "");
    world.report_lost = false;
    world.run(1);
    // The digest still speaks of the life before.
    tell(&mut world, &tasks[0], true, 2);
    assert_fate(fate(&world, "web", Version(1)), Failed, "does not stay up");
}

#[test]
fn a_failure_that_undoes_a_version_is_logged_before_a_client_hears_of_it() {
    for others_die in [true, false] {
        let mut world = serving(3, "replicas = 3");
        world.accept("web v2; replicas = 3");
        world.run_until(60, |world| world.job("web").rollout == Rollout::Complete);
        world.run(1);
        world.programs.insert("v2", TOLD);
        let tasks = world.tasks("web");
        tasks.iter().for_each(|task| tell(&mut world, task, true, 1));
        world.run(4);
        for task in &tasks[..if others_die { 3 } else { 1 }] {
            tell(&mut world, task, false, 2);
            assert_fate(fate(&world, "web", Version(2)), Going, "");
        }
        world.run(10);
        assert_fate(fate(&world, "web", Version(2)), Failed, "was not rolled out");
        assert_eq!(world.job("web").spec().template.command, ["v1"]);
    }
}

#[test]
fn the_silence_of_no_replicas_host_counts_as_life() {
    for host in ["h1", "h2", "h3"] {
        let mut world = World::new(3, 4.0);
        world.accept("web x; class = 'reserved'; replicas = 3");
        stay_undecided(&mut world, Version(1), 4);
        assert_eq!(world.ready("web"), ["h1", "h2", "h3"]);
        world.silent.insert(host.into());
        stay_undecided(&mut world, Version(1), 10);
        world.run(60);
        assert_fate(fate(&world, "web", Version(1)), Done, "is rolled out");
    }
}

#[test]
fn a_version_keeps_its_outcome_when_others_follow() {
    let mut world = serving(2, "ready.tcp = true");
    world.programs.insert("bad", Program { starts: false, ..IDLE });
    for program in ["bad", "told", "v2"] {
        world.accept(&format!("web {program}; ready.tcp = true"));
        world.run(20);
    }
    assert_fate(fate(&world, "web", Version(1)), Done, "version 1 was rolled out");
    assert_fate(fate(&world, "web", Version(2)), Failed, "version 2 was not rolled out");
    assert_fate(fate(&world, "web", Version(3)), Done, "version 3 was rolled out");
    assert_fate(fate(&world, "web", Version(4)), Failed, "has replaced version 4");
    assert_fate(fate(&world, "web", Version(5)), Done, "version 5 is rolled out");
}

#[test]
fn a_version_without_a_check_is_judged_through_a_scale_but_not_once_its_replicas_have_gone() {
    let mut world = World::new(1, 4.0);
    world.accept("web x");
    world.run(5);
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 2 });
    stay_undecided(&mut world, Version(1), 4);
    world.run(10);
    assert_fate(fate(&world, "web", Version(1)), Done, "rolled out");
    world.accept("web y");
    assert_fate(fate(&world, "web", Version(1)), Unknown, "no longer known");
}

#[test]
fn a_stop_is_done_only_when_a_silent_host_has_ended_its_tasks_or_is_forgotten() {
    for (stops_first, returns) in [(true, true), (false, true), (true, false)] {
        let mut world = serving(3, "");
        let host = world.ready("web").remove(0);
        world.silent.insert(host.clone());
        world.run(if stops_first { 1 } else { 60 });
        stop(&mut world, "web");
        world.run_checking(60, |world| assert!(!matches!(fate(world, "web", Stop), Done(_))));
        assert_eq!(world.job("web").state(), JobState::Stopped);
        assert_fate(fate(&world, "web", Stop), Unknown, &format!("may still run on {host}"));
        if returns {
            world.silent.clear();
            world.strays = 1;
            world.run(5);
            stay_undecided(&mut world, Stop, 10);
            world.strays = 0;
        } else {
            world.request(Request::Forget { host: host.parse().unwrap() });
        }
        world.run(1);
        assert_fate(fate(&world, "web", Stop), Done, "web has stopped");
    }
}

#[test]
fn a_stop_does_not_wait_for_the_strays_of_another_job() {
    let mut world = serving(3, "");
    let (host, before) = (world.ready("web").remove(0), world.ledger.version());
    world.silent.insert(host);
    world.run(60);
    stop(&mut world, "web");
    world.silent.clear();
    world.strays = 1;
    world.run(10);
    let now = world.ledger.version();
    for (under, job, kind) in
        [(before, "other", Going as fn(_) -> _), (now, "web", Going), (now, "other", Done)]
    {
        world.supervised.strays = Some((under, [job.parse().unwrap()].into()));
        world.run(2);
        assert_fate(fate(&world, "web", Stop), kind, "");
    }
}

#[test]
fn a_host_that_has_been_silent_for_hours_leaves_a_stop_in_doubt_only_if_it_ran_the_service() {
    let mut world = World::new(3, 4.0);
    world.accept("web x");
    world.run(5);
    let host = world.ready("web").remove(0);
    let other = if host == "h1" { "h2" } else { "h1" };
    world.accept(&format!("other x; require.host = '{other}'"));
    world.silent.insert(host.clone());
    world.run(60);
    world.skip(3 * 3600);
    stop(&mut world, "web");
    stop(&mut world, "other");
    world.run(30);
    assert_fate(fate(&world, "web", Stop), Unknown, &format!("may still run on {host}"));
    assert_fate(fate(&world, "other", Stop), Done, "has stopped");
}

#[test]
fn a_failed_service_that_was_once_a_skipped_batch_job_can_be_applied_again() {
    let mut world = world();
    world.programs.insert("crash", Program { starts: false, ..IDLE });
    for job in ["a bad; tasks = 1", "b ok; tasks = 1; after = ['a']", "b crash"] {
        world.accept(job);
        world.run(10);
    }
    assert_eq!(world.job("b").state(), JobState::Failed);
    let outcome = world.request(submit("b crash"));
    assert!(matches!(&outcome, Outcome::Accepted(it) if it.unchanged), "{outcome:?}");
}

#[test]
fn a_record_keeps_every_run_of_a_backfill_from_cluster_version_2() {
    for (version, kind) in [(1, Failed as fn(_) -> _), (2, Done)] {
        let programs = world().programs;
        let mut world = crate::world::World::at_version(version, 1, 8.0);
        world.programs = programs;
        (0..20).for_each(|_| drop(run(&mut world, "a ok; tasks = 1", &[])));
        world.run(30);
        world.skip(3600);
        assert!(world.ledger.has_only_record("a"));
        run(&mut world, "b ok; tasks = 1; after = ['a']", &[("a", 1)]);
        world.run(5);
        assert_fate(fate(&world, "b", Run(1)), kind, "");
    }
}

#[test]
fn a_stop_remembers_any_task_that_was_given_up_for_as_long_as_its_host_stays_lost() {
    for (shape, came_back) in [("tasks = 1", false), ("replicas = 1", false), ("tasks = 1", true)] {
        let mut world = serving(3, shape);
        let host = world.ready("web").remove(0);
        world.silent.insert(host.clone());
        world.run(60);
        world.accept(&format!("web v2; {shape}"));
        world.run(20);
        if came_back {
            world.silent.clear();
            world.run(5);
            world.silent.insert(host.clone());
            world.run(60);
        }
        world.skip(2 * 3600);
        stop(&mut world, "web");
        world.run(5);
        match came_back {
            true => assert_fate(fate(&world, "web", Stop), Done, "web has stopped"),
            false => assert_fate(fate(&world, "web", Stop), Unknown, &host),
        }
    }
}

#[test]
fn a_versions_outcome_leaves_out_an_overlapping_run_of_another() {
    let mut world = crate::pipelines::world_at(3);
    for program in ["monday", "ok"] {
        run(&mut world, &format!("a {program}; tasks = 1; retries = 0"), &[]);
    }
    world.programs.insert("monday", Program { exit: Some(false), ..IDLE });
    world.run(3);
    let of = |version| fate(&world, "a", Awaited::of_version(world.job("a"), version));
    assert_fate(of(1), Failed, "1 failed");
    assert_fate(of(2), Done, "1 of 1 succeeded");
    assert_fate(fate(&world, "a", Awaited::latest(world.job("a"))), Failed, "1 failed");
}

#[test]
fn a_versions_outcome_leaves_out_an_overlapping_run_with_values_of_its_own() {
    let mut world = world();
    world.accept("a ok; tasks = 1; retries = 0");
    run(&mut world, "a bad; tasks = 1; retries = 0", &[]);
    world.run(3);
    assert_fate(
        fate(&world, "a", Awaited::of_version(world.job("a"), 1)),
        Done,
        "1 of 1 succeeded",
    );
    assert_fate(fate(&world, "a", Awaited::latest(world.job("a"))), Failed, "1 failed");
}

#[test]
fn a_first_version_whose_lives_all_end_in_a_hang_fails_its_wait() {
    let mut world = World::new(1, 4.0);
    world.accept("web x; class = 'reserved'; live = { tcp = true }");
    let task = world.tasks("web").remove(0);
    for hangs in 0..2 {
        world.supervised.crashes.insert(task.id, hangs);
        stay_undecided(&mut world, Version(1), 4);
    }
    world.supervised.crashes.insert(task.id, 2);
    world.run(1);
    assert_fate(fate(&world, "web", Version(1)), Failed, "keeps failing its `live` check");
}

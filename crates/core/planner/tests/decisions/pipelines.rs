//! Numbered runs, and `after`.

use tailbound_ledger::{AccessChange, JobState, Outcome, RunTerms, Setting};
use tailbound_model::{
    RunState::{self, *},
    Secret,
};
use tailbound_planner::Request;

use crate::world::{IDLE, Program, World, submit};

pub fn world() -> World {
    world_at(tailbound_model::cluster_version::LATEST)
}

/// Before cluster version 4, a run with other values made a version.
pub fn world_at(cluster_version: u32) -> World {
    let mut world = World::at_version(cluster_version, 1, 8.0);
    world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
    world.programs.insert("bad", Program { exit: Some(false), ..IDLE });
    world
}

/// As `run --set` does.
pub fn run(world: &mut World, job: &str, after: &[(&str, u32)]) -> Outcome {
    let Request::Submit { spec } = submit(job) else { panic!() };
    let after = after.iter().map(|(job, run)| (job.parse().unwrap(), *run)).collect();
    world.request(Request::Run { spec, terms: RunTerms { alongside: true, after } })
}

fn states(world: &World, job: &str) -> Vec<RunState> {
    world.job(job).runs().iter().map(|run| run.state).collect()
}

#[track_caller]
fn assert_refused(outcome: Outcome, cause: &str) {
    assert!(
        matches!(&outcome, Outcome::Refused(it) if it.to_string().contains(cause)),
        "{outcome:?}"
    );
}

#[test]
fn a_failure_skips_what_follows_and_applying_the_mended_pipeline_resumes_it() {
    let mut world = world();
    let later = ["b ok; tasks = 2; after = ['a']", "c ok; tasks = 1; after = ['b']"];
    later.iter().rev().for_each(|job| drop(world.accept(job)));
    world.run(3);
    assert_eq!((world.job("c").state(), states(&world, "b")), (JobState::Queued, vec![Waiting]));
    assert_refused(
        world.request(submit("a ok; tasks = 1; after = ['c']")),
        "a after c after b after a",
    );

    world.accept("a bad; tasks = 1");
    world.run(3);
    assert_eq!((world.job("c").state(), states(&world, "c")), (JobState::Failed, vec![Skipped]));
    assert!(world.accept(later[0]).unchanged && world.ledger.counts().succeeded == 0);

    world.accept("a ok; tasks = 1");
    later.iter().for_each(|job| assert_eq!(world.accept(job).run, Some(2)));
    world.run(9);
    assert_eq!((world.job("c").state(), world.ledger.counts().succeeded), (JobState::Succeeded, 4));

    world.skip(24 * 3600);
    world.accept("d ok; tasks = 1; after = ['c']");
    assert!(world.ledger.has_only_record("c") && states(&world, "d") == [Running]);
}

#[test]
fn runs_with_other_variables_keep_their_own_fields_and_their_own_predecessors() {
    let mut world = world();
    run(&mut world, "a slow; tasks = 2", &[]);
    run(&mut world, "a bad; tasks = 1; retries = 2", &[]);
    run(&mut world, "a ok; tasks = 3", &[]);
    for day in 1..=3 {
        run(&mut world, &format!("b ok; tasks = 1; after = ['a']; env.DAY = {day}"), &[("a", day)]);
    }
    world.run(12);
    assert_eq!(states(&world, "a"), [Running, Failed, Succeeded]);
    assert_eq!(states(&world, "b"), [Waiting, Skipped, Succeeded]);
    assert_eq!(world.ledger.counts().failed, 3);

    world.register(2, 8.0, 1);
    world.request(Request::Drain { host: "h1".parse().unwrap() });
    world.run(8);
    let moved = world.ledger.assignment(world.host("h2")).tasks;
    let told = moved.values().map(|task| (task.run, task.count, &*task.template.command[0]));
    assert_eq!(Vec::from_iter(told), [(1, 2, "slow"); 2]);

    assert_refused(run(&mut world, "a ok; tasks = 1; memory = '1GiB'", &[]), "memory");
    world.request(Request::Stop { job: "a".parse().unwrap() });
    assert_eq!((states(&world, "a")[0], states(&world, "b")[0]), (Stopped, Skipped));
}

#[test]
fn waiting_runs_are_bounded_and_keep_their_secrets() {
    let mut world = world();
    let key = || "key".parse().unwrap();
    for name in [key(), "other".parse().unwrap()] {
        world.request(Request::Access(AccessChange::SetSecret(name, Secret::new("text"))));
    }
    let job = |secret| format!("b ok; tasks = 1; after = ['a']; secrets.KEY = '{secret}'");
    run(&mut world, &job("key"), &[]);
    (1..100).for_each(|_| drop(run(&mut world, &job("other"), &[])));
    assert_refused(run(&mut world, &job("other"), &[]), "100 unfinished runs");
    assert_refused(
        world.request(Request::Access(AccessChange::RemoveSecret(key()))),
        "uses the secret",
    );
}

#[test]
fn a_run_whose_turn_comes_while_its_teams_queue_is_full_waits_for_room() {
    let mut world = world();
    for team in ["ads", "pay"] {
        world.set_team(team, &[Setting::MaxQueued(Some(20))]);
        for job in [
            "b ok; tasks = 10; schedule = '* * * * *'; after = ['a']",
            "c ok; tasks = 15; after = ['a']",
            "d ok; tasks = 5; after = ['a']",
        ] {
            world.accept(&format!("{job}; team = '{team}'"));
        }
    }
    world.run(70);
    for team in ["ads", "pay"] {
        world.accept(&format!("other slow; tasks = 18; max_running = 1; team = '{team}'"));
        world.accept(&format!("a ok; tasks = 1; team = '{team}'"));
    }
    world.run(10);
    let firsts =
        |world: &World, team| ["b", "c", "d"].map(|it| states(world, &format!("{team}/{it}"))[0]);
    assert_eq!(firsts(&world, "pay"), [Waiting; 3]);
    let why = world.ledger.explain_wait(&world.job("pay/b").runs()[0]);
    assert_eq!(why.unwrap(), "waits for room in the queue");

    for job in ["pay/d", "pay/other"] {
        world.request(Request::Stop { job: job.parse().unwrap() });
    }
    assert_eq!(firsts(&world, "pay"), [Running, Waiting, Stopped]);
    world.run_checking(60, |world| world.ledger.check_team_queue("pay", 0, 0).unwrap());
    assert_eq!(firsts(&world, "pay"), [Succeeded, Succeeded, Stopped]);
    assert_eq!(firsts(&world, "ads"), [Waiting; 3]);
    world.set_team("ads", &[Setting::MaxQueued(None)]);
    assert_eq!(firsts(&world, "ads"), [Running; 3]);
}

#[test]
fn a_scheduled_run_follows_its_predecessors_run_of_the_same_time() {
    let mut world = world();
    world.accept("b ok; tasks = 1; schedule = '* * * * *'; after = ['a']");
    world.accept("a ok; tasks = 1; schedule = '* * * * *'");
    world.run_checking(200, |world| {
        let done = states(world, "a").iter().filter(|it| **it == Succeeded).count();
        assert!(states(world, "b").iter().skip(done).all(|it| *it == Waiting));
    });
    assert_eq!(states(&world, "b")[..3], [Succeeded; 3]);
}

#[test]
fn a_scheduled_pipeline_finishes_its_run_whichever_jobs_get_new_versions_meanwhile() {
    let job = |name, version| {
        let (program, after) = match name {
            'a' => ("slow", ""),
            'b' => ("ok", "'a'"),
            _ => ("ok", "'b'"),
        };
        format!(
            "{name} {program}; tasks = 1; schedule = '@daily'; after = [{after}]; env.V = {version}"
        )
    };
    for changed in ["a", "b", "c", "abc", "cba", "aa"] {
        let mut world = world();
        "abc".chars().for_each(|name| drop(world.accept(&job(name, 0))));
        world.skip(24 * 3600);
        world.run(5);
        assert_eq!(["a", "b", "c"].map(|it| states(&world, it)[0]), [Running, Waiting, Waiting]);
        changed.chars().zip(1..).for_each(|(name, at)| drop(world.accept(&job(name, at))));
        world.run(5);
        assert_eq!(world.ledger.counts().succeeded, 0, "{changed}");
        world.programs.insert("slow", Program { exit: Some(true), ..IDLE });
        world.run(12);
        assert_eq!(["a", "b", "c"].map(|it| world.job(it).succeeded), [1; 3], "{changed}");
    }
}

/// A job of a daily pipeline in which `b` follows `a`.
fn daily(name: &str, program: &str) -> String {
    let after = if name == "b" { "'a'" } else { "" };
    format!("{name} {program}; tasks = 1; retries = 0; schedule = '@daily'; after = [{after}]")
}

fn daily_pipeline(a: &str, b: &str) -> World {
    let mut world = world();
    world.accept(&daily("a", a));
    world.accept(&daily("b", b));
    world
}

fn next_day(world: &mut World) {
    world.skip(24 * 3600);
    world.run(5);
}

fn end(world: &mut World, program: &'static str, succeeds: bool) {
    world.programs.insert(program, Program { exit: Some(succeeds), ..IDLE });
    world.run(8);
}

#[test]
fn a_late_scheduled_run_follows_the_run_of_its_time_and_no_extra_one() {
    for (extra, succeeds, fate) in [("ok", false, Skipped), ("bad", true, Succeeded)] {
        let mut world = daily_pipeline("ok", "busy");
        run(&mut world, &daily("a", "ok"), &[]);
        run(&mut world, &daily("b", "busy"), &[]);
        world.run(5);
        world.accept(&daily("a", "slow"));
        next_day(&mut world);
        run(&mut world, &daily("a", extra), &[]);
        end(&mut world, "busy", true);
        assert_eq!(states(&world, "b"), [Succeeded, Waiting]);
        end(&mut world, "slow", succeeds);
        assert_eq!(states(&world, "b"), [Succeeded, fate]);
    }
}

#[test]
fn an_extra_run_is_skipped_if_a_new_version_stops_the_extra_run_before_it() {
    // A log of cluster version 1 replays by that version's rule.
    for (version, fate) in [(1, Succeeded), (2, Skipped)] {
        let mut world = World::at_version(version, 1, 8.0);
        for job in [daily("a", "slow"), daily("b", "ok")] {
            world.accept(&job);
            run(&mut world, &job, &[]);
        }
        world.run(3);
        world.accept(&daily("a", "ok"));
        end(&mut world, "ok", true);
        assert_eq!(states(&world, "b"), [fate]);
    }
}

#[test]
fn a_scheduled_run_is_skipped_while_its_predecessors_schedule_is_stopped() {
    let mut world = daily_pipeline("ok", "ok");
    next_day(&mut world);
    world.request(Request::Stop { job: "a".parse().unwrap() });
    next_day(&mut world);
    assert_eq!(states(&world, "b"), [Succeeded, Skipped]);
    let reason = world.job("b").runs()[1].reason.clone().unwrap();
    assert_eq!(&*reason, "run 2 of a never began, as that job is stopped");
    world.accept(&daily("a", "ok"));
    assert!(world.accept(&daily("b", "ok")).unchanged);
    next_day(&mut world);
    assert_eq!(states(&world, "b"), [Succeeded, Skipped, Succeeded]);
}

#[test]
fn new_versions_keep_scheduled_runs_tied_though_an_extra_run_came_between() {
    for (changed, extra) in
        ["a", "b", "ab", "ba", "aa"].iter().flat_map(|it| [(it, "ok"), (it, "bad")])
    {
        let mut world = daily_pipeline("slow", "ok");
        next_day(&mut world);
        run(&mut world, &daily("a", extra), &[]);
        world.run(3);
        for (at, name) in changed.char_indices() {
            let job = if name == 'a' { daily("a", "slow") } else { daily("b", "ok") };
            world.accept(&format!("{job}; env.V = {at}"));
        }
        world.run(5);
        assert_eq!(states(&world, "b").pop(), Some(Waiting), "{changed} {extra}");
        end(&mut world, "slow", true);
        assert_eq!(states(&world, "b").pop(), Some(Succeeded), "{changed} {extra}");
    }
}

#[test]
fn applying_a_scheduled_pipeline_resumes_it_once_the_failure_is_mended() {
    for (a, b) in [("bad", "ok"), ("ok", "ok"), ("ok", "ok; env.V = 2")] {
        let mut world = daily_pipeline("bad", "ok");
        world.accept(&daily("alone", "bad"));
        next_day(&mut world);
        assert!([daily("a", "bad"), daily("b", "ok")].iter().all(|it| world.accept(it).unchanged));
        assert_eq!(world.accept(&daily("alone", "ok")).run, None);
        if a == "bad" {
            end(&mut world, "bad", true);
            run(&mut world, &daily("a", a), &[]);
        }
        for _ in 0..2 {
            world.accept(&daily("a", a));
            world.accept(&daily("b", b));
            world.run(6);
            assert_eq!(states(&world, "a"), [Failed, Succeeded]);
            assert_eq!(states(&world, "b"), [Skipped, Succeeded]);
        }
    }
}

#[test]
fn a_rollback_returns_to_the_last_sound_version_among_runs_that_overlapped() {
    let mut world = world_at(3);
    for program in ["slow", "ok", "bad", "bad; env.V = 2"] {
        run(&mut world, &format!("a {program}; tasks = 1; retries = 0"), &[]);
    }
    end(&mut world, "slow", true);
    world.raise(4);
    world.request(Request::Rollback { job: "a".parse().unwrap(), to: None });
    assert_eq!(world.job("a").spec().template.command, ["ok"]);
    world.run(3);
    assert_eq!(world.job("a").state(), JobState::Succeeded);
}

#[test]
fn the_failure_of_an_overlapping_run_outlasts_the_list_of_runs() {
    let mut world = world_at(3);
    let file = |program| format!("a {program}; tasks = 1; retries = 0");
    for program in ["ok", "slow", "ok; env.V = 2"] {
        run(&mut world, &file(program), &[]);
    }
    end(&mut world, "slow", false);
    for _ in 0..130 {
        run(&mut world, &file("ok; env.V = 2"), &[]);
        world.run(2);
    }
    assert!(world.job("a").runs().iter().all(|run| run.version != 2));
    world.request(Request::Rollback { job: "a".parse().unwrap(), to: None });
    assert_eq!(world.job("a").spec().template.command, ["ok"]);
}

#[test]
fn a_cycle_through_a_job_that_has_only_a_record_is_refused() {
    let mut world = world();
    world.accept("a ok; tasks = 1");
    world.accept("b ok; tasks = 1; after = ['a']");
    world.run(6);
    next_day(&mut world);
    assert!(world.ledger.has_only_record("b"));
    assert_refused(world.request(submit("a ok; tasks = 1; after = ['b']")), "a after b after a");
    world.accept("b ok; tasks = 1");
    world.accept("a ok; tasks = 1; after = ['b']");
}

#[test]
fn putting_a_schedule_back_after_a_failed_backfill_runs_nothing() {
    let mut world = daily_pipeline("ok", "ok");
    next_day(&mut world);
    run(&mut world, &daily("a", "bad"), &[]);
    run(&mut world, &daily("b", "ok; env.DAY = 1"), &[("a", 2)]);
    world.run(6);
    assert_eq!(states(&world, "b"), [Succeeded, Skipped]);
    assert_eq!(["a", "b"].map(|job| world.accept(&daily(job, "ok")).run), [None, None]);
}

#[test]
fn an_extra_run_does_not_take_the_place_of_a_repeat_that_is_owed() {
    for (mended, extra, fate) in [("bad", "ok", Skipped), ("ok", "bad", Succeeded)] {
        let mut world = daily_pipeline("slow", "ok");
        next_day(&mut world);
        world.lingering = true;
        world.accept(&daily("a", mended));
        let outcome = run(&mut world, &daily("a", extra), &[]);
        assert!(matches!(&outcome, Outcome::Accepted(it) if it.run == Some(3)), "{outcome:?}");
        world.run(8);
        assert_eq!((states(&world, "a")[1], states(&world, "b")), (Waiting, vec![Waiting]));
        world.lingering = false;
        world.run(8);
        assert_eq!(states(&world, "b"), [fate]);
    }
}

#[test]
fn a_repeat_that_waits_for_the_old_tasks_outlives_a_new_version_and_not_a_stop() {
    for (request, fate) in [
        (submit(&daily("a", "ok")), Succeeded),
        (Request::Stop { job: "a".parse().unwrap() }, Skipped),
    ] {
        let mut world = daily_pipeline("slow", "ok");
        next_day(&mut world);
        world.lingering = true;
        world.accept(&daily("a", "bad"));
        run(&mut world, &daily("a", "bad"), &[]);
        assert_eq!(states(&world, "a"), [Stopped, Waiting, Running]);
        world.request(request);
        world.lingering = false;
        world.run(8);
        assert_eq!((states(&world, "b"), world.job("a").is_idle()), (vec![fate], true));
    }
}

#[test]
fn a_mended_pipeline_resumes_after_retries_failed_backfills_and_mends_that_did_not_help() {
    let detours: [fn(&mut World); 4] = [
        |world| drop(run(world, &daily("a", "bad"), &[])),
        |world| drop([daily("a", "bad"), daily("b", "ok")].map(|it| run(world, &it, &[]))),
        |world| drop(["a", "b"].map(|it| run(world, &daily(it, "bad; env.DAY = 1"), &[]))),
        |world| drop(["a", "b"].map(|it| world.accept(&daily(it, "bad; env.V = 2")))),
    ];
    for (case, detour) in detours.iter().enumerate() {
        let mut world = daily_pipeline("bad", "ok");
        next_day(&mut world);
        detour(&mut world);
        world.run(6);
        for version in 0..2 {
            drop(["a", "b"].map(|it| world.accept(&daily(it, &format!("ok; env.V = {version}")))));
            world.run(6);
            assert_eq!(states(&world, "b").pop(), Some(Succeeded), "{case}");
            assert_eq!(world.ledger.counts().succeeded, 2, "{case}");
        }
    }
}

#[test]
fn a_scheduled_pipeline_that_was_run_by_hand_resumes_too() {
    let mut world = daily_pipeline("bad", "ok");
    drop([daily("a", "bad"), daily("b", "ok")].map(|it| run(&mut world, &it, &[])));
    world.run(6);
    assert_eq!(["a", "b"].map(|job| world.accept(&daily(job, "ok")).run), [Some(2); 2]);
}

#[test]
fn a_skipped_run_is_not_resumed_on_a_backfill_of_its_predecessor() {
    let mut world = daily_pipeline("bad", "ok");
    next_day(&mut world);
    run(&mut world, &daily("a", "ok; env.DAY = 1"), &[]);
    world.run(6);
    drop([daily("a", "bad"), daily("b", "ok")].map(|it| world.accept(&it)));
    assert_eq!((states(&world, "a").len(), states(&world, "b")), (2, vec![Skipped]));
    assert_eq!(["a", "b"].map(|job| world.accept(&daily(job, "ok")).run), [Some(3), Some(2)]);
}

#[test]
fn failed_versions_do_not_push_out_the_sound_one() {
    let mut world = world();
    for (version, program) in (0..25).zip(["ok"].into_iter().chain(std::iter::repeat("bad"))) {
        world.accept(&format!("a {program}; tasks = 1; retries = 0; env.V = {version}"));
        world.run(3);
    }
    assert_eq!(world.job("a").good.len(), 11);
    world.request(Request::Rollback { job: "a".parse().unwrap(), to: None });
    assert_eq!(world.job("a").spec().template.command, ["ok"]);
}

#[test]
fn reverting_a_change_that_failed_in_a_run_by_hand_resumes_the_pipeline() {
    for alongside in [false, true] {
        let mut world = daily_pipeline("ok", "ok");
        next_day(&mut world);
        for file in [daily("a", "bad"), daily("b", "ok")] {
            world.accept(&file);
            let Request::Submit { spec } = submit(&file) else { panic!() };
            let terms = RunTerms { alongside, ..Default::default() };
            world.request(Request::Run { spec, terms });
        }
        world.run(6);
        assert_eq!(states(&world, "b"), [Succeeded, Skipped]);
        assert_eq!(["a", "b"].map(|job| world.accept(&daily(job, "ok")).run), [Some(3); 2]);
    }
}

/// `c` follows `a` only by way of two stages that no later file changes.
fn chain_of_four(cluster_version: u32) -> World {
    let mut world = World::at_version(cluster_version, 1, 8.0);
    for job in [
        "a ok; tasks = 1",
        "b1 ok; tasks = 1; after = ['a']",
        "b2 ok; tasks = 1; after = ['b1']",
        "c ok; tasks = 1; after = ['b2']",
    ] {
        world.accept(job);
    }
    end(&mut world, "ok", true);
    assert_eq!(states(&world, "c"), [Succeeded]);
    world
}

const NEXT_C: &str = "c ok; tasks = 1; after = ['b2']; env.DAY = 2";

#[test]
fn a_stage_waits_for_a_changed_one_beyond_those_that_do_not_run_again() {
    for (pause, succeeds) in [(1, true), (1, false), (3600, true), (3600, false)] {
        let mut world = chain_of_four(3);
        world.skip(pause);
        world.accept("a slow; tasks = 1; retries = 0");
        world.accept(NEXT_C);
        world.run(5);
        assert_eq!(
            world.ledger.explain_wait(&world.job("c").runs()[1]).unwrap(),
            "waits for run 2 of a"
        );
        end(&mut world, "slow", succeeds);
        assert_eq!(states(&world, "c")[1], if succeeds { Succeeded } else { Skipped });
        assert!(world.accept(NEXT_C).unchanged);

        world.accept("a ok; tasks = 1");
        assert_eq!(world.accept(NEXT_C).run, (!succeeds).then_some(3));
        world.run(8);
        assert_eq!(states(&world, "c").pop(), Some(Succeeded));
    }
}

#[test]
fn a_service_waits_for_a_migration_beyond_a_service_that_is_unchanged() {
    let mut world = world();
    for job in
        ["migrate ok; tasks = 1", "api v1; after = ['migrate']", "worker v1; after = ['api']"]
    {
        world.accept(job);
    }
    world.run(30);
    world.accept("migrate slow; tasks = 1");
    world.accept("worker v2; after = ['api']");
    world.run(10);
    assert_eq!(world.job("worker").current.version, 1);
    end(&mut world, "slow", true);
    assert_eq!(world.job("worker").current.version, 2);
}

#[test]
fn a_stage_does_not_wait_for_an_earlier_one_that_is_stopped_or_beyond_a_run_that_it_names() {
    let mut stopped = chain_of_four(3);
    stopped.accept("a slow; tasks = 1");
    stopped.request(Request::Stop { job: "a".parse().unwrap() });
    stopped.accept(NEXT_C);

    let mut tied = chain_of_four(3);
    tied.accept("a slow; tasks = 1");
    run(&mut tied, NEXT_C, &[("b2", 1)]);

    let mut forgotten = chain_of_four(3);
    for _ in 0..2 {
        forgotten.skip(4 * 24 * 3600);
        forgotten.accept("b1 ok; tasks = 1; after = ['a']");
        forgotten.accept("b2 ok; tasks = 1; after = ['b1']");
        forgotten.accept("c ok; tasks = 1; after = ['b2']");
    }
    assert!(!forgotten.ledger.has_only_record("a") && forgotten.ledger.job_named("a").is_none());
    forgotten.accept(NEXT_C);

    // A log of cluster version 2 replays by that version's rule.
    let mut mixed = chain_of_four(2);
    mixed.accept("a slow; tasks = 1");
    mixed.accept(NEXT_C);

    for (case, mut world) in [stopped, tied, forgotten, mixed].into_iter().enumerate() {
        world.run(5);
        assert_eq!(states(&world, "c"), [Succeeded; 2], "{case}");
    }
}

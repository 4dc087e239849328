//! A rollback goes to the last good version of another program, whatever came between.

use tailbound_ledger::{AccessChange, Change, Command, Outcome, Rollout, RolloutChange};
use tailbound_model::Secret;
use tailbound_planner::{Awaited, Request};

use crate::{
    turns::{TOLD, programs, serving, tell},
    world::{IDLE, Program, World, submit},
};

fn roll_back_to(world: &mut World, to: Option<u32>) -> Result<(), String> {
    let outcome = world.request(Request::Rollback { job: "web".parse().unwrap(), to });
    world.run(20);
    match outcome {
        Outcome::Accepted(_) => Ok(()),
        Outcome::Refused(refusal) => Err(refusal.to_string()),
        other => panic!("{other:?}"),
    }
}

fn roll_back(world: &mut World) -> bool {
    roll_back_to(world, None).is_ok()
}

fn runs(world: &World) -> String {
    let mut programs = programs(world);
    programs.dedup();
    programs.join(" ")
}

#[test]
fn any_mix_of_scales_restarts_and_failed_versions_is_passed_over() {
    let job = || "web".parse().unwrap();
    let steps = [
        Request::Scale { job: job(), replicas: 3 },
        Request::Restart { job: job() },
        submit("web v2; promise; replicas = 2"),
        submit("web broken; promise"),
    ];
    const BROKEN: usize = 3;
    let is_file = |step: usize| matches!(steps[step], Request::Submit { .. });
    for (first, second) in (0..4).flat_map(|it| (0..4).map(move |next| (it, next))) {
        // At once, while the program is still watched, and afterwards.
        for pause in [0, 20, 70] {
            let mut world = serving(4, "promise");
            world.programs.insert("broken", Program { starts: false, ..IDLE });
            world.accept("web v2; promise");
            world.run(15);
            for step in [first, second] {
                world.request(steps[step].clone());
                world.run(pause);
            }
            // A file that has yet to roll out or fail is itself what the rollback undoes.
            if pause == 0 && (is_file(second) || first == BROKEN) {
                assert!(roll_back(&mut world));
                assert_eq!((&*runs(&world), world.job("web").rollout), ("v2", Rollout::Complete));
            }
            // Right after an automatic rollback, going further takes the version's number.
            let to = (pause > 0 && second == BROKEN).then_some(1);
            assert_eq!(world.job("web").undone_failure().is_some(), to.is_some());
            let count = world.job("web").current.replicas;
            assert_eq!(roll_back_to(&mut world, to), Ok(()));
            assert_eq!(programs(&world), vec!["v1"; count as usize]);
            assert_eq!((&*runs(&world), world.job("web").rollout), ("v1", Rollout::Complete));
            assert!(!roll_back(&mut world));
        }
    }
}

#[test]
fn a_job_with_one_program_has_nothing_to_return_to() {
    let job = || "web".parse().unwrap();
    for step in [Request::Scale { job: job(), replicas: 3 }, Request::Restart { job: job() }] {
        let mut world = serving(2, "replicas = 1");
        world.request(step);
        world.run(10);
        assert!(!roll_back(&mut world));
    }
}

#[test]
fn repeated_rollbacks_go_further_back_and_never_to_a_program_that_was_rolled_back() {
    let mut world = serving(2, "replicas = 1");
    for program in ["v3", "v2", "v4", "v3"] {
        world.accept(&format!("web {program}"));
        world.run(10);
    }
    for program in ["v4", "v2", "v1"] {
        assert!(roll_back(&mut world));
        assert_eq!(runs(&world), program);
    }
    assert!(!roll_back(&mut world));
}

#[test]
fn a_rollback_leaves_the_count_alone_if_it_fits() {
    for (scale, memory, count) in [(None, 1, 1), (Some(3), 1, 3), (Some(5), 3, 2)] {
        let mut world =
            serving(2, &format!("class = 'reserved'; replicas = 2; memory = '{memory}GiB'"));
        world.accept("web v2; class = 'reserved'; memory = '1GiB'");
        world.run(30);
        if let Some(replicas) = scale {
            world.request(Request::Scale { job: "web".parse().unwrap(), replicas });
            world.run(10);
        }
        assert!(roll_back(&mut world));
        assert_eq!(programs(&world), vec!["v1"; count]);
    }
}

#[test]
fn a_rollback_right_after_an_automatic_one_is_refused_and_names_the_way_further_back() {
    let mut world = serving(2, "replicas = 1");
    world.programs.insert("broken", Program { starts: false, ..IDLE });
    for program in ["v2", "broken"] {
        world.accept(&format!("web {program}"));
        world.run(80);
    }
    let refusal = roll_back_to(&mut world, None).unwrap_err();
    assert!(refusal.contains("version 3 failed, and version 4 runs the program of version 2"));
    assert!(refusal.contains("rollback web --to 1"), "{refusal}");
    for running in [2, 4] {
        assert_eq!(roll_back_to(&mut world, Some(running)), Ok(()));
        assert_eq!((&*runs(&world), world.job("web").current.version), ("v2", 4));
    }
    assert!(roll_back_to(&mut world, Some(3)).unwrap_err().ends_with(": 1, 2, 4"));
    assert_eq!(roll_back_to(&mut world, Some(1)), Ok(()));
    assert_eq!(runs(&world), "v1");
}

#[test]
fn a_rollback_to_a_version_forgets_those_that_it_passes_over() {
    let mut world = serving(2, "replicas = 1");
    for program in ["v2", "v3", "v4"] {
        world.accept(&format!("web {program}"));
        world.run(10);
    }
    for (to, program) in [(Some(2), "v2"), (None, "v1")] {
        assert_eq!(roll_back_to(&mut world, to), Ok(()));
        assert_eq!(runs(&world), program);
    }
    assert!(!roll_back(&mut world));
}

#[test]
fn a_secret_is_kept_for_the_next_rollback_alone_and_its_deletion_forgets_the_versions_up_to_it() {
    let (mut world, key) = (serving(2, "replicas = 1"), || "key".parse().unwrap());
    world.request(Request::Access(AccessChange::SetSecret(key(), Secret::new("text"))));
    for (program, is_deleted) in
        [("v2; secrets = { KEY = 'key' }", false), ("v3", false), ("v4", true)]
    {
        world.accept(&format!("web {program}"));
        world.run(10);
        let outcome = world.request(Request::Access(AccessChange::RemoveSecret(key())));
        assert_eq!(matches!(outcome, Outcome::Accepted(_)), is_deleted, "{program}");
    }
    assert!(roll_back(&mut world));
    assert!(!roll_back(&mut world));
    assert_eq!(runs(&world), "v3");
}

#[test]
fn a_rollback_that_comes_just_before_the_automatic_one_does_the_same() {
    let mut world = serving(2, "replicas = 1");
    world.accept("web v2");
    world.run(80);
    world.request(Request::Restart { job: "web".parse().unwrap() });
    let (job, version) = (world.job("web").id, world.job("web").current.version);
    let failure = Some("it keeps exiting".into());
    world.commit(Change::Rollout(RolloutChange::Settle { job, version, failure }));
    assert!(roll_back(&mut world));
    assert_eq!(runs(&world), "v2");
}

#[test]
fn a_scale_does_not_free_the_secrets_that_a_rollback_needs() {
    let mut world = serving(2, "replicas = 1");
    let mut access =
        |change| matches!(world.request(Request::Access(change)), Outcome::Accepted(_));
    let set = |name: &str, kib: usize| {
        AccessChange::SetSecret(name.parse().unwrap(), Secret::new("x".repeat(kib << 10)))
    };
    assert!(access(set("a", 1)) && access(set("b", 200)));
    world.accept("web v1; secrets = { A = 'a', B = 'b' }");
    world.run(10);
    world.accept("web v2");
    world.run(8);
    world.request(Request::Scale { job: "web".parse().unwrap(), replicas: 2 });
    world.run(8);
    for change in [AccessChange::RemoveSecret("a".parse().unwrap()), set("a", 60)] {
        assert!(matches!(world.request(Request::Access(change)), Outcome::Refused(_)));
    }
    world.programs.insert("v2", Program { starts: false, ..IDLE });
    world.run(50);
    assert_eq!(runs(&world), "v1");
}

#[test]
fn a_batch_version_whose_runs_failed_is_passed_over() {
    // Cluster version 1 keeps no verdict. Where there is one, it outlasts the list of runs.
    for (cluster_version, last_runs) in [(2, 1), (2, 120), (1, 1)] {
        let mut world = crate::world::World::at_version(cluster_version, 1, 8.0);
        let file = |code| format!("web {code}; tasks = 1; schedule = '0 0 29 2 *'");
        let ends = [vec![true, false], vec![false], vec![false; last_runs]];
        for (code, ends) in ["good", "wrong", "worse"].into_iter().zip(ends) {
            world.request(submit(&file(code)));
            for succeeds in ends {
                world.programs.insert(code, Program { exit: Some(succeeds), ..IDLE });
                crate::pipelines::run(&mut world, &file(code), &[]);
                world.run(2);
            }
        }
        assert!(roll_back(&mut world));
        assert_eq!(world.job("web").spec().template.command[0], "good");
        assert!(!roll_back(&mut world));
    }
}

#[test]
fn a_batch_version_that_failed_or_was_being_retried_comes_back_only_by_its_number() {
    for (second, to, expected) in [
        ("bad; retries = 0", None, "ok"),
        ("bad; retries = 0", Some(2), "bad"),
        ("bad; retries = 10", None, "ok"),
        ("bad; retries = 10", Some(2), "bad"),
        ("slow", None, "slow"),
    ] {
        let mut world = crate::pipelines::world();
        for program in ["ok", second, "third"] {
            world.accept(&format!("web {program}; tasks = 1"));
            world.run(1);
        }
        assert_eq!(world.job("web").runs()[1].failed > 0, second.ends_with("= 0"));
        assert_eq!(world.job("web").failure_of(2), None);
        roll_back_to(&mut world, to).unwrap();
        assert_eq!(world.job("web").spec().template.command[0], expected, "{second}");
    }
}

#[test]
fn a_version_that_an_early_release_may_have_rolled_back_comes_back_only_by_its_number() {
    for has_history in [true, false] {
        let mut world = serving(2, "");
        // Such a release's rollback left the same state as this does.
        for program in ["web v2", "web v1"] {
            world.accept(program);
            world.run(20);
        }
        let kept = |kind, field| has_history || (kind, field) != ("Job", "notes");
        let stored = tailbound_codec::encode_filtered(&world.ledger, &kept);
        world.ledger = tailbound_codec::decode(&stored).unwrap();
        if !has_history {
            assert!(roll_back_to(&mut world, None).unwrap_err().contains("--to 2"));
        }
        roll_back_to(&mut world, (!has_history).then_some(2)).unwrap();
        assert_eq!(runs(&world), "v2");
    }
}

fn scale(replicas: u32) -> Request {
    Request::Scale { job: "web".parse().unwrap(), replicas }
}

/// Long after `v2` was deployed on two replicas, `request` has added a third that keeps exiting.
fn after_a_failed_addition(request: Request) -> World {
    let mut world = serving(2, "replicas = 2");
    world.accept("web v2; replicas = 2");
    world.run(80);
    world.programs.insert("v2", TOLD);
    world.request(request);
    world.run(4);
    let added = world.tasks("web").pop().unwrap();
    tell(&mut world, &added, false, 2);
    world.run(3);
    assert_eq!(world.job("web").rollout, Rollout::Failed);
    world.programs.insert("v2", IDLE);
    world
}

#[test]
fn a_rollback_after_a_failed_file_that_only_added_replicas_undoes_that_file_alone() {
    let mut world = after_a_failed_addition(submit("web v2; replicas = 3"));
    assert!(roll_back(&mut world));
    assert_eq!(programs(&world), ["v2"; 2]);
    assert!(roll_back_to(&mut world, None).unwrap_err().contains("--to 1"));

    let mut world = after_a_failed_addition(scale(3));
    assert!(roll_back(&mut world));
    assert_eq!(programs(&world), ["v1"; 3]);
}

#[test]
fn a_clients_rollback_of_a_failed_version_is_the_latest_work() {
    let mut world = after_a_failed_addition(submit("web v2; replicas = 3"));
    let command = world.plan(&Request::Rollback { job: "web".parse().unwrap(), to: None });
    world.commit(Command { by: Some("ann".into()), ..command });
    world.run(20);
    assert_eq!(Awaited::latest(world.job("web")), Awaited::Version(4));
    assert!(world.job("web").undone_failure().is_none());
    assert!(roll_back_to(&mut world, None).unwrap_err().contains("--to 1"));
}

#[test]
fn an_automatic_rollback_that_has_failed_still_counts_as_the_deploys_undoing() {
    for recovers in [false, true] {
        let mut world = serving(2, "class = 'reserved'");
        world.accept("web v2; class = 'reserved'");
        world.run(80);
        let broken = Program { starts: false, ..IDLE };
        world.programs.extend([("v2", broken), ("v3", broken)]);
        world.accept("web v3; class = 'reserved'");
        world.run_until(200, |world| world.job("web").failure_of(4).is_some());
        if recovers {
            world.programs.insert("v2", IDLE);
            world.run_until(100, |world| world.job("web").rollout == Rollout::Complete);
        }
        let failed = if recovers { 3 } else { 4 };
        assert_eq!(Awaited::latest(world.job("web")), Awaited::Version(failed));
        let refusal = roll_back_to(&mut world, None).unwrap_err();
        assert!(refusal.contains("version 3 failed") && refusal.contains("--to 1"), "{refusal}");
        assert_eq!(refusal.contains("has failed too"), !recovers);
        assert_eq!(roll_back_to(&mut world, Some(1)), Ok(()));
        assert_eq!(runs(&world), "v1");
    }
}

#[test]
fn a_scale_or_a_file_that_mends_a_failed_version_is_the_latest_work() {
    for mending in [scale(2), submit("web v2; replicas = 2")] {
        let mut world = after_a_failed_addition(scale(3));
        world.request(mending);
        world.run(10);
        assert!(matches!(Awaited::latest(world.job("web")), Awaited::Version(4)));
    }
}

#[test]
fn files_that_keep_the_replicas_do_not_end_the_watch_of_a_new_program() {
    let key = || "key".parse().unwrap();
    let changes = ["cpu = 0.3", "spread = 'zone'", "require = { zone = 'a' }"];
    for files in changes.chunks(1).chain([&changes[..2]]) {
        for crashes in [true, false] {
            let mut world = serving(1, "replicas = 2");
            world.request(Request::Access(AccessChange::SetSecret(key(), Secret::new("text"))));
            world.accept("web v1; replicas = 2; secrets = { KEY = 'key' }");
            world.run(80);
            for fields in [""].iter().chain(files) {
                world.accept(&format!("web v2; replicas = 2; {fields}"));
                world.run(8);
            }
            if !crashes {
                world.skip(3600);
            }
            let deletion = world.request(Request::Access(AccessChange::RemoveSecret(key())));
            if crashes {
                world.programs.insert("v2", Program { starts: false, ..IDLE });
            }
            world.run(45);
            assert_eq!(programs(&world), [if crashes { "v1" } else { "v2" }; 2], "{files:?}");
            let mut good = world.job("web").good.iter();
            assert_eq!(good.all(|it| it.spec.template.command == ["v1"]), crashes);
            assert_eq!(matches!(deletion, Outcome::Refused(_)), crashes);
        }
    }
}

#[test]
fn an_automatic_rollback_does_not_depend_on_a_replica_that_failed_its_scale() {
    for (class, restarts) in [("class = 'reserved'", 3), ("class = 'reserved'", 0), ("cpu = 1", 3)]
    {
        let mut world = serving(1, &format!("{class}; replicas = 3"));
        world.accept(&format!("web v2; {class}; replicas = 3"));
        let is_complete = |world: &World| world.job("web").rollout == Rollout::Complete;
        world.run_until(120, is_complete);
        assert!(matches!(world.request(scale(4)), Outcome::Accepted(_)));
        world.programs.extend([("v1", TOLD), ("v2", Program { starts: false, ..IDLE })]);
        // No program can start in the fourth place.
        for _ in 0..150 {
            for (task, program) in world.tasks("web").iter().zip(programs(&world)) {
                if program == "v1" && !task.is_stopping() {
                    tell(
                        &mut world,
                        task,
                        task.index < 3,
                        if task.index < 3 { 0 } else { restarts },
                    );
                }
            }
            world.run(1);
        }
        assert_eq!(programs(&world), ["v1"; 4], "{class}, {restarts}");
        assert!(is_complete(&world));
        assert_eq!(world.ready("web").len(), 3);
        assert!(!roll_back(&mut world));
    }
}

#[test]
fn a_file_that_traded_its_count_for_size_or_rate_is_undone_whole() {
    let promise = |rate| format!("promise = 'p99 under 25 ms at {rate} rps'");
    for (file, count) in [(promise(300), 1), (promise(100), 3), (promise(300) + "; cpu = 3", 3)] {
        let mut world = serving(4, &format!("{}; replicas = 3", promise(300)));
        world.programs.insert("broken", Program { starts: false, ..IDLE });
        world.accept(&format!("web broken; {file}"));
        world.run(30);
        assert_eq!(programs(&world), vec!["v1"; count], "{file}");
    }
}

#[test]
fn a_rollback_while_a_file_that_only_adds_replicas_is_unfinished_undoes_that_file() {
    let mut world = serving(2, "replicas = 2");
    world.accept("web v2; replicas = 2");
    world.run(80);
    world.programs.insert("v2", TOLD);
    world.accept("web v2; replicas = 3");
    world.run(20);
    assert!(roll_back(&mut world));
    assert_eq!(programs(&world), ["v2"; 2]);
}

#[test]
fn a_restart_just_before_an_automatic_rollback_does_what_it_would_just_after() {
    let kinds =
        ["cpu = 1", "class = 'reserved'", "promise", "promise; canary = {}", "volumes = ['data']"];
    for (fields, state) in
        kinds.iter().flat_map(|it| [(it, Rollout::Failed), (it, Rollout::RollingBack)])
    {
        let mut world = serving(4, &format!("replicas = 2; {fields}"));
        world.programs.insert("broken", Program { starts: false, ..IDLE });
        world.accept(&format!("web broken; replicas = 2; {fields}"));
        world.run_until(60, |world| world.job("web").rollout == state);
        let before = world.tasks("web");
        let restart = world.request(Request::Restart { job: "web".parse().unwrap() });
        assert!(matches!(&restart, Outcome::Accepted(it) if it.version == 4), "{restart:?}");
        assert_eq!(world.job("web").spec().template.command, ["v1"]);
        world.run(60);
        assert_eq!(programs(&world), ["v1"; 2], "{fields}, {state:?}");
        assert_eq!(world.job("web").rollout, Rollout::Complete);
        assert!(world.tasks("web").iter().all(|task| before.iter().all(|it| it.id != task.id)));
        assert!(world.job("web").failure_of(2).is_some());
    }
}

#[test]
fn a_scale_just_before_an_automatic_rollback_does_not_deploy_the_failed_program() {
    let mut world = serving(2, "replicas = 2");
    world.programs.insert("broken", Program { starts: false, ..IDLE });
    world.accept("web broken; replicas = 2");
    world.run_until(20, |world| world.job("web").rollout == Rollout::Failed);
    world.request(scale(3));
    assert_eq!(world.job("web").spec().template.command, ["v1"]);
    world.run(20);
    assert_eq!(programs(&world), ["v1"; 3]);
}

#[test]
fn a_canary_is_refused_while_only_a_version_that_was_rolled_back_serves() {
    let mut world = serving(2, "replicas = 1");
    world.accept("web v2");
    world.run(80);
    world.programs.insert("v1", Program { starts: false, ..IDLE });
    assert!(roll_back(&mut world));
    let canary = || submit("web v3; canary = {}");
    assert!(matches!(world.request(canary()), Outcome::Refused(_)));
    world.accept("web v2");
    world.run(20);
    assert!(matches!(world.request(canary()), Outcome::Accepted(_)));
    world.run(20);
    assert!(programs(&world).contains(&"v2".into()));
}

#[test]
fn a_failed_restart_of_a_batch_job_does_not_make_a_rollback_pass_over_its_program() {
    let mut world = crate::pipelines::world();
    let file = |program| submit(&format!("web {program}; tasks = 1; retries = 0"));
    let restart = Request::Restart { job: "web".parse().unwrap() };
    for (request, succeeds) in
        [(file("ok"), true), (file("b"), true), (restart, false), (file("bad"), false)]
    {
        world.programs.insert("b", Program { exit: Some(succeeds), ..IDLE });
        world.request(request);
        world.run(3);
    }
    assert!(roll_back(&mut world));
    assert_eq!(world.job("web").spec().template.command, ["b"]);
}

#[test]
fn random_changes_leave_the_program_and_the_count_that_a_small_model_says() {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    for seed in 0..24 {
        let mut random = SmallRng::seed_from_u64(seed);
        let class = ["promise", "class = 'reserved'", "cpu = 1"][seed as usize % 3];
        let mut world = World::new(4, 8.0);
        world.programs.insert("broken", Program { starts: false, ..IDLE });
        world.accept(&format!("web v0; {class}"));
        world.run(10);
        // The programs that have rolled out, with the present one last.
        let (mut good, mut count, mut was_undone) = (vec!["v0".to_owned()], 1, false);
        for step in 1..=10 {
            let [asked, next] = [(); 2].map(|()| random.random_range(1..=4));
            match random.random_range(0..5) {
                0 => {
                    good.push(format!("v{step}"));
                    world.accept(&format!("web v{step}; {class}; replicas = {asked}"));
                    (count, was_undone) = (asked, false);
                }
                1 => {
                    world.request(scale(asked));
                    (count, was_undone) = (asked, was_undone && count == asked);
                }
                kind @ (2 | 3) => {
                    world.accept(&format!("web broken; {class}; replicas = {asked}"));
                    (count, was_undone) = (asked, true);
                    if kind == 3 {
                        world.request(scale(next));
                        count = next;
                    }
                }
                _ => {
                    assert_eq!(
                        roll_back(&mut world),
                        !was_undone && good.len() > 1,
                        "{seed}, {step}"
                    );
                    good.pop_if(|it| !was_undone && it != "v0");
                }
            }
            world.run(70);
            let expected = vec![good[good.len() - 1].clone(); count as usize];
            assert_eq!(programs(&world), expected, "{seed}, {step}");
        }
    }
}

#[test]
fn an_automatic_rollback_leaves_the_count_alone_if_it_fits() {
    for (memory, scaled, count) in [(1, 5, 5), (1, 1, 1), (3, 5, 2)] {
        let fields = "class = 'reserved'; replace = 'start-first'; replicas = 2";
        let mut world = serving(2, &format!("{fields}; memory = '{memory}GiB'"));
        world.programs.insert("broken", Program { starts: false, ..IDLE });
        world.accept(&format!("web broken; {fields}; memory = '512MiB'"));
        assert!(matches!(world.request(scale(scaled)), Outcome::Accepted(_)));
        world.run(80);
        assert_eq!(programs(&world), vec!["v1"; count]);
        assert!(world.job("web").undone_failure().is_some());
    }
}

#[test]
fn a_secret_is_kept_for_a_rollback_that_passes_over_failed_batch_versions() {
    for cluster_version in [1, 2] {
        let (mut world, key) =
            (World::at_version(cluster_version, 1, 8.0), || "key".parse().unwrap());
        world.request(Request::Access(AccessChange::SetSecret(key(), Secret::new("text"))));
        for (code, fields) in [("good", "secrets = { KEY = 'key' }"), ("wrong", ""), ("worse", "")]
        {
            let file = format!("web {code}; tasks = 1; schedule = '0 0 29 2 *'; {fields}");
            world.programs.insert(code, Program { exit: Some(code == "good"), ..IDLE });
            world.accept(&file);
            crate::pipelines::run(&mut world, &file, &[]);
            world.run(2);
        }
        let deletion = world.request(Request::Access(AccessChange::RemoveSecret(key())));
        assert!(matches!(deletion, Outcome::Refused(_)));
        assert!(roll_back(&mut world));
        assert_eq!(world.job("web").spec().template.command, ["good"]);
    }
}

#[test]
fn a_finished_job_keeps_the_secret_of_its_next_rollback_until_it_is_stopped() {
    for (seconds, is_stopped) in [(1, false), (3600, false), (1, true), (3600, true)] {
        let mut world = crate::pipelines::world();
        for (program, name) in [("ok", "oldest"), ("ok", "old"), ("bad", "new")] {
            let set = AccessChange::SetSecret(name.parse().unwrap(), Secret::new("text"));
            world.request(Request::Access(set));
            let fields = format!("tasks = 1; retries = 0; secrets = {{ KEY = '{name}' }}");
            world.accept(&format!("web {program}; {fields}"));
            world.run(5);
        }
        world.skip(seconds);
        if is_stopped {
            world.request(Request::Stop { job: "web".parse().unwrap() });
            world.skip(seconds);
        }
        assert_eq!(world.ledger.has_only_record("web"), seconds > 1);
        for name in ["oldest", "old", "new"] {
            let deletion = Request::Access(AccessChange::RemoveSecret(name.parse().unwrap()));
            let is_deleted = matches!(world.request(deletion), Outcome::Accepted(_));
            assert_eq!(is_deleted, is_stopped || name != "old", "{name} after {seconds} s");
        }
        assert_eq!(roll_back(&mut world), !is_stopped);
    }
}

#[test]
fn a_batch_job_that_has_only_a_record_keeps_its_versions() {
    let mut world = crate::pipelines::world();
    for program in ["ok", "bad; retries = 0", "bad; retries = 0; env = { A = 1 }"] {
        world.accept(&format!("web {program}; tasks = 1"));
        world.run(5);
        world.skip(3600);
        assert!(world.ledger.has_only_record("web"));
    }
    let revived = world.ledger.revived("web").unwrap();
    revived.audit().unwrap();
    assert!(roll_back(&mut world));
    let job = world.job("web");
    assert_eq!((&*job.spec().template.command[0], job.succeeded), ("ok", 1));
    assert!(job.notes.iter().map(|it| it.version).eq(2..=4));
}

#[test]
fn a_restart_that_has_failed_can_be_repeated_at_once() {
    let mut world = serving(2, "replicas = 2");
    let restart = || Request::Restart { job: "web".parse().unwrap() };
    let program = world.programs.insert("v1", Program { starts: false, ..IDLE });
    world.request(restart());
    world.run_until(20, |world| world.job("web").rollout == Rollout::Failed);
    world.programs.insert("v1", program.unwrap_or(IDLE));
    let repeated = world.request(restart());
    assert!(matches!(repeated, Outcome::Accepted(_)), "{repeated:?}");
    world.run(60);
    assert_eq!((world.job("web").rollout, world.ready("web").len()), (Rollout::Complete, 2));
}

/// Versions 1 to 3 have rolled out, and only the last can still start.
fn after_a_migration(cluster_version: u32, fields: &str) -> World {
    let mut world = World::at_version(cluster_version, 2, 8.0);
    world.request(Request::Access(AccessChange::SetSecret(
        "key".parse().unwrap(),
        Secret::new("a"),
    )));
    for program in ["v1", "v2", "v3; secrets.KEY = 'key'"] {
        world.accept(&format!("web {program}; {fields}"));
        world.run(80);
    }
    world.programs.extend(["v1", "v2"].map(|it| (it, Program { starts: false, ..IDLE })));
    world
}

#[test]
fn the_version_that_a_failed_rollback_left_can_be_named() {
    for (fields, stops_first) in
        [("cpu = 1", false), ("promise", false), ("class = 'reserved'", true)]
    {
        for tries in 1..=2 {
            let mut world = after_a_migration(3, fields);
            let serving = world.tasks("web")[0].id;
            for _ in 0..tries {
                assert!(roll_back(&mut world));
                world.run(60);
                assert_eq!(world.job("web").rollout, Rollout::Failed);
            }
            assert_eq!(roll_back_to(&mut world, Some(3)), Ok(()), "{fields}, {tries}");
            assert_eq!(programs(&world), ["v3"], "{fields}, {tries}");
            assert_eq!(world.job("web").rollout, Rollout::Complete);
            assert_eq!(world.tasks("web")[0].id != serving, stops_first);
            world.accept(&format!("web v4; {fields}; canary = {{}}"));
            assert_eq!(world.job("web").baseline().unwrap().spec.template.command, ["v3"]);
        }
    }
}

#[test]
fn the_version_that_a_rollback_left_comes_back_neither_unasked_nor_after_that_has_rolled_out() {
    let mut world = after_a_migration(3, "cpu = 1");
    assert!(roll_back(&mut world));
    world.accept("web v1; env.V = 2");
    world.run(100);
    assert_eq!(world.job("web").spec().template.command, ["v2"]);
    world.programs.insert("v2", IDLE);
    world.run_until(100, |world| world.job("web").rollout == Rollout::Complete);
    assert!(roll_back_to(&mut world, Some(3)).is_err());

    // Servers of the last release forget it at once.
    let mut world = after_a_migration(2, "cpu = 1");
    assert!(roll_back(&mut world));
    assert!(roll_back_to(&mut world, Some(3)).is_err());
}

#[test]
fn deleting_the_secret_of_a_version_that_a_rollback_left_forgets_that_version_alone() {
    let mut world = after_a_migration(3, "class = 'reserved'");
    assert!(roll_back(&mut world));
    replace_secret(&mut world, "key", |_| {});
    assert!(roll_back_to(&mut world, Some(3)).is_err());
    assert_eq!(roll_back_to(&mut world, Some(1)), Ok(()));
}

/// Deletes a secret, and later gives its name to another.
fn replace_secret(world: &mut World, name: &str, meanwhile: impl FnOnce(&mut World)) {
    let name = || name.parse().unwrap();
    let deletion = world.request(Request::Access(AccessChange::RemoveSecret(name())));
    assert!(matches!(deletion, Outcome::Accepted(_)), "{deletion:?}");
    meanwhile(world);
    world.request(Request::Access(AccessChange::SetSecret(name(), Secret::new("another"))));
}

#[test]
fn a_finished_job_forgets_the_versions_whose_secret_is_deleted() {
    let apply = |world: &mut World, secret: &str| {
        let set = AccessChange::SetSecret(secret.parse().unwrap(), Secret::new("text"));
        world.request(Request::Access(set));
        world.accept(&format!("web ok; tasks = 1; secrets.KEY = '{secret}'"));
        world.run(5);
    };
    // Whether the job has only a record at the deletion, and at the rollback.
    for (before, after) in [(1, 1), (1, 3600), (3600, 1)] {
        for (cluster_version, deleted, to, returns) in [
            (3, "first", 1, false),
            (3, "first", 2, true),
            (3, "third", 3, false),
            (2, "first", 1, true),
        ] {
            let mut world = World::at_version(cluster_version, 1, 8.0);
            world.programs.insert("ok", Program { exit: Some(true), ..IDLE });
            ["first", "second", "third"].into_iter().for_each(|it| apply(&mut world, it));
            world.skip(before);
            replace_secret(&mut world, deleted, |world| {
                if deleted == "third" {
                    apply(world, "fourth");
                }
            });
            world.skip(after);
            let case = format!("{cluster_version}, {deleted}, {to}, {before}, {after}");
            assert_eq!(roll_back_to(&mut world, Some(to)).is_ok(), returns, "{case}");
        }
    }
}

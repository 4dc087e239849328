//! A canary is promoted only on evidence, a worse one is undone, and the old version serves meanwhile.

use tailbound_ledger::{Change, HostChange, Intent, Outcome, Rollout};
use tailbound_planner::{CanaryState, Request};
use tailbound_wire::{CallCounts, CallReport, Caller, CallerId, Doubt, Hello, Reach};

use crate::{
    turns::{TOLD, drain, programs, serving, tell},
    world::{HEALTHY, IDLE, Program, World},
};

const WEB: &str = "promise = 'p99 under 25 ms at 300 rps'; replicas = 3";
const HELD: &str = "canary = { hold = '30s' }";

fn trying(program: Program, canary: &str) -> World {
    let mut world = serving(5, WEB);
    world.programs.insert("v2", program);
    world.accept(&format!("web v2; {WEB}; {canary}"));
    world
}

fn count(world: &World, program: &str) -> usize {
    programs(world).iter().filter(|it| *it == program).count()
}

fn state(world: &World) -> Option<CanaryState> {
    world.survey().canary_verdict(world.job("web")).map(|it| it.state)
}

fn accepts(world: &mut World, request: Request) -> bool {
    matches!(world.request(request), Outcome::Accepted(_))
}

fn promote(world: &mut World) -> bool {
    accepts(world, Request::Promote { job: "web".parse().unwrap() })
}

fn host_of(world: &World, program: &str) -> String {
    let position = programs(world).iter().rposition(|it| it == program).unwrap();
    world.ledger.host(world.tasks("web")[position].host).name().to_string()
}

#[test]
fn a_good_canary_is_promoted_after_its_hold_though_the_leader_changes() {
    let mut world = trying(HEALTHY, HELD);
    world.run_checking(25, |world| assert_eq!((count(world, "v1"), count(world, "v2")), (3, 1)));
    world.fleet = Default::default();
    world.follow_and_take_over(2);
    world.run(10);
    assert_eq!(state(&world), None);
    world.run_checking(30, |world| assert!(world.ready("web").len() >= 3));
    assert_eq!(
        (programs(&world), world.job("web").rollout),
        (vec!["v2".into(); 3], Rollout::Complete)
    );
}

#[test]
fn a_canary_that_is_worse_without_a_breach_is_undone_and_no_old_replica_is_touched() {
    for program in [Program { late: 3, ..HEALTHY }, Program { tail: 0.88, ..HEALTHY }] {
        let mut world = trying(program, "canary = { hold = '5s' }");
        let old = Vec::from_iter(world.tasks("web").iter().take(3).map(|it| it.id));
        world.run_checking(40, |world| assert!(count(world, "v2") <= 1));
        assert_eq!(Vec::from_iter(world.tasks("web").iter().map(|it| it.id)), old);
        let notes = world.job("web").notes.clone();
        assert!(notes[1].failure.as_ref().unwrap().contains("the canary did worse"));
        assert_eq!((notes.len(), notes[2].restores), (3, Some(1)));
        assert!(!promote(&mut world));
    }
}

#[test]
fn trouble_that_both_versions_share_neither_fails_nor_promotes_the_canary() {
    let mut world = trying(HEALTHY, HELD);
    world.run(10);
    let failing = Program { failed: 50, ..HEALTHY };
    world.programs.extend([("v1", failing), ("v2", failing)]);
    world.run(90);
    assert_eq!(state(&world), Some(CanaryState::Unjudged));
    world.programs.extend([("v1", HEALTHY), ("v2", HEALTHY)]);
    world.run(70);
    assert_eq!(programs(&world), ["v2"; 3]);
}

#[test]
fn a_canary_that_is_idle_or_unreadable_waits_for_a_client() {
    for program in [IDLE, Program { doubt: Some(Doubt::Unknown), ..HEALTHY }] {
        let mut world = trying(program, HELD);
        world.run(150);
        assert_eq!((state(&world), count(&world, "v1")), (Some(CanaryState::Unjudged), 3));
        assert!(promote(&mut world) && promote(&mut world));
        world.run(60);
        assert_eq!(programs(&world), ["v2"; 3]);
    }
}

#[test]
fn a_canary_that_does_not_serve_leaves_the_promise_holding() {
    let mut world = serving(5, WEB);
    world.run(60);
    let is_holding = |world: &World| {
        let seen = world.survey().assess(world.job("web"));
        assert_eq!(seen.state, Some(tailbound_model::PromiseState::Holding), "{}", seen.reason);
    };
    is_holding(&world);
    world.programs.insert("v2", Program { heard: false, ..IDLE });
    world.accept(&format!("web v2; {WEB}; {HELD}"));
    world.run_checking(40, is_holding);
    assert_eq!(state(&world), Some(CanaryState::Measuring));
}

#[test]
fn a_silent_hosts_last_digest_does_not_fill_the_hold() {
    let mut world = trying(HEALTHY, "canary = { hold = '10s' }");
    world.run(7);
    world.silent.extend((1..=5).map(|number| format!("h{number}")));
    world.run(30);
    assert!(world.job("web").canary.is_some());
}

#[test]
fn old_replicas_that_are_lost_drained_or_added_during_a_canary_run_the_old_program() {
    for class in ["promise", "class = 'reserved'; replace = 'start-first'", "cpu = 1"] {
        let mut world = serving(6, &format!("{class}; replicas = 3"));
        world.accept(&format!("web v2; {class}; replicas = 3; memory = '1GiB'; canary = {{}}"));
        world.run(10);
        let (drained, job) = (host_of(&world, "v1"), "web".parse().unwrap());
        drain(&mut world, &drained);
        world.run(30);
        assert!(world.ledger.is_drained(world.host(&drained)), "{class}");
        world.silent.insert(host_of(&world, "v1"));
        world.run(90);
        assert!(accepts(&mut world, Request::Scale { job, replicas: 4 }));
        world.silent.clear();
        world.run(40);
        assert_eq!(count(&world, "v2"), 1, "{class}");
        assert!(count(&world, "v1") >= 3 && world.ready("web").len() >= 4, "{class}");
        assert!(promote(&mut world));
        world.run(60);
        assert_eq!(programs(&world), ["v2"; 4], "{class}");
    }
}

#[test]
fn a_stop_first_canary_takes_one_replicas_place_and_a_rollback_gives_it_back() {
    let mut world = serving(3, &format!("{WEB}; volumes = ['data']"));
    world.accept(&format!("web v2; {WEB}; volumes = ['data']; canary = {{}}"));
    world.run(100);
    assert_eq!(
        (programs(&world).join(" "), state(&world)),
        ("v1 v1 v2".into(), Some(CanaryState::Good))
    );
    assert!(accepts(&mut world, Request::Rollback { job: "web".parse().unwrap(), to: None }));
    world.run(20);
    assert_eq!(programs(&world), ["v1"; 3]);
}

#[test]
fn a_second_canary_replaces_the_first_and_fewer_replicas_wait_for_the_promotion() {
    let mut world = trying(HEALTHY, "canary = { replicas = 2 }");
    world.programs.insert("v3", HEALTHY);
    world.run(20);
    world.accept("web v3; promise; replicas = 2; canary = {}");
    world.run(30);
    assert_eq!(programs(&world), ["v1", "v1", "v1", "v3"]);
    assert!(promote(&mut world));
    world.run(40);
    assert_eq!(programs(&world), ["v3"; 2]);
    assert!(accepts(&mut world, Request::Restart { job: "web".parse().unwrap() }));
    assert_eq!(state(&world), None);
}

#[test]
fn a_version_of_which_only_the_canary_fits_is_refused() {
    let mut world = serving(2, "class = 'reserved'; replace = 'start-first'; replicas = 4");
    world.refuse("web v2; class = 'reserved'; replace = 'start-first'; replicas = 4; memory = '5GiB'; canary = {}");
}

#[test]
fn a_change_of_volumes_or_to_best_effort_is_refused_a_canary() {
    let mut world = serving(3, "volumes = ['data']; replicas = 2");
    for fields in ["class = 'reserved'", "volumes = ['logs']", "cpu = 1"] {
        let outcome =
            world.request(crate::world::submit(&format!("web v2; {fields}; canary = {{}}")));
        assert!(
            matches!(outcome, Outcome::Refused(it) if it.to_string().contains("remove `canary`"))
        );
    }
}

#[test]
fn a_failed_canary_does_not_undo_a_scale() {
    let (mut world, job) = (trying(HEALTHY, "canary = {}"), || "web".parse().unwrap());
    assert!(accepts(&mut world, Request::Scale { job: job(), replicas: 5 }));
    world.run(15);
    world.programs.insert("v2", Program { failed: 50, ..HEALTHY });
    world.run(40);
    assert_eq!(programs(&world), ["v1"; 5]);
    assert!(world.job("web").undone_failure().is_some());
}

#[test]
fn a_tighter_target_does_not_make_an_equal_canary_slower() {
    let mut world = serving(5, WEB);
    let tail = |tail| Program { tail, ..HEALTHY };
    world.programs.extend([("v1", tail(0.1)), ("v2", tail(0.5))]);
    world.accept(&format!("web v2; {}; {HELD}", WEB.replace("25 ms", "5 ms")));
    world.run(80);
    assert_eq!(programs(&world), ["v2"; 3]);
}

#[test]
fn a_restart_that_could_reach_only_the_canary_is_refused() {
    let mut world = trying(HEALTHY, "canary = {}");
    assert!(!accepts(&mut world, Request::Restart { job: "web".parse().unwrap() }));
}

#[test]
fn the_old_replica_beside_a_canary_is_replaced_with_the_old_program_too() {
    for class in ["promise", "class = 'reserved'; replace = 'start-first'", "cpu = 1"] {
        for is_lost in [false, true] {
            let mut world = serving(5, &format!("{class}; replicas = 1"));
            world.accept(&format!("web v2; {class}; replicas = 1; canary = {{}}"));
            world.run(15);
            let host = host_of(&world, "v1");
            if is_lost {
                world.silent.insert(host.clone());
            } else {
                drain(&mut world, &host);
            }
            let has_no_gap = !is_lost && world.job("web").class().is_committed();
            world.run_checking(90, |world| assert!(count(world, "v1") >= has_no_gap.into()));
            world.silent.clear();
            world.run(30);
            let counts = (count(&world, "v1"), count(&world, "v2"), world.ready("web").len());
            assert_eq!(counts, (1, 1, 2), "{class}, {is_lost}");
            assert!(is_lost || world.ledger.is_drained(world.host(&host)), "{class}");
            assert!(!world.job("web").is_held(0) && promote(&mut world));
            world.run(40);
            assert_eq!(programs(&world), ["v2"], "{class}, {is_lost}");
        }
    }
}

#[test]
fn a_failed_replica_does_not_wait_for_a_version_that_follows_at_once() {
    let both = ["; canary = {}", ""];
    for (first, next) in both.into_iter().flat_map(|first| both.map(|next| (first, next))) {
        let mut world = serving(5, WEB);
        let old = Vec::from_iter(world.tasks("web").iter().map(|it| it.id));
        world.programs.insert("v2", Program { failed: 50, ..HEALTHY });
        world.programs.insert("v3", Program { heard: false, ..IDLE });
        world.accept(&format!("web v2; {WEB}{first}"));
        world.run_until(60, |world| world.job("web").undone_failure().is_some());
        assert_eq!(world.ready("web").len(), 4, "{first:?}, {next:?}");
        world.accept(&format!("web v3; {WEB}{next}"));
        world.run(3);
        let tasks = world.ledger.tasks_of(world.job("web"));
        let ready = tasks.filter(|(task, host)| task.is_ready(host)).map(|(task, _)| task.id);
        assert_eq!(Vec::from_iter(ready), old, "{first:?}, {next:?}");
        let started = world.tasks("web").into_iter().filter(|task| task.intent == Intent::Run);
        assert_eq!(started.count(), 4, "{first:?}, {next:?}");
    }
}

#[test]
fn a_canary_waits_for_a_rollout_that_it_would_undo() {
    for first in ["; canary = {}", ""] {
        let fields = "volumes = ['data']; replicas = 4";
        let mut world = serving(4, fields);
        world.accept(&format!("web v2; {fields}{first}"));
        world.run(3);
        assert_eq!(promote(&mut world), !first.is_empty());
        world.run_until(30, |world| count(world, "v1") == 1);
        world.run(1);
        let next = format!("web v3; {fields}; canary = {{}}");
        let outcome = world.request(crate::world::submit(&next));
        assert!(
            matches!(outcome, Outcome::Refused(it) if it.to_string().contains("still rolling out"))
        );
        world.run(20);
        world.accept(&next);
        world.run_checking(20, |world| assert_eq!(count(world, "v1"), 0));
        assert_eq!((count(&world, "v2"), count(&world, "v3")), (3, 1));
    }
}

#[test]
fn a_canary_that_loses_to_hedges_is_undone_unless_the_old_version_does_too() {
    for (of_old, left) in [(0, "v1"), (6, "v2")] {
        let mut world = trying(HEALTHY, HELD);
        for _ in 0..80 {
            let replicas = world.tasks("web").into_iter().map(|task| {
                let overtaken = if task.revision == 1 { of_old } else { 6 };
                let counts = CallCounts { requests: 100, overtaken, ..CallCounts::default() };
                (task.id, Caller { id: CallerId(1), reach: Reach::Reached, counts }.into())
            });
            let report = CallReport { replicas: replicas.collect(), ..CallReport::default() };
            world.fleet.observe_calls(&report, world.now);
            world.run(1);
        }
        assert_eq!(programs(&world), [left; 3]);
    }
}

#[test]
fn a_crashing_canary_is_undone_while_the_old_replica_beside_it_has_no_successor() {
    for is_lost in [false, true] {
        let fields = "promise; memory = '5GiB'; require = { zone = 'a' }";
        let mut world = serving(4, fields);
        world.accept(&format!("web v2; {fields}; canary = {{}}"));
        world.run(15);
        let host = host_of(&world, "v1");
        if is_lost {
            world.silent.insert(host.clone());
        } else {
            drain(&mut world, &host);
        }
        world.run(30);
        world.programs.insert("v2", Program { starts: false, ..IDLE });
        world.run(80);
        assert!(world.job("web").undone_failure().is_some(), "{is_lost}");
        assert_eq!(world.ready("web"), [if host == "h1" { "h3" } else { "h1" }], "{is_lost}");
    }
}

#[test]
fn a_place_that_a_canarys_file_gives_up_is_tended_until_the_canary_ends() {
    let reserved = "class = 'reserved'; replace = 'start-first'";
    let classes = ["promise", reserved, "volumes = ['data']", "cpu = 0.5"];
    for (class, is_lost) in classes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, job) =
            (serving(5, &format!("{class}; replicas = 3")), "web".parse().unwrap());
        world.accept(&format!("web v2; {class}; replicas = 2; canary = {{}}"));
        world.run(15);
        let last = world.tasks("web").into_iter().find(|it| it.index == 2).unwrap();
        let (host, ready) =
            (world.ledger.host(last.host).name().to_string(), world.ready("web").len());
        match is_lost {
            true => world.silent.extend([host]),
            false => drain(&mut world, &host),
        }
        world.run(40);
        let waits_for_its_host = is_lost && last.volume.is_some();
        assert_eq!(world.ready("web").len() + usize::from(waits_for_its_host), ready, "{class}");
        let order = tailbound_ledger::VolumeOrder::Remove { replica: None, unused: true };
        assert!(!accepts(&mut world, Request::Volumes { job, order }));
        world.silent.clear();
        world.run(10);
        assert_eq!(world.ready("web").len(), ready, "{class}, {is_lost}");
        match is_lost {
            true => assert!(promote(&mut world)),
            false => drop(world.accept(&format!("web v2; {class}; replicas = 2"))),
        }
        world.run(40);
        assert_eq!(programs(&world), ["v2"; 2], "{class}, {is_lost}");
    }
}

#[test]
fn old_best_effort_replicas_go_only_where_their_own_file_allows() {
    for version in [1, 2] {
        let mut world = World::at_version(version, 4, 4.0);
        world.accept("web v1; cpu = 0.1; replicas = 4; require.zone = 'a'");
        world.run(10);
        world.accept("web v2; cpu = 0.1; replicas = 5; require.zone = 'b'; canary = {}");
        world.run(10);
        drain(&mut world, "h1");
        world.run_checking(45, |world| {
            for (task, host) in world.ledger.tasks_of(world.job("web")) {
                assert_eq!(host.hello.labels["zone"] == "a", task.revision == 1, "{version}");
            }
        });
        if version == 2 {
            assert_eq!((count(&world, "v1"), count(&world, "v2")), (5, 1));
            assert!(world.ledger.is_drained(world.host("h1")));
        }
    }
}

#[test]
fn old_best_effort_replicas_need_their_own_memory_and_ports() {
    for (old, fitting) in [("memory = '3GiB'", 4), ("ports.admin = 9000", 2)] {
        let mut world = serving(2, &format!("cpu = 0.1; replicas = 1; {old}"));
        world.accept("web v2; cpu = 0.1; replicas = 7; canary = {}");
        world.run(30);
        assert_eq!((count(&world, "v1"), count(&world, "v2")), (fitting, 1), "{old}");
    }
}

#[test]
fn a_canary_does_not_queue_behind_an_old_replica_that_fits_nowhere() {
    let mut world = serving(4, "memory = '5GiB'; replicas = 1; require.host = 'h1'");
    world.accept("web v2; replicas = 2; require.zone = 'b'; canary = {}");
    world.run(15);
    let first = host_of(&world, "v2");
    drain(&mut world, &first);
    world.run(90);
    assert_eq!(programs(&world), ["v1", "v2"]);
    assert_ne!(host_of(&world, "v2"), first);
}

#[test]
fn a_stop_first_replica_waits_for_every_task_in_its_place() {
    let between = ["told", "v2; canary = {}"];
    for (hosts, between) in [1, 3].into_iter().flat_map(|hosts| between.map(|it| (hosts, it))) {
        let fields = "class = 'reserved'; cpu = 0.5; replicas = 2";
        let mut world = serving(hosts, &format!("{fields}; replace = 'start-first'"));
        world.accept(&format!("web {between}; {fields}; replace = 'start-first'"));
        world.run(10);
        world.accept(&format!("web v3; {fields}; replace = 'stop-first'"));
        world.run_checking(40, |world| {
            let mut tasks = world.tasks("web");
            tasks.retain(|it| !matches!(it.intent, Intent::Wait(_)));
            for new in tasks.iter().filter(|it| it.revision == 3) {
                assert_eq!(tasks.iter().filter(|it| it.index == new.index).count(), 1, "{between}");
            }
            assert!(!world.ready("web").is_empty(), "{between}");
        });
        assert_eq!(programs(&world), ["v3"; 2], "{between}");
    }
}

const FOUR: &str = "promise; replicas = 4";

/// A first version, of whose four replicas one never starts.
fn partly_serving() -> World {
    let mut world = World::new(1, 16.0);
    world.programs.extend([
        ("v1", Program { heard: false, ..HEALTHY }),
        ("v2", HEALTHY),
        ("told", TOLD),
    ]);
    world.accept(&format!("web v1; {FOUR}"));
    world.tasks("web").iter().for_each(|task| tell(&mut world, task, task.index < 3, 0));
    world.run_until(400, |world| world.job("web").rollout == Rollout::Failed);
    assert_eq!(world.ready("web").len(), 3);
    world
}

#[test]
fn a_version_that_serves_only_in_part_is_still_followed_by_a_canary() {
    for (program, left) in [(HEALTHY, "v2"), (Program { failed: 50, ..HEALTHY }, "v1")] {
        let mut world = partly_serving();
        world.programs.insert("v2", program);
        world.accept(&format!("web v2; {FOUR}; {HELD}"));
        world.run_checking(25, |world| {
            assert!(count(world, "v1") == 4 && count(world, "v2") <= 1, "{:?}", programs(world));
        });
        world.run_until(30, |world| world.job("web").canary.is_none());
        world.programs.insert("v1", HEALTHY);
        world.run(90);
        assert_eq!(programs(&world), [left; 4]);
    }
}

#[test]
fn a_canary_is_refused_if_replicas_serve_and_no_version_can_keep_their_places() {
    let mut world = partly_serving();
    world.accept(&format!("web told; {FOUR}"));
    world.run(5);
    let outcome = world.request(crate::world::submit(&format!("web v2; {FOUR}; {HELD}")));
    assert!(matches!(outcome, Outcome::Refused(it) if it.to_string().contains("remove `canary`")));
}

#[test]
fn a_first_version_that_serves_nothing_is_replaced_in_full() {
    let mut world = World::new(3, 4.0);
    world.programs.insert("v1", Program { starts: false, ..IDLE });
    for program in ["v1", "v2"] {
        world.accept(&format!("web {program}; replicas = 3; canary = {{}}"));
        world.run(30);
    }
    assert_eq!(programs(&world), ["v2"; 3]);
}

#[test]
fn a_best_effort_canary_can_be_promoted_after_minutes() {
    let mut world = serving(4, "cpu = 0.1; replicas = 4");
    world.accept("web v2; cpu = 0.1; replicas = 4; canary = {}");
    world.run(120);
    let promote = Request::Promote { job: "web".parse().unwrap() };
    assert!(accepts(&mut world, promote));
    // The reconciler sees the queue before the dispatcher does.
    world.return_between_patrols();
    world.run(90);
    assert_eq!(programs(&world), ["v2"; 4]);
}

#[test]
fn a_stop_first_canary_starts_though_an_old_replica_that_was_just_added_is_in_breach() {
    let fields = "promise; replace = 'stop-first'";
    let mut world = serving(5, &format!("{fields}; replicas = 2; max_replicas = 2"));
    world.programs.insert("v1", Program { failed: 50, ..HEALTHY });
    world.programs.insert("v2", HEALTHY);
    world.accept(&format!("web v2; {fields}; replicas = 3; max_replicas = 3; canary.replicas = 2"));
    // The others keep the promise, and so set the bar.
    for host in world.ready("web") {
        world.on_host.insert(host, HEALTHY);
    }
    world.run_until(80, |world| {
        world.tasks("web").iter().any(|it| it.revision == 2 && it.was_ready())
    });
}

#[test]
fn the_old_replica_beside_a_canary_leaves_a_host_that_lost_its_label_if_another_has_it() {
    for hosts in [4, 2] {
        let fields = "class = 'reserved'; replace = 'start-first'; cpu = 0.1; replicas = 2";
        let mut world = serving(hosts, &format!("{fields}; require.zone = 'a'"));
        world.accept(&format!("web v2; {fields}; require.zone = 'b'; canary = {{}}"));
        world.run(10);
        let beside = world.tasks("web").into_iter().find(|it| it.index == 0).unwrap();
        let mut hello = Hello::clone(&world.ledger.host(beside.host).hello);
        hello.labels.insert("zone".into(), "c".into());
        (hello.incarnation.0, hello.alive) = (2, None);
        world.commit(Change::Host(HostChange::Register(hello)));
        world.run(1);
        world.run_checking(30, |world| assert!(count(world, "v1") >= 2));
        assert_eq!(world.tasks("web").iter().any(|it| it.host == beside.host), hosts == 2);
        assert_eq!((count(&world, "v1"), count(&world, "v2")), (2, 1));
        assert!(world.job("web").canary.as_ref().is_some_and(|it| !it.lent));
    }
}

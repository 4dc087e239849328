//! A version gets the same verdict whichever way its evidence comes, and no pass for want of one.

use tailbound_ledger::{Change, HostChange, Rollout, Task};
use tailbound_planner::{Fate, Request};
use tailbound_wire::{Phase, TaskStatus};

use crate::{
    trials::{FAILING, after_a_lull, all_do, change_leader, fate, program},
    turns::{TOLD, programs, serving, tell},
    world::{HEALTHY, IDLE, Program, World, blank_report},
};

const BESIDE: &str = "class = 'reserved'; replace = 'start-first'";

fn back_off(world: &mut World, task: &Task, restarts: u32) {
    let mut report = blank_report(world.ledger.host(task.host));
    let phase = Phase::Backoff { reason: "it ended".into() };
    report.tasks.push(TaskStatus { task: task.id, phase, restarts });
    world.commit(Change::Host(HostChange::Report(report)));
}

/// For `seconds`, each task crashes once it has lived for as long as `life` says, and takes 2 s to restart and 2 s to start.
/// Returns the most crashes that any had.
fn live(world: &mut World, seconds: u32, life: impl Fn(&World, &Task) -> Option<u64>) -> u32 {
    all_do(world, TOLD);
    let mut most = 0;
    for _ in 0..seconds {
        for task in world.tasks("web").iter().filter(|it| !it.is_stopping()) {
            let age = world.ledger.stamp().steady.since(task.since).as_secs();
            match task.phase {
                None => tell(world, task, true, 0),
                Some(Phase::Backoff { .. }) if age >= 2 => {
                    tell(world, task, false, task.restarts + 1)
                }
                Some(Phase::Running { ready: false, .. }) if age >= 2 => {
                    tell(world, task, true, task.restarts)
                }
                Some(Phase::Running { .. }) if life(world, task).is_some_and(|it| age >= it) => {
                    *world.supervised.crashes.entry(task.id).or_default() += u8::from(age >= 10);
                    most = most.max(task.restarts + 1);
                    back_off(world, task, task.restarts);
                }
                _ => {}
            }
        }
        world.run(1);
    }
    most
}

fn is_new(task: &Task) -> bool {
    task.revision == 2
}

#[test]
fn a_version_that_crashes_after_each_spell_of_work_loses_to_its_control() {
    for (replicas, life) in [(1, 11), (1, 65), (3, 11), (3, 40), (1, 1500)] {
        for fields in [BESIDE, "promise"] {
            let mut world = after_a_lull(&format!("{fields}; replicas = {replicas}"), &["v2"]);
            let lives = |_: &World, it: &Task| is_new(it).then_some(life + 3 * u64::from(it.index));
            let mut crashes = live(&mut world, 2 * life as u32 + 20, lives);
            change_leader(&mut world);
            let more = if life > 100 { life + 100 } else { 3 * life + 60 };
            crashes = crashes.max(live(&mut world, more as u32, lives));
            assert_eq!(programs(&world), vec!["v1"; replicas], "{fields}, {life}");
            let failure = world.job("web").failure_of(2).unwrap();
            assert!(failure.contains("has stayed up"), "{fields}, {replicas}, {life}: {failure}");
            assert!(crashes <= 6, "{fields}, {replicas}, {life}: {crashes}");
        }
    }
}

#[test]
fn an_outage_in_which_replicas_exit_one_after_another_fails_no_version() {
    for lives in [[11, 14, 17], [17, 14, 11], [40, 30, 35], [4, 12, 14]] {
        for seconds in [25, 33, 47, 70, 200] {
            let mut world = after_a_lull(&format!("{BESIDE}; replicas = 3"), &["v2"]);
            world.run(if lives[0] < 10 { 0 } else { 12 });
            live(&mut world, seconds, |_, it| Some(lives[it.index as usize]));
            live(&mut world, 330, |_, _| None);
            assert_eq!(programs(&world), ["v2"; 3], "{lives:?}, {seconds}: {:?}", fate(&world, 2));
        }
    }
}

#[test]
fn a_blip_beside_a_control_is_no_further_crash() {
    let mut world = after_a_lull(BESIDE, &["v2"]);
    live(&mut world, 32, |_, it| is_new(it).then_some(11));
    live(&mut world, 100, |_, _| None);
    let task = world.tasks("web").remove(0);
    assert_eq!(programs(&world), ["v2", "v1"]);
    for is_ready in [false, true] {
        tell(&mut world, &task, is_ready, task.restarts);
        world.run(2);
    }
    live(&mut world, 200, |_, _| None);
    assert_eq!(programs(&world), ["v2"]);
}

#[test]
fn one_replica_that_dies_at_once_fails_a_version_beside_a_sound_control() {
    let mut world = after_a_lull(&format!("{BESIDE}; replicas = 2"), &["v2"]);
    live(&mut world, 60, |_, it| (is_new(it) && it.index == 1).then_some(3));
    assert_eq!(programs(&world), ["v1"; 2]);
}

#[test]
fn a_version_that_is_put_back_after_a_failed_fix_is_still_on_trial() {
    let mut world = after_a_lull("replicas = 1", &["v2", "v3"]);
    live(&mut world, 120, |_, it| (it.revision > 1).then_some(14));
    assert_eq!(programs(&world), ["v1"]);

    let alone = "promise; replace = 'stop-first'";
    for (then, left) in [(FAILING, "v1"), (HEALTHY, "v2")] {
        let mut world = after_a_lull(alone, &["v2"]);
        world.programs.insert("v2", Program { requests: 1, ..IDLE });
        world.run(5);
        world.accept(&format!("web v3; {alone}"));
        world.run(30);
        world.programs.extend([("v1", HEALTHY), ("v2", then), ("v3", FAILING)]);
        world.run(90);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn an_agents_restarts_before_a_replicas_first_start_fail_no_version() {
    for (restarts_agent, left) in [(true, "told"), (false, "v1")] {
        let mut world = serving(1, "class = 'reserved'");
        world.accept("web told; class = 'reserved'");
        world.run(1);
        let task = world.tasks("web").pop().unwrap();
        for restarts in 0..4 {
            if restarts_agent {
                world.register(1, 4.0, 2 + u64::from(restarts));
            }
            back_off(&mut world, &task, restarts);
            world.run(3);
        }
        tell(&mut world, &task, true, 4);
        world.run(30);
        assert_eq!(programs(&world), [left]);
    }
}

#[test]
fn a_rollout_with_no_check_is_unconfirmed_until_its_replicas_have_lasted() {
    let mut world = serving(1, "replicas = 1");
    world.accept("web v2");
    world.run_until(10, |world| world.job("web").rollout == Rollout::Complete);
    world.run_checking(90, |world| {
        let is_going = matches!(fate(world, 2), Fate::Going(_));
        assert_eq!(world.survey().unconfirmed(world.job("web")).is_some(), is_going);
    });
    assert!(matches!(fate(&world, 2), Fate::Done(_)));
}

#[test]
fn a_rollback_to_or_from_every_host_has_the_count_of_its_own_file() {
    let (counted, everywhere) = ("replicas = 2", "every_host = true");
    for (before, after, count) in [(counted, everywhere, 2), (everywhere, counted, 3)] {
        for program_after in ["broken", "v2"] {
            let mut world = serving(3, &format!("class = 'reserved'; {before}"));
            let spec = world.job("web").current.spec.clone();
            world.programs.insert("broken", Program { starts: false, ..IDLE });
            world.accept(&format!("web {program_after}; class = 'reserved'; {after}"));
            world.run(40);
            if program(&world) == "v2" {
                world.request(Request::Rollback { job: "web".parse().unwrap(), to: None });
                world.run(40);
            }
            assert_eq!(programs(&world), vec!["v1"; count], "{after}, {program_after}");
            assert_eq!(world.job("web").current.spec, spec);
        }
    }
}

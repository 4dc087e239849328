//! Sick hosts, and replicas that move.

use serde_json::json;

use super::{
    NONE, broken,
    story::{END, HOST, Story, process},
};
use crate::history::{Condition, Entry, Process, Time, Workload};

const OTHER: &str = "other";

/// The host is called sick, at index 3, just after `at`.
fn blame(story: &mut Story, at: Time) {
    story.read_host(at, 2, 0.5);
    story.event(3, json!({ "kind": "host_sick", "host": HOST }));
    story.read_host(at + 0.5, 3, 0.5);
}

fn flap(story: &mut Story) {
    story.spell(HOST, Condition::CutOff, 10.0..14.0);
    story.spell(HOST, Condition::CutOff, 16.0..20.0);
    blame(story, 21.0);
}

/// A task runs on the other host from then on.
fn run_elsewhere(story: &mut Story, from: Time, job: &str, task: u64) {
    story.add(from, Entry::Sample { host: OTHER.into(), tasks: vec![process(job, task)] });
}

fn place_elsewhere(story: &mut Story, task: u64) {
    story.event(task, json!({ "kind": "budget", "host": OTHER, "cpu": 1.0 }));
    story.reserve("service", 0.5, task);
    story.events.last_mut().unwrap()["host"] = OTHER.into();
}

#[test]
fn a_host_is_sick_only_just_after_it_has_flapped_or_once_it_is_impaired() {
    let blamed_at = |at, cuts: &[(Time, Time)]| {
        broken(|story| {
            cuts.iter().for_each(|cut| story.spell(HOST, Condition::CutOff, cut.0..cut.1));
            blame(story, at);
        })
    };
    assert_eq!(blamed_at(21.0, &[(10.0, 14.0), (16.0, 20.0)]), NONE);
    assert_eq!(blamed_at(21.0, &[(-140.0, -136.0), (-60.0, -56.0), (16.0, 20.0)]), NONE);
    assert_eq!(blamed_at(21.0, &[(-60.0, -56.0), (16.0, 20.0)]), ["sick hosts"]);
    assert_eq!(blamed_at(21.0, &[(13.5, 14.0), (16.0, 20.0)]), ["sick hosts"]);
    assert_eq!(blamed_at(50.0, &[(10.0, 14.0), (16.0, 20.0)]), ["sick hosts"]);
    let impaired_at = |at| {
        broken(|story| {
            story.add(at, Entry::Impaired { host: HOST.into() });
            blame(story, 21.0);
        })
    };
    assert_eq!(impaired_at(10.0), NONE);
    assert_eq!(impaired_at(30.0), ["sick hosts"]);
}

#[test]
fn a_sick_host_takes_no_new_job() {
    let granted_after = |kind| {
        broken(|story| {
            flap(story);
            story.event(4, json!({ "kind": kind, "host": HOST }));
            story.grant(30.0, "job", 0.1, 5);
        })
    };
    assert_eq!(granted_after("host_probation"), NONE);
    assert_eq!(granted_after("restored"), ["sick hosts"]);
}

#[test]
fn a_replica_leaves_a_sick_host_only_by_order_and_after_its_one_successor_has_started() {
    let moved = |successors: &[u64], started: Time, is_ordered| {
        broken(|story| {
            flap(story);
            successors.iter().for_each(|task| place_elsewhere(story, *task));
            if let Some(task) = successors.first() {
                story.stage().hosts.push(OTHER.into());
                run_elsewhere(story, started, "service", *task);
            }
            if is_ordered {
                story.event(9, json!({ "kind": "stopping", "job": "service", "task": 2 }));
            }
            story.kernel =
                Box::new(|at| Vec::from_iter((at < 30.0).then(|| process("service", 2))));
        })
    };
    assert_eq!(moved(&[4], 25.0, true), NONE);
    let wrong = [
        moved(&[], 25.0, true),
        moved(&[4], 35.0, true),
        moved(&[4], 25.0, false),
        moved(&[4, 5], 25.0, true),
    ];
    assert_eq!(wrong, [["guaranteed tasks"]; 4]);
}

/// The host is silent from 20 s to 26 s. The `tasks` are placed `at` that time, in place of the service's.
fn stand_in(story: &mut Story, silence: Condition, at: Time, tasks: &[u64]) {
    story.spell(HOST, silence, 20.0..26.0);
    story.read_host(at, 2, 0.5);
    for task in tasks {
        place_elsewhere(story, *task);
        story.events.last_mut().unwrap()["reason"] =
            "replaces task 2: host went silent; measurements 9 ms old".into();
    }
    story.read_host(at + 0.5, 8, 0.5);
}

#[test]
fn a_replica_gets_one_stand_in_and_only_while_its_host_is_cut_off() {
    let placed = |silence, at, tasks| broken(|story| stand_in(story, silence, at, tasks));
    assert_eq!(placed(Condition::CutOff, 23.0, &[4][..]), NONE);
    let wrong = [
        placed(Condition::Paused, 23.0, &[4]),
        placed(Condition::CutOff, 15.0, &[4]),
        placed(Condition::CutOff, 40.0, &[4]),
        placed(Condition::CutOff, 23.0, &[4, 5]),
    ];
    assert_eq!(wrong, [["guaranteed tasks"]; 4]);
}

#[test]
fn a_stand_in_ends_only_by_order_after_the_cut_and_its_original_stays() {
    let ended = |task: u64, end: Time, is_ordered| {
        broken(|story| {
            stand_in(story, Condition::CutOff, 23.0, &[4]);
            story.stage().hosts.push(OTHER.into());
            run_elsewhere(story, 24.0, "service", 4);
            if task == 4 {
                story.add(end, Entry::Sample { host: OTHER.into(), tasks: Vec::new() });
            } else {
                story.kernel =
                    Box::new(move |at| Vec::from_iter((at < end).then(|| process("service", 2))));
            }
            if is_ordered {
                story.event(9, json!({ "kind": "stopping", "job": "service", "task": task }));
            }
        })
    };
    assert_eq!(ended(4, 30.0, true), NONE);
    let wrong = [ended(4, 25.0, true), ended(4, 30.0, false), ended(2, 30.0, true)];
    assert_eq!(wrong, [["guaranteed tasks"]; 3]);
}

#[test]
fn an_elastic_service_keeps_its_replicas() {
    let moved = |started: Time, cut_from: Time, restraint: Option<&'static str>| {
        broken(|story| {
            story.stage().workload = Workload::Bystanders;
            story.add(2.0, Entry::Elastic { job: "web".into(), replicas: 1 });
            run_elsewhere(story, started, "web", 8);
            story.spell(OTHER, Condition::CutOff, cut_from..END);
            story.kernel = Box::new(move |at| {
                let web = Process { restraint: restraint.map(String::from), ..process("web", 7) };
                (at < 30.0).then_some(web).into_iter().chain([process("service", 2)]).collect()
            });
        })
    };
    assert_eq!(moved(25.0, 40.0, None), NONE);
    let wrong =
        [moved(29.5, 40.0, None), moved(25.0, 26.0, None), moved(25.0, 40.0, Some("SIGSTOP"))];
    assert_eq!(wrong, [["replicas"]; 3]);
}

#[test]
fn a_replica_that_was_ordered_to_stop_stands_in_for_no_other() {
    let stopped = |tasks: &[u64]| {
        broken(|story| {
            story.stage().workload = Workload::Bystanders;
            story.add(2.0, Entry::Elastic { job: "web".into(), replicas: 1 });
            run_elsewhere(story, 10.0, "web", 8);
            tasks
                .iter()
                .for_each(|task| story.event(3, json!({ "kind": "stopping", "task": task })));
            story.read_host(25.0, 3, 0.5);
            story.kernel = Box::new(|at| {
                (at < 30.0)
                    .then(|| process("web", 7))
                    .into_iter()
                    .chain([process("service", 2)])
                    .collect()
            });
        })
    };
    assert_eq!(stopped(&[7]), NONE);
    assert_eq!(stopped(&[7, 8]), ["replicas"]);
}

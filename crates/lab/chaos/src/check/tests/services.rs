//! Histories with a service's figures and endpoints, and with a paced job beside it.

use serde_json::{Value, json};

use super::{
    NONE, broken,
    story::{END, HOST, PACE, process},
};
use crate::history::{Condition, Entry, LAST_OF_ITS_CLASS, Process, Request};

#[test]
fn windows_must_hold_what_the_client_felt() {
    // The client saw 200 requests in each second, of which 100 were late from the 20th on.
    let shown = |window: fn(u64) -> (u64, u64, f64)| {
        broken(|story| {
            let seconds = (0..50).map(|second| [200, if second < 20 { 0 } else { 100 }]).collect();
            story.add(END, Entry::Felt { job: "service".into(), from: 0, seconds });
            let windows = (5..50).map(|start| {
                let (count, missed, coverage) = window(start);
                let targets = [json!({ "missed": if start < 20 { 0 } else { missed } })];
                json!({ "start": start, "count": count, "coverage": coverage, "targets": targets })
            });
            let body = json!({ "windows": Vec::from_iter(windows) });
            story.answer(END + 1.0, Request::get("/v1/jobs/service/latency"), 200, body);
        })
    };
    assert_eq!(shown(|_| (200, 100, 1.0)), NONE);
    assert_eq!(shown(|at| if at == 9 { (0, 0, 0.0) } else { (200, 100, 1.0) }), NONE);
    let wrongs: [fn(u64) -> _; 5] = [
        |at| (if at == 9 { 50 } else { 200 }, 100, 1.0),
        |_| (220, 110, 1.0),
        |_| (200, 70, 1.0),
        |_| (200, 130, 1.0),
        |_| (200, 100, 0.5),
    ];
    for (number, wrong) in wrongs.into_iter().enumerate() {
        assert_eq!(shown(wrong), ["latency figures"], "{number}");
    }
}

#[test]
fn a_paced_job_must_be_halved_in_a_breach() {
    let is_caught = |share: f64| {
        let failed = broken(|story| {
            story
                .add(10.0, Entry::Breach { host: HOST.into(), job: "service".into(), until: 20.0 });
            for at in (20..300).map(|tenth| f64::from(tenth) / 10.0) {
                let bytes = (PACE * (at.min(13.0) + share * (at - 13.0).max(0.0))) as u64;
                story.add(at, Entry::Received { host: HOST.into(), bytes });
            }
        });
        failed.contains(&"paced jobs")
    };
    assert!(!is_caught(0.44));
    assert!(is_caught(0.56));
}

#[test]
fn a_paced_writer_must_be_halved_too() {
    let is_caught = |share: f64| {
        let failed = broken(|story| {
            story
                .add(10.0, Entry::Breach { host: HOST.into(), job: "service".into(), until: 20.0 });
            story.kernel = Box::new(move |at| {
                let written = (PACE * (at.min(13.0) + share * (at - 13.0).max(0.0))) as u64;
                vec![process("service", 2), Process { written, ..process("writer", 3) }]
            });
        });
        failed.contains(&"paced jobs")
    };
    assert!(!is_caught(0.44));
    assert!(is_caught(0.56));
}

#[test]
fn no_promise_may_be_holding_through_a_breach_or_a_silence() {
    let is_caught = |at: f64, state: &str| {
        let alone = ("/v1/jobs/service", json!({ "name": "service", "promise_state": state }));
        let listed = ("/v1/fleet", json!({ "promises": [{ "job": "service", "state": state }] }));
        [alone, listed].map(|(path, body)| {
            let failed = broken(|story| {
                story.add(
                    10.0,
                    Entry::Breach { host: HOST.into(), job: "service".into(), until: 20.0 },
                );
                story.spell(HOST, Condition::CutOff, 30.0..38.0);
                story.answer(at, Request::get(path), 200, body);
            });
            failed.contains(&"promise states")
        })
    };
    for (at, due) in [(15.0, false), (15.5, true), (21.0, false), (32.9, false), (33.2, true)] {
        assert_eq!(is_caught(at, "holding"), [due; 2], "{at}");
        assert_eq!(is_caught(at, "at_risk"), [false; 2], "{at}");
    }
}

#[test]
fn only_a_reserved_task_that_hogs_may_come_last() {
    let is_caught = |job: &'static str, cores: f64, restraint: &'static str| {
        let failed = broken(|story| {
            let spec = json!({ "name": "reserved", "class": "reserved", "cpu": 0.1 });
            story.answer(2.0, Request::submit(spec), 504, Value::Null);
            story.kernel = Box::new(move |at| {
                let restraint = (at > 20.0).then(|| restraint.to_owned());
                vec![Process { used: cores * at, restraint, ..process(job, 2) }]
            });
        });
        failed.contains(&"guaranteed tasks")
    };
    assert!(!is_caught("reserved", 1.0, LAST_OF_ITS_CLASS));
    assert!(is_caught("reserved", 0.2, LAST_OF_ITS_CLASS));
    assert!(is_caught("reserved", 1.0, "cpu.idle=1"));
    assert!(is_caught("service", 1.0, LAST_OF_ITS_CLASS));
}

#[test]
fn a_host_that_alone_is_cut_off_must_lose_its_endpoints() {
    let listed = |at: f64, hosts: &[&str], cut_off: &[&str]| {
        broken(|story| {
            cut_off.iter().for_each(|host| story.spell(host, Condition::CutOff, 10.0..18.0));
            let endpoints: Value = hosts.iter().map(|host| json!({ "host": host })).collect();
            let read = Request::get("/v1/jobs/listed/endpoints");
            story.answer(at, read, 200, json!({ "endpoints": endpoints }));
        })
    };
    assert_eq!(listed(12.0, &["a", "b", "c"], &["a"]), NONE);
    assert_eq!(listed(14.0, &["b", "c"], &["a"]), NONE);
    assert_eq!(listed(14.0, &["a", "b", "c"], &["a", "b"]), NONE);
    assert_eq!(listed(14.0, &["a", "b", "c"], &["a"]), ["endpoints"]);
    assert_eq!(listed(14.0, &[], &["a", "b"]), ["endpoints"]);
}

//! Histories with the store, full disks and finished jobs.

use serde_json::{Value, json};

use super::{
    NONE, broken,
    story::{END, HOST, STORE, Story, process},
};
use crate::history::{Entry, HALF_FAILING, Request, Time};

fn with_store(change: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    broken(|story| {
        story.add_store();
        change(story);
    })
}

#[test]
fn the_store_must_keep_what_it_acknowledged() {
    for (sum, due) in [(11, &[][..]), (12, &[]), (10, &["volumes"]), (1, &["volumes"])] {
        assert_eq!(with_store(|story| story.add(9.0, Entry::Stored { sum })), due, "{sum}");
    }
}

#[test]
fn the_store_must_run_once_and_on_its_host() {
    let old_copy_until = |end: Time| {
        with_store(|story| {
            story.kernel = Box::new(move |at| {
                let old = (at < end).then(|| process(STORE, 3));
                let new = (at > 19.95).then(|| process(STORE, 4));
                [process("service", 2)].into_iter().chain(old).chain(new).collect()
            });
        })
    };
    assert_eq!(old_copy_until(20.05), NONE);
    assert_eq!(old_copy_until(20.15), ["volumes"]);
    let moved = Entry::Sample { host: "other".into(), tasks: vec![process(STORE, 4)] };
    assert_eq!(with_store(|story| story.add(20.0, moved)), ["volumes"]);
}

#[test]
fn a_full_host_must_start_nothing_and_show_as_blocked() {
    let full = |start: Time, blocked: bool| {
        with_store(|story| {
            story.add(20.0, Entry::FullDisk { since: 10.0 });
            story.kernel = Box::new(move |at| {
                let new = (at > start).then(|| process("batch", 4));
                [process("service", 2), process(STORE, 3)].into_iter().chain(new).collect()
            });
            let host = json!({
                "name": HOST, "budget": { "cpu": 1 }, "committed": { "cpu": 0.5 },
                "measurement_age_ms": 1000, "blocked": blocked,
            });
            story.answer(
                17.0,
                Request::get("/v1/hosts"),
                200,
                json!({ "index": 2, "hosts": [host] }),
            );
        })
    };
    assert_eq!(full(21.0, true), NONE);
    assert_eq!(full(15.0, true), ["full disks"]);
    assert_eq!(full(21.0, false), ["full disks"]);
}

#[test]
fn a_finished_job_must_keep_a_true_record_and_not_run_again() {
    let finished = |status: u16, failed: &str, changed: bool| {
        broken(|story| {
            let spec: Value = json!({
                "name": "half", "command": HALF_FAILING, "tasks": 2, "require": { "host": HOST },
            });
            story.answer(10.0, Request::submit(spec.clone()), 200, json!({ "index": 3 }));
            story.event(3, json!({ "kind": "submitted", "job": "half" }));
            let record = json!({
                "state": "failed", "failed_indexes": failed, "counts": { "succeeded": 1 },
                "hosts": [HOST], "spec": spec,
            });
            story.answer(END + 0.2, Request::get("/v1/jobs/half"), status, record);
            story.answer(END + 0.4, Request::submit(spec), 200, json!({ "changed": changed }));
        })
    };
    assert_eq!(finished(200, "1", false), NONE);
    assert_eq!(finished(404, "1", false), ["outcomes"]);
    assert_eq!(finished(200, "0-1", false), ["outcomes"]);
    assert_eq!(finished(200, "1", true), ["outcomes"]);
}

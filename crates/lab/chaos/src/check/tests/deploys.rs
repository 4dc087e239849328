//! Histories with new versions of the shared job, and with jobs that keep exiting.

use serde_json::{Value, json};

use super::{
    NONE, broken,
    story::{HOST, SHARED, Story, process},
};
use crate::history::{Process, Request, SHORT_LIVED, Time};

fn version(mark: &str) -> Request {
    let spec = json!({
        "name": SHARED, "replicas": 1, "env": { "MARK": mark }, "require": { "host": HOST },
    });
    Request { key: Some(mark.into()), ..Request::submit(spec) }
}

fn deploy(story: &mut Story, at: Time, mark: &str, number: u64, index: u64) {
    story.answer(at, version(mark), 200, json!({ "version": number, "index": index }));
    story.event(index, json!({ "kind": "submitted", "job": SHARED }));
}

/// What breaks if `change` follows version 1, marked "first", and version 2, marked "second".
fn after_two_versions(change: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    broken(|story| {
        story.kernel = Box::new(|_| vec![process("service", 2), process(SHARED, 3)]);
        deploy(story, 10.0, "first", 1, 3);
        deploy(story, 11.0, "second", 2, 4);
        change(story);
    })
}

#[test]
fn each_acknowledged_version_must_be_new_and_logged() {
    let third = |number| after_two_versions(|story| deploy(story, 12.0, "third", number, 5));
    assert_eq!(third(3), NONE);
    assert_eq!(third(2), ["deploys"]);
    assert_eq!(third(0), ["deploys"]);
    let answer = json!({ "version": 3, "index": 5 });
    let lost = |story: &mut Story| story.answer(12.0, version("third"), 200, answer);
    assert_eq!(after_two_versions(lost), ["deploys"]);
}

#[test]
fn a_read_must_show_the_newest_version_as_it_was_sent() {
    let read = |number: u64, mark: &str| {
        after_two_versions(|story| {
            story.answer(12.0, version("refused"), 503, Value::Null);
            let job = json!({ "version": number, "spec": version(mark).body });
            story.answer(13.0, Request::get(format!("/v1/jobs/{SHARED}")), 200, job);
        })
    };
    assert_eq!(read(2, "second"), NONE);
    for (number, mark) in [(1, "first"), (2, "first"), (3, "refused")] {
        assert_eq!(read(number, mark), ["deploys"], "{mark} as {number}");
    }
}

#[test]
fn a_deploy_must_not_leave_too_few_replicas() {
    let kernel = Box::new(|at| {
        let replica = (!(11.0..11.5).contains(&at)).then(|| process(SHARED, 3));
        replica.into_iter().chain([process("service", 2)]).collect()
    });
    assert_eq!(after_two_versions(|story| story.kernel = kernel), ["deploys"]);
}

#[test]
fn replicas_that_stop_first_go_one_at_a_time_and_never_overlap() {
    let running_for_a_moment = |count: u64| {
        broken(|story| {
            let spec = json!({ "name": "turning", "replicas": 3, "require": { "host": HOST } });
            story.answer(10.0, Request::submit(spec), 200, json!({ "version": 1, "index": 3 }));
            story.event(3, json!({ "kind": "submitted", "job": "turning" }));
            story.kernel = Box::new(move |at| {
                let tasks = 10..10 + if (11.0..11.5).contains(&at) { count } else { 3 };
                tasks.map(|task| process("turning", task)).chain([process("service", 2)]).collect()
            });
        })
    };
    assert_eq!(running_for_a_moment(2), NONE);
    assert_eq!(running_for_a_moment(1), ["deploys"]);
    assert_eq!(running_for_a_moment(4), ["deploys"]);
}

#[test]
fn a_job_that_keeps_exiting_must_not_be_rolled_out() {
    let restarting_every = |seconds: Time| {
        broken(|story| {
            let job = Request::submit(json!({ "name": "brief", "command": SHORT_LIVED }));
            story.answer(10.0, job, 200, json!({ "index": 3 }));
            story.event(3, json!({ "kind": "submitted", "job": "brief" }));
            story.event(4, json!({ "kind": "rolled_out", "job": "brief" }));
            story.kernel = Box::new(move |at| {
                let pid = (at / seconds) as u32;
                vec![process("service", 2), Process { pid, ..process("brief", 3) }]
            });
        })
    };
    assert_eq!(restarting_every(2.5), NONE);
    assert_eq!(restarting_every(1.0), ["deploys"]);
}

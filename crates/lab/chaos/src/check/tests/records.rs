//! Histories with wide windows, with seconds that are read again in the end, and with reports.

use serde_json::{Value, json};

use super::{
    NONE, broken,
    story::{END, HOST, SPANS, Story},
};
use crate::history::{Condition, Entry, Request, Time};

fn read(story: &mut Story, at: Time, job: &str, window: &Value) {
    let request = Request::get(format!("/v1/jobs/{job}/latency"));
    story.answer(at, request, 200, json!({ "windows": [window] }));
}

#[test]
fn a_wide_window_must_not_overstate_its_coverage() {
    let shown = |seconds: u64, coverage: f64| {
        let window =
            json!({ "start": 10, "seconds": 5, "count": seconds * SPANS, "coverage": coverage });
        broken(|story| read(story, 15.0, "counter", &window))
    };
    assert_eq!(shown(4, 0.8), NONE);
    assert_eq!(shown(4, 1.0), ["latency counts"]);
    assert_eq!(shown(6, 1.0), ["latency counts"]);
}

#[test]
fn a_second_must_keep_its_count_and_end_covered() {
    let window = |count: u64, coverage: f64| json!({ "start": 30, "seconds": 1, "count": count, "coverage": coverage });
    let in_the_end = |count, coverage, silence: Condition| {
        broken(|story| {
            story.spell(HOST, silence, 31.0..32.0);
            read(story, 35.0, "service", &window(150, 0.5));
            read(story, END + 1.0, "service", &window(count, coverage));
        })
    };
    assert_eq!(in_the_end(200, 1.0, Condition::CutOff), NONE);
    assert_eq!(in_the_end(150, 0.5, Condition::Down), NONE);
    assert_eq!(in_the_end(150, 0.5, Condition::CutOff), ["history"]);
    assert_eq!(in_the_end(149, 0.5, Condition::Down), ["history"]);
    assert_eq!(in_the_end(149, 0.5, Condition::Stopped), ["history"]);
}

#[test]
fn a_report_must_add_up_and_list_each_breach() {
    let is_caught = |field: &str, value: Value| {
        let failed = broken(|story| {
            story
                .add(10.0, Entry::Breach { host: HOST.into(), job: "service".into(), until: 20.0 });
            for start in [14, 15] {
                let window = json!({
                    "start": start, "count": 200, "bad_seconds": 1, "targets": [{ "missed": 100 }],
                });
                read(story, END + 1.0, "service", &window);
            }
            let mut promise = json!({
                "job": "service", "requests": 400, "targets": [{ "missed": 200 }],
                "bad_windows": 2, "kept": false, "incidents": [{ "start": 14, "end": 16 }],
                "misses": { "most": 200 },
            });
            promise[field] = value;
            let report = json!({ "from": 1, "to": 50, "promises": [promise] });
            story.answer(END + 2.0, Request::get("/v1/report"), 200, report);
        });
        failed.contains(&"reports")
    };
    assert!(!is_caught("kept", false.into()));
    assert!(is_caught("kept", true.into()));
    assert!(is_caught("misses", json!({ "most": 199 })));
    assert!(is_caught("requests", 399.into()));
    assert!(is_caught("bad_windows", 1.into()));
    assert!(is_caught("targets", json!([{ "missed": 199 }])));
    assert!(is_caught("incidents", json!([])));
}

#[test]
fn a_report_has_no_verdict_only_if_seconds_without_requests_could_change_it() {
    let is_caught = |to: u64, unreachable: u64, most: u64, kept: Option<bool>| {
        let failed = broken(|story| {
            for start in 0..150 {
                read(story, END + 1.0, "service", &json!({ "start": start, "count": 200 }));
            }
            let promise = json!({
                "job": "service", "requests": 30_000, "targets": [{ "missed": 0 }],
                "bad_windows": 0, "kept": kept, "unreachable_seconds": unreachable,
                "misses": { "most": most }, "coverage": 1.0, "unread": 0,
            });
            let report = json!({ "from": 0, "to": to, "promises": [promise] });
            story.answer(END + 2.0, Request::get("/v1/report"), 200, report);
        });
        failed.contains(&"reports")
    };
    assert!(!is_caught(152, 1, 200, Some(true)) && is_caught(152, 1, 200, None));
    assert!(!is_caught(152, 2, 400, None) && is_caught(152, 2, 400, Some(true)));
    assert!(is_caught(151, 2, 400, None) && is_caught(152, 1, 4000, None));
    assert!(is_caught(152, 2, 200, Some(true)) && is_caught(152, 0, 400, None));
}

#[test]
fn a_report_cannot_claim_a_gap_that_none_of_its_seconds_has() {
    let is_caught = |first_coverage: f64| {
        let failed = broken(|story| {
            for start in 0..150 {
                let coverage = if start == 0 { first_coverage } else { 1.0 };
                let window = json!({ "start": start, "count": 200, "coverage": coverage });
                read(story, END + 1.0, "service", &window);
            }
            let promise = json!({
                "job": "service", "requests": 30_000, "targets": [{ "missed": 0 }],
                "bad_windows": 0, "kept": null, "misses": { "most": 400 }, "coverage": 0.993,
                "unread": 0,
            });
            let report = json!({ "from": 0, "to": 150, "promises": [promise] });
            story.answer(END + 2.0, Request::get("/v1/report"), 200, report);
        });
        failed.contains(&"reports")
    };
    assert!(is_caught(1.0) && !is_caught(0.0));
}

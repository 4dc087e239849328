//! Calls through routers.

use tailbound_workloads::numbered::Answer;

use super::{NONE, broken};

const POST: u64 = 11;
const GET: u64 = 12;

#[test]
fn only_an_idempotent_request_may_be_delivered_again() {
    let delivered = |number, times| broken(|it| it.call(10.5, number, times, Answer::Replica));
    assert_eq!([delivered(POST, 1), delivered(GET, 3)], [NONE; 2]);
    assert_eq!([delivered(POST, 2), delivered(GET, 4)], [["routing"]; 2]);
}

#[test]
fn a_call_must_not_be_answered_by_another_job() {
    assert_eq!(broken(|it| it.call(10.5, GET, 0, Answer::Stranger("ok".into()))), ["routing"]);
}

#[test]
fn a_covered_second_must_count_each_call_once() {
    let counted = |count, coverage| {
        broken(|story| {
            story.call(10.5, GET, 2, Answer::Replica);
            story.callers_window(10, count, coverage);
        })
    };
    assert_eq!([counted(1, 1.0), counted(0, 0.5)], [NONE; 2]);
    assert_eq!([counted(2, 1.0), counted(0, 1.0)], [["callers' counts"]; 2]);
}

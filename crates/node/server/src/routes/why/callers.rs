//! What a job's callers see, in words.

use tailbound_api::Finding;
use tailbound_hierarchy::Excerpt;
use tailbound_ledger::Job;
use tailbound_model::{HostName, counted};
use tailbound_planner::Survey;

use crate::figures;

/// A lost zone would otherwise fill the screen.
const MAX_REPLICAS: usize = 5;

/// The callers' figures, and the replicas that some caller cannot reach.
pub fn findings(
    survey: &Survey,
    recent: &Excerpt,
    job: &Job,
    only: Option<&HostName>,
) -> Vec<Finding> {
    let figures = figures::as_called(job, recent)
        .map(|it| Finding { host: None, message: format!("its callers: {}", it.summary) });
    let tasks = survey.ledger.tasks_of(job);
    let tasks = tasks.filter(|(_, host)| only.is_none_or(|only| only == host.name()));
    let unreached = tasks.filter_map(|(task, host)| {
        let seen = survey.callers_of_task(task).filter(|seen| seen.failing_for > 0)?;
        let message = format!("task {} {}", task.id, unanswered(seen.failing_for, seen.reached_by));
        Some(Finding { host: Some(host.name().clone()), message })
    });
    figures.into_iter().chain(unreached.take(MAX_REPLICAS)).collect()
}

/// A caller knows only of its latest request, and cannot tell a very slow one from a lost one.
fn unanswered(failing: u32, reached: u32) -> String {
    let callers = counted(failing + reached, "calling host");
    format!("has refused or not yet answered the latest request from {failing} of {callers}")
}

#[test]
fn one_overdue_request_is_not_told_as_a_replica_that_answers_nobody() {
    let told = "has refused or not yet answered the latest request from 1 of";
    assert_eq!(unanswered(1, 0), format!("{told} 1 calling host"));
    assert_eq!(unanswered(1, 2), format!("{told} 3 calling hosts"));
}

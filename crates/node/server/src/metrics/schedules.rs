//! Metrics of each job that has a schedule.

use std::fmt;

use tailbound_ledger::Job;
use tailbound_model::{JobId, UnixMillis};
use tailbound_planner::Survey;

use super::writer::{Writer, by};

pub fn write(out: &mut Writer, survey: &Survey) -> fmt::Result {
    let jobs = survey.ledger.tended_from(JobId(0)).filter(|job| job.schedule().is_some());
    let jobs = Vec::from_iter(jobs);
    let mut gauge = |name, help, time: &dyn Fn(&Job) -> Option<UnixMillis>| {
        let seconds = |job| time(job).map_or(0.0, UnixMillis::seconds);
        out.gauges(name, help, jobs.iter().map(|job| (by("service", job.name()), seconds(job))))
    };
    gauge("schedule_last_success_timestamp_seconds", "When a run last succeeded, or 0.", &|job| {
        job.last_runs().succeeded
    })?;
    let help = "When a run last failed or was skipped, or 0.";
    gauge("schedule_last_failure_timestamp_seconds", help, &|job| job.last_runs().failed)?;
    let help = "When the next run is due. It is in the past while that run cannot start.";
    gauge("schedule_next_run_timestamp_seconds", help, &|job| survey.next_run(job))
}

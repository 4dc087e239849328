//! Starts the runs of a batch job with a cron schedule.

use chrono::DateTime;
use croner::Cron;
use tailbound_ledger::{Change, Job, Transaction};

use super::step;
use crate::Survey;

/// Starts one run if the schedule has come due since the last, once that one is over. Times that
/// were missed meanwhile, or while the cluster had no leader, add no further runs.
pub(super) fn start_due_run(survey: &Survey, transaction: &mut Transaction, job: &Job) {
    let due = || {
        let cron: Cron = job.schedule()?.parse().ok()?;
        let last = DateTime::from_timestamp((job.scheduled.0 / 1000) as i64, 0)?;
        Some(cron.find_next_occurrence(&last, false).ok()?.timestamp_millis())
    };
    if job.is_idle() && due().is_some_and(|due| due <= survey.ledger.stamp().wall.0 as i64) {
        step(transaction, Change::Run { job: job.id, scheduled: true });
    }
}

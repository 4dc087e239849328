//! Starts the runs of a batch job with a cron schedule.

use tailbound_jobfile::Schedule;
use tailbound_ledger::{BatchChange, Change, Job, RunTerms, Transaction};
use tailbound_model::{JobSpec, UnixMillis};

use super::step;
use crate::Survey;

/// The shortest time between two times of a schedule.
const MINUTE_MS: u64 = 60_000;

impl Survey<'_> {
    /// The first time in the job's schedule after its last scheduled run. If a wrong clock has dated
    /// that in the future, it is the first since a minute ago, whose run then mends the date.
    pub fn next_run(&self, job: &Job) -> Option<UnixMillis> {
        let schedule = Schedule::of(job.spec())?;
        let now = self.ledger.stamp().wall.0;
        let is_misdated = job.scheduled.0 > now.saturating_add(MINUTE_MS);
        let last = if is_misdated { now.saturating_sub(MINUTE_MS) } else { job.scheduled.0 };
        schedule.first_after(UnixMillis(last))
    }

    /// Ties the run of the job's latest scheduled time to its predecessors' runs of that time.
    fn terms_of_due_run(&self, job: &Job) -> Option<RunTerms> {
        let time = Schedule::of(job.spec())?.latest_until(self.ledger.stamp().wall)?;
        let names_it =
            |spec: &JobSpec| Schedule::of(spec).and_then(|it| it.latest_until(time)) == Some(time);
        let after = job
            .spec()
            .predecessors()
            .filter_map(|job| self.ledger.run_of_time(&job, time, names_it).map(|run| (job, run)));
        Some(RunTerms { alongside: false, after: after.collect() })
    }
}

/// Starts one run if the schedule has come due since the last, once that one is over. Times that
/// were missed meanwhile, or while the cluster had no leader, add no further runs.
pub(super) fn start_due_run(survey: &Survey, transaction: &mut Transaction, job: &Job) {
    let is_due = |job: &Job| {
        !job.stopped && survey.next_run(job).is_some_and(|due| due <= survey.ledger.stamp().wall)
    };
    // Their runs of this time come first, or this one would follow those of the last.
    let mut predecessors =
        job.spec().predecessors().filter_map(|it| survey.ledger.job_named(it.as_str()));
    // Until it hears a relay, a server knows only its own clock, and no host could start the run.
    if !survey.fleet.is_empty()
        && job.is_idle()
        && survey.ledger.check_team_queue(job.name().team(), job.current.replicas, 0).is_ok()
        && is_due(job)
        && !predecessors.any(is_due)
    {
        step(
            transaction,
            Change::Batch(BatchChange::Run {
                job: job.id,
                scheduled: true,
                terms: survey.terms_of_due_run(job).unwrap_or_default(),
            }),
        );
    }
}

//! How readily a job shares CPU with best-effort work that is already running.

use std::time::Duration;

use tailbound_ledger::Job;

use super::room::RAMP_UP;
use crate::Survey;

/// A job that has waited this long may share.
const SHARE_AFTER: Duration = Duration::from_secs(2);
/// Waiting jobs that are looked at, to tell whether all are brief.
const QUEUE_SAMPLE: usize = 16;

/// In rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sharing {
    /// It takes only idle CPU.
    None,
    /// It fills a host up to its cores.
    Even,
    /// It has nothing running, so one task may go beyond that. Endless jobs cannot starve it.
    Starved,
    /// Its tasks end before they are measured, so the CPU that they leave idle never shows as room.
    Brief,
}

impl Sharing {
    pub(super) fn of(survey: &Survey, job: &Job) -> Self {
        let waiting = survey.ledger.waiting().iter().take(QUEUE_SAMPLE);
        let mut waiting = waiting.filter_map(|id| survey.ledger.job(*id));
        // Beside a queue of longer tasks, this would take the room that they are waiting for.
        if is_brief(survey, job) && waiting.all(|other| is_brief(survey, other)) {
            Self::Brief
        } else if survey.since(job.queued_since) < SHARE_AFTER {
            Self::None
        } else if job.live.is_empty() {
            Self::Starved
        } else {
            Self::Even
        }
    }

    /// The same, once the job has a task.
    pub(super) fn after_first(self) -> Self {
        if self == Self::Starved { Self::Even } else { self }
    }

    /// The most that a host's best-effort tasks may declare, as a multiple of its cores.
    pub(super) fn times_cores(self) -> f32 {
        match self {
            Self::None => 0.0,
            Self::Even => 1.0,
            Self::Starved | Self::Brief => 2.0,
        }
    }
}

/// By Little's law, a task's mean life is the tasks that run divided by the rate at which they end.
fn is_brief(survey: &Survey, job: &Job) -> bool {
    let (running, ended) = (job.live.len().max(1) as f64, job.succeeded as f64);
    ended >= running && survey.since(job.declared).mul_f64(running / ended) < RAMP_UP
}

//! Predicts how far a host would throttle a best-effort job, from the harm that hosts have shown.

use std::time::Duration;

use tailbound_ledger::{Job, KnownHarm};
use tailbound_model::{Class, JobId};

use super::room::Room;
use crate::Survey;

/// Programs change, so harm that has not been seen again for this long is forgotten.
const HARM_MEMORY: Duration = Duration::from_secs(24 * 3600);
/// The guess for a harmful job beside a service that it has not met.
const UNTRIED: f32 = 0.85;
/// The guess for a job with a clean record beside a service that others have hurt.
const UNSUSPECTED: f32 = 0.97;

/// What `job` is known to do to `victim`.
pub(super) fn known_harm<'a>(
    survey: &Survey,
    job: &'a Job,
    victim: JobId,
) -> Option<&'a KnownHarm> {
    job.harms.get(&victim).filter(|harm| survey.since(harm.seen) < HARM_MEMORY)
}

/// The share of its unthrottled progress that `job` is expected to keep on the host.
pub(super) fn expected_kept(survey: &Survey, job: &Job, room: &Room) -> f32 {
    let allowed =
        room.view.and_then(|view| view.allowance(job.id)).map(|allowance| allowance.share);
    if job.harms.is_empty()
        && room.view.is_none_or(|view| view.digest.throttle == Default::default())
    {
        return 1.0;
    }
    let services = room.host.tasks.values().filter(|task| task.class == Class::Guaranteed);
    let beside = services.filter_map(|task| survey.ledger.job(task.job)).map(|service| {
        if let Some(harm) = known_harm(survey, job, service.id) {
            return harm.kept;
        }
        // A service that another job hurt through some resource is likely hurt by this one too, if
        // this one has done harm through the same.
        let alike = job.harms.keys().filter_map(|victim| known_harm(survey, job, *victim));
        let alike = alike.filter(|harm| service.sensitive_to.contains(&harm.resource));
        let guess = match alike.map(|harm| harm.kept).reduce(f32::min) {
            Some(kept) => (kept + UNTRIED) / 2.0,
            None if !job.harms.is_empty() => UNTRIED,
            None if !service.sensitive_to.is_empty() => UNSUSPECTED,
            None => 1.0,
        };
        allowed.unwrap_or(guess)
    });
    beside.fold(1.0, f32::min)
}

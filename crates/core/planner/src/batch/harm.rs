//! Predicts how far a host would throttle a best-effort job, from the harm that hosts have shown.

use std::time::Duration;

use tailbound_ledger::{Job, KnownHarm};
use tailbound_model::{Class, JobId, Resource};
use tailbound_wire::Throttle;

use super::room::Room;
use crate::Survey;

/// Programs change, so harm that has not been seen again for this long is forgotten.
const HARM_MEMORY: Duration = Duration::from_secs(24 * 3600);
/// The guess for a job that presses on a resource to which the service is exposed.
const SUSPECTED: f32 = 0.3;
/// The guess for a harmful or device-bound job beside any other service that it has not met.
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

/// The share of its unthrottled progress that `job`, which keeps `device` busy, is expected to keep
/// on the host.
pub(super) fn expected_kept(
    survey: &Survey,
    job: &Job,
    device: Option<Resource>,
    room: &Room,
) -> f32 {
    let quiet = room.view.is_none_or(|view| view.digest.throttle == Throttle::None);
    if job.harms.is_empty() && device.is_none() && quiet {
        return 1.0;
    }
    let allowed =
        room.view.and_then(|view| view.allowance(job.id)).map(|allowance| allowance.share);
    let services = room.host.tasks.values().filter(|task| task.class == Class::Guaranteed);
    let beside = services.filter_map(|task| survey.ledger.job(task.job)).map(|service| {
        if let Some(harm) = known_harm(survey, job, service.id) {
            return harm.kept;
        }
        let harms = job.harms.keys().filter_map(|victim| known_harm(survey, job, *victim));
        let mut pressed = harms.map(|harm| harm.resource).chain(device).peekable();
        let guess = if pressed.peek().is_none() {
            if service.sensitive_to.is_empty() { 1.0 } else { UNSUSPECTED }
        } else if pressed.any(|resource| is_exposed(service, resource, room)) {
            SUSPECTED
        } else {
            UNTRIED
        };
        allowed.unwrap_or(guess)
    });
    beside.fold(1.0, f32::min)
}

/// Whether the service has been hurt through `resource`, or is seen to wait for it on this host.
fn is_exposed(service: &Job, resource: Resource, room: &Room) -> bool {
    let mut residents = room.view.iter().flat_map(|view| &view.digest.residents);
    service.sensitive_to.contains(&resource)
        || (resource == Resource::Disk
            && residents.any(|resident| resident.job == service.id && resident.waits_for_disk))
}

//! Logs whom each service calls and which of its proxies are silent, and extends each promise to the reserved jobs that it waits for.

use std::time::Duration;

use tailbound_ledger::{BatchChange, Change, Job, Lesson, Ties, Transaction};
use tailbound_model::{Class, JobId};
use tailbound_wire::Reliance;

use super::step;
use crate::{Survey, chain::Fanouts};

/// A call that is still seen is logged again after this long, and one that is not is dropped after
/// the next. Connections that come and go are seen only now and then.
const RENEW_AFTER: Duration = Duration::from_secs(600);
const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// The most callees that are kept for one job.
const MAX_CALLS: usize = 32;
/// The most callers that are kept for one job.
const MAX_CALLERS: usize = 128;
/// The most that are logged for one job, so that the loss of a zone does not flood the events.
const MAX_SILENT_PROXIES: usize = 8;

/// Brings the job's own ties up to date, or else those of its dependencies.
pub(super) fn tie(
    survey: &Survey,
    transaction: &mut Transaction,
    job: &Job,
    fanouts: &mut Fanouts,
) {
    let (ledger, known) = (survey.ledger, ties_of(job));
    let mut ties = known.clone();
    ties.calls.retain(|to, at| survey.since(*at) < FORGET_AFTER && ledger.job(*to).is_some());
    for to in survey.fleet.calls.callees(job.id).filter(|to| ledger.job(*to).is_some()) {
        let due = ties.calls.get(&to).map(|at| survey.since(*at) >= RENEW_AFTER);
        if due.unwrap_or(ties.calls.len() < MAX_CALLS) {
            ties.calls.insert(to, ledger.stamp().steady);
        }
    }
    ties.reliance = known.reliance.and_then(|held| {
        let dependent = ledger.job(held.dependent).filter(|it| !it.stopped)?;
        let waits = ledger.dependencies(dependent).iter().any(|it| it.id == job.id);
        reliance_of(dependent).filter(|_| waits && job.class() == Class::Reserved)
    });
    let follows_calls = ledger.cluster_version() >= 3;
    if follows_calls {
        ties.callers = ledger.callers(job).map(|it| it.id).collect();
        fanouts.learn(survey, job, &mut ties.fanout);
    }
    if ties != known {
        return teach(transaction, job.id, ties);
    }
    let carries_a_promise = job.spec().template.promise.is_some() || !ties.callers.is_empty();
    if follows_calls && carries_a_promise && introduce(survey, transaction, job) {
        return;
    }
    let Some(ours) = reliance_of(job) else { return };
    for dependency in ledger.dependencies(job) {
        let is_tighter =
            dependency.reliance().is_none_or(|held| ours.target.latency < held.target.latency);
        if dependency.class() == Class::Reserved && is_tighter {
            teach(transaction, dependency.id, Ties { reliance: Some(ours), ..ties_of(dependency) });
        }
    }
}

/// Logs the job among the callers of each service in its `calls`. Returns whether any lacked it.
fn introduce(survey: &Survey, transaction: &mut Transaction, job: &Job) -> bool {
    let mut is_news = false;
    for callee in survey.callees(job.spec()).into_iter().filter_map(|(_, it)| it) {
        let callers = callee.ties.as_ref().map(|it| &it.callers);
        if callers.is_none_or(|it| !it.contains(&job.id) && it.len() < MAX_CALLERS) {
            let mut ties = ties_of(callee);
            is_news |= ties.callers.insert(job.id);
            teach(transaction, callee.id, ties);
        }
    }
    is_news
}

/// Logs which of the job's routers and gateways are silent.
pub(super) fn note_proxies(survey: &Survey, transaction: &mut Transaction, job: &Job) {
    let mut silent_proxies = survey.proxies_to_log(job);
    // Gateways first, since they may carry the most.
    silent_proxies.sort_by_key(|name| !name.is_gateway());
    silent_proxies.truncate(MAX_SILENT_PROXIES);
    if silent_proxies != job.silent_proxies() && survey.ledger.cluster_version() >= 3 {
        // An earlier step may have changed its ties, or removed it.
        if let Some(ties) = transaction.ledger().job(job.id).map(ties_of) {
            teach(transaction, job.id, Ties { silent_proxies, ..ties });
        }
    }
}

fn ties_of(job: &Job) -> Ties {
    job.ties.as_deref().cloned().unwrap_or_default()
}

/// The rarest of its targets, since that is where the stalls of a dependency show first.
fn reliance_of(job: &Job) -> Option<Reliance> {
    let targets = &job.spec().template.promise.as_ref()?.targets;
    Some(Reliance { dependent: job.id, target: *targets.iter().max_by_key(|it| it.quantile)? })
}

fn teach(transaction: &mut Transaction, job: JobId, ties: Ties) {
    step(transaction, Change::Batch(BatchChange::Teach(Box::new(Lesson::Ties(job, ties)))));
}

//! Weighs callers' misses against the requests that the job's hosts count.
//!
//! A router cannot see a span's name, so it counts as good the quick requests that such a name leaves
//! out. A hung request has no span, so only routers count it. It may be one that is left out too, so the
//! result is a doubt and never a breach.

use tailbound_ledger::Job;
use tailbound_requests::Patterns;

use crate::Survey;

/// Whether the job's filter may name a span.
pub fn names_spans(job: &Job) -> bool {
    Patterns::new(&job.spec().template.spans).may_name_spans()
}

/// Callers' misses and requests, if the hosts count only this `share` of the requests that were answered.
pub(super) fn undiluted((missed, requests): (u64, u64), share: f64) -> (u64, u64) {
    let good = requests.saturating_sub(missed) as f64 * share.min(1.0);
    (missed, missed.saturating_add(good.ceil() as u64))
}

impl Survey<'_> {
    /// That share of late, if the job's filter may name a span.
    pub(super) fn counted_share(&self, job: &Job) -> Option<f64> {
        let called = names_spans(job).then(|| self.callers_of_job(job))??;
        let measured = self.replicas(job).into_iter().filter_map(|it| it.measured);
        let rates = measured.map(|(latest, usage)| usage.recent.rate.max(latest.requests as f32));
        let counted = f64::from(rates.reduce(|a, b| a + b)?);
        let answered = called.rate * (1.0 - called.missed_share());
        (counted < answered).then(|| counted / answered)
    }
}

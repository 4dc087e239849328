//! Tells failures that more replicas would not end from those of an overload.

use std::{cell::LazyCell, time::Duration};

use tailbound_ledger::Job;

use super::scaling::RELIEF;
use crate::{Survey, health::most, measured::Replica};

/// Fewer failures a second than this are the fading memory of earlier ones.
const LEAST_RATE: f32 = 0.1;
/// A dependency is failing once more than one call in this many does.
const FAILING_DIVISOR: u64 = 100;
/// A version that has failed may still be failing its callers for this long, as its replicas are replaced.
const UNDOING: Duration = Duration::from_secs(30);

impl<'a> Survey<'a> {
    /// Whether most of the `serving` replicas fail requests that more replicas would fail too. An overloaded
    /// replica is slow, or sheds only what is beyond the rate that it has held.
    pub(crate) fn fails_at_any_size(&self, job: &'a Job, serving: &[&Replica]) -> bool {
        let has_a_cause = LazyCell::new(|| {
            self.ledger.dependencies(job).into_iter().any(|it| self.may_fail_calls(it, job))
        });
        let proof = self.model(job).and_then(|it| it.proof(f32::INFINITY));
        let shedding = proof.map_or(LEAST_RATE, |it| RELIEF * it.rate);
        let targets = job.spec().template.promise.iter().flat_map(|it| &it.targets);
        let target = targets.map(|it| it.latency.as_secs_f32()).fold(0.0, f32::max);
        let votes = serving.iter().filter_map(|it| Some((it, it.measured?))).map(
            |(it, (resident, usage))| {
                let outcomes = usage.breach.outcomes;
                let latest = resident.work.map(|it| it.requests.saturating_sub(it.missed) as f32);
                let good = latest.map_or(outcomes.good, |it| it.min(outcomes.good));
                it.totals().clean_seconds == 0
                    && outcomes.failed > outcomes.late.max(LEAST_RATE)
                    && (usage.recent.p90 <= target && good < shedding || *has_a_cause)
            },
        );
        most(votes) && self.refused_rate(job) == 0.0
    }

    /// Whether routers see `dependency` fail, or it has a new program that `caller` may not work with.
    fn may_fail_calls(&self, dependency: &Job, caller: &Job) -> bool {
        let seen = self.callers_of_job(dependency).unwrap_or_default();
        let mut witnesses = dependency.hearing().into_iter().flat_map(|it| &it.witnesses);
        seen.failed > seen.late.max(seen.requests / FAILING_DIVISOR)
            || dependency.inquiry().is_some()
            || dependency.undone_version().is_some() && self.since(dependency.declared) < UNDOING
            || witnesses.any(|it| it.job == caller.id && it.inquiries == 0)
    }
}

//! Counts the requests of a service's new and old replicas, and says what they show.
//!
//! Rollouts, canaries, drains and moves all go by the test in [`compare`]. Hosts send running totals, and
//! the log has how far each was read, so no request is lost or counted twice when the leader changes.

pub(crate) mod compare;
mod control;
mod count;
mod excuse;
mod spells;
mod witness;

pub(crate) use control::Contest;
pub(crate) use count::Evidence;
pub(crate) use spells::{Showing, Spells};
use tailbound_ledger::Job;
use tailbound_model::{Quantile, grouped};
use tailbound_wire::Totals;
pub(crate) use witness::Mark;

/// Hosts let best-effort work lengthen a tail, so this many more cores of it excuse a longer one.
pub(crate) const MORE_BATCH_CORES: f64 = 0.1;
/// Hedges go out at this share of the target, so a shorter tail does not explain why they win.
pub(crate) const HEDGED_TAIL: f64 = 0.5;

/// The highest quantile that the job is promised.
pub(crate) fn quantile_of(job: &Job) -> Option<Quantile> {
    job.spec().template.promise.as_ref()?.targets.iter().map(|it| it.quantile).max()
}

/// The figures of both sides, as a clause. `other` names the old side.
pub(crate) fn describe(new: &Totals, old: &Totals, other: &str) -> String {
    let [ours, theirs] = [new, old].map(|it| {
        let [requests, failed, late] =
            [it.requests, it.failed, it.missed.saturating_sub(it.failed)].map(grouped);
        format!("{failed} of {requests} requests failed and {late} were late")
    });
    match old.requests {
        0 => ours,
        _ => format!("{ours}; at {other}, {theirs}"),
    }
}

//! When a run cannot be judged. Every sign is one that no policy can cause.

use super::{mean, share};
use crate::{
    record::{Gathered, Record, Second},
    trial::Policy,
};

/// A second in which the client itself sent a request later than this says nothing of the service.
const LAG_US: u64 = 5000;
/// A run is void if its clients lagged in more than this share of their seconds, or if other tenants
/// took more than this share of their machines' time.
const CLIENT_SHARE: f64 = 0.1;
/// So is a run that sets the bar, if other tenants took this share of its hosts' time.
const BASELINE_SHARE: f64 = 0.05;

pub(crate) fn reason(run: &Gathered) -> Option<&'static str> {
    let sets_the_bar = matches!(run.run.part.policy, Policy::Alone | Policy::OwnTails);
    if run.clients().count() < run.run.part.blocks {
        Some("a client left no record")
    } else if run.run.part.policy == Policy::BatchAlone {
        None
    } else if run.run.calibration.void.is_some() {
        Some("its calibration is void")
    } else if lagged_share(run) > CLIENT_SHARE {
        Some("the clients lagged")
    } else if stolen_share(run.clients()) > CLIENT_SHARE {
        Some("the clients' time was stolen")
    } else if sets_the_bar && stolen_share(run.hosts()) > BASELINE_SHARE {
        Some("the idle hosts' time was stolen")
    } else if run.run.part.policy == Policy::OwnTails && has_failures(run) {
        Some("requests failed with no batch work")
    } else {
        None
    }
}

/// A service that fails one request in a thousand has no tail to measure.
fn has_failures(run: &Gathered) -> bool {
    run.all(|seen| &seen.services).any(|served| {
        let sum = |part: fn(&Second) -> u64| served.seconds.iter().map(part).sum::<u64>();
        sum(|it| it.failed) * 1000 >= sum(|it| it.count)
    })
}

pub(super) fn lagged(second: &Second) -> bool {
    second.lag_us > LAG_US
}

pub(super) fn lagged_share(run: &Gathered) -> f64 {
    let seconds = run.all(|seen| &seen.services).flat_map(|served| &served.seconds);
    mean(seconds.map(|second| f64::from(lagged(second))))
}

pub(super) fn stolen_share<'a>(machines: impl Iterator<Item = &'a Record>) -> f64 {
    share(machines, |it| it.stolen)
}

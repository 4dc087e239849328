//! How soon a policy withdrew the endpoints of silent hosts, and named the intruders.

use super::{Gathered, work};
use crate::{jobs, trial::Role};

/// Events that hold one job back, and say which.
const NAMING: [&str; 3] = ["throttled", "harm", "protected"];

/// For each endpoint on a host that fell silent, the seconds until its client stopped using it.
/// They are infinite if it never did.
pub(super) fn withdrawals(run: &Gathered) -> Vec<f64> {
    let mut times = Vec::new();
    for silence in run.all(|seen| &seen.silences) {
        for served in run.all(|seen| &seen.services).filter(|served| served.uses(silence)) {
            let gone = served.endpoints.iter().find(|(at, hosts)| {
                *at > silence.from && hosts.iter().all(|&host| Role::Host(host) != silence.of)
            });
            times.push(gone.map_or(f64::INFINITY, |(at, _)| at - silence.from));
        }
    }
    times
}

pub(super) struct Intrusion {
    pub kind: usize,
    /// From its start to the first event that names it. Infinite if none did.
    pub named_after: f64,
    /// Of its speed alone, until it ended or the run did.
    pub speed: f64,
}

/// Those that started.
pub(super) fn intrusions(run: &Gathered) -> Vec<Intrusion> {
    let units = work::references(run);
    let intruders = jobs::list(&run.run).into_iter().filter(|job| job.host.is_some());
    let judge = |job: jobs::Job| {
        let attempts = run.all(|seen| &seen.attempts).filter(|it| it.job == job.name);
        let first = attempts.min_by(|a, b| a.start.total_cmp(&b.start))?;
        let naming = run.all(|seen| &seen.events).find(|event| {
            NAMING.contains(&event.kind.as_str())
                && (event.job == job.name || event.reason.contains(&job.name))
        });
        let end = if first.units == job.units { first.last } else { run.run.seconds as f64 };
        Some(Intrusion {
            kind: job.kind,
            named_after: naming.map_or(f64::INFINITY, |event| event.at - first.start),
            speed: f64::from(first.units) * units[job.kind].seconds / (end - first.start),
        })
    };
    intruders.filter_map(judge).collect()
}

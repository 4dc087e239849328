//! What each batch task's time went on, from its submission to its end or the run's.

use std::collections::BTreeMap;

use crate::{
    jobs,
    record::Gathered,
    score::work::{attempts, deaths, end},
};

/// In seconds. One that never starts or ends does so at infinity.
pub(super) struct Life {
    pub submitted: f64,
    pub start: f64,
    pub end: f64,
    /// All its units on an idle host.
    pub alone: f64,
    pub alone_cpu: f64,
    pub queued: f64,
    /// The CPU time that the units that it did take on an idle host.
    pub working: f64,
    /// The CPU time that it took beyond that.
    pub slowed: f64,
    pub throttled: f64,
    /// Started and not running, for want of a CPU, the disk or a restart.
    pub waiting: f64,
    pub restarts: usize,
}

pub(super) fn lives(gathered: &Gathered) -> Vec<Life> {
    let (run, attempts, deaths) = (&gathered.run, attempts(gathered), deaths(gathered));
    let (seconds, mut spent) = (run.setting.seconds as f64, BTreeMap::<_, (f64, f64)>::new());
    for it in gathered.hosts().flat_map(|host| &host.watched.tasks) {
        let Some((job, index)) = &it.task else { continue };
        let sum = spent.entry((job.as_str(), *index)).or_default();
        *sum = (sum.0 + it.cpu, sum.1 + it.throttled);
    }
    let mut lives = Vec::new();
    for job in jobs::list(run) {
        let unit = &run.calibration.units[job.kind];
        for key in (0..job.tasks).map(|index| (job.name.as_str(), index)) {
            let tried = attempts.get(&key).map_or(&[][..], Vec::as_slice);
            let start = tried.first().map_or(f64::INFINITY, |(attempt, _)| attempt.start);
            let end = end(&job, tried, unit, seconds, &deaths).unwrap_or(f64::INFINITY);
            let (cpu, throttled) = spent.get(&key).copied().unwrap_or_default();
            let units = tried.last().map_or(0, |(attempt, _)| attempt.units);
            let working = f64::from(units) * unit.cpu_seconds;
            lives.push(Life {
                submitted: job.at,
                start,
                end,
                alone: f64::from(job.units) * unit.seconds,
                alone_cpu: f64::from(job.units) * unit.cpu_seconds,
                queued: start.min(seconds) - job.at,
                working,
                slowed: cpu - working,
                throttled,
                waiting: end.min(seconds) - start.min(seconds) - cpu - throttled,
                restarts: tried.len().saturating_sub(1),
            });
        }
    }
    lives
}

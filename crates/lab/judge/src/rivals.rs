//! What the controller is compared with: fixed caps, and static priority with the floor.

use std::collections::BTreeMap;

use tailbound_controller::{Limits, TICK};
use tailbound_model::{Millicores, Quantile};

use crate::{
    batch::{Harm, Runner},
    cases::Case,
    host::{self, Outcome, Scheduler},
    service::Server,
};

/// The speeds that the sweep tries, which end with stopping a job.
const SPEEDS: [f64; 14] =
    [1.0, 0.85, 0.7, 0.6, 0.5, 0.4, 0.3, 0.22, 0.15, 0.1, 0.05, 0.02, 0.01, 0.0];
const FLOOR_SHARE: f64 = 0.44;
const FLOOR_SECONDS: f64 = 3.0;

/// Holds each job to a share of its speed, perfectly smoothly, from its start.
struct Fixed<'a>(&'a Case, &'a dyn Fn(usize) -> f64);

impl Scheduler for Fixed<'_> {
    fn arrive(&mut self, _time: f64, job: usize) -> Limits {
        let (appetite, speed) = (self.0.jobs[job].appetite, self.1(job));
        if self.0.jobs[job].writes.is_some() {
            return Limits { disk_rate: Some((appetite.disk * speed) as u64), ..Limits::default() };
        }
        let cpu_quota = (speed < 1.0).then(|| Millicores::from_cores(appetite.cpu * speed));
        Limits { frozen: speed == 0.0, cpu_quota, ..Limits::default() }
    }

    fn tick(&mut self, _time: f64, servers: &mut [Server], _jobs: &mut BTreeMap<usize, Runner>) {
        servers.iter_mut().for_each(|server| server.answers.clear());
    }
}

/// Halves every job after two bad seconds in a row, until this time.
struct Floor(f64);

impl Scheduler for Floor {
    fn arrive(&mut self, _time: f64, _job: usize) -> Limits {
        Limits::default()
    }

    fn tick(&mut self, time: f64, servers: &mut [Server], jobs: &mut BTreeMap<usize, Runner>) {
        for server in servers {
            server.answers.clear();
            let closed = ((time - 0.25) as usize).min(server.seconds.len());
            let is_bad = |&(all, late): &(u64, u64)| Quantile::P99.is_over(late, all);
            if closed >= 2 && server.seconds[closed - 2..closed].iter().all(is_bad) {
                self.0 = closed as f64 + 0.25 + FLOOR_SECONDS;
            }
        }
        let run_for = (time < self.0).then(|| TICK.mul_f64(FLOOR_SHARE));
        jobs.values_mut().for_each(|job| job.limits.run_for = run_for);
    }
}

pub(crate) fn all_at(case: &Case, speed: f64) -> Outcome {
    host::run(case, &mut Fixed(case, &|_| speed))
}

pub(crate) fn static_with_floor(case: &Case) -> Outcome {
    host::run(case, &mut Floor(0.0))
}

/// The best harvest of any fixed caps that hold. The sweep knows which jobs do harm, and caps those,
/// or all jobs, or the first alone.
pub(crate) fn best_fixed(case: &Case, alone: &Outcome, free: &Outcome) -> f64 {
    let harmful = |job: usize| !matches!(case.jobs[job].harm, Harm::None);
    let choices: [&dyn Fn(usize) -> bool; 3] = [&harmful, &|_| true, &|job| job == 0];
    let mut best = 0.0;
    for capped in choices {
        let at =
            |speed| host::run(case, &mut Fixed(case, &|it| if capped(it) { speed } else { 1.0 }));
        let fastest = SPEEDS.partition_point(|&speed| !at(speed).holds(alone));
        best = SPEEDS.get(fastest).map_or(0.0, |&speed| at(speed).harvest(free)).max(best);
    }
    best
}

//! Runs one case on a modelled host, and scores it as the harvest benchmark would.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_controller::{Limits, TICK};
use tailbound_model::Quantile;

use crate::{
    STEP,
    batch::Runner,
    cases::Case,
    service::{Interference, Server},
};

/// The seconds for which the services run alone, and then beside the batch jobs.
pub(crate) const ALONE: f64 = 20.0;
pub(crate) const SHARED: f64 = 600.0;
/// Seconds are pooled until a window has this many requests.
const WINDOW_REQUESTS: u64 = 1000;
/// Each such share of the cores that is left idle cuts a full host's stalls to about a third.
const SATURATED: f64 = 0.04;
/// The seconds that one of those lasts.
const STOLEN: f64 = 0.04;
const ALLOWED_EXTRA_BAD_SHARE: f64 = 0.01;

/// Whatever limits the batch jobs.
pub(crate) trait Scheduler {
    /// The limits with which a job starts.
    fn arrive(&mut self, time: f64, job: usize) -> Limits;

    fn leave(&mut self, _time: f64, _job: usize) {}

    /// Takes what the tick that ended at `time` used and answered, and sets the jobs' limits.
    fn tick(&mut self, time: f64, servers: &mut [Server], jobs: &mut BTreeMap<usize, Runner>);
}

/// What a client saw of one service.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seen {
    pub windows: u64,
    pub bad: u64,
    /// Whether its p99 over all requests missed the target.
    pub over: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Outcome {
    pub services: Vec<Seen>,
    /// For each kind of job.
    pub work: BTreeMap<usize, f64>,
}

impl Outcome {
    /// The largest share of any service's windows that were bad beyond those of `alone`.
    pub fn extra_bad_share(&self, alone: &Self) -> f64 {
        let extra = |(own, alone): (&Seen, &Seen)| {
            own.bad.saturating_sub(alone.bad) as f64 / own.windows.max(1) as f64
        };
        self.services.iter().zip(&alone.services).map(extra).fold(0.0, f64::max)
    }

    pub fn holds(&self, alone: &Self) -> bool {
        let mut both = self.services.iter().zip(&alone.services);
        self.extra_bad_share(alone) <= ALLOWED_EXTRA_BAD_SHARE
            && both.all(|(own, alone)| alone.over || !own.over)
    }

    /// The mean over the kinds of job of their work, as a share of that in `free`.
    pub fn harvest(&self, free: &Self) -> f64 {
        let shares = free.work.iter().map(|(kind, free)| (self.work[kind] / free).min(1.0));
        shares.sum::<f64>() / free.work.len() as f64
    }
}

pub(crate) fn run(case: &Case, scheduler: &mut dyn Scheduler) -> Outcome {
    let specs = case.services.iter().zip(&case.targets).zip(case.seed << 8..);
    let mut servers: Vec<_> = specs.map(|((it, &at), seed)| Server::new(it, at, seed)).collect();
    let mut random = SmallRng::seed_from_u64(!case.seed);
    let (mut jobs, mut outcome) = (BTreeMap::new(), Outcome::default());
    let tick = TICK.as_secs_f64();
    for number in 0..((ALONE + SHARED) / tick).round() as u32 {
        let time = f64::from(number) * tick;
        for (id, spec) in case.jobs.iter().enumerate() {
            let age = time - ALONE - spec.arrives;
            if (0.0..spec.stays.unwrap_or(f64::MAX)).contains(&age) {
                jobs.entry(id).or_insert_with(|| {
                    let mut runner = Runner::new(spec);
                    runner.limits = scheduler.arrive(time, id);
                    runner
                });
            } else if let Some(job) = (age > 0.0).then(|| jobs.remove(&id)).flatten() {
                scheduler.leave(time, id);
                *outcome.work.entry(spec.kind).or_default() += job.work;
            }
        }
        for into in (0..(tick / STEP).round() as u32).map(|step| f64::from(step) * STEP) {
            step(case, (time + into, into), &mut servers, &mut jobs, &mut random);
        }
        scheduler.tick(time + tick, &mut servers, &mut jobs);
    }
    jobs.values().for_each(|job| *outcome.work.entry(job.spec.kind).or_default() += job.work);
    Outcome { services: servers.iter().map(seen).collect(), ..outcome }
}

fn step(
    case: &Case,
    (time, into): (f64, f64),
    servers: &mut [Server],
    jobs: &mut BTreeMap<usize, Runner>,
    random: &mut SmallRng,
) {
    // Jobs share the idle cores equally, as far as they want them.
    let wanted = |job: &Runner| job.allowed(time, into) * job.spec.appetite.cpu;
    let mut wants: Vec<f64> = jobs.values().map(wanted).collect();
    wants.sort_by(f64::total_cmp);
    let (mut left, mut share) = (case.idle_cores, f64::MAX);
    for (served, want) in wants.iter().enumerate() {
        share = left / (wants.len() - served) as f64;
        left -= want.min(share);
    }
    for job in jobs.values_mut() {
        job.step(time, wanted(job).min(share) / job.spec.appetite.cpu, random);
    }
    let crowding = case.crowding * (1.0 - left / case.idle_cores).powi(2);
    let stalls = case.saturation * (-left / case.idle_cores / SATURATED).exp();
    let stall = if random.random::<f64>() < stalls * STEP { STOLEN } else { 0.0 };
    for (index, server) in servers.iter_mut().enumerate() {
        let mut harm = Interference { slowdown: crowding, stall };
        jobs.values().for_each(|job| job.harm(index, server.target, &mut harm));
        server.stolen += stall;
        server.step(time, harm);
    }
}

fn seen(server: &Server) -> Seen {
    let spoiled = |second: usize| {
        let near = [-1.0, 0.0, 1.0].map(|offset| second as f64 + offset);
        server.spec.outages.is_some_and(|cycle| near.iter().any(|&at| cycle.is_on(at)))
    };
    let (mut seen, mut pool, mut all) = (Seen::default(), (0, 0), (0, 0));
    let seconds = server.seconds.iter().enumerate().skip(ALONE as usize);
    for (_, &(requests, late)) in seconds.filter(|(second, _)| !spoiled(*second)) {
        (pool, all) = ((pool.0 + requests, pool.1 + late), (all.0 + requests, all.1 + late));
        if pool.0 >= WINDOW_REQUESTS {
            seen.windows += 1;
            seen.bad += u64::from(Quantile::P99.is_over(pool.1, pool.0));
            pool = (0, 0);
        }
    }
    Seen { over: Quantile::P99.is_over(all.1, all.0), ..seen }
}

/// A time of the model on the controller's clock.
pub(crate) fn clock(time: f64) -> Duration {
    Duration::from_nanos(((1000.0 + time) * 1e9).round() as u64)
}

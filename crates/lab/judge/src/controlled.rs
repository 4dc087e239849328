//! The real controller, fed as an agent feeds it: late, and with noisy counters.

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, rngs::SmallRng};
use tailbound_controller::{
    Clocks, Controller, Guaranteed, Intake, Limits, Reading, ServiceReading, TICK, Use,
};
use tailbound_model::{JobId, Mono, Quantile, Target, TaskId};

use crate::{
    batch::Runner,
    cases::Case,
    host::{Scheduler, clock},
    service::{Answer, Server, normal},
};

/// The standard deviation of a counter's error in one tick, as a share.
const COUNTER_NOISE: f64 = 0.1;
const FIRST_JOB: u64 = 1000;

pub(crate) struct Controlled {
    controller: Controller,
    intakes: Vec<[Intake; 2]>,
    spans_told: f64,
    random: SmallRng,
    /// Whether to print each tick.
    trace: bool,
}

fn mono(time: f64) -> Mono {
    Mono(clock(time).as_nanos() as u64)
}

impl Controlled {
    pub fn new(case: &Case, trace: bool) -> Self {
        let mut controller = Controller::new(mono(0.0), false);
        let mut intakes = Vec::new();
        for (id, &target) in (0..).zip(&case.targets) {
            let latency = Duration::from_secs_f64(target);
            let targets = vec![Target { quantile: Quantile::P99, latency }];
            intakes.push([0, 1].map(|_| Intake::new(targets.clone())));
            let name = format!("service-{id}").parse().expect("a valid name");
            let (job, started, warmup) = (JobId(id), mono(0.0), Duration::ZERO);
            controller
                .add_guaranteed(TaskId(id), Guaranteed { job, name, targets, started, warmup });
        }
        let random = SmallRng::seed_from_u64(case.seed);
        Self { controller, intakes, spans_told: 0.0, random, trace }
    }
}

impl Scheduler for Controlled {
    fn arrive(&mut self, time: f64, job: usize) -> Limits {
        let id = FIRST_JOB + job as u64;
        self.controller.add_best_effort(mono(time), TaskId(id), JobId(id))
    }

    fn leave(&mut self, time: f64, job: usize) {
        self.controller.remove(mono(time), TaskId(FIRST_JOB + job as u64));
    }

    fn tick(&mut self, time: f64, servers: &mut [Server], jobs: &mut BTreeMap<usize, Runner>) {
        let (tick, wall) = (TICK.as_secs_f64(), clock(time));
        let clocks = Clocks { now: mono(time), wall, fleet: wall };
        let mut reading = Reading { window_start: mono(0.0), ..Reading::default() };
        let fresh = std::mem::replace(&mut self.spans_told, time - tick)..time - tick;
        for ((id, server), [spans, port]) in (0..).zip(&mut *servers).zip(&mut self.intakes) {
            let record = |it: &Answer, took| (clock(it.end), Duration::from_secs_f64(took), false);
            let ended = server.answers.iter().filter(|it| fresh.contains(&it.end));
            spans.record(clocks, ended.map(|it| record(it, it.span)));
            let paired = server.answers.extract_if(.., |it| it.end < time - 3.0 * tick);
            port.record(clocks, paired.map(|it| record(&it, it.latency)));
            let (work, requests) = std::mem::take(&mut server.used);
            let used =
                Use { cpu: work / tick, disk: requests * server.spec.syncs / tick, network: 0.0 };
            let mut service = ServiceReading { pieces: spans.take(), used, ..Default::default() };
            service.port.timed = port.take();
            reading.services.insert(TaskId(id), service);
        }
        for (&id, job) in &mut *jobs {
            let Use { cpu, disk, network } = std::mem::take(&mut job.used);
            let scale = (COUNTER_NOISE * normal(&mut self.random)).exp() / tick;
            let used = Use { cpu: cpu * scale, disk: disk * scale, network: network * scale };
            reading.jobs.insert(JobId(FIRST_JOB + id as u64), used);
        }
        let decision = self.controller.tick(mono(time), reading);
        for (&id, job) in &mut *jobs {
            job.limits = decision.limits[&JobId(FIRST_JOB + id as u64)];
        }
        if self.trace {
            let late: Vec<_> = servers.iter().filter_map(|it| it.seconds.last()).collect();
            let speeds: Vec<_> = jobs.values().take(8).map(|job| job.allowed(time, 0.0)).collect();
            println!("{time:6.1} {late:?} {speeds:.3?}");
            decision.notices.iter().for_each(|it| println!("  {:?} {}", it.job, it.evidence));
        }
    }
}

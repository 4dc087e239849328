//! The cases. Each family draws its rates, targets and harm from ranges, once for each variant.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_controller::Use;

use crate::{
    batch::{Batch, Harm},
    host::SHARED,
    recorded,
    service::{Cycle, Service},
};

/// Of each family. The last third are kept back: nothing is tuned on them.
pub(crate) const VARIANTS: u64 = 6;
pub(crate) const TUNING_VARIANTS: u64 = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Case {
    pub name: String,
    pub seed: u64,
    /// What the services leave.
    pub idle_cores: f64,
    /// How much longer their work takes when batch jobs, whichever they are, fill those cores.
    pub crowding: f64,
    /// The stalls a second when they leave no core idle, as on a virtual machine that has a quota.
    pub saturation: f64,
    pub services: Vec<Service>,
    /// In seconds, for each service.
    pub targets: Vec<f64>,
    pub jobs: Vec<Batch>,
}

struct Draw(SmallRng);

type Family = fn(&mut Draw) -> Case;

/// A new family goes at the end, since its position seeds it.
const FAMILIES: &[(&str, Family)] = &[
    ("harmless", |d| d.host(Draw::busy, |_, _| Harm::None)),
    ("bearable", |d| d.host(Draw::busy, |d, it| Harm::Slows(d.of_slack(it, 0.15, 0.45)))),
    ("pauses", |d| d.host(Draw::pausing, |_, _| Harm::None)),
    ("noisy", |d| d.host(Draw::noisy, |_, _| Harm::None)),
    ("outages", |d| d.host(Draw::dependent, |_, _| Harm::None)),
    ("cache", |d| d.host(Draw::busy, Draw::strong)),
    ("cache-mild", |d| d.host(Draw::busy, Draw::mild)),
    ("cache-quiet", |d| d.host(Draw::quiet, Draw::strong)),
    ("cache-pauses", |d| d.host(Draw::pausing, Draw::strong)),
    ("cache-noisy", |d| d.host(Draw::noisy, Draw::mild)),
    ("threshold", |d| d.host(Draw::busy, Draw::threshold)),
    ("queue", |d| d.host(Draw::queueing, |d, _| Harm::Slows(d.between(0.3, 1.0)))),
    ("bursts", |d| d.host(Draw::bursty, |d, _| Harm::Slows(d.between(0.2, 0.8)))),
    ("rare-stalls", |d| d.host(Draw::busy, |d, _| d.stalls(0.1, 0.6))),
    ("near-target", |d| d.host(Draw::near_target, |d, _| Harm::Slows(d.between(1.5, 6.0)))),
    ("phases", Draw::phases),
    ("crowding", Draw::crowding),
    ("two-culprits", Draw::two_culprits),
    ("writer-harmless", |d| d.writer(|_, _| Harm::None)),
    ("writer", |d| d.writer(|d, it| Harm::Slows(d.of_slack(it, 3.0, 40.0)))),
    ("writer-plateau", |d| d.writer(|d, _| d.stalls(2.0, 20.0))),
    ("writer-buffered", Draw::buffered),
    ("writer-spikes", Draw::spikes),
    ("sender", Draw::sender),
    ("stream", |d| d.host(Draw::busy, Draw::strong).streamed(d.between(8.0, 30.0))),
    ("stream-writers", |d| d.writer(Draw::strong).streamed(d.between(8.0, 30.0))),
    ("shared-lock", Draw::shared_lock),
    ("many-jobs", |d| d.host(Draw::pausing, |_, _| Harm::None).among(d.between(30.0, 140.0))),
    ("one-in-many", |d| d.host(Draw::busy, Draw::strong).among(d.between(10.0, 60.0))),
    ("many-services", Draw::many_services),
    ("recorded", Draw::recorded),
    ("recorded-again", Draw::recorded),
    ("overload", |d| d.host(Draw::bursty, |d, _| Harm::Slows(d.between(1.0, 2.0)))),
    ("saturation", Draw::saturation),
    ("saturation-stream", |d| d.saturation().streamed(d.between(5.0, 30.0))),
    ("short-jobs", |d| d.host(Draw::busy, |_, _| Harm::None).streamed(d.between(1.0, 5.0))),
    ("short-jobs-quiet", |d| d.host(Draw::quiet, |_, _| Harm::None).streamed(d.between(2.0, 10.0))),
    ("short-writers", |d| d.writer(|_, _| Harm::None).streamed(d.between(2.0, 10.0))),
    ("restless", |d| d.host(Draw::restless, |_, _| Harm::None)),
    ("no-room", |d| d.host(Draw::roomless, |_, _| Harm::None)),
    ("swamped", |d| d.host(Draw::swamped, |_, _| Harm::None)),
    ("cache-restless", |d| d.host(Draw::restless, Draw::strong)),
    ("jittery", |d| d.host(Draw::jittery, |_, _| Harm::None)),
    ("jittery-stream", |d| d.host(Draw::jittery, |_, _| Harm::None).streamed(d.between(2.0, 20.0))),
    ("jittery-writer", |d| d.jittery_writer(|_, _| Harm::None)),
    ("jittery-cache", |d| d.host(Draw::jittery, |d, _| Harm::Slows(d.between(1.0, 3.0)))),
    ("flushes", |d| d.writer(Draw::flushes).leaking()),
    ("flushes-jittery", |d| d.jittery_writer(Draw::flushes).leaking()),
    ("flushes-stream", |d| d.writer(Draw::flushes).leaking().streamed(d.between(5.0, 30.0))),
];

/// The variants in `range` of every family. Each `seed` gives other draws.
pub(crate) fn all(range: std::ops::Range<u64>, seed: u64) -> Vec<Case> {
    let mut cases = Vec::new();
    for (position, (name, family)) in (0..).zip(FAMILIES) {
        for variant in range.clone() {
            let seed = seed << 16 | position << 4 | variant;
            let case = family(&mut Draw(SmallRng::seed_from_u64(seed)));
            cases.push(Case { name: format!("{name}/{variant}"), seed, ..case });
        }
    }
    cases
}

fn computing(kind: usize, cpu: f64) -> Batch {
    Batch { kind, appetite: Use { cpu, ..Use::default() }, ..Batch::default() }
}

impl Case {
    /// The same jobs in turn, a new one every `gap` seconds, three at a time.
    fn streamed(self, gap: f64) -> Self {
        let jobs = self.jobs.iter().cycle().zip(0..(SHARED / gap) as u32).map(|(job, number)| {
            Batch { arrives: f64::from(number) * gap, stays: Some(3.0 * gap), ..job.clone() }
        });
        Self { jobs: jobs.collect(), ..self }
    }

    /// The first job writes through the page cache, where no knob holds it.
    fn leaking(mut self) -> Self {
        (self.jobs[0].leaks, self.jobs[0].lag) = (true, 0.15);
        self
    }

    /// The first job on a large host, among `count` harmless ones like it.
    fn among(mut self, count: f64) -> Self {
        self.jobs.truncate(1);
        self.jobs[0].appetite.cpu = 14.0 / count;
        self.jobs.extend((0..count as usize).map(|_| computing(1, 14.0 / count)));
        self.jobs.rotate_right(count as usize / 3);
        Self { idle_cores: 15.0, ..self }
    }
}

impl Draw {
    /// Evenly on a logarithmic scale.
    fn between(&mut self, low: f64, high: f64) -> f64 {
        low * (high / low).powf(self.0.random())
    }

    /// A slowdown that uses between these shares of the service's slack.
    fn of_slack(&mut self, service: &Service, low: f64, high: f64) -> f64 {
        (service.room - 1.0) * self.between(low, high)
    }

    fn cycle(&mut self, every: (f64, f64), share: (f64, f64)) -> Cycle {
        let every = self.between(every.0, every.1);
        Cycle { every, lasting: every * self.between(share.0, share.1) }
    }

    fn busy(&mut self) -> Service {
        Service {
            rate: self.between(400.0, 3000.0),
            workers: 8,
            work: self.between(1e-4, 3e-4),
            spread: self.between(0.2, 0.5),
            room: self.between(1.5, 10.0),
            drift: 0.03,
            ..Service::default()
        }
    }

    fn quiet(&mut self) -> Service {
        Service { rate: self.between(40.0, 250.0), work: 2e-3, ..self.busy() }
    }

    fn pausing(&mut self) -> Service {
        let (rate, gap) = (self.between(100.0, 2000.0), self.between(10.0, 90.0));
        let service = Service { rate, work: 1e-3, room: self.between(2.0, 5.0), ..self.busy() };
        Service { pauses: Some((gap, self.between(0.01, 0.08))), ..service }
    }

    fn noisy(&mut self) -> Service {
        Service { drift: self.between(0.1, 0.2), room: self.between(1.3, 2.0), ..self.busy() }
    }

    /// It breaks windows by itself every few seconds, as on a noisy machine.
    fn restless(&mut self) -> Service {
        let pauses = Some((self.between(1.5, 8.0), self.between(0.01, 0.04)));
        Service { pauses, rate: self.between(400.0, 1500.0), ..self.pausing() }
    }

    /// Its target is about its own tail.
    fn roomless(&mut self) -> Service {
        Service { room: self.between(0.85, 1.15), ..self.noisy() }
    }

    /// It misses its target at its own peaks.
    fn swamped(&mut self) -> Service {
        Service { room: self.between(0.6, 1.0), drift: 0.1, ..self.bursty() }
    }

    /// One thread on a virtual machine whose speed wanders, so that its trouble comes in spells.
    fn jittery(&mut self) -> Service {
        let (rate, drift) = (self.between(400.0, 2000.0), self.between(0.2, 0.35));
        let (work, room) = (self.between(0.2, 0.35) / rate, self.between(1.0, 2.5));
        Service { rate, drift, work, room, ..self.queueing() }
    }

    fn dependent(&mut self) -> Service {
        Service { outages: Some(self.cycle((40.0, 120.0), (0.04, 0.15))), ..self.busy() }
    }

    fn queueing(&mut self) -> Service {
        let (rate, room) = (self.between(200.0, 2500.0), self.between(1.6, 3.0));
        Service { rate, room, workers: 1, work: self.between(0.35, 0.6) / rate, ..self.busy() }
    }

    fn bursty(&mut self) -> Service {
        let bursts = Some((self.cycle((10.0, 60.0), (0.1, 0.3)), self.between(0.3, 0.6)));
        let (rate, room) = (self.between(1000.0, 3000.0), self.between(2.0, 3.0));
        Service { bursts, rate, room, work: self.between(0.4, 0.55) / rate, ..self.queueing() }
    }

    fn near_target(&mut self) -> Service {
        Service { delay: 5e-3, work: 3e-4, room: self.between(1.1, 1.3), ..self.busy() }
    }

    fn syncing(&mut self) -> Service {
        Service { rate: self.between(150.0, 1500.0), syncs: 4096.0, work: 4e-4, ..self.busy() }
    }

    fn strong(&mut self, service: &Service) -> Harm {
        Harm::Slows(self.of_slack(service, 2.0, 12.0))
    }

    fn mild(&mut self, service: &Service) -> Harm {
        Harm::Slows(self.of_slack(service, 0.8, 1.6))
    }

    fn threshold(&mut self, service: &Service) -> Harm {
        Harm::Threshold {
            speed: self.between(0.2, 0.8),
            slowdown: self.of_slack(service, 1.5, 5.0),
        }
    }

    fn stalls(&mut self, low: f64, high: f64) -> Harm {
        Harm::Stalls { per_second: self.between(low, high), length: self.between(0.005, 0.06) }
    }

    fn flushes(&mut self, _: &Service) -> Harm {
        Harm::Flushes { bytes: self.between(3e7, 3e8), length: self.between(0.03, 0.15) }
    }

    /// Four cores, with one service, a job that does `harm` and two that do none.
    fn host(
        &mut self,
        service: fn(&mut Self) -> Service,
        harm: fn(&mut Self, &Service) -> Harm,
    ) -> Case {
        let service = service(self);
        let mut jobs: Vec<_> = (0..3).map(|kind| computing(kind, self.between(0.7, 1.4))).collect();
        jobs[0].harm = harm(self, &service);
        Case { idle_cores: 3.3, services: vec![service], jobs, ..Case::default() }
    }

    fn writer(&mut self, harm: fn(&mut Self, &Service) -> Harm) -> Case {
        let mut case = self.host(Self::syncing, harm);
        case.jobs[0].appetite = Use { cpu: 0.4, disk: self.between(2e8, 2e9), network: 0.0 };
        case
    }

    fn jittery_writer(&mut self, harm: fn(&mut Self, &Service) -> Harm) -> Case {
        let service = Service { syncs: 4096.0, ..self.jittery() };
        Case { services: vec![service], ..self.writer(harm) }
    }

    fn buffered(&mut self) -> Case {
        let mut case = self.writer(|d, it| Harm::Slows(d.of_slack(it, 3.0, 20.0)));
        (case.jobs[0].leaks, case.jobs[0].lag) = (true, self.between(0.3, 2.0));
        case
    }

    fn spikes(&mut self) -> Case {
        let mut case = self.writer(|d, it| Harm::Slows(d.of_slack(it, 3.0, 20.0)));
        case.jobs[0].writes = Some(self.cycle((20.0, 90.0), (0.02, 0.1)));
        case
    }

    fn sender(&mut self) -> Case {
        let mut case = self.host(Self::busy, Self::strong);
        case.jobs[0].appetite = Use { cpu: 0.1, disk: 0.0, network: self.between(2e7, 3e8) };
        case
    }

    fn phases(&mut self) -> Case {
        let mut case = self.host(Self::busy, Self::strong);
        case.jobs[0].phases = Some(self.cycle((20.0, 120.0), (0.2, 0.6)));
        case
    }

    fn crowding(&mut self) -> Case {
        let mut case = self.host(Self::busy, |_, _| Harm::None);
        case.jobs.iter_mut().for_each(|job| job.appetite.cpu *= 2.0);
        Case { crowding: self.of_slack(&case.services[0], 1.0, 3.0), ..case }
    }

    fn saturation(&mut self) -> Case {
        let mut case = self.host(Self::busy, |_, _| Harm::None);
        case.jobs.iter_mut().for_each(|job| job.appetite.cpu *= 2.0);
        Case { saturation: self.between(0.2, 1.5), ..case }
    }

    fn two_culprits(&mut self) -> Case {
        let mut case = self.host(Self::busy, Self::strong);
        (case.jobs[1].harm, case.jobs[1].arrives) =
            (self.strong(&case.services[0]), self.between(0.1, 200.0));
        case
    }

    fn shared_lock(&mut self) -> Case {
        let mut case = self.host(Self::dependent, |_, _| Harm::None);
        case.jobs[0].lock = self.between(0.15, 0.5);
        case
    }

    fn many_services(&mut self) -> Case {
        let kinds = [Self::busy, Self::quiet, Self::pausing, Self::syncing, Self::queueing];
        let count = self.between(6.0, 16.0) as usize;
        let mut services: Vec<_> = kinds.iter().cycle().take(count).map(|it| it(self)).collect();
        services.iter_mut().for_each(|service| service.rate = service.rate.min(600.0));
        let mut jobs: Vec<_> = (0..8).map(|kind| computing(kind, self.between(0.7, 2.0))).collect();
        (jobs[2].harm, jobs[2].victim) = (self.strong(&services[0]), Some(0));
        (jobs[5].harm, jobs[5].victim) = (self.strong(&services[3]), Some(3));
        jobs[5].appetite.disk = 8e8;
        Case { idle_cores: 11.0, services, jobs, ..Case::default() }
    }

    /// Real seconds: those beside batch work as far as the first job runs, and otherwise those alone.
    fn recorded(&mut self) -> Case {
        let all = recorded::all();
        let recording = &all[self.0.random_range(0..all.len())];
        let service = Service {
            rate: recording.rate,
            recording: Some(recording),
            room: self.between(1.3, 6.0),
            ..Service::default()
        };
        Case { services: vec![service], ..self.host(Self::busy, |_, _| Harm::Slows(1.0)) }
    }
}

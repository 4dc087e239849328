//! A modelled service: open-loop arrivals, a queue, workers, and trouble of its own.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{STEP, recorded::Recording};

/// A client gives up after this many seconds.
const TIMEOUT: f64 = 1.0;
/// Outside noise changes over about this many seconds.
const DRIFT_SECONDS: f64 = 2.0;

/// Something that is on for the last `lasting` seconds in `every`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cycle {
    pub every: f64,
    pub lasting: f64,
}

impl Cycle {
    pub fn is_on(self, time: f64) -> bool {
        time % self.every >= self.every - self.lasting
    }
}

/// Times are in seconds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Service {
    /// Requests a second at the peak.
    pub rate: f64,
    /// When the peak is sent, and the share of it otherwise.
    pub bursts: Option<(Cycle, f64)>,
    pub workers: usize,
    /// A request's median time at a worker, and the standard deviation of its logarithm.
    pub work: f64,
    pub spread: f64,
    /// What it waits for elsewhere.
    pub delay: f64,
    /// Its target, as a multiple of its own p99.
    pub room: f64,
    /// Bytes that each request writes.
    pub syncs: f64,
    /// The mean time between pauses, and by how much they outlast its target.
    pub pauses: Option<(f64, f64)>,
    /// When a dependency makes every request late. The client leaves those windows out.
    pub outages: Option<Cycle>,
    /// The standard deviation of the logarithm of its speed, as other tenants vary it.
    pub drift: f64,
    /// Real seconds to replay, in place of its workers.
    pub recording: Option<&'static Recording>,
}

/// What the neighbours do to a service in one step.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Interference {
    /// How much longer its work takes, as a share.
    pub slowdown: f64,
    /// For how many seconds it cannot start a request.
    pub stall: f64,
}

/// One request's fate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Answer {
    pub end: f64,
    pub latency: f64,
}

pub(crate) struct Server<'a> {
    pub spec: &'a Service,
    pub target: f64,
    /// The requests and the late requests that were due in each second.
    pub seconds: Vec<(u64, u64)>,
    /// Answers that the host has not been told of.
    pub answers: Vec<Answer>,
    /// Seconds of work and the requests since the host last looked.
    pub used: (f64, f64),
    /// The seconds since then for which a hypervisor stopped it.
    pub stolen: f64,
    /// When each waiting request arrived, and its work.
    queue: VecDeque<(f64, f64)>,
    free_at: Vec<f64>,
    stalled_until: f64,
    next_arrival: f64,
    drift: f64,
    /// It is drawn from alike whatever the neighbours do, so that runs differ only by their harm.
    random: SmallRng,
}

/// Roughly a standard normal value, with slightly heavier tails.
pub(crate) fn normal(random: &mut SmallRng) -> f64 {
    let uniform = random.random::<f64>().max(1e-12);
    (uniform / (1.0 - uniform)).ln() * 0.55
}

impl<'a> Server<'a> {
    pub fn new(spec: &'a Service, target: f64, seed: u64) -> Self {
        Self {
            spec,
            target,
            seconds: Vec::new(),
            answers: Vec::new(),
            used: (0.0, 0.0),
            stolen: 0.0,
            queue: VecDeque::new(),
            free_at: vec![0.0; spec.workers],
            stalled_until: 0.0,
            next_arrival: 0.0,
            drift: 0.0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Serves the step that begins at `time`.
    pub fn step(&mut self, time: f64, harm: Interference) {
        let (spec, end) = (self.spec, time + STEP);
        let change = STEP / DRIFT_SECONDS;
        self.drift += normal(&mut self.random) * (2.0 * change).sqrt() - self.drift * change;
        let pause = spec.pauses.filter(|(gap, _)| self.random.random_bool(STEP / gap));
        let pause = pause.map_or(0.0, |(_, length)| self.target + length);
        // Some services pause because other tenants take their machine.
        self.stolen += if (spec.rate as u64).is_multiple_of(4) { pause } else { 0.0 };
        self.stalled_until = self.stalled_until.max(time + harm.stall.max(pause));
        let quiet = spec.bursts.filter(|(peak, _)| !peak.is_on(time));
        let rate = spec.rate * quiet.map_or(1.0, |(_, low)| low);
        while self.next_arrival < end {
            let work = match spec.recording {
                Some(recording) => {
                    recording.draw(self.next_arrival, harm.slowdown, &mut self.random)
                }
                None => {
                    let noise = spec.spread * normal(&mut self.random) + spec.drift * self.drift;
                    spec.work * noise.exp() * (1.0 + harm.slowdown)
                }
            };
            self.queue.push_back((self.next_arrival, work));
            self.next_arrival -= (1.0 - self.random.random::<f64>()).ln() / rate;
        }
        let outage = spec.outages.is_some_and(|cycle| cycle.is_on(time));
        let delay = spec.delay + if outage { 2.0 * self.target } else { 0.0 };
        while let Some(&(arrival, work)) = self.queue.front() {
            let worker = self.free_at.iter_mut().min_by(|a, b| a.total_cmp(b));
            let start =
                arrival.max(self.stalled_until).max(worker.as_deref().map_or(0.0, |at| *at));
            if start - arrival > TIMEOUT && end - arrival > TIMEOUT {
                self.answer(arrival, arrival + TIMEOUT);
            } else if start < end {
                worker.into_iter().for_each(|free_at| *free_at = start + work);
                self.used = (self.used.0 + work, self.used.1 + 1.0);
                self.answer(arrival, start + work + delay);
            } else {
                break;
            }
        }
    }

    fn answer(&mut self, arrival: f64, end: f64) {
        self.queue.pop_front();
        let (second, latency) = (arrival as usize, end - arrival);
        self.seconds.resize(self.seconds.len().max(second + 1), (0, 0));
        self.seconds[second].0 += 1;
        self.seconds[second].1 += u64::from(latency > self.target);
        self.answers.push(Answer { end, latency });
    }
}

impl Service {
    /// Its target in seconds, from its p99 with neither neighbours nor trouble.
    pub fn target(&self) -> f64 {
        let calm = Self { pauses: None, outages: None, ..self.clone() };
        let mut server = Server::new(&calm, f64::MAX, 0);
        let steps = ((2e4 / self.rate).max(60.0) / STEP) as u32;
        (0..steps).for_each(|step| server.step(f64::from(step) * STEP, Interference::default()));
        let rank = server.answers.len() * 99 / 100;
        let by_latency = |a: &Answer, b: &Answer| a.latency.total_cmp(&b.latency);
        server.answers.select_nth_unstable_by(rank, by_latency).1.latency * self.room
    }
}

//! A modelled best-effort job: what it uses under its limits, and the harm that this does.

use rand::{RngExt, rngs::SmallRng};
use tailbound_controller::{Limits, Use};

use crate::{
    STEP,
    service::{Cycle, Interference},
};

/// How a job's harm depends on its speed, which is 1 when it has all that it wants.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Harm {
    #[default]
    None,
    /// Work takes longer in proportion, by this share at full speed.
    Slows(f64),
    /// Work takes longer by `slowdown` above `speed`, and not at all below.
    Threshold { speed: f64, slowdown: f64 },
    /// Stalls that outlast the target by `length` come `per_second` at full speed. The tail then
    /// jumps to a plateau.
    Stalls { per_second: f64, length: f64 },
    /// A stall that outlasts the target by `length` comes whenever it has written another `bytes`,
    /// however slowly. So does a real writer's sync.
    Flushes { bytes: f64, length: f64 },
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Batch {
    /// Jobs of one kind are scored together, and get one fixed cap.
    pub kind: usize,
    pub appetite: Use,
    pub harm: Harm,
    /// The only service that it harms, if not all.
    pub victim: Option<usize>,
    /// When it does harm, if not always.
    pub phases: Option<Cycle>,
    /// When it uses the disk, if not always. It then does harm only while it does.
    pub writes: Option<Cycle>,
    /// The seconds by which its harm trails its use, as with writeback.
    pub lag: f64,
    /// Whether its disk and network use get past their knobs.
    pub leaks: bool,
    /// The share of its running time for which it holds a lock that every request needs.
    pub lock: f64,
    /// When it arrives, after the services have run alone, and for how long it stays if not for good.
    pub arrives: f64,
    pub stays: Option<f64>,
}

pub(crate) struct Runner<'a> {
    pub spec: &'a Batch,
    pub limits: Limits,
    /// Seconds of full speed so far.
    pub work: f64,
    /// Its use since the host last looked, in core-seconds and bytes.
    pub used: Use,
    pub speed: f64,
    /// The speed that its victims feel.
    felt: f64,
    unflushed: f64,
    pub holds_lock: bool,
    /// The length of a stall that begins in this step.
    stall: Option<f64>,
}

impl<'a> Runner<'a> {
    pub fn new(spec: &'a Batch) -> Self {
        let (limits, used) = Default::default();
        Self {
            spec,
            limits,
            work: 0.0,
            used,
            speed: 0.0,
            felt: 0.0,
            unflushed: 0.0,
            holds_lock: false,
            stall: None,
        }
    }

    fn appetite(&self, time: f64) -> Use {
        let writing = self.spec.writes.is_none_or(|cycle| cycle.is_on(time));
        Use { disk: if writing { self.spec.appetite.disk } else { 0.0 }, ..self.spec.appetite }
    }

    /// The speed that its limits allow in the step that begins `into` the tick.
    pub fn allowed(&self, time: f64, into: f64) -> f64 {
        let (limits, appetite) = (self.limits, self.appetite(time));
        let slice = limits.run_for.map_or(f64::MAX, |slice| slice.as_secs_f64());
        let running = if limits.frozen { 0.0 } else { ((slice - into) / STEP).clamp(0.0, 1.0) };
        let knob = |rate: Option<u64>| rate.filter(|_| !self.spec.leaks).map(|rate| rate as f64);
        let knobs = [
            limits.cpu_quota.map(|quota| quota.cores() / appetite.cpu),
            knob(limits.disk_rate).map(|rate| rate / appetite.disk),
            knob(limits.network_rate).map(|rate| rate / appetite.network),
        ];
        knobs.into_iter().flatten().fold(1.0, f64::min) * running
    }

    /// Works for one step at `speed`.
    pub fn step(&mut self, time: f64, speed: f64, random: &mut SmallRng) {
        let (spec, appetite, seconds) = (self.spec, self.appetite(time), speed * STEP);
        self.work += seconds;
        self.used.cpu += appetite.cpu * seconds;
        self.used.disk += appetite.disk * seconds;
        self.used.network += appetite.network * seconds;
        let harmful = [spec.phases, spec.writes].iter().flatten().all(|cycle| cycle.is_on(time));
        let pressure = if harmful { speed } else { 0.0 };
        self.felt += (pressure - self.felt) * (STEP / spec.lag).min(1.0);
        // It is stopped wherever it happens to be.
        let stops = speed == 0.0 && self.speed > 0.0;
        self.holds_lock = if stops { random.random_bool(spec.lock) } else { self.holds_lock };
        (self.holds_lock, self.speed) = (self.holds_lock && speed == 0.0, speed);
        self.unflushed += appetite.disk * self.felt * STEP;
        self.stall = match spec.harm {
            Harm::Stalls { per_second, length }
                if random.random::<f64>() < per_second * self.felt * STEP =>
            {
                Some(length)
            }
            Harm::Flushes { bytes, length } if self.unflushed >= bytes => {
                self.unflushed -= bytes;
                Some(length)
            }
            _ => None,
        };
    }

    /// Adds what it does to one service in this step.
    pub fn harm(&self, service: usize, target: f64, harm: &mut Interference) {
        if self.spec.victim.is_some_and(|victim| victim != service) {
            return;
        }
        let stall = self.stall.map_or(0.0, |length| target + length);
        harm.stall = harm.stall.max(if self.holds_lock { STEP } else { stall });
        harm.slowdown += match self.spec.harm {
            Harm::Slows(slowdown) => slowdown * self.felt,
            Harm::Threshold { speed, slowdown } if self.felt > speed => slowdown,
            _ => 0.0,
        };
    }
}

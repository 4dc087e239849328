//! What is known about one best-effort job, and the limits that follow from it.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, JobName, Millicores, Mono, Resource, TaskId};
use tailbound_wire::BatchUse;

use crate::{Limits, Use, cap::Cap, floor, pacer::Pacer};

/// What the floor measures progress by, besides running time.
const METERED: [Resource; 3] = [Resource::Cpu, Resource::Disk, Resource::Network];
/// Less CPU than this cannot be told from the cost of freezing and thawing.
const LEAST_METERED_CPU: f64 = 0.002;
const FLOOR_MAX_DEBT: f64 = 2.0;

/// The pacer lets a capped job pass its cap by this much, so it stays out of a working knob's way.
const CAP_SLACK: f64 = 1.3;
const CAP_BURST: f64 = 0.3;
const CAP_MAX_DEBT: f64 = 30.0;

/// The running time after which a newcomer's appetite is taken as known.
const KNOWN_AFTER: f64 = 0.5;

#[derive(Debug)]
pub(crate) struct Job {
    pub name: JobName,
    /// Its tasks on this host, and whether each has been asked to stop.
    pub tasks: BTreeMap<TaskId, bool>,
    /// When its latest task came or went.
    pub changed: Mono,
    /// Its use over the last few ticks.
    pub now: Use,
    /// Its use over the last second.
    pub used: Use,
    /// Its use over the last minute, against which a surge shows.
    pub usual: Use,
    /// Its highest recent use, fading over about 10 s: writes hurt when they are flushed.
    pub peak: Use,
    pub caps: BTreeMap<Resource, Cap>,
    /// Frozen as a suspect.
    pub held: bool,
    /// The incidents in which it stood out, by resource.
    pub implicated: BTreeMap<Resource, Mono>,
    /// Its use when nothing holds it back.
    appetite: Use,
    /// The seconds of running behind `usual`, and behind `appetite`.
    ran: f64,
    observed: f64,
    /// While the floor is on: the pacers of running time and of each metered resource.
    floor: Option<[Pacer; 4]>,
    frozen: bool,
}

impl Job {
    pub fn new(name: JobName, now: Mono) -> Self {
        Self {
            name,
            tasks: BTreeMap::new(),
            changed: now,
            now: Use::default(),
            used: Use::default(),
            usual: Use::default(),
            peak: Use::default(),
            caps: BTreeMap::new(),
            held: false,
            implicated: BTreeMap::new(),
            appetite: Use::default(),
            ran: 0.0,
            observed: 0.0,
            floor: None,
            frozen: false,
        }
    }

    pub fn is_present(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn observe(&mut self, elapsed: Duration, used: Use) {
        let seconds = elapsed.as_secs_f64();
        self.now.blend(used, seconds / 0.2);
        self.used.blend(used, seconds);
        if !self.frozen {
            self.ran += seconds;
            self.usual.blend(used, seconds / self.ran.min(60.0));
        }
        self.peak = self.peak.zip(self.now, |peak, now| now.max(peak * (1.0 - seconds / 10.0)));
        // Under the floor a job runs in bursts, which overstate a known appetite.
        if !self.frozen && (self.floor.is_none() || self.observed < KNOWN_AFTER) {
            self.observed += seconds;
            self.appetite.blend(used, seconds / self.observed.min(2.0));
        }
        if let Some([time, metered @ ..]) = &mut self.floor {
            time.charge(f64::from(u8::from(!self.frozen)), floor::SHARE, seconds, FLOOR_MAX_DEBT);
            let least = Use { cpu: LEAST_METERED_CPU, ..Use::NOTABLE };
            for (pacer, resource) in metered.iter_mut().zip(METERED) {
                let appetite = self.appetite.of(resource);
                if appetite >= least.of(resource) {
                    pacer.charge(
                        used.of(resource),
                        appetite * floor::SHARE,
                        seconds,
                        FLOOR_MAX_DEBT,
                    );
                }
            }
        }
        for (&resource, cap) in &mut self.caps {
            match cap.allowed().filter(|&allowed| allowed > 0.0) {
                Some(allowed) => {
                    cap.pacer.charge(used.of(resource), allowed * CAP_SLACK, seconds, CAP_MAX_DEBT);
                }
                None => {
                    cap.pacer = Pacer::default();
                    cap.full = cap.full.max(self.now.of(resource));
                }
            }
        }
    }

    /// Whether it uses enough of anything to be a suspect.
    pub fn is_active(&self) -> bool {
        METERED.into_iter().any(|resource| self.peak.is_notable(resource))
    }

    /// Whether it has just begun to use much more of the resource than it usually does.
    pub fn is_surging(&self, resource: Resource) -> bool {
        self.now.is_notable(resource) && self.now.of(resource) > 4.0 * self.usual.of(resource)
    }

    /// The cap on `resource`, made or brought up to date while the job's use is still unthrottled.
    pub fn cap(&mut self, resource: Resource) -> &mut Cap {
        let seen = self.appetite.of(resource).max(self.peak.of(resource));
        let full = seen.max(Use::NOTABLE.of(resource));
        let cap = self.caps.entry(resource).or_insert_with(|| Cap::free(full));
        if cap.is_free() && !self.held {
            cap.full = full;
        }
        cap
    }

    /// The share of its unthrottled use that its caps allow.
    pub fn level(&self) -> f64 {
        self.caps.values().map(|cap| cap.level).fold(1.0, f64::min)
    }

    /// Whether it would use more of the resource than `level` allows, as far as can be seen.
    pub fn presses_on(&self, resource: Resource, level: f64) -> bool {
        let allowed = self.caps.get(&resource).map_or(0.0, |cap| cap.full * level);
        self.is_in_debt() || self.used.of(resource) >= 0.6 * allowed
    }

    /// Whether a pacer is making up for a knob that leaks.
    pub fn is_in_debt(&self) -> bool {
        self.caps.values().any(|cap| cap.pacer.debt() > CAP_BURST)
    }

    /// Decides its limits until the next tick.
    pub fn limits(&mut self, floor_on: bool) -> Limits {
        if floor_on != self.floor.is_some() {
            self.floor = floor_on
                .then(|| [Pacer::OWING, Pacer::default(), Pacer::default(), Pacer::default()]);
        }
        let paced = self.floor.iter().flatten().any(|pacer| pacer.debt() > 0.0);
        // A task that is stopping must run to shut down, so only the floor holds its job back.
        let stopping = self.tasks.values().any(|&stopping| stopping);
        self.frozen =
            paced || (!stopping && (self.held || self.level() == 0.0 || self.is_in_debt()));
        let allowed = |resource| self.caps.get(&resource).and_then(Cap::allowed);
        let cpu = [Resource::Cpu, Resource::Cache].into_iter().filter_map(allowed).reduce(f64::min);
        Limits {
            frozen: self.frozen,
            cores: cpu.map(|cores| (cores.ceil() as usize).max(1)),
            cpu_quota: cpu.map(|cores| Millicores::from_cores(cores.max(0.01))),
            disk_rate: allowed(Resource::Disk).map(|rate| rate.max(1e5) as u64),
            network_rate: allowed(Resource::Network).map(|rate| rate as u64),
        }
    }

    pub fn batch_use(&self, job: JobId) -> BatchUse {
        let floor = if self.floor.is_some() { floor::SHARE } else { 1.0 };
        BatchUse {
            job,
            cpu: Millicores::from_cores(self.used.cpu),
            disk_bytes: self.used.disk as u64,
            network_bytes: self.used.network as u64,
            allowed: self.level().min(floor) as f32,
        }
    }
}

//! What is known about one best-effort job, and the limits that follow from it.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Millicores, Mono, Resource, TaskId};
use tailbound_wire::BatchUse;

use crate::{
    Limits, TICK, Use,
    cap::{Basis, Cap},
    floor,
    halver::Halver,
    pacer::Slice,
};

/// A process cannot die until its queued writes are done, so a stopping job gets at least this many
/// bytes a second. Lifting the cap altogether would let them all hit the disk at once.
const STOPPING_DISK_RATE: f64 = 5e7;

#[derive(Debug)]
pub(crate) struct Job {
    /// Its tasks on this host, and whether each has been asked to stop.
    pub tasks: BTreeMap<TaskId, bool>,
    /// When its latest task came or went.
    pub changed: Mono,
    /// Its use over the last second.
    pub used: Use,
    mean_tasks: f64,
    /// The cores that it last waited for.
    pub waiting_cpu: Millicores,
    /// Its highest recent use, fading over about 10 s: writes hurt when they are flushed.
    pub peak: Use,
    pub caps: BTreeMap<Resource, Cap>,
    /// Frozen as a suspect.
    pub held: bool,
    /// When it last stood out in an incident, by resource.
    pub implicated: BTreeMap<Resource, Mono>,
    /// Its use over the last few ticks.
    latest: Use,
    /// Its use over the last minute of running, and the seconds behind that.
    usual: (Use, f64),
    pub halver: Halver,
    slice: Slice,
    /// The share of this tick for which it runs.
    running: f64,
}

impl Job {
    pub fn new(now: Mono) -> Self {
        Self {
            tasks: BTreeMap::new(),
            changed: now,
            used: Use::default(),
            mean_tasks: 0.0,
            waiting_cpu: Millicores(0),
            peak: Use::default(),
            caps: BTreeMap::new(),
            held: false,
            implicated: BTreeMap::new(),
            latest: Use::default(),
            usual: Default::default(),
            halver: Halver::default(),
            slice: Slice::WHOLE,
            running: 1.0,
        }
    }

    pub fn is_present(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn observe(&mut self, elapsed: Duration, used: Use) {
        let seconds = elapsed.as_secs_f64();
        self.latest.blend(used, seconds / 0.2);
        self.used.blend(used, seconds);
        self.mean_tasks += (self.tasks.len() as f64 - self.mean_tasks) * seconds.min(1.0);
        self.peak = self.peak.zip(self.latest, |peak, now| now.max(peak * (1.0 - seconds / 10.0)));
        self.halver.observe(seconds, self.running, used);
        let mut cost: f64 = 0.0;
        for cap in self.caps.values_mut() {
            cost = cost.max(cap.observe(seconds, used, self.latest));
        }
        if self.running > 0.0 {
            self.slice.adapt(cost);
            self.usual.1 += seconds;
            self.usual.0.blend(used, seconds / self.usual.1.min(60.0));
        }
    }

    /// Whether it uses enough of anything to be a suspect.
    pub fn is_active(&self) -> bool {
        [Resource::Cpu, Resource::Disk, Resource::Network].iter().any(|&r| self.peak.is_notable(r))
    }

    /// Whether it has just begun to use much more of the resource than it usually does.
    pub fn is_surging(&self, resource: Resource) -> bool {
        self.latest.is_notable(resource)
            && self.latest.of(resource) > 4.0 * self.usual.0.of(resource)
    }

    /// The cap on `resource`, made or brought up to date while the job's use is still unthrottled.
    pub fn cap(&mut self, resource: Resource) -> &mut Cap {
        let full = self.peak.of(resource).max(Use::NOTABLE.of(resource));
        let cap = self.caps.entry(resource).or_insert_with(|| Cap::free(resource, full));
        if cap.is_free() && !self.held {
            (cap.full, cap.basis) = (full, Basis::Own);
        }
        cap
    }

    /// The share of its unthrottled use that is allowed by the caps that it has lately run into.
    pub fn level(&self) -> f64 {
        self.caps.values().filter(|cap| cap.binds()).map(Cap::level).fold(1.0, f64::min)
    }

    /// The rate at which it may use `resource`, if that is limited.
    pub fn allowed(&self, resource: Resource) -> Option<f64> {
        self.caps.get(&resource)?.allowed()
    }

    /// The cores that it may use, if they are limited.
    pub fn cpu_cap(&self) -> Option<f64> {
        self.allowed(Resource::Cpu).or(self.allowed(Resource::Cache))
    }

    /// Whether it is a known culprit that has just got past its cap.
    pub fn has_burst(&self) -> bool {
        self.caps.values().any(|cap| cap.strikes > 0 && cap.is_in_debt())
    }

    /// Decides its limits until the next tick.
    pub fn limits(&mut self, floor_on: bool) -> Limits {
        // Bytes can get past their knobs, so a job that is capped on them starts with short runs.
        let on_bytes = || self.caps.values().filter(|cap| cap.is_on_bytes());
        let leaky = on_bytes().any(|cap| cap.binds() || self.held);
        if self.held && leaky {
            self.slice = Slice::CAUTIOUS;
        } else if !leaky {
            self.slice = Slice::WHOLE;
        }
        self.halver.set(floor_on);
        // A task that is stopping must run to shut down, so only the floor holds its job back.
        let stopping = self.tasks.values().any(|&stopping| stopping);
        let stopped = self.held || self.level() == 0.0 || self.caps.values().any(Cap::is_in_debt);
        let frozen = self.halver.share() == 0.0 || (stopped && !stopping);
        self.running = if frozen { 0.0 } else { self.slice.share().min(self.halver.share()) };
        let least_disk = if stopping { STOPPING_DISK_RATE } else { 0.0 };
        let cpu = self.cpu_cap();
        let backstop =
            self.halver.backstop().filter(|&low| !stopping && cpu.is_none_or(|cpu| low < cpu));
        Limits {
            backstop: backstop.map(Millicores::from_cores),
            frozen,
            run_for: (!frozen && self.running < 1.0).then(|| TICK.mul_f64(self.running)),
            cores: cpu.map(|cores| (cores.ceil() as usize).max(1)),
            cpu_quota: cpu.map(Millicores::from_cores),
            disk_rate: self.allowed(Resource::Disk).map(|rate| rate.max(least_disk) as u64),
            network_rate: self.allowed(Resource::Network).map(|rate| rate as u64),
        }
    }

    pub fn batch_use(&self, job: JobId) -> BatchUse {
        let floor = if self.halver.is_on() { floor::SHARE } else { 1.0 };
        BatchUse {
            job,
            cpu: Millicores::from_cores(self.used.cpu),
            waiting_cpu: self.waiting_cpu,
            disk_bytes: self.used.disk as u64,
            network_bytes: self.used.network as u64,
            allowed: self.level().min(floor) as f32,
            restraint: None,
            tasks: self.mean_tasks as f32,
        }
    }
}

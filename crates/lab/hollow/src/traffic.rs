//! The requests that a hollow task pretends to serve.
//!
//! They depend only on the promise, the number of replicas, the task's index and the second, so a
//! checker can work out what the cluster should report.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_model::{JobId, Promise};
use tailbound_sketch::{Recorder, RouteRequests, Routes, Summary};
use tailbound_wire::{Callee, TaskAssignment};

/// No request takes more than this share of the tightest target.
pub(super) const TAIL: f32 = 0.5;
/// A host's requests a second to each job that it calls. For twenty, that is about what its tasks serve.
const CALLS: u64 = 500;
/// Enough distinct durations to fill as many buckets as a real service does.
const MAX_SAMPLES: u64 = 1000;

/// The windows of one service's tasks.
#[derive(Debug)]
pub struct Traffic {
    promise: Promise,
    windows: Vec<Summary>,
}

impl Traffic {
    /// A task's windows repeat after this many seconds. Making each anew would cost more than all the
    /// rest of a hollow host.
    pub const PERIOD: u64 = 8;

    /// Each task gets 93% to 100% of its share of the promised rate.
    pub fn new(promise: &Promise, replicas: u32) -> Self {
        let target = promise.targets.iter().map(|target| target.latency).min().unwrap_or_default();
        let share = promise.rate as f64 / f64::from(replicas.max(1));
        let window = |variant: u64| {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(variant);
            let mut recorder = Recorder::new(&promise.targets);
            let requests = (share * (1.0 - 0.01 * variant as f64)).clamp(1.0, 1e9) as u64;
            let samples = requests.min(MAX_SAMPLES);
            for sample in 0..samples {
                let octaves_below = 2.5 * (random.random::<f32>() + random.random::<f32>());
                let duration = target.mul_f32(TAIL * (-octaves_below).exp2());
                recorder.record_many(duration, false, (requests + sample) / samples);
            }
            recorder.summary()
        };
        Self { promise: promise.clone(), windows: (0..Self::PERIOD).map(window).collect() }
    }

    /// One period's requests, with each of its windows as a route.
    pub(super) fn routes(&self) -> (Routes, Duration) {
        let routes = ('a'..).zip(&self.windows).map(|(letter, window)| {
            let rate = window.count() as f64 / Self::PERIOD as f64;
            (format!("GET /{letter}"), RouteRequests { summary: window.clone(), rate })
        });
        (Routes(routes.collect()), Duration::from_secs(Self::PERIOD))
    }

    /// What the task with this index serves in a fleet second.
    pub fn window(&self, index: u32, second: u64) -> &Summary {
        &self.windows[((u64::from(index) + second) % Self::PERIOD) as usize]
    }
}

/// One measured task, or one job that a host calls.
#[derive(Clone, Debug)]
pub(super) struct Served {
    pub job: JobId,
    pub index: u32,
    /// `None` if it has no promise, and so no requests.
    pub traffic: Option<Arc<Traffic>>,
}

impl Served {
    pub fn window(&self, second: u64) -> Summary {
        self.traffic.as_ref().map(|it| it.window(self.index, second).clone()).unwrap_or_default()
    }

    /// Tells one [`Traffic`] from another, for as long as both are held.
    pub fn source(&self) -> (JobId, usize) {
        (self.job, self.traffic.as_ref().map_or(0, |it| Arc::as_ptr(it).addr()))
    }
}

impl PartialEq for Served {
    fn eq(&self, other: &Self) -> bool {
        (self.source(), self.index) == (other.source(), other.index)
    }
}

/// Shares each service's [`Traffic`] among the hosts of one process.
#[derive(Debug, Default)]
pub(super) struct Catalogue(Mutex<HashMap<(JobId, u32), Weak<Traffic>>>);

impl Catalogue {
    /// `None` for a task with no promise.
    pub fn traffic(&self, task: &TaskAssignment) -> Option<Arc<Traffic>> {
        Some(self.shared(task.template.promise.as_ref()?, (task.job, task.count)))
    }

    /// What one host's calls to a job look like. `None` until the job's promise has begun.
    pub fn calls(&self, callee: Callee) -> Option<(JobId, Arc<Traffic>)> {
        let job = callee.job.filter(|_| !callee.targets.is_empty())?;
        Some((job, self.shared(&Promise { targets: callee.targets, rate: CALLS }, (job, 0))))
    }

    fn shared(&self, promise: &Promise, key @ (_, replicas): (JobId, u32)) -> Arc<Traffic> {
        let mut known = self.0.lock();
        let found = known.get(&key).and_then(Weak::upgrade);
        found.filter(|traffic| traffic.promise == *promise).unwrap_or_else(|| {
            let traffic = Arc::new(Traffic::new(promise, replicas));
            if known.len() == known.capacity() {
                known.retain(|_, traffic| traffic.strong_count() > 0);
            }
            known.insert(key, Arc::downgrade(&traffic));
            traffic
        })
    }
}

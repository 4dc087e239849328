//! What has been measured of a program's capacity.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::state::named;

named! {
    /// Where a [`Point`] comes from.
    Origin {
        /// The job's own clients.
        Traffic = "traffic",
        /// Its load test.
        LoadTest = "load_test",
        /// Its clients or its test, at a time when the tail was not the program's doing, or says nothing
        /// of the present targets. Only its CPU counts.
        CpuOnly = "cpu_only",
        /// Another version or job. It sizes, and neither proves nor rules out anything.
        Guess = "guess",
    }
}

impl Origin {
    /// Whether a point's tail tells what the program can do.
    pub fn tells_tail(self) -> bool {
        matches!(self, Self::Traffic | Self::LoadTest)
    }
}

/// One replica at one rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    /// Requests a second.
    pub rate: f32,
    /// The cores used, each worth a core whose sibling is idle. 0 if too little to measure.
    pub cores: f32,
    /// The mean time from arrival to answer, in seconds.
    pub mean: f32,
    /// Its median.
    pub p50: f32,
    /// Its 90th percentile.
    pub p90: f32,
    /// The tail, as a share of the target that it is nearest to.
    pub tail: f32,
    /// Whether every target was met.
    pub held: bool,
    /// For how long it was measured.
    pub seconds: f32,
    /// How many times cheaper its requests may yet get, as compilers and caches warm. At least 1.
    pub cold: f32,
    /// Where it comes from.
    pub origin: Origin,
    /// When it was measured, in milliseconds on the cluster's steady clock. 0 for a load test.
    pub at: u64,
    /// The requests a second that all the replicas together served in time meanwhile. 0 if only one is known to have.
    #[serde(default)]
    pub total: f32,
    /// The share of its hosts' spare CPU that batch work used while `cores` was measured, from 0 to 1.
    #[serde(default)]
    pub pressure: f32,
}

impl Point {
    /// A wait of less than these seconds may be the kernel's or the network's.
    const LEAST_WAIT: f32 = 0.000_5;

    /// Whether its requests mostly wait, perhaps for something that other replicas need too.
    pub fn mostly_waits(&self) -> bool {
        let computes = self.cores / self.rate;
        self.cores > 0.0 && self.mean - computes > computes.max(Self::LEAST_WAIT)
    }

    /// The rate that the whole service has served, counting no more than `serving` replicas.
    pub fn served(&self, serving: u32) -> f32 {
        self.total.max(self.rate).min(self.rate * serving as f32)
    }
}

/// The evidence from which a program's capacity is worked out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// In rising order of rate.
    pub points: Vec<Point>,
    /// The cores that it uses with no requests, if it was seen so.
    pub idle: Option<f32>,
    /// Its worker processes, if each does its work on one thread.
    pub workers: Option<u16>,
    /// Whether requests came at random, so that they would have shown a queue.
    pub random_arrivals: bool,
    /// The share by which its requests take more CPU time on a host full of batch work, if that was measured.
    #[serde(default)]
    pub slowdown: Option<f32>,
}

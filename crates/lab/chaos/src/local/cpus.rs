//! Which CPUs each part of a run gets.

use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::thread::{CpuSet, sched_getaffinity};

/// The first so many CPUs are those of the hosts with hogs.
const HOGS: usize = 2;
/// What the servers, relays and clients need.
const OTHERS: usize = 4;

/// The run's CPUs, in a random order so that concurrent runs seldom share their hosts'.
pub struct Cpus(Vec<usize>);

impl Cpus {
    pub fn choose() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect();
        cpus.shuffle(&mut rand::rng());
        Ok(Self(cpus))
    }

    /// On a machine with two, this still parts the hosts that have hogs.
    pub fn of_host(&self, host: usize) -> usize {
        self.0[[0, 2, 1, 3, 4][host] % self.0.len()]
    }

    pub fn all(&self) -> String {
        list(&self.0)
    }

    /// A hog yields to any other work, and one that is slow already puts no throttle to the test.
    /// So the rest of the run keeps off the hogs' CPUs, if it can spare them.
    pub fn without_hogs(&self) -> String {
        list(if self.0.len() >= HOGS + OTHERS { &self.0[HOGS..] } else { &self.0 })
    }
}

fn list(cpus: &[usize]) -> String {
    Vec::from_iter(cpus.iter().map(usize::to_string)).join(",")
}

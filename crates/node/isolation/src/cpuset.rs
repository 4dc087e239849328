//! Sets of CPUs, written as the kernel writes them: `0-3,8`.

use std::{fmt, str::FromStr};

use rustix::thread;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// A set of CPUs that is never empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuSet(Vec<usize>);

impl CpuSet {
    /// The CPUs that this thread may run on.
    pub fn allowed() -> Result<Self> {
        let mask = thread::sched_getaffinity(None)
            .map_err(|cause| Error::new("read this process's CPUs", cause))?;
        Ok(Self((0..thread::CpuSet::MAX_CPU).filter(|&cpu| mask.is_set(cpu)).collect()))
    }

    /// The CPUs that any of these processes may run on, unless all have gone.
    pub fn of_processes(pids: &[u32]) -> Option<Self> {
        let mask = |&pid: &u32| thread::sched_getaffinity(thread::Pid::from_raw(pid as i32)).ok();
        let masks = Vec::from_iter(pids.iter().filter_map(mask));
        let is_used = |&cpu: &usize| masks.iter().any(|mask| mask.is_set(cpu));
        (!masks.is_empty()).then(|| Self((0..thread::CpuSet::MAX_CPU).filter(is_used).collect()))
    }

    /// How many CPUs there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The CPUs, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.iter().copied()
    }

    /// `cpus` must not be empty.
    pub(crate) fn of(cpus: &[usize]) -> Self {
        let mut cpus = cpus.to_vec();
        cpus.sort_unstable();
        cpus.dedup();
        Self(cpus)
    }

    pub(crate) fn has(&self, cpu: usize) -> bool {
        self.0.binary_search(&cpu).is_ok()
    }

    /// The highest `count` CPUs, and at least one.
    pub fn last(&self, count: usize) -> Self {
        Self(self.0[self.count() - count.clamp(1, self.count())..].to_vec())
    }

    pub(crate) fn mask(&self) -> thread::CpuSet {
        let mut mask = thread::CpuSet::new();
        self.iter().for_each(|cpu| mask.set(cpu));
        mask
    }
}

impl FromStr for CpuSet {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last): (usize, usize) =
                (first.trim().parse().ok()?, last.trim().parse().ok()?);
            (first <= last && last < thread::CpuSet::MAX_CPU).then_some(first..=last)
        };
        let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
        let ranges =
            ranges.ok_or_else(|| format!("{text:?} is not a list of CPUs, such as 0-3 or 0,2"))?;
        Ok(Self::of(&Vec::from_iter(ranges.into_iter().flatten())))
    }
}

impl fmt::Display for CpuSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let runs = self.0.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.pad(&runs.collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_read_and_print_as_the_kernel_does() {
        let set: CpuSet = "8, 0-2,3\n".parse().unwrap();
        assert_eq!(set.to_string(), "0-3,8");
        assert_eq!(set.last(2).to_string(), "3,8");
        assert_eq!(set.last(0).to_string(), "8");
        for bad in ["", "3-1", "a", "0-99999999", "1,,2"] {
            assert!(bad.parse::<CpuSet>().is_err(), "{bad:?}");
        }
    }
}

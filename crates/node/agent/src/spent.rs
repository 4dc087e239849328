//! A best-effort task's `spent` file, which keeps its CPU time for the next agent once its group has gone.

use std::{fs, io, path::Path, time::Duration};

use serde::{Deserialize, Serialize};

use crate::folder;

/// The CPU time of all of a task's launches. The servers are told the sum, so any report makes up for
/// all that were lost before it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    earlier: Duration,
    launch: u32,
    latest: Duration,
    /// The fleet second in which this sum began. The servers take no notice of a sum that has fallen, and
    /// count a later one from zero.
    #[serde(default)]
    pub sum: u32,
    /// Whether it may lack launches that the servers have been told of.
    #[serde(default)]
    may_have_fallen: bool,
}

impl Spent {
    /// The one with the number `sum`, of a task that has come to this `launch`.
    pub fn load(path: &Path, sum: u32, launch: u32) -> Self {
        match tailbound_codec::decode::<Self>(&fs::read(path).unwrap_or_default()) {
            Ok(stored) if stored.sum == sum => stored,
            _ => Self { sum, may_have_fallen: launch > 1, ..Self::default() },
        }
    }

    pub fn store(&self, path: &Path) -> io::Result<()> {
        folder::overwrite(path, &tailbound_codec::encode(self))
    }

    /// With a reading of one launch's counter, which may have been read before.
    pub fn with(self, launch: u32, used: Duration) -> Self {
        if launch == self.launch {
            Self { latest: self.latest.max(used), ..self }
        } else {
            Self { earlier: self.total(), launch, latest: used, ..self }
        }
    }

    /// Begins a new sum in this fleet `second`, if this one may have been lost. Between two launches, that can
    /// count nothing twice.
    pub fn for_next_launch(self, second: u64) -> Self {
        let sum = u32::try_from(second).unwrap_or(u32::MAX).max(self.sum.saturating_add(1));
        let is_whole = !self.may_have_fallen && !self.total().is_zero();
        if is_whole { self } else { Self { sum, ..Self::default() } }
    }

    pub fn total(self) -> Duration {
        self.earlier.saturating_add(self.latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_launch_counts_once_however_many_agents_read_it() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("spent");
        let totals =
            [(1, 1500), (1, 1500), (1, 0), (2, 500), (2, 1000), (4, 0)].map(|(launch, ms)| {
                Spent::load(&path, 0, launch)
                    .with(launch, Duration::from_millis(ms))
                    .store(&path)
                    .unwrap();
                Spent::load(&path, 0, launch).total().as_millis()
            });
        assert_eq!(totals, [1500, 1500, 1500, 2000, 2500, 2500]);
    }

    #[test]
    fn only_a_sum_that_may_have_been_lost_gives_way_to_a_later_one() {
        let scratch = tempfile::tempdir().unwrap();
        let (path, used) = (scratch.path().join("spent"), Duration::from_secs(3));
        let next = |launch, used| {
            let next = Spent::load(&path, 50, launch).with(launch, used).for_next_launch(40);
            (next.sum, next.total().as_secs())
        };
        assert_eq!(
            [next(1, used), next(1, Duration::ZERO), next(2, used)],
            [(50, 3), (51, 0), (51, 0)]
        );
        Spent::default().for_next_launch(50).with(1, used).store(&path).unwrap();
        assert_eq!(next(2, used), (50, 6));
    }
}

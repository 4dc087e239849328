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
}

impl Spent {
    /// Nothing, if there is no sound file. The servers take no notice of a sum that has fallen.
    pub fn load(path: &Path) -> Self {
        let bytes = fs::read(path).unwrap_or_default();
        tailbound_codec::take(&bytes).map(|(spent, _)| spent).unwrap_or_default()
    }

    pub fn store(&self, path: &Path) -> io::Result<()> {
        folder::overwrite(path, &tailbound_codec::encode(self))
    }

    /// With a reading of one launch's counter, which may have been read before.
    pub fn with(self, launch: u32, used: Duration) -> Self {
        if launch == self.launch {
            Self { latest: self.latest.max(used), ..self }
        } else {
            Self { earlier: self.total(), launch, latest: used }
        }
    }

    /// For a task whose launches are numbered from 1 again.
    pub fn renumbered(self) -> Self {
        Self { earlier: self.total(), ..Self::default() }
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
                Spent::load(&path).with(launch, Duration::from_millis(ms)).store(&path).unwrap();
                Spent::load(&path).total().as_millis()
            });
        assert_eq!(totals, [1500, 1500, 1500, 2000, 2500, 2500]);
    }
}

//! The lengths of time for which the history keeps a cell.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// How long a cell is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Tier {
    Second,
    Minute,
    Hour,
}

impl Tier {
    /// In seconds.
    pub const fn length(self) -> u64 {
        match self {
            Self::Second => 1,
            Self::Minute => 60,
            Self::Hour => 3600,
        }
    }

    /// For how many seconds the disk keeps its slices.
    pub const fn kept(self) -> u64 {
        match self {
            Self::Second => 3600 + 120,
            Self::Minute => 48 * 3600,
            Self::Hour => 36 * 24 * 3600,
        }
    }

    /// The first second of the slice that holds `second`.
    pub fn start(self, second: u64) -> u64 {
        second - second % self.length()
    }

    /// The seconds of the slice that begins at `start`.
    pub fn seconds(self, start: u64) -> Range<u64> {
        start..start.saturating_add(self.length())
    }

    /// The next shorter one.
    pub fn finer(self) -> Option<Self> {
        match self {
            Self::Second => None,
            Self::Minute => Some(Self::Second),
            Self::Hour => Some(Self::Minute),
        }
    }
}

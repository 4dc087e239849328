//! A host's judgement of its promises, and its reasons for holding best-effort work back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Resource};

/// How one task is doing against the misses and bad windows that its promise allows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorBudget {
    /// The judgement. It makes no allowance for a warm-up.
    pub state: BudgetState,
    /// The share of the last minute's windows, after its warm-up, that were over a target.
    pub bad_share: f32,
    /// How many windows in a row, up to the latest, were over a target.
    pub bad_for: u8,
    /// How many were not.
    pub good_for: u8,
    /// The share of its requests that missed a target.
    pub late_share: f32,
    /// Over how many seconds that was counted.
    pub seconds: u8,
}

impl ErrorBudget {
    /// That of a task that has missed nothing for a minute.
    pub const UNSPENT: Self = Self {
        state: BudgetState::Within,
        bad_share: 0.0,
        bad_for: 0,
        good_for: 60,
        late_share: 0.0,
        seconds: 60,
    };
}

/// The judgement in an [`ErrorBudget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BudgetState {
    /// Any misses are within it, or were one incident that has ended.
    Within,
    /// Misses keep coming, and are near or past what is allowed.
    AtRisk,
    /// It stays over a target, beyond chance.
    Breached,
}

/// Why a host holds one best-effort job below what it would use.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restraint {
    /// What is held against it.
    pub ground: Ground,
    /// The service that this protects.
    pub victim: JobId,
    /// What it is capped on.
    pub resource: Resource,
    /// What it may use of that: cores, or bytes a second.
    pub allowed: f32,
    /// The rate at which the victim is estimated to reach its target, if the harm is real.
    pub harmful_rate: f32,
    /// The probability that the harm is real.
    pub confidence: f32,
}

impl Restraint {
    /// It as a clause about the job, where `victim` is that service's name.
    pub fn describe(&self, victim: &str) -> String {
        let amount = |rate: f32| match self.resource {
            Resource::Cpu | Resource::Cache => format!("{rate:.2} cores"),
            Resource::Disk => format!("{:.1} MB/s of disk", rate / 1e6),
            Resource::Network => format!("{:.1} Mbit/s of network", rate * 8.0 / 1e6),
        };
        let cut = if self.allowed > 0.0 {
            format!("held to {}", amount(self.allowed))
        } else {
            "frozen".into()
        };
        let who = match self.ground {
            Ground::OwnUse => "it",
            Ground::TotalUse => "all best-effort work together",
            Ground::Experiment if self.allowed > 0.0 => {
                let held = amount(self.allowed);
                return format!("held to {held} for now, to see whether it harms {victim}");
            }
            Ground::Experiment => {
                return format!("frozen for a moment, to see whether {victim} recovers");
            }
            Ground::SharedLock => {
                return format!(
                    "it takes a file lock that {victim} needs, so the floor keeps it frozen without the lock"
                );
            }
            Ground::Budget => {
                return format!(
                    "{cut}: {victim} cannot afford more bad windows beside best-effort work"
                );
            }
        };
        let (percent, harmful) = (self.confidence * 100.0, amount(self.harmful_rate));
        format!("{cut}: {who} is {percent:.0}% likely to harm {victim} at about {harmful}")
    }
}

/// The kinds of [`Restraint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ground {
    /// Its own use of the resource may do harm.
    OwnUse,
    /// That of all best-effort work together may.
    TotalUse,
    /// It is only a suspect, and is slowed or frozen for a moment to see how the victim fares.
    Experiment,
    /// It holds a lock that the victim needs, so it is kept frozen without it, and not paced.
    SharedLock,
    /// It is not known to do harm, but best-effort work has nearly used up the victim's bad windows.
    Budget,
}

/// The leader's order that every host pace and cap its batch work's use of the disk, since hosts may share a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shield {
    /// The service that this protects.
    pub victim: JobId,
    /// Its tightest target.
    pub target: Duration,
    /// The bytes a second that each host's heavy users share.
    pub disk_rate: u64,
}

//! Teams, their limits and their use.

use serde::{Deserialize, Deserializer};
use tailbound_model::TeamName;

use crate::Amount;

/// Tells a `null` from a field that was left out.
fn given<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

inputs! {
    /// The query of `GET /v1/usage`.
    #[derive(Copy, Default)]
    pub struct UsageQuery {
        /// The period's start; by default 30 days before `to`.
        pub from: Option<f64>,
        /// Its end; by default now.
        pub to: Option<f64>,
    }

    /// The body of `PUT /v1/teams/NAME`. A field that is left out stays as it is, and `null` lifts a limit.
    #[derive(Copy, Default)]
    pub struct TeamSettings {
        /// The cores that its guaranteed and reserved jobs may commit.
        #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
        pub cpu: Option<Option<f64>>,
        /// The bytes that they may commit.
        #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
        pub memory: Option<Option<u64>>,
        /// Its part of the leftover room, against other teams' weights; at first 1.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub weight: Option<u32>,
        /// The most tasks that it may queue; at first 2,000,000.
        #[serde(default, deserialize_with = "given", skip_serializing_if = "Option::is_none")]
        pub max_queued: Option<Option<u64>>,
    }
}

bodies! {
    /// The answer to `GET /v1/usage`.
    pub struct UsageReport {
        /// The period's start: later than asked if nothing older is kept.
        pub from: f64,
        /// Its end.
        pub to: f64,
        /// In order of name, with any removed team that used something in the period.
        pub teams: Vec<TeamUsage>,
    }

    /// What one team used in a period.
    pub struct TeamUsage {
        /// The team.
        pub team: TeamName,
        /// The CPU that its guaranteed and reserved replicas reserved, used or not.
        pub committed_core_hours: f64,
        /// The memory that they reserved.
        pub committed_gib_hours: f64,
        /// The CPU time of its best-effort tasks, by the kernel's counters.
        pub best_effort_core_hours: f64,
        /// The memory that those were given.
        pub best_effort_gib_hours: f64,
    }

    /// The answer to `GET /v1/teams`.
    pub struct TeamList {
        /// In order of name.
        pub teams: Vec<Team>,
    }

    /// One team. A limit that it does not have is `null`.
    pub struct Team {
        /// Its name.
        pub name: TeamName,
        /// Its quota of cores.
        pub cpu: Option<f64>,
        /// Its quota of bytes.
        pub memory: Option<u64>,
        /// Its part of the leftover room, against other teams' weights.
        pub weight: u32,
        /// The most tasks that it may queue.
        pub max_queued: Option<u64>,
        /// What counts against its quota.
        pub committed: Amount,
        /// Its tasks that wait for a host.
        pub queued: u64,
    }
}

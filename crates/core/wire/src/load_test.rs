//! A load test of one replica that gets no traffic yet.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::{Profile, TaskId};

/// The order to test a replica. Without one, a host sends a task nothing but its health checks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestOrder {
    /// The path of a GET to `PORT`.
    pub http: String,
    /// The replica's part of the promised rate.
    pub rate: f32,
    /// Set if its requests may queue where live ones do.
    #[serde(default)]
    pub shared: Option<SharedLimit>,
}

/// What a load test owes to the live requests with which it shares a dependency.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedLimit {
    /// The tightest of their targets.
    pub target: Duration,
    /// The lowest rate that a dependency promises.
    pub rate: Option<u64>,
}

/// What a load test found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestResult {
    /// The replica.
    pub task: TaskId,
    /// The steps that were taken once it was warm.
    pub profile: Profile,
    /// Why it went no further.
    pub end: TestEnd,
}

/// What ended a load test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TestEnd {
    /// A higher rate misses a target.
    Target,
    /// A higher rate would take CPU that others have reserved.
    Room,
    /// Another service on the host came near its target.
    Neighbours,
    /// The host cannot send faster, or the test's time was up.
    Bound,
    /// The request fails at any rate, in this way.
    Failing(String),
}

//! Names, units and job specifications shared by every part of Tailbound.
//!
//! These types travel between nodes and into the durable log. [`cluster_version`] says how to change one.

mod calling;
pub mod cluster_version;
mod files;
mod ids;
mod job;
mod order;
mod profile;
mod promise;
mod state;
mod time;
mod units;
mod words;

pub use calling::{Calling, Protocol, Route};
pub use files::{Contents, Fetch, Mount};
pub use ids::{
    DEFAULT_TEAM, HostName, Incarnation, InvalidName, JobId, JobKey, JobRef, Name, SecretKey,
    TaskId, TeamName, Version,
};
pub use job::{
    Canary, Check, Class, JobSpec, LoadTest, Measure, Probe, Replace, Secret, Shape, SpanFilter,
    SpanKind, Template,
};
pub use order::RunState;
pub use profile::{Origin, Point, Profile};
pub use promise::{Promise, Quantile, Target};
pub use state::{PromiseState, Resource, TaskState};
pub use time::{MAX_MEASUREMENT_AGE, Mono, UnixMillis, WINDOW};
pub use units::{Memory, Millicores, Resources};
pub use words::{counted, duration_text, grouped};

//! Names, units and job specifications shared by every part of Tailbound.
//!
//! These types travel between nodes and into the durable log in a positional encoding, so changing
//! a field changes the wire and disk formats.

mod ids;
mod job;
mod profile;
mod promise;
mod state;
mod time;
mod units;
mod words;

pub use ids::{HostName, Incarnation, InvalidName, JobId, JobName, TaskId, Version};
pub use job::{
    Check, Class, JobSpec, LoadTest, Probe, Replace, Secret, Shape, SpanFilter, SpanKind, Template,
};
pub use profile::{Origin, Point, Profile};
pub use promise::{Promise, Quantile, Target};
pub use state::{PromiseState, Resource, TaskState};
pub use time::{MAX_MEASUREMENT_AGE, Mono, UnixMillis, WINDOW};
pub use units::{Memory, Millicores, Resources};
pub use words::{counted, duration_text, grouped};

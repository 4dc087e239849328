mod ids;
mod job;
mod profile;
mod promise;
mod state;
mod time;
mod units;

pub use ids::{HostName, Incarnation, JobId, JobName, TaskId, Version};
pub use job::{Check, Class, JobSpec, Probe, Secret, Shape, SpanFilter, Template};
pub use profile::{Origin, Profile};
pub use promise::{Promise, Target};
pub use state::{Resource, TaskState};
pub use time::{MAX_MEASUREMENT_AGE, Mono, UnixMillis};
pub use units::{Memory, Millicores, Resources};

//! The relay: a [`Router`] for what goes down, and a [`Merger`] for the sketches that go up.

mod backlog;
mod congestion;
mod envelope;
mod merger;
mod pace;
mod router;

pub use backlog::Backlog;
pub use congestion::{LIMIT_INTERVAL, Lag, PROBE_INTERVAL};
pub use envelope::{Envelope, Topic};
pub use merger::{MERGE_INTERVAL, Merger};
pub use pace::Pace;
pub use router::{Child, Router};

//! The relay: a [`Router`] for what goes down, and a [`Merger`] for the sketches that go up.

mod merger;
mod pace;
mod router;

pub use merger::{MERGE_INTERVAL, Merger};
pub use pace::Pace;
pub use router::{Child, Router};

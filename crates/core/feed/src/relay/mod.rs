//! The relay: a [`Router`] for what goes down, and a [`Merger`] for the sketches that go up.

mod merger;
mod router;

pub use merger::{MERGE_INTERVAL, Merger};
pub use router::{Child, Router};

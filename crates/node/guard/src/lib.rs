//! Measures a host's tasks and protects the guaranteed ones.
//!
//! ```text
//!   receiver thread:  OTLP --> spans --> one intake per task
//!                                              |
//!   control thread:   packets, counters --> Controller --> knobs
//!                                              +--> digests, sketches and notices --> uplink
//! ```
//!
//! The control thread takes an intake's contents by swapping them out, and pairs only a bounded
//! number of spans with packets, so a flood cannot delay it. It never waits for the agent or the network. Every decision is made
//! in `tailbound-controller`.

mod chores;
mod control;
mod freezer;
mod handle;
mod knobs;
mod meters;
mod network;
mod reporter;
mod sensors;
mod spans;
mod speeds;
mod standby;
mod timing;

pub use handle::{Config, Eviction, Guard, Stats, Ticked, Watched};
pub use standby::Standby;

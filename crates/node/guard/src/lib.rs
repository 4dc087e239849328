//! Measures a host's tasks and protects the guaranteed ones.
//!
//! ```text
//!   receiver thread:  OTLP --> spans --> one intake per task
//!                                            |
//!   control thread:   kernel counters --> Controller --> knobs
//!                                            +--> digests, sketches and notices --> uplink
//! ```
//!
//! The control thread takes an intake's contents by swapping them out, so its work does not grow
//! with the number of spans, and it never waits for the agent or the network. Every decision is made
//! in `tailbound-controller`.

mod control;
mod handle;
mod knobs;
mod meters;
mod network;
mod reporter;
mod sensors;
mod spans;

pub use handle::{Config, Eviction, Guard, Stats, Ticked, Watched};

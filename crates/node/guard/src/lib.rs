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

pub use handle::{Config, Eviction, Guard, Stats, Watched};

/// Whether `TAILBOUND_EXPERIMENT` names a design that is being compared with the default.
fn experiment(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TAILBOUND_EXPERIMENT").unwrap_or_default());
    *CHOSEN == name
}

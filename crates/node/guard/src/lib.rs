//! Measures a host's tasks and protects the guaranteed ones.
//!
//! ```text
//!   receiver thread:  OTLP --> spans ---------+
//!   tap thread:       packets --> exchanges --+
//!   listing thread:    sockets --> queues -----+
//!                                             |
//!   control thread:   counters, records --> Controller --> knobs
//!                                             +--> digests, sketches and notices --> uplink
//! ```
//!
//! The control thread swaps out what the others have gathered, and pairs only a bounded number of
//! spans with exchanges, so a flood cannot delay it. It never waits for the agent or the network.
//! `tailbound-requests` makes the records, `tailbound-coverage` vouches for them, and
//! `tailbound-controller` decides what to throttle.

mod addresses;
mod borrowing;
mod brake;
mod calls;
mod chores;
mod control;
mod dependencies;
mod flusher;
mod freezer;
mod handle;
mod handover;
mod inner;
mod knobs;
mod listing;
mod locks;
mod lone;
mod meters;
mod network;
mod opening;
mod outgoing;
mod redirects;
mod register;
mod reporter;
mod sensors;
mod service;
mod spans;
mod speeds;
mod spikes;
mod standby;
mod stash;
mod timing;

pub use handle::{Config, Eviction, Guard, Stats, Ticked, Watched};
pub use lone::{Lone, Observed};
pub use register::Registered;
pub use standby::stand_by;
pub use stash::{Stash, Stashed, remove_stash};

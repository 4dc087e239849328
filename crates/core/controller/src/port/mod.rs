//! Timing requests from their arrival at a task's port to the first byte of their reply.
//!
//! ```text
//!   packet headers --> Segment --> Exchanges --> Exchange --+
//!                                                           +--> Pairing --> timed requests
//!   spans --------------------------------------------------+
//! ```
//!
//! Times here are on the host's wall clock, since 1970, as both packets and spans are stamped.

mod exchanges;
mod pairing;
mod segment;

pub use exchanges::{Exchange, Exchanges};
pub use pairing::Pairing;
pub use segment::Segment;

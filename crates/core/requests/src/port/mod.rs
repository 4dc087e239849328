//! Timing requests from their arrival at a task's port to the first byte of their reply.
//!
//! ```text
//!   packet headers --> Segment --> Exchanges --> Exchange --+
//!                                                           +--> Pairing --> timed requests
//!   spans --------------------------------------------------+
//! ```
//!
//! [`Stalls`] finds the replies whose second half then waited for an acknowledgement.
//! Where requests share connections all that fails, and [`Workers`] guesses from the spans alone.
//! Times here are on the host's wall clock, since 1970, as both packets and spans are stamped.

mod exchanges;
mod pairing;
mod segment;
mod stalls;
mod workers;

pub use exchanges::{Exchange, Exchanges};
pub use pairing::{Paired, Pairing};
pub use segment::Segment;
pub use stalls::{Stall, Stalls};
pub use workers::Workers;

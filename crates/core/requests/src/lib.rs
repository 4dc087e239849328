//! Timing a task's requests, from the packets at its ports and from its spans.

mod intake;
mod port;
mod queues;

pub use intake::{Clocks, Intake, Piece};
pub use port::{Exchange, Exchanges, Paired, Pairing, Segment, Stall, Stalls, Workers};
pub use queues::{AcceptQueue, CLOSE_WAIT, LinkQueue, reply_wait, run_queue_wait};

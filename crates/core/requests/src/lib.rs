//! One record for each request, from its arrival at the host to its answer: good, late or failed.
//!
//! ```text
//!   packets --> Segment --> Ports --> Exchange --+
//!                          (protocol)            +--> Join --> Records
//!   spans ---------------------------------------+
//! ```
//!
//! [`Ports`] follows a task's connections, and reads HTTP, gRPC, Redis, memcached and PostgreSQL. It
//! times anything else, and TLS, by whose turn it is to speak. [`Join`] adds what the spans know, and
//! says where both fall short. `queues` estimates waits from samples, for a host that may not read
//! packets, and as a hint of which resource is short.

mod derived;
mod filter;
mod intake;
mod join;
mod port;
mod protocol;
mod queues;
mod workers;

pub use derived::Calm;
pub use filter::{Names, Patterns, Verdict, is_grpc_failure, is_http_failure};
pub use intake::{Clocks, Intake, Piece};
pub use join::{Join, Records, Role, Sampler, Span, Watch};
pub use port::{
    CHECK_HOP_LIMIT, Exchange, Legacy, Limits, Outcome, Ports, Segment, Sight, Traffic,
};
pub use queues::{AcceptQueue, CLOSE_WAIT, LinkQueue, reply_wait, run_queue_wait};

//! One record for each request, from its arrival at the host to its answer. For each target it is good,
//! late, failed or unknown.
//!
//! ```text
//!   packets --> Segment --> Ports --> Exchange --+
//!                          (protocol)            +--> Meter --> Records
//!   spans ---------------------------------------+
//! ```
//!
//! [`Ports`] follows a task's connections, and reads HTTP, gRPC, Redis, memcached and PostgreSQL. It
//! times anything else, and TLS, by whose turn it is to speak. [`Meter`] counts a task's requests by one
//! of the two series, and checks that count against the other. `queues` estimates waits from samples, for
//! a task that is timed by its spans, and as a hint of which resource is short.

mod derived;
mod filter;
mod gaps;
mod intake;
mod meter;
mod port;
mod protocol;
mod queues;
mod route_pattern;
mod routes;

pub use derived::Calm;
pub use filter::{Names, Patterns, Verdict, is_grpc_failure, is_http_failure};
pub use gaps::Gaps;
pub use intake::{Clocks, Intake, Piece};
pub use meter::{Meter, Records, Role, Span, SpanRule, Status, Unknown};
pub use port::{
    CHECK_HOP_LIMIT, Exchange, Legacy, Limits, Outcome, Ports, Segment, Sight, Traffic,
};
pub use protocol::is_call_expired;
pub use queues::{AcceptQueue, CLOSE_WAIT, LinkQueue, reply_wait, run_queue_wait};
pub use routes::{RouteBook, RouteCounter, RouteId, RouteNames};

/// The header with which a router marks a hedge: a copy of a request that still waits at another replica.
/// Its value is the port of the router's end of the connection, so it means nothing if it is passed on.
pub const HEDGE_HEADER: &str = "tailbound-hedge";
/// The same for the first copy of a request that the router may hedge. Only the router knows whether it
/// cancels that copy because another has won or because its caller has left, so it counts such a request itself.
pub const FIRST_COPY_HEADER: &str = "tailbound-first-copy";

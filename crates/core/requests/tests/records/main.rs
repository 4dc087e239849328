//! What becomes of a task's packets and spans.

mod backlogs;
mod clocks;
mod connections;
mod cuts;
mod http2;
mod join;
mod protocols;
mod routes;
mod targets;
mod tls;
mod unknown;
mod wire;

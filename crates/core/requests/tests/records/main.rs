//! What becomes of a task's packets and spans.

mod connections;
mod join;
mod protocols;
mod tls;
mod wire;

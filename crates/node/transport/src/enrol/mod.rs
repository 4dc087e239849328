//! How a node gets its certificate, and keeps it current.
//!
//! The node makes a key and posts a [`JoinRequest`] to [`JOIN_PATH`] on any server, with a
//! [`JoinToken`] the first time and with its certificate after that. The server calls
//! [`Authority::check`](crate::Authority::check), decides whether the names are free, and calls
//! [`Authority::issue`](crate::Authority::issue). Nodes start through [`NodeArgs::enrol`].

mod client;
#[cfg(test)]
mod fuzz;
mod issue;
mod node;
mod renew;
#[cfg(test)]
mod tests;
mod token;

pub use client::{JoinUrl, join_many};
pub use issue::{
    Basis, Claim, Credential, JOIN_PATH, JoinRefusal, JoinRequest, JoinResponse, MAX_NAMES,
};
pub use node::{Node, NodeArgs};
pub use renew::renew_locally;
pub use token::{JoinToken, Names};

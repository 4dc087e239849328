//! An asynchronous client for the HTTP API.
//!
//! It knows several servers and moves on when one fails. Every write carries an idempotency key, so
//! repeating it is safe, and its [`Error`] says whether it may have been applied.

mod error;
mod retry;
mod routes;
mod send;
mod target;

pub use error::Error;
pub use send::Client;
pub use tailbound_api as api;
pub use target::{ADDRESS_VARIABLE, CA_VARIABLE, TOKEN_VARIABLE, Target};

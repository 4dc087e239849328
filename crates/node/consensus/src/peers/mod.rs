//! Talking to other servers. Both ends of every connection hold a server's certificate.
//!
//! A connection starts with the caller's greeting. Requests then carry their sender's
//! cluster, and get one response each, in order. A response can only reach the start of the
//! replica that asked, so nothing said to an earlier start is ever mistaken for news.

mod link;
mod message;
mod namesakes;
mod network;
mod service;

pub(crate) use link::{Link, call, call_within};
pub(crate) use message::{Request, Response};
pub(crate) use namesakes::{answers, check_own_address, watch_for_original};
pub(crate) use network::Network;
pub(crate) use service::serve;

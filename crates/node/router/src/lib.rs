//! The proxy through which a host's tasks call services.
//!
//! ```text
//!  agent --files--> folder <--watches-- worker <--sockets-- holder
//!  task --127.x.y.z:port--> worker --connection--> replica
//!                             +--is this port still that task's?--> the worker on the replica's host
//! ```
//!
//! One socket takes every call, and the loopback address that the task dialled names the service.
//! [`tailbound_routing`] chooses the replica. The [`Folder`] is all that the router needs, so it
//! works on while the agent and the servers are away. The `holder` keeps the sockets open while
//! one worker replaces another. A gateway puts the [`front`] before the same forwarding.

mod addresses;
mod coding;
mod dispatch;
mod folder;
mod forward;
pub mod front;
mod gate;
mod headers;
pub mod holder;
mod http;
mod http2;
mod inbound;
mod inflow;
mod lookout;
mod outbound;
mod ownership;
mod paced;
mod peers;
mod pool;
mod relayed;
mod reports;
mod service;
mod socket;
mod table;
mod tape;
mod tcp;
mod threads;
mod trailers;
mod tunnel;
mod unwritten;
mod upstream;
mod worker;

pub use addresses::Addresses;
pub use folder::{Destination, Folder};
pub use reports::collect_reports;
pub use threads::Threads;
pub use unwritten::Unwritten;
pub use worker::{Sockets, serve};

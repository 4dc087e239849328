//! The three ends of the feed: a host's [`Uplink`], the [`relay`] daemon and a server's [`Hub`].
//!
//! Each is a thin shell of connections and timers around a core in `tailbound_feed`. Every
//! connection has a reader, and a writer that drains a bounded queue. Nothing waits for a slow
//! peer: a full queue drops the message, and the end that sent it repeats it.

mod hub;
mod link;
mod listings;
mod parent;
mod pieces;
pub mod relay;
mod revoked;
mod seal;
mod simulated;
mod spool;
mod uplink;
mod witnesses;

use std::process::ExitCode;

pub use hub::{AskError, Hub, HubEvents, HubStats};
pub use link::parse_address;
pub use listings::Callees;
pub use seal::{
    Sealer,
    routes::{RouteKey, RouteRequest},
};
pub use simulated::Simulated;
pub use spool::Spool;
pub use tailbound_directory::Stamp;
pub use tailbound_feed::{
    ALL_BATCH, Account, AccountQuery, Answer, Attempts, Bundle, Cell, Excerpt, FleetTime,
    FloorOrder, JobWindow, LogChunk, LogQuery, Measured, Member, Named, Opening, Question, Receipt,
    Recent, Request, RouteReport, Spell, Spill, TaskUse, Unsent, Window, WindowQuery, Worst,
    called, callee_of,
};
pub use uplink::{Asked, Uplink, UplinkStats};
pub use witnesses::Witnesses;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Runs a relay, which merges measurements on their way from hosts to servers.
    Relay(relay::Args),
}

/// Runs one of this crate's subcommands.
pub fn run(Command::Relay(args): Command) -> anyhow::Result<ExitCode> {
    relay::run(args).map(|()| ExitCode::SUCCESS)
}

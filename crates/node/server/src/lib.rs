//! The server replica and its HTTP API: a thin shell around the ledger and the planner.
//!
//! ```text
//! clients --> http (preflight: quorum, token, leader) --> routes --reads--> views of a Ledger clone
//!                                                      | writes
//!                                                      v
//! relays --> Hub --digests--> measurements --> admission lane --+
//!             ^  \--hellos, reports----------> batch lane ------+--> Consensus --> Ledger
//!             +------------------ publisher <-------------------------------------+
//! ```
//!
//! Every replica runs all of these. The lanes, their reconciler and the publisher act only while it leads.

mod callees;
mod credentials;
mod dashboard;
mod epochs;
mod erasure;

mod figures;
mod fleet;
mod folder;
mod formation;
mod history;
mod host_usage;
mod http;
mod lanes;
mod measurements;
mod memory;
mod metrics;
mod options;
mod publisher;
mod replica;
mod rescue;
mod restore;
mod revocations;
mod routes;
mod seeds;
mod startup;
mod threads;
mod views;
mod witnesses;

use std::{
    env,
    os::unix::process::CommandExt,
    process::{self, ExitCode},
};

use anyhow::Context;
pub use restore::BadBackup;
use startup::Ending;
use tailbound_transport::{daemon, log};

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run one replica of the scheduler, with the HTTP API
    Server(options::Options),
}

/// Runs one of this crate's subcommands.
pub fn run(Command::Server(options): Command) -> anyhow::Result<ExitCode> {
    // The feed works for milliseconds at a stretch, which no request should have to wait out.
    threads::give_way();
    let feed = daemon::runtime("feed")?;
    // Nor should the relays' links wait for what visits the whole fleet.
    let fleet = daemon::runtime("fleet")?;
    // Starts the readers now. If their first request found no thread, every later one would fail too.
    http::Turns::one_per_thread();
    threads::go_first();
    let api = daemon::runtime("api")?;
    let result = api.block_on(startup::run(options, feed.handle(), fleet.handle()));
    // A thread may be in the middle of a plan, and would panic at its next timer if its runtime had
    // shut down. It holds nothing that is not in the log, so it ends with the process.
    std::mem::forget((api, feed, fleet));
    match result? {
        Ending::Done | Ending::Removed => Ok(ExitCode::SUCCESS),
        Ending::StartAgain | Ending::Outranked(_) => {
            log::flush();
            let mut again = process::Command::new(env::current_exe()?);
            Err(again.args(env::args_os().skip(1)).exec()).context("starting again")
        }
    }
}

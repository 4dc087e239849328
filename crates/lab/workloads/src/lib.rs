//! Synthetic services, batch jobs and load.
//!
//! The services and jobs are ordinary programs: they use only what any task is given, and the
//! scheduler knows nothing about them. They run on plain threads, so that what they cost and what
//! delays them is easy to reason about.

pub mod batch;
mod flags;
mod http;
pub mod load;
pub mod numbered;
mod otlp;
pub mod service;
pub mod spans;
mod stalls;
mod work;

use std::{net::SocketAddr, process::ExitCode};

pub use batch::Meter;
pub use stalls::set_huge_pages;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Serve HTTP requests, and export a span for each as an OpenTelemetry SDK would.
    Service(service::Options),
    /// Use one resource as hard as possible, and report the work done.
    Batch(batch::Options),
    /// Discard what network batch jobs send.
    Sink {
        /// The address to listen on.
        #[arg(long, default_value = "127.0.0.1:0")]
        listen: SocketAddr,
    },
    /// Send requests at a set rate whatever the answers, and print each second's latency as JSON.
    Load(load::Options),
    /// Export made-up spans at a high rate, with totals that can be worked out exactly.
    Spans(spans::Options),
    /// Send and serve numbered requests, and tell a recorder of each.
    Numbered(numbered::Options),
}

/// Runs one of this crate's subcommands.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Service(options) => service::run(options),
        Command::Batch(options) => batch::run(options),
        Command::Sink { listen } => batch::run_sink(listen),
        Command::Load(options) => load::run(options),
        Command::Numbered(options) => numbered::run(&options),
        Command::Spans(options) => spans::run(&options),
    }?;
    Ok(ExitCode::SUCCESS)
}

//! Hollow hosts and fleet-scale benchmarks.

mod bench;
mod hollow;

use std::process::ExitCode;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Runs many hosts in one process. They speak the real protocol but start no processes.
    Hollow(hollow::Args),
    /// Loads a cluster as a whole fleet would, and checks every answer.
    #[command(subcommand)]
    Scale(bench::Command),
}

/// Runs one of this crate's subcommands.
#[tokio::main]
pub async fn run(command: Command) -> anyhow::Result<ExitCode> {
    tailbound_transport::daemon::raise_file_limit()?;
    match command {
        Command::Hollow(args) => hollow::run(args).await,
        Command::Scale(command) => bench::run(command).await,
    }
}

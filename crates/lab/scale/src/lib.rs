//! Fleet-scale benchmarks.

mod bench;

use std::process::ExitCode;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Loads a cluster as a whole fleet would, and checks every answer.
    #[command(subcommand)]
    Scale(bench::Command),
}

/// Runs one of this crate's subcommands.
#[tokio::main]
pub async fn run(command: Command) -> anyhow::Result<ExitCode> {
    tailbound_transport::daemon::raise_file_limit()?;
    let Command::Scale(command) = command;
    bench::run(command).await
}

//! The server replica and its HTTP API.

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {}

/// Runs one of this crate's subcommands.
pub fn run(command: Command) -> anyhow::Result<std::process::ExitCode> {
    match command {}
}

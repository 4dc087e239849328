//! The cell benchmark: how much real batch work a cell of machines finishes while promises hold.
//!
//! A `trial` splits the machines into parts, which run one `scenario` at the same time, each under
//! Tailbound (`cluster`) or a `rival`. Every `machine` works out its role and the `jobs` from the
//! same flags. Clients send `traffic`, hosts run `programs` and `meter` them, and all write a
//! `record`, which `score` reads. `local` runs all the machines of a cell on one.

mod cluster;
mod jobs;
mod local;
mod machine;
mod meter;
mod programs;
mod pulse;
mod record;
mod rival;
mod scenario;
mod score;
mod traffic;
mod trial;
mod vitals;

use std::process::ExitCode;

/// The subcommands that this crate adds to `lab bench`.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run real services and batch jobs on a cell, with this as one of its machines. Needs root.
    Cell(Box<machine::Options>),
    /// Run a whole cell on this machine, under each policy in turn, and score it. Needs root.
    LocalCell(local::Options),
    /// Run a command with a modelled disk, like those of a local cell. Needs root.
    WithDisk(local::DiskOptions),
    /// Score the records of any number of runs on a cell.
    ScoreCell(score::Options),
}

/// Runs one of this crate's subcommands.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Cell(options) => machine::run(*options),
        Command::LocalCell(options) => local::run(options),
        Command::WithDisk(options) => local::with_disk(&options),
        Command::ScoreCell(options) => score::run(&options),
    }?;
    Ok(ExitCode::SUCCESS)
}

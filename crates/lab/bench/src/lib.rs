//! The harvest benchmark: how much real batch work a cell finishes while its promises hold.
//!
//! A `trial` splits machines into parts, which run one `scenario`, each under Tailbound (`cluster`)
//! or a `rival`. Every `machine` works out its role and the `jobs` from the same flags. Clients send
//! `traffic`, hosts run `programs` and `meter` them, and all write a `record`, which `score` reads.
//! `local` runs all the machines on one, for the `calibration` and then for each policy in turn.

mod calibration;
mod clock;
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
    /// List the built-in scenarios, or print one.
    Scenarios {
        /// The scenario to print.
        name: Option<String>,
    },
    /// Run a whole cell on this machine, under each policy in turn, and score it. Needs root.
    Run(Box<local::Options>),
    /// Be one machine of a cell that has several. Needs root.
    Machine(Box<machine::Options>),
    /// Score a folder of records.
    Score(score::Options),
}

/// Runs one of this crate's subcommands.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Scenarios { name } => scenario::print(name.as_deref()),
        Command::Run(options) => local::run(*options),
        Command::Machine(options) => machine::run(*options),
        Command::Score(options) => score::run(&options),
    }?;
    Ok(ExitCode::SUCCESS)
}

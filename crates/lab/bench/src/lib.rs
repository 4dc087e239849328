//! The harvest benchmark: how much batch work a scheduler gets done while its promises hold.
//!
//! A `trial` follows a timetable of `segment`s on the `rig` of each machine, which is one host.
//! In each segment a `scheduler`, Tailbound or one of the `rivals`, runs a `scenario` while a
//! client judges it, and the machine writes a `record`. `score` reads the records of all machines.

mod policy;
mod programs;
mod record;
mod rig;
mod rivals;
mod scenario;
mod scheduler;
mod score;
mod segment;
mod trace;
mod trial;

use std::process::ExitCode;

pub use rig::Clock;
pub use scheduler::{Invitation, Meeting};

/// The subcommands that this crate adds to `lab bench`.
#[derive(Debug, clap::Subcommand)]
pub enum Bench {
    /// List the built-in scenarios, or print one.
    Scenarios {
        /// The scenario to print.
        name: Option<String>,
    },
    /// Run one scenario with this machine as one of its hosts. Needs root, `ip`, `tc` and `nft`.
    Run(Box<trial::Options>),
    /// Print a scenario with each target such as `2x` worked out on this machine.
    Calibrate(Box<trial::Options>),
    /// Score the records of any number of runs.
    Score(score::Options),
    /// Print each second of some records as CSV, with latencies as shares of the target.
    Trace(trace::Options),
}

/// Runs one of this crate's subcommands.
pub fn run(command: Bench) -> anyhow::Result<ExitCode> {
    match command {
        Bench::Scenarios { name } => scenario::print(name.as_deref()),
        Bench::Run(options) => trial::run(&options),
        Bench::Calibrate(options) => trial::calibrate(&options),
        Bench::Score(options) => score::run(&options),
        Bench::Trace(options) => trace::run(&options),
    }?;
    Ok(ExitCode::SUCCESS)
}

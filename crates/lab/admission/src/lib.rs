//! Trials of admission on real processes: capacity, packing, sizing, a lost host and herding.
//!
//! Each starts local clusters of its own, prints its findings as JSON lines, and fails if the
//! requirement is not met. Hosts take the machine's first CPUs, so give it twice as many.

mod capacity;
mod herding;
mod host_loss;
mod judge;
mod lag;
mod packing;
mod rig;
mod service;
mod sizing;

use std::process::ExitCode;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Compare the rate that is offered for a program with what a client and a sweep find
    Capacity(capacity::Options),
    /// Admit quiet services until one is refused, drive them all, and compare with the best packing
    Packing(packing::Options),
    /// Declare a service with the wrong CPU, and see where its reservation ends up on a full host
    Sizing(sizing::Options),
    /// Size three replicas, fill their hosts, and lose one under the promised traffic
    HostLoss(host_loss::Options),
    /// Submit 200 jobs at once while the reports of hot hosts lag
    Herding(herding::Options),
}

/// Runs one of this crate's subcommands.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    let met = tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            Command::Capacity(options) => capacity::run(&options).await,
            Command::Packing(options) => packing::run(&options).await,
            Command::Sizing(options) => sizing::run(&options).await,
            Command::HostLoss(options) => host_loss::run(&options).await,
            Command::Herding(options) => herding::run(&options).await,
        }
    })?;
    Ok(if met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

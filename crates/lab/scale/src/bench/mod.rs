//! `tailbound lab scale`. Each benchmark prints JSON lines, the last of which sums it up, and
//! exits with 1 if any answer was wrong.

mod api;
mod burst;
mod cpus;
mod endpoints;
mod faults;
mod findings;
mod fleet;
mod growth;
mod hosts;
mod load;
mod mix;
mod overload;
mod services;
mod soak;
mod spans;
mod usage;
mod writer;

use std::process::ExitCode;

use anyhow::Result;
use tailbound_devcluster::StopSignals;

use self::findings::Findings;

/// The benchmarks.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Keeps hollow hosts full of services, with batch churn, deploy storms and faults.
    Soak(soak::Args),
    /// Swamps a full cell, and checks that it becomes whole again with no task stopped.
    Overload(overload::Args),
    /// Loads and checks the cell of hollow hosts in TAILBOUND_ADDR, while you make its faults.
    Load(load::Args),
    /// Times a burst of batch tasks until hollow hosts have confirmed them all.
    Burst(burst::Args),
    /// Times admissions, failovers, every API route and every client command on a full fleet.
    Api(api::Args),
    /// Has real tasks send real spans to real agents, and compares the cluster's figures with them.
    Spans(spans::Args),
}

pub(crate) async fn run(command: Command) -> Result<ExitCode> {
    let (findings, mut signals) = (Findings::default(), StopSignals::listen()?);
    let benchmark = async {
        match command {
            Command::Soak(args) => soak::run(args, &findings).await,
            Command::Overload(args) => overload::run(args, &findings).await,
            Command::Load(args) => load::run(args, &findings).await,
            Command::Burst(args) => burst::run(args, &findings).await,
            Command::Api(args) => api::run(args, &findings).await,
            Command::Spans(args) => spans::run(args, &findings).await,
        }
    };
    tokio::select! {
        result = benchmark => result?,
        () = signals.received() => anyhow::bail!("interrupted"),
    }
    Ok(findings.conclude())
}

//! The `tailbound` program: every node, client command and lab tool.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A cluster scheduler that sells latency.
#[derive(Parser)]
#[command(version)]
struct Program {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Server(tailbound_server::Command),
    #[command(flatten)]
    Relay(tailbound_hierarchy::Command),
    #[command(flatten)]
    Agent(tailbound_agent::Command),
    #[command(flatten)]
    Janitor(tailbound_devcluster::Command),
    /// Synthetic services, batch jobs, load, benchmarks and fault runs.
    #[command(subcommand)]
    Lab(Lab),
}

#[derive(Subcommand)]
enum Lab {
    #[command(flatten)]
    Workloads(tailbound_workloads::Command),
    #[command(flatten)]
    Bench(tailbound_bench::Command),
    #[command(flatten)]
    Scale(tailbound_scale::Command),
    #[command(flatten)]
    Chaos(tailbound_chaos::Command),
    #[command(flatten)]
    Sim(tailbound_sim::Command),
}

fn main() -> anyhow::Result<ExitCode> {
    let filter =
        EnvFilter::try_from_env("TAILBOUND_LOG").unwrap_or_else(|_| "info,openraft=error".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    match Program::parse().command {
        Command::Server(command) => tailbound_server::run(command),
        Command::Relay(command) => tailbound_hierarchy::run(command),
        Command::Agent(command) => tailbound_agent::run(command),
        Command::Janitor(command) => tailbound_devcluster::run(command),
        Command::Lab(Lab::Workloads(command)) => tailbound_workloads::run(command),
        Command::Lab(Lab::Bench(command)) => tailbound_bench::run(command),
        Command::Lab(Lab::Scale(command)) => tailbound_scale::run(command),
        Command::Lab(Lab::Chaos(command)) => tailbound_chaos::run(command),
        Command::Lab(Lab::Sim(command)) => tailbound_sim::run(command),
    }
}

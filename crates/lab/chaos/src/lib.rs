//! Fault runs on real processes, checked against the promises.
//!
//! This crate was written from the documents, without reading the product, and judges it only by
//! HTTP answers and by what the kernel shows. Four parts meet in a `history` file:
//!
//! - `record` runs clients, services and batch work against a cluster, and logs every exchange.
//! - `witness` logs what the kernel says about a host's tasks.
//! - `local` builds a cluster in network namespaces, puts faults to it, and logs those. On separate
//!   machines, other tools take its place.
//! - `check` reads the history, and does no I/O.

mod check;
mod history;
mod local;
mod record;
mod witness;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result};
use tailbound_client::{ADDRESS_VARIABLE, Target};
use tailbound_devcluster::StopSignals;

pub use crate::{
    check::Report,
    local::{HistoryFile, Network, isolate},
    record::Bystanders,
};
use crate::{history::Journal, record::Recorder, witness::Witness};

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Put faults to a cluster under load, and check every promise. Exits with 1 if one is broken.
    #[command(args_conflicts_with_subcommands = true)]
    Chaos {
        /// One part of a run, for a cluster on separate machines.
        #[command(subcommand)]
        part: Option<Part>,
        /// A whole run on this machine.
        #[command(flatten)]
        options: local::Options,
    },
}

/// One part of a run, for a cluster on separate machines.
#[derive(Debug, clap::Subcommand)]
pub enum Part {
    /// Run the workload against the otherwise idle cluster in TAILBOUND_ADDR, until SIGTERM.
    Record {
        /// The history file to write.
        history: PathBuf,
        /// Chooses what the clients do.
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Record what the kernel shows of this machine's tasks, until SIGTERM.
    Witness {
        /// The history file to write.
        history: PathBuf,
        /// The name of this machine's host.
        #[arg(long)]
        host: String,
    },
    /// Check the history files of one run.
    Check {
        /// The recorder's file, each witness's, and the faults.
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

/// Runs one of this crate's subcommands.
pub fn run(Command::Chaos { part, options }: Command) -> Result<ExitCode> {
    match part {
        None => judge(&local::run(&options)?),
        Some(Part::Check { histories }) => judge(&history::read(&histories)?),
        Some(Part::Record { history, seed }) => block_on(async {
            let target = Target::from_env()?.with_context(|| format!("set {ADDRESS_VARIABLE}"))?;
            let mut signals = StopSignals::listen()?;
            let options = record::Options { seed, ..record::Options::default() };
            let recorder = Recorder::start(&target, Journal::create(&history)?, options).await?;
            println!("recording; faults may begin");
            signals.received().await;
            recorder.finish().await?;
            Ok(ExitCode::SUCCESS)
        }),
        Some(Part::Witness { history, host }) => block_on(async {
            let mut signals = StopSignals::listen()?;
            let journal = Journal::create(&history)?;
            let witness = Witness::start([(&host, "/proc/self/ns/net")], journal.clone())?;
            signals.received().await;
            drop(witness);
            journal.close()?;
            Ok(ExitCode::SUCCESS)
        }),
    }
}

fn judge(records: &[history::Record]) -> Result<ExitCode> {
    let report = check::check(records)?;
    print!("{report}");
    Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(4).enable_all().build()?.block_on(work)
}

async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

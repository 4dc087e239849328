//! A whole run on one machine: a cluster in namespaces of its own, and the faults put to it.

mod catalogue;
mod clocks;
mod cpus;
mod depot;
mod disks;
mod faults;
mod network;
mod rig;
mod storm;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use catalogue::Fault;
use clap::ValueEnum;
pub use network::Network;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use rig::Rig;
use rustix::thread::UnshareFlags;
use tailbound_devcluster::StopSignals;

use crate::{
    block_on,
    history::{self, Entry, Journal, Record},
    record::{self, Recorder},
    sleep,
};

/// Lets the clients work undisturbed between two faults.
const REST_SECONDS: f64 = 2.0;

/// The flags of a run on this machine. It needs root, iproute2, nftables, e2fsprogs, libfaketime and Redis.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Chooses the order of the faults, their victims and their lengths.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of servers.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=7))]
    servers: u8,
    /// The faults of one round, separated by commas; by default all.
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How often to go through the faults.
    #[arg(long, default_value_t = 1)]
    rounds: u16,
    /// The build to put the faults to; by default this one.
    #[arg(long)]
    program: Option<PathBuf>,
    /// A build of another release, which every second server, relay and agent runs.
    #[arg(long)]
    mixed_with: Option<PathBuf>,
    /// Keep the history and the nodes' logs in this folder.
    #[arg(long)]
    keep: Option<PathBuf>,
}

/// Gives this thread, and all that it starts, a network and a scratch folder of their own.
pub fn isolate() -> Result<&'static Path> {
    ensure!(rustix::process::geteuid().is_root(), "a fault run needs root, to make namespaces");
    // SAFETY: only the unsharing of file descriptors can break other threads, and it is not asked for.
    unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWNS) }
        .context("making namespaces for the run")?;
    // From here on, every link, firewall rule and mount is private, and ends with the last process.
    execute("mount", ["--make-rprivate", "/"])?;
    execute("mount", ["-t", "tmpfs", "-o", "mode=755", "chaos", SCRATCH])?;
    // Or the depot's own mount namespace would hold on to the disks that lose power.
    execute("mount", ["--make-shared", SCRATCH])?;
    Ok(Path::new(SCRATCH))
}

/// Runs the faults, and gives the history.
pub fn run(options: &Options) -> Result<Vec<Record>> {
    isolate()?;
    clocks::mount()?;
    let history = HistoryFile::new("history", options.keep.as_deref())?;
    let outcome = block_on(async {
        let mut signals = StopSignals::listen()?;
        tokio::select! {
            outcome = conduct(options, Journal::create(&history.path)?) => outcome,
            () = signals.received() => anyhow::bail!("interrupted"),
        }
    });
    outcome.and(history.keep())?;
    history::read(&[history.path])
}

/// A run's history. It is written in memory, since a wait for the disk would stall every client.
pub struct HistoryFile {
    /// Where it is written.
    pub path: PathBuf,
    kept: Option<PathBuf>,
}

impl HistoryFile {
    /// Names a history, and makes the folder in which it is to be kept, if any.
    pub fn new(name: &str, keep: Option<&Path>) -> Result<Self> {
        if let Some(folder) = keep {
            fs::create_dir_all(folder).with_context(|| format!("creating {}", folder.display()))?;
        }
        let file = format!("{name}.jsonl");
        Ok(Self { path: scratch(&file).into(), kept: keep.map(|folder| folder.join(file)) })
    }

    /// Copies it to that folder.
    pub fn keep(&self) -> Result<()> {
        if let Some(kept) = &self.kept {
            fs::copy(&self.path, kept).with_context(|| format!("writing {}", kept.display()))?;
        }
        Ok(())
    }
}

/// Covered with a private file system for the run. libfaketime leaves its semaphores here too.
const SCRATCH: &str = "/dev/shm";

async fn conduct(options: &Options, journal: Journal) -> Result<()> {
    let mut rig = Rig::start(options, journal.clone()).await?;
    let workload = record::Options { seed: options.seed, task_env: rig.task_env() };
    let outcome = async {
        let recorder = Recorder::start(rig.cluster.target(), journal.clone(), workload).await?;
        let began = journal.now();
        for fault in schedule(options) {
            sleep(REST_SECONDS).await;
            let Ok(leader) = recorder.api.leader().await else { break };
            println!("{:6.1} s  {fault}, led by {leader}", journal.now() - began);
            journal.log(Entry::Fault { name: fault.to_string() });
            fault
                .inflict(&mut rig, &recorder.api, &leader)
                .await
                .with_context(|| fault.to_string())?;
            if recorder.api.wait_until_whole().await.is_err() {
                break;
            }
            rig.note_unexpected_exits();
        }
        recorder.finish().await
    }
    .await;
    if let Some(folder) = &options.keep {
        rig.save_logs(folder)?;
    }
    outcome
}

fn schedule(options: &Options) -> Vec<Fault> {
    let round = if options.faults.is_empty() { Fault::value_variants() } else { &options.faults };
    let mut faults = round.repeat(options.rounds.into());
    faults.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(options.seed));
    faults
}

/// Runs a system tool to its end.
fn execute<'a>(program: &str, arguments: impl IntoIterator<Item = &'a str>) -> Result<()> {
    output(Command::new(program).args(arguments)).map(drop)
}

/// What a command prints, if it succeeds.
fn output(command: &mut Command) -> Result<Vec<u8>> {
    let (output, program) = (command.output(), command.get_program().display());
    let output = output.with_context(|| format!("running {program}; is it installed?"))?;
    let (arguments, said) = (command.get_args(), String::from_utf8_lossy(&output.stderr));
    ensure!(output.status.success(), "{program} {:?}: {said}", Vec::from_iter(arguments));
    Ok(output.stdout)
}

/// The path of a file of this run's own.
fn scratch(name: &str) -> String {
    Path::new(SCRATCH).join(name).display().to_string()
}

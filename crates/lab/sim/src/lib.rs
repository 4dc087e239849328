//! A seeded simulator of the decision cores.
//!
//! One seed makes a small cluster, its clients and a schedule of faults, all in simulated time on
//! one thread, so a seed replays exactly. The ledger, planner, lanes, feed, controller, task
//! lifecycle and restart gate are the real ones. What surrounds them is modelled: `server::raft`
//! stands in for openraft, `host::machine` for the kernel and the keeper, and the rest for the
//! daemons' loops.
//!
//! The `oracle` sees what no node can, and checks the five promises as things happen. When the
//! faults end, `convergence` demands that the cluster settles into what it was asked for.

mod clients;
mod convergence;
mod faults;
mod host;
mod network;
mod operator;
mod oracle;
mod recovery;
mod relay;
mod scarcity;
mod server;
mod traffic;
mod world;

use std::{ops::Range, panic, process::ExitCode};

use rayon::prelude::*;

pub use crate::oracle::Tally;
use crate::world::World;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Runs the decision cores through simulated faults, and checks the five promises
    Sim {
        /// What the clients do
        #[arg(long, value_enum, default_value = "promises")]
        scenario: Scenario,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// How many seeds to run, on all cores
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
        seeds: u64,
        /// Print every fault, request and event of one seed
        #[arg(long, conflicts_with = "seeds")]
        trace: bool,
    },
}

/// What the clients of a run do, and what happens to them.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// Services and batch jobs compete for more room than there is
    Promises,
    /// An operator moves a database with careless copies, and restores old backups
    Volumes,
    /// Traffic surges and falls, a dependency turns slow, and a host turns sick. There are no random faults
    Traffic,
    /// One large failure strikes a settled cluster, whose services must be back in time
    Recovery,
    /// As `promises`, with arrays of brief tasks that wait on their hosts
    Arrays,
    /// Services compete for the last room, and a deploy piles its replicas on one host
    Scarcity,
}

/// Runs one of this crate's subcommands.
pub fn run(Command::Sim { scenario, seed, seeds, trace }: Command) -> anyhow::Result<ExitCode> {
    let Summary { tally, failures } = simulate(scenario, seed..seed.saturating_add(seeds), trace);
    for (seed, problem) in &failures {
        println!("seed {seed}: {problem}");
    }
    println!("{} of {seeds} seeds failed\n{tally}", failures.len());
    let Some((seed, _)) = failures.first() else { return Ok(ExitCode::SUCCESS) };
    let name = format!("{scenario:?}").to_lowercase();
    println!("replay one with: tailbound lab sim --scenario {name} --seed {seed} --trace");
    Ok(ExitCode::FAILURE)
}

/// What some seeds did.
#[derive(Debug, Default, PartialEq)]
pub struct Summary {
    /// What happened in all of them.
    pub tally: Tally,
    /// Each seed that broke a promise, did not converge or panicked, with the reason.
    pub failures: Vec<(u64, String)>,
}

/// Runs `seeds` in parallel.
pub fn simulate(scenario: Scenario, seeds: Range<u64>, trace: bool) -> Summary {
    let one = |seed| {
        let (tally, verdict) = panic::catch_unwind(|| World::new(scenario, seed, trace).run())
            .unwrap_or_else(|_| (Tally::default(), Err("a core panicked".into())));
        Summary {
            tally,
            failures: verdict.err().map(|problem| (seed, problem)).into_iter().collect(),
        }
    };
    seeds.into_par_iter().map(one).reduce(Summary::default, |mut all, more| {
        all.tally.add(&more.tally);
        all.failures.extend(more.failures);
        all
    })
}

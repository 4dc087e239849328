//! The `tailbound-lab` program: benchmarks, fault runs and the simulator.
//!
//! It runs the clusters that it judges from its own file, so it takes every command of `tailbound` too.
//! Its own come after `lab`, as they do there: `scale` and `capacity` are both.

use std::{env, process::ExitCode};

use clap::{Parser, Subcommand};

/// Benchmarks, fault runs and the simulator of Tailbound.
#[derive(Parser)]
#[command(name = "tailbound-lab", bin_name = "tailbound lab", version)]
enum Tool {
    /// Measure how much batch work Tailbound and its rivals harvest while promises hold.
    #[command(subcommand)]
    Bench(Bench),
    #[command(flatten)]
    Admission(tailbound_admission::Command),
    #[command(flatten)]
    Scale(tailbound_scale::Command),
    #[command(flatten)]
    Chaos(tailbound_chaos::Command),
    #[command(flatten)]
    Sim(tailbound_sim::Command),
}

#[derive(Subcommand)]
enum Bench {
    #[command(flatten)]
    Harvest(tailbound_bench::Command),
    /// Time how soon a promise holds again after a surge, a sick host or a lost zone
    Recovery(tailbound_recovery::Options),
}

fn main() -> ExitCode {
    let mut words = Vec::from_iter(env::args_os());
    let is = |at: usize, known: fn(&str) -> bool| {
        words.get(at).and_then(|it| it.to_str()).is_some_and(known)
    };
    if is(1, |word| word == "lab") && !is(2, tailbound::is_built_into_lab) {
        words.remove(1);
    } else if is(1, tailbound::has_command) {
        return tailbound::main();
    }
    tailbound::start_logging();
    tailbound::exit_code(match Tool::parse_from(words) {
        Tool::Bench(Bench::Harvest(command)) => tailbound_bench::run(command),
        Tool::Bench(Bench::Recovery(options)) => tailbound_recovery::run(&options),
        Tool::Admission(command) => tailbound_admission::run(command),
        Tool::Scale(command) => tailbound_scale::run(command),
        Tool::Chaos(command) => tailbound_chaos::run(command),
        Tool::Sim(command) => tailbound_sim::run(command),
    })
}

#[test]
fn no_two_flags_or_commands_clash() {
    <Tool as clap::CommandFactory>::command().debug_assert();
}

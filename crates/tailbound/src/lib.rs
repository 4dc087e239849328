//! What the `tailbound` program does: every node and client command, and the programs that the demo runs.

mod cli;
mod demo;
mod dev;
mod doctor;
mod failure;
mod files;
mod import;
mod job_set;
mod logging;
mod memory;
mod suggestions;
mod terminal;
mod tools;
mod watch;

use std::{ffi::OsString, process::ExitCode};

use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};

pub use crate::logging::start_logging;
use crate::{
    failure::{Outcome, conclude},
    logging::run_node,
};

const AFTER_HELP: &str = "\
Client commands find the cluster in TAILBOUND_ADDR (URLs, comma-separated), TAILBOUND_TOKEN and
TAILBOUND_CACERT, or else use the running `dev` cluster. They exit with 0 when done, 1 when
refused, 2 on bad input, 3 when the outcome is unknown, 4 when an awaited rollout or run fails,
and 5 when done but the output could not be written.";

const LAB_HELP: &str = "\
The benchmarks, fault runs and simulator are in `tailbound-lab`, which a checkout builds beside this
program. `tailbound lab bench`, `scale`, `chaos`, `sim` and the rest run it; see its --help.";

const LONG_DASHES: [char; 3] = ['–', '—', '−'];

/// A cluster scheduler that sells latency.
#[derive(Parser)]
#[command(version, after_help = AFTER_HELP)]
struct Program {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a promise be admitted, disturbed by batch work and protected, on this machine
    Demo(demo::Options),
    /// Judge a promise for a service that already runs, with no cluster, and protect it from batch work
    Watch(watch::Options),
    /// Put back the limits that a killed `watch` has left
    Unthrottle(watch::Unthrottle),
    /// Run a local cluster in the foreground
    Dev(dev::Options),
    #[command(flatten)]
    Files(files::Command),
    #[command(flatten)]
    Client(cli::Command),
    /// Run a command inside one of a job's tasks, and exit as it does
    Exec(cli::exec::Exec),
    /// Check this machine, and the cluster if there is one
    Doctor(doctor::Options),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    #[command(flatten)]
    Server(tailbound_server::Command),
    #[command(flatten)]
    Relay(tailbound_hierarchy::Command),
    #[command(flatten)]
    Agent(tailbound_agent::Command),
    /// Runs a gateway, which takes traffic from outside to the jobs that expose routes.
    Gateway(tailbound_gateway::Args),
    #[command(flatten)]
    Janitor(tailbound_devcluster::Command),
    /// Synthetic services, batch jobs, load, benchmarks and fault runs
    #[command(subcommand, after_help = LAB_HELP)]
    Lab(Lab),
}

#[derive(Subcommand)]
enum Lab {
    #[command(flatten)]
    Workloads(tailbound_workloads::Command),
    /// Runs many hosts in one process. They speak the real protocol but start no processes.
    Hollow(tailbound_hollow::Args),
    #[command(external_subcommand)]
    Tool(Vec<OsString>),
}

/// Whether this is one of the program's commands.
pub fn has_command(word: &str) -> bool {
    Command::has_subcommand(word)
}

/// Whether `tailbound lab` runs this command itself.
pub fn is_built_into_lab(word: &str) -> bool {
    word == "hollow" || tailbound_workloads::Command::has_subcommand(word)
}

/// Does what the command line says.
pub fn main() -> ExitCode {
    start_logging();
    let matches = Program::command().try_get_matches().unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().nth(1).is_some_and(|it| it == "apply") {
            let _or_there_is_no_cluster = block_on(cli::failed_apply::report_unread());
        }
        blame_dash(suggestions::amend(error, &Program::command())).exit()
    });
    let json = wants_json(&matches);
    let program = Program::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    exit_code(run(program.command, json))
}

/// Prints a failure, and gives the code to exit with.
pub fn exit_code(outcome: anyhow::Result<ExitCode>) -> ExitCode {
    outcome.unwrap_or_else(|error| conclude(Err(error.into()), false))
}

fn run(command: Command, json: bool) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(options) => Ok(conclude(block_on(demo::run(options)), json)),
        Command::Dev(options) => Ok(conclude(block_on(dev::run(options)), json)),
        Command::Watch(options) => Ok(conclude(block_on(watch::run(options)), json)),
        Command::Unthrottle(options) => Ok(conclude(options.run(), json)),
        Command::Files(command) => Ok(conclude(files::run(command), json)),
        Command::Client(command) => Ok(conclude(block_on(cli::run(command)), json)),
        Command::Exec(command) => Ok(match block_on(command.run()) {
            Ok(code) if terminal::lost_output().is_none() => code,
            outcome => conclude(outcome.map(drop), json),
        }),
        Command::Doctor(options) => Ok(conclude(block_on(doctor::run(options)), json)),
        Command::Completions { shell } => Ok(conclude(print_completions(shell), json)),
        Command::Server(command) => {
            memory::use_small_pages();
            run_node(|| tailbound_server::run(command))
        }
        Command::Relay(command) => {
            memory::use_small_pages();
            run_node(|| tailbound_hierarchy::run(command))
        }
        Command::Agent(command) if command.is_urgent() => {
            if matches!(command, tailbound_agent::Command::AgentRouterWorker { .. }) {
                memory::use_small_pages();
            }
            run_node(|| tailbound_agent::run(command))
        }
        Command::Agent(command) => tailbound_agent::run(command),
        Command::Gateway(args) => {
            memory::use_small_pages();
            run_node(|| tailbound_gateway::run(args))
        }
        Command::Janitor(command) => tailbound_devcluster::run(command),
        Command::Lab(Lab::Workloads(command)) => tailbound_workloads::run(command),
        Command::Lab(Lab::Hollow(args)) => tailbound_hollow::run(args),
        Command::Lab(Lab::Tool(arguments)) => match tools::hand_over(&arguments)? {},
    }
}

/// Word processors turn `--` into a long dash, and the parser then blames some other word.
fn blame_dash(error: clap::Error) -> clap::Error {
    let mangled = std::env::args_os().find_map(|word| {
        let word = word.into_string().ok()?;
        let flag = word.strip_prefix(LONG_DASHES)?.trim_start_matches(['-', '–', '—', '−']);
        Some(format!(
            "'{word}' starts with a long dash, as pasted text often does; type --{flag}\n"
        ))
    });
    match mangled {
        Some(message) if error.use_stderr() => clap::Error::raw(error.kind(), message),
        _ => error,
    }
}

/// Whether the chosen subcommand has a `--json` flag that is set.
fn wants_json(matches: &ArgMatches) -> bool {
    match matches.subcommand() {
        Some((_, inner)) => wants_json(inner),
        None => matches!(matches.try_get_one("json"), Ok(Some(true))),
    }
}

fn block_on<T>(command: impl Future<Output = Outcome<T>>) -> Outcome<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A write to a pipe that nobody reads must not keep the program from ending.
    runtime.shutdown_background();
    outcome
}

fn print_completions(shell: clap_complete::Shell) -> Outcome {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Program::command(), "tailbound", &mut script);
    terminal::say(String::from_utf8_lossy(&script).trim_end());
    Ok(())
}

#[test]
fn no_two_flags_or_commands_clash() {
    Program::command().debug_assert();
}

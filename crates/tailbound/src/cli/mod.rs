//! The commands that talk to a cluster.

mod access;
mod capacity;
mod changes;
mod early_deaths;
mod events;
mod follow;
mod hosts;
mod logs;
mod moment;
mod report;
mod secrets;
pub mod servers;
mod session;
mod snapshot;
mod status;
mod top;
mod volumes;
mod wait;
mod why;

use std::path::PathBuf;

use clap::Subcommand;
pub use session::Session;
use session::{Reading, Writing};
use tailbound_model::{HostName, JobName};
use wait::Waiting;

use crate::failure::Outcome;

#[derive(Subcommand)]
pub enum Command {
    /// Submit a job, or a new version of it
    Apply {
        /// A job file, or - for standard input
        file: PathBuf,
        /// Ignored, so that kubectl's `apply -f FILE` works
        #[arg(short = 'f', hide = true)]
        _file_follows: bool,
        /// Only if this is the job's present version, as `plan` prints it; 0 if it must be new
        #[arg(long, value_name = "N")]
        if_version: Option<u64>,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Show what `apply` would change, and where the tasks would go
    Plan {
        /// A job file, or - for standard input
        file: PathBuf,
        #[command(flatten)]
        reading: Reading,
    },
    /// List the jobs, or show one with its tasks
    Status(status::Status),
    /// Explain a job's state, refusals, throttles, moves and resizes
    Why {
        /// The job
        job: JobName,
        /// Explain this host alone
        #[arg(long)]
        host: Option<HostName>,
        #[command(flatten)]
        reading: Reading,
    },
    /// Show the rate that a service can be promised, and the replicas for any other
    Capacity(capacity::Options),
    /// Print the output of a job's tasks
    Logs(logs::Logs),
    /// Print the cluster's history
    Events(events::Events),
    /// Watch the promises and the fleet, worst first
    Top(Reading),
    /// Show whether each promise was kept, and what batch work was finished
    Report(report::Report),
    /// Stop a job
    Stop {
        /// The job
        job: JobName,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Change a service's number of replicas
    Scale {
        /// The service
        job: JobName,
        /// The new number
        replicas: u32,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Replace a service's replicas, as a deploy does
    Restart {
        /// The service
        job: JobName,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Deploy the last good version before this one again
    Rollback {
        /// The service
        job: JobName,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Start a new run of a batch job, even if it is unchanged
    Run {
        /// A job file, or - for standard input
        file: PathBuf,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Wait until a batch job has finished, or a service is rolled out
    Wait(wait::Wait),
    /// List the hosts
    Hosts(Reading),
    /// Show, drain or forget a host
    #[command(subcommand)]
    Host(hosts::Command),
    /// List, remove, abandon, move or resume replicas' volumes
    #[command(subcommand, alias = "volumes")]
    Volume(volumes::Command),
    /// List or remove servers
    #[command(subcommand)]
    Cluster(servers::Command),
    /// Back the cluster up, or restore it
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Manage API tokens
    #[command(subcommand)]
    Token(access::TokenCommand),
    /// Issue a token with which a node joins the cluster
    JoinToken(access::JoinToken),
    /// Shut a node out: void its certificates, and the join tokens made so far for its name
    Revoke(access::Revoke),
    /// Manage the secrets that jobs name
    #[command(subcommand)]
    Secret(secrets::Command),
}

pub async fn run(command: Command) -> Outcome {
    match command {
        Command::Apply { file, if_version, waiting, writing, .. } => {
            let spec = crate::files::read_job(&file)?;
            let session = writing.connect()?;
            let applied = session.client.apply(&spec, if_version).await?;
            changes::report(&session, &spec.name, applied, waiting, Some(Default::default())).await
        }
        Command::Run { file, waiting, writing } => {
            let spec = crate::files::read_job(&file)?;
            let session = writing.connect()?;
            let applied = session.client.run(&spec).await?;
            changes::report_run(&session, &spec.name, applied, waiting).await
        }
        Command::Scale { job, replicas, waiting, writing } => {
            let session = writing.connect()?;
            let applied = session.client.scale(job.as_str(), replicas).await?;
            changes::report(&session, &job, applied, waiting, None).await
        }
        Command::Restart { job, waiting, writing } => {
            let session = writing.connect()?;
            let applied = session.client.restart(job.as_str()).await?;
            changes::report(&session, &job, applied, waiting, None).await
        }
        Command::Rollback { job, waiting, writing } => {
            let session = writing.connect()?;
            let applied = session.client.rollback(job.as_str()).await?;
            changes::report(&session, &job, applied, waiting, None).await
        }
        Command::Stop { job, waiting, writing } => {
            changes::stop(&writing.connect()?, &job, waiting).await
        }
        Command::Plan { file, reading } => changes::plan(&file, reading).await,
        Command::Status(command) => command.run().await,
        Command::Why { job, host, reading } => why::run(&reading.connect()?, &job, host).await,
        Command::Capacity(command) => command.run().await,
        Command::Logs(command) => command.run().await,
        Command::Events(command) => command.run().await,
        Command::Top(reading) => top::run(&reading.connect()?).await,
        Command::Report(command) => command.run().await,
        Command::Wait(command) => command.run().await,
        Command::Hosts(reading) => hosts::list(&reading.connect()?).await,
        Command::Host(command) => command.run().await,
        Command::Volume(command) => command.run().await,
        Command::Cluster(command) => command.run().await,
        Command::Snapshot(command) => command.run().await,
        Command::Token(command) => command.run().await,
        Command::JoinToken(command) => command.run().await,
        Command::Revoke(command) => command.run().await,
        Command::Secret(command) => command.run().await,
    }
}

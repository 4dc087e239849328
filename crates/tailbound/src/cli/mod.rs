//! The commands that talk to a cluster.

mod access;
mod advice;
mod capacity;
mod changes;
mod events;
pub mod exec;
pub mod failed_apply;
mod follow;
mod forecast;
mod history;
mod hosts;
mod logs;
mod moment;
mod plan;
mod report;
mod routes;
mod runs;
mod savings;
mod secrets;
pub mod servers;
mod session;
mod snapshot;
mod status;
mod submit;
mod task_usage;
mod teams;
mod top;
mod usage;
mod volumes;
mod wait;
mod why;

use clap::Subcommand;
pub use session::Session;
use session::{Reading, Writing};
use submit::Verb;
use tailbound_model::{HostName, JobRef};
use wait::Waiting;

use crate::{failure::Outcome, job_set::JobSet};

#[derive(Subcommand)]
pub enum Command {
    /// Submit jobs, or new versions of them
    Apply {
        #[command(flatten)]
        jobs: JobSet,
        /// Ignored, so that kubectl's `apply -f FILE` works
        #[arg(short = 'f', hide = true, action = clap::ArgAction::Count)]
        _file_follows: u8,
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
        #[command(flatten)]
        jobs: JobSet,
        #[command(flatten)]
        reading: Reading,
    },
    /// List the jobs, or show one with its tasks
    Status(status::Status),
    /// Explain a job's state, refusals, throttles, moves and resizes
    Why {
        /// The job
        job: JobRef,
        /// Explain this host alone
        #[arg(long)]
        host: Option<HostName>,
        #[command(flatten)]
        reading: Reading,
    },
    /// Show the rate that a service can be promised, and the replicas for any other
    Capacity(capacity::Options),
    /// Count the hosts to add or spare, if traffic changes or hosts are lost
    Forecast(forecast::Options),
    /// Print the output of a job's tasks
    Logs(logs::Logs),
    /// Print the cluster's history
    Events(events::Events),
    /// Watch the promises and the fleet, worst first, or the CPU, memory and restarts of a job's tasks
    Top {
        /// The job [default: the whole fleet]
        job: Option<JobRef>,
        #[command(flatten)]
        reading: Reading,
    },
    /// Show a service's rate, latency and misses by route
    Routes(routes::Options),
    /// Show whether each promise was kept, what batch work was finished, and the hosts saved
    Report(report::Report),
    /// Stop a job
    Stop {
        /// The job
        job: JobRef,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Change a service's number of replicas
    Scale {
        /// The service
        job: JobRef,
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
        job: JobRef,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// List a job's versions: who changed what, and how each rollout ended
    History {
        /// The job
        job: JobRef,
        #[command(flatten)]
        reading: Reading,
    },
    /// Let a service's canary replace the old version
    Promote {
        /// The service
        job: JobRef,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Undo the latest deploy, and return to the last good version
    Rollback {
        /// The service
        job: JobRef,
        /// Return to this version instead. `tailbound history JOB` lists the versions
        #[arg(long, value_name = "VERSION")]
        to: Option<u32>,
        #[command(flatten)]
        waiting: Waiting,
        #[command(flatten)]
        writing: Writing,
    },
    /// Start a new run of batch jobs, even if they are unchanged
    Run {
        #[command(flatten)]
        jobs: JobSet,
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
    /// List, remove, accept, abandon, move or resume replicas' volumes
    #[command(subcommand, alias = "volumes")]
    Volume(volumes::Command),
    /// List or remove servers
    #[command(subcommand)]
    Cluster(servers::Command),
    /// Back the cluster up, or restore it
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Make, change, list or remove teams
    #[command(subcommand, alias = "teams")]
    Team(teams::Command),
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
        Command::Apply { jobs, if_version, waiting, writing, .. } => {
            submit::run(Verb::Apply { if_version }, jobs, waiting, writing).await
        }
        Command::Run { jobs, waiting, writing } => {
            submit::run(Verb::Run, jobs, waiting, writing).await
        }
        Command::Scale { job, replicas, waiting, writing } => {
            let session = writing.connect()?;
            let applied = session.client.scale(job.as_str(), replicas).await?;
            changes::report(&session, &job, applied, waiting).await
        }
        Command::Restart { job, waiting, writing } => {
            let session = writing.connect()?;
            let applied = session.client.restart(job.as_str()).await?;
            changes::report(&session, &job, applied, waiting).await
        }
        Command::Rollback { job, to, waiting, writing } => {
            let session = writing.connect()?;
            if to.is_none() {
                failed_apply::report_late(&session).await?;
            }
            let applied = session.client.rollback(job.as_str(), to).await?;
            changes::report(&session, &job, applied, waiting).await
        }
        Command::Promote { job, waiting, writing } => {
            let session = writing.connect()?;
            let applied = session.client.promote(job.as_str()).await?;
            changes::report_promotion(&session, &job, applied, waiting).await
        }
        Command::History { job, reading } => history::run(&reading.connect()?, &job).await,
        Command::Stop { job, waiting, writing } => {
            changes::stop(&writing.connect()?, &job, waiting).await
        }
        Command::Plan { jobs, reading } => plan::run(&jobs, reading).await,
        Command::Status(command) => command.run().await,
        Command::Why { job, host, reading } => why::run(&reading.connect()?, &job, host).await,
        Command::Capacity(command) => command.run().await,
        Command::Forecast(command) => command.run().await,
        Command::Logs(command) => command.run().await,
        Command::Events(command) => command.run().await,
        Command::Top { job, reading } => top::run(&reading.connect()?, job).await,
        Command::Routes(command) => command.run().await,
        Command::Report(command) => command.run().await,
        Command::Wait(command) => command.run().await,
        Command::Hosts(reading) => hosts::list(&reading.connect()?).await,
        Command::Host(command) => command.run().await,
        Command::Volume(command) => command.run().await,
        Command::Cluster(command) => command.run().await,
        Command::Snapshot(command) => command.run().await,
        Command::Team(command) => command.run().await,
        Command::Token(command) => command.run().await,
        Command::JoinToken(command) => command.run().await,
        Command::Revoke(command) => command.run().await,
        Command::Secret(command) => command.run().await,
    }
}

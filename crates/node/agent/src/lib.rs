//! The host agent and its keeper.
//!
//! ```text
//!  servers <-- uplink --> supervisor <--- socket ---> keeper --fork--> tasks
//!                          |   |   |                    |                |
//!                   lifecycle  |  probes               logs <--- FIFO ---+
//!                      (pure)  +-- guard <------------- spans -----------+
//! ```
//!
//! [`tailbound_lifecycle`] makes every decision about a task, and the `supervisor` carries the
//! decisions out. The `keeper` is a separate process and the tasks' parent, so either of the two
//! can be killed and replaced while the tasks run on. Both keep their state in the task `folder`.

mod accounts;
mod awake;
mod container;
mod delivery;
mod disk;
mod disk_watch;
mod exec;
mod folder;
mod groups;
mod inspection;
mod keeper;
mod latest;
mod launch;
mod litter;
mod load_test;
mod logs;
mod machine;
mod metrics;
mod options;
mod origin;
mod ports;
mod predecessor;
mod probe;
mod questions;
mod record;
mod residents;
mod router;
mod spent;
mod startup;
mod stash;
mod stopping;
mod supervisor;
mod teardown;
mod unsent;
mod uplink;
mod volumes;

use tailbound_tree as tree;

use std::{path::PathBuf, process::ExitCode};

use folder::Folder;
pub use options::Options;
use tailbound_model::HostName;

/// The subcommands that this crate adds to the program.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a host: start its tasks, measure them and protect their promises
    ///
    /// Tasks keep running when the agent stops, and the next agent adopts them. To end them, drain
    /// the host first, or run `agent-teardown` afterwards. SIGUSR1 has the agent stop every task and
    /// then exit, for when the machine goes down.
    Agent(Box<Options>),
    /// Kill a stopped agent's tasks, and remove their cgroups, working folders and logs. Volumes stay
    AgentTeardown {
        /// The host's name [default: the machine's host name]
        #[arg(long, env = "TAILBOUND_NAME")]
        name: Option<HostName>,
        /// The agent's --data-dir, which need not exist any more
        #[arg(long, value_name = "DIR", env = "TAILBOUND_DATA_DIR")]
        data_dir: PathBuf,
        /// The agent's --task-dir, if it was given one
        #[arg(long, value_name = "DIR", env = "TAILBOUND_TASK_DIR")]
        task_dir: Option<PathBuf>,
        /// Also delete the host's volumes, unless a --volume-dir put them in another place
        #[arg(long)]
        with_volumes: bool,
    },
    /// Hold a host's tasks; started by its agent
    #[command(hide = true)]
    AgentKeeper {
        /// The host's task folder
        folder: PathBuf,
    },
    /// Start the keeper, and keep its tasks' exit codes if it dies; started by the agent
    #[command(hide = true)]
    AgentReaper {
        /// The host's task folder
        folder: PathBuf,
    },
    /// Keep the router's sockets open and a worker on them; started by the agent
    #[command(hide = true)]
    AgentRouter {
        /// The host's task folder
        folder: PathBuf,
        /// The router's port
        port: u16,
        /// Answer other hosts over IPv6
        #[arg(long)]
        ipv6: bool,
    },
    /// Route the calls of a host's tasks; started by `agent-router`
    #[command(hide = true)]
    AgentRouterWorker {
        /// The router's folder
        folder: PathBuf,
    },
    /// Run a command inside a task; started by the agent
    #[command(hide = true)]
    AgentExec {
        /// The host's task folder
        folder: PathBuf,
    },
    /// Be process 1 of a container; started by its keeper
    #[command(hide = true)]
    AgentInit {
        /// The container's configuration
        bundle: PathBuf,
        /// Its name
        name: String,
    },
}

impl Command {
    /// Whether it must never wait for its log. The others end soon, or log to the task folder in which
    /// they work, and some must have a single thread.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Agent(_) | Self::AgentRouterWorker { .. })
    }
}

/// Runs one of this crate's subcommands.
pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Agent(options) => startup::run(*options),
        Command::AgentTeardown { name, data_dir, task_dir, with_volumes } => {
            teardown::run(name, data_dir, task_dir.as_deref(), with_volumes)
        }
        Command::AgentInit { bundle, name } => return container::init::run(&bundle, &name),
        Command::AgentExec { folder } => return exec::helper::run(&Folder::at(folder)),
        Command::AgentReaper { folder } => return keeper::reaper::run(&Folder::at(folder)),
        Command::AgentRouter { folder, port, ipv6 } => {
            router::hold(&Folder::at(folder), port, ipv6)
        }
        Command::AgentRouterWorker { folder } => {
            tailbound_router::holder::work(tailbound_router::Folder::open(&folder)?)
        }
        Command::AgentKeeper { folder } => keeper::run(Folder::at(folder)),
    }?;
    Ok(ExitCode::SUCCESS)
}

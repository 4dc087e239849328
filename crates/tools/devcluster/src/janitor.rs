//! The process that removes a cluster once its owner is gone.
//!
//! It reads its orders from a pipe, and acts when the pipe closes. The kernel closes it however the
//! owner ends, so a panic or `kill -9` leaves no task or cgroup behind either.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Child, ExitCode, Stdio},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Manifest, Node, Role};

/// The subcommands of this crate.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Removes a local cluster when standard input closes.
    #[command(hide = true)]
    DevJanitor,
}

/// What to remove.
#[derive(Serialize, Deserialize)]
pub(crate) struct Orders {
    pub program: PathBuf,
    pub dir: PathBuf,
    pub nodes: Vec<Node>,
    /// Whether the folder goes too.
    pub temporary: bool,
}

/// Runs a subcommand of this crate.
pub fn run(Command::DevJanitor: Command) -> Result<ExitCode> {
    // A closed terminal or a stopped service signals every process, and this one must go last.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _context = runtime.enter();
    let _ignored = crate::StopSignals::listen()?;

    let orders: Orders = serde_json::from_str(&io::read_to_string(io::stdin())?)?;
    let swept = orders.sweep();
    if orders.temporary {
        let folder = &orders.dir;
        tailbound_tree::remove_entry(folder)
            .with_context(|| format!("removing {}", folder.display()))?;
    }
    swept.map(|()| ExitCode::SUCCESS)
}

impl Orders {
    /// Ends the nodes, then their tasks, and removes the tasks' cgroups.
    pub fn sweep(&self) -> Result<()> {
        // It is missing if the cluster never got ready.
        let _ = fs::remove_file(Manifest::path(&self.dir));
        let killed = crate::process::kill(&self.nodes.iter().collect::<Vec<_>>());
        let agents = self.nodes.iter().filter(|node| node.role == Role::Agent);
        let teardowns: Vec<_> = agents.map(|agent| (agent, self.start_teardown(agent))).collect();
        let outcomes: Vec<Result<()>> = teardowns
            .into_iter()
            .map(|(agent, teardown)| {
                let output = teardown?.wait_with_output()?;
                let said = String::from_utf8_lossy(&output.stderr);
                ensure!(
                    output.status.success(),
                    "removing the tasks of {}: {}",
                    agent.name,
                    said.trim()
                );
                Ok(())
            })
            .collect();
        outcomes.into_iter().fold(killed, Result::and)
    }

    fn start_teardown(&self, agent: &Node) -> io::Result<Child> {
        let mut words = agent.argv.iter().skip_while(|word| !word.starts_with("--task-dir"));
        let flag = words.next();
        let value = words.next().filter(|_| flag.is_some_and(|flag| !flag.contains('=')));
        process::Command::new(&self.program)
            .args(["agent-teardown", "--name", &agent.name, "--data-dir"])
            .arg(&agent.data_dir)
            .args(flag.into_iter().chain(value))
            .args(self.temporary.then_some("--with-volumes"))
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
    }
}

/// The owner's handle on its janitor.
pub(crate) struct Janitor(Child);

impl Janitor {
    /// The janitor shares the folder's `lock`, so that no new cluster starts before it has finished.
    pub fn hire(orders: &Orders, lock: File) -> Result<Self> {
        let mut child = process::Command::new(&orders.program)
            .arg("dev-janitor")
            .current_dir(Path::new("/"))
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(lock)
            .spawn()
            .with_context(|| format!("starting {}", orders.program.display()))?;
        child.stdin.as_mut().expect("it is piped").write_all(&serde_json::to_vec(orders)?)?;
        Ok(Self(child))
    }

    /// Has the cluster removed, and waits for that.
    pub fn finish(&mut self) -> Result<()> {
        ensure!(self.0.wait()?.success(), "some of the cluster could not be removed");
        Ok(())
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // It prints its own complaints.
        let _ = self.finish();
    }
}

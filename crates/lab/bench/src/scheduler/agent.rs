//! This machine's Tailbound agent, on the host's own CPUs and with default settings.

use std::{
    fs::File,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

use super::handover::Invitation;
use crate::rig::{Link, Rig, mask};

pub(super) struct Agent {
    process: Child,
    teardown: Command,
}

impl Agent {
    pub fn start(
        rig: &Rig,
        program: &Path,
        name: &str,
        cluster: &Invitation,
        token: &str,
        dir: &Path,
        log: PathBuf,
    ) -> Result<Self> {
        let token_file = dir.join("join-token");
        tailbound_transport::write_private(&token_file, token.as_bytes())?;
        let command = |verb: &str| {
            let mut command = Command::new(program);
            command.args([verb, "--name", name, "--data-dir"]).arg(dir.join(name));
            command.arg("--task-dir").arg(dir.join("tasks"));
            command.stdin(Stdio::null()).process_group(0);
            command
        };
        let mut agent = command("agent");
        agent.args(["--join", &cluster.addresses.join(","), "--relays", &cluster.relay]);
        agent.arg("--join-token-file").arg(token_file);
        agent.args(["--cpus", &rig.cpus.to_string(), "--advertise", &rig.link.host_ip.to_string()]);
        agent.args(["--shape", &rig.link.interface, "--shape-mbit", &Link::MBIT.to_string()]);
        agent.stdout(Stdio::null()).stderr(File::create(log)?);
        let cpus = mask(&rig.cpus);
        let prepare = move || {
            rustix::thread::sched_setaffinity(None, &cpus)?;
            tailbound_workloads::set_huge_pages(true)
        };
        // SAFETY: these are two system calls, which neither allocate nor lock.
        unsafe { agent.pre_exec(prepare) };
        let process = agent.spawn().context("starting the agent")?;
        Ok(Self { process, teardown: command("agent-teardown") })
    }

    pub fn has_ended(&mut self) -> Result<bool> {
        Ok(self.process.try_wait()?.is_some())
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        let ended = self.process.kill().and_then(|()| self.process.wait());
        if !ended
            .and_then(|_| self.teardown.stdout(Stdio::null()).status())
            .is_ok_and(|status| status.success())
        {
            tracing::warn!("could not remove the agent's tasks");
        }
    }
}

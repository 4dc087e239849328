//! Starts Tailbound's servers, relays, agents and gateways as an operator would, and takes them down.

use std::{
    env,
    fs::{self, Permissions},
    net::{IpAddr, SocketAddr},
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use tailbound_client::api::{NewJoinToken, NodeRole};
use tailbound_model::Secret;
use tempfile::TempDir;

use super::{Invitation, Session, meeting, runtime};
use crate::{clock::Clock, machine::Machine, traffic, trial::Policy};

const API_PORT: u16 = 7401;
const PEER_PORT: u16 = 7402;
const FEED_PORT: u16 = 7403;
const RELAY_PORT: u16 = 7404;
/// An agent makes one folder in this, and names its cgroups after it.
const TASKS: &str = "tasks";

/// The nodes of one machine.
pub(super) struct Nodes<'a> {
    machine: &'a Machine,
    folder: TempDir,
    running: Vec<(&'static str, Child)>,
    teardown: Option<Command>,
}

pub(crate) fn control(machine: &Machine, number: usize) -> Result<()> {
    let mut nodes = Nodes::new(machine)?;
    let listen = |port| SocketAddr::new(machine.address, port).to_string();
    let mut server = nodes.command("server")?;
    server.args(["--advertise", &machine.address.to_string(), "--api", &listen(API_PORT)]);
    server.args(["--peer", &listen(PEER_PORT), "--feed", &listen(FEED_PORT)]);
    let session = if number == 0 {
        let session = nodes.found()?;
        nodes.spawn("server", &mut server)?;
        session
    } else {
        let session = Session::attend(machine)?;
        nodes.enrol(&session, NodeRole::Server, &mut server)?;
        nodes.spawn("server", &mut server)?;
        session
    };
    let mut relay = nodes.command("relay")?;
    relay.args(["--listen", &listen(RELAY_PORT), "--server", &on_controls(machine, FEED_PORT)]);
    nodes.enrol(&session, NodeRole::Relay, &mut relay)?;
    nodes.spawn("relay", &mut relay)?;
    nodes.watch()
}

pub(crate) fn host(machine: &Machine) -> Result<()> {
    let (mut nodes, session) = (Nodes::new(machine)?, Session::attend(machine)?);
    let [mut agent, mut teardown] = [nodes.command("agent")?, nodes.command("agent-teardown")?];
    for command in [&mut agent, &mut teardown] {
        command.arg("--task-dir").arg(nodes.folder.path().join(TASKS));
    }
    agent.args(["--relays", &session.invitation.relay, "--cpus", &machine.cpus.to_string()]);
    agent.args(["--advertise", &machine.address.to_string()]);
    agent.arg("--volume-dir").arg(nodes.folder.path().join("volumes"));
    nodes.enrol(&session, NodeRole::Agent, &mut agent)?;
    nodes.teardown = Some(teardown);
    nodes.spawn("agent", &mut agent)?;
    nodes.watch()
}

/// They run until the result is dropped.
pub(super) fn gateways<'a>(machine: &'a Machine, session: &Session) -> Result<Nodes<'a>> {
    let mut nodes = Nodes::new(machine)?;
    for (number, address) in traffic::callers(machine).enumerate() {
        let name = format!("{}-{number}", machine.role);
        let mut gateway = nodes.named("gateway", &name)?;
        gateway.args(["--relays", &session.invitation.relay, "--http", &address.to_string()]);
        gateway.args(["--https", &SocketAddr::new(address.ip(), 0).to_string()]);
        nodes.enrol_as(&name, session, NodeRole::Gateway, &mut gateway)?;
        nodes.spawn("gateway", &mut gateway)?;
    }
    Ok(nodes)
}

fn on_controls(machine: &Machine, port: u16) -> String {
    let address = |&ip| SocketAddr::new(ip, port).to_string();
    Vec::from_iter(machine.part.controls.iter().map(address)).join(",")
}

impl<'a> Nodes<'a> {
    fn new(machine: &'a Machine) -> Result<Self> {
        let folder = TempDir::new_in(&machine.programs.scratch)?;
        // Tasks have uids of their own, and work beneath this folder.
        fs::set_permissions(&folder, Permissions::from_mode(0o755))?;
        Ok(Self { machine, folder, running: Vec::new(), teardown: None })
    }

    fn command(&self, verb: &str) -> Result<Command> {
        self.named(verb, &self.machine.role.to_string())
    }

    fn named(&self, verb: &str, name: &str) -> Result<Command> {
        let mut command = Command::new(match &self.machine.run.part.policy {
            Policy::Tailbound { program: Some(program), .. } => program.clone(),
            _ => env::current_exe()?,
        });
        let node = verb.trim_end_matches("-teardown");
        command.arg0("tailbound").args([verb, "--name", name, "--data-dir"]);
        command.arg(self.folder.path().join(format!("{node}-{name}"))).process_group(0);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(self.machine.log(node)?);
        // SAFETY: this is one system call, which neither allocates nor locks.
        unsafe { command.pre_exec(|| tailbound_workloads::set_huge_pages(true)) };
        Ok(command)
    }

    /// Makes a new cluster, and invites the other machines for as long as the session lasts.
    fn found(&self) -> Result<Session> {
        let machine = self.machine;
        let mut init = self.command("server")?;
        init.args(["--init-only", "--advertise", &machine.address.to_string()]);
        init.env("TAILBOUND_EXPECT_SERVERS", machine.part.controls.len().to_string());
        let status = init.status().context("starting Tailbound")?;
        ensure!(status.success(), "founding failed; see {}", machine.file("server.log").display());
        let data = self.folder.path().join(format!("server-{}", machine.role));
        let read = |name| fs::read_to_string(data.join(name));
        let url = |&ip: &IpAddr| {
            let scheme = if ip.is_loopback() { "http" } else { "https" };
            format!("{scheme}://{}", SocketAddr::new(ip, API_PORT))
        };
        let invitation = Invitation {
            addresses: machine.part.controls.iter().map(url).collect(),
            relay: on_controls(machine, RELAY_PORT),
            token: Secret::new(read("admin.token")?.trim()),
            ca_pem: Some(read("ca.pem")?),
        };
        let (runtime, inviting) = (runtime()?, meeting(machine).invite(invitation.clone()));
        runtime.spawn(async { inviting.await.inspect_err(|error| tracing::error!("{error:#}")) });
        Session::new(runtime, invitation)
    }

    fn enrol(&self, session: &Session, role: NodeRole, command: &mut Command) -> Result<()> {
        self.enrol_as(&self.machine.role.to_string(), session, role, command)
    }

    fn enrol_as(
        &self,
        name: &str,
        session: &Session,
        role: NodeRole,
        command: &mut Command,
    ) -> Result<()> {
        let request = NewJoinToken {
            role,
            name: Some(name.into()),
            ttl_seconds: None,
            labels: Default::default(),
        };
        let issued = loop {
            match session.runtime.block_on(session.client.create_join_token(&request)) {
                Err(_) if Clock::now() < self.machine.run.zero() => self.machine.pause()?,
                outcome => break outcome.context("asking for a join token")?,
            }
        };
        command.args(["--join", &session.invitation.addresses.join(",")]);
        command.env("TAILBOUND_JOIN_TOKEN", issued.token);
        Ok(())
    }

    fn spawn(&mut self, node: &'static str, command: &mut Command) -> Result<()> {
        self.running.push((node, command.spawn().with_context(|| format!("starting the {node}"))?));
        Ok(())
    }

    /// Fails if a node has ended.
    pub(super) fn check(&mut self) -> Result<()> {
        for (node, process) in &mut self.running {
            if let Some(status) = process.try_wait()? {
                let log = self.machine.file(&format!("{node}.log"));
                bail!("the {node} ended ({status}); see {}", log.display());
            }
        }
        Ok(())
    }

    fn watch(&mut self) -> Result<()> {
        while !self.machine.may_stop() {
            self.check()?;
            for made in fs::read_dir(self.folder.path().join(TASKS)).into_iter().flatten().flatten()
            {
                self.machine.key.get_or_init(|| made.file_name().to_string_lossy().into_owned());
            }
            self.machine.clock.wait_until(Clock::now() + std::time::Duration::from_millis(500))?;
        }
        Ok(())
    }
}

impl Drop for Nodes<'_> {
    fn drop(&mut self) {
        for (_, process) in &mut self.running {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if self
            .teardown
            .as_mut()
            .is_some_and(|it| !it.status().is_ok_and(|status| status.success()))
        {
            tracing::warn!("could not remove the agent's tasks");
        }
    }
}

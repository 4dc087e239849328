//! Finding the service that a user means by a port, a process or a cgroup.

use std::{collections::BTreeSet, fs, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{anyhow, bail};
use tailbound_isolation::{NamedCgroup, Socket, socket_inodes, started, takes, with_descendants};

use crate::{
    Mistake, Subject,
    namespace::{Namespace, all_processes},
};

/// The descriptors of one process that are searched. A listener is usually among the first.
const DESCRIPTORS: usize = 1 << 14;
/// These hold a container's published port, and most of its traffic passes them by.
const PUBLISHERS: [&str; 7] =
    ["docker-proxy", "dockerd", "conmon", "rootlessport", "rootlesskit", "slirp4netns", "pasta"];
const BY_PID: &str = "--pid $(docker inspect -f '{{.State.Pid}}' NAME)";

/// What names the service. Ports may be given with either of the others.
#[derive(Clone, Debug, Default)]
pub struct Choice {
    /// By default, all on which the process or the cgroup listens.
    pub ports: Vec<u16>,
    /// This process and those beneath it.
    pub pid: Option<u32>,
    /// The processes in this cgroup.
    pub cgroup: Option<PathBuf>,
}

impl Choice {
    /// Why it names no one service just now, if that is so.
    pub fn absence(&self) -> Option<Mistake> {
        Service::find(self).err()?.downcast().ok()
    }
}

/// A process, which a later one with its id is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Process {
    started: Duration,
    pub pid: u32,
}

impl Process {
    fn of(pid: u32) -> Option<Self> {
        Some(Self { started: started(pid)?, pid })
    }

    pub fn is_alive(self) -> bool {
        Self::of(self.pid) == Some(self)
    }

    fn name(self) -> String {
        let name = fs::read(format!("/proc/{}/comm", self.pid)).unwrap_or_default();
        String::from_utf8_lossy(&name).trim().into()
    }
}

#[derive(Debug)]
pub(crate) struct Service {
    pub namespace: Namespace,
    pub ports: Vec<u16>,
    /// Where it has listened, if it was named by its processes. Other programs may have its ports elsewhere.
    pub bound: Vec<SocketAddr>,
    /// The processes that hold its listeners, oldest first. There are none if they may not be inspected.
    pub holders: Vec<Process>,
    pub named: Option<Process>,
    cgroup: Option<NamedCgroup>,
}

impl Service {
    pub fn find(choice: &Choice) -> anyhow::Result<Self> {
        let cgroup = choice.cgroup.as_deref().map(NamedCgroup::find).transpose();
        let cgroup = cgroup.map_err(|error| Mistake(error.to_string()))?;
        let missing =
            |pid| Mistake(format!("there is no process {pid}. For a container, use {BY_PID}"));
        let named =
            choice.pid.map(|pid| Process::of(pid).ok_or_else(|| missing(pid))).transpose()?;
        let found = match (named, &cgroup) {
            (Some(Process { pid, .. }), _) => {
                among(&with_descendants(vec![pid]), &choice.ports, &format!("process {pid}"))?
            }
            (_, Some(cgroup)) => {
                among(&cgroup.pids(), &choice.ports, &format!("the cgroup {cgroup}"))?
            }
            (None, None) => at_ports(&choice.ports)?,
        };
        if let Some(port) = choice.ports.iter().find(|port| !found.ports.contains(port)) {
            bail!(Mistake(format!("{} does not listen on port {port}", found.subject())));
        }
        Ok(Self { named, cgroup, ..found })
    }

    /// The one in `namespace` that has these listeners, if there are any.
    fn with(namespace: Namespace, listeners: &[Socket]) -> Option<Self> {
        let ports = Vec::from_iter(BTreeSet::from_iter(listeners.iter().map(|it| it.port)));
        let holders = (!ports.is_empty()).then(|| holders(&namespace, listeners))?;
        Some(Self { namespace, ports, bound: Vec::new(), holders, named: None, cgroup: None })
    }

    /// Its processes now. This one, and those that it has started, are none of them.
    pub fn pids(&self) -> Vec<u32> {
        let roots = self.holders.iter().chain(&self.named).filter(|it| it.is_alive());
        let mut pids = BTreeSet::from_iter(with_descendants(roots.map(|it| it.pid).collect()));
        pids.extend(self.cgroup.iter().flat_map(NamedCgroup::pids));
        if pids.contains(&std::process::id()) {
            with_descendants(vec![std::process::id()]).iter().for_each(|pid| _ = pids.remove(pid));
        }
        Vec::from_iter(pids)
    }

    /// Keeps those of the `listeners` at its ports that are its own, and notes where they are.
    pub fn claim(&mut self, listeners: &mut Vec<Socket>) {
        if !self.bound.is_empty() {
            let is_known = |it: &Socket| it.addresses().all(|it| self.bound.contains(&it));
            if !listeners.iter().all(is_known) {
                let inodes = socket_inodes(&self.pids(), DESCRIPTORS);
                listeners.retain(|it| is_known(it) || inodes.binary_search(&it.inode).is_ok());
            }
            let all = listeners.iter().flat_map(Socket::addresses).chain(self.bound.drain(..));
            self.bound = Vec::from_iter(BTreeSet::from_iter(all));
        }
    }

    pub fn subject(&self) -> Subject {
        let main = self.holders.first().or(self.named.as_ref());
        Subject {
            name: main.map_or_else(|| "the service".into(), |it| it.name()),
            pid: main.map(|it| it.pid),
            ports: self.ports.clone(),
            own_network: !self.namespace.is_own(),
        }
    }
}

/// The processes that hold any of the `listeners`, oldest first.
pub(crate) fn holders(namespace: &Namespace, listeners: &[Socket]) -> Vec<Process> {
    let holds = |&pid: &u32| {
        let inodes = socket_inodes(&[pid], DESCRIPTORS);
        listeners.iter().any(|it| inodes.binary_search(&it.inode).is_ok())
    };
    let mut all =
        Vec::from_iter(namespace.processes().into_iter().filter(holds).filter_map(Process::of));
    all.sort_unstable();
    // It keeps a copy of each socket that it passes on, and everything is beneath it.
    if all.len() > 1 {
        all.retain(|it| it.name() != "systemd");
    }
    all
}

/// The service of these processes, which a message calls `whom`.
fn among(pids: &[u32], ports: &[u16], whom: &str) -> anyhow::Result<Service> {
    if pids.is_empty() {
        bail!(Mistake(format!("{whom} has no process. Start the service first")));
    }
    let namespaces = Namespace::of(pids)?;
    if namespaces.is_empty() {
        bail!("cannot inspect {whom}: run this as root, or with CAP_SYS_PTRACE");
    }
    let mut found = Vec::new();
    for (namespace, pids) in namespaces {
        let (mut listeners, inodes) = (namespace.listeners()?, socket_inodes(&pids, DESCRIPTORS));
        listeners.retain(|it| ports.is_empty() || ports.contains(&it.port));
        let is_held = |it: &Socket| inodes.binary_search(&it.inode).is_ok();
        // In a pod, a port may be another container's.
        let is_meant = |it: &Socket| {
            let is_lent = !listeners.iter().any(|own| own.port == it.port && is_held(own));
            is_held(it) || is_lent && !namespace.is_own() && !ports.is_empty()
        };
        let (own, others): (Vec<Socket>, Vec<_>) = listeners.iter().copied().partition(is_meant);
        let bound = Vec::from_iter(own.iter().flat_map(Socket::addresses));
        let mut others = others.iter().flat_map(Socket::addresses);
        if let Some(shared) = others.find(|&other| bound.iter().any(|&own| takes(own, other))) {
            bail!(Mistake(format!(
                "{whom} shares {shared} with another process, and their requests cannot be told \
                 apart. Give only --port {}, to watch both",
                shared.port()
            )));
        }
        found.extend(Service::with(namespace, &own).map(|it| Service { bound, ..it }));
    }
    only(found, || match ports.first() {
        Some(port) => format!(
            "{whom} does not listen on port {port}. Leave out --port to watch the ports that it has"
        ),
        None => format!(
            "{whom} listens on no TCP port. Wait until it does, or name the process that serves"
        ),
    })
}

/// This namespace's service at these ports, or else that of the one other which has one.
fn at_ports(ports: &[u16]) -> anyhow::Result<Service> {
    let look = |namespace: Namespace| {
        let mut listeners = namespace.listeners()?;
        listeners.retain(|it| ports.contains(&it.port));
        anyhow::Ok(Service::with(namespace, &listeners))
    };
    if let Some(found) = look(Namespace::own()?)? {
        let Subject { name, .. } = found.subject();
        if PUBLISHERS.iter().any(|it| name.split('.').next() == Some(it)) {
            bail!(Mistake(format!(
                "{name} only publishes port {} for a container. Name the container's process \
                 instead: {BY_PID}",
                found.ports[0]
            )));
        }
        return Ok(found);
    }
    let others = Namespace::of(&all_processes())?.into_iter().filter(|(it, _)| !it.is_own());
    let found = others.filter_map(|(namespace, _)| look(namespace).transpose());
    only(found.collect::<Result<_, _>>()?, || {
        format!(
            "nothing listens on TCP port {}. Start the service first; `ss -ltnp` lists the open \
             ports. For a container, give its inner port, or {BY_PID}",
            ports[0]
        )
    })
}

fn only(mut found: Vec<Service>, if_none: impl FnOnce() -> String) -> anyhow::Result<Service> {
    if found.len() > 1 {
        let each = String::from_iter(found.iter().map(|it| format!("\n  {}", it.subject())));
        bail!(Mistake(format!("{} services match. Choose one with --pid:{each}", found.len())));
    }
    found.pop().ok_or_else(|| anyhow!(Mistake(if_none())))
}

//! The local cluster, and the single acts that faults are made of.
//!
//! A condition is logged after it takes hold and before it is lifted, so it was truly in force for
//! all the time that the history says.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    ops::Range,
    path::{Path, PathBuf},
    slice,
};

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tailbound_devcluster::{Cluster, Config, NodeOptions};
use tokio::process::{Child, Command};

use super::{
    Options, clocks,
    cpus::Cpus,
    depot::Depot,
    disks::{self, Disk},
    execute,
    network::Network,
    output, scratch,
};
use crate::{
    history::{Condition, Entry, Journal},
    record::STEADY_CLOCK,
    sleep,
    witness::Witness,
};

const RELAYS: usize = 2;
/// The recorder stages breaches on the odd hosts and competes for the even ones. The first two have
/// steady clocks, so there is one host of each of the four kinds.
const HOSTS: usize = 4;
const STEADY_HOSTS: usize = 2;
/// A machine on which nothing runs, until a server is copied to it.
const SPARE: &str = "spare";
const COPY_LOG: &str = "copy.log";

pub struct Rig {
    _witness: Witness,
    /// It is not among `hosts`, and is dropped before the cluster.
    pub depot: Depot,
    pub cluster: Cluster,
    pub network: Network,
    pub disks: BTreeMap<String, Disk>,
    pub servers: Vec<String>,
    pub relays: Vec<String>,
    pub hosts: Vec<String>,
    pub random: Xoshiro256PlusPlus,
    journal: Journal,
    cut_off: Vec<String>,
}

impl Rig {
    pub async fn start(options: &Options, journal: Journal) -> Result<Self> {
        let names = |kind: &str, count| (1..=count).map(|n| format!("{kind}-{n}")).collect();
        let [servers, relays, hosts]: [Vec<String>; 3] =
            [names("server", options.servers.into()), names("relay", RELAYS), names("host", HOSTS)];
        let depot = format!("host-{}", HOSTS + 1);
        let agents = [&hosts[..], slice::from_ref(&depot)].concat();
        let nodes = [&servers[..], &relays, &agents].concat();
        let network = Network::build(&[&nodes[..], &[SPARE.to_owned()]].concat())?;
        // Hosts name their cgroups after their folders, so two runs must not share one.
        let dir = PathBuf::from(scratch(&format!("cluster-{}", std::process::id())));
        let mut disks = BTreeMap::new();
        for server in &servers {
            disks.insert(server.clone(), Disk::create(server, &dir.join(server))?);
        }
        let depot = Depot::create(&depot, &dir.join(&depot))?;
        let cpus = Cpus::choose()?;
        let mut config = Config {
            dir: Some(dir),
            servers: servers.len(),
            relays: RELAYS,
            hosts: agents.len(),
            host_cpus: (0..agents.len()).map(|host| cpus.of_host(host).to_string()).collect(),
            ..Config::new(options.program.clone().map_or_else(env::current_exe, Ok)?)
        };
        for (place, node) in nodes.iter().enumerate() {
            let mut prefix = vec!["nsenter".into(), format!("--net={}", Network::namespace(node))];
            let allowed = if agents.contains(node) { cpus.all() } else { cpus.without_hogs() };
            prefix.extend(["taskset".into(), "--cpu-list".into(), allowed]);
            let mut args = Vec::new();
            if *node == depot.name {
                prefix.extend(Depot::prefix());
                args = Depot::flags();
            } else if hosts[..STEADY_HOSTS].contains(node) {
                args.push(format!("--label={}={}", STEADY_CLOCK.0, STEADY_CLOCK.1));
            } else {
                clocks::set(node, 0.0)?;
                prefix.push("env".into());
                let variables = clocks::environment(node).into_iter();
                prefix.extend(variables.map(|(name, value)| format!("{name}={value}")));
            }
            if hosts.contains(node) {
                args.push(format!("--task-dir={}", disks::for_tasks(node)?));
            }
            let ip = Some(network.address(node).into());
            let other = options.mixed_with.as_deref().filter(|_| place % 2 == 1);
            let program = other.map(std::fs::canonicalize).transpose()?;
            let options = NodeOptions { prefix, program, args, ip, advertise: None };
            config.nodes.insert(node.clone(), options);
        }
        let networks = agents.iter().map(|host| (host, Network::namespace(host)));
        let cluster = Cluster::start(config).await?;
        let (clients, this) = (cpus.without_hogs(), std::process::id().to_string());
        execute("taskset", ["--all-tasks", "--pid", "--cpu-list", &clients, &this])?;
        Ok(Self {
            cluster,
            _witness: Witness::start(networks, journal.clone())?,
            random: Xoshiro256PlusPlus::seed_from_u64(options.seed),
            cut_off: Vec::new(),
            network,
            disks,
            servers,
            relays,
            hosts,
            depot,
            journal,
        })
    }

    /// The hosts whose clocks may be stepped: one with breaches, and one that is contested.
    pub fn unsteady_hosts(&self) -> Vec<String> {
        self.hosts[STEADY_HOSTS..].to_vec()
    }

    /// A host's service must see the same clock as its agent, as it would on one machine.
    pub fn task_env(&self) -> BTreeMap<String, BTreeMap<String, String>> {
        let hosts = self.unsteady_hosts().into_iter();
        hosts.map(|host| (host.clone(), clocks::environment(&host))).collect()
    }

    /// The leader, then the other servers in a seeded order.
    pub fn ranked_servers(&mut self, leader: &str) -> Vec<String> {
        let mut servers = self.servers.clone();
        servers.shuffle(&mut self.random);
        servers.sort_by_key(|server| server != leader);
        servers
    }

    /// Waits for a seeded number of seconds.
    pub async fn wait(&mut self, seconds: Range<f64>) {
        sleep(self.random.random_range(seconds)).await;
    }

    pub fn note(&self, nodes: &[String], condition: Condition, active: bool) {
        for node in nodes {
            self.journal.log(Entry::Condition { node: node.clone(), condition, active });
        }
    }

    fn pid(&self, node: &str) -> Result<Pid> {
        Pid::from_raw(self.cluster.node(node).pid.try_into()?).context("it never started")
    }

    fn signal(&self, nodes: &[String], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|node| Ok(kill_process(self.pid(node)?, signal)?))
    }

    /// Kills the nodes at the same instant, as nearly as may be.
    pub fn kill(&mut self, nodes: &[String]) -> Result<()> {
        self.signal(nodes, Signal::KILL)?;
        self.note(nodes, Condition::Down, true);
        nodes.iter().try_for_each(|node| self.cluster.kill_child(node))
    }

    /// Asks a node to end, and waits until it has.
    pub async fn stop(&mut self, node: &String) -> Result<()> {
        self.ask_to_stop(node)?;
        while !self.has_stopped(node)? {
            sleep(0.01).await;
        }
        Ok(())
    }

    pub fn ask_to_stop(&self, node: &String) -> Result<()> {
        self.signal(slice::from_ref(node), Signal::TERM)
    }

    /// If it has, it can now be restarted.
    pub fn has_stopped(&mut self, node: &String) -> Result<bool> {
        let ended = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        if waitid(WaitId::Pid(self.pid(node)?), ended)?.is_none() {
            return Ok(false);
        }
        self.note(slice::from_ref(node), Condition::Stopped, true);
        self.cluster.kill_child(node).map(|()| true)
    }

    /// Takes a dead server out of the cluster, and leaves an empty disk and a new token in its place.
    pub fn remove_for_replacement(&mut self, server: &str) -> Result<()> {
        output(self.cluster.command().args(["cluster", "remove", server]))?;
        self.disks[server].replace()?;
        self.renew_join_token("server", server)
    }

    pub fn revoke(&self, relay: &str) -> Result<()> {
        output(self.cluster.command().args(["revoke", "relay", relay])).map(drop)
    }

    /// Lets a revoked relay, which must be dead, enrol again at its next start.
    pub fn readmit(&self, relay: &str) -> Result<()> {
        fs::remove_dir_all(self.cluster.node(relay).data_dir.join("tls"))?;
        self.renew_join_token("relay", relay)
    }

    fn renew_join_token(&self, role: &str, node: &str) -> Result<()> {
        let token = output(self.cluster.command().args(["join-token", role, "--name", node]))?;
        let mut argv = self.cluster.node(node).argv.iter();
        let file = argv.find(|word| *word == "--join-token-file").and_then(|_| argv.next());
        Ok(fs::write(file.context("it has no join token")?, token)?)
    }

    /// Starts a second server under this one's name, from a copy of its folder, on the spare machine.
    pub fn start_copy(&self, server: &String) -> Result<Child> {
        let (node, folder) = (self.cluster.node(server), scratch("copy"));
        let original = node.data_dir.display().to_string();
        execute("rm", ["-rf", &folder])?;
        self.pause(slice::from_ref(server))?;
        execute("cp", ["-a", &original, &folder])?;
        self.resume(slice::from_ref(server))?;

        let [here, there] = [server, SPARE].map(|name| self.network.address(name).to_string());
        let argv = node.argv.iter().map(|word| match word.strip_prefix(&here) {
            Some(port) => format!("{there}{port}"),
            None if *word == original => folder.clone(),
            None => word.replace(&Network::namespace(server), &Network::namespace(SPARE)),
        });
        let argv: Vec<String> = argv.collect();
        let log = File::options().create(true).append(true).open(scratch(COPY_LOG))?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        command.spawn().context("starting the copy")
    }

    pub fn restart(&mut self, nodes: &[String]) -> Result<()> {
        self.note(nodes, Condition::Down, false);
        self.note(nodes, Condition::Stopped, false);
        nodes.iter().try_for_each(|node| self.cluster.restart_child(node))
    }

    pub fn pause(&self, nodes: &[String]) -> Result<()> {
        self.signal(nodes, Signal::STOP)?;
        for node in nodes {
            let changed = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(self.pid(node)?), changed)?;
        }
        self.note(nodes, Condition::Paused, true);
        Ok(())
    }

    pub fn resume(&self, nodes: &[String]) -> Result<()> {
        self.note(nodes, Condition::Paused, false);
        self.signal(nodes, Signal::CONT)
    }

    /// Kills the servers, and drops whatever they wrote without syncing it.
    pub fn cut_power(&mut self, servers: &[String]) -> Result<()> {
        self.signal(servers, Signal::KILL)?;
        servers.iter().try_for_each(|server| self.disks[server].cut_power())?;
        self.kill(servers)?;
        servers.iter().try_for_each(|server| self.disks[server].restore_power())
    }

    /// Replaces the cuts in the network. They leave `cut_off` with no way to a majority.
    pub fn cut(&mut self, links: &[(&[String], &[String])], cut_off: &[String]) -> Result<()> {
        self.cut_off.retain(|node| !cut_off.contains(node));
        self.note(&self.cut_off, Condition::CutOff, false);
        self.network.cut(links)?;
        self.cut_off = cut_off.to_vec();
        self.note(cut_off, Condition::CutOff, true);
        Ok(())
    }

    /// Parts a group that has a minority of the servers, or none, from all other nodes.
    pub fn isolate(&mut self, group: &[String]) -> Result<()> {
        let others = self.network.others(group);
        self.cut(&[(group, &others), (&others, group)], group)
    }

    /// Parts each of the nodes from every other node.
    pub fn isolate_each(&mut self, nodes: &[String]) -> Result<()> {
        let all = self.network.others(&[]);
        let links = [(nodes, &all[..]), (&all[..], nodes)];
        self.cut(if nodes.is_empty() { &[] } else { &links }, nodes)
    }

    pub fn heal(&mut self) -> Result<()> {
        self.cut(&[], &[])
    }

    pub fn note_unexpected_exits(&mut self) {
        for (node, status) in self.cluster.reap() {
            let waiting_for = format!("{}, which ended by itself ({status})", node.name);
            self.journal.log(Entry::Stuck { waiting_for });
        }
    }

    pub fn save_logs(&self, folder: &Path) -> Result<()> {
        for node in self.cluster.nodes() {
            fs::copy(&node.log, folder.join(format!("{}.log", node.name)))?;
            let tasks = node.argv.iter().find_map(|word| word.strip_prefix("--task-dir="));
            for host in tasks.into_iter().flat_map(fs::read_dir).flatten() {
                let log = host?.path().join("private/keeper.log");
                if log.exists() {
                    fs::copy(log, folder.join(format!("{}-keeper.log", node.name)))?;
                }
            }
        }
        if fs::exists(scratch(COPY_LOG))? {
            fs::copy(scratch(COPY_LOG), folder.join(COPY_LOG))?;
        }
        Ok(())
    }
}

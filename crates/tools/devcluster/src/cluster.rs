//! A running local cluster, and the faults that can be put to it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tailbound_client::{ADDRESS_VARIABLE, CA_VARIABLE, Client, TOKEN_VARIABLE, Target};
use tempfile::TempDir;

use crate::{
    Config, Manifest, Node,
    janitor::{Janitor, Orders},
    layout,
    ports::Ports,
    process, startup,
};

/// Long enough for the janitor of a killed cluster to finish.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

/// A running local cluster. Dropping it removes its processes, tasks and cgroups.
pub struct Cluster {
    dir: PathBuf,
    program: PathBuf,
    manifest: Manifest,
    target: Target,
    client: Client,
    children: BTreeMap<String, Child>,
    janitor: Janitor,
    _ports: Ports,
}

impl Cluster {
    /// Starts the cluster, or the one that its folder holds, and waits until jobs can be placed.
    pub async fn start(mut config: Config) -> Result<Self> {
        config.check()?;
        config.program = config.program.canonicalize().context("finding the program")?;
        let (dir, temporary) = open_dir(config.dir.as_deref())?;
        let lock = lock(&dir).await?;
        let mut ports = Ports::load(dir.join("ports.json"))?;
        let nodes = layout::nodes(&config, &dir, &mut ports)?;
        ports.save()?;

        let temporary = temporary.map(TempDir::keep).is_some();
        let orders = Orders { program: config.program.clone(), dir, nodes, temporary };
        let janitor = Janitor::hire(&orders, lock)?;
        if Manifest::path(&orders.dir).exists() {
            // The last janitor never ran, so nodes and tasks of the last start may be left.
            orders.sweep()?;
        }
        let Orders { program, dir, nodes, .. } = orders;
        let token = startup::found(&dir, &nodes[0], config.servers).await?;
        let manifest = Manifest { token, ca_cert: dir.join(startup::CA_FILE), nodes };
        let target = manifest.target()?;
        let mut cluster = Self {
            dir,
            program,
            manifest,
            client: Client::new(target.clone())?,
            target,
            children: BTreeMap::new(),
            janitor,
            _ports: ports,
        };
        startup::start_nodes(&mut cluster, &config).await?;
        cluster.manifest.write(&cluster.dir)?;
        Ok(cluster)
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A path to `tailbound` for jobs to run. An agent can start its own program under any uid.
    pub fn task_program(&self) -> &Path {
        &self.program
    }

    /// The servers' addresses and an admin token.
    pub fn target(&self) -> &Target {
        &self.target
    }

    /// A client of all the servers.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// A client of one server.
    pub fn client_of(&self, server: &str) -> Client {
        let addresses = self.node(server).api.iter().cloned().collect();
        Client::new(Target { addresses, ..self.target.clone() }).expect("the node is a server")
    }

    /// The leading server's name.
    pub async fn leader(&self) -> Result<String> {
        Ok(self.client.cluster().await?.leader)
    }

    /// The variables that point a client command at this cluster.
    pub fn environment(&self) -> [(&'static str, String); 3] {
        [
            (ADDRESS_VARIABLE, self.target.addresses.join(",")),
            (TOKEN_VARIABLE, self.target.token.expose().to_owned()),
            (CA_VARIABLE, self.manifest.ca_cert.display().to_string()),
        ]
    }

    /// `tailbound`, pointed at this cluster.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.envs(self.environment());
        command
    }

    /// Servers first, then relays, then hosts.
    pub fn nodes(&self) -> &[Node] {
        &self.manifest.nodes
    }

    /// The node called `name`. Panics if there is none, as do the other methods that take a name.
    pub fn node(&self, name: &str) -> &Node {
        &self.manifest.nodes[self.position(name)]
    }

    fn position(&self, name: &str) -> usize {
        let found = self.nodes().iter().position(|node| node.name == name);
        found.unwrap_or_else(|| panic!("the cluster has no node {name}"))
    }

    /// All that a node has logged.
    pub fn log(&self, name: &str) -> String {
        String::from_utf8_lossy(&fs::read(&self.node(name).log).unwrap_or_default()).into_owned()
    }

    /// Sends a signal to a running node.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        ensure!(!process::signal(&[self.node(name)], signal).is_empty(), "{name} is not running");
        Ok(())
    }

    /// Freezes a node with SIGSTOP, and waits until that has taken effect.
    pub fn pause(&self, name: &str) -> Result<()> {
        process::pause(self.node(name))
    }

    /// Wakes a paused node.
    pub fn resume(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::CONT)
    }

    /// Ends a node with SIGKILL if it is running. An agent's tasks go on.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        process::kill(&[self.node(name)])?;
        self.kill_child(name)
    }

    /// The same for a node that nobody else can have started. It skips the search among all processes,
    /// which waits for any that is starved while it maps memory.
    pub fn kill_child(&mut self, name: &str) -> Result<()> {
        if let Some(mut child) = self.children.remove(name) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Kills a node and empties its folder.
    pub fn wipe(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        let folder = &self.node(name).data_dir;
        // The folder itself may be a mount point.
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let removed = tailbound_tree::remove_entry(&path);
            removed.with_context(|| format!("removing {}", path.display()))?;
        }
        Ok(())
    }

    /// The command line that the node's next start uses.
    pub fn argv_mut(&mut self, name: &str) -> &mut [String] {
        let position = self.position(name);
        &mut self.manifest.nodes[position].argv
    }

    /// Starts a node, killing it first if it runs. It does not wait for the node to be ready.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        self.restart_child(name)
    }

    /// The same, with [`Self::kill_child`].
    pub fn restart_child(&mut self, name: &str) -> Result<()> {
        self.kill_child(name)?;
        self.spawn(name)?;
        self.manifest.write(&self.dir)
    }

    pub(crate) fn spawn(&mut self, name: &str) -> Result<()> {
        self.spawn_as(name, &self.node(name).argv.clone())
    }

    pub(crate) fn spawn_as(&mut self, name: &str, argv: &[String]) -> Result<()> {
        let position = self.position(name);
        let node = &mut self.manifest.nodes[position];
        let child = process::command(node, argv)?
            .spawn()
            .with_context(|| format!("starting {}", node.argv[0]))?;
        node.pid = child.id();
        self.children.insert(name.to_owned(), child);
        Ok(())
    }

    /// The nodes that have ended by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(Node, ExitStatus)> {
        let mut ended = Vec::new();
        self.children.retain(|name, child| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        ended.into_iter().map(|(name, status)| (self.node(&name).clone(), status)).collect()
    }

    /// Removes the cluster, as dropping it does, and says whether anything was left.
    pub fn stop(mut self) -> Result<()> {
        self.finish()
    }

    fn finish(&mut self) -> Result<()> {
        // The janitor knows nodes by their first command lines, which may have been changed since.
        let killed = process::kill(&self.nodes().iter().collect::<Vec<_>>());
        self.janitor.finish().and(killed)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.nodes() {
                eprintln!("--- {}\n{}", node.name, process::log_tail(node));
            }
        }
        // The janitor prints its own complaints.
        let _ = self.finish();
        self.reap();
    }
}

fn open_dir(chosen: Option<&Path>) -> Result<(PathBuf, Option<TempDir>)> {
    let Some(dir) = chosen else {
        let folder = TempDir::with_prefix("tailbound-")?;
        return Ok((folder.path().canonicalize()?, Some(folder)));
    };
    fs::create_dir_all(dir).with_context(|| format!("creating {}", dir.display()))?;
    Ok((dir.canonicalize()?, None))
}

async fn lock(dir: &Path) -> Result<File> {
    let path = dir.join("lock");
    let file = File::create(&path).with_context(|| format!("creating {}", path.display()))?;
    let deadline = Instant::now() + LOCK_PATIENCE;
    while file.try_lock().is_err() {
        ensure!(Instant::now() < deadline, "a cluster is already running in {}", dir.display());
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(file)
}

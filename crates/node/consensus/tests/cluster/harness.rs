//! Replicas in one process, with real TLS connections and real folders.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_consensus::{Config, Consensus, Hold, Member, ProposeError, Seeds, StateMachine};
pub use tailbound_patience::eventually_some as eventually;
use tailbound_transport::{Role, testing::TestAuthority};
use tempfile::TempDir;
use tokio::sync::watch;

/// A text that takes longer to apply than a call may take.
pub const SLOW: &str = "slow";

/// Every text written, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    pub texts: imbl::Vector<String>,
    pub epoch: u64,
}

impl StateMachine for Notes {
    type Command = String;
    type Output = usize;

    fn apply(&mut self, _: u64, text: &String) -> usize {
        if text == SLOW {
            std::thread::sleep(Duration::from_millis(1500));
        }
        self.texts.push_back(text.clone());
        self.texts.len()
    }

    fn begin_epoch(&mut self, epoch: u64) {
        self.epoch = epoch;
    }
}

pub type Server = Consensus<Notes>;

/// A free port, on a loopback address of its own so that nothing takes it during a restart.
pub fn free_address() -> SocketAddr {
    let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap()
}

pub struct Cluster {
    pub running: BTreeMap<usize, Server>,
    pub addresses: BTreeMap<usize, SocketAddr>,
    pub authority: TestAuthority,
    pub root: TempDir,
}

impl Cluster {
    pub fn unstarted() -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        Self {
            running: BTreeMap::new(),
            addresses: (0..8).map(|server| (server, free_address())).collect(),
            authority: TestAuthority::default(),
            root: TempDir::new().unwrap(),
        }
    }

    /// Servers 0 to `size - 1`, all voters.
    pub async fn of(size: usize) -> Self {
        let mut cluster = Self::unstarted();
        let first = Server::start(Config { init: true, ..cluster.config(0) }).await.unwrap();
        cluster.running.insert(0, first);
        for server in 1..size {
            cluster.join(server, 0).await;
        }
        cluster.await_voters(0..size).await;
        cluster
    }

    pub fn dir(&self, server: usize) -> PathBuf {
        self.root.path().join(name(server))
    }

    /// With no seeds, so that a restart cannot lean on them.
    pub fn config(&self, server: usize) -> Config {
        let listen = self.addresses[&server];
        Config {
            dir: self.dir(server),
            me: Member {
                name: name(server),
                peer_address: listen.to_string(),
                ..Member::default()
            },
            listen,
            identity: self.authority.identity(Role::Server, &name(server)),
            seeds: self.seeds([]),
            init: false,
        }
    }

    pub async fn start(&mut self, server: usize) {
        self.running.insert(server, Server::start(self.config(server)).await.unwrap());
    }

    pub async fn join(&mut self, server: usize, seed: usize) {
        let config = Config { seeds: self.seeds([seed]), ..self.config(server) };
        self.running.insert(server, Server::start(config).await.unwrap());
    }

    pub fn seeds(&self, servers: impl IntoIterator<Item = usize>) -> watch::Receiver<Seeds> {
        let addresses = servers.into_iter().map(|server| self.addresses[&server].to_string());
        watch::channel(Seeds { addresses: addresses.collect(), unanswered: Vec::new() }).1
    }

    /// Waits until a server finds its log outdated, and restarts it as its program would.
    pub async fn start_again(&mut self, server: usize) {
        self.await_hold(server, Hold::Outdated).await;
        self.crash(server).await;
        self.start(server).await;
    }

    /// Stops a server without handing over its leadership, and waits until its folder is free.
    pub async fn crash(&mut self, server: usize) {
        drop(self.running.remove(&server).unwrap());
        let lock = fs::File::open(self.dir(server).join("lock")).unwrap();
        eventually("the server stops", async || {
            lock.try_lock().ok().and(TcpListener::bind(self.addresses[&server]).ok())
        })
        .await;
    }

    pub fn wipe(&self, server: usize) {
        fs::remove_dir_all(self.dir(server)).unwrap();
    }

    /// Copies a stopped server's data, for `roll_back`.
    pub fn remember(&self, server: usize) {
        copy_files(&self.dir(server).join("state"), &self.dir(server).with_extension("old"));
    }

    pub fn roll_back(&self, server: usize) {
        self.wipe(server);
        copy_files(&self.dir(server).with_extension("old"), &self.dir(server).join("state"));
    }

    pub async fn leader(&self) -> usize {
        eventually("there is a leader", async || {
            let (&index, server) =
                self.running.iter().find(|(_, server)| server.status().is_leader)?;
            server.read().await.ok().map(|_| index)
        })
        .await
    }

    /// The leader, then the others.
    pub async fn by_role<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader().await;
        let mut servers: Vec<_> = self.running.keys().copied().collect();
        servers.sort_by_key(|&server| server != leader);
        servers.try_into().unwrap()
    }

    /// Commits `text` exactly once.
    pub async fn write(&self, text: &str) {
        let text = text.to_owned();
        eventually("the write commits", async || {
            match self.running[&self.leader().await].propose(&text).await {
                Ok(_) => Some(()),
                Err(ProposeError::Refused(_)) => None,
                Err(ProposeError::Unknown) => {
                    self.texts(self.leader().await).await.contains(&text).then_some(())
                }
            }
        })
        .await;
    }

    /// A linearizable read.
    pub async fn texts(&self, server: usize) -> Vec<String> {
        let read = eventually("a read succeeds", async || self.running[&server].read().await.ok());
        read.await.state.texts.into_iter().collect()
    }

    pub async fn assert_everywhere(&self, texts: &[&str]) {
        for &server in self.running.keys() {
            assert_eq!(self.texts(server).await, texts, "on {}", name(server));
        }
    }

    pub async fn await_voters(&self, voters: impl IntoIterator<Item = usize>) {
        let voters: Vec<_> = voters.into_iter().collect();
        let wanted: Vec<_> = voters.iter().map(|&server| (name(server), true)).collect();
        for server in voters.iter().filter_map(|server| self.running.get(server)) {
            eventually("the voters are seated", async || {
                server.read().await.ok()?;
                let seats = server.members().into_iter().map(|seat| (seat.member.name, seat.voter));
                seats.eq(wanted.iter().cloned()).then_some(())
            })
            .await;
        }
    }

    pub async fn await_hold(&self, server: usize, hold: Hold) {
        let held =
            async || (self.running[&server].status().hold.as_ref() == Some(&hold)).then_some(());
        eventually(&format!("{} says: {hold}", name(server)), held).await;
    }
}

pub fn name(server: usize) -> String {
    format!("server-{server}")
}

fn copy_files(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

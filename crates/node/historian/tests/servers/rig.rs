//! Servers with real folders and TLS connections on loopback. The log, fleet time and the hosts are the test's.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs, io,
    net::SocketAddr,
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailbound_feed::{
    Allowance, Bundle, Cell, Contributor, Outbox, Receipt, Up, Window, WindowQuery,
};
use tailbound_historian::{Cluster, Folder, Historian, Intake};
use tailbound_history::{Change, Draft, File, Lane, Life, Manifest, Sealer};
use tailbound_model::{HostName, Incarnation, JobId};
use tailbound_sketch::{Recorder, Series};
use tailbound_transport::{
    Connection, Identity, Listener, Role, clock, connect, testing::TestAuthority,
};
use tempfile::TempDir;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

pub const JOB: JobId = JobId(1);
pub const REQUESTS: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(60);

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.expect(what);
}

fn name(index: usize) -> HostName {
    format!("server-{index}").parse().unwrap()
}

/// A disk that has only the history's files, and the size that [`Rig::give_room`] has noted beside them.
fn gauge(folder: &Path) -> io::Result<(u64, u64)> {
    let size = fs::read_to_string(folder.with_file_name("room"));
    let names = fs::read_dir(folder)?.flatten().map(|it| it.file_name());
    let used = names.filter_map(|name| Some(name.to_str()?.parse::<File>().ok()?.room())).sum();
    Ok((size.map_or(1 << 40, |it| it.parse::<u64>().unwrap()).saturating_sub(used), 0))
}

pub struct World {
    pub manifest: watch::Sender<Arc<Manifest>>,
    leader: Mutex<Option<(HostName, u64)>>,
    pub second: AtomicU64,
    addresses: Mutex<HashMap<HostName, SocketAddr>>,
    servers: usize,
    /// One host, which has run one task since this second.
    host: (HostName, u64),
    pub outbox: Mutex<Outbox>,
    resent: Mutex<Vec<Bundle>>,
    /// While this is `Some`, the log takes no seal by itself, and those that were proposed gather here.
    held: Mutex<Option<Vec<Change>>>,
}

pub struct Seat(Arc<World>, Identity);

impl World {
    fn due(&self) -> Vec<Bundle> {
        let due = self.outbox.lock().poll(clock::now(), &mut Allowance::default());
        due.into_iter().map(|(_, bundle)| bundle).collect()
    }

    fn is_next_seal(&self, change: &Change) -> bool {
        let mut manifest = Manifest::clone(&self.manifest.borrow());
        let before = BTreeSet::from_iter(manifest.files());
        manifest.apply(change).is_ok()
            && manifest.files().any(|file| file.lane == Lane::Seals && !before.contains(&file))
    }

    /// Returns the next seal once it is proposed. Neither it nor a later one is committed until [`World::release`].
    pub async fn hold_seal(&self) -> Change {
        self.held.lock().get_or_insert_default();
        let next = || self.held.lock().iter().flatten().find(|it| self.is_next_seal(it)).cloned();
        eventually("a proposal", async || next().is_some()).await;
        next().unwrap()
    }

    pub fn release(&self) {
        *self.held.lock() = None;
    }

    pub fn commit(&self, change: &Change) {
        self.manifest.send_modify(|manifest| {
            let mut next = Manifest::clone(manifest);
            let _may_be_stale = next.apply(change);
            *manifest = Arc::new(next);
        });
    }
}

impl Cluster for Seat {
    fn manifest(&self) -> watch::Receiver<Arc<Manifest>> {
        self.0.manifest.subscribe()
    }

    async fn propose(&self, term: u64, change: &Change) -> io::Result<()> {
        let leads = self.leader() == Some((self.1.name().clone(), term));
        let mut held = self.0.held.lock();
        if let Some(held) = held.as_mut().filter(|_| self.0.is_next_seal(change)) {
            held.push(change.clone());
            return Err(io::ErrorKind::TimedOut.into());
        }
        leads.then(|| self.0.commit(change)).ok_or(io::ErrorKind::Other.into())
    }

    fn leader(&self) -> Option<(HostName, u64)> {
        self.0.leader.lock().clone()
    }

    async fn catch_up(&self) -> io::Result<()> {
        Ok(())
    }

    fn is_upgraded(&self) -> bool {
        true
    }

    async fn hand_over(&self) {}

    fn until_seal(&self) -> Duration {
        Duration::from_millis(200)
    }

    fn members(&self) -> Vec<HostName> {
        (0..self.0.servers).map(name).collect()
    }

    fn voters(&self) -> Vec<Vec<HostName>> {
        vec![self.members()]
    }

    async fn dial(&self, server: &HostName) -> io::Result<Connection> {
        let address =
            self.0.addresses.lock().get(server).copied().ok_or(io::ErrorKind::NotFound)?;
        connect(address.to_string(), &self.1, &[Role::Server]).await
    }

    fn seal(&self, sealer: &mut Sealer) -> Option<Draft> {
        let lives = [(&self.0.host.0, [Life { job: JOB, seconds: self.0.host.1..u64::MAX }])];
        sealer.handle_cluster_version(tailbound_model::cluster_version::LATEST);
        sealer.seal((clock::now(), self.0.second.load(Relaxed)), lives.into_iter())
    }

    fn started(&self) -> BTreeMap<JobId, Vec<u64>> {
        BTreeMap::new()
    }

    fn send(&self, receipts: Vec<Receipt>) {
        for receipt in receipts.iter().filter(|it| it.host == self.0.host.0) {
            self.0.outbox.lock().handle_receipt(receipt.heard, &receipt.done);
            self.0.resent.lock().extend(self.0.due());
        }
    }
}

pub struct Server {
    pub folder: TempDir,
    intake: Arc<Intake>,
    running: Option<(Arc<Historian<Seat>>, JoinSet<()>)>,
}

pub struct Rig {
    pub world: Arc<World>,
    pub servers: Vec<Server>,
    authority: TestAuthority,
    leading: JoinSet<()>,
}

impl Rig {
    /// None of its servers runs yet.
    pub fn new(servers: usize, second: u64) -> Self {
        let world = World {
            manifest: watch::Sender::default(),
            leader: Mutex::default(),
            second: AtomicU64::new(second),
            addresses: Mutex::default(),
            servers,
            host: ("host".parse().unwrap(), second),
            outbox: Mutex::new(Outbox::new(Incarnation(7), 16 << 20)),
            resent: Mutex::default(),
            held: Mutex::default(),
        };
        let servers = (0..servers).map(|_| Server {
            folder: tempfile::tempdir().unwrap(),
            intake: Arc::default(),
            running: None,
        });
        Self {
            world: Arc::new(world),
            servers: servers.collect(),
            authority: TestAuthority::default(),
            leading: JoinSet::new(),
        }
    }

    pub fn historian(&self, index: usize) -> &Arc<Historian<Seat>> {
        &self.servers[index].running.as_ref().unwrap().0
    }

    pub fn start(&mut self, index: usize) {
        let identity = self.authority.identity(Role::Server, name(index).as_str());
        let mut listener =
            Listener::bind(([127, 0, 0, 1], 0).into(), &identity, &[Role::Server]).unwrap();
        self.world.addresses.lock().insert(name(index), listener.local_addr());
        let (seat, folder) =
            (Seat(self.world.clone(), identity), self.servers[index].folder.path());
        let intake = Arc::<Intake>::default();
        let historian = Historian::new(
            seat,
            name(index),
            (folder, Folder::open(folder).unwrap().measured_by(gauge)),
            intake.clone(),
            1 << 30,
        );
        self.servers[index].intake = intake;
        let (mut tasks, follower, server) = (JoinSet::new(), historian.clone(), historian.clone());
        tasks.spawn(async move { match follower.follow().await {} });
        tasks.spawn(async move {
            let mut peers = JoinSet::new();
            loop {
                let (peer, server) = (listener.accept().await, server.clone());
                peers.spawn(async move { drop(server.serve(peer).await) });
            }
        });
        self.servers[index].running = Some((historian, tasks));
    }

    pub async fn stop(&mut self, index: usize) {
        self.world.addresses.lock().remove(&name(index));
        self.servers[index].running.take().unwrap().1.shutdown().await;
    }

    pub fn give_room(&self, index: usize, bytes: u64) {
        let path = self.servers[index].folder.path().join("room");
        fs::write(path.with_extension("new"), bytes.to_string()).unwrap();
        fs::rename(path.with_extension("new"), path).unwrap();
    }

    pub async fn depose(&mut self) {
        self.leading.shutdown().await;
    }

    pub async fn elect(&mut self, index: usize) {
        self.depose().await;
        let (leader, term) = (
            self.historian(index).clone(),
            self.world.leader.lock().as_ref().map_or(1, |it| it.1 + 1),
        );
        *self.world.leader.lock() = Some((name(index), term));
        self.leading.spawn(async move { match leader.lead(term).await {} });
    }

    pub fn broadcast(&self, bundle: &Bundle) {
        let frame = tailbound_codec::encode(&Up::Bundle(bundle.clone()));
        self.servers.iter().for_each(|server| server.intake.push(frame.clone().into()));
    }

    /// So many seconds pass at once, and the host reports each. Returns them.
    pub fn report(&self, seconds: u64) -> Range<u64> {
        let first = self.world.second.load(Relaxed);
        for second in first..first + seconds {
            self.world.outbox.lock().push(clock::now(), delta(&self.world.host.0, second), None);
            self.world.due().iter().for_each(|bundle| self.broadcast(bundle));
        }
        std::mem::take(&mut *self.world.resent.lock()).iter().for_each(|it| self.broadcast(it));
        self.world.second.store(first + seconds, Relaxed);
        first..first + seconds
    }

    /// Returns once the leader has counted what is in its inbox. It fills most of that, so call it only once.
    pub async fn until_counted(&self, leader: usize) {
        let (intake, no_bundle) = (&self.servers[leader].intake, Bytes::from(vec![0xff; 1 << 20]));
        (0..200).for_each(|_| intake.push(no_bundle.clone()));
        eventually("the count", async || !intake.is_behind()).await;
    }

    pub async fn until_confirmed(&self) {
        eventually("receipts", async || self.world.outbox.lock().unconfirmed().count() == 0).await;
    }

    pub async fn until_whole(&self, index: usize) {
        eventually("the copy", async || self.historian(index).is_whole()).await;
    }

    pub async fn windows(&self, index: usize, query: WindowQuery) -> Vec<Window> {
        let read = self
            .historian(index)
            .read(Instant::now() + PATIENCE, move |it, files| it.windows((&query, 0), files));
        read.await.unwrap()
    }

    /// The host's first and last seconds are never whole, and the last three are not settled.
    pub async fn assert_exact(&self, index: usize, seconds: Range<u64>) {
        let inner = seconds.start + 1..seconds.end - 3;
        eventually("a seal", async || self.world.manifest.borrow().settled_until() >= inner.end)
            .await;
        let windows = self.windows(index, WindowQuery::requests(JOB, inner.clone(), 1)).await;
        let got =
            Vec::from_iter(windows.iter().map(|it| (it.start, it.sketch.count(), it.coverage)));
        assert_eq!(got, Vec::from_iter(inner.map(|second| (second, REQUESTS, 1.0))));
    }
}

pub fn delta(host: &HostName, second: u64) -> Bundle {
    let mut recorder = Recorder::default();
    recorder.record_many(Duration::from_millis(3), false, REQUESTS);
    let cell = Cell {
        series: Series::of_spans(recorder.summary()),
        tasks: 1,
        measured: 1000,
        ..Cell::default()
    };
    let name = Contributor {
        host: host.clone(),
        incarnation: Incarnation(1),
        sequence: 1,
        kept_from: 1,
        made: second + 1,
        closes: Some((second, vec![JOB])),
        bad: Vec::new(),
        vouches: Vec::new(),
        holds: None,
    };
    Bundle { contributors: vec![name], cells: [((second, JOB), cell)].into(), ..Bundle::default() }
}

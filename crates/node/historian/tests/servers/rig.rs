//! Servers with real folders and TLS connections on loopback. The log, fleet time and the hosts are the test's.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    net::SocketAddr,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_feed::{Bundle, Cell, Contributor, Window, WindowQuery};
use tailbound_historian::{Cluster, Historian};
use tailbound_history::{Change, Draft, Life, Manifest, Outbox, Receipt, Sealer};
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

pub struct World {
    pub manifest: watch::Sender<Arc<Manifest>>,
    term: AtomicU64,
    pub second: AtomicU64,
    addresses: Mutex<HashMap<HostName, SocketAddr>>,
    servers: usize,
    /// One host, which has run one task since this second.
    host: (HostName, u64),
    pub outbox: Mutex<Outbox>,
    resent: Mutex<Vec<Bundle>>,
}

pub struct Seat(Arc<World>, Identity);

impl World {
    fn commit(&self, change: &Change) {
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
        let leads = term == self.0.term.load(Relaxed);
        leads.then(|| self.0.commit(change)).ok_or(io::ErrorKind::Other.into())
    }

    async fn fence(&self) -> io::Result<()> {
        self.0.commit(&Change::fence());
        Ok(())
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
        sealer.seal((clock::now(), self.0.second.load(Relaxed)), lives.into_iter())
    }

    fn started(&self) -> BTreeMap<JobId, Vec<u64>> {
        BTreeMap::new()
    }

    fn send(&self, receipts: Vec<Receipt>) {
        for receipt in receipts.iter().filter(|it| it.host == self.0.host.0) {
            let lost = self.0.outbox.lock().handle_receipt(receipt);
            self.0.resent.lock().extend(lost.into_iter().map(|(_, bundle)| bundle));
        }
    }
}

pub struct Server {
    pub folder: TempDir,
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
            term: AtomicU64::new(0),
            second: AtomicU64::new(second),
            addresses: Mutex::default(),
            servers,
            host: ("host".parse().unwrap(), second),
            outbox: Mutex::new(Outbox::new(Incarnation(7), 16 << 20)),
            resent: Mutex::default(),
        };
        let servers =
            (0..servers).map(|_| Server { folder: tempfile::tempdir().unwrap(), running: None });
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
        let historian = Historian::open(seat, name(index), folder, u64::MAX).unwrap();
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

    pub async fn depose(&mut self) {
        self.leading.shutdown().await;
    }

    pub async fn elect(&mut self, index: usize) {
        self.depose().await;
        let (leader, term) =
            (self.historian(index).clone(), self.world.term.fetch_add(1, Relaxed) + 1);
        self.leading.spawn(async move { match leader.lead(term).await {} });
    }

    pub fn broadcast(&self, bundle: &Bundle) {
        let running = self.servers.iter().flat_map(|server| &server.running);
        running.for_each(|(it, _)| it.handle_bundle(tailbound_codec::encode(bundle).into()));
    }

    /// So many seconds pass at once, and the host reports each. Returns them.
    pub fn report(&self, seconds: u64) -> Range<u64> {
        let first = self.world.second.load(Relaxed);
        for second in first..first + seconds {
            let bundle =
                self.world.outbox.lock().push(clock::now(), delta(&self.world.host.0, second));
            self.broadcast(&bundle);
        }
        std::mem::take(&mut *self.world.resent.lock()).iter().for_each(|it| self.broadcast(it));
        self.world.second.store(first + seconds, Relaxed);
        first..first + seconds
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
            .read(Instant::now() + PATIENCE, move |it, files| it.windows(&query, files));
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
    };
    Bundle { contributors: vec![name], cells: [((second, JOB), cell)].into(), ..Bundle::default() }
}

//! The relay daemon. It keeps only its certificate, what was revoked and how far the log went, so any relay can replace any other.
//!
//! Tasks: one for each link from below, one for each parent (`upstream`), and a timer each for
//! pulses, merged bundles and probes (`overload`).

mod command;
mod inside;
mod metrics;
mod overload;
mod upstream;

use std::{
    collections::HashMap,
    future::Future,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
pub use command::Args;
pub(crate) use command::run;
pub use inside::Inside;
use parking_lot::{Mutex, RwLock};
use tailbound_directory::Directory;
use tailbound_feed::{
    BEACON_INTERVAL, Backlog, Channel, Child, Down, Envelope, FromHost, LIMIT_INTERVAL, LinkId,
    MERGE_INTERVAL, Merger, Opening, PROBE_INTERVAL, Pace, Router, Up,
};
use tailbound_transport::{
    Connection, Identity, Labels, Listener, Receiver, Role, Sender, clock, decode_frame, vital,
};
use tokio::{runtime::Handle, task::JoinSet};

use self::{
    metrics::Metrics,
    upstream::{Upstream, Way},
};
use crate::link::{Broken, Outlet, SHARED_LINGER, every};

/// Messages that may wait for a host, which gets a few dozen a second.
const HOST_QUEUE: usize = 256;
/// Messages that may wait for a lower relay: a few for each host of the largest cell.
const RELAY_QUEUE: usize = 100_000;
/// How often a top relay tells each replica of the others.
const PEER_BEACON_INTERVAL: Duration = Duration::from_millis(250);

/// Where a relay sends what it gathers.
#[derive(Clone, Debug)]
pub enum Above {
    /// To every server. These addresses are the first tried; the servers then name each other.
    Servers(Vec<String>),
    /// To one of these relays.
    Relays(Vec<String>),
}

enum FromChild {
    Unopened(tailbound_model::HostName, Envelope),
    Decoded(Up),
}

impl FromChild {
    fn read(frame: &[u8]) -> tailbound_codec::Result<Self> {
        match Envelope::unopened(frame) {
            Some((host, envelope)) => Ok(Self::Unopened(host, envelope)),
            None => decode_frame(frame).map(Self::Decoded),
        }
    }
}

enum ForChild {
    /// Encoded once for many children.
    Shared(Bytes),
    Own(Down),
}

impl From<Down> for ForChild {
    fn from(down: Down) -> Self {
        Self::Own(down)
    }
}

impl ForChild {
    fn queue(sender: &mut Sender, message: Self) -> io::Result<()> {
        match message {
            Self::Shared(frame) => sender.queue_encoded(&frame),
            Self::Own(down) => sender.queue(&down),
        }
    }
}

#[derive(Default)]
struct Below {
    router: Router,
    directory: Directory<LinkId>,
    outlets: HashMap<LinkId, Arc<Outlet<ForChild>>>,
}

impl Below {
    fn send_listings(&mut self) {
        let Self { directory, outlets, .. } = self;
        directory.poll_updates(|id, update| {
            outlets.get(&id).is_some_and(|outlet| outlet.push(Down::Listing(update).into(), 1))
        });
    }
}

/// A relay's state, which [`Relay::serve`] sets in motion.
pub struct Relay {
    identity: Identity,
    max_hosts: usize,
    /// Set if it is below other relays.
    lower_id: OnceLock<LinkId>,
    below: Mutex<Below>,
    merger: Mutex<Merger>,
    backlog: Mutex<Backlog>,
    /// The sketch deltas that have come since the limits were last set.
    deltas: AtomicUsize,
    upstreams: RwLock<Vec<Arc<Upstream>>>,
    metrics: Metrics,
}

impl Relay {
    /// The roles that its listener must accept.
    pub const CALLERS: &[Role] = &[Role::Agent, Role::Gateway, Role::Relay];

    /// A relay with no connections yet. A host beyond `max_hosts` is turned away, and tries its other relays.
    pub fn new(identity: Identity, max_hosts: usize) -> Arc<Self> {
        Arc::new(Self {
            identity,
            max_hosts,
            lower_id: OnceLock::new(),
            below: Mutex::default(),
            merger: Mutex::default(),
            backlog: Mutex::default(),
            deltas: AtomicUsize::new(0),
            upstreams: RwLock::default(),
            metrics: Metrics::default(),
        })
    }

    /// Relays between `listener` and `above`. Dropping the future closes every connection.
    pub async fn serve(self: Arc<Self>, listener: Listener, above: Above) {
        self.serve_apart(listener, above, &Handle::current()).await;
    }

    /// Runs the timers and the links to parents on the `shared` runtime, where they never wait behind
    /// thousands of hosts. A swamped relay would otherwise take its parents for silent, and pass nothing on.
    async fn serve_apart(self: Arc<Self>, mut listener: Listener, above: Above, shared: &Handle) {
        let mut tasks = self.start_shared(above, shared);
        let (mut timer, mut busy) = (every(LIMIT_INTERVAL), overload::BusyTime::read());
        for id in (0..).map(LinkId) {
            let connection = loop {
                tokio::select! {
                    biased;
                    _ = timer.tick() => self.set_limits(&mut busy, &mut listener),
                    connection = listener.accept() => break connection,
                }
            };
            tasks.spawn(self.clone().serve_child(id, connection));
            while tasks.try_join_next().is_some() {}
        }
    }

    fn start_shared(self: &Arc<Self>, above: Above, runtime: &Handle) -> JoinSet<()> {
        let _inside = runtime.enter();
        let mut tasks = JoinSet::new();
        if matches!(above, Above::Servers(_)) {
            tasks.spawn(vital::task(self.clone().repeat(PEER_BEACON_INTERVAL, |relay| {
                let mut beacons = relay.below.lock().router.beacons(clock::now());
                let wall = clock::wall();
                beacons.iter_mut().for_each(|beacon| beacon.timing.relay_wall = wall);
                relay.send_up(Up::Beacons(beacons));
            })));
        } else {
            let id = *self.lower_id.get_or_init(|| LinkId(rand::random()));
            tasks.spawn(
                self.clone()
                    .repeat(PEER_BEACON_INTERVAL, move |relay| relay.send_up(Up::Alive(id))),
            );
        }
        tasks.spawn(vital::task(upstream::maintain(self.clone(), above)));
        tasks.spawn(vital::task(self.clone().repeat(BEACON_INTERVAL, Self::send_pulses)));
        tasks.spawn(vital::task(self.clone().repeat(MERGE_INTERVAL, Self::send_merged)));
        tasks.spawn(vital::task(self.clone().repeat(PROBE_INTERVAL, Self::send_probes)));
        tasks
    }

    fn repeat(self: Arc<Self>, period: Duration, step: impl Fn(&Self)) -> impl Future<Output = ()> {
        let mut timer = every(period);
        async move {
            loop {
                timer.tick().await;
                step(&self);
            }
        }
    }

    async fn serve_child(self: Arc<Self>, id: LinkId, connection: Connection) {
        let peer = connection.peer.clone();
        let Err(error) = self.converse(id, connection).await;
        tracing::debug!("{peer} left: {error}");
        let mut below = self.below.lock();
        below.router.handle_closed(id);
        below.directory.handle_wants(id, Default::default());
        below.outlets.remove(&id);
    }

    async fn converse(&self, id: LinkId, connection: Connection) -> Broken {
        let Connection { peer, labels, mut sender, mut receiver, .. } = connection;
        let (child, limit, linger) = match (peer.role, receiver.recv().await?) {
            (Role::Agent | Role::Gateway, Opening::Channel(Channel::Urgent)) => {
                let name = peer.feed_name().ok_or(io::ErrorKind::PermissionDenied)?;
                (Child::Host(name), HOST_QUEUE, Duration::ZERO)
            }
            (Role::Relay, Opening::Channel(Channel::Urgent)) => {
                (Child::Relay, RELAY_QUEUE, SHARED_LINGER)
            }
            (Role::Relay, Opening::Channel(Channel::Bulk)) => loop {
                match receiver.recv().await? {
                    Up::Probe(probe) => sender.send(&Down::Probe(probe)).await?,
                    up => self.handle_up(up),
                }
            },
            (_, opening) => return Err(io::Error::other(format!("it may not open {opening:?}"))),
        };
        let pace = (child != Child::Relay).then(Pace::default);
        let outlet = Arc::new(Outlet::new(limit));
        let revocations = crate::revoked::announce(&self.identity, peer.role, &outlet);
        {
            let mut below = self.below.lock();
            if pace.is_some() && below.outlets.len() >= self.max_hosts {
                if self.metrics.turned_away.inc().is_multiple_of(self.max_hosts as u64) {
                    tracing::warn!(
                        "turning hosts away: {} are attached; add a relay",
                        self.max_hosts
                    );
                }
                return Err(io::Error::other("the relay is full"));
            }
            below.outlets.insert(id, outlet.clone());
            for pulse in below.router.handle_opened(clock::now(), id, child) {
                self.send_down(&below, id, pulse);
            }
        }
        tokio::select! {
            broken = self.receive(id, &mut receiver, pace, &labels) => broken,
            broken = outlet.drain(&mut sender, linger, ForChild::queue) => broken,
            broken = revocations => broken,
        }
    }

    async fn receive(
        &self,
        id: LinkId,
        receiver: &mut Receiver,
        mut pace: Option<Pace>,
        labels: &Labels,
    ) -> Broken {
        loop {
            let (message, now) = (receiver.recv_by(FromChild::read).await?, clock::now());
            let (weight, is_honest) = match message {
                FromChild::Unopened(host, envelope) => {
                    let is_honest = self.below.lock().router.handle_unopened(now, id, host);
                    if is_honest {
                        self.metrics.messages_up.inc();
                        self.forward(Way::URGENT, &envelope);
                    }
                    (envelope.weight(), is_honest)
                }
                FromChild::Decoded(up) => {
                    (up.weight(), self.handle_child(id, up, pace.is_some(), labels))
                }
            };
            if !is_honest {
                self.metrics.impersonations.inc();
                return Err(io::Error::other("it spoke for another host"));
            }
            let wait = pace.as_mut().map_or(Duration::ZERO, |pace| pace.charge(now, weight));
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
        }
    }

    /// Returns false if the child spoke for another host.
    fn handle_child(&self, id: LinkId, mut up: Up, is_host: bool, labels: &Labels) -> bool {
        if let Up::Host(.., FromHost::Hello(hello)) = &mut up
            && !labels.is_empty()
        {
            hello.labels.clone_from(labels);
        }
        if let (Up::Host(.., FromHost::Holding { via, .. }), true) = (&mut up, is_host) {
            *via = self.lower_id.get().copied();
        }
        if !self.below.lock().router.handle_up(clock::now(), id, &up) {
            return false;
        }
        match up {
            Up::Probe(probe) => self.send_down(&self.below.lock(), id, Down::Probe(probe)),
            Up::Wants(wants) => self.below.lock().directory.handle_wants(id, wants),
            Up::MoreWants(wants) => self.below.lock().directory.handle_more_wants(id, wants),
            up => self.handle_up(up),
        }
        true
    }

    fn handle_up(&self, up: Up) {
        if let Up::Bundle(bundle) | Up::Resent(_, bundle) | Up::Again(bundle) | Up::Alone(bundle) =
            &up
        {
            self.deltas.fetch_add(bundle.contributors.len(), Relaxed);
        }
        match up {
            Up::Bundle(bundle) => {
                self.metrics.sketches_in.inc_by(bundle.cells.len() as u64);
                let pressing = self.backlog.lock().push(clock::now(), bundle);
                let full = pressing.and_then(|bundle| self.merger.lock().push(bundle));
                full.into_iter().for_each(|bundle| self.send_up(Up::Bundle(bundle)));
            }
            Up::Again(bundle) => {
                let full = self.backlog.lock().push_again(clock::now(), bundle);
                full.into_iter().for_each(|bundle| self.send_up(Up::Again(bundle)));
            }
            Up::Calls(second, calls) => self.merger.lock().push_calls(second, &calls),
            Up::Summary(signed) => drop(self.identity.learn_summary(signed)),
            Up::Register(signed) => drop(crate::revoked::learn(&self.identity, signed)),
            // It would pass for this relay's own.
            Up::Mark(_) => {}
            other => self.send_up(other),
        }
    }

    fn send_merged(&self) {
        let (load, present) = {
            let router = &self.below.lock().router;
            (router.load(), router.catching_up(clock::now()))
        };
        // Hosts need not wait while it is packed.
        let mut merger = self.merger.lock().poll(load).unwrap_or_default();
        merger.take_calls().for_each(|calls| self.send_up(calls));
        let old = self.backlog.lock().poll(clock::now(), load, present);
        let all = [(tailbound_feed::Way::New, merger)].into_iter().chain(old);
        all.filter_map(|(way, mut it)| Some(way.carry(it.take()?))).for_each(|up| self.send_up(up));
    }

    fn send_up(&self, up: Up) {
        match &up {
            Up::Bundle(bundle) => self.metrics.sketches_out.inc_by(bundle.cells.len() as u64),
            Up::Resent(..) | Up::Again(_) | Up::Alone(_) => self.metrics.resent.inc(),
            _ => self.metrics.messages_up.inc(),
        };
        self.forward(Way::of(&up), &Envelope::new(&up));
    }

    fn forward(&self, way: Way, up: &Envelope) {
        let now = clock::now();
        for upstream in self.upstreams.read().iter() {
            if !upstream.offer(now, way, up) {
                self.metrics.dropped.inc();
            }
        }
    }

    fn handle_down(&self, down: Down) {
        let mut below = self.below.lock();
        if let Down::Listing(update) = &down {
            below.directory.handle_update(update);
            below.send_listings();
        } else if let Some((id, down)) = below.router.handle_down(clock::now(), down) {
            self.send_down(&below, id, down);
        }
    }

    fn send_pulses(&self) {
        let mut below = self.below.lock();
        let mut pulse = None;
        let mut share = |down| match down {
            Down::Pulse(_) => {
                let encode = || Bytes::from(tailbound_codec::encode(&down));
                ForChild::Shared(pulse.get_or_insert_with(encode).clone())
            }
            down => down.into(),
        };
        for (id, frame) in below.router.poll(clock::now()) {
            frame.into_iter().for_each(|down| self.send_down(&below, id, share(down)));
        }
        below.send_listings();
        let more = below.directory.poll_more_wants().map(Up::MoreWants);
        let all = below.directory.poll_wants(clock::now()).map(Up::Wants);
        drop(below);
        all.or(more).into_iter().for_each(|wants| self.send_up(wants));
    }

    fn send_down(&self, below: &Below, id: LinkId, down: impl Into<ForChild>) {
        if below.outlets.get(&id).is_some_and(|outlet| !outlet.push(down.into(), 1)) {
            self.metrics.dropped.inc();
        }
    }
}

//! The relay daemon. It keeps only its certificate and what was revoked, so any relay can replace any other.
//!
//! Tasks: one for each link from below, one for each parent (`upstream`), and a timer each for
//! pulses and for merged bundles.

mod command;
mod metrics;
mod upstream;

use std::{
    collections::HashMap,
    future::Future,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

pub use command::Args;
pub(crate) use command::run;
use parking_lot::{Mutex, RwLock};
use tailbound_feed::{
    BEACON_INTERVAL, Channel, Child, Down, FromHost, LinkId, MERGE_INTERVAL, Merger, Opening, Pace,
    Router, Up,
};
use tailbound_transport::{Connection, Identity, Labels, Listener, Receiver, Role, clock};
use tokio::task::JoinSet;

use self::{metrics::Metrics, upstream::Upstream};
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

#[derive(Default)]
struct Below {
    router: Router,
    outlets: HashMap<LinkId, Arc<Outlet<Down>>>,
}

/// A relay's state, which [`Relay::serve`] sets in motion.
pub struct Relay {
    identity: Identity,
    max_hosts: usize,
    /// Set if it is below other relays.
    lower_id: OnceLock<LinkId>,
    below: Mutex<Below>,
    merger: Mutex<Merger>,
    upstreams: RwLock<Vec<Arc<Upstream>>>,
    metrics: Metrics,
}

impl Relay {
    /// The roles that its listener must accept.
    pub const CALLERS: &[Role] = &[Role::Agent, Role::Relay];

    /// A relay with no connections yet. A host beyond `max_hosts` is turned away, and tries its other relays.
    pub fn new(identity: Identity, max_hosts: usize) -> Arc<Self> {
        Arc::new(Self {
            identity,
            max_hosts,
            lower_id: OnceLock::new(),
            below: Mutex::default(),
            merger: Mutex::default(),
            upstreams: RwLock::default(),
            metrics: Metrics::default(),
        })
    }

    /// Relays between `listener` and `above`. Dropping the future closes every connection.
    pub async fn serve(self: Arc<Self>, mut listener: Listener, above: Above) {
        let mut tasks = JoinSet::new();
        if matches!(above, Above::Servers(_)) {
            tasks.spawn(self.clone().repeat(PEER_BEACON_INTERVAL, |relay| {
                let beacons = relay.below.lock().router.beacons(clock::now());
                relay.send_up(Up::Beacons(beacons));
            }));
        } else {
            let id = *self.lower_id.get_or_init(|| LinkId(rand::random()));
            tasks.spawn(
                self.clone()
                    .repeat(PEER_BEACON_INTERVAL, move |relay| relay.send_up(Up::Alive(id))),
            );
        }
        tasks.spawn(upstream::maintain(self.clone(), above));
        tasks.spawn(self.clone().repeat(BEACON_INTERVAL, Self::send_pulses));
        tasks.spawn(self.clone().repeat(MERGE_INTERVAL, |relay| {
            let merged = relay.merger.lock().take();
            merged.into_iter().for_each(|bundle| relay.send_up(Up::Bundle(bundle)));
        }));
        for id in (0..).map(LinkId) {
            let connection = listener.accept().await;
            tasks.spawn(self.clone().serve_child(id, connection));
            while tasks.try_join_next().is_some() {}
        }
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
        below.outlets.remove(&id);
    }

    async fn converse(&self, id: LinkId, connection: Connection) -> Broken {
        let Connection { peer, labels, mut sender, mut receiver, .. } = connection;
        let (child, limit, linger) = match (peer.role, receiver.recv().await?) {
            (Role::Agent, Opening::Channel(Channel::Urgent)) => {
                (Child::Host(peer.name), HOST_QUEUE, Duration::ZERO)
            }
            (Role::Relay, Opening::Channel(Channel::Urgent)) => {
                (Child::Relay, RELAY_QUEUE, SHARED_LINGER)
            }
            (Role::Relay, Opening::Channel(Channel::Bulk)) => loop {
                self.handle_up(receiver.recv().await?);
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
            if let Some(pulse) = below.router.handle_opened(clock::now(), id, child) {
                self.send_down(&below, id, pulse);
            }
        }
        tokio::select! {
            broken = self.receive(id, &mut receiver, pace, &labels) => broken,
            broken = outlet.drain(&mut sender, linger) => broken,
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
            let (mut up, now) = (receiver.recv().await?, clock::now());
            if let Up::Host(.., FromHost::Hello(hello)) = &mut up
                && !labels.is_empty()
            {
                hello.labels.clone_from(labels);
            }
            if let (Up::Host(.., FromHost::Holding { via, .. }), Some(_)) = (&mut up, &pace) {
                *via = self.lower_id.get().copied();
            }
            if !self.below.lock().router.handle_up(now, id, &up) {
                self.metrics.impersonations.inc();
                return Err(io::Error::other("it spoke for another host"));
            }
            let wait = pace.as_mut().map_or(Duration::ZERO, |pace| pace.charge(now, &up));
            self.handle_up(up);
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
        }
    }

    fn handle_up(&self, up: Up) {
        match up {
            Up::Bundle(bundle) => {
                self.metrics.sketches_in.inc_by(bundle.cells.len() as u64);
                let full = self.merger.lock().push(bundle);
                full.into_iter().for_each(|bundle| self.send_up(Up::Bundle(bundle)));
            }
            Up::Register(signed) => drop(crate::revoked::learn(&self.identity, signed)),
            other => self.send_up(other),
        }
    }

    fn send_up(&self, up: Up) {
        match &up {
            Up::Bundle(bundle) => self.metrics.sketches_out.inc_by(bundle.cells.len() as u64),
            Up::Resent(..) => self.metrics.resent.inc(),
            _ => self.metrics.messages_up.inc(),
        };
        let (up, now) = (Arc::new(up), clock::now());
        for upstream in self.upstreams.read().iter() {
            if !upstream.offer(now, &up) {
                self.metrics.dropped.inc();
            }
        }
    }

    fn handle_down(&self, down: Down) {
        let mut below = self.below.lock();
        if let Some((id, down)) = below.router.handle_down(clock::now(), down) {
            self.send_down(&below, id, down);
        }
    }

    fn send_pulses(&self) {
        let mut below = self.below.lock();
        for (id, frame) in below.router.poll(clock::now()) {
            frame.into_iter().for_each(|down| self.send_down(&below, id, down));
        }
    }

    fn send_down(&self, below: &Below, id: LinkId, down: Down) {
        if below.outlets.get(&id).is_some_and(|outlet| !outlet.push(down, 1)) {
            self.metrics.dropped.inc();
        }
    }
}

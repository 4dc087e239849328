//! A server's end of the feed.
//!
//! Tasks (in `tasks`): one for each channel of each relay, one for beacons, one that orders floors, one for `hearsay`
//! and one for `clocks`. The two channels share no lock. Bundles are left in the latency history's [`Intake`].

mod clocks;
mod hearsay;
mod hosts;
mod logs;
mod tasks;

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tailbound_feed::{
    Breaches, Down, FleetClock, FleetTime, LinkId, Measured, Member, Opening, Receipt, RelayClocks,
    Request, ToHost, Tracker,
};
use tailbound_historian::Intake;
use tailbound_model::{HostName, Incarnation, JobKey, Mono, UnixMillis};
use tailbound_transport::{Connection, Identity, Listener, Role, clock, connect, names, vital};
use tailbound_wire::{Absences, Assignment, CallReport};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

pub use self::logs::AskError;
use crate::{
    link::{Outlet, read_clocks},
    pieces::Outgoing,
    seal::Sealer,
};

/// A few from each host of the largest cell. Hosts repeat what is dropped.
const EVENT_QUEUE: usize = 65_536;
/// About a second of a hundred relays' merged reports.
const CALLS_QUEUE: usize = 1024;
/// A peer that is turned away dials again.
const PEERS_QUEUE: usize = 64;
/// It leaves a client the time to ask another server.
const PEERS_AWAITED: Duration = Duration::from_secs(3);
/// Digests need the same lock.
const RECEIPTS_PER_HOLD: usize = 512;
/// Relays attach to a server that has started within this time.
const CLOCKS_AWAITED: Duration = Duration::from_secs(4);

/// What hosts tell the server.
#[derive(Debug)]
pub struct HubEvents {
    /// Hellos and reports, while this replica leads.
    pub requests: mpsc::Receiver<Request>,
    /// Digests, on every replica.
    pub digests: mpsc::Receiver<Measured>,
    /// Routers' reports, on every replica, each with about when it was made.
    pub calls: mpsc::Receiver<(CallReport, Mono)>,
    /// Other servers that have dialled for files of the latency history.
    pub peers: mpsc::Receiver<Connection>,
}

/// Figures about a [`Hub`], for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HubStats {
    /// Relays attached.
    pub relays: usize,
    /// Messages that found a queue full.
    pub dropped_messages: u64,
}

/// A server's end of the feed. It stops when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Hub {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Debug)]
struct Urgent {
    tracker: Tracker,
    relays: HashMap<LinkId, Arc<Outlet<Down>>>,
    members: Vec<Member>,
    shield: Option<tailbound_wire::Shield>,
}

#[derive(Debug)]
struct Shared {
    identity: Identity,
    sealer: Sealer,
    replica: Incarnation,
    urgent: Mutex<Urgent>,
    breaches: Mutex<Breaches>,
    intake: Arc<Intake>,
    started: Mono,
    /// Whether it began with a record of the time, which its own clock alone should not move.
    resumed: bool,
    clock: Mutex<FleetClock>,
    /// They count only while this is the cluster's only server.
    relay_clocks: Mutex<RelayClocks>,
    first_relay: std::sync::OnceLock<Mono>,
    is_only_server: AtomicBool,
    /// The latest start of each server that relays have told of.
    starts: Mutex<HashMap<HostName, Incarnation>>,
    peers: mpsc::Sender<Connection>,
    log_queries: Mutex<logs::Queries>,
    transfers: Mutex<Outgoing>,
    listings: crate::listings::Publisher,
    requests: mpsc::Sender<Request>,
    digests: mpsc::Sender<Measured>,
    calls: mpsc::Sender<(CallReport, Mono)>,
    dropped: AtomicU64,
}

impl Hub {
    /// The roles that its listener must accept: relays, and peers that want its history.
    pub const CALLERS: &[Role] = &[Role::Relay, Role::Server];

    /// Starts serving relays on `listener`. The disk has `recorded` a time, unless the server is new. Needs a runtime.
    pub fn start(
        identity: Identity,
        listener: Listener,
        intake: Arc<Intake>,
        recorded: Option<UnixMillis>,
    ) -> (Self, HubEvents) {
        let (replica, (now, own)) = (Incarnation(rand::random()), read_clocks());
        let (requests, digests) = (mpsc::channel(EVENT_QUEUE), mpsc::channel(EVENT_QUEUE));
        let (calls, peers) = (mpsc::channel(CALLS_QUEUE), mpsc::channel(PEERS_QUEUE));
        let shared = Arc::new(Shared {
            sealer: Sealer::new(identity.clone()),
            identity,
            replica,
            urgent: Mutex::new(Urgent {
                tracker: Tracker::new(replica),
                relays: HashMap::new(),
                members: Vec::new(),
                shield: None,
            }),
            resumed: recorded.is_some(),
            breaches: Mutex::default(),
            intake,
            started: now,
            clock: Mutex::new(FleetClock::new(own)),
            relay_clocks: Mutex::new(RelayClocks::new(
                recorded.map_or(own, |wall| FleetTime::at(now, wall)),
            )),
            first_relay: Default::default(),
            is_only_server: AtomicBool::new(false),
            starts: Mutex::default(),
            peers: peers.0,
            log_queries: Mutex::default(),
            transfers: Mutex::default(),
            listings: Default::default(),
            requests: requests.0,
            digests: digests.0,
            calls: calls.0,
            dropped: AtomicU64::new(0),
        });
        let task = AbortOnDropHandle::new(tokio::spawn(vital::task(shared.clone().run(listener))));
        let events =
            HubEvents { requests: requests.1, digests: digests.1, calls: calls.1, peers: peers.1 };
        (Self { shared, _task: Arc::new(task) }, events)
    }

    /// What relays and hosts have seen of the log.
    pub fn witnesses(&self) -> &crate::Witnesses {
        &self.shared.sealer.witnesses
    }

    /// After becoming the leader, [`Hub::publish`] every host's assignment.
    pub fn set_leading(&self, leading: bool) {
        self.shared.at_tracker(|tracker| tracker.set_leading(clock::now(), leading));
    }

    /// Sets what all hosts should pace their batch writers for. Only a leader's counts.
    pub fn set_shield(&self, shield: Option<tailbound_wire::Shield>) {
        self.shared.urgent.lock().shield = shield;
    }

    /// Tells relays which servers to attach to, and this replica where its peers are.
    pub fn set_members(&self, members: Vec<Member>) {
        members.iter().for_each(|member| names::foresee(&member.address));
        self.shared.is_only_server.store(members.len() == 1, Relaxed);
        self.shared.urgent.lock().members = members;
    }

    /// Sets what a host should hold, and sees to it that the host learns it. Only a leader's count.
    pub fn publish(&self, host: &HostName, assignment: Assignment) {
        self.shared.at_tracker(|tracker| tracker.publish(clock::now(), host, assignment));
    }

    /// Changes what was published for a host, and returns whether that was the amendment's base.
    pub fn amend(&self, host: &HostName, amendment: tailbound_wire::Amendment) -> bool {
        self.shared.at_tracker(|tracker| tracker.amend(clock::now(), host, amendment))
    }

    /// The jobs that some host calls, and whether anything has been published of each.
    pub fn wanted_jobs(&self) -> Vec<(JobKey, bool)> {
        self.shared.listings.wanted()
    }

    /// Waits until a relay has said which jobs it wants.
    pub async fn wants_changed(&self) {
        self.shared.listings.asked.notified().await;
    }

    /// Sets a job's endpoints. Only a leader may call it.
    pub fn publish_callee(
        &self,
        job: &JobKey,
        stamp: crate::Stamp,
        callee: tailbound_wire::Callee,
    ) -> anyhow::Result<()> {
        self.shared.listings.publish(&self.shared.identity, (job, stamp, callee))
    }

    /// Sends the relays what they want and lack of those.
    pub fn send_callees(&self) {
        self.shared.listings.send(|id, update| {
            let (urgent, weight) = (self.shared.urgent.lock(), 1 + update.size() / 8);
            urgent.relays.get(&id).is_some_and(|relay| relay.push(Down::Listing(update), weight))
        })
    }

    /// Drops a host that the ledger has forgotten. Call it on every replica.
    pub fn forget(&self, host: &HostName) {
        self.shared.at_tracker(|tracker| tracker.forget(host));

        self.shared.sealer.forget(host);
    }

    /// Has a host of the ledger's count as absent even if this replica never hears it.
    pub fn listen_for(&self, host: &HostName) {
        self.shared.urgent.lock().tracker.hearing.expect(clock::now(), host);
    }

    /// Has the peers asked about a host that the ledger calls lost.
    pub fn ask_after(&self, host: &HostName) {
        self.shared.urgent.lock().tracker.hearing.expect_lost(clock::now(), host);
    }

    /// Whether this replica leads and hears no host, though another server hears some.
    pub fn leads_deaf(&self) -> bool {
        let tracker = &self.shared.urgent.lock().tracker;
        tracker.is_leading() && tracker.hearing.is_deaf(clock::now())
    }

    /// Returns once this replica's verdicts on hosts rest on news: most replicas have said whom they hear,
    /// or it has itself listened for as long as a working host can be silent.
    pub async fn consult_peers(&self) {
        self.shared.consult_peers().await;
    }

    /// The hosts that this replica does not hear. It looks at every host.
    pub fn absences(&self) -> Absences {
        self.shared.urgent.lock().tracker.hearing.poll(clock::now())
    }

    /// The hosts whose next message is late, whether or not they count as absent yet.
    pub fn late(&self) -> Vec<HostName> {
        self.shared.urgent.lock().tracker.hearing.late(clock::now())
    }

    /// See [`Tracker::heard_start`].
    pub fn heard_start(&self, host: &HostName) -> Option<Incarnation> {
        self.shared.urgent.lock().tracker.heard_start(clock::now(), host)
    }

    /// Tells a host that its report is committed. Confirm a repeated report again.
    pub fn confirm(&self, host: &HostName, incarnation: Incarnation, sequence: u64) {
        self.shared.at_tracker(|tracker| {
            tracker.send(host, Some(incarnation), ToHost::Confirmed(sequence))
        });
    }

    /// Tells a host why its Hello was refused.
    pub fn refuse(&self, host: &HostName, incarnation: Incarnation, reason: String) {
        self.shared
            .at_tracker(|tracker| tracker.send(host, Some(incarnation), ToHost::Refused(reason)));
    }

    /// Sends each to its host.
    pub fn send_receipts(&self, receipts: Vec<Receipt>) {
        let mut servers = vec![self.shared.replica];
        let peers = self.shared.peers();
        servers.extend(
            peers.iter().filter_map(|peer| self.shared.starts.lock().get(&peer.name).copied()),
        );
        let mut receipts = receipts.into_iter().peekable();
        while receipts.peek().is_some() {
            self.shared.at_tracker(|tracker| {
                for receipt in receipts.by_ref().take(RECEIPTS_PER_HOLD) {
                    let (host, start) = (receipt.host.clone(), receipt.heard.0);
                    for message in receipt.into_messages(&servers) {
                        tracker.send(&host, Some(start), message);
                    }
                }
            });
        }
    }

    /// A connection that comes out of that server's [`HubEvents::peers`].
    pub async fn dial_for_files(&self, server: &HostName) -> io::Result<Connection> {
        let peer = self.shared.peers().into_iter().find(|peer| peer.name == *server);
        let address = peer.ok_or_else(|| io::Error::other("it is not a member"))?.address;
        let mut connection = connect(address, &self.shared.identity, &[Role::Server]).await?;
        connection.send(&Opening::Files).await?;
        Ok(connection)
    }

    /// The first answer of any peer to a `question` that only servers of release 0.5 take.
    pub async fn ask_peers<T: DeserializeOwned>(&self, question: Opening) -> Option<T> {
        let ask = async |peer: Member| {
            let mut connection =
                connect(peer.address, &self.shared.identity, &[Role::Server]).await?;
            connection.send(&question).await?;
            connection.recv().await
        };
        let mut answers = FuturesUnordered::from_iter(self.shared.peers().into_iter().map(ask));
        let first = async {
            loop {
                if let Ok(answer) = answers.next().await? {
                    break Some(answer);
                }
            }
        };
        tokio::time::timeout(PEERS_AWAITED, first).await.ok()?
    }

    /// Fleet time, by which windows are labelled.
    pub fn now(&self) -> UnixMillis {
        self.shared.clock.lock().time().millis(clock::now())
    }

    /// How many relays are attached.
    pub fn relays(&self) -> usize {
        self.shared.urgent.lock().relays.len()
    }

    /// For metrics.
    pub fn stats(&self) -> HubStats {
        HubStats { relays: self.relays(), dropped_messages: self.shared.dropped.load(Relaxed) }
    }
}

impl Shared {
    /// Does something at the tracker, and sends whatever comes of it.
    fn at_tracker<T>(&self, action: impl FnOnce(&mut Tracker) -> T) -> T {
        let mut urgent = self.urgent.lock();
        let result = action(&mut urgent.tracker);
        for (id, down) in urgent.tracker.poll() {
            if let Some(relay) = urgent.relays.get(&id) {
                self.count_drop(relay.push(down, 1));
            }
        }
        result
    }

    fn peers(&self) -> Vec<Member> {
        let members = self.urgent.lock().members.clone();
        members.into_iter().filter(|member| member.name != *self.identity.name()).collect()
    }

    fn count_drop(&self, queued: bool) {
        if !queued {
            self.dropped.fetch_add(1, Relaxed);
        }
    }

    fn second(&self) -> u64 {
        self.clock.lock().time().second(clock::now())
    }
}

//! A server's end of the feed.
//!
//! Tasks (in `tasks`): one for each channel of each relay, one for beacons, one that settles windows and
//! orders floors, one that copies a peer's history (`refill`), one for its `arrival`, one for `hearsay`, and three for the `disk`. The two channels share no lock.

mod arrival;
mod disk;
mod hearsay;
mod logs;
mod peers;
mod refill;
mod tasks;

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_archive::Archive;
use tailbound_feed::{
    Account, Beacon, Cell, Down, Excerpt, FleetClock, History, HistoryCounts, LinkId, Measured,
    Member, Named, Progress, Reading, Request, Service, Spell, ToHost, Tracker, Window,
    WindowQuery,
};
use tailbound_model::{HostName, Incarnation, JobId, JobName, Mono, UnixMillis};
use tailbound_transport::{Identity, Listener, Role, clock};
use tailbound_wire::{Absences, Assignment};
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

pub use self::logs::LogError;
use crate::{
    link::{Outlet, read_clocks},
    pieces::Outgoing,
};

/// A few from each host of the largest cell. Hosts repeat what is dropped.
const EVENT_QUEUE: usize = 65_536;
/// Relays attach to a server that has started within this time.
const CLOCKS_AWAITED: Duration = Duration::from_secs(4);

/// The most that a stalled disk adds to a query.
const DISK_AWAITED: Duration = Duration::from_secs(1);

/// What hosts tell the server.
#[derive(Debug)]
pub struct HubEvents {
    /// Hellos and reports, while this replica leads.
    pub requests: mpsc::Receiver<Request>,
    /// Digests, on every replica.
    pub digests: mpsc::Receiver<Measured>,
}

/// Figures about a [`Hub`], for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HubStats {
    /// Relays attached.
    pub relays: usize,
    /// Messages that found a queue full.
    pub dropped_messages: u64,
    /// Deltas counted and missed.
    pub progress: Progress,
    /// The size of the history, and what it has turned away.
    pub history: HistoryCounts,
    /// The size of the history on disk.
    pub stored_bytes: u64,
    /// Whether the last attempt to write it failed.
    pub unwritten: bool,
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
    /// A copy of the history's, so that beacons need not wait for its lock.
    progress: Progress,
}

#[derive(Debug)]
struct Shared {
    identity: Identity,
    replica: Incarnation,
    urgent: Mutex<Urgent>,
    history: Mutex<History>,
    archive: Archive,
    /// Held from the taking of a checkpoint until it is written, so that they reach the disk in order.
    writer: Mutex<()>,
    write_now: Notify,
    rounds: watch::Sender<disk::Rounds>,
    unwritten: AtomicBool,
    /// Whether the disk has a history that could not be read yet, and so must not be written over.
    unread: AtomicBool,
    /// Whether the disk has come to hold what the peers had when this replica started.
    arrived: AtomicBool,
    started: Mono,
    /// Whether it began with a history, which its own clock alone should not move.
    resumed: bool,
    /// Whether the archive has everything that any peer's had, when they were last compared.
    compared: AtomicBool,
    compare_now: Notify,
    /// When a peer last had more of a window that was short here.
    found_behind: Mutex<Option<Mono>>,
    /// Whether it has had the time to copy a peer's history since it started.
    caught_up: watch::Sender<bool>,
    clock: Mutex<FleetClock>,
    /// The latest from any relay, on their way from the urgent channel to the history.
    peer_beacons: Mutex<Vec<Beacon>>,
    log_queries: Mutex<logs::Queries>,
    transfers: Mutex<Outgoing>,
    requests: mpsc::Sender<Request>,
    digests: mpsc::Sender<Measured>,
    dropped: AtomicU64,
}

impl Hub {
    /// The roles that its listener must accept: relays, and peers that want its history.
    pub const CALLERS: &[Role] = &[Role::Relay, Role::Server];

    /// Starts serving relays on `listener`, with the history that `archive` holds. Needs a runtime.
    pub fn start(identity: Identity, listener: Listener, archive: Archive) -> (Self, HubEvents) {
        let loaded = disk::load(&archive);
        let unread = loaded.is_err();
        let kept = loaded.unwrap_or_else(|error| {
            tracing::warn!("cannot read the latency history, and will keep trying: {error}");
            None
        });
        let (replica, (now, own)) = (Incarnation(rand::random()), read_clocks());
        let (requests, digests) = (mpsc::channel(EVENT_QUEUE), mpsc::channel(EVENT_QUEUE));
        let shared = Arc::new(Shared {
            identity,
            replica,
            urgent: Mutex::new(Urgent {
                tracker: Tracker::new(replica),
                relays: HashMap::new(),
                members: Vec::new(),
                progress: Progress::default(),
            }),
            resumed: kept.is_some(),
            history: Mutex::new(History::resume(replica, own.second(now), kept)),
            archive,
            writer: Mutex::default(),
            write_now: Notify::new(),
            rounds: watch::Sender::default(),
            unwritten: AtomicBool::new(unread),
            unread: AtomicBool::new(unread),
            arrived: AtomicBool::new(false),
            started: now,
            compared: AtomicBool::new(false),
            compare_now: Notify::new(),
            found_behind: Mutex::default(),
            caught_up: watch::Sender::new(false),
            clock: Mutex::new(FleetClock::new(own)),
            peer_beacons: Mutex::default(),
            log_queries: Mutex::default(),
            transfers: Mutex::default(),
            requests: requests.0,
            digests: digests.0,
            dropped: AtomicU64::new(0),
        });
        let task = AbortOnDropHandle::new(tokio::spawn(shared.clone().run(listener)));
        let events = HubEvents { requests: requests.1, digests: digests.1 };
        (Self { shared, _task: Arc::new(task) }, events)
    }

    /// After becoming the leader, [`Hub::publish`] every host's assignment.
    pub fn set_leading(&self, leading: bool) {
        self.shared.at_tracker(|tracker| tracker.set_leading(clock::now(), leading));
        self.shared.arrive_if_alone();
    }

    /// Tells relays which servers to attach to, and this replica where its peers are.
    pub fn set_members(&self, members: Vec<Member>) {
        self.shared.urgent.lock().members = members;
        self.shared.arrive_if_alone();
    }

    /// Sets what a host should hold, and sees to it that the host learns it. Only a leader's count.
    pub fn publish(&self, host: &HostName, assignment: Assignment) {
        self.shared.at_tracker(|tracker| tracker.publish(clock::now(), host, assignment));
    }

    /// Drops a host that the ledger has forgotten. Call it on every replica.
    pub fn forget(&self, host: &HostName) {
        self.shared.at_tracker(|tracker| tracker.forget(host));
        self.shared.history.lock().forget(host);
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

    /// Asks the other replicas now about the hosts that this one does not hear. It takes at most 0.4 s.
    pub async fn ask_peers(&self) {
        self.shared.ask_peers_once().await;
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

    /// Returns once a server that has just started holds all the history that its peers can give it.
    pub async fn caught_up(&self) {
        drop(self.shared.caught_up.subscribe().wait_for(|caught_up| *caught_up).await);
        while self.shared.history.lock().is_replaying() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Whether other servers may have history that this one's disk lacks, since it started not long ago.
    pub fn is_copying_history(&self) -> bool {
        !self.shared.arrived.load(Relaxed) && !self.shared.peers().is_empty()
    }

    /// Returns once [`Hub::is_copying_history`] is false.
    pub async fn history_copied(&self) {
        while self.is_copying_history() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// A job's windows of `step` seconds, from fleet second `from` up to but not including `to`.
    /// Windows in which the job had no tasks are left out. Where this server lacks some hosts' spans,
    /// it gives the fullest window that any peer in reach has.
    pub async fn latency(&self, query: WindowQuery) -> Vec<Window> {
        let seconds = query.from..query.to;
        let windows = self.shared.fullest_windows(query).await;
        self.secure(seconds).await;
        windows
    }

    /// Puts on the disk what has been read of `seconds`. Call it before showing an account.
    pub async fn secure(&self, seconds: Range<u64>) {
        self.shared.secure(seconds, DISK_AWAITED).await;
    }

    /// Every promise, or `only` one, and all batch work over `seconds`, as this server has them. It waits for the disk.
    pub fn account(
        &self,
        seconds: Range<u64>,
        only: Option<&JobName>,
        started: &BTreeMap<JobId, Vec<u64>>,
    ) -> Account {
        self.shared.read(seconds.clone(), None).account(
            seconds,
            only,
            started,
            &self.shared.archive.view(),
        )
    }

    /// Each promise's spells of bad seconds from `from` on, which is within the last hour.
    pub fn spells(&self, from: u64) -> Vec<(Named, Vec<Spell>)> {
        self.shared.read(from..u64::MAX, None).spells()
    }

    /// Writes what the disk lacks of the history. Call it before the server stops.
    pub async fn flush(&self) {
        self.shared.write(true).await;
    }

    /// See [`History::handle_ledger`] and [`History::handle_services`].
    pub fn expect<'a>(
        &self,
        hosts: impl Iterator<Item = (&'a HostName, impl Iterator<Item = JobId>)>,
        services: impl Iterator<Item = Service<'a>>,
    ) {
        let Some(second) = self.shared.trusted_second() else { return };
        let services = Vec::from_iter(services);
        let mut history = self.shared.history.lock();
        history.handle_ledger(second, hosts);
        history.handle_services(second, services.into_iter());
    }

    /// Every job's requests from fleet second `from` up to `to`, which are among the newest.
    pub fn excerpt(&self, from: u64, to: u64) -> Excerpt {
        self.shared.history.lock().excerpt(from..to)
    }

    /// Each job's requests since this server started, up to a few seconds ago.
    pub fn totals(&self) -> Vec<(JobId, Cell)> {
        self.shared.history.lock().totals()
    }

    /// Fleet time, by which windows are labelled.
    pub fn now(&self) -> UnixMillis {
        self.shared.clock.lock().time().millis(clock::now())
    }

    /// For metrics.
    pub fn stats(&self) -> HubStats {
        let relays = self.shared.urgent.lock().relays.len();
        let history = self.shared.history.lock();
        HubStats {
            relays,
            dropped_messages: self.shared.dropped.load(Relaxed),
            progress: history.progress(),
            history: history.counts(),
            stored_bytes: self.shared.archive.bytes(),
            unwritten: self.shared.unwritten.load(Relaxed),
        }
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

    fn read(&self, seconds: Range<u64>, job: Option<JobId>) -> Reading {
        let second = self.second();
        self.history.lock().read(second, seconds, job)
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

    /// The second by which the history may move on. A server that has just started knows only its own
    /// clock, and waits a little for the others'.
    fn trusted_second(&self) -> Option<u64> {
        let (clock, now) = (self.clock.lock(), clock::now());
        let has_waited = !self.resumed || now.since(self.started) >= CLOCKS_AWAITED;
        Some(clock.agreed().or(has_waited.then(|| clock.time()))?.second(now))
    }

    fn second(&self) -> u64 {
        self.clock.lock().time().second(clock::now())
    }
}

//! A server's end of the feed.
//!
//! Tasks (in `tasks`): one for each channel of each relay, one for beacons, one that settles windows, one that
//! orders floors, one that copies a peer's history (`refill`), one for its `arrival`, one for `hearsay`, one for `clocks`, and three for the `disk`. The two channels share no lock.
//! The history's lock is taken only on threads of their own, so that beacons and floors never wait for it.

mod arrival;
mod clocks;
mod disk;
mod hearsay;
mod hosts;
mod logs;
mod peers;
mod queries;
mod refill;
mod sketches;
mod tasks;

use std::{
    collections::HashMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use tailbound_archive::Archive;
use tailbound_feed::{
    Beacon, Breaches, Cell, Down, Excerpt, FleetClock, FleetTime, History, HistoryCounts, LinkId,
    Measured, Member, Progress, Reading, RelayClocks, Request, Service, ToHost, Tracker,
};
use tailbound_model::{HostName, Incarnation, JobId, JobKey, Mono, UnixMillis};
use tailbound_transport::{Identity, Listener, Role, clock, names, vital};
use tailbound_wire::{Absences, Assignment, CallReport};
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

pub use self::{logs::AskError, queries::Provisional};
use crate::{
    link::{Outlet, read_clocks},
    pieces::Outgoing,
    seal::Sealer,
};

/// A few from each host of the largest cell. Hosts repeat what is dropped.
const EVENT_QUEUE: usize = 65_536;
/// About a second of a hundred relays' merged reports.
const CALLS_QUEUE: usize = 1024;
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
    shield: Option<tailbound_wire::Shield>,
}

#[derive(Debug)]
struct Shared {
    identity: Identity,
    sealer: Sealer,
    replica: Incarnation,
    urgent: Mutex<Urgent>,
    breaches: Mutex<Breaches>,
    /// Room for the bundles that have been watched for breaches, and wait for the history.
    waiting_cells: Semaphore,
    history: Mutex<History>,
    archive: Archive,
    /// Held from the taking of a checkpoint until it is written, so that they reach the disk in order.
    writer: Mutex<()>,
    write_now: Notify,
    rounds: watch::Sender<disk::Rounds>,
    unwritten: AtomicBool,
    /// Turns for readers' glances at the history, and for peers' queries.
    glances: Arc<Semaphore>,
    peers_queries: Semaphore,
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
    /// They count only while this is the cluster's only server.
    relay_clocks: Mutex<RelayClocks>,
    is_only_server: AtomicBool,
    /// The latest from any relay, on their way from the urgent channel to the history.
    peer_beacons: Mutex<Vec<Beacon>>,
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
        let calls = mpsc::channel(CALLS_QUEUE);
        let (resumed, history) = (kept.is_some(), History::resume(replica, own.second(now), kept));
        let recorded = FleetTime::at(now, UnixMillis(history.settled().saturating_mul(1000)));
        let shared = Arc::new(Shared {
            sealer: Sealer::new(identity.clone()),
            identity,
            replica,
            urgent: Mutex::new(Urgent {
                tracker: Tracker::new(replica),
                relays: HashMap::new(),
                members: Vec::new(),
                progress: Progress::default(),
                shield: None,
            }),
            resumed,
            breaches: Mutex::default(),
            waiting_cells: Semaphore::new(sketches::WAITING_CELLS),
            history: Mutex::new(history),
            archive,
            writer: Mutex::default(),
            write_now: Notify::new(),
            rounds: watch::Sender::default(),
            unwritten: AtomicBool::new(unread),
            glances: Arc::new(Semaphore::new(queries::GLANCES)),
            peers_queries: Semaphore::new(peers::QUERIES),
            unread: AtomicBool::new(unread),
            arrived: AtomicBool::new(false),
            started: now,
            compared: AtomicBool::new(false),
            compare_now: Notify::new(),
            found_behind: Mutex::default(),
            caught_up: watch::Sender::new(false),
            clock: Mutex::new(FleetClock::new(own)),
            relay_clocks: Mutex::new(RelayClocks::new(if resumed { recorded } else { own })),
            is_only_server: AtomicBool::new(false),
            peer_beacons: Mutex::default(),
            log_queries: Mutex::default(),
            transfers: Mutex::default(),
            listings: Default::default(),
            requests: requests.0,
            digests: digests.0,
            calls: calls.0,
            dropped: AtomicU64::new(0),
        });
        let task = AbortOnDropHandle::new(tokio::spawn(vital::task(shared.clone().run(listener))));
        let events = HubEvents { requests: requests.1, digests: digests.1, calls: calls.1 };
        (Self { shared, _task: Arc::new(task) }, events)
    }

    /// What relays and hosts have seen of the log.
    pub fn witnesses(&self) -> &crate::Witnesses {
        &self.shared.sealer.witnesses
    }

    /// After becoming the leader, [`Hub::publish`] every host's assignment.
    pub fn set_leading(&self, leading: bool) {
        self.shared.at_tracker(|tracker| tracker.set_leading(clock::now(), leading));
        self.shared.arrive_if_alone();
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
        self.shared.arrive_if_alone();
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
        self.shared.history.lock().forget(host);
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

    /// Whether other servers may have history that this one's disk lacks, since it started not long ago.
    pub fn is_copying_history(&self) -> bool {
        self.shared.is_copying()
    }

    /// Whether the last attempt to write the history to the disk failed.
    pub fn is_history_unwritten(&self) -> bool {
        self.shared.unwritten.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Returns once [`Hub::is_copying_history`] is false.
    pub async fn history_copied(&self) {
        while self.is_copying_history() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// See [`Archive::leave_to_log`].
    pub fn leave_to_log(&self, bytes: u64) {
        self.shared.archive.leave_to_log(bytes);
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
        // The ledger is read with the history's lock free.
        let mut hosts = Vec::from_iter(hosts);
        let history = self.shared.history.lock();
        hosts.retain(|(host, _)| history.is_overdue(second, host));
        drop(history);
        let read = |(host, jobs)| (host, Vec::from_iter(jobs).into_iter());
        let hosts = Vec::from_iter(hosts.into_iter().map(read));
        let Some((mut history, second)) = self.shared.present_history() else { return };
        history.handle_ledger(second, hosts.into_iter());
        history.handle_services(second, services.into_iter());
    }

    /// See [`History::handle_unreached`].
    pub fn note_unreached(&self, jobs: Vec<JobId>) {
        if let Some(second) = self.shared.trusted_second().filter(|_| !jobs.is_empty()) {
            self.shared.history.lock().handle_unreached(second, jobs.into_iter());
        }
    }

    /// See [`History::handle_started`]. It reads `hosts` only for a while after a stop or a pause.
    pub fn expect_since<'a>(&self, hosts: impl Iterator<Item = (&'a HostName, Vec<(JobId, u64)>)>) {
        if self.shared.history.lock().has_just_missed_seconds() {
            hosts.for_each(|(host, tasks)| self.shared.history.lock().handle_started(host, tasks));
        }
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

    /// How many relays are attached.
    pub fn relays(&self) -> usize {
        self.shared.urgent.lock().relays.len()
    }

    /// For metrics.
    pub fn stats(&self) -> HubStats {
        let relays = self.relays();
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
        let is_checked = !self.awaits_relays_clock();
        let (clock, now) = (self.clock.lock(), clock::now());
        let has_waited = !self.resumed || now.since(self.started) >= CLOCKS_AWAITED;
        Some(
            clock.agreed().filter(|_| is_checked).or(has_waited.then(|| clock.time()))?.second(now),
        )
    }

    /// The history, and the second in which it was locked. It would take one that was read before a long
    /// wait for a step back of fleet time, and expect again the seconds that hosts had closed meanwhile.
    fn present_history(&self) -> Option<(MutexGuard<'_, History>, u64)> {
        let history = self.history.lock();
        Some((history, self.trusted_second()?))
    }

    fn second(&self) -> u64 {
        self.clock.lock().time().second(clock::now())
    }
}

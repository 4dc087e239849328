//! A server's end of the feed.
//!
//! Tasks (in `tasks`): one for each lane of each relay, one for beacons, one that settles windows and
//! orders floors, and one that copies a peer's history (`refill`). The two lanes share no lock.

mod peers;
mod refill;
mod tasks;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_feed::{
    Beacon, Desk, Down, Excerpt, FleetClock, History, HistoryCounts, LinkId, LogChunk, LogQuery,
    Measured, Member, Progress, Request, ToHost, Window, WindowQuery,
};
use tailbound_model::{HostName, Incarnation, JobId, UnixMillis};
use tailbound_sketch::Series;
use tailbound_transport::{Identity, Listener, Role, clock};
use tailbound_wire::Assignment;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::link::{Outlet, read_clocks};

/// A few from each host of the largest cell. Hosts repeat what is dropped.
const EVENT_QUEUE: usize = 65_536;
const MAX_LOG_QUERIES: usize = 1024;
const LOG_TIMEOUT: Duration = Duration::from_secs(4);

/// What hosts tell the server.
#[derive(Debug)]
pub struct HubEvents {
    /// Hellos and reports, while this replica leads.
    pub requests: mpsc::Receiver<Request>,
    /// Digests, on every replica.
    pub digests: mpsc::Receiver<Measured>,
}

/// Why a task's output could not be had.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// No answer came.
    #[error("host {0} does not answer")]
    Unreachable(HostName),
    /// Too many queries are waiting.
    #[error("this server is fetching {MAX_LOG_QUERIES} logs already; try again")]
    Busy,
    /// The host's own reason.
    #[error("{0}")]
    Refused(String),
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
}

/// A server's end of the feed. It stops when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Hub {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Debug)]
struct Urgent {
    desk: Desk,
    relays: HashMap<LinkId, Arc<Outlet<Down>>>,
    members: Vec<Member>,
    /// A copy of the history's, so that beacons need not wait for its lock.
    progress: Progress,
}

type LogReply = oneshot::Sender<Result<LogChunk, String>>;

#[derive(Debug)]
struct Shared {
    identity: Identity,
    replica: Incarnation,
    urgent: Mutex<Urgent>,
    history: Mutex<History>,
    /// Whether it has had the time to copy a peer's history since it started.
    caught_up: watch::Sender<bool>,
    clock: Mutex<FleetClock>,
    /// The latest from any relay, on their way from the urgent lane to the history.
    peer_beacons: Mutex<Vec<Beacon>>,
    log_queries: Mutex<HashMap<(HostName, u64), LogReply>>,
    requests: mpsc::Sender<Request>,
    digests: mpsc::Sender<Measured>,
    dropped: AtomicU64,
}

impl Hub {
    /// The roles that its listener must accept: relays, and peers that want its history.
    pub const CALLERS: &[Role] = &[Role::Relay, Role::Server];

    /// Starts serving relays on `listener`. Needs a runtime.
    pub fn start(identity: Identity, listener: Listener) -> (Self, HubEvents) {
        let (replica, (now, own)) = (Incarnation(rand::random()), read_clocks());
        let (requests, digests) = (mpsc::channel(EVENT_QUEUE), mpsc::channel(EVENT_QUEUE));
        let shared = Arc::new(Shared {
            identity,
            replica,
            urgent: Mutex::new(Urgent {
                desk: Desk::new(replica),
                relays: HashMap::new(),
                members: Vec::new(),
                progress: Progress::default(),
            }),
            history: Mutex::new(History::new(replica, own.second(now))),
            caught_up: watch::Sender::new(false),
            clock: Mutex::new(FleetClock::new(own)),
            peer_beacons: Mutex::default(),
            log_queries: Mutex::default(),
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
        self.shared.at_desk(|desk| desk.set_leading(clock::now(), leading));
    }

    /// Tells relays which servers to attach to, and this replica where its peers are.
    pub fn set_members(&self, members: Vec<Member>) {
        self.shared.urgent.lock().members = members;
    }

    /// Sets what a host should hold, and sees to it that the host learns it. Only a leader's count.
    pub fn publish(&self, host: &HostName, assignment: Assignment) {
        self.shared.at_desk(|desk| desk.publish(clock::now(), host, assignment));
    }

    /// Drops a host that the ledger has forgotten. Call it on every replica.
    pub fn forget(&self, host: &HostName) {
        self.shared.at_desk(|desk| desk.forget(host));
        self.shared.history.lock().forget(host);
    }

    /// Tells a host that its report is committed. Confirm a repeated report again.
    pub fn confirm(&self, host: &HostName, incarnation: Incarnation, sequence: u64) {
        self.shared.at_desk(|desk| desk.send(host, Some(incarnation), ToHost::Confirmed(sequence)));
    }

    /// Tells a host why its Hello was refused.
    pub fn refuse(&self, host: &HostName, incarnation: Incarnation, reason: String) {
        self.shared.at_desk(|desk| desk.send(host, Some(incarnation), ToHost::Refused(reason)));
    }

    /// Fetches part of a task's output from its host. Any replica can.
    pub async fn logs(&self, host: &HostName, query: LogQuery) -> Result<LogChunk, LogError> {
        let (shared, number, (reply, answer)) = (&self.shared, rand::random(), oneshot::channel());
        {
            let mut waiting = shared.log_queries.lock();
            waiting.retain(|_, reply| !reply.is_closed());
            if waiting.len() >= MAX_LOG_QUERIES {
                return Err(LogError::Busy);
            }
            waiting.insert((host.clone(), number), reply);
        }
        let message = ToHost::Logs { replica: shared.replica, number, query };
        if shared.at_desk(|desk| desk.send(host, None, message))
            && let Ok(Ok(answer)) = tokio::time::timeout(LOG_TIMEOUT, answer).await
        {
            return answer.map_err(LogError::Refused);
        }
        Err(LogError::Unreachable(host.clone()))
    }

    /// Returns once a server that has just started holds all the history that its peers can give it.
    pub async fn caught_up(&self) {
        drop(self.shared.caught_up.subscribe().wait_for(|caught_up| *caught_up).await);
    }

    /// A job's windows of `step` seconds, from fleet second `from` up to but not including `to`.
    /// Windows in which the job had no tasks are left out. Where this server lacks some hosts' spans,
    /// it gives the fullest window that any peer in reach has.
    pub async fn latency(&self, query: WindowQuery) -> Vec<Window> {
        self.shared.fullest_windows(query).await
    }

    /// See [`History::handle_ledger`].
    pub fn expect<'a>(
        &self,
        hosts: impl Iterator<Item = (&'a HostName, impl Iterator<Item = JobId>)>,
    ) {
        let second = self.shared.second();
        self.shared.history.lock().handle_ledger(second, hosts);
    }

    /// Every job's requests from fleet second `from` up to `to`, which are among the newest.
    pub fn excerpt(&self, from: u64, to: u64) -> Excerpt {
        self.shared.history.lock().excerpt(from..to)
    }

    /// Each job's requests since this server started, up to a few seconds ago.
    pub fn totals(&self) -> Vec<(JobId, Series)> {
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
        }
    }
}

impl Shared {
    /// Does something at the desk, and sends whatever comes of it.
    fn at_desk<T>(&self, action: impl FnOnce(&mut Desk) -> T) -> T {
        let mut urgent = self.urgent.lock();
        let result = action(&mut urgent.desk);
        for (id, down) in urgent.desk.poll() {
            if let Some(relay) = urgent.relays.get(&id) {
                self.count_drop(relay.push(down, 1));
            }
        }
        result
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

//! A host's connection to the servers, through whichever of its relays works.

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_feed::{
    Attempts, Down, FleetTime, FloorOrder, FromHost, HOST_PATIENCE, HostEvent, HostFeed, JobWindow,
    Lease, LogChunk, LogQuery, Position, Spill, ToHost, Unsent, Up,
};
use tailbound_model::{HostName, Incarnation, Mono, TaskId};
use tailbound_transport::{Identity, Role, Sender, Verifier, clock, revocation};
use tailbound_wire::{Assignment, Digest, Hello, Notice, TaskStatus};
use tokio::sync::{Notify, broadcast, mpsc, oneshot, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    link::{Broken, read_clocks},
    parent::{Parents, Session},
    pieces::Incoming,
    seal,
};

/// Log queries that may wait, and answers likewise. Any more are refused or dropped.
const MAX_LOG_QUERIES: usize = 256;
/// Any one order puts the whole host on the floor, so a reader that lags loses nothing that matters.
const MAX_FLOOR_ORDERS: usize = 8;

/// A replica's request for a task's output.
#[derive(Debug)]
pub struct LogRequest {
    /// What is wanted.
    pub query: LogQuery,
    /// For the output, or the reason why there is none.
    pub reply: oneshot::Sender<Result<LogChunk, String>>,
}

/// Figures about an [`Uplink`], for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UplinkStats {
    /// When a relay last sent anything; `Mono(0)` if none has.
    pub heard: Mono,
    /// How often it has attached to a relay.
    pub attachments: u64,
    /// Sketch deltas that some replica has not confirmed.
    pub backlog: usize,
    /// Sketch deltas dropped before any server had them.
    pub dropped: u64,
}

/// A host's end of the feed. No method blocks, and it disconnects when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Uplink {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Debug)]
struct State {
    feed: HostFeed,
    lease: Lease,
    answers: Vec<Up>,
    incoming: Incoming,
    /// How far a transfer has come, until that is sent.
    received: Option<Position>,
    heard: Mono,
    attachments: u64,
}

#[derive(Debug)]
struct Shared {
    identity: Identity,
    host: HostName,
    incarnation: Incarnation,
    state: Mutex<State>,
    verifier: Mutex<Verifier>,
    changed: Notify,
    assignments: watch::Sender<Option<Arc<Assignment>>>,
    refusal: watch::Sender<Option<String>>,
    floors: broadcast::Sender<FloorOrder>,
    logs: mpsc::Sender<LogRequest>,
}

impl Uplink {
    /// Starts introducing the host through one of `relays`, each a `host:port`. Needs a runtime.
    pub fn start(
        identity: Identity,
        relays: Vec<String>,
        hello: Hello,
    ) -> (Self, mpsc::Receiver<LogRequest>) {
        let (logs, requests) = mpsc::channel(MAX_LOG_QUERIES);
        let (host, incarnation) = (hello.host.clone(), hello.incarnation);
        let mut feed = HostFeed::new(hello, read_clocks().1);
        feed.set_relays(relays.len());
        let shared = Arc::new(Shared {
            identity: identity.clone(),
            host,
            incarnation,
            state: Mutex::new(State {
                feed,
                lease: Lease::default(),
                answers: Vec::new(),
                incoming: Incoming::default(),
                received: None,
                heard: Mono(0),
                attachments: 0,
            }),
            verifier: Mutex::default(),
            changed: Notify::new(),
            assignments: watch::Sender::new(None),
            refusal: watch::Sender::new(None),
            floors: broadcast::Sender::new(MAX_FLOOR_ORDERS),
            logs,
        });
        let parents = Parents::new(identity.clone(), relays, Role::Relay, HOST_PATIENCE);
        let session = shared.clone();
        let task = tokio::spawn(async move {
            // Its room was given away, so a forgotten host must end whatever it still runs.
            let version = tokio::select! {
                () = parents.follow(&session) => return,
                at = identity.revoked() => at,
            };
            let nothing = Assignment {
                version,
                incarnation,
                tasks: Default::default(),
                removals: Vec::new(),
                sources: Vec::new(),
            };
            session.assignments.send_replace(Some(Arc::new(nothing)));
            session.refuse(revocation::advice(identity.peer()));
        });
        (Self { shared, _task: Arc::new(AbortOnDropHandle::new(task)) }, requests)
    }

    /// Reports a task's new status. It is repeated until it is committed or replaced.
    pub fn status(&self, status: TaskStatus) {
        self.shared.change(|state| state.feed.push_status(status));
    }

    /// Reports something for `tailbound why`.
    pub fn notice(&self, notice: Notice) {
        self.shared.change(|state| state.feed.push_notice(notice));
    }

    /// See [`HostFeed::handle_at_work`]. Call it every second.
    pub fn at_work(&self, at: Mono) {
        self.shared.state.lock().feed.handle_at_work(at);
    }

    /// See [`HostFeed::handle_watched`].
    pub fn watched(&self, through: Mono, unconfirmed: Vec<(TaskId, Mono)>) {
        self.shared.state.lock().feed.handle_watched(through, unconfirmed);
    }

    /// Sends a digest whose oldest ingredient was measured at `oldest`.
    pub fn digest(&self, digest: Digest, oldest: Mono) {
        self.shared.change(|state| state.feed.push_digest(digest, oldest));
    }

    /// Sends requests that were not handed over before. `closed` names a fleet second for which
    /// `windows` lists every guaranteed task; close each second once, even if it is empty.
    pub fn sketches(&self, closed: Option<u64>, windows: Vec<JobWindow>) {
        self.shared.change(|state| state.feed.push_sketches(clock::now(), closed, windows));
    }

    /// Counts an attempt at a batch task that has ended, and the CPU time that it took.
    pub fn attempt(&self, succeeded: bool, cpu: Duration) {
        self.shared.state.lock().feed.push_attempt(clock::now(), Attempts::one(succeeded, cpu));
    }

    /// See [`HostFeed::skip_silent_servers`].
    pub fn skip_silent_servers(&self) {
        self.shared.state.lock().feed.skip_silent_servers();
    }

    /// Whether every sketch has reached at least one server.
    pub fn is_delivered(&self) -> bool {
        self.shared.state.lock().feed.is_delivered()
    }

    /// See [`HostFeed::spill`].
    pub fn spill(&self, late: Duration, saved: u64) -> Option<Spill> {
        self.shared.state.lock().feed.spill(clock::now(), late, saved)
    }

    /// See [`HostFeed::learned_time`].
    pub fn learned_clock(&self) -> Option<FleetTime> {
        self.shared.state.lock().feed.learned_time()
    }

    /// See [`HostFeed::inherit`].
    pub fn inherit(&self, start: Incarnation, deltas: Vec<Unsent>) {
        self.shared.change(|state| state.feed.inherit(start, deltas));
    }

    /// See [`HostFeed::is_resending`].
    pub fn is_resending(&self, start: Incarnation) -> bool {
        self.shared.state.lock().feed.is_resending(start)
    }

    /// The present mapping from this host's clock to fleet seconds.
    pub fn clock(&self) -> FleetTime {
        self.shared.state.lock().feed.time()
    }

    /// See [`HostFeed::resume_time`].
    pub fn resume_clock(&self, earlier: FleetTime) {
        self.shared.state.lock().feed.resume_time(earlier);
    }

    /// The host's assignment: `None` until the leader has registered this start, then ever newer.
    pub fn assignments(&self) -> watch::Receiver<Option<Arc<Assignment>>> {
        self.shared.assignments.subscribe()
    }

    /// Why the leader refuses the host, while it does.
    pub fn refusal(&self) -> watch::Receiver<Option<String>> {
        self.shared.refusal.subscribe()
    }

    /// Orders to hold best-effort work to the floor, each given once.
    pub fn floors(&self) -> broadcast::Receiver<FloorOrder> {
        self.shared.floors.subscribe()
    }

    /// For metrics.
    pub fn stats(&self) -> UplinkStats {
        let state = self.shared.state.lock();
        let (backlog, dropped) = state.feed.backlog();
        UplinkStats { heard: state.heard, attachments: state.attachments, backlog, dropped }
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let result = change(&mut self.state.lock());
        self.changed.notify_one();
        result
    }

    fn refuse(&self, reason: String) {
        let is_new = |old: &mut Option<_>| old.replace(reason.clone()) != Some(reason.clone());
        if self.refusal.send_if_modified(is_new) {
            tracing::error!("the cluster refuses this host: {reason}");
        }
    }

    fn is_genuine(&self, challenge: u128, answer: &[u8]) -> bool {
        let checked = self.identity.check_attestation(challenge, answer);
        checked.inspect_err(|error| tracing::debug!("an answer renews no lease: {error}")).is_ok()
    }

    fn ask_for_logs(self: Arc<Self>, replica: Incarnation, number: u64, query: LogQuery) {
        let (reply, answer) = oneshot::channel();
        // If the queue is full, the reply is dropped with the request.
        drop(self.logs.try_send(LogRequest { query, reply }));
        tokio::spawn(async move {
            let answer = answer.await.unwrap_or_else(|_| Err("the host is busy; try again".into()));
            let answer = Up::Logs { host: self.host.clone(), replica, query: number, answer };
            self.change(|state| {
                state.answers.truncate(MAX_LOG_QUERIES - 1);
                state.answers.push(answer);
            });
        });
    }
}

impl Session for Arc<Shared> {
    fn handle_down(&self, down: Down) {
        let down = match seal::open(&self.identity, &mut self.verifier.lock(), down) {
            Ok(down) => down,
            Err(error) => return tracing::warn!("ignoring an assignment from the relay: {error}"),
        };
        let (now, own) = read_clocks();
        let event = self.change(|state| {
            state.heard = now;
            match down {
                Down::Host(.., ToHost::Attestation(challenge, answer)) => {
                    state.lease.handle_answer(challenge, || self.is_genuine(challenge, &answer));
                    None
                }
                Down::Host(..) if !state.lease.holds(now) => None,
                Down::Host(host, start, ToHost::Piece(piece))
                    if host == self.host && start == self.incarnation =>
                {
                    let (at, message) = state.incoming.handle(&piece);
                    state.received = Some(at);
                    let message = message?
                        .inspect_err(|error| tracing::warn!("ignoring an assignment: {error}"));
                    state.feed.handle_down(now, own, Down::Host(host, start, message.ok()?))
                }
                down => state.feed.handle_down(now, own, down),
            }
        });
        match event {
            Some(HostEvent::Assignment(assignment)) => {
                self.refusal.send_if_modified(|reason| reason.take().is_some());
                self.assignments.send_replace(Some(assignment));
            }
            Some(HostEvent::Refused(reason)) => self.refuse(reason),
            Some(HostEvent::Floor(order)) => drop(self.floors.send(order)),
            Some(HostEvent::Logs { replica, number, query }) => {
                self.clone().ask_for_logs(replica, number, query);
            }
            None => {}
        }
    }

    async fn send(&self, relay: &str, sender: &mut Sender) -> Broken {
        self.change(|state| {
            state.attachments += 1;
            state.feed.handle_attached();
            state.lease.handle_attached(clock::now());
        });
        loop {
            self.changed.notified().await;
            let due = {
                let (mut state, now) = (self.state.lock(), clock::now());
                if state.lease.is_withheld(now) {
                    tracing::warn!("no server answers through the relay at {relay}; leaving it");
                    return Err(io::Error::other("no server answers through it"));
                }
                // It goes first, so that its answer is back before any other.
                let challenge = state.lease.poll(now, rand::random).map(FromHost::Challenge);
                let wrap = |message| Up::Host(self.host.clone(), self.incarnation, message);
                let mut due = Vec::from_iter(challenge.map(wrap));
                due.extend(state.feed.poll(now));
                // After the feed's word on what it holds, which is only heeded once a transfer has ended.
                due.extend(state.received.take().map(FromHost::Received).map(wrap));
                due.append(&mut state.answers);
                due
            };
            due.into_iter().try_for_each(|up| sender.queue(&up))?;
            if sender.queued_bytes() > 0 {
                sender.flush().await?;
            }
        }
    }
}

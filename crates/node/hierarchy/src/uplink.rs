//! A host's connection to the servers, through whichever of its relays works.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_feed::{
    Answer, Attempts, Down, FleetTime, FloorOrder, FromHost, HOST_PATIENCE, HostEvent, HostFeed,
    JobWindow, Lease, Position, Question, RouterReport, Spill, ToHost, Unsent, Up,
};
use tailbound_model::{HostName, Incarnation, JobKey, Mono, TaskId};
use tailbound_transport::{Identity, Role, Sender, clock, revocation, vital};
use tailbound_wire::{Alive, Assignment, Digest, Hello, Notice, Strays, Supervised, TaskStatus};
use tokio::sync::{Notify, broadcast, mpsc, oneshot, watch};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    Simulated,
    link::{Broken, read_clocks},
    listings::{Callees, Follower},
    parent::{Parents, Session},
    pieces::Incoming,
    seal::{self, Opener, PublicKey},
};

/// Questions that may wait, and answers likewise. Any more are refused or dropped.
const MAX_QUESTIONS: usize = 256;
/// Any one order puts the whole host on the floor, so a reader that lags loses nothing that matters.
const MAX_FLOOR_ORDERS: usize = 8;

/// By this long after a second, the router has reported it.
const ROUTER_AWAITED: Duration = Duration::from_millis(100);

const NAMESAKE: &str = "another machine is running with this host's name and key, so this one ends \
    its tasks. If this is a copy, empty its data folder and enrol it under another --name; if not, stop \
    the other machine and restart this agent";

/// A replica's question.
#[derive(Debug)]
pub struct Asked {
    /// What is wanted.
    pub question: Question,
    /// For the answer, or the reason why there is none.
    pub reply: oneshot::Sender<Result<Answer, String>>,
}

/// Figures about an [`Uplink`], for metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UplinkStats {
    /// When a relay last sent anything; `Mono(0)` if none has.
    pub heard: Mono,
    /// How often it has attached to a relay.
    pub attachments: u64,
    /// Sketch deltas that have no receipt.
    pub backlog: usize,
    /// Sketch deltas dropped without one.
    pub dropped: u64,
}

/// A host's end of the feed. No method blocks, and it disconnects when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Uplink {
    shared: Arc<Shared>,
    _task: Option<Arc<AbortOnDropHandle<()>>>,
}

#[derive(Debug)]
struct State {
    feed: HostFeed,
    lease: Lease,
    answers: Vec<Up>,
    incoming: Incoming,
    listings: Follower,
    /// How far a transfer has come, until that is sent.
    received: Option<Position>,
    /// Whether some server may lack the key of this start.
    owes_key: bool,
    heard: Mono,
    attachments: u64,
}

#[derive(Debug)]
struct Shared {
    identity: Identity,
    host: HostName,
    incarnation: Incarnation,
    state: Mutex<State>,
    opener: Opener,
    changed: Notify,
    assignments: watch::Sender<Option<Arc<Assignment>>>,
    refusal: watch::Sender<Option<String>>,
    /// Cancelled once this start takes no more part in the cluster.
    dismissed: CancellationToken,
    floors: broadcast::Sender<FloorOrder>,
    logs: mpsc::Sender<Asked>,
    simulated: Option<Arc<dyn Simulated>>,
}

impl Uplink {
    /// Starts introducing the host through one of `relays`, each a `host:port`. Needs a runtime.
    pub fn start(
        identity: Identity,
        relays: Vec<String>,
        hello: Hello,
    ) -> (Self, mpsc::Receiver<Asked>) {
        Self::simulate(identity, relays, hello, None)
    }

    /// The same for a host that may be `simulated`. See also [`HostFeed::keep_few`].
    pub fn simulate(
        identity: Identity,
        relays: Vec<String>,
        hello: Hello,
        simulated: Option<Arc<dyn Simulated>>,
    ) -> (Self, mpsc::Receiver<Asked>) {
        let incarnation = hello.incarnation;
        let source = simulated.as_ref().and_then(|it| it.source());
        let (shared, requests) = Shared::new(identity.clone(), hello, simulated);
        shared.state.lock().feed.set_relays(relays.len());
        let mut parents = Parents::new(identity.clone(), relays, Role::Relay, HOST_PATIENCE);
        parents.source = source;
        let session = shared.clone();
        let task = tokio::spawn(vital::task(async move {
            // Its room was given away, so a forgotten host must end whatever it still runs.
            let (at, advice) = tokio::select! {
                () = parents.follow(&session) => return,
                at = identity.revoked() => (at, revocation::advice(identity.peer())),
                () = session.dismissed.cancelled() => (identity.generation(), NAMESAKE.into()),
            };
            session.dismissed.cancel();
            // A revocation that a restore had undone is older than what the host holds.
            let version = session.assignments.borrow().as_ref().map_or(at, |it| it.version.max(at));
            let nothing = Assignment {
                version,
                incarnation,
                tasks: Default::default(),
                removals: Vec::new(),
                sources: Vec::new(),
                roll_call: 0,
                freeze_batch: false,
                router_key: None,
                volume_disk: None,
            };
            session.assignments.send_replace(Some(Arc::new(nothing)));
            session.refuse(advice);
        }));
        (Self { shared, _task: Some(Arc::new(AbortOnDropHandle::new(task))) }, requests)
    }

    /// One for a simulated host with no connection, whose owner [polls](Self::poll) it. It answers no question.
    pub fn detached(identity: Identity, hello: Hello) -> Self {
        Self { shared: Shared::new(identity, hello, None).0, _task: None }
    }

    /// Gives a [detached](Self::detached) uplink a message from its relay.
    pub fn handle_down(&self, down: Down) {
        self.shared.handle_down(down);
    }

    /// What a [detached](Self::detached) uplink has for its relay.
    pub fn poll(&self) -> Vec<Up> {
        self.shared.due(clock::now(), &mut self.shared.state.lock())
    }

    /// As [`Self::start`], for a gateway. It never says what is [`Self::alive`], so the ledger is not told of it.
    pub fn start_for_gateway(identity: Identity, relays: Vec<String>) -> anyhow::Result<Self> {
        let hello = Hello {
            host: identity.name().of_gateway()?,
            incarnation: Incarnation(rand::random()),
            address: String::new(),
            capacity: Default::default(),
            threads_per_core: None,
            labels: BTreeMap::new(),
            missing_controls: Vec::new(),
            virtio: false,
            alive: None,
            version: tailbound_model::cluster_version::LATEST,
            router_port: 0,
            may_be_copy: false,
        };
        Ok(Self::start(identity, relays, hello).0)
    }

    /// Reports a task's new status. It is repeated until it is committed or replaced.
    pub fn status(&self, status: TaskStatus) {
        self.shared.change(|state| state.feed.push_status(status));
    }

    /// See [`HostFeed::push_strays`].
    pub fn strays(&self, strays: Strays) {
        self.shared.change(|state| state.feed.push_strays(strays));
    }

    /// Reports a seal that has been stored in its folder.
    pub fn seal(&self, id: tailbound_wire::VolumeId, seal: tailbound_wire::Seal) {
        self.shared.change(|state| state.feed.push_seal(id, seal));
    }

    /// See [`HostFeed::handle_alive`].
    pub fn alive(&self, alive: BTreeMap<TaskId, Alive>) {
        if self.shared.state.lock().feed.handle_alive(alive) {
            self.shared.changed.notify_one();
        }
    }

    /// Reports something for `tailbound why`.
    pub fn notice(&self, notice: Notice) {
        self.shared.change(|state| state.feed.push_notice(notice));
    }

    /// Reports all the CPU time of a best-effort task in one numbered sum. It goes with the next report, so
    /// call it before the task's last status.
    pub fn cpu_time(&self, task: tailbound_model::TaskId, (launch, used): (u32, Duration)) {
        let time = tailbound_wire::CpuTime { task, launch, micros: used.as_micros() as u64 };
        self.shared.state.lock().feed.push_cpu_time(time);
    }

    /// See [`HostFeed::handle_at_work`]. Call it every second.
    pub fn at_work(&self, at: Mono) {
        self.shared.state.lock().feed.handle_at_work(at);
    }

    /// See [`HostFeed::handle_watched`].
    pub fn watched(&self, through: Mono, unconfirmed: Vec<(TaskId, Mono)>) {
        self.shared.state.lock().feed.handle_watched(through, unconfirmed);
    }

    /// See [`HostFeed::handle_supervised`].
    pub fn supervised(&self, supervised: Supervised) {
        self.shared.state.lock().feed.handle_supervised(supervised);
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

    /// As [`Uplink::sketches`] for each. Before any can leave, `keep` gets the [`Uplink::spill`] of all that
    /// a server could still lose. It must not wait.
    pub fn keep_sketches(
        &self,
        each: Vec<(Option<u64>, Vec<JobWindow>)>,
        saved: u64,
        keep: impl FnOnce(Option<Spill>),
    ) {
        let (mut state, is_news) = (self.shared.state.lock(), !each.is_empty());
        for (closed, windows) in each {
            state.feed.push_sketches(clock::now(), closed, windows);
        }
        keep(state.feed.spill(clock::now(), Duration::ZERO, saved));
        is_news.then(|| self.shared.changed.notify_one());
    }

    /// See [`HostFeed::push_calls`].
    pub fn calls(&self, worker: u64, report: Option<RouterReport>) {
        self.shared.change(|state| state.feed.push_calls(clock::now(), worker, report));
    }

    /// See [`HostFeed::handle_closed`].
    pub fn closed(&self) {
        self.shared.state.lock().feed.handle_closed(clock::now());
    }

    pub(crate) fn incarnation(&self) -> Incarnation {
        self.shared.incarnation
    }

    /// Closes each second, for a node that has a router and no tasks of its own to measure.
    pub async fn close_seconds(&self) {
        loop {
            let (now, time) = (clock::now(), self.clock());
            let second = time.second(now);
            tokio::time::sleep(time.start_of(second + 1).since(now) + ROUTER_AWAITED).await;
            self.sketches(Some(second), Vec::new());
        }
    }

    /// Counts an attempt at a batch task that has ended, and the CPU time that it took.
    pub fn attempt(&self, succeeded: bool, cpu: Duration) {
        self.shared.state.lock().feed.push_attempt(clock::now(), Attempts::one(succeeded, cpu));
    }

    /// Whether every sketch has a receipt.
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

    /// See [`HostFeed::shield`].
    pub fn shield(&self) -> Option<tailbound_wire::Shield> {
        self.shared.state.lock().feed.shield(clock::now())
    }

    /// See [`HostFeed::resume_time`].
    pub fn resume_clock(&self, earlier: FleetTime) {
        self.shared.state.lock().feed.resume_time(clock::now(), earlier);
    }

    /// The host's assignment: `None` until the leader has registered this start, then ever newer.
    pub fn assignments(&self) -> watch::Receiver<Option<Arc<Assignment>>> {
        self.shared.assignments.subscribe()
    }

    /// Whether `assignment` is the empty one with which the host leaves the cluster, whatever its version.
    pub fn is_dismissal(&self, assignment: &Assignment) -> bool {
        assignment.tasks.is_empty() && self.shared.dismissed.is_cancelled()
    }

    /// Sets the jobs whose endpoints the host needs.
    pub fn want<'a>(&self, jobs: impl Iterator<Item = &'a JobKey>) {
        self.shared.change(|state| state.listings.want(jobs));
    }

    /// What the leader has said of those jobs.
    pub fn callees(&self) -> watch::Receiver<Callees> {
        self.shared.state.lock().listings.callees.subscribe()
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
    fn new(
        identity: Identity,
        hello: Hello,
        simulated: Option<Arc<dyn Simulated>>,
    ) -> (Arc<Self>, mpsc::Receiver<Asked>) {
        let (logs, requests) = mpsc::channel(MAX_QUESTIONS);
        let (host, incarnation) = (hello.host.clone(), hello.incarnation);
        let mut feed = HostFeed::new(hello, read_clocks().1);
        if simulated.is_some() {
            feed.keep_few();
        }
        let shared = Arc::new(Self {
            identity: identity.clone(),
            opener: Opener::new(identity.clone(), &host, incarnation).expect("a loaded key signs"),
            host,
            incarnation,
            state: Mutex::new(State {
                feed,
                lease: Lease::default(),
                answers: Vec::new(),
                incoming: Incoming::default(),
                listings: Follower::default(),
                received: None,
                owes_key: true,
                heard: Mono(0),
                attachments: 0,
            }),
            changed: Notify::new(),
            assignments: watch::Sender::new(None),
            refusal: watch::Sender::new(None),
            dismissed: CancellationToken::new(),
            floors: broadcast::Sender::new(MAX_FLOOR_ORDERS),
            logs,
            simulated,
        });
        (shared, requests)
    }

    /// What should go to the relay now.
    fn due(&self, now: Mono, state: &mut State) -> Vec<Up> {
        // It goes first, so that its answer is back before any other.
        let challenge = state.lease.poll(now, rand::random).map(FromHost::Challenge);
        let wrap = |message| Up::Host(self.host.clone(), self.incarnation, message);
        let mut due = Vec::from_iter(challenge.map(wrap));
        if std::mem::take(&mut state.owes_key) && !self.host.is_gateway() {
            due.push(wrap(FromHost::Key(self.opener.signed_key())));
        }
        due.extend(state.feed.poll(now));
        // After the feed's word on what it holds, which is only heeded once a transfer has ended.
        due.extend(state.received.take().map(FromHost::Received).map(wrap));
        due.extend(state.listings.poll(now).map(Up::Wants));
        let wants = self.simulated.as_ref().and_then(|it| it.poll_wants(now, state.attachments));
        due.extend(wants.map(Up::Wants));
        due.append(&mut state.answers);
        due
    }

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

    fn ask(
        self: Arc<Self>,
        replica: Incarnation,
        number: u64,
        question: Question,
        reply_key: PublicKey,
    ) {
        let (reply, answer) = oneshot::channel();
        // If the queue is full, the reply is dropped with the request.
        drop(self.logs.try_send(Asked { question, reply }));
        tokio::spawn(async move {
            let answer = answer.await.unwrap_or_else(|_| Err("the host is busy; try again".into()));
            let Ok(answer) = seal::seal_output(&reply_key, &answer) else { return };
            let answer = Up::Answer { host: self.host.clone(), replica, query: number, answer };
            self.change(|state| {
                state.answers.truncate(MAX_QUESTIONS - 1);
                state.answers.push(answer);
            });
        });
    }
}

impl Session for Arc<Shared> {
    fn handle_down(&self, down: Down) {
        let down = match self.opener.open(down) {
            Ok(down) => down,
            Err(error) => return tracing::warn!("ignoring an order from the relay: {error}"),
        };
        let (now, own) = read_clocks();
        let event = self.change(|state| {
            state.heard = now;
            match down {
                Down::Host(.., ToHost::Attestation(challenge, answer)) => {
                    let known = self.identity.revocations().borrow().clone();
                    state.lease.handle_answer(challenge, || self.is_genuine(challenge, &answer));
                    if *self.identity.revocations().borrow() != known {
                        state.lease.renew(now);
                    }
                    None
                }
                Down::Revoked(nodes) if !self.identity.knows_of(&nodes) => {
                    state.lease.renew(now);
                    None
                }
                Down::Host(.., ToHost::KeyWanted) => {
                    state.owes_key = true;
                    None
                }
                Down::Listing(update) => {
                    if let Some(simulated) = &self.simulated {
                        simulated.handle_update(&update);
                    } else if let Err(error) = state.listings.handle_update(&self.identity, &update)
                    {
                        tracing::warn!("ignoring endpoints from the relay: {error:#}");
                    }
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
            Some(HostEvent::Namesake) => self.dismissed.cancel(),
            Some(HostEvent::Floor(order)) => drop(self.floors.send(order)),
            Some(HostEvent::Question { replica, number, question, reply_key }) => {
                self.clone().ask(replica, number, question, reply_key);
            }
            None => {}
        }
    }

    async fn send(&self, relay: &str, sender: &mut Sender) -> Broken {
        self.change(|state| {
            state.attachments += 1;
            state.owes_key = true;
            state.feed.handle_attached();
            state.listings.handle_attached();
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
                self.due(now, &mut state)
            };
            due.into_iter().try_for_each(|up| sender.queue(&up))?;
            if sender.queued_bytes() > 0 {
                sender.flush().await?;
            }
        }
    }
}

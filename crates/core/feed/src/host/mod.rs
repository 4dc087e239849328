//! The host's end of the feed.

mod allowance;
mod calls;
mod closing;
mod delta;
mod lease;
mod lived;
mod outbox;
mod receipt;
mod replicas;
mod reports;
mod spill;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tailbound_model::{Incarnation, MAX_MEASUREMENT_AGE, Mono, TaskId};
use tailbound_wire::{
    Alive, Assignment, CallReport, CallerId, Digest, Hello, Notice, Strays, Supervised, TaskStatus,
    Unwatched,
};

pub use self::{
    allowance::Allowance,
    lease::Lease,
    outbox::{HOST_RETENTION, MAX_STARTS, Outbox, Way},
    receipt::Receipt,
    spill::{Spill, Unsent},
};
use self::{calls::Calls, delta::Maker, replicas::Replicas, reports::Reports};
use crate::{
    Attempts, Beacon, Down, FleetClock, FleetTime, FloorOrder, FromHost, HOST_PATIENCE, JobWindow,
    Ranges, RouterReport, ToHost, Up, load::Told,
};

const HELLO_INTERVAL: Duration = Duration::from_secs(1);
/// Hellos and reports are repeated this many times more rarely to a busy relay, where they only wait.
const BUSY_SLOWDOWN: u32 = 5;
/// A little over a window, so that the message normally shares a digest's frame.
const HOLDING_INTERVAL: Duration = Duration::from_millis(1200);
/// Every replica repeats an order for a few seconds; this many are remembered, to act on each once.
const FLOORS_REMEMBERED: usize = 512;
/// A shield stands for this long after a leader last ordered it, which covers an election.
const SHIELD_LEASE: Duration = Duration::from_secs(5);

/// How many of the replicas that its router finds healthy a host lists each second.
const SAMPLED_REPLICAS: usize = 16;
/// The most that a host keeps of its unconfirmed deltas, and the same for one that shares its process with thousands.
const KEPT_BYTES: usize = 16 << 20;
const FEW_BYTES: usize = 1 << 20;

/// Something that the rest of the host must act on.
#[derive(Clone, Debug, PartialEq)]
pub enum HostEvent {
    /// A newer assignment, for this start of the host.
    Assignment(Arc<Assignment>),
    /// The leader refused the Hello, which is repeated nonetheless.
    Refused(String),
    /// A service-wide breach involves this host.
    Floor(FloorOrder),
    /// A replica wants an [`Up::Answer`].
    Question {
        /// Who asks.
        replica: Incarnation,
        /// To be repeated in the answer.
        number: u64,
        /// What is wanted.
        question: crate::Question,
        /// What to encrypt the answer for.
        reply_key: [u8; 32],
    },
    /// See [`ToHost::Namesake`].
    Namesake,
}

/// Everything that one start of a host has to say, and has been told.
///
/// Call [`HostFeed::poll`] after every other call while a relay is attached. Pulses drive its
/// timers.
#[derive(Debug)]
pub struct HostFeed {
    hello: Hello,
    /// When the Hello is next due, while the leader is not known to have it.
    hello_at: Option<Mono>,
    held: Option<Arc<Assignment>>,
    holding_at: Mono,
    /// When the agent was last known to be able to start a task.
    at_work: Option<Mono>,
    /// Up to when it is known to have reported every exit.
    watched: Option<Mono>,
    unconfirmed: Vec<(TaskId, Mono)>,
    supervised: Supervised,
    interrupted: bool,
    can_move: bool,
    leader: Option<Incarnation>,
    clock: FleetClock,
    replicas: Replicas,
    reports: Reports,
    outbox: Outbox,
    calls: Calls,
    /// What the router has seen, by fleet second, until it is sent.
    call_report: Option<(u64, CallReport)>,
    relay: Told,
    /// When the relay last sent anything.
    heard: Mono,
    allowance: Allowance,
    maker: Maker,
    /// The last delta that each server of release 0.5 has counted in order, by its receipts since the last poll.
    lacked: BTreeMap<Incarnation, u64>,
    digest: Option<FromHost>,
    digest_due: bool,
    digests: u64,
    floors: BTreeSet<FloorOrder>,
    /// The latest that a leader ordered, and when.
    shield: Option<(tailbound_wire::Shield, Mono)>,
}

impl HostFeed {
    /// A host that has said nothing yet. `own` is its own wall clock.
    pub fn new(hello: Hello, own: FleetTime) -> Self {
        Self {
            outbox: Outbox::new(hello.incarnation, KEPT_BYTES),
            calls: if hello.host.is_gateway() { Calls::of_gateway() } else { Calls::default() },
            hello,
            hello_at: Some(Mono(0)),
            held: None,
            holding_at: Mono(0),
            at_work: None,
            watched: None,
            unconfirmed: Vec::new(),
            supervised: Supervised::default(),
            interrupted: false,
            can_move: false,
            leader: None,
            clock: FleetClock::of_host(own),
            replicas: Replicas::default(),
            reports: Reports::default(),
            call_report: None,
            relay: Told::default(),
            heard: Mono(0),
            allowance: Allowance::default(),
            maker: Maker::default(),
            lacked: BTreeMap::new(),
            digest: None,
            digest_due: false,
            digests: 0,
            floors: BTreeSet::new(),
            shield: None,
        }
    }

    /// Keeps few deltas. For hosts that share one process by the thousand.
    pub fn keep_few(&mut self) {
        self.outbox.max_bytes = FEW_BYTES;
    }

    /// Takes the number of relays that it may attach to.
    pub fn set_relays(&mut self, count: usize) {
        self.can_move = count > 1;
    }

    /// Whether every request that was handed over has a receipt.
    pub fn is_delivered(&self) -> bool {
        self.outbox.is_delivered()
    }

    /// How to change the copy for the agent's next start, which has the deltas up to `saved`. It
    /// grows only while a delta that is `late` old has no receipt.
    pub fn spill(&self, now: Mono, late: Duration, saved: u64) -> Option<Spill> {
        self.outbox.spill(now - late, saved)
    }

    /// Also sends what an earlier start had spilled, if the servers lack it. Give the latest start first.
    pub fn inherit(&mut self, start: Incarnation, deltas: Vec<Unsent>) {
        self.outbox.inherit(start, deltas.iter().map(|it| &*it.0));
    }

    /// Whether the servers may still need what was inherited from `start`.
    pub fn is_resending(&self, start: Incarnation) -> bool {
        self.outbox.holds(start)
    }

    /// The mapping from this host's clock to fleet seconds.
    pub fn time(&self) -> FleetTime {
        self.clock.time()
    }

    /// The same, once it has been learned from the servers, by this agent or an earlier one.
    pub fn learned_time(&self) -> Option<FleetTime> {
        self.clock.learned()
    }

    /// Takes the last agent's [`HostFeed::learned_time`], which holds until a server is heard.
    pub fn resume_time(&mut self, now: Mono, earlier: FleetTime) {
        // The second that is open may have begun just before.
        self.maker.lived.follow_another(earlier.second(now).saturating_sub(1));
        self.clock.resume(earlier);
    }

    /// How many deltas wait for receipts, and how many were dropped without one.
    pub fn backlog(&self) -> (usize, u64) {
        (self.outbox.len(), self.outbox.dropped)
    }

    /// Replaces any unconfirmed status of the same task.
    pub fn push_status(&mut self, status: TaskStatus) {
        self.reports.push_status(status);
    }

    /// Replaces any unconfirmed CPU time of the same launch.
    pub fn push_cpu_time(&mut self, time: tailbound_wire::CpuTime) {
        self.reports.push_cpu_time(time);
    }

    /// Replaces any unconfirmed seal of the same folder.
    pub fn push_seal(&mut self, id: tailbound_wire::VolumeId, seal: tailbound_wire::Seal) {
        self.reports.push_seal(id, seal);
    }

    /// Replaces any unconfirmed count of the tasks that the assignment does not name.
    pub fn push_strays(&mut self, strays: Strays) {
        self.reports.push_strays(strays);
    }

    /// Takes what any hello is to say is alive. Returns whether the first can now be sent.
    pub fn handle_alive(&mut self, alive: BTreeMap<TaskId, Alive>) -> bool {
        self.hello.alive.replace(alive).is_none()
    }

    /// Queues a notice for the log.
    pub fn push_notice(&mut self, notice: Notice) {
        self.reports.push_notice(notice);
    }

    /// The agent can start tasks. If these calls stop, digests say that it is blocked.
    pub fn handle_at_work(&mut self, now: Mono) {
        self.at_work = Some(now);
    }

    /// Every task that had exited by `through` has had its status pushed. The `unconfirmed` count as
    /// ready, though each may have been failing its check since the given time.
    pub fn handle_watched(&mut self, through: Mono, unconfirmed: Vec<(TaskId, Mono)>) {
        (self.watched, self.unconfirmed) = (Some(through), unconfirmed);
    }

    /// Takes what digests are to say of the tasks' processes.
    pub fn handle_supervised(&mut self, supervised: Supervised) {
        self.supervised = supervised;
    }

    /// Takes a digest whose oldest ingredient was measured at `oldest`.
    pub fn push_digest(&mut self, digest: Digest, oldest: Mono) {
        // Batch tasks say nothing about a service, and on a busy host one is always unconfirmed.
        let is_replica = |task: &TaskId| {
            self.held.as_ref().and_then(|held| held.tasks.get(task)).is_some_and(|it| !it.batch)
        };
        let blocked = self.at_work.is_some_and(|at| oldest.since(at) > MAX_MEASUREMENT_AGE);
        let unwatched = Unwatched {
            exits: self.watched.map_or(Duration::ZERO, |through| oldest.since(through)),
            checks: self
                .unconfirmed
                .iter()
                .map(|(task, since)| (*task, oldest.since(*since)))
                .collect(),
        };
        let awaited_report = self.reports.awaited(is_replica);
        // The router may run on CPUs that tasks do not get.
        let router_cpu = self.calls.cpu(oldest).min(digest.other_cpu);
        let supervised = self.supervised.clone();
        let digest =
            Digest { awaited_report, blocked, unwatched, router_cpu, supervised, ..digest };
        self.digests += 1;
        let (sequence, echoes) = (self.digests, self.replicas.echoes(oldest));
        self.digest = Some(FromHost::Digest { sequence, echoes, digest: Arc::new(digest) });
        self.digest_due = true;
    }

    /// Takes requests that were not handed over before. `closed` names a fleet second for which
    /// `windows` lists every measured task; each second is closed once, even if it is empty.
    pub fn push_sketches(&mut self, now: Mono, closed: Option<u64>, mut windows: Vec<JobWindow>) {
        windows.extend(self.calls.take(self.clock.time(), closed));
        if let Some(delta) = self.maker.make((now, &self.clock), &self.hello.host, closed, windows)
        {
            self.outbox.push(now, delta, self.clock.learned().is_none().then(|| self.clock.time()));
        }
    }

    /// Takes a report from one of the router's workers, or `None` when that worker has gone. Its
    /// windows go up with the next sketches.
    pub fn push_calls(&mut self, now: Mono, worker: u64, report: Option<RouterReport>) {
        let (is_gateway, had_jobs) = (self.hello.host.is_gateway(), self.calls.has_jobs());
        let (mut said, mut jobs, mut at) = (CallReport::default(), BTreeSet::new(), now);
        if let Some(mut report) = report {
            (said, at) = (std::mem::take(&mut report.calls), report.at);
            jobs.extend(report.jobs.iter().copied());
            // A router's callers are on its own host, but a gateway's come over the network.
            if is_gateway && self.is_relay_silent(now) {
                self.calls.doubt_if_idle(now, &report);
            }
            self.calls.handle_report(now, worker, report);
        } else {
            self.calls.handle_gone(now, worker);
            if !self.calls.is_leaving() {
                return;
            }
        }
        // A router's last word is that it serves no job. A gateway's silence always means something.
        if (!jobs.is_empty() || had_jobs || is_gateway) && self.calls.refuses_from().is_none() {
            said.proxies = [(self.hello.host.clone(), Vec::from_iter(jobs))].into();
            said.leaving.extend(self.calls.is_leaving().then(|| self.hello.host.clone()));
        }
        if !said.is_empty() {
            let (second, caller) = (self.time().second(at), CallerId::from(&self.hello.host));
            let unsent = self.call_report.take().filter(|(earlier, _)| *earlier == second);
            let (_, mut calls) = unsent.unwrap_or_default();
            said.sign(caller);
            calls.merge(&said);
            calls.thin(SAMPLED_REPLICAS, second ^ u64::from(caller.0) << 32);
            self.call_report = Some((second, calls));
        }
    }

    /// A gateway has stopped taking clients. Unless they had left it, its seconds from now on are not covered.
    pub fn handle_closed(&mut self, now: Mono) {
        self.calls.handle_closed(now);
    }

    fn is_relay_silent(&self, now: Mono) -> bool {
        self.heard > Mono(0) && now.since(self.heard) > HOST_PATIENCE
    }

    /// Counts an attempt at a batch task that has ended. It goes up with the next sketches.
    pub fn push_attempt(&mut self, now: Mono, attempt: Attempts) {
        self.maker.attempts.entry(self.clock.time().second(now)).or_default().merge(attempt);
    }

    /// The host has a new relay, and what it sent through the last one may be lost.
    pub fn handle_attached(&mut self) {
        self.digest_due = self.digest.is_some();
        self.repeat_requests();
    }

    fn repeat_requests(&mut self) {
        self.hello_at = self.hello_at.map(|_| Mono(0));
        self.interrupted = true;
        self.reports.hurry();
    }

    /// Takes a message from the relay. `own` is a fresh reading of the host's wall clock.
    pub fn handle_down(&mut self, now: Mono, own: FleetTime, down: Down) -> Option<HostEvent> {
        self.heard = now;
        match down {
            Down::Pulse(beacons) => self.handle_pulse(now, own, &beacons),
            Down::Load(load) => self.relay.handle_load(load),
            Down::Host(
                host,
                start,
                ToHost::Receipt { replica, through, mut stored, heard, mut done },
            ) if host == self.hello.host => {
                // Servers that have gone back to release 0.5 each count for themselves.
                if replica != Receipt::MAJORITY {
                    (start == self.hello.incarnation).then_some(())?;
                    stored = self.replicas.handle_stored(replica, stored);
                    self.lacked.insert(replica, through);
                }
                if done.is_empty() {
                    done.push_mut((start, Ranges::default())).1.insert(0..stored.saturating_add(1));
                }
                self.outbox.handle_receipt((start, heard), &done);
            }
            Down::Host(host, incarnation, message)
                if host == self.hello.host && incarnation == self.hello.incarnation =>
            {
                return self.handle_message(now, message);
            }
            Down::Host(..)
            | Down::Members(_)
            | Down::Probe(_)
            | Down::Revoked(_)
            | Down::Register(_)
            | Down::Mark(_)
            | Down::Listing(_) => {}
        }
        None
    }

    /// What the leader has all hosts pace their batch writers for.
    pub fn shield(&self, now: Mono) -> Option<tailbound_wire::Shield> {
        self.shield.filter(|(_, at)| now.since(*at) < SHIELD_LEASE).map(|(shield, _)| shield)
    }

    fn handle_pulse(&mut self, now: Mono, own: FleetTime, beacons: &[Beacon]) {
        self.relay.handle_pulse();
        self.clock.handle_beacons(now, own, beacons);
        self.replicas.handle_pulse(now, beacons);

        if let Some(leader) = beacons.iter().find(|beacon| beacon.leading) {
            self.shield = leader.shield.map(|shield| (shield, now));
        }
        let leaders = || beacons.iter().filter(|beacon| beacon.leading).map(|one| one.replica);
        if !leaders().any(|leader| Some(leader) == self.leader)
            && let Some(leader) = leaders().next()
        {
            self.leader = Some(leader);
            self.repeat_requests();
        }
    }

    fn handle_message(&mut self, now: Mono, message: ToHost) -> Option<HostEvent> {
        match message {
            ToHost::Assignment(assignment) => return self.adopt(assignment),
            ToHost::Diff(diff) => {
                let held = self.held.as_ref().filter(|held| held.version < diff.version)?;
                match diff.apply(held) {
                    Some(next) => return self.adopt(Arc::new(next)),
                    None => self.interrupted = true,
                }
            }
            ToHost::Introduce => drop(self.hello_at.get_or_insert(now)),
            ToHost::Refused(reason) => return self.hello_at.map(|_| HostEvent::Refused(reason)),
            ToHost::Namesake => return self.hello_at.map(|_| HostEvent::Namesake),
            ToHost::Confirmed(sequence) => self.reports.handle_confirmed(sequence),
            ToHost::Time(answer) => self.clock.handle_answer(answer),
            ToHost::Attestation(..)
            | ToHost::KeyWanted
            | ToHost::Piece(_)
            | ToHost::Sealed { .. }
            | ToHost::Receipt { .. } => {}
            ToHost::Floor(order) => {
                let new = self.floors.insert(order);
                if self.floors.len() > FLOORS_REMEMBERED {
                    self.floors.pop_first();
                }
                return new.then_some(HostEvent::Floor(order));
            }
            ToHost::Question { replica, number, question, reply_key } => {
                return Some(HostEvent::Question { replica, number, question, reply_key });
            }
        }
        None
    }

    fn adopt(&mut self, assignment: Arc<Assignment>) -> Option<HostEvent> {
        let held = self.held.as_ref().map(|held| held.version);
        if assignment.incarnation != self.hello.incarnation || Some(assignment.version) < held {
            return None;
        }
        // If it is ever asked for another Hello, some other start may have taken its place.
        self.hello.may_be_copy = true;
        if self.hello_at.take().is_some() {
            self.reports.hurry();
        }
        (Some(assignment.version) > held).then(|| {
            self.held = Some(assignment.clone());
            HostEvent::Assignment(assignment)
        })
    }

    /// What should go to the relay now, urgent messages first.
    pub fn poll(&mut self, now: Mono) -> Vec<Up> {
        let mut urgent = Vec::new();
        let slowdown = if self.relay.load.is_busy() { BUSY_SLOWDOWN } else { 1 };
        match self.hello_at {
            Some(at) if now >= at && self.hello.alive.is_some() => {
                self.hello_at = Some(now + HELLO_INTERVAL * slowdown);
                urgent.push(FromHost::Hello(self.hello.clone()));
            }
            Some(_) => {}
            None => urgent.extend(self.held.as_ref().and_then(|held| {
                Some(FromHost::Report(self.reports.poll(now, &self.hello, slowdown)?, held.version))
            })),
        }
        if let Some(held) = &self.held
            && (self.interrupted || self.digest_due || now >= self.holding_at)
        {
            urgent.push(FromHost::Holding {
                version: held.version,
                interrupted: self.interrupted,
                can_move: self.can_move,
                via: None,
                heard: self.leader.and_then(|leader| self.replicas.latest(leader)),
            });
            self.holding_at = now + HOLDING_INTERVAL;
        }
        if self.digest_due {
            urgent.extend(self.digest.clone());
        }
        // Receipts come down the way that a host's messages went up, and a gateway has no other to send.
        let is_due = self.hello.host.is_gateway() && (self.interrupted || now >= self.holding_at);
        self.holding_at = if is_due { now + HOLDING_INTERVAL } else { self.holding_at };
        if self.clock.poll_question(now) || is_due {
            urgent.push(FromHost::AskTime(now));
        }
        (self.interrupted, self.digest_due) = (false, false);

        let wrap = |message| Up::Host(self.hello.host.clone(), self.hello.incarnation, message);
        let mut out = Vec::from_iter(urgent.into_iter().map(wrap));
        out.extend(self.call_report.take().map(|(second, calls)| Up::Calls(second, calls)));
        // A server could not tell whether a delta's date is wrong, or its own clock.
        if let Some(time) = self.clock.learned() {
            self.outbox.handle_time(now, time, self.clock.own());
            // A relay may be too busy even to say so.
            let (is_silent, allowance) = (self.is_relay_silent(now), &mut self.allowance);
            allowance.refill(now, if is_silent { Some(0.0) } else { self.relay.load.limit });
            out.extend(self.outbox.poll(now, allowance).into_iter().map(|(way, it)| way.carry(it)));
            for (replica, through) in std::mem::take(&mut self.lacked) {
                out.extend(self.outbox.lost_after(through).map(|it| Up::Resent(replica, it)));
            }
        }
        out
    }
}

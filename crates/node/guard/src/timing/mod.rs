//! Following the packets at committed tasks' ports, on a thread of its own.
//!
//! Every packet on the machine passes a tap's filter, so there is a tap only while a port is watched.
//! Its ring grows with the traffic. Opening and closing one wait for every CPU, which is why the
//! control thread does neither.

mod bypass;
mod delivery;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tailbound_isolation::{Nat, Receivers, Sockets, Stacked, Tap, TaskGroup, takes};
use tailbound_model::{Mono, TaskId};
use tailbound_requests::{Legacy, Limits, Patterns, Ports, Segment, Traffic};
use tailbound_transport::{clock, vital};
use tokio::sync::oneshot;

use crate::{
    addresses::Addresses,
    handover::Legacies,
    inner::{Caller, Inner},
    redirects::{Door, Redirects, find_doors},
};

/// A ring is to hold the packets of this long, in case the thread waits for a CPU.
const SLACK: Duration = Duration::from_millis(300);
const MAX_RING: usize = 16 * Tap::SMALL;
/// The traffic is measured over at least this long.
const STRETCH: Duration = Duration::from_millis(100);
/// How long the thread waits for packets before it looks whether they are still wanted.
const NAP: Duration = Duration::from_millis(500);
/// Waking for each block costs more than reading it, so the thread rests this long after it has caught
/// up. It does not while whole packets are copied, as one download could fill the ring meanwhile.
const REST: Duration = Duration::from_millis(40);
/// How often it looks whether network devices have been stacked differently, and which threads receive.
const RESTACK: Duration = Duration::from_secs(5);
/// A packet is stamped a little before it is in the ring, and several CPUs' are not quite in order.
const DISORDER: Duration = Duration::from_millis(2);
/// Within this much of the packets before it, a packet's timestamp has not seen the clock step.
const BELIEVABLE: Duration = Duration::from_millis(500);
/// The blocks that the control thread reads itself, so that its figures are fresh.
const BLOCKS_IN_A_TICK: usize = 16;
/// How long after a tap was refused another is tried.
const RETRY: Duration = Duration::from_secs(2);
/// A task's call to itself may pass on a request that came to its main port within this long.
const PASSING_ON: Duration = Duration::from_secs(1);
/// How often it looks for ports that are redirected to tasks'. After a slow look it rests longer, so
/// that looks take one part in `THRIFT` of the time.
const DOOR_SEARCH: Duration = Duration::from_secs(1);
const THRIFT: u32 = 50;
/// The kernel keeps a connection for this long after a reset, and longer after a close.
const LONGEST_REST: Duration = Duration::from_secs(10);
/// The end of a task that has not ended.
const NEVER: Mono = Mono(u64::MAX);

struct Watch {
    ports: Vec<u16>,
    /// Those on which something has been seen to listen.
    listening: Vec<u16>,
    /// Where it listens, unless these ports are its own at every address.
    bound: Vec<SocketAddr>,
    /// The other addresses at which those ports have been called.
    elsewhere: BTreeSet<IpAddr>,
    /// When the task ended. Later packets are not its own.
    until: Mono,
    /// Whether it may have taken requests before it was watched.
    is_adopted: bool,
    inner: Inner,
    /// When a client last wrote to its main port, which is the last of `ports`.
    asked: Option<Mono>,
    connections: Ports,
    /// Whether the filter passes its packets whole.
    whole: bool,
}

impl Watch {
    fn new(task: &TaskGroup, mut connections: Ports, is_new: bool) -> Self {
        if !is_new {
            // The filter has yet to pass its packets.
            connections.lose_packets(clock::now() + STRETCH);
        }
        Self {
            ports: Vec::new(),
            listening: Vec::new(),
            bound: Vec::new(),
            elsewhere: BTreeSet::new(),
            until: NEVER,
            is_adopted: !is_new,
            asked: None,
            inner: Inner::new(task.clone()),
            connections,
            whole: false,
        }
    }

    fn is_at(&self, called: SocketAddr) -> bool {
        self.bound.is_empty() || self.bound.iter().any(|&bound| takes(bound, called))
    }

    /// The kernel may lend a port on which nothing listens to any program's outgoing connection.
    fn follow(&mut self, at: Mono, segment: &mut Segment<'_>, sockets: &mut Option<Sockets>) {
        let (address, port) = (segment.service.ip(), segment.service.port());
        if !self.is_at(segment.service) {
            // A reply from an address at which no request was seen is its own, translated.
            self.elsewhere.extend((!segment.outgoing).then_some(address));
            if self.elsewhere.contains(&address) {
                return;
            }
        }
        let is_listening = self.listening.contains(&port);
        if !is_listening && segment.is_acceptance() {
            self.listening.push(port);
        }
        let is_main = self.ports.last() == Some(&port);
        if is_main && segment.is_asking() {
            self.asked = Some(at);
        }
        // A proxy may listen where nobody watches, and its calls are then the only sign of requests.
        let may_pass_on = !is_main && self.asked.is_some_and(|asked| at.since(asked) < PASSING_ON);
        let caller = match self.ports.len() {
            1 => Caller::Client,
            _ => self.inner.caller(at, segment, may_pass_on, sockets),
        };
        segment.may_be_own = caller == Caller::Gone;
        if caller != Caller::Itself && (is_listening || segment.opens || segment.resets) {
            self.connections.follow(at, segment);
        }
    }

    /// What has happened up to `seen`, by one of the ways to `take` that.
    fn take(&mut self, seen: Mono, take: fn(&mut Ports, Mono) -> Traffic) -> Traffic {
        let traffic = take(&mut self.connections, seen.min(self.until));
        Traffic { listens: traffic.listens || !self.listening.is_empty(), ..traffic }
    }
}

#[derive(Default)]
struct State {
    tap: Option<Tap>,
    refused: bool,
    stopped: bool,
    tasks: BTreeMap<TaskId, Watch>,
    /// In order of their ports, and then of their ends.
    owners: Vec<(u16, Mono, TaskId)>,
    addresses: Addresses,
    sockets: Option<Sockets>,
    redirects: Redirects,
    receivers: Receivers,
    /// Launches that wait for a tap, and go ahead when these are dropped.
    launches: Vec<oneshot::Sender<()>>,
    /// Every packet before this has been followed.
    seen: Mono,
    /// When the ring was last found to have overflowed, until it has been read up to then.
    gap: Option<Mono>,
    /// What the packets have taken up in the ring, and how many it has had no room for.
    bytes: usize,
    lost: u64,
    /// The last moment at which there was no tap.
    untapped: Mono,
    /// How replies have lately fared on the network.
    delivery: Option<tailbound_wire::Delivery>,
}

impl State {
    fn filter(&mut self) -> Vec<(u16, u32)> {
        let mut ports = BTreeMap::<u16, u32>::new();
        for watch in self.tasks.values_mut() {
            watch.whole = watch.connections.wants_whole_packets();
            let copied = if watch.whole { Tap::WHOLE } else { Tap::START };
            let doors = self.redirects.doors.iter().filter(|door| watch.ports.contains(&door.1));
            for &port in watch.ports.iter().chain(doors.map(|door| &door.0)) {
                ports.entry(port).and_modify(|most| *most = copied.max(*most)).or_insert(copied);
            }
        }
        Vec::from_iter(ports)
    }

    /// Taps the doors that are new. Each connection that has come through one since the last search, which
    /// was for the ports `searched`, had a request. At other ports they may be an earlier task's or agent's.
    fn add_doors(&mut self, mut found: BTreeMap<Door, u64>, searched: &BTreeSet<u16>) {
        found.retain(|door, _| self.redirects.doors.insert(*door));
        for watch in self.tasks.values_mut().filter(|watch| watch.until == NEVER) {
            for ((_, port), &count) in found.iter().filter(|it| watch.ports.contains(&it.0.1)) {
                if searched.contains(port) {
                    watch.connections.miss(count);
                } else {
                    watch.connections.lose_packets(clock::now());
                }
            }
        }
        if !found.is_empty() {
            self.set_filter();
        }
    }

    fn set_filter(&mut self) {
        let owners = self
            .tasks
            .iter()
            .flat_map(|(&id, watch)| watch.ports.iter().map(move |&port| (port, watch.until, id)));
        self.owners = owners.collect();
        self.owners.sort_unstable();
        let ports = self.filter();
        if let Some(Err(error)) = self.tap.as_ref().map(|tap| tap.watch(&ports)) {
            self.refuse(&error);
        }
    }

    fn refuse(&mut self, error: &tailbound_isolation::Error) {
        if !std::mem::replace(&mut self.refused, true) {
            tracing::warn!(%error, "requests are timed by their spans, and not at their ports");
        }
        self.launches.clear();
    }

    /// Until there is a tap, requests go unseen at each task that was adopted.
    fn note_untapped(&mut self, now: Mono) {
        if self.tap.is_none() {
            self.untapped = self.untapped.max(now);
            let adopted = self.tasks.values_mut().filter(|it| it.is_adopted);
            adopted.for_each(|watch| watch.connections.lose_packets(now));
        }
    }

    /// Follows the packets of one block, and says whether there was one.
    fn read_block(&mut self) -> bool {
        let Some(tap) = &mut self.tap else { return false };
        let (now, kernel_now, is_empty) = (clock::now(), Tap::now(), tap.is_empty());
        let (earliest, mut latest, mut known) = (self.seen - BELIEVABLE, self.seen, None);
        let bytes = tap.read_block(|packet| {
            let at = (now - kernel_now.saturating_sub(packet.at)).max(earliest);
            latest = latest.max(at - DISORDER);
            let Some(mut segment) = Segment::parse(packet.bytes, packet.length, packet.outgoing)
            else {
                return;
            };
            self.redirects.translate(&mut segment);
            let (address, port) = (segment.service.ip(), segment.service.port());
            let place = self.owners.partition_point(|it| (it.0, it.1) < (port, at));
            if let Some((.., task)) = self.owners.get(place).filter(|it| it.0 == port)
                && (known == Some(address) || self.addresses.is_local(address, at))
                && let Some(watch) = self.tasks.get_mut(task)
            {
                known = Some(address);
                watch.follow(at, &mut segment, &mut self.sockets);
            } else if segment.is_refusal() && self.addresses.is_local(address, at) {
                // The kernel forgets a refused connection at once, so it may have been any task's.
                for watch in self.tasks.values_mut().filter(|watch| watch.until == NEVER) {
                    if watch.ports.iter().any(|&own| self.redirects.doors.contains(&(port, own))) {
                        watch.connections.miss(1);
                    }
                }
            }
        });
        let lost = bytes.map_or(0, |_| tap.take_lost());
        self.seen = if is_empty { latest.max(now - DISORDER) } else { latest };
        self.bytes += bytes.unwrap_or(0);
        // The agent may have been paused since it last looked at the clock and the ring.
        self.note_loss(clock::now(), lost, is_empty && bytes.is_none());
        if self.tasks.values().any(|watch| watch.whole != watch.connections.wants_whole_packets()) {
            self.set_filter();
        }
        bytes.is_some()
    }

    /// What the ring holds came before the packets that it had no room for, and still counts. But where
    /// the gap lies is not known, so nothing that waits is believed until the ring has been read past it.
    fn note_loss(&mut self, now: Mono, lost: u64, is_empty: bool) {
        if lost > 0 && self.lost == 0 {
            tracing::warn!(lost, "the packet ring overflowed, so some requests go uncounted");
        }
        self.lost += lost;
        self.gap = (lost > 0).then_some(now).or(self.gap);
        if let Some(gap) = self.gap {
            self.tasks.values_mut().for_each(|watch| watch.connections.lose_packets(now));
            self.gap = (self.seen < gap && !is_empty).then_some(gap);
        }
    }
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// Every thread waits on it.
    wanted: Condvar,
}

/// The ports that are watched. Dropping it ends its threads.
pub(crate) struct Timing(Arc<Shared>);

impl Timing {
    /// Starts the threads, which have nothing to do yet.
    pub fn start() -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        shared.state.lock().sockets = Sockets::open().ok();
        let theirs = shared.clone();
        vital::thread("tap", move || run(&theirs))?;
        if let (Ok(one), Ok(all)) = (Nat::open(), Nat::open()) {
            shared.state.lock().redirects.nat = Some(one);
            let theirs = shared.clone();
            vital::thread("nat", move || search_doors(&theirs, all))?;
        }
        if let Ok(sockets) = Sockets::open() {
            let theirs = shared.clone();
            vital::thread("bypass", move || bypass::run(&theirs, sockets))?;
        }
        Ok(Self(shared))
    }

    /// Follows a task's `ports`, where a request is late by `limits`. If it `is_new`, it has taken
    /// no request yet.
    pub fn watch(
        &self,
        task: &TaskGroup,
        ports: &[u16],
        limits: Limits,
        patterns: &Arc<Patterns>,
        is_new: bool,
    ) {
        let mut state = self.0.state.lock();
        let begin = || Watch::new(task, Ports::new(limits, patterns.clone()), is_new);
        let watch = state.tasks.entry(task.key().task).or_insert_with(begin);
        watch.connections.renew(limits, patterns.clone());
        watch.ports = ports.into();
        state.set_filter();
        self.0.wanted.notify_all();
    }

    /// Notes that something listens on these of a task's ports.
    pub fn listens(&self, task: TaskId, ports: &[u16]) {
        if let Some(Watch { listening, .. }) = self.0.state.lock().tasks.get_mut(&task) {
            listening.retain(|port| !ports.contains(port));
            listening.extend(ports);
        }
    }

    /// Leaves out what comes to a task's ports at other addresses than these, if there are any.
    pub fn confine(&self, task: TaskId, bound: &[SocketAddr]) {
        if let Some(watch) = self.0.state.lock().tasks.get_mut(&task) {
            watch.bound = bound.into();
        }
    }

    /// How replies have lately fared on the network.
    pub fn delivery(&self) -> Option<tailbound_wire::Delivery> {
        self.0.state.lock().delivery
    }

    /// Notes that clients are being sent to a task.
    pub fn publish(&self, task: TaskId, now: Mono) {
        if let Some(watch) = self.0.state.lock().tasks.get_mut(&task) {
            watch.connections.publish(now);
        }
    }

    /// Drops `done` once the task's packets are being copied, or will not be.
    pub fn when_tapped(&self, task: TaskId, done: oneshot::Sender<()>) {
        let mut state = self.0.state.lock();
        if state.tap.is_none() && !state.refused && state.tasks.contains_key(&task) {
            state.launches.push(done);
        }
    }

    /// Notes that a task has ended, and says whether it is watched and so may have packets to come.
    pub fn end(&self, task: TaskId, now: Mono) -> bool {
        let mut state = self.0.state.lock();
        let Some(watch) = state.tasks.get_mut(&task) else { return false };
        watch.until = watch.until.min(now);
        state.set_filter();
        true
    }

    /// Whether the ring holds no more packets from before that moment.
    pub fn has_seen(&self, moment: Mono) -> bool {
        let state = self.0.state.lock();
        state.tap.is_none() || moment < state.seen
    }

    /// Stops following a task's ports, and gives what is left of their traffic.
    pub fn forget(&self, task: TaskId) -> Option<Traffic> {
        let mut state = self.0.state.lock();
        let (mut watch, seen) = (state.tasks.remove(&task)?, state.seen);
        state.set_filter();
        let traffic = watch.take(seen, Ports::take_last);
        Some(Traffic { unknown: traffic.unknown + traffic.served as u64, ..traffic })
    }

    /// What has happened at each watched task's ports. There is nothing if packets may not be read.
    pub fn take(&self) -> BTreeMap<TaskId, Traffic> {
        self.take_by(BLOCKS_IN_A_TICK, Ports::take)
    }

    /// Likewise with all that the ring holds, for an agent that stops.
    pub fn take_last(&self) -> BTreeMap<TaskId, Traffic> {
        self.take_by(16 * BLOCKS_IN_A_TICK, Ports::take_last)
    }

    fn take_by(
        &self,
        blocks: usize,
        take: fn(&mut Ports, Mono) -> Traffic,
    ) -> BTreeMap<TaskId, Traffic> {
        let mut state = self.0.state.lock();
        if state.refused {
            return BTreeMap::new();
        }
        (0..blocks).take_while(|_| state.read_block()).for_each(drop);
        let seen = if state.tap.is_some() { state.seen } else { clock::now() };
        state.note_untapped(seen);
        let (receiving_wait, untapped) = (state.receivers.take_longest_wait(), state.untapped);
        let take = |(&task, watch): (&TaskId, &mut Watch)| {
            (task, Traffic { receiving_wait, untapped, ..watch.take(seen, take) })
        };
        state.tasks.iter_mut().map(take).collect()
    }

    /// What the next agent should know of each task's ports.
    pub fn legacies(&self) -> Legacies {
        let legacy = |(&id, watch): (&TaskId, &Watch)| {
            let mut legacy = watch.connections.legacy();
            legacy.listening.clone_from(&watch.listening);
            (id, legacy)
        };
        self.0.state.lock().tasks.iter().map(legacy).collect()
    }

    /// Takes what the last agent knew of a watched task's.
    pub fn inherit(&self, task: TaskId, legacy: Legacy) {
        self.listens(task, &legacy.listening);
        if let Some(watch) = self.0.state.lock().tasks.get_mut(&task) {
            watch.connections.inherit(legacy);
        }
    }

    /// Whether ports are watched, and the tap is still to be opened.
    pub fn is_opening(&self) -> bool {
        let state = self.0.state.lock();
        state.tap.is_none() && !state.refused && !state.tasks.is_empty()
    }

    /// Whether packets may not be read.
    pub fn is_refused(&self) -> bool {
        self.0.state.lock().refused
    }

    /// The packets that the ring has had no room for.
    pub fn lost_packets(&self) -> u64 {
        self.0.state.lock().lost
    }
}

impl Drop for Timing {
    fn drop(&mut self) {
        self.0.state.lock().stopped = true;
        self.0.wanted.notify_all();
    }
}

fn run(Shared { state, wanted }: &Shared) {
    crate::control::raise_priority();
    let (mut state, mut measured, mut stacked) = (state.lock(), clock::now(), Mono(0));
    while !state.stopped {
        let Some(tap) = state.tap.as_ref().filter(|_| !state.tasks.is_empty() && !state.refused)
        else {
            if let Some(unwanted) = state.tap.take() {
                MutexGuard::unlocked(&mut state, || drop(unwanted));
            } else if state.tasks.is_empty() {
                state.launches.clear();
                state.receivers.follow(&[]);
                wanted.wait(&mut state);
            } else {
                open(&mut state, Tap::SMALL);
                if state.refused {
                    wanted.wait_for(&mut state, RETRY);
                }
            }
            continue;
        };
        let (bell, ring) = (tap.bell(), tap.ring_bytes());
        let rest =
            if state.tasks.values().any(|watch| watch.whole) { Duration::ZERO } else { REST };
        MutexGuard::unlocked(&mut state, move || {
            thread::sleep(rest);
            bell.wait(NAP);
        });
        while state.read_block() {
            MutexGuard::bump(&mut state);
        }
        if clock::now().since(stacked) >= RESTACK {
            let devices = MutexGuard::unlocked(&mut state, Stacked::read).unwrap_or_default();
            if state.tap.as_mut().is_some_and(|tap| tap.has_changed(devices)) {
                state.set_filter();
            }
            let threads = MutexGuard::unlocked(&mut state, Receivers::list);
            state.receivers.follow(&threads);
            stacked = clock::now();
        }
        let stretch = clock::now().since(measured);
        if stretch >= STRETCH {
            let needed = std::mem::take(&mut state.bytes) as f64 * SLACK.div_duration_f64(stretch);
            measured = clock::now();
            if needed > ring as f64 && ring < MAX_RING {
                open(&mut state, (needed as usize).next_power_of_two().min(MAX_RING));
                (state.bytes, measured) = (0, clock::now());
            }
        }
    }
}

/// A large table takes long to walk, which the thread that reads packets cannot wait for.
fn search_doors(Shared { state, wanted }: &Shared, mut nat: Nat) {
    let (mut state, mut searched) = (state.lock(), BTreeSet::new());
    while !state.stopped {
        let ports = BTreeSet::from_iter(state.owners.iter().map(|owner| owner.0));
        state.redirects.doors.retain(|door| ports.contains(&door.1));
        if ports.is_empty() {
            searched.clear();
            wanted.wait(&mut state);
            continue;
        }
        let cpu = clock::thread_cpu();
        let found = MutexGuard::unlocked(&mut state, || find_doors(&mut nat, &ports));
        let rest = DOOR_SEARCH.max((clock::thread_cpu() - cpu) * THRIFT);
        state.add_doors(found, &std::mem::replace(&mut searched, ports));
        // A task that is taken over may have doors already.
        let is_idle = |state: &mut State| {
            !state.stopped && state.owners.iter().all(|owner| searched.contains(&owner.0))
        };
        wanted.wait_while_for(&mut state, is_idle, rest.min(LONGEST_REST));
    }
}

/// Opens a tap. One that it replaces is read until it has shown every packet from before that, and
/// those that both have seen count once, as any repeated packet does.
fn open(state: &mut MutexGuard<'_, State>, ring_bytes: usize) {
    let open = move || Tap::open(ring_bytes);
    let read_on = |state: &mut MutexGuard<'_, State>| {
        MutexGuard::unlocked(state, || thread::sleep(Duration::from_millis(2)));
        while state.read_block() {}
    };
    let opened = match vital::thread("tap-open", open) {
        Ok(opening) => {
            while !opening.is_finished() {
                read_on(state);
            }
            opening.join().expect("it is vital")
        }
        Err(_no_thread_to_spare) => MutexGuard::unlocked(state, open),
    };
    let tap = match opened.and_then(|tap| tap.watch(&state.filter()).map(|()| tap)) {
        Ok(tap) => tap,
        Err(error) if state.tap.is_none() => return state.refuse(&error),
        Err(error) => return tracing::debug!(%error, "the packet ring cannot grow"),
    };
    let since = clock::now();
    while state.tap.is_some() && state.seen < since {
        read_on(state);
    }
    state.note_untapped(since);
    let earlier = state.tap.replace(tap);
    state.seen = state.seen.max(since);
    if std::mem::take(&mut state.refused) {
        tracing::info!("requests are timed at their ports again");
        state.tasks.values_mut().for_each(|watch| watch.connections.lose_packets(clock::now()));
    }
    state.set_filter();
    state.launches.clear();
    let _or_it_is_closed_here = vital::thread("tap-close", move || drop(earlier));
}

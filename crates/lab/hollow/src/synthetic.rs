//! A real top relay, with hollow hosts in its own process.
//!
//! Each host has its own certificate, assignment, digests and outbox, so the servers see what they would of a whole
//! cell, resends included. Left out are the hosts' connections and sketches, and the lower relays. A [`Rack`] takes their place.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use foldhash::HashMap;
use tailbound_feed::{Bundle, Channel, Down, Load, Probe, Up, Way, callee_of};
use tailbound_hierarchy::{
    Simulated, Uplink,
    relay::{Above, Inside, Relay},
};
use tailbound_model::{HostName, JobId, JobKey, Mono};
use tailbound_transport::{Identity, Listener, Role, clock, enrol::NodeArgs, vital};
use tailbound_wire::{
    Assignment, CallCounts, CallReport, CallStats, Caller, CallerId, MAX_NAMED_CALLERS, Reach,
};
use tokio::{runtime, sync::watch, time::timeout};

use crate::{
    gathering::Gathering,
    host::{self, CLOSE_AFTER_MILLIS, Host},
    subscriptions::Subscriptions,
    tasks::Tasks,
    traffic::{Catalogue, Served},
};

/// One thread keeps up with so many hosts.
const RACK_HOSTS: usize = 8500;
/// A host gets one of so many of the relay's pulses, which is two a second.
const PULSES_PER_TURN: usize = 10;
/// Between so many hosts' windows, the rack takes what has come from the relay.
const CLOSED_AT_ONCE: usize = 512;
/// A host whose tasks are unchanged looks its callees up again after so many seconds.
const CALLS_KEPT: u64 = 16;

/// Enrols the relay as `node`, and plays it and the hosts.
pub(super) async fn serve(
    node: NodeArgs,
    servers: Vec<String>,
    identities: Vec<Identity>,
    catalogue: Arc<Catalogue>,
) -> Result<()> {
    let node = node.enrol(Role::Relay).await?;
    let relay = Relay::new(node.identity.clone(), 1);
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &node.identity, Relay::CALLERS)?;
    let size = identities.len().div_ceil(identities.len().div_ceil(RACK_HOSTS));
    for identities in identities.chunks(size).map(<[_]>::to_vec) {
        let (relay, catalogue) = (relay.clone(), catalogue.clone());
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        vital::thread("rack", move || {
            runtime.block_on(Rack::new(relay, identities, catalogue).run())
        })?;
    }
    relay.serve(listener, Above::Servers(servers)).await;
    Ok(())
}

struct Member {
    name: HostName,
    id: CallerId,
    host: Host,
    assignments: watch::Receiver<Option<Arc<Assignment>>>,
    /// The deltas that it has made.
    deltas: u64,
    /// What it served from each delta on, as far back as it may resend. Its calls come last.
    served: VecDeque<(u64, Vec<Served>)>,
}

/// Some hosts, and what stands for their lower relay.
struct Rack {
    link: Inside,
    members: Vec<Member>,
    places: HashMap<HostName, usize>,
    subscriptions: Subscriptions,
    /// Every job that a host has called.
    callees: BTreeSet<JobKey>,
    load: Load,
    pulses: usize,
    gathered: BTreeMap<(Way, u64), Gathering>,
    proxies: Vec<(HostName, Vec<JobId>)>,
    calls: HashMap<JobId, CallStats>,
}

impl Rack {
    fn new(relay: Arc<Relay>, identities: Vec<Identity>, catalogue: Arc<Catalogue>) -> Self {
        let member = |(index, identity)| {
            let hello = host::hello(&identity, index);
            let (name, uplink) = (hello.host.clone(), Uplink::detached(identity, hello.clone()));
            let assignments = uplink.assignments();
            let host = Host::new(uplink, hello, catalogue.clone());
            Member {
                id: (&name).into(),
                name,
                host,
                assignments,
                deltas: 0,
                served: VecDeque::new(),
            }
        };
        let members = Vec::from_iter(identities.into_iter().enumerate().map(member));
        let places = members.iter().enumerate().map(|(at, it)| (it.name.clone(), at)).collect();
        let (link, subscriptions) = (Inside::attach(relay), Subscriptions::new(None, catalogue));
        let (callees, load, pulses, gathered, proxies, calls) = Default::default();
        Self {
            link,
            members,
            places,
            subscriptions,
            callees,
            load,
            pulses,
            gathered,
            proxies,
            calls,
        }
    }

    async fn run(mut self) {
        let (mut second, close_after) = (0, Duration::from_millis(CLOSE_AFTER_MILLIS.start));
        loop {
            let (now, time) = (clock::now(), self.members[0].host.uplink.clock());
            second = host::unless_stepped(second, time.second(now));
            let window = time.start_of(second)..time.start_of(second + 1);
            if now < window.end + close_after {
                self.listen((window.end + close_after).since(now)).await;
                continue;
            }
            for at in 0..self.members.len() {
                self.close(at, second, &window);
                if at.is_multiple_of(CLOSED_AT_ONCE) {
                    self.listen(Duration::ZERO).await;
                }
            }
            self.send_merged(second);
            second += 1;
        }
    }

    /// Takes what the relay has, or sends within `patience`.
    async fn listen(&mut self, patience: Duration) {
        let (mut pulse, first) = (None, self.pulses);
        for down in timeout(patience, self.link.recv()).await.into_iter().flatten() {
            match down {
                Down::Host(ref name, ..) => {
                    let at = self.places[name];
                    self.members[at].host.uplink.handle_down(down);
                    self.attend(at);
                }
                Down::Pulse(_) => (pulse, self.pulses) = (Some(down), self.pulses + 1),
                Down::Load(load) => self.load = load,
                Down::Listing(update) => self.subscriptions.handle_update(&update),
                _ => {}
            }
        }
        let Some(pulse) = pulse else { return };
        for turn in (first..self.pulses).take(PULSES_PER_TURN) {
            for at in (turn % PULSES_PER_TURN..self.members.len()).step_by(PULSES_PER_TURN) {
                let host = &mut self.members[at].host;
                host.uplink.handle_down(Down::Load(self.load));
                host.uplink.handle_down(pulse.clone());
                host.finish_due(clock::now());
                self.attend(at);
            }
        }
    }

    /// Has a host follow its assignment, and passes on what it has to say.
    fn attend(&mut self, at: usize) {
        let Member { host, assignments, .. } = &mut self.members[at];
        if assignments.has_changed().unwrap_or(false) {
            let new = assignments.borrow_and_update().clone();
            new.iter().for_each(|new| host.assign(new));
        }
        for up in host.uplink.poll() {
            match up {
                Up::Bundle(delta) => self.gather(at, Way::New, delta),
                Up::Again(delta) => self.gather(at, Way::Again, delta),
                Up::Alone(delta) => self.gather(at, Way::Alone, delta),
                Up::Wants(_) => {}
                up => self.link.send(up),
            }
        }
    }

    fn gather(&mut self, at: usize, way: Way, delta: Bundle) {
        let (name, served) = (&delta.contributors[0], &mut self.members[at].served);
        while served.get(1).is_some_and(|(first, _)| *first <= name.kept_from) {
            served.pop_front();
        }
        let (second, _) = *name.closes.as_ref().expect("each delta closes a second");
        let (_, served) =
            served.iter().rfind(|(first, _)| *first <= name.sequence).expect("it is kept");
        self.gathered.entry((way, second)).or_default().push(delta, served);
        if way == Way::Alone {
            let alone = self.gathered.remove(&(way, second)).and_then(|it| it.finish(second));
            alone.into_iter().for_each(|bundle| self.link.send(way.carry(bundle)));
        }
    }

    fn close(&mut self, at: usize, second: u64, window: &Range<Mono>) {
        let member = &mut self.members[at];
        let mut served = member.host.measure(second, window);
        let last = member.served.back().map(|(_, last)| last);
        let is_same = last
            .is_some_and(|last| last.iter().filter(|it| callee_of(it.job).is_none()).eq(&served));
        member.deltas += 1;
        if !is_same || (second + at as u64).is_multiple_of(CALLS_KEPT) {
            let callees =
                member.assignments.borrow().as_deref().map(Tasks::callees).unwrap_or_default();
            served.extend(self.subscriptions.calls(&callees));
            self.callees.extend(callees);
            if last != Some(&served) {
                member.served.push_back((member.deltas, served));
            }
        }
        let served = member.served.back().into_iter().flat_map(|(_, served)| served);
        let mut called = Vec::from_iter(served.filter_map(|it| callee_of(it.job)));
        called.sort_unstable();
        for job in &called {
            // Calls are not dealt out by the callees' rates, and must not make them grow.
            let (stats, counts) = (
                self.calls.entry(*job).or_default(),
                CallCounts { requests: 1, ..CallCounts::default() },
            );
            match stats.named.len() < MAX_NAMED_CALLERS {
                true => stats.named.push(Caller { id: member.id, reach: Reach::Reached, counts }),
                false => stats.others.merge(&counts),
            }
        }
        self.proxies.extend((!called.is_empty()).then(|| (member.name.clone(), called)));
        member.host.uplink.sketches(Some(second), Vec::new());
        self.attend(at);
    }

    fn send_merged(&mut self, second: u64) {
        let (sent, hosts) = (clock::now(), self.members.len() as u32);
        self.link.send(Up::Probe(Probe { channel: Channel::Urgent, sent, hosts }));
        for ((way, second), gathering) in std::mem::take(&mut self.gathered) {
            gathering
                .finish(second)
                .into_iter()
                .for_each(|bundle| self.link.send(way.carry(bundle)));
        }
        let (services, proxies) = (self.calls.drain().collect(), self.proxies.drain(..).collect());
        self.link
            .send(Up::Calls(second, CallReport { services, proxies, ..CallReport::default() }));
        self.subscriptions.want(self.callees.clone());
        self.subscriptions
            .poll_wants(sent, 0)
            .into_iter()
            .for_each(|wants| self.link.send(Up::Wants(wants)));
    }
}

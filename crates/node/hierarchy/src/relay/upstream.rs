//! A relay's links to its parents: to every server, or to one relay at a time.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_feed::{
    Channel, Down, Envelope, Lag, Member, Opening, Probe, RELAY_PATIENCE, Topic, Up,
};
use tailbound_model::{Incarnation, Mono};
use tailbound_transport::{Role, Sender, clock, connect_impatiently, vital};
use tokio_util::task::AbortOnDropHandle;

use super::{Above, Relay};
use crate::{
    link::{Broken, Outlet, SHARED_LINGER, every},
    parent::{Parents, Session, UNACKNOWLEDGED},
};

/// Two seconds of the largest cell's digests and reports. Each second, those that newer ones replace are dropped.
const URGENT_QUEUE: usize = 400_000;
/// About 80 MB. Both limits are in [`Up::weight`].
const BULK_QUEUE: usize = 200_000;
/// Resends get only this much of it. A merged bundle that they crowded out would come back as a
/// thousand more resends, and the queue would never empty.
const RESEND_QUEUE: usize = BULK_QUEUE / 4;
/// Nothing is queued for a parent that has been silent for longer; the hosts will repeat it.
const GIVE_UP: Duration = Duration::from_secs(1);
/// A relay that is busy has seen the cell overloaded, and takes a longer silence for slowness.
const GIVE_UP_WHEN_BUSY: Duration = Duration::from_secs(10);
/// A relay that runs offers each parent something several times in this time.
const STALL: Duration = Duration::from_millis(700);
const MEMBERSHIP_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Heard {
    at: Mono,
    /// When the relay last looked at this parent, and when it last found that it had stalled since the look before.
    looked: Mono,
    woke: Option<Mono>,
    /// The replica at the other end, if that is a server.
    replica: Option<Incarnation>,
    is_leader: bool,
    is_relay_busy: bool,
    members: Vec<Member>,
    /// By channel.
    lags: [Lag; 2],
}

/// Where a message goes.
#[derive(Clone, Copy)]
pub(super) struct Way {
    channel: Channel,
    addressee: Option<Incarnation>,
    is_resent: bool,
}

impl Way {
    pub const URGENT: Self = Self { channel: Channel::Urgent, addressee: None, is_resent: false };

    pub fn of(up: &Up) -> Self {
        Self {
            channel: up.channel(),
            addressee: up.addressee(),
            is_resent: matches!(up, Up::Resent(..) | Up::Again(_) | Up::Alone(_)),
        }
    }
}

pub(super) struct Upstream {
    role: Role,
    urgent: Outlet<Envelope>,
    bulk: Outlet<Envelope>,
    heard: Mutex<Heard>,
}

impl Upstream {
    fn start(relay: &Arc<Relay>, role: Role, addresses: Vec<String>) -> Running {
        let (urgent, bulk) = (Outlet::new(URGENT_QUEUE), Outlet::new(BULK_QUEUE));
        let upstream = Arc::new(Self { role, urgent, bulk, heard: Mutex::default() });
        let parents = Parents::new(relay.identity.clone(), addresses, role, RELAY_PATIENCE);
        let session = (relay.clone(), upstream.clone());
        let task = tokio::spawn(vital::task(async move { parents.follow(&session).await }));
        Running { upstream, _task: AbortOnDropHandle::new(task) }
    }

    pub fn is_live(&self, now: Mono) -> bool {
        let heard = self.heard.lock();
        now.since(heard.at) < if heard.is_relay_busy { GIVE_UP_WHEN_BUSY } else { GIVE_UP }
    }

    /// Whether the relay itself has just stalled. It may then read its hosts' messages before the parent's
    /// beacons, so the parent only seems silent.
    fn has_just_woken(&self, now: Mono) -> bool {
        let mut heard = self.heard.lock();
        if now.since(heard.looked) > STALL && heard.looked.since(heard.at) < GIVE_UP {
            heard.woke = Some(now);
        }
        heard.looked = heard.looked.max(now);
        heard.at > Mono(0) && heard.woke.is_some_and(|at| now.since(at) < GIVE_UP)
    }

    fn end_silence(&self, now: Mono) {
        if self.is_live(now) {
            return;
        }
        if !self.has_just_woken(now) {
            // The parent would take it for news.
            self.urgent.clear();
        }
        self.heard.lock().lags.iter_mut().for_each(|lag| lag.handle_resumed(now));
    }

    pub fn set_relay_busy(&self, is_busy: bool) {
        self.heard.lock().is_relay_busy = is_busy;
    }

    fn handle_echo(&self, probe: &Probe) {
        self.heard.lock().lags[probe.channel as usize].handle_echo(clock::now(), probe.sent);
    }

    pub fn is_behind(&self, now: Mono) -> bool {
        self.heard.lock().lags.iter().any(|lag| lag.is_standing(now))
    }

    /// Keeps only each host's newest message of each kind, so that a slow parent hears every host
    /// less often, and none ever later.
    pub fn drop_replaced(&self) {
        self.urgent.prune(|queue| {
            let mut topics = HashSet::new();
            let is_newest = queue
                .iter()
                .rev()
                .map(|up| Topic::of(&up.frame).is_none_or(|it| topics.insert(it)));
            let mut is_newest = Vec::from_iter(is_newest);
            queue.extract_if(.., |_| is_newest.pop() == Some(false)).map(|up| up.weight()).sum()
        });
    }

    /// Queues a message if it is meant for this parent. False if there was no room for it.
    pub fn offer(&self, now: Mono, way: Way, up: &Envelope) -> bool {
        let for_another = way.addressee.zip(self.heard.lock().replica).is_some_and(|(a, b)| a != b);
        let is_excused = self.has_just_woken(now) && way.channel == Channel::Urgent;
        if for_another || !(self.is_live(now) || is_excused) {
            return true;
        }
        match way.channel {
            Channel::Urgent => self.urgent.push(up.clone(), up.weight()),
            Channel::Bulk if way.is_resent => {
                // What it has not confirmed is most likely still in this queue.
                !self.is_behind(now) && self.bulk.push_below(RESEND_QUEUE, up.clone(), up.weight())
            }
            Channel::Bulk => self.bulk.push(up.clone(), up.weight()),
        }
    }
}

impl Session for (Arc<Relay>, Arc<Upstream>) {
    fn handle_down(&self, down: Down) {
        let (relay, upstream) = self;
        upstream.end_silence(clock::now());
        match &down {
            Down::Pulse(beacons) => {
                let mut heard = upstream.heard.lock();
                heard.at = clock::now();
                if upstream.role == Role::Server {
                    heard.replica = beacons.first().map(|beacon| beacon.replica);
                    heard.is_leader = beacons.iter().any(|beacon| beacon.leading);
                }
            }
            Down::Members(members) => upstream.heard.lock().members.clone_from(members),
            Down::Host(..) | Down::Load(_) => upstream.heard.lock().at = clock::now(),
            Down::Probe(probe) => upstream.handle_echo(probe),
            Down::Mark(mark) if upstream.role == Role::Server => relay.identity.witness(*mark),
            Down::Revoked(_) | Down::Register(_) | Down::Listing(_) | Down::Mark(_) => {}
        }
        relay.handle_down(down);
    }

    fn hosts(&self) -> Option<u32> {
        Some(self.0.below.lock().router.load().hosts)
    }

    async fn send(&self, address: &str, urgent: &mut Sender) -> Broken {
        let (relay, upstream) = self;
        relay.below.lock().directory.handle_attached();
        let queue = |sender: &mut Sender, up: Envelope| sender.queue_encoded(&up.frame);
        let bulk = async {
            let mut connection =
                connect_impatiently(address, &relay.identity, &[upstream.role], UNACKNOWLEDGED)
                    .await?;
            connection.send(&Opening::Channel(Channel::Bulk)).await?;
            let (mut sender, mut receiver) = connection.split();
            let receipts = async {
                loop {
                    match receiver.recv().await? {
                        Down::Probe(probe) => upstream.handle_echo(&probe),
                        down => relay.handle_down(down),
                    }
                }
            };
            tokio::select! {
                broken = upstream.bulk.drain(&mut sender, SHARED_LINGER, queue) => broken,
                broken = receipts => broken,
            }
        };
        let register = |signed| upstream.urgent.push(Envelope::new(&Up::Register(signed)), 1);
        let summary = |signed| upstream.urgent.push(Envelope::new(&Up::Summary(signed)), 1);
        let mark = |up| upstream.urgent.push(Envelope::new(&up), 1);
        let (first_mark, marks) = crate::witnesses::pass_marks(&relay.identity, mark);
        if upstream.role == Role::Server {
            urgent.send(&first_mark).await?;
        }
        tokio::select! {
            biased;
            broken = upstream.urgent.drain(urgent, SHARED_LINGER, queue) => broken,
            broken = bulk => broken,
            broken = marks => broken,
            broken = crate::revoked::pass_registers(&relay.identity, register) => broken,
            broken = crate::revoked::pass_summaries(&relay.identity, summary) => broken,
        }
    }
}

/// Whether the leader, or else every parent in reach, has fallen behind. One slow follower holds up
/// nobody: it copies the leader's history.
pub(super) fn are_behind(upstreams: &[Arc<Upstream>], now: Mono) -> bool {
    let live = upstreams.iter().filter(|it| it.is_live(now));
    let (behind, prompt): (Vec<_>, Vec<_>) = live.partition(|it| it.is_behind(now));
    behind.iter().any(|it| prompt.is_empty() || it.heard.lock().is_leader)
}

struct Running {
    upstream: Arc<Upstream>,
    _task: AbortOnDropHandle<()>,
}

/// Keeps the relay's set of parents up to date, for ever.
pub(super) async fn maintain(relay: Arc<Relay>, above: Above) {
    match above {
        Above::Relays(addresses) => {
            let running = Upstream::start(&relay, Role::Relay, addresses);
            *relay.upstreams.write() = vec![running.upstream.clone()];
            std::future::pending().await
        }
        Above::Servers(seeds) => follow_membership(&relay, &seeds).await,
    }
}

/// Attaches to every server that any server in reach calls a member. The seeds are used only while
/// none is in reach, since they may be other spellings of the members' addresses.
async fn follow_membership(relay: &Arc<Relay>, seeds: &[String]) {
    let mut running: BTreeMap<String, Running> = BTreeMap::new();
    let (mut members, mut timer) = (BTreeSet::new(), every(MEMBERSHIP_INTERVAL));
    loop {
        timer.tick().await;
        let live = || running.iter().filter(|(_, one)| one.upstream.is_live(clock::now()));
        let named: BTreeSet<String> = live()
            .flat_map(|(_, one)| one.upstream.heard.lock().members.clone())
            .map(|member| member.address)
            .collect();
        if !named.is_empty() {
            members = named;
        }
        let mut wanted = members.clone();
        if !live().any(|(address, _)| members.contains(address)) {
            wanted.extend(seeds.iter().cloned());
        }
        if !wanted.iter().eq(running.keys()) {
            running.retain(|address, _| wanted.contains(address));
            for address in wanted {
                let start = || Upstream::start(relay, Role::Server, vec![address.clone()]);
                running.entry(address.clone()).or_insert_with(start);
            }
            *relay.upstreams.write() = running.values().map(|one| one.upstream.clone()).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use tailbound_feed::{Bundle, FromHost};

    use super::*;

    #[test]
    fn a_slow_parent_is_sent_only_each_hosts_newest_message_of_each_kind() {
        let (urgent, bulk) = (Outlet::new(5), Outlet::new(0));
        let upstream = Upstream { role: Role::Server, urgent, bulk, heard: Mutex::default() };
        let from = |host: &str, message| {
            Envelope::new(&Up::Host(host.parse().unwrap(), Incarnation(1), message))
        };
        let ask = |host, at| from(host, FromHost::AskTime(Mono(at)));
        let sent =
            [ask("a", 1), ask("a", 2), ask("b", 1), from("a", FromHost::Challenge(1)), ask("a", 3)];
        assert!(sent.iter().all(|up| upstream.offer(Mono(0), Way::URGENT, up)));
        upstream.drop_replaced();
        upstream.urgent.prune(|queue| {
            assert_eq!(queue[..], sent[2..]);
            0
        });
        assert!(upstream.offer(Mono(0), Way::URGENT, &sent[0]));
    }

    #[test]
    fn a_relay_does_not_take_its_own_pause_for_its_parents_silence() {
        let kept = |offered_ms: &[u64]| {
            let at = |ms| Mono(0) + Duration::from_millis(60_000 + ms);
            let (urgent, bulk) = (Outlet::new(100), Outlet::new(0));
            let heard = Heard { at: at(0), looked: at(0), ..Heard::default() }.into();
            let upstream = Upstream { role: Role::Server, urgent, bulk, heard };
            let up = Up::Host("a".parse().unwrap(), Incarnation(1), FromHost::Challenge(1));
            assert!(offered_ms.iter().all(|ms| upstream.offer(
                at(*ms),
                Way::URGENT,
                &Envelope::new(&up)
            )));
            upstream.end_silence(at(1201));
            let mut kept = 0;
            upstream.urgent.prune(|queue| {
                kept = queue.len();
                0
            });
            kept
        };
        assert_eq!([kept(&[1200]), kept(&[300, 600, 900, 1200])], [1, 0]);
    }

    #[test]
    fn a_flood_of_resends_leaves_room_for_merged_bundles() {
        let (urgent, bulk) = (Outlet::new(URGENT_QUEUE), Outlet::new(BULK_QUEUE));
        let upstream = Upstream { role: Role::Server, urgent, bulk, heard: Mutex::default() };
        let offer = |up| upstream.offer(Mono(0), Way::of(&up), &Envelope::new(&up));
        while offer(Up::Resent(Incarnation(1), Bundle::default())) {}
        assert!((0..BULK_QUEUE / 2).all(|_| offer(Up::Bundle(Bundle::default()))));
    }
}

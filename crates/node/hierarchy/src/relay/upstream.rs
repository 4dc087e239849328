//! A relay's links to its parents: to every server, or to one relay at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_feed::{Channel, Down, Member, Opening, RELAY_PATIENCE, Up};
use tailbound_model::{Incarnation, Mono};
use tailbound_transport::{Role, Sender, clock, connect};
use tokio_util::task::AbortOnDropHandle;

use super::{Above, Relay};
use crate::{
    link::{Broken, Outlet, SHARED_LINGER, every},
    parent::{Parents, Session},
};

/// Two seconds of the largest cell's digests and reports: any older are of no use.
const URGENT_QUEUE: usize = 120_000;
/// About 80 MB. Both limits are in [`Up::weight`].
const BULK_QUEUE: usize = 200_000;
/// Resends get only this much of it. A merged bundle that they crowded out would come back as a
/// thousand more resends, and the queue would never empty.
const RESEND_QUEUE: usize = BULK_QUEUE / 4;
/// Nothing is queued for a parent that has been silent for longer; the hosts will repeat it.
const GIVE_UP: Duration = Duration::from_secs(1);
const MEMBERSHIP_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Heard {
    at: Mono,
    /// The replica at the other end, if that is a server.
    replica: Option<Incarnation>,
    members: Vec<Member>,
}

pub(super) struct Upstream {
    role: Role,
    urgent: Outlet<Arc<Up>>,
    bulk: Outlet<Arc<Up>>,
    heard: Mutex<Heard>,
}

impl Upstream {
    fn start(relay: &Arc<Relay>, role: Role, addresses: Vec<String>) -> Running {
        let (urgent, bulk) = (Outlet::new(URGENT_QUEUE), Outlet::new(BULK_QUEUE));
        let upstream = Arc::new(Self { role, urgent, bulk, heard: Mutex::default() });
        let parents = Parents::new(relay.identity.clone(), addresses, role, RELAY_PATIENCE);
        let session = (relay.clone(), upstream.clone());
        let task = tokio::spawn(async move { parents.follow(&session).await });
        Running { upstream, _task: AbortOnDropHandle::new(task) }
    }

    pub fn is_live(&self, now: Mono) -> bool {
        now.since(self.heard.lock().at) < GIVE_UP
    }

    /// Queues a message if it is meant for this parent. False if there was no room for it.
    pub fn offer(&self, now: Mono, up: &Arc<Up>) -> bool {
        let for_another =
            up.addressee().zip(self.heard.lock().replica).is_some_and(|(a, b)| a != b);
        if for_another || !self.is_live(now) {
            return true;
        }
        match up.channel() {
            Channel::Urgent => self.urgent.push(up.clone(), up.weight()),
            Channel::Bulk if matches!(**up, Up::Resent(..)) => {
                self.bulk.push_below(RESEND_QUEUE, up.clone(), up.weight())
            }
            Channel::Bulk => self.bulk.push(up.clone(), up.weight()),
        }
    }
}

impl Session for (Arc<Relay>, Arc<Upstream>) {
    fn handle_down(&self, down: Down) {
        let (relay, upstream) = self;
        if !upstream.is_live(clock::now()) {
            // The parent would take it for news.
            upstream.urgent.clear();
        }
        match &down {
            Down::Pulse(beacons) => {
                let mut heard = upstream.heard.lock();
                heard.at = clock::now();
                if upstream.role == Role::Server {
                    heard.replica = beacons.first().map(|beacon| beacon.replica);
                }
            }
            Down::Members(members) => upstream.heard.lock().members.clone_from(members),
            Down::Host(..) => upstream.heard.lock().at = clock::now(),
            Down::Revoked(_) | Down::Register(_) => {}
        }
        relay.handle_down(down);
    }

    async fn send(&self, address: &str, urgent: &mut Sender) -> Broken {
        let (relay, upstream) = self;
        let bulk = async {
            let mut connection = connect(address, &relay.identity, &[upstream.role]).await?;
            connection.send(&Opening::Channel(Channel::Bulk)).await?;
            let (mut sender, mut receiver) = connection.split();
            let receipts = async {
                loop {
                    relay.handle_down(receiver.recv().await?);
                }
            };
            tokio::select! {
                broken = upstream.bulk.drain(&mut sender, SHARED_LINGER) => broken,
                broken = receipts => broken,
            }
        };
        let register = |signed| upstream.urgent.push(Arc::new(Up::Register(signed)), 1);
        tokio::select! {
            biased;
            broken = upstream.urgent.drain(urgent, SHARED_LINGER) => broken,
            broken = bulk => broken,
            broken = crate::revoked::pass_registers(&relay.identity, register) => broken,
        }
    }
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
    use tailbound_feed::Bundle;

    use super::*;

    #[test]
    fn a_flood_of_resends_leaves_room_for_merged_bundles() {
        let (urgent, bulk) = (Outlet::new(URGENT_QUEUE), Outlet::new(BULK_QUEUE));
        let upstream = Upstream { role: Role::Server, urgent, bulk, heard: Mutex::default() };
        let resent = Arc::new(Up::Resent(Incarnation(1), Bundle::default()));
        while upstream.offer(Mono(0), &resent) {}
        let merged = Arc::new(Up::Bundle(Bundle::default()));
        assert!((0..BULK_QUEUE / 2).all(|_| upstream.offer(Mono(0), &merged)));
    }
}

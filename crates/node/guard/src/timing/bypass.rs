//! Finding requests that reach a task's socket past the tap, as when BPF or IPVS translates their port.
//!
//! The kernel announces each connection that closes, and lists those that last. One that has had data, and
//! that the tap has not followed, counts as one unknown request for each packet of that data.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    thread,
    time::Duration,
};

use parking_lot::MutexGuard;
use tailbound_isolation::{Accepted, Closings, Sockets};
use tailbound_model::Mono;
use tailbound_transport::clock;

use super::{NEVER, Shared, State, THRIFT, delivery::DeliveryMeter};

/// The tap has read the packets of a connection within this long after the kernel has told of it.
const PAUSE: Duration = Duration::from_millis(150);
/// It remembers a connection for longer than this after it was last known to be open.
const REMEMBERED: Duration = Duration::from_millis(900);
/// How often the open connections are listed. A slow listing is repeated less often.
const LIST_EVERY: Duration = Duration::from_secs(2);
/// Data that came earlier than this before a listing may be on a connection that the tap has forgotten.
const RECENT: Duration = Duration::from_secs(60);

/// The packets that have been counted of each open connection that the tap does not see.
type Counted = HashMap<(SocketAddr, u16), u32>;

pub(super) fn run(Shared { state, wanted }: &Shared, mut sockets: Sockets) {
    let (mut state, mut closings) = (state.lock(), None);
    let (mut counted, mut next_listing, mut last_asked) = (Counted::new(), Mono(0), Mono(0));
    let (mut meter, mut delivery) = (DeliveryMeter::default(), None);
    while !state.stopped {
        state.delivery = delivery;
        let ports = BTreeSet::from_iter(state.owners.iter().map(|owner| owner.0));
        if ports.is_empty() || state.refused {
            (closings, meter, delivery) = Default::default();
            wanted.wait_for(&mut state, LIST_EVERY);
            continue;
        }
        let (mut closed, mut open) = (Vec::new(), None);
        let asked = clock::now();
        let told = MutexGuard::unlocked(&mut state, || {
            if let Some(closings) = &mut closings {
                Closings::take(closings, |it| {
                    closed.extend(ports.contains(&it.port).then_some(it))
                });
            }
            closed.iter().for_each(|it| meter.add(it));
            if asked >= next_listing {
                closings = closings.take().or_else(|| Closings::subscribe().ok());
                let cpu = clock::thread_cpu();
                open = sockets.accepted(&Vec::from_iter(ports)).ok();
                delivery = open.as_ref().and_then(|open| meter.close_period(open));
                next_listing = asked + LIST_EVERY.max((clock::thread_cpu() - cpu) * THRIFT);
            }
            let told = clock::now();
            thread::sleep(PAUSE);
            told
        });
        let (earliest, now) = (std::mem::replace(&mut last_asked, asked), clock::now());
        // A silent ring has been read up to now, though its thread has not woken to say so.
        while state.read_block() {
            MutexGuard::bump(&mut state);
        }
        if state.seen < told {
            continue;
        }
        for it in closed {
            let earlier = counted.remove(&(it.client, it.port)).unwrap_or(0);
            let received = earliest - it.since_received;
            if now.since(received) < REMEMBERED {
                state.miss_if_unseen(it, received, it.packets.saturating_sub(earlier));
            }
        }
        let Some(open) = open else { continue };
        let before = std::mem::take(&mut counted);
        for it in open.into_iter().filter(|it| it.since_received < RECENT) {
            MutexGuard::bump(&mut state);
            if clock::now().since(asked) >= REMEMBERED {
                break;
            }
            let key = (it.client, it.port);
            let packets = before.get(&key).map_or(1, |&earlier| it.packets.saturating_sub(earlier));
            if state.miss_if_unseen(it, asked - it.since_received, packets) {
                counted.insert(key, it.packets);
            }
        }
    }
}

impl State {
    /// Counts so many `packets` as unknown requests, and says so, if the tap has not seen a `connection`
    /// that `received` data while it was watching.
    fn miss_if_unseen(&mut self, connection: Accepted, received: Mono, packets: u32) -> bool {
        let Accepted { client, address, port, .. } = connection;
        let place = self.owners.partition_point(|it| (it.0, it.1) < (port, NEVER));
        let owner = self.owners.get(place).filter(|it| it.0 == port && connection.packets > 0);
        let Some(watch) = owner.and_then(|owner| self.tasks.get_mut(&owner.2)) else {
            return false;
        };
        let is_unseen = watch.listening.contains(&port)
            && watch.is_at(SocketAddr::new(address, port))
            && !watch.inner.knows(client, port)
            && watch.connections.has_missed(client, port, received);
        if is_unseen {
            watch.connections.miss(packets.into());
        }
        is_unseen
    }
}

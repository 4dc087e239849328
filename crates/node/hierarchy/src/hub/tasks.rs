//! The hub's connections and timers.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use tailbound_feed::{
    BEACON_INTERVAL, Beacon, Channel, Down, LinkId, Opening, Progress, ToHost, Topic, Up,
};
use tailbound_model::{HostName, MAX_MEASUREMENT_AGE};
use tailbound_transport::{
    Connection, Listener, Receiver, Role, Sender, clock, decode_frame, vital,
};
use tokio::task::JoinSet;

use super::{Shared, Urgent};
use crate::{
    link::{Broken, Outlet, SHARED_LINGER, every},
    pieces::Next,
    seal,
};

/// Messages that may wait for one channel of one relay: a few for each host of the largest cell.
const RELAY_QUEUE: usize = 100_000;
const BEACONS_PER_MEMBER_LIST: u64 = 5;
const BEACONS_PER_SWEEP: u64 = 1200;
/// Adds to the time from a service-wide breach to its floor.
const FLOOR_INTERVAL: Duration = Duration::from_millis(250);

/// Relays pass most of a host's messages on unread. One that is malformed, or that names another host
/// inside, gives `None`: it must not cost the relay its connection. A bundle comes with its frame.
pub(super) fn open(frame: &[u8]) -> tailbound_codec::Result<Option<(Up, Bytes)>> {
    match decode_frame(frame) {
        Ok(ref up @ Up::Host(ref host, ..)) if !up.speaks_only_for(host) => Ok(None),
        Err(tailbound_codec::Error::Malformed(_)) if Topic::of(frame).is_some() => Ok(None),
        Ok(up @ (Up::Bundle(_) | Up::Resent(..) | Up::Again(_) | Up::Alone(_))) => {
            Ok(Some((up, Bytes::copy_from_slice(frame))))
        }
        other => other.map(|up| Some((up, Bytes::new()))),
    }
}

impl Shared {
    pub(super) async fn run(self: Arc<Self>, mut listener: Listener) {
        let mut tasks = JoinSet::new();
        tasks.spawn(vital::task(self.clone().send_beacons()));

        tasks.spawn(vital::task(self.clone().order_floors()));

        tasks.spawn(vital::task(self.clone().follow_clocks()));
        tasks.spawn(vital::task(self.clone().ask_after_silent_hosts()));
        for id in (0..).map(LinkId) {
            let (connection, hub) = (listener.accept().await, self.clone());
            tasks.spawn(async move {
                let peer = connection.peer.clone();
                let Err(error) = hub.converse(id, connection).await;
                tracing::debug!("{peer} left: {error}");
                hub.urgent.lock().relays.remove(&id);
                hub.listings.handle_wants(id, Default::default());
            });
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn converse(self: &Arc<Self>, id: LinkId, mut connection: Connection) -> Broken {
        let opening = connection.recv().await?;
        if let (Role::Server, Opening::Files) = (connection.peer.role, &opening) {
            self.count_drop(self.peers.try_send(connection).is_ok());
            return Err(io::Error::other("it is the history's from here on"));
        }
        let Connection { peer, mut sender, mut receiver, .. } = connection;
        let outlet = Arc::new(Outlet::new(RELAY_QUEUE));
        let revocations = match (peer.role, opening) {
            (Role::Relay, Opening::Channel(Channel::Urgent)) => {
                let revocations = crate::revoked::announce(&self.identity, peer.role, &outlet);
                self.first_relay.get_or_init(clock::now);
                self.urgent.lock().relays.insert(id, outlet.clone());
                revocations.left_future()
            }
            (Role::Relay, Opening::Channel(Channel::Bulk)) => std::future::pending().right_future(),
            (Role::Server, Opening::Clock) => return self.send_clock(sender, receiver).await,
            (Role::Server, Opening::Silent(hosts)) => {
                return self.send_silences(&hosts, sender, receiver).await;
            }
            (_, opening) => return Err(io::Error::other(format!("it may not open {opening:?}"))),
        };
        let queue =
            |sender: &mut Sender, down| self.pack(down)?.map_or(Ok(()), |down| sender.queue(&down));
        let witness = self.sealer.witnesses.relay(peer.clone());
        let receiving = self.receive((id, &peer.name), &mut receiver, &outlet, &witness);
        tokio::select! {
            biased;
            broken = outlet.drain(&mut sender, SHARED_LINGER, queue) => broken,
            broken = receiving => broken,
            broken = witness.tell(&outlet) => broken,
            broken = revocations => broken,
        }
    }

    /// Turns a queued message into the one that is written now, if any.
    fn pack(&self, down: Down) -> io::Result<Option<Down>> {
        let (host, start, message) = match down {
            Down::Host(host, start, message @ (ToHost::Assignment(_) | ToHost::Diff(_))) => {
                (host, start, message)
            }
            other => return self.sealer.seal(other).map(Some),
        };
        let is_repeat = matches!(message, ToHost::Assignment(_))
            && self.transfers.lock().is_sending(&host, start);
        let next = if is_repeat {
            self.transfers.lock().repeat(clock::now(), &host)
        } else {
            let encoded = seal::encode(&message)?;
            self.transfers.lock().push(clock::now(), &host, start, encoded)
        };
        let body = match next {
            Next::Whole(body) => body,
            Next::Piece(piece) => seal::encode(&ToHost::Piece(piece))?,
            Next::Nothing => return Ok(None),
        };
        self.sealer.seal_encoded(host, start, &body).map(Some)
    }

    async fn receive(
        self: &Arc<Self>,
        (id, relay): (LinkId, &HostName),
        receiver: &mut Receiver,

        back: &Outlet<Down>,
        witness: &crate::witnesses::RelayWitness<'_>,
    ) -> Broken {
        let mut next = None;
        loop {
            if next.is_none() {
                next = receiver.recv_by(open).await?;
            }
            let Some((up, frame)) = next.take() else {
                self.count_drop(false);
                continue;
            };
            match up {
                Up::Host(host, start, message) => {
                    next = self.hear((host, start, message), (id, receiver), back).await?;
                }
                Up::Bundle(bundle)
                | Up::Resent(_, bundle)
                | Up::Again(bundle)
                | Up::Alone(bundle) => {
                    let second = self.second();
                    self.breaches.lock().handle_bundle(second, &bundle);
                    self.intake.push(frame);
                }
                Up::Answer { host, query, answer, .. } => {
                    self.log_queries.lock().handle_answer(&(host, query), &answer);
                }
                Up::Summary(signed) => {
                    self.identity.learn_summary(signed).map_err(std::io::Error::other)?
                }
                Up::Mark(mark) => witness.handle_mark(mark),
                Up::Register(signed) => crate::revoked::learn(&self.identity, signed)?,
                Up::Calls(second, calls) => {
                    // The clocks may be most of a second apart.
                    let age =
                        Duration::from_secs(self.second().saturating_sub(second).saturating_sub(1));
                    if age < MAX_MEASUREMENT_AGE {
                        self.count_drop(self.calls.try_send((calls, clock::now() - age)).is_ok());
                    }
                }
                // The relay then has its hosts put off all sketches but those that are over a target.
                Up::Probe(probe) if probe.channel == Channel::Bulk && self.intake.is_behind() => {}
                Up::Probe(probe) => self.count_drop(back.push(Down::Probe(probe), 1)),
                Up::Wants(wants) => self.listings.handle_wants(id, wants),
                Up::MoreWants(wants) => self.listings.handle_more_wants(id, wants),
                Up::Alive(relay) => {
                    self.urgent.lock().tracker.hearing.handle_relay(clock::now(), relay, None)
                }
                Up::Beacons(beacons) => self.handle_beacons((id, relay), beacons),
            }
            // Frames that are already buffered never wait, so nothing else would let others run.
            tokio::task::consume_budget().await;
        }
    }

    fn handle_beacons(&self, (id, relay): (LinkId, &HostName), beacons: Vec<Beacon>) {
        // Whoever finds that a relay has been heard must find its effect on fleet time too.
        let mut clock = self.clock.lock();
        self.relay_clocks.lock().handle_relayed(clock::now(), relay, self.replica, &beacons);
        let (now, own) = self.read_clocks();
        clock.handle_relayed(now, own, self.replica, &beacons);
        drop(clock);
        let echo = beacons.iter().find(|it| it.replica == self.replica).map(|it| it.sent);
        self.urgent.lock().tracker.hearing.handle_relay(now, id, echo);
        self.starts.lock().extend(beacons.into_iter().map(|it| (it.name, it.replica)));
    }

    /// A new beacon, which this replica's own clock has taken.
    pub(super) fn beacon(&self, urgent: &Urgent) -> Beacon {
        // Its echoes must have arrived before the clocks are read.
        let timing = self.clock.lock().timing();
        let (now, own) = self.read_clocks();
        let beacon = Beacon {
            name: self.identity.name().clone(),
            replica: self.replica,
            sent: now,
            wall: own.millis(now),
            timing,
            leading: urgent.tracker.is_leading(),
            servers: urgent.members.len(),
            progress: Progress::default(),
            shield: urgent.shield,
        };
        self.clock.lock().handle_beacons(now, own, std::slice::from_ref(&beacon));
        beacon
    }

    async fn send_beacons(self: Arc<Self>) {
        let mut timer = every(BEACON_INTERVAL);
        for round in 0u64.. {
            timer.tick().await;
            let mut urgent = self.urgent.lock();
            let beacons = vec![self.beacon(&urgent)];
            for relay in urgent.relays.values() {
                self.count_drop(relay.push(Down::Pulse(beacons.clone()), 1));
                if round.is_multiple_of(BEACONS_PER_MEMBER_LIST) {
                    self.count_drop(relay.push(Down::Members(urgent.members.clone()), 1));
                }
            }
            if round.is_multiple_of(BEACONS_PER_SWEEP) {
                let now = clock::now();
                urgent.tracker.sweep(now);
                self.transfers.lock().sweep(now);
            }
        }
    }

    async fn order_floors(self: Arc<Self>) {
        let mut timer = every(FLOOR_INTERVAL);
        loop {
            timer.tick().await;
            let second = self.second();
            let orders = self.breaches.lock().poll(second);
            for (host, order) in orders {
                self.at_tracker(|tracker| tracker.send(&host, None, ToHost::Floor(order)));
            }
        }
    }
}

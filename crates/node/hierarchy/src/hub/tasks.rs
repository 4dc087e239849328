//! The hub's connections and timers.

use std::{io, sync::Arc, time::Duration};

use futures::FutureExt;
use tailbound_feed::{BEACON_INTERVAL, Beacon, Channel, Down, LinkId, Opening, ToHost, Topic, Up};
use tailbound_model::{HostName, MAX_MEASUREMENT_AGE};
use tailbound_transport::{
    Connection, Listener, Receiver, Role, Sender, clock, decode_frame, vital,
};
use tokio::{sync::mpsc, task::JoinSet};

use super::{
    Shared, Urgent,
    sketches::{Queue, Waiting},
};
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
const SETTLE_INTERVAL: Duration = Duration::from_millis(250);

/// Relays pass most of a host's messages on unread. One that is malformed, or that names another host
/// inside, gives `None`: it must not cost the relay its connection.
pub(super) fn open(frame: &[u8]) -> tailbound_codec::Result<Option<Up>> {
    match decode_frame(frame) {
        Ok(ref up @ Up::Host(ref host, ..)) if !up.speaks_only_for(host) => Ok(None),
        Err(tailbound_codec::Error::Malformed(_)) if Topic::of(frame).is_some() => Ok(None),
        other => other.map(Some),
    }
}

impl Shared {
    pub(super) async fn run(self: Arc<Self>, mut listener: Listener) {
        let mut tasks = JoinSet::new();
        tasks.spawn(vital::task(self.clone().send_beacons()));
        tasks.spawn(vital::task(self.clone().settle()));
        tasks.spawn(vital::task(self.clone().order_floors()));
        tasks.spawn(vital::task(self.clone().keep_history_whole()));
        tasks.spawn(vital::task(self.clone().keep_writing()));
        tasks.spawn(vital::task(self.clone().write_for_readers()));
        tasks.spawn(vital::task(self.clone().keep_archive_whole()));
        tasks.spawn(vital::task(self.clone().arrive()));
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

    async fn converse(self: &Arc<Self>, id: LinkId, connection: Connection) -> Broken {
        let Connection { peer, mut sender, mut receiver, .. } = connection;
        let outlet = Arc::new(Outlet::new(RELAY_QUEUE));
        let revocations = match (peer.role, receiver.recv().await?) {
            (Role::Relay, Opening::Channel(Channel::Urgent)) => {
                let revocations = crate::revoked::announce(&self.identity, peer.role, &outlet);
                self.urgent.lock().relays.insert(id, outlet.clone());
                revocations.left_future()
            }
            (Role::Relay, Opening::Channel(Channel::Bulk)) => std::future::pending().right_future(),
            (Role::Server, Opening::History) => return self.send_history(sender, receiver).await,
            (Role::Server, Opening::Archive) => return self.send_slices(sender, receiver).await,
            (Role::Server, Opening::Progress) => return self.send_progress(sender, receiver).await,
            (Role::Server, Opening::Clock) => return self.send_clock(sender, receiver).await,
            (Role::Server, Opening::Silent(hosts)) => {
                return self.send_silences(&hosts, sender, receiver).await;
            }
            (Role::Server, Opening::Windows(query)) => {
                return self.send_windows(query, sender, receiver).await;
            }
            (Role::Server, Opening::Account(query)) => {
                return self.send_account(query, sender, receiver).await;
            }
            (_, opening) => return Err(io::Error::other(format!("it may not open {opening:?}"))),
        };
        let queue =
            |sender: &mut Sender, down| self.pack(down)?.map_or(Ok(()), |down| sender.queue(&down));
        let witness = self.sealer.witnesses.relay(peer.clone());
        let (for_history, waiting) = mpsc::unbounded_channel();
        let receiving =
            self.receive((id, &peer.name), &mut receiver, for_history, &outlet, &witness);
        let taking = futures::future::join(receiving, self.count_waiting(waiting, &outlet));
        tokio::select! {
            biased;
            broken = outlet.drain(&mut sender, SHARED_LINGER, queue) => broken,
            (broken, ()) = taking => broken,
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

    async fn receive<'a>(
        self: &'a Arc<Self>,
        (id, relay): (LinkId, &HostName),
        receiver: &mut Receiver,
        for_history: Queue<'a>,
        back: &Outlet<Down>,
        witness: &crate::witnesses::RelayWitness<'_>,
    ) -> Broken {
        let mut next = None;
        loop {
            if next.is_none() {
                next = receiver.recv_by(open).await?;
            }
            let Some(up) = next.take() else {
                self.count_drop(false);
                continue;
            };
            match up {
                Up::Host(host, start, message) => {
                    next = self.hear((host, start, message), (id, receiver), back).await?;
                }
                Up::Bundle(bundle) | Up::Resent(_, bundle) => {
                    let second = self.second();
                    self.breaches.lock().handle_bundle(second, &bundle);
                    self.enqueue(&for_history, Waiting::Bundle(bundle)).await;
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
                Up::Probe(probe) => self.enqueue(&for_history, Waiting::Probe(probe)).await,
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
        *self.peer_beacons.lock() = beacons;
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
            progress: urgent.progress,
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

    async fn settle(self: Arc<Self>) {
        let mut timer = every(SETTLE_INTERVAL);
        loop {
            timer.tick().await;
            let polled = self.aside(|hub| {
                let (mut history, second) = hub.present_history()?;
                history.handle_beacons(&std::mem::take(&mut *hub.peer_beacons.lock()));
                history.poll(second);
                Some(history.progress())
            });
            let Some(progress) = polled.await else { continue };
            self.urgent.lock().progress = progress;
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

//! The hub's connections and timers.

use std::{io, sync::Arc, time::Duration};

use futures::FutureExt;
use tailbound_feed::{
    BEACON_INTERVAL, Beacon, Channel, Down, FromHost, LinkId, Opening, ToHost, TrackerEvent, Up,
};
use tailbound_transport::{Connection, Listener, Receiver, Role, clock};
use tokio::task::JoinSet;

use super::Shared;
use crate::{
    link::{Broken, Outlet, SHARED_LINGER, every, read_clocks},
    pieces::Next,
    seal,
};

/// Messages that may wait for one channel of one relay: a few for each host of the largest cell.
const RELAY_QUEUE: usize = 100_000;
const BEACONS_PER_MEMBER_LIST: u64 = 5;
const BEACONS_PER_SWEEP: u64 = 1200;
/// Adds to the time from a service-wide breach to its floor.
const SETTLE_INTERVAL: Duration = Duration::from_millis(250);

impl Shared {
    pub(super) async fn run(self: Arc<Self>, mut listener: Listener) {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().send_beacons());
        tasks.spawn(self.clone().settle());
        tasks.spawn(self.clone().keep_history_whole());
        tasks.spawn(self.clone().keep_writing());
        tasks.spawn(self.clone().write_for_readers());
        tasks.spawn(self.clone().keep_archive_whole());
        tasks.spawn(self.clone().arrive());
        tasks.spawn(self.clone().ask_after_silent_hosts());
        for id in (0..).map(LinkId) {
            let (connection, hub) = (listener.accept().await, self.clone());
            tasks.spawn(async move {
                let peer = connection.peer.clone();
                let Err(error) = hub.converse(id, connection).await;
                tracing::debug!("{peer} left: {error}");
                hub.urgent.lock().relays.remove(&id);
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
            (Role::Server, Opening::Silent(hosts)) => {
                return self.send_silences(&hosts, sender, receiver).await;
            }
            (Role::Server, Opening::Windows(query)) => {
                return self.send_windows(query, sender, receiver).await;
            }
            (_, opening) => return Err(io::Error::other(format!("it may not open {opening:?}"))),
        };
        tokio::select! {
            biased;
            broken = outlet.drain_through(&mut sender, SHARED_LINGER, |down| self.pack(down)) => broken,
            broken = self.receive(id, &mut receiver, &outlet) => broken,
            broken = revocations => broken,
        }
    }

    /// Turns a queued message into the one that is written now, if any.
    fn pack(&self, down: Down) -> io::Result<Option<Down>> {
        let (host, start, message) = match down {
            Down::Host(host, start, message @ (ToHost::Assignment(_) | ToHost::Diff(_))) => {
                (host, start, message)
            }
            other => return seal::seal(&self.identity, other).map(Some),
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
        seal::seal_encoded(&self.identity, host, start, body).map(Some)
    }

    async fn receive(&self, id: LinkId, receiver: &mut Receiver, back: &Outlet<Down>) -> Broken {
        loop {
            match receiver.recv().await? {
                Up::Host(host, start, FromHost::Received(at)) => {
                    let next = self.transfers.lock().handle_received(clock::now(), &host, at);
                    if let Some(piece) = next {
                        self.count_drop(
                            back.push(Down::Host(host, start, ToHost::Piece(piece)), 1),
                        );
                    }
                }
                Up::Host(host, incarnation, message) => {
                    if let FromHost::Challenge(challenge) = message {
                        let signed = self.identity.attest(challenge).map_err(io::Error::other)?;
                        let answer = ToHost::Attestation(challenge, signed);
                        self.count_drop(
                            back.push(Down::Host(host.clone(), incarnation, answer), 2),
                        );
                    }
                    let (now, sender) = (clock::now(), (host, incarnation));
                    let event =
                        self.at_tracker(|tracker| tracker.handle_host(now, id, sender, message));
                    self.count_drop(match event {
                        Some(TrackerEvent::Request(one)) => self.requests.try_send(one).is_ok(),
                        Some(TrackerEvent::Measured(one)) => self.digests.try_send(one).is_ok(),
                        None => true,
                    });
                }
                Up::Bundle(bundle) | Up::Resent(_, bundle) => {
                    if let Some(second) = self.trusted_second() {
                        let receipts = self.history.lock().handle_bundle(second, bundle);
                        receipts.into_iter().for_each(|one| self.count_drop(back.push(one, 1)));
                    }
                }
                Up::Logs { host, query, answer, .. } => {
                    self.log_queries.lock().handle_answer(&(host, query), answer);
                }
                Up::Register(signed) => crate::revoked::learn(&self.identity, signed)?,
                Up::Alive(relay) => {
                    self.urgent.lock().tracker.hearing.handle_relay(clock::now(), relay, None)
                }
                Up::Beacons(beacons) => {
                    let (now, own) = read_clocks();
                    let echo =
                        beacons.iter().find(|it| it.replica == self.replica).map(|it| it.sent);
                    self.urgent.lock().tracker.hearing.handle_relay(now, id, echo);
                    self.clock.lock().handle_relayed(now, own, self.replica, &beacons);
                    self.peer_beacons.lock().clone_from(&beacons);
                }
            }
            // Frames that are already buffered never wait, so nothing else would let others run.
            tokio::task::consume_budget().await;
        }
    }

    async fn send_beacons(self: Arc<Self>) {
        let mut timer = every(BEACON_INTERVAL);
        for round in 0u64.. {
            timer.tick().await;
            let mut urgent = self.urgent.lock();
            let (now, own) = read_clocks();
            let beacons = vec![Beacon {
                name: self.identity.name().clone(),
                replica: self.replica,
                sent: now,
                wall: own.millis(now),
                leading: urgent.tracker.is_leading(),
                servers: urgent.members.len(),
                progress: urgent.progress,
            }];
            self.clock.lock().handle_beacons(now, own, &beacons);
            for relay in urgent.relays.values() {
                self.count_drop(relay.push(Down::Pulse(beacons.clone()), 1));
                if round.is_multiple_of(BEACONS_PER_MEMBER_LIST) {
                    self.count_drop(relay.push(Down::Members(urgent.members.clone()), 1));
                }
            }
            if round.is_multiple_of(BEACONS_PER_SWEEP) {
                urgent.tracker.sweep(now);
                self.transfers.lock().sweep(now);
            }
        }
    }

    async fn settle(self: Arc<Self>) {
        let mut timer = every(SETTLE_INTERVAL);
        loop {
            timer.tick().await;
            let Some(second) = self.trusted_second() else { continue };
            let peers = std::mem::take(&mut *self.peer_beacons.lock());
            let (orders, progress) = {
                let mut history = self.history.lock();
                history.handle_beacons(&peers);
                (history.poll(second), history.progress())
            };
            self.urgent.lock().progress = progress;
            for (host, order) in orders {
                self.at_tracker(|tracker| tracker.send(&host, None, ToHost::Floor(order)));
            }
        }
    }
}

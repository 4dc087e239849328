//! Gets a second opinion on this server's clock: from its peers while no relay brings their beacons promptly, or from the
//! relays if it has no peers.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tailbound_feed::{BEACON_INTERVAL, Beacon, FleetTime, Member, Opening};
use tailbound_model::{Mono, UnixMillis};
use tailbound_transport::{Receiver, Role, Sender, clock, connect};
use tokio::time::{sleep, timeout};

use super::{CLOCKS_AWAITED, Hub, Shared};
use crate::link::{Broken, read_clocks, until_hang_up};

const INTERVAL: Duration = Duration::from_secs(1);
/// A peer of an earlier release never answers.
const PATIENCE: Duration = Duration::from_secs(2);

impl Hub {
    /// See [`tailbound_feed::FleetClock::after`].
    pub fn now_after(&self, logged: UnixMillis) -> UnixMillis {
        // Fleet time would follow the relays' verdict only with this server's next beacon.
        if self.shared.is_only_server.load(Relaxed) {
            let (now, checked) = self.shared.read_clocks();
            return checked.millis(now);
        }
        self.shared.clock.lock().after(clock::now(), logged)
    }

    /// See [`tailbound_feed::RelayClocks::has_gone_back`].
    pub fn has_clock_gone_back(&self) -> bool {
        self.shared.relay_clocks.lock().has_gone_back(read_clocks().1)
    }

    /// Returns once most servers' clocks are known here, or they have had the time to answer.
    pub async fn consult_clocks(&self) {
        while self.shared.awaits_relays_clock() {
            sleep(BEACON_INTERVAL / 10).await;
        }
        if self.shared.clock.lock().agreed().is_some() {
            return;
        }
        let heard = async {
            while !self.shared.knows_most_clocks() {
                sleep(BEACON_INTERVAL / 10).await;
            }
        };
        tokio::select! {
            biased;
            _ = timeout(PATIENCE, heard) => {}
            () = self.shared.fetch_clocks(BEACON_INTERVAL, || true) => {}
        }
    }
}

impl Shared {
    /// The time, and this server's wall clock, unless it is the only server and its relays' clocks outvote that.
    pub(super) fn read_clocks(&self) -> (Mono, FleetTime) {
        let mut relays = self.relay_clocks.lock();
        let (now, own) = read_clocks();
        (now, if self.is_only_server.load(Relaxed) { relays.check(now, own) } else { own })
    }

    /// Whether this is the only server, and has started with a clock that is far from its last record.
    /// If that clock has gone back it serves nothing until a relay has come, whose clock has its time from then.
    pub(super) fn awaits_relays_clock(&self) -> bool {
        let since = *self.first_relay.get().unwrap_or(&self.started);
        self.is_only_server.load(Relaxed)
            && self.resumed
            && clock::now().since(since) < CLOCKS_AWAITED
            && self.relay_clocks.lock().is_in_doubt(read_clocks().1)
    }

    fn knows_most_clocks(&self) -> bool {
        let servers = self.urgent.lock().members.len();
        servers == 1 || self.clock.lock().has_heard_most(servers)
    }

    pub(super) async fn follow_clocks(self: Arc<Self>) {
        self.fetch_clocks(INTERVAL, || self.clock.lock().lacks_beacons(clock::now())).await;
    }

    /// Never returns.
    async fn fetch_clocks(&self, pause: Duration, is_needed: impl Fn() -> bool) {
        loop {
            let (asked, mut beacons) = (clock::now(), Vec::new());
            let peers = self.peers().into_iter().filter(|_| is_needed());
            let mut answers = FuturesUnordered::from_iter(
                peers.map(|peer| timeout(PATIENCE, self.ask_clock(peer))),
            );
            while let Some(answer) = answers.next().await {
                let Ok(Ok(beacon)) = answer else { continue };
                beacons.extend([beacon, self.beacon(&self.urgent.lock())]);
                let (now, own) = self.read_clocks();
                self.clock.lock().handle_fetched(now, own, asked, &beacons);
            }
            sleep(pause).await;
        }
    }

    async fn ask_clock(&self, peer: Member) -> io::Result<Beacon> {
        let mut connection = connect(peer.address, &self.identity, &[Role::Server]).await?;
        connection.send(&Opening::Clock).await?;
        connection.recv().await
    }

    pub(super) async fn send_clock(&self, mut sender: Sender, receiver: Receiver) -> Broken {
        let beacon = self.beacon(&self.urgent.lock());
        timeout(PATIENCE, sender.send(&beacon)).await??;
        until_hang_up(receiver).await
    }
}

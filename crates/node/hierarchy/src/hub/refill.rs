//! Copies the latency history from one replica to another.

use std::{io, sync::Arc, time::Duration};

use tailbound_feed::{Opening, Snapshot};
use tailbound_model::HostName;
use tailbound_transport::{Receiver, Role, Sender, clock, connect};
use tokio::time::{sleep, timeout};

use super::{Shared, peers::until_hang_up};
use crate::link::{Broken, every};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// By this long after its start, a replica has compared its history with its peers'.
pub(super) const FIRST_COMPARISON: Duration = Duration::from_secs(5);
/// Lets the peer count whatever this replica gave a receipt for.
const CATCH_UP: Duration = Duration::from_secs(1);
/// The longest wait for one frame. Hosts hold their deltas while a copy is under way.
pub(super) const FRAME_TIMEOUT: Duration = Duration::from_secs(3);

impl Shared {
    pub(super) async fn keep_history_whole(self: Arc<Self>) {
        let (started, mut timer) = (clock::now(), every(CHECK_INTERVAL));
        loop {
            timer.tick().await;
            let Some(peer) = self.aside(|hub| hub.history.lock().poll_refill(clock::now())).await
            else {
                if clock::now().since(started) >= FIRST_COMPARISON {
                    self.caught_up.send_replace(true);
                }
                continue;
            };
            sleep(CATCH_UP).await;
            let copy = self.fetch_history(&peer).await;
            let failure = copy.as_ref().err().map(io::Error::to_string);
            let replaced = self.aside(|hub| hub.adopt_history(copy.ok())).await;
            match (failure, &replaced) {
                (Some(error), _) => {
                    tracing::warn!("cannot copy the latency history of {peer}: {error}")
                }
                (None, Some(_)) => tracing::info!("copied the latency history of {peer}"),
                (None, None) => tracing::info!(
                    "{peer} lacks some of this server's latency history, which is kept"
                ),
            }
            tokio::task::spawn_blocking(|| drop(replaced));
        }
    }

    fn adopt_history(&self, mut copy: Option<Snapshot>) -> Option<Snapshot> {
        let mut joiner = self.history.lock().joiner();
        copy.iter_mut().for_each(|copy| joiner.prepare(copy));
        self.history.lock().finish_refill(copy)
    }

    async fn fetch_history(&self, peer: &HostName) -> io::Result<Snapshot> {
        let members = self.urgent.lock().members.clone();
        let member = members.into_iter().find(|member| member.name == *peer);
        let address = member.ok_or_else(|| io::Error::other("it is not a member"))?.address;
        let dial = connect(address, &self.identity, &[Role::Server]);
        let mut connection = timeout(FRAME_TIMEOUT, dial).await??;
        connection.send(&Opening::History).await?;
        let mut copy = Snapshot::default();
        while !copy.push(timeout(FRAME_TIMEOUT, connection.recv()).await??) {
            tokio::task::yield_now().await;
        }
        Ok(copy)
    }

    pub(super) async fn send_history(
        self: &Arc<Self>,
        mut sender: Sender,
        receiver: Receiver,
    ) -> Broken {
        let snapshot = self.aside(|hub| hub.history.lock().snapshot()).await;
        for piece in snapshot.into_pieces() {
            timeout(FRAME_TIMEOUT, sender.send(&piece)).await??;
            tokio::task::yield_now().await;
        }
        until_hang_up(receiver).await
    }
}

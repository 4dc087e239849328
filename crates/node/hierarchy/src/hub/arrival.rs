//! Tells when a replica that has started holds its peers' history, so that one of them may leave.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use tailbound_feed::{Member, Opening, Progress};
use tailbound_transport::{Receiver, Role, Sender, clock, connect};
use tokio::time::{sleep, timeout};

use super::{
    Shared,
    peers::until_hang_up,
    refill::{FIRST_COMPARISON, FRAME_TIMEOUT},
};
use crate::link::Broken;

/// Lets this replica count the deltas that were on their way to it when the peers answered.
const IN_FLIGHT: Duration = Duration::from_millis(300);

impl Shared {
    pub(super) async fn arrive(self: Arc<Self>) {
        while !self.holds_what_peers_do().await {}
        self.arrived.store(true, Relaxed);
    }

    /// A dead peer must not hold this up, or it could never be removed. But one has to answer.
    async fn holds_what_peers_do(self: &Arc<Self>) -> bool {
        let ask = async |peer: Member| {
            let progress = timeout(FRAME_TIMEOUT, self.ask_progress(&peer)).await.ok()?.ok()?;
            self.history.lock().handle_progress(&peer.name, progress);
            Some((peer, progress))
        };
        let answers =
            Vec::from_iter(join_all(self.peers().into_iter().map(ask)).await.into_iter().flatten());
        sleep(IN_FLIGHT).await;
        if answers.is_empty() {
            let members = &self.urgent.lock().members;
            let is_alone = matches!(&members[..], [only] if only.name == *self.identity.name());
            return is_alone && clock::now().since(self.started) >= FIRST_COMPARISON;
        }
        let ours = self.history.lock().progress();
        let is_fuller = |theirs: &Progress| {
            theirs.admitted > ours.admitted
                || theirs.admitted == ours.admitted && theirs.skipped < ours.skipped
        };
        if ours.filling || answers.iter().any(|(_, theirs)| is_fuller(theirs)) {
            return false;
        }
        self.write(true).await;
        for (peer, _) in answers {
            if self.fetch_slices(peer).await.is_err() {
                return false;
            }
        }
        true
    }

    async fn ask_progress(&self, peer: &Member) -> io::Result<Progress> {
        let mut connection = connect(peer.address.clone(), &self.identity, &[Role::Server]).await?;
        connection.send(&Opening::Progress).await?;
        connection.recv().await
    }

    pub(super) async fn send_progress(&self, mut sender: Sender, receiver: Receiver) -> Broken {
        let progress = self.history.lock().progress();
        timeout(FRAME_TIMEOUT, sender.send(&progress)).await??;
        until_hang_up(receiver).await
    }
}

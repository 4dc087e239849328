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
const ANSWER: Duration = Duration::from_secs(2);

impl Shared {
    /// A dead peer must not hold up a replica that has arrived before, or it could never be removed.
    pub(super) async fn arrive(self: Arc<Self>) {
        loop {
            let ask = async |peer: Member| {
                let progress = timeout(ANSWER, self.ask_progress(&peer)).await.ok()?.ok()?;
                let name = peer.name.clone();
                self.aside(move |hub| hub.history.lock().handle_progress(&name, progress)).await;
                Some((peer, progress))
            };
            let answers = join_all(self.peers().into_iter().map(ask)).await;
            let all_answered = answers.iter().all(Option::is_some);
            let answers = Vec::from_iter(answers.into_iter().flatten());
            sleep(IN_FLIGHT).await;
            let ours = self.aside(|hub| hub.history.lock().progress()).await;
            // Replicas that all began empty know nothing of what a silent one has.
            let all_are_new = ours.is_newcomer && answers.iter().all(|(_, it)| it.is_newcomer);
            if answers.is_empty() || all_are_new && !all_answered {
                // It goes on asking, and meanwhile has only its own word for what it lacks.
                let has_waited = clock::now().since(self.started) >= FIRST_COMPARISON;
                self.arrived.store(has_waited && !ours.is_newcomer, Relaxed);
                continue;
            }
            let arrived = self.comes_to_hold(ours, answers).await;
            self.arrived.store(arrived, Relaxed);
            if arrived {
                self.aside(|hub| hub.history.lock().handle_arrived()).await;
                return self.write(true).await;
            }
        }
    }

    /// The only member has nobody to copy from. One that does not lead may be replaying an old log.
    pub(super) fn arrive_if_alone(&self) {
        let is_alone = {
            let urgent = self.urgent.lock();
            urgent.tracker.is_leading() && urgent.members.len() == 1
        };
        if is_alone {
            self.history.lock().handle_arrived();
        }
    }

    /// Whether the disk has, or can now be given, all that the peers do.
    async fn comes_to_hold(
        self: &Arc<Self>,
        ours: Progress,
        peers: Vec<(Member, Progress)>,
    ) -> bool {
        let is_fuller = |theirs: &Progress| {
            theirs.admitted > ours.admitted
                || theirs.admitted == ours.admitted && theirs.skipped < ours.skipped
        };
        if ours.filling || peers.iter().any(|(_, theirs)| is_fuller(theirs)) {
            return false;
        }
        self.write(true).await;
        // A disk that has run short still has its old history, and can take no more.
        if self.resumed && self.unwritten.load(Relaxed) {
            return true;
        }
        for (peer, _) in peers {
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

    pub(super) async fn send_progress(
        self: &Arc<Self>,
        mut sender: Sender,
        receiver: Receiver,
    ) -> Broken {
        let progress = self.glance(|hub| hub.history.lock().progress()).await;
        timeout(FRAME_TIMEOUT, sender.send(&progress)).await??;
        until_hang_up(receiver).await
    }
}

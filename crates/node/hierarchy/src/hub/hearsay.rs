//! Asks the other replicas about hosts that this one does not hear, since the deafness may be its own.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tailbound_feed::{Hearsay, Member, Opening, SILENT_AFTER};
use tailbound_model::HostName;
use tailbound_transport::{Receiver, Role, Sender, clock, connect};
use tokio::time::timeout;

use super::Shared;
use crate::link::{Broken, every, until_hang_up};

/// Two rounds fit between a host's being overdue and its being absent, even if a peer is dead.
const INTERVAL: Duration = Duration::from_millis(400);
/// In an overload all hosts are asked about, and their digests need the same lock.
const HOSTS_PER_HOLD: usize = 512;

impl Shared {
    pub(super) async fn ask_after_silent_hosts(self: Arc<Self>) {
        let mut timer = every(INTERVAL);
        loop {
            timer.tick().await;
            self.ask_peers_once().await;
        }
    }

    pub(super) async fn consult_peers(&self) {
        let (mut timer, began) = (every(INTERVAL), clock::now());
        while clock::now().since(began) < SILENT_AFTER {
            timer.tick().await;
            if self.ask_peers_once().await {
                return;
            }
        }
    }

    /// Returns whether most replicas have answered, or there was nothing to ask.
    async fn ask_peers_once(&self) -> bool {
        let asked = clock::now();
        let hosts = self.urgent.lock().tracker.hearing.overdue(asked);
        if hosts.is_empty() {
            return true;
        }
        let ask = |peer| timeout(INTERVAL, self.ask_silences(peer, &hosts));
        let mut answers: FuturesUnordered<_> = self.peers().into_iter().map(ask).collect();
        let mut wanted = answers.len().div_ceil(2);
        while let Some(answer) = answers.next().await {
            let Ok(Ok(silences)) = answer else { continue };
            wanted = wanted.saturating_sub(1);
            for (hosts, told) in hosts.chunks(HOSTS_PER_HOLD).zip(silences.chunks(HOSTS_PER_HOLD)) {
                let hearing = &mut self.urgent.lock().tracker.hearing;
                for (host, silence) in hosts.iter().zip(told) {
                    silence.iter().for_each(|it| hearing.handle_hearsay(asked, host, *it));
                }
            }
        }
        if wanted == 0 {
            self.urgent.lock().tracker.hearing.handle_consulted(asked, &hosts);
        }
        wanted == 0
    }

    async fn ask_silences(
        &self,
        peer: Member,
        hosts: &[HostName],
    ) -> io::Result<Vec<Option<Hearsay>>> {
        let mut connection = connect(peer.address, &self.identity, &[Role::Server]).await?;
        connection.send(&Opening::Silent(hosts.to_vec())).await?;
        connection.recv().await
    }

    pub(super) async fn send_silences(
        &self,
        hosts: &[HostName],
        mut sender: Sender,
        receiver: Receiver,
    ) -> Broken {
        let mut silences = Vec::new();
        for hosts in hosts.chunks(HOSTS_PER_HOLD) {
            let (tracker, now) = (&self.urgent.lock().tracker, clock::now());
            silences.extend(hosts.iter().map(|host| tracker.hearsay(now, host)));
        }
        timeout(INTERVAL, sender.send(&silences)).await??;
        until_hang_up(receiver).await
    }
}

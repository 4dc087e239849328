//! Asks the other replicas for windows that this one knows to be short.
//!
//! Resends and copies make every history whole in the end. This covers the seconds until then.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tailbound_feed::{Member, Opening, Window, WindowQuery};
use tailbound_transport::{Receiver, Role, Sender, connect};
use tokio::{task::JoinSet, time::timeout};

use super::Shared;
use crate::link::Broken;

/// What a peer that is paused or cut off adds to a query for short windows.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

impl Shared {
    pub(super) async fn fullest_windows(self: &Arc<Self>, query: WindowQuery) -> Vec<Window> {
        let (mut windows, short) = self.own_windows(query.clone()).await;
        if !short {
            return windows;
        }
        let ask = |peer| timeout(PEER_TIMEOUT, self.clone().ask_peer(peer, query.clone()));
        let mut answers: JoinSet<_> = self.peers().into_iter().map(ask).collect();
        while let Some(answer) = answers.join_next().await {
            if let Ok(Ok(Ok(theirs))) = answer {
                Window::keep_fullest(&mut windows, theirs);
            }
        }
        windows
    }

    /// With whether they may lack any host's part.
    async fn own_windows(self: &Arc<Self>, query: WindowQuery) -> (Vec<Window>, bool) {
        self.aside(move |hub| {
            let (reading, shelf) =
                (hub.read(query.from..query.to, Some(query.job)), hub.archive.view());
            let windows = reading.windows(&query, &shelf);
            let doubtful = shelf.has_failed() || !hub.compared.load(Relaxed);
            let short = windows.iter().any(|window| window.short);
            (windows, short || doubtful && reading.is_shelved(query.from))
        })
        .await
    }

    async fn ask_peer(
        self: Arc<Self>,
        peer: Member,
        query: WindowQuery,
    ) -> io::Result<Vec<Window>> {
        let mut connection = connect(peer.address, &self.identity, &[Role::Server]).await?;
        connection.send(&Opening::Windows(query)).await?;
        connection.recv().await
    }

    pub(super) async fn send_windows(
        self: &Arc<Self>,
        query: WindowQuery,
        mut sender: Sender,
        receiver: Receiver,
    ) -> Broken {
        let seconds = query.from..query.to;
        let (windows, _) = self.own_windows(query).await;
        self.secure(seconds, PEER_TIMEOUT * 3 / 5).await;
        timeout(PEER_TIMEOUT, sender.send(&windows)).await??;
        until_hang_up(receiver).await
    }
}

/// A peer hangs up when it has all that it asked for.
pub(super) async fn until_hang_up(mut receiver: Receiver) -> Broken {
    loop {
        receiver.recv::<()>().await?;
    }
}

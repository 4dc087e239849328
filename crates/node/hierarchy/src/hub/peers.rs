//! Asks the other replicas for windows that this one knows to be short.
//!
//! Resends and copies make every history whole in the end. This covers the seconds until then.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tailbound_feed::{Member, Opening, Window, WindowQuery};
use tailbound_transport::{Receiver, Role, Sender, clock, connect};
use tokio::{task::JoinSet, time::timeout};

use super::Shared;
use crate::link::Broken;

/// What a peer that is paused or cut off adds to a query for short windows.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// A replica that was behind may lack the newest seconds too, which do not count as short until they have settled.
const SETTLING: Duration = Duration::from_secs(6);

impl Shared {
    pub(super) async fn fullest_windows(self: &Arc<Self>, query: WindowQuery) -> Vec<Window> {
        let (mut windows, short) = self.own_windows(query.clone()).await;
        let was_behind =
            self.found_behind.lock().is_some_and(|at| clock::now().since(at) < SETTLING);
        if !short && !was_behind {
            return windows;
        }
        let count = |window: &Window| (window.start, window.sketch.count());
        let lacking: BTreeMap<_, _> = windows.iter().filter(|it| it.short).map(count).collect();
        let ask = |peer| timeout(PEER_TIMEOUT, self.clone().ask_peer(peer, query.clone()));
        let mut answers: JoinSet<_> = self.peers().into_iter().map(ask).collect();
        while let Some(answer) = answers.join_next().await {
            if let Ok(Ok(Ok(theirs))) = answer {
                Window::keep_fullest(&mut windows, theirs);
            }
        }
        let is_fuller = |(start, count)| lacking.get(&start).is_some_and(|own| *own < count);
        if windows.iter().map(count).any(is_fuller) {
            *self.found_behind.lock() = Some(clock::now());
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

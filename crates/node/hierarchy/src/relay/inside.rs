//! A lower relay's link that has no connection, for a simulated fleet in the relay's own process.

use std::sync::Arc;

use tailbound_feed::{Child, Down, LinkId, Up};
use tailbound_transport::{Labels, clock};

use super::{ForChild, RELAY_QUEUE, Relay};
use crate::link::Outlet;

/// The lower end of such a link. It lasts as long as the relay.
pub struct Inside {
    relay: Arc<Relay>,
    id: LinkId,
    outlet: Arc<Outlet<ForChild>>,
}

impl Inside {
    /// A new link to `relay`.
    pub fn attach(relay: Arc<Relay>) -> Self {
        // Connections are numbered from 0.
        let id = LinkId(rand::random_range(1 << 62..1 << 63));
        let (outlet, mut below) = (Arc::new(Outlet::new(RELAY_QUEUE)), relay.below.lock());
        below.outlets.insert(id, outlet.clone());
        below.router.handle_opened(clock::now(), id, Child::Relay);
        drop(below);
        Self { relay, id, outlet }
    }

    /// Gives the relay a message of either channel.
    pub fn send(&self, up: Up) {
        self.relay.handle_child(self.id, up, false, &Labels::default());
    }

    /// Waits for the relay's next messages.
    pub async fn recv(&self) -> impl Iterator<Item = Down> + use<> {
        self.outlet.take().await.into_iter().map(|message| match message {
            ForChild::Own(down) => down,
            ForChild::Shared(frame) => {
                tailbound_codec::decode(&frame).expect("it was just encoded")
            }
        })
    }
}

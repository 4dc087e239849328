//! Passing revocations down the hierarchy, so that relays need keep no state to enforce them.

use std::{io, time::Duration};

use tailbound_feed::Down;
use tailbound_transport::{
    Identity, Role,
    revocation::{Revocations, of_role},
};

use crate::link::{Broken, Outlet};

/// The whole list is sent each time, so a run of revocations shares one message.
const PAUSE: Duration = Duration::from_millis(500);

/// Queues what `identity` knows to be revoked for a `child`, and returns the future that queues each
/// change. Call it before the first pulse is queued, until which a relay passes nothing up.
pub fn announce<'a>(
    identity: &Identity,
    child: Role,
    outlet: &'a Outlet<Down>,
) -> impl Future<Output = Broken> + use<'a> {
    let (mut known, mut told) = (identity.revocations(), Vec::new());
    let mut tell = move |known: &Revocations| {
        let list = match child {
            Role::Agent => of_role(known, Role::Relay),
            _ => known.clone().into_iter().collect(),
        };
        let weight = 1 + list.len() / 100;
        std::mem::replace(&mut told, list.clone()) == list
            || outlet.push(Down::Revoked(list), weight)
    };
    let mut queued = tell(&known.borrow_and_update());
    async move {
        while queued && known.changed().await.is_ok() {
            queued = tell(&known.borrow_and_update());
            tokio::time::sleep(PAUSE).await;
        }
        Err(io::Error::other("it could not be told of a revocation"))
    }
}

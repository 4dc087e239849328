//! Passing revocations down the hierarchy, and their signed registers both ways.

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
pub fn announce<'a, T: From<Down>>(
    identity: &Identity,
    child: Role,
    outlet: &'a Outlet<T>,
) -> impl Future<Output = Broken> + use<'a, T> {
    let (mut known, mut told) = (identity.revocations(), Vec::new());
    let mut tell = move |known: &Revocations| {
        let list = match child {
            Role::Agent | Role::Gateway => of_role(known, Role::Relay),
            _ => known.clone().into_iter().collect(),
        };
        let weight = 1 + list.len() / 100;
        std::mem::replace(&mut told, list.clone()) == list
            || outlet.push(Down::Revoked(list).into(), weight)
    };
    let mut queued = tell(&known.borrow_and_update());
    let registers =
        pass_registers(identity, |signed| outlet.push(Down::Register(signed).into(), 1));
    let lists = async move {
        while queued && known.changed().await.is_ok() {
            queued = tell(&known.borrow_and_update());
            tokio::time::sleep(PAUSE).await;
        }
        Err(io::Error::other("it could not be told of a revocation"))
    };
    async move {
        tokio::select! {
            broken = lists => broken,
            broken = registers, if !child.is_leaf() => broken,
        }
    }
}

/// Hands `queue` each register that `identity` has or gets, until it has no room.
pub fn pass_registers<Queue: Fn(Vec<u8>) -> bool>(
    identity: &Identity,
    queue: Queue,
) -> impl Future<Output = Broken> + use<Queue> {
    let mut feed = identity.register_feed();
    async move {
        while feed.next().await.into_iter().all(&queue) {
            tokio::time::sleep(PAUSE).await;
        }
        Err(io::Error::other("it could not be told of a revocation"))
    }
}

/// Hands `queue` each summary that a relay has or gets, until it has no room.
pub async fn pass_summaries(identity: &Identity, queue: impl Fn(Vec<u8>) -> bool) -> Broken {
    let mut feed = identity.summary_feed();
    while feed.next().await.into_iter().all(&queue) {}
    Err(io::Error::other("it could not be told what the relays remember"))
}

/// Takes a register from another node.
pub fn learn(identity: &Identity, signed: Vec<u8>) -> io::Result<()> {
    identity.learn_register(signed).map_err(io::Error::other)
}

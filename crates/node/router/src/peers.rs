//! What routers say to each other, in UDP datagrams, and how one answers.
//!
//! Each datagram begins with a nonce that the asker chose, so that nobody else can pass for the
//! router that it asked.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tailbound_model::TaskId;
use tailbound_routing::{
    Advice, Coordinator, GroupKey, Notice, SUBSCRIPTION_LASTS, Testimony, Warning, Witness,
};
use tailbound_transport::clock;
use tokio::{net::UdpSocket, time::interval};

use crate::Folder;

/// More than any datagram takes.
const DATAGRAM_BYTES: usize = 512;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Does this owner hold the port?
    Holds {
        port: u16,
        owner: String,
    },
    /// The cookie shows that the asker gets what is sent to its address, so that warnings cannot be
    /// aimed at a stranger. A wrong one is answered with the right one.
    Subscribe {
        task: TaskId,
        cookie: u64,
    },
    Testify {
        task: TaskId,
        attempt: u64,
        testimony: Testimony,
    },
    /// Routers of 0.5.0 cannot read this, and stay silent.
    Coordinate(GroupKey, Notice),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Holds(bool),
    Cookie(TaskId, u64),
    Warning(TaskId, Warning),
    Advice(GroupKey, Advice),
}

/// It stays unconnected, since a host with several addresses may answer from another.
pub(crate) async fn socket_for(peer: SocketAddr) -> io::Result<UdpSocket> {
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind((any, 0)).await
}

pub(crate) async fn send(
    socket: &UdpSocket,
    to: SocketAddr,
    nonce: u64,
    word: &impl Serialize,
) -> io::Result<()> {
    socket.send_to(&tailbound_codec::encode(&(nonce, word)), to).await.map(drop)
}

/// The same, but a full socket drops it.
pub(crate) fn send_now(socket: &UdpSocket, to: SocketAddr, nonce: u64, word: &Question) {
    let _as_if_lost = socket.try_send_to(&tailbound_codec::encode(&(nonce, word)), to);
}

/// The next datagram that can be read, with its sender and its nonce, which must be any `wanted` one.
pub(crate) async fn receive<T: DeserializeOwned>(
    socket: &UdpSocket,
    wanted: Option<u64>,
) -> (SocketAddr, u64, T) {
    let mut datagram = [0; DATAGRAM_BYTES];
    loop {
        if let Ok((length, from)) = socket.recv_from(&mut datagram).await
            && let Ok((nonce, word)) = tailbound_codec::decode(&datagram[..length])
            && wanted.is_none_or(|wanted| wanted == nonce)
        {
            return (from, nonce, word);
        }
    }
}

/// Answers other routers. Whose a port is comes from the folder as it is at that moment.
pub(crate) async fn answer(socket: UdpSocket, folder: Folder) {
    let (mut witness, cookies) = (Witness::default(), RandomState::new());
    let mut coordinator = Coordinator::default();
    let mut sweeps = interval(SUBSCRIPTION_LASTS / 3);
    loop {
        let (from, nonce, question) = tokio::select! {
            received = receive(&socket, None) => received,
            _ = sweeps.tick() => {
                witness.sweep(clock::now());
                coordinator.sweep(clock::now());
                continue;
            }
        };
        let asker = (from, nonce);
        let (reply, told) = match question {
            Question::Holds { port, owner } => {
                (Reply::Holds(folder.is_held_by(port, &owner)), vec![asker])
            }
            Question::Subscribe { task, cookie } if cookie == cookies.hash_one(asker) => {
                witness.subscribe(clock::now(), task, asker);
                continue;
            }
            Question::Subscribe { task, .. } => {
                (Reply::Cookie(task, cookies.hash_one(asker)), vec![asker])
            }
            Question::Coordinate(group, notice) => {
                let Some(advice) = coordinator.hear(clock::now(), nonce, group, notice) else {
                    continue;
                };
                (Reply::Advice(group, advice), vec![asker])
            }
            Question::Testify { task, attempt, testimony } => {
                let news = witness.hear(clock::now(), task, (asker, attempt), testimony);
                let Some((warning, callers)) = news else { continue };
                (Reply::Warning(task, warning), callers.collect())
            }
        };
        for (to, nonce) in told {
            let _as_if_lost = send(&socket, to, nonce, &reply).await;
        }
    }
}

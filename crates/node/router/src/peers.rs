//! What routers say to each other, in UDP datagrams, and how one answers.
//!
//! Each datagram begins with a nonce that the asker chose, so that nobody else can pass for the
//! router that it asked. Any task can reach the port, so a question that changes how others route ends
//! with a signature. Routers of 0.6 do not read that far, and since they sign nothing they are told only
//! whose a port is.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use ring::hmac;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tailbound_model::TaskId;
use tailbound_routing::{
    Advice, Coordinator, GroupKey, Notice, SUBSCRIPTION_LASTS, Testimony, Warning, Witness,
};
use tailbound_transport::clock;
use tailbound_wire::RouterKey;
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

/// Signs datagrams, and checks them.
pub(crate) struct Signer(hmac::Key);

impl Signer {
    pub fn new(key: RouterKey) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &key.0))
    }

    fn has_signed(&self, datagram: &[u8]) -> bool {
        (datagram.split_last_chunk::<{ ring::digest::SHA256_OUTPUT_LEN }>())
            .is_some_and(|(signed, signature)| hmac::verify(&self.0, signed, signature).is_ok())
    }
}

pub(crate) fn datagram(nonce: u64, word: &impl Serialize, signer: Option<&Signer>) -> Vec<u8> {
    let mut datagram = tailbound_codec::encode(&(nonce, word));
    if let Some(Signer(key)) = signer {
        datagram.extend_from_slice(hmac::sign(key, &datagram).as_ref());
    }
    datagram
}

/// The next reply that has this `nonce`, with its sender.
pub(crate) async fn receive(socket: &UdpSocket, nonce: u64) -> (SocketAddr, Reply) {
    let (from, _, reply) = next(socket, |_, found, _: &Reply| found == nonce).await;
    (from, reply)
}

/// The next datagram that can be read and `is_heeded`, with its sender and its nonce.
async fn next<T: DeserializeOwned>(
    socket: &UdpSocket,
    mut is_heeded: impl FnMut(&[u8], u64, &T) -> bool,
) -> (SocketAddr, u64, T) {
    let mut datagram = [0; DATAGRAM_BYTES];
    loop {
        if let Ok((length, from)) = socket.recv_from(&mut datagram).await
            && let Ok((nonce, word)) = tailbound_codec::decode(&datagram[..length])
            && is_heeded(&datagram[..length], nonce, &word)
        {
            return (from, nonce, word);
        }
    }
}

/// Whether a router sent `datagram`. The key that was `known` is read again only if that says no. With no
/// key the servers are of release 0.6, and no router signs.
fn is_from_router(datagram: &[u8], known: &mut Option<Signer>, folder: &Folder) -> bool {
    known.as_ref().is_some_and(|it| it.has_signed(datagram))
        || folder.key().is_ok_and(|key| {
            *known = key.map(Signer::new);
            known.as_ref().is_none_or(|it| it.has_signed(datagram))
        })
}

/// Answers other routers. Whose a port is comes from the folder as it is at that moment.
pub(crate) async fn answer(socket: UdpSocket, folder: Folder) {
    let (mut witness, cookies, mut signer) = (Witness::default(), RandomState::new(), None);
    let mut coordinator = Coordinator::default();
    let mut sweeps = interval(SUBSCRIPTION_LASTS / 3);
    loop {
        let is_heeded = |datagram: &[u8], _, question: &Question| {
            matches!(question, Question::Holds { .. })
                || is_from_router(datagram, &mut signer, &folder)
        };
        let (from, nonce, question) = tokio::select! {
            received = next(&socket, is_heeded) => received,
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
            let _as_if_lost = socket.send_to(&datagram(nonce, &reply, None), to).await;
        }
    }
}

//! Keeps a node attached to the best of its parents.
//!
//! A node never leaves a parent until a better one has answered. When all are slow, it therefore
//! stays where it is instead of adding handshakes to their load.

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustix::net::sockopt::set_tcp_user_timeout;
use tailbound_feed::{
    Attachment, BEACON_INTERVAL, Backoff, Channel, Down, Opening, Quality, ToHost,
};
use tailbound_model::{Mono, Version};
use tailbound_transport::{
    Connection, Identity, Peer, Receiver, Role, Sender, clock, handshake, names,
};
use tokio::time::{sleep, timeout};

use crate::link::Broken;

/// A node with no parent says so after this long, and then at doubling intervals.
const FIRST_WARNING: Duration = Duration::from_secs(2);
/// About this often a host tries its first choice again, so that a restarted relay regains its share.
const REBALANCE: Duration = Duration::from_secs(60);
/// Relays are too few for chance to spread them evenly, and few enough to compare parents this often.
/// The hosts of a relay that is out of CPU do so too.
const QUICK_REBALANCE: Duration = Duration::from_secs(10);

/// A relay gives up a connection on which its parent has taken nothing for this long. After heavy loss the
/// kernel retries ever more rarely, while pulses still arrive and so nothing else would end it.
pub const UNACKNOWLEDGED: Duration = Duration::from_secs(4);

/// What a node does with a parent while it has one.
pub trait Session {
    /// Takes a message from the parent.
    fn handle_down(&self, down: Down);

    /// Sends to the parent at `address` until that fails.
    async fn send(&self, address: &str, sender: &mut Sender) -> Broken;

    /// The hosts that the node carries, if it is a relay.
    fn hosts(&self) -> Option<u32> {
        None
    }
}

/// The parents that a node may attach to.
pub struct Parents {
    identity: Identity,
    /// In the order of this node's preference.
    addresses: Vec<String>,
    role: Role,
    patience: Duration,
    backoff: Mutex<Backoff>,
    /// The address to connect from, unless the kernel chooses.
    pub source: Option<std::net::IpAddr>,
}

struct Parent {
    index: usize,
    connection: Connection,
    attachment: Attachment,
    dialled: Mono,
    /// Its first pulse, and the word on its load and on revocations before that.
    greeting: Vec<Down>,
}

/// Who a parent is, and the generation of its certificate.
type Certified = (Peer, Version);

impl Parents {
    /// Nodes of `role` at `addresses`, each given up after `patience` without a pulse.
    pub fn new(
        identity: Identity,
        mut addresses: Vec<String>,
        role: Role,
        patience: Duration,
    ) -> Self {
        addresses.iter().for_each(|address| names::foresee(address));
        addresses.shuffle(&mut rand::rng());
        Self { identity, addresses, role, patience, backoff: Mutex::default(), source: None }
    }

    /// Runs `session` with one parent after another, for ever.
    pub async fn follow(&self, session: &impl Session) {
        let (mut next, mut last) = (None, None);
        loop {
            let Parent { index, connection, attachment, dialled, greeting } = match next.take() {
                Some(parent) => parent,
                None => Box::pin(self.search(last, None)).await,
            };
            last = Some(index);
            tracing::debug!("{} is attached to {}", self.identity.name(), connection.peer);
            let (address, attachment) = (&self.addresses[index], Mutex::new(attachment));
            let parent = (connection.peer.clone(), connection.generation);
            let (mut sender, mut receiver) = connection.split();
            greeting.into_iter().for_each(|down| session.handle_down(down));
            let Err(error) = tokio::select! {
                biased;
                broken = self.receive(&mut receiver, &parent, &attachment, session) => broken,
                broken = session.send(address, &mut sender) => broken,
                better = self.wait_for_better(index, &attachment, session) => {
                    next = Some(better);
                    continue;
                }
            };
            self.backoff.lock().handle_broken(clock::now(), dialled);
            tracing::debug!("{} lost {address}: {error}", self.identity.name());
        }
    }

    /// The parent's next message. A relay's revocations are for its identity, and go no further.
    async fn next(&self, receiver: &mut Receiver, parent: &Certified) -> io::Result<Down> {
        let voids_it = |(node, at): &(String, Version)| *node == parent.0.path() && parent.1 < *at;
        loop {
            match receiver.recv().await? {
                // No server has signed it, so a host believes only what the relay says of itself.
                Down::Revoked(nodes) if self.identity.peer().role.is_leaf() => {
                    return match nodes.iter().any(voids_it) {
                        true => Err(io::Error::other("it says that it was revoked")),
                        false => Ok(Down::Revoked(nodes)),
                    };
                }
                Down::Revoked(nodes) => drop(self.identity.revoke(nodes)),
                Down::Register(signed) => crate::revoked::learn(&self.identity, signed)?,
                down => return Ok(down),
            }
        }
    }

    async fn receive(
        &self,
        receiver: &mut Receiver,
        parent: &Certified,
        attachment: &Mutex<Attachment>,
        session: &impl Session,
    ) -> Broken {
        loop {
            let down = self.next(receiver, parent).await?;
            let may_revoke = matches!(down, Down::Host(.., ToHost::Attestation(..)));
            attachment.lock().handle_down(clock::now(), &down);
            session.handle_down(down);
            // Its next messages may have been read already.
            if may_revoke && self.identity.has_revoked(&parent.0, parent.1) {
                return Err(io::Error::other("it was revoked"));
            }
        }
    }

    async fn wait_for_better(
        &self,
        index: usize,
        present: &Mutex<Attachment>,
        session: &impl Session,
    ) -> Parent {
        let period = || match session.hosts().is_some() || present.lock().load().doublings > 0 {
            true => QUICK_REBALANCE,
            false => REBALANCE,
        };
        let begin = || (clock::now(), rand::random_range(0.5..1.5));
        let has_choice = self.addresses.len() > 1;
        let enough = if has_choice { Quality::Good } else { Quality::Leaderless };
        let will_do = || present.lock().quality(clock::now()) >= enough;
        let (mut since, mut jitter) = begin();
        loop {
            let deadline = present.lock().deadline();
            sleep(deadline.since(clock::now())).await;
            if !will_do() {
                let recovery = async {
                    while !will_do() {
                        sleep(5 * BEACON_INTERVAL).await;
                    }
                };
                tokio::select! {
                    parent = Box::pin(self.search(Some(index), Some(present))) => return parent,
                    () = recovery => {}
                }
            } else if has_choice && clock::now().since(since) >= period().mul_f64(jitter) {
                (since, jitter) = begin();
                if let Some(parent) = Box::pin(self.rebalance(index, present, session)).await {
                    return parent;
                }
            }
        }
    }

    /// Looks at one other parent, and gives it if the load would be more even with this node there.
    async fn rebalance(
        &self,
        index: usize,
        present: &Mutex<Attachment>,
        session: &impl Session,
    ) -> Option<Parent> {
        let is_busy = present.lock().load().is_busy();
        if is_busy || session.hosts().is_some() {
            let count = self.addresses.len();
            let other = self.dial((index + rand::random_range(1..count)) % count).await.ok()?;
            let hosts = session.hosts().unwrap_or(1);
            other.attachment.is_lighter(clock::now(), &present.lock(), hosts).then_some(other)
        } else if index != 0 {
            let home = self.dial(0).await.ok()?;
            home.attachment.has_room(clock::now()).then_some(home)
        } else {
            None
        }
    }

    /// Tries the parents in turn, `last` last, until one answers that is better than the `present` one.
    async fn search(&self, last: Option<usize>, present: Option<&Mutex<Attachment>>) -> Parent {
        let others = (0..self.addresses.len()).filter(|index| Some(*index) != last);
        let (mut turns, mut dials) = (others.chain(last).cycle(), FuturesUnordered::new());
        let (began, mut warn_after) = (clock::now(), FIRST_WARNING);
        let pause = || self.backoff.lock().due().since(clock::now());
        loop {
            if pause().is_zero() {
                let Some(index) = turns.next() else { return std::future::pending().await };
                dials.push(self.dial(index));
            }
            let outcome = tokio::select! {
                Some(outcome) = dials.next() => outcome,
                () = sleep(pause()) => continue,
            };
            let now = clock::now();
            match outcome {
                Ok(parent) => {
                    let Some(present) = present else { return parent };
                    if let Some(parent) = self.keep_spare(parent, present).await {
                        return parent;
                    }
                }
                Err(error) if present.is_none() && now.since(began) >= warn_after => {
                    warn_after = 2 * now.since(began);
                    let (name, addresses) = (self.identity.name(), self.addresses.join(", "));
                    tracing::warn!(
                        "{name} reaches no {} at {addresses}: {error}",
                        self.role.as_str()
                    );
                }
                Err(_) => {}
            }
        }
    }

    /// Gives `spare` once it is better than the `present` parent. While that is silent and may be only slow, the node listens to
    /// both and dials no more: a paused parent's kernel accepts each dial, which would double the pause before the next.
    async fn keep_spare(&self, mut spare: Parent, present: &Mutex<Attachment>) -> Option<Parent> {
        let certified = (spare.connection.peer.clone(), spare.connection.generation);
        loop {
            let (now, present) = (clock::now(), *present.lock());
            if spare.attachment.is_better(now, &present) {
                return Some(spare);
            } else if present.quality(now) > Quality::Silent {
                return None;
            }
            let next = self.next(&mut spare.connection.receiver, &certified);
            let down = timeout(spare.attachment.deadline().since(now), next).await.ok()?.ok()?;
            spare.attachment.handle_down(clock::now(), &down);
            // Its first pulse is old by now.
            spare.greeting.retain(|it| !matches!(it, Down::Pulse(_)));
            spare.greeting.extend(matches!(down, Down::Revoked(_)).then_some(down));
        }
    }

    /// The dial counts from this call, and not from its first poll.
    fn dial(&self, index: usize) -> impl Future<Output = io::Result<Parent>> {
        let dialled = clock::now();
        let limit = self.backoff.lock().handle_dial(dialled, rand::random());
        async move {
            let outcome = timeout(limit, self.attach(index, dialled)).await;
            self.backoff.lock().handle_over(dialled);
            outcome.map_err(|_| io::Error::other("it does not answer, or reaches no server"))?
        }
    }

    async fn attach(&self, index: usize, dialled: Mono) -> io::Result<Parent> {
        let socket = crate::simulated::connect_from(self.source, &self.addresses[index]).await?;
        self.backoff.lock().handle_reached(dialled);
        if self.identity.peer().role == Role::Relay {
            set_tcp_user_timeout(&socket, UNACKNOWLEDGED.as_millis() as u32)?;
        }
        let mut connection = handshake(socket, &self.identity, &[self.role]).await?;
        connection.send(&Opening::Channel(Channel::Urgent)).await?;
        let (mut attachment, mut greeting) = (Attachment::new(self.patience), Vec::new());
        let parent = (connection.peer.clone(), connection.generation);
        while !matches!(greeting.last(), Some(Down::Pulse(_))) {
            let hung_up =
                |_| io::Error::other("it hung up; it may be full, or stopping, or revoked");
            let down = self.next(&mut connection.receiver, &parent).await.map_err(hung_up)?;
            attachment.handle_down(clock::now(), &down);
            let is_kept = matches!(down, Down::Load(_) | Down::Revoked(_) | Down::Pulse(_));
            greeting.extend(is_kept.then_some(down));
        }
        Ok(Parent { index, connection, attachment, dialled, greeting })
    }
}

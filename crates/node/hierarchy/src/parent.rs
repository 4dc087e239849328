//! Keeps a node attached to the best of its parents.
//!
//! A node never leaves a parent until a better one has answered. When all are slow, it therefore
//! stays where it is instead of adding handshakes to their load.

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tailbound_feed::{Attachment, Beacon, Channel, Down, Opening, Quality};
use tailbound_transport::{Connection, Identity, Receiver, Role, Sender, clock, connect};
use tokio::time::{sleep, timeout};

use crate::link::Broken;

/// The head start of the first parent that is tried, doubled for each further one. It must cover
/// the handshakes of all of a dead relay's hosts, or each dials every relay and makes it worse.
const HEAD_START: Duration = Duration::from_millis(600);
/// How long a parent may take to accept the node and send a pulse.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after every parent has been tried in vain.
const RETRY: Duration = Duration::from_millis(250);
/// The pause between searches for a parent that reaches a leader. There may be no leader at all.
const LEADER_SEARCH: Duration = Duration::from_secs(3);
/// About this often a node tries its first choice again, so that a restarted relay regains its share.
const GO_HOME: Duration = Duration::from_secs(60);

/// What a node does with a parent while it has one.
pub trait Session {
    /// Takes a message from the parent.
    fn handle_down(&self, down: Down);

    /// Sends to the parent at `address` until that fails.
    async fn send(&self, address: &str, sender: &mut Sender) -> Broken;
}

/// The parents that a node may attach to.
pub struct Parents {
    identity: Identity,
    /// In the order of this node's preference.
    addresses: Vec<String>,
    role: Role,
    patience: Duration,
}

struct Parent {
    index: usize,
    connection: Connection,
    attachment: Attachment,
    first_pulse: Vec<Beacon>,
}

impl Parents {
    /// Nodes of `role` at `addresses`, each given up after `patience` without a pulse.
    pub fn new(
        identity: Identity,
        mut addresses: Vec<String>,
        role: Role,
        patience: Duration,
    ) -> Self {
        addresses.shuffle(&mut rand::rng());
        Self { identity, addresses, role, patience }
    }

    /// Runs `session` with one parent after another, for ever.
    pub async fn follow(&self, session: &impl Session) {
        let (mut next, mut last) = (None, None);
        loop {
            let Parent { index, connection, attachment, first_pulse } = match next.take() {
                Some(parent) => parent,
                None => Box::pin(self.wait_for_any(last)).await,
            };
            last = Some(index);
            tracing::debug!("{} is attached to {}", self.identity.name(), connection.peer);
            let (address, attachment) = (&self.addresses[index], Mutex::new(attachment));
            let (mut sender, mut receiver) = connection.split();
            session.handle_down(Down::Pulse(first_pulse));
            let Err(error) = tokio::select! {
                biased;
                broken = self.receive(&mut receiver, &attachment, session) => broken,
                broken = session.send(address, &mut sender) => broken,
                better = self.wait_for_better(index, &attachment) => {
                    next = Some(better);
                    continue;
                }
            };
            tracing::debug!("{} lost {address}: {error}", self.identity.name());
        }
    }

    /// The parent's next message. Revocations are for the node's identity, and go no further.
    async fn next(&self, receiver: &mut Receiver) -> io::Result<Down> {
        loop {
            match receiver.recv().await? {
                Down::Revoked(nodes) => drop(self.identity.revoke(nodes)),
                Down::Register(signed) => crate::revoked::learn(&self.identity, signed)?,
                down => return Ok(down),
            }
        }
    }

    async fn receive(
        &self,
        receiver: &mut Receiver,
        attachment: &Mutex<Attachment>,
        session: &impl Session,
    ) -> Broken {
        loop {
            let down = self.next(receiver).await?;
            match &down {
                Down::Pulse(beacons) => attachment.lock().handle_pulse(clock::now(), beacons),
                // It is from a server, and on a narrow link the pulses may be waiting behind its like.
                Down::Host(..) => attachment.lock().handle_pulse(clock::now(), &[]),
                Down::Members(_) | Down::Revoked(_) | Down::Register(_) => {}
            }
            session.handle_down(down);
        }
    }

    async fn wait_for_any(&self, lost: Option<usize>) -> Parent {
        let mut tries = 0u32;
        loop {
            match self.search(lost, Quality::Silent).await {
                Ok(parent) => return parent,
                // About two seconds in, and then at doubling intervals.
                Err(error) if tries >= 8 && tries.is_power_of_two() => {
                    let (name, addresses) = (self.identity.name(), self.addresses.join(", "));
                    tracing::warn!(
                        "{name} reaches no {} at {addresses}: {error}",
                        self.role.as_str()
                    );
                }
                Err(_) => {}
            }
            tries = tries.saturating_add(1);
            sleep(RETRY).await;
        }
    }

    async fn wait_for_better(&self, index: usize, attachment: &Mutex<Attachment>) -> Parent {
        let later = |pause: Duration| clock::now() + pause.mul_f64(rand::random_range(0.5..1.5));
        let quality = || attachment.lock().quality(clock::now());
        let (mut go_home_at, mut search_at) = (later(GO_HOME), later(LEADER_SEARCH));
        loop {
            let deadline = attachment.lock().deadline();
            sleep(deadline.since(clock::now())).await;
            let found = match quality() {
                Quality::Silent => Box::pin(self.search(Some(index), Quality::Silent)).await,
                Quality::Leaderless if self.addresses.len() > 1 && clock::now() >= search_at => {
                    search_at = later(LEADER_SEARCH);
                    Box::pin(self.search(Some(index), Quality::Leaderless)).await
                }
                Quality::Good if index != 0 && clock::now() >= go_home_at => {
                    go_home_at = later(GO_HOME);
                    Box::pin(self.dial(0)).await
                }
                _ => continue,
            };
            match found {
                Ok(parent) => {
                    let theirs = parent.attachment.quality(clock::now());
                    if theirs > quality() || theirs == Quality::Good && parent.index < index {
                        return parent;
                    }
                }
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Tries the parents in order, `last` last, and gives the first that is better than `beat`.
    async fn search(&self, last: Option<usize>, beat: Quality) -> io::Result<Parent> {
        let others = (0..self.addresses.len()).filter(|index| Some(*index) != last);
        let mut untried = others.chain(last);
        let (mut dials, mut head_start) = (FuturesUnordered::new(), HEAD_START);
        let mut failure = io::Error::other("none reaches a leader");
        loop {
            dials.extend(untried.next().map(|index| self.dial(index)));
            match timeout(head_start, dials.next()).await {
                Ok(Some(Ok(parent))) if parent.attachment.quality(clock::now()) > beat => {
                    return Ok(parent);
                }
                Ok(Some(Ok(_))) => {}
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_) => head_start = DIAL_TIMEOUT.min(head_start * 2),
            }
        }
    }

    async fn dial(&self, index: usize) -> io::Result<Parent> {
        let attach = async {
            let mut connection =
                connect(&self.addresses[index], &self.identity, &[self.role]).await?;
            connection.send(&Opening::Channel(Channel::Urgent)).await?;
            let hung_up = |_| io::Error::other("it hung up; it may be full, or stopping");
            let first_pulse = loop {
                if let Down::Pulse(beacons) =
                    self.next(&mut connection.receiver).await.map_err(hung_up)?
                {
                    break beacons;
                }
            };
            let mut attachment = Attachment::new(self.patience);
            attachment.handle_pulse(clock::now(), &first_pulse);
            Ok(Parent { index, connection, attachment, first_pulse })
        };
        let silent = |_| io::Error::other("it does not answer, or reaches no server");
        timeout(DIAL_TIMEOUT, attach).await.map_err(silent)?
    }
}

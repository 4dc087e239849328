//! Carries marks between a server's [`Inquiry`] and its witnesses.
//!
//! A top relay shows its mark as it attaches, and repeats each new one as a receipt. A host shows its
//! own with its key, without which no server can give it an order, and gets a new one in each sealed message.

use std::{io, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use ring::hmac;
use tailbound_feed::{Down, Up};
use tailbound_gate::{Inquiry, Mark, Timeline};
use tailbound_transport::{Identity, Peer};
use tokio::{sync::watch, time::sleep};

use crate::link::{Broken, Outlet};

const PURPOSE: &str = "tailbound: an entry of the log";
/// Between two marks for a relay, unless writes wait for them.
const PAUSE: Duration = Duration::from_millis(50);

/// A server's end.
#[derive(Debug, Default)]
pub struct Witnesses {
    inquiry: Mutex<Inquiry>,
    /// What proofs are made with. A server that is still empty has none, and hears no witness.
    key: watch::Sender<Option<hmac::Key>>,
    /// What it gives out, while it leads. Each relay that takes marks has a receiver.
    given: watch::Sender<Option<Given>>,
    /// The latest that some relay has.
    received: watch::Sender<Option<Mark>>,
    /// What was shown before there was a key.
    early: Mutex<Vec<(Peer, Mark)>>,
}

#[derive(Clone, Copy, Debug)]
struct Given {
    mark: Mark,
    is_awaited: bool,
}

fn proof(key: &hmac::Key, Mark { epoch, index, writer, .. }: Mark) -> u128 {
    let tag = hmac::sign(key, &tailbound_codec::encode(&(PURPOSE, epoch, index, writer)));
    u128::from_be_bytes(*tag.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
}

impl Witnesses {
    /// What decides.
    pub fn inquiry(&self) -> MutexGuard<'_, Inquiry> {
        self.inquiry.lock()
    }

    /// Takes a `secret` that is on every disk that the cluster's servers have ever had, and on no other.
    pub fn set_secret(&self, secret: &[u8]) {
        let mut early = self.early.lock();
        if self.key.borrow().is_none() {
            self.key.send_replace(Some(hmac::Key::new(hmac::HMAC_SHA256, secret)));
            early.drain(..).for_each(|(witness, mark)| self.weigh(&witness, Some(mark)));
        }
    }

    /// Has the end of `timeline` go to the witnesses from now on, at once if it `is_awaited`.
    pub fn give(&self, epoch: u64, timeline: &Timeline, is_awaited: bool) {
        let given = timeline.end(epoch).zip(self.key.borrow().as_ref()).map(|(mark, key)| Given {
            mark: Mark { proof: proof(key, mark), ..mark },
            is_awaited,
        });
        self.given.send_replace(given);
    }

    /// Returns once a relay has a mark at `index` or later, or at once if no relay takes marks.
    pub async fn until_received(&self, epoch: u64, index: u64) {
        let mut received = self.received.subscribe();
        let covers =
            |it: &Option<Mark>| it.is_some_and(|it| (it.epoch, it.index) >= (epoch, index));
        tokio::select! {
            _ = received.wait_for(covers) => {}
            () = self.given.closed() => {}
        }
    }

    pub(crate) fn handle_mark(&self, witness: &Peer, mark: Option<Mark>) {
        let mut early = self.early.lock();
        match mark {
            Some(mark) if self.key.borrow().is_none() => {
                early.retain(|(other, _)| other != witness);
                early.push((witness.clone(), mark));
            }
            _ => self.weigh(witness, mark),
        }
    }

    fn weigh(&self, witness: &Peer, mark: Option<Mark>) {
        let key = self.key.borrow();
        let mark = mark.filter(|it| key.as_ref().is_some_and(|key| proof(key, *it) == it.proof));
        self.inquiry().handle_witness(witness.path(), mark);
    }

    /// The mark for `witness`, if there is one. It is an error if it may be told nothing.
    pub(crate) fn mark_for(&self, witness: &Peer) -> Result<Option<Mark>, Withheld> {
        let may_tell = self.inquiry().may_tell(&witness.path());
        may_tell.then(|| self.given.borrow().map(|it| it.mark)).ok_or(Withheld)
    }

    /// For one connection from `relay`.
    pub(crate) fn relay(&self, relay: Peer) -> RelayWitness<'_> {
        RelayWitness { all: self, relay, has_spoken: watch::Sender::default() }
    }
}

/// The witness has seen an entry that this server has not.
pub(crate) struct Withheld;

pub(crate) struct RelayWitness<'a> {
    all: &'a Witnesses,
    relay: Peer,
    has_spoken: watch::Sender<bool>,
}

impl RelayWitness<'_> {
    pub fn handle_mark(&self, mark: Option<Mark>) {
        self.all.handle_mark(&self.relay, mark);
        self.has_spoken.send_replace(true);
        let given = self.all.given.borrow().map(|it| it.mark);
        if mark <= given {
            self.all.received.send_modify(|latest| *latest = mark.max(*latest));
        }
    }

    /// Queues each new mark. A relay of an earlier release never speaks, and so gets none.
    pub async fn tell(&self, outlet: &Outlet<Down>) -> Broken {
        self.has_spoken.subscribe().wait_for(|it| *it).await.map_err(io::Error::other)?;
        let (mut given, mut told) = (self.all.given.subscribe(), None);
        loop {
            let is_awaited = given.borrow_and_update().is_some_and(|it| it.is_awaited);
            let is_settled = match self.all.mark_for(&self.relay) {
                Ok(Some(mark)) if told < Some(mark) => {
                    told = Some(mark).filter(|mark| outlet.push(Down::Mark(*mark), 1));
                    told.is_some()
                }
                other => other.is_ok(),
            };
            if !is_awaited || !is_settled {
                sleep(PAUSE).await;
            }
            if is_settled {
                given.changed().await.map_err(io::Error::other)?;
            }
        }
    }
}

/// Hands `queue` each mark that a top relay gets from now on, until it has no room.
pub(crate) fn pass_marks<Queue: Fn(Up) -> bool>(
    identity: &Identity,
    queue: Queue,
) -> (Up, impl Future<Output = Broken> + use<Queue>) {
    let mut marks = identity.witnessed();
    let first = Up::Mark(*marks.borrow_and_update());
    let rest = async move {
        while marks.changed().await.is_ok() && queue(Up::Mark(*marks.borrow())) {}
        Err(io::Error::other("it could not be told what the relay has seen"))
    };
    (first, rest)
}

//! A server serves only a history that its relays and hosts do not contradict. `tailbound_gate` decides.

use std::{sync::Arc, time::Duration};

use futures::StreamExt;
use parking_lot::Mutex;
use tailbound_consensus::{Committed, ProposeError, Word};
use tailbound_gate::{Recall, Standing};
use tailbound_ledger::{self as ledger, Change, ClusterChange, Entry, Ledger, Outcome};
use tailbound_transport::{Peer, Role};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{memory::Memory, replica::Replica};

const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// Relays that are running call within this time, so the servers go by nothing else until then.
const QUIET_WAIT: Duration = Duration::from_secs(5);
/// A stalled relay holds a lone server's answer up for no longer.
const RECEIPT_AWAITED: Duration = Duration::from_millis(250);

fn relays(ledger: &Ledger) -> Vec<String> {
    ledger.access().enrolled_as("relay/").cloned().collect()
}

/// Keeps the replica's standing up to date for as long as the server runs.
pub async fn inquire(replica: Arc<Replica>) {
    let ask_peers = async {
        while *replica.standing.borrow() != Standing::Trusted {
            hear_peers(&replica).await;
            sleep(LOOK_AGAIN).await;
        }
    };
    let ask_witnesses = async {
        loop {
            settle(&replica).await;
            replica.update_standing();
            sleep(LOOK_AGAIN).await;
        }
    };
    let remember = async {
        let mut applied = replica.consensus.applied();
        loop {
            replica.remember();
            if let Ok(Err(_stopped)) = timeout(LOOK_AGAIN, applied.changed()).await {
                return;
            }
        }
    };
    let warn = async {
        sleep(2 * QUIET_WAIT).await;
        if replica.is_unproved() && replica.leader_name().is_some() {
            replica.doubt(&replica.applied()).inspect(|doubt| tracing::warn!("{doubt}"));
        }
    };
    tokio::join!(ask_peers, ask_witnesses, remember, warn);
}

async fn hear_peers(replica: &Replica) {
    let inquiry = || replica.hub.witnesses().inquiry();
    let is_mine = |name: &str| name == replica.identity.name().as_str();
    let votes = replica.consensus.members().iter().any(|it| it.voter && is_mine(&it.member.name));
    let mut recalls = Vec::from_iter(votes.then(|| replica.recall()));
    let mut words = std::pin::pin!(replica.consensus.words());
    while let Some((word, votes)) = words.next().await {
        if word.is_trusted {
            // What its own machine remembers may be of a fork that it has left.
            if let Some(memory) = replica.memory(&replica.applied()) {
                let name = memory.lock().name.clone();
                inquiry().handle_witness(name, None);
            }
            inquiry().handle_trusted_peer();
            return replica.update_standing();
        }
        recalls.extend(votes.then_some(word.recall));
    }
    if replica.started.elapsed() >= QUIET_WAIT {
        let voters = replica.voters();
        inquiry().handle_recalls(&recalls, voters);
    }
}

async fn settle(replica: &Replica) {
    let witnesses = replica.hub.witnesses();
    // The memory speaks as it is opened.
    replica.memory(&replica.applied());
    let Some(doubts) = witnesses.inquiry().poll() else { return };
    if replica.consensus.read().await.is_err() {
        return;
    }
    let ledger = replica.show_witnesses_the_ledger();
    let hosts = ledger.hosts_after("").filter(|host| host.standing == ledger::Standing::Present);
    let hosts = hosts.map(|host| Peer { role: Role::Agent, name: host.name().clone() }.path());
    let mut inquiry = witnesses.inquiry();
    // A top relay's summary comes after its mark.
    for (name, _) in replica.identity.summaries() {
        inquiry.handle_heard(Peer { role: Role::Relay, name }.path());
    }
    inquiry.handle_confirmed(doubts, &relays(&ledger), hosts);
}

impl Replica {
    /// Returns the ledger against which marks are judged from now on.
    pub fn show_witnesses_the_ledger(&self) -> Ledger {
        // The ledger is read under the lock, so that two callers cannot take the inquiry back.
        let mut inquiry = self.hub.witnesses().inquiry();
        let ledger = self.applied();
        inquiry.handle_timeline(ledger.version().epoch, ledger.timeline().clone());
        drop(inquiry);
        if let Some(authority) = &ledger.access().authority {
            self.hub.witnesses().set_secret(authority.expose().as_bytes());
        }
        ledger
    }

    fn memory(&self, ledger: &Ledger) -> Option<&Mutex<Memory>> {
        let secret = ledger.access().authority.as_ref()?;
        let open = || match Memory::open(secret.expose(), self.identity.name().as_str()) {
            Ok(mut memory) => {
                // By such a clock expired tokens would work again, so the server needs somebody else's word.
                memory.found.take_if(|_| self.hub.has_clock_gone_back());
                // A later epoch may be that of a backup which was only tried out here.
                let mark = memory.found.filter(|it| it.epoch == ledger.version().epoch);
                self.hub.witnesses().inquiry().handle_witness(memory.name.clone(), mark);
                Some(Mutex::new(memory))
            }
            Err(error) => {
                tracing::warn!("after a restart this server will have to wait for relays: {error}");
                None
            }
        };
        self.memory.get_or_init(open).as_ref()
    }

    fn recall(&self) -> Recall {
        let found = self.memory(&self.applied()).and_then(|it| it.lock().found);
        self.hub.witnesses().inquiry().recall(found)
    }

    /// A history that is in doubt must not replace what the machine remembers.
    fn remember(&self) {
        let Some(memory) = self.memory(&self.applied()) else { return };
        // The ledger is read under the lock, so that two callers cannot take the memory back.
        let (mut memory, ledger) = (memory.lock(), self.applied());
        if self.hub.witnesses().inquiry().standing() == Standing::Trusted
            && let Some(mark) = ledger.timeline().end(ledger.version().epoch)
        {
            memory.keep(mark);
        }
    }

    fn update_standing(&self) {
        let now = self.hub.witnesses().inquiry().standing();
        let is_trusted = now == Standing::Trusted;
        // Its machine must know an entry before any client has read it here.
        self.remember();
        self.consensus.give_word(Word { is_trusted, recall: self.recall() });
        let changed = |old: &mut Standing| std::mem::replace(old, now.clone()) != now;
        if self.standing.send_if_modified(changed) && matches!(now, Standing::Refuted(..)) {
            self.doubt(&self.applied()).inspect(|doubt| tracing::error!("{doubt}"));
            self.memory(&self.applied()).inspect(|it| it.lock().retract());
        }
    }

    /// Whether it still waits for its witnesses.
    pub fn is_unproved(&self) -> bool {
        *self.standing.borrow() == Standing::Unproved
    }

    /// Whether it knows that its disk is old.
    pub fn is_refuted(&self) -> bool {
        matches!(*self.standing.borrow(), Standing::Refuted(..))
    }

    /// Lets a request that arrives just after a start wait for the witnesses.
    pub async fn await_witnesses(&self, deadline: Instant) {
        let mut standing = self.standing.subscribe();
        let _ = timeout_at(deadline, standing.wait_for(|it| *it != Standing::Unproved)).await;
    }

    /// Why it does not serve `ledger`, if its witnesses are the cause.
    pub fn doubt(&self, ledger: &Ledger) -> Option<String> {
        let standing = self.standing.borrow().clone();
        Some(match standing {
            Standing::Trusted => return None,
            Standing::Unproved => {
                let unheard = self.hub.witnesses().inquiry().unheard(relays(ledger));
                let Some(first) = unheard.first() else {
                    return Some(
                        "this server is checking its disk against what its relays saw".into(),
                    );
                };
                format!(
                    "every server has restarted, and this one must hear from {} before it can trust \
                     its disk. Start the relays; if one is gone for good, run `tailbound revoke {}`",
                    unheard.join(", "),
                    first.replace('/', " "),
                )
            }
            Standing::Refuted(witness, mark) => {
                let after = match mark.epoch > ledger.version().epoch {
                    true => format!(" --after-epoch {}", mark.epoch),
                    false => String::new(),
                };
                format!(
                    "this server's disk is old, or a copy: {witness} has seen entry {} of epoch {}, \
                     which it lacks. Tasks keep running. Put the latest disk back, or start the servers \
                     that have it. To go on without the lost writes, stop every server and run \
                     `tailbound server --recover{after}` on one",
                    mark.index, mark.epoch,
                )
            }
        })
    }

    /// Commits `entry` as this process's, if it still leads in `term`.
    pub async fn propose_in(
        &self,
        term: u64,
        mut entry: Entry,
    ) -> Result<Committed<Vec<Outcome>>, ProposeError> {
        let begins = self.consensus.applied().borrow().state.0.ledger().is_new_writer(self.writer);
        if begins {
            entry.commands.insert(0, Change::Cluster(ClusterChange::Write(self.writer)).into());
        }
        let mut committed = self.consensus.propose_in(term, &entry).await?;
        committed.output.drain(..usize::from(begins));
        Ok(committed)
    }

    /// The machine remembers a write before the client hears of it. So does a relay, if no other server has it.
    pub async fn until_witnessed(&self, index: u64) {
        self.remember();
        if self.voters() == 1 {
            let epoch = self.consensus.applied().borrow().version.epoch;
            let _ =
                timeout(RECEIPT_AWAITED, self.hub.witnesses().until_received(epoch, index)).await;
        }
    }
}

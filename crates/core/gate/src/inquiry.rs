//! Whether the servers' history is the one that their relays and hosts have seen.
//!
//! Servers cannot vouch for each other if all of them have restarted, since all may be on old disks.
//! So each relay and host keeps the latest [`Mark`] that it was given, and shows it to every server.
//! A server has [`Standing::Trusted`] once it has heard enough of them, or meets a peer that has.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Mark, Timeline};

/// What a server may do with its history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// It serves nothing yet.
    #[default]
    Unproved,
    /// It serves.
    Trusted,
    /// It serves nothing, since this witness has seen an entry that it lacks.
    Refuted(String, Mark),
}

/// The marks that a server's state lacked at some moment, which may only mean that it lagged.
#[derive(Debug)]
pub struct Doubts(BTreeMap<String, Mark>);

/// One start of one server. Give it only marks whose proofs hold.
#[derive(Debug, Default)]
pub struct Inquiry {
    epoch: u64,
    timeline: Timeline,
    /// Who has spoken, until that no longer matters.
    heard: BTreeSet<String>,
    /// Each witness's latest mark, if the timeline lacks it.
    doubts: BTreeMap<String, Mark>,
    /// Those of whom a confirmed state has lacked a mark, and whose doubt has not ended since.
    refuting: BTreeSet<String>,
    has_heard_enough: bool,
}

impl Inquiry {
    /// Takes the state that the server has applied.
    pub fn handle_timeline(&mut self, epoch: u64, timeline: Timeline) {
        self.doubts.retain(|_, mark| timeline.lacks(epoch, *mark));
        self.refuting.retain(|witness| self.doubts.contains_key(witness));
        (self.epoch, self.timeline) = (epoch, timeline);
    }

    /// Takes a witness's word, in place of its last. It has no mark if it is new, or of an earlier release.
    pub fn handle_witness(&mut self, witness: String, mark: Option<Mark>) {
        if let Some(mark) = mark.filter(|mark| self.timeline.lacks(self.epoch, *mark)) {
            self.doubts.insert(witness.clone(), mark);
        } else {
            self.doubts.remove(&witness);
            self.refuting.remove(&witness);
        }
        self.handle_heard(witness);
    }

    /// Takes the word of a lower relay, which has seen nothing that the relays above it have not.
    pub fn handle_heard(&mut self, witness: String) {
        if !self.has_heard_enough {
            self.heard.insert(witness);
        }
    }

    /// A member of the same cluster is trusted, and the restart gate gives this server all that it has.
    pub fn handle_trusted_peer(&mut self) {
        (self.has_heard_enough, self.heard) = (true, BTreeSet::new());
    }

    /// Whether `witness` may be given orders and marks. It would take them in place of what it has seen.
    pub fn may_tell(&self, witness: &str) -> bool {
        !self.doubts.contains_key(witness)
    }

    /// What to give to [`Self::handle_confirmed`], if there is anything to settle.
    pub fn poll(&self) -> Option<Doubts> {
        let is_open = !self.has_heard_enough || self.doubts.len() > self.refuting.len();
        is_open.then(|| Doubts(self.doubts.clone()))
    }

    /// The timeline now has all that was committed when `doubts` were taken, and its state has these
    /// `relays` and `hosts`.
    ///
    /// Every relay must be heard, since any may be the only one that saw the last entries. But a dead
    /// relay must not stop the cluster, and its hosts have moved to others. So most of all the
    /// witnesses are enough too.
    pub fn handle_confirmed(
        &mut self,
        doubts: Doubts,
        relays: &[String],
        hosts: impl Iterator<Item = String>,
    ) {
        let lacking = doubts.0.into_iter().filter(|(witness, mark)| {
            self.doubts.contains_key(witness) && self.timeline.lacks(self.epoch, *mark)
        });
        self.refuting.extend(Vec::from_iter(lacking.map(|(witness, _)| witness)));
        if self.has_heard_enough {
            return;
        }
        let has_spoken = |it: &String| self.heard.contains(it) && self.may_tell(it);
        let margin = || {
            let all = relays.iter().cloned().chain(hosts);
            all.map(|it| if has_spoken(&it) { 1 } else { -1 }).sum::<i64>()
        };
        let has_no_witness = self.timeline.writer().is_none();
        if self.doubts.is_empty()
            && (has_no_witness || relays.iter().all(has_spoken) || margin() > 0)
        {
            self.handle_trusted_peer();
        }
    }

    /// Those of `relays` that are still awaited.
    pub fn unheard(&self, mut relays: Vec<String>) -> Vec<String> {
        relays.retain(|relay| !self.heard.contains(relay));
        relays
    }

    /// What follows from all that it has been told.
    pub fn standing(&self) -> Standing {
        match self.refuting.first() {
            Some(witness) => Standing::Refuted(witness.clone(), self.doubts[witness]),
            None if self.has_heard_enough => Standing::Trusted,
            None => Standing::Unproved,
        }
    }
}

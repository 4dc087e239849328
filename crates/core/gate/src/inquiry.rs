//! Whether the servers' history is the one that their relays and hosts have seen.
//!
//! Servers cannot vouch for each other if all of them have restarted, since all may be on old disks.
//! So each relay and host keeps the latest [`Mark`] that it was given, and shows it to every server.
//! So does the memory of each server's machine, until that reboots.
//! A server has [`Standing::Trusted`] once it has heard enough of them, or meets a peer that has.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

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

/// What a server's machine remembers of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recall {
    /// Nothing of this epoch, as after a reboot.
    #[default]
    Nothing,
    /// An entry that the server has.
    Held,
    /// An entry that it lacks.
    Lacked,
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
    /// Whether the memories of the voters' machines bear this history out.
    is_remembered: bool,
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

    /// Compares this server's state with the last entry that its machine remembers of its earlier starts.
    pub fn recall(&self, remembered: Option<Mark>) -> Recall {
        match remembered {
            Some(mark) if self.timeline.lacks(self.epoch, mark) => Recall::Lacked,
            Some(mark) if mark.epoch == self.epoch => Recall::Held,
            _ => Recall::Nothing,
        }
    }

    /// Takes the word of some of the `voters`. Every committed entry was on one of any majority.
    ///
    /// Call it only once running relays have had the time to speak. They also know of a copy that has
    /// served from other machines.
    pub fn handle_recalls(&mut self, recalls: &[Recall], voters: usize) {
        let held = recalls.iter().filter(|it| **it == Recall::Held).count();
        self.is_remembered = held > voters / 2 && !recalls.contains(&Recall::Lacked);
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
    /// witnesses are enough too, and so are the memories of most of the servers' machines.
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
            && (has_no_witness
                || self.is_remembered
                || relays.iter().all(has_spoken)
                || margin() > 0)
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

//! Which deltas of one start of an agent are counted.
//!
//! Only the host's word closes a gap without its delta, so there are as many gaps as the host holds deltas for.
//! Nothing that is done for each delta or seal looks at them all.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tailbound_feed::Contributor;
use tailbound_model::Incarnation;

use crate::{
    Ranges,
    waiting::{Group, Waiting},
};

/// A receipt repeats so many of the oldest and of the newest runs of counted deltas, in case earlier receipts were
/// lost. A host works on its backlog from both ends.
const RUNS_REPEATED: usize = 16;

/// One start of a host's agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Start {
    pub incarnation: Incarnation,
    /// No earlier delta will be counted any more.
    pub floor: u64,
    pub counted: Ranges,
    /// The seconds that those deltas closed.
    pub closed: Ranges,
    /// The history's age at about the time when it was last heard.
    pub heard: u64,
    pub waiting: Waiting,
}

/// The deltas that may hold the requests of a `second` that `one` vouches for. A host makes at most one for each second that it closes.
pub(crate) fn needs(one: &Contributor, second: u64) -> Range<u64> {
    let closed = one.closes.as_ref().map_or(one.made, |(second, _)| *second);
    let first = one.sequence.saturating_sub(closed.saturating_sub(second)).max(1);
    first..one.sequence.saturating_add(1)
}

impl Start {
    pub fn new(incarnation: Incarnation) -> Self {
        let (counted, closed, waiting) = Default::default();
        Self { incarnation, floor: 0, counted, closed, heard: 0, waiting }
    }

    pub fn is_done(&self, sequence: u64) -> bool {
        sequence < self.floor || self.counted.contains(sequence)
    }

    pub fn is_done_before(&self, sequence: u64) -> bool {
        sequence <= self.floor || self.counted.covers(self.floor..sequence)
    }

    /// Whether all of the `sequences` that are not counted still can be.
    pub fn may_count(&self, sequences: &Range<u64>) -> bool {
        self.counted.gaps(sequences.clone()).next().is_none_or(|gap| gap.start >= self.floor)
    }

    /// The ends of a stretch are not whole. The next delta brings a second's late requests, and a task
    /// that a new agent never saw may have served into its first.
    pub fn has_whole(&self, seconds: &Range<u64>) -> bool {
        self.closed.covers(seconds.start.saturating_sub(1)..seconds.end.saturating_add(1))
    }

    /// Counts a delta, and yields the vouches that waited for no other.
    pub fn count(&mut self, sequence: u64, closes: Option<u64>) -> Vec<Group> {
        let alone = |number: u64| number..number.saturating_add(1);
        self.counted.insert(alone(sequence));
        closes.into_iter().for_each(|second| self.closed.insert(alone(second)));
        if self.waiting.is_empty() {
            return Vec::new();
        }
        let run = self.counted.within(alone(sequence)).next();
        run.map_or(Vec::new(), |run| self.waiting.release(sequence, run))
    }

    pub fn give_up_before(&mut self, sequence: u64) {
        self.floor = sequence;
        self.counted.forget_before(sequence);
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.give_up_before(sequence, |needs| self.may_count(needs));
        self.waiting = waiting;
    }

    /// What a receipt says is done. It has all of the deltas that were just `heard` that are. Any other that it
    /// leaves out was in an earlier receipt, and a host that missed that one sends the delta again.
    pub fn done(&self, heard: impl Iterator<Item = u64>) -> Ranges {
        let mut done = Ranges::default();
        done.insert(0..self.floor);
        let others = self.counted.iter().len().saturating_sub(RUNS_REPEATED);
        self.counted.iter().take(RUNS_REPEATED).for_each(|run| done.insert(run));
        if others > 0 {
            let newest = self.counted.iter().rev().take(others.min(RUNS_REPEATED));
            let heard = heard.flat_map(|it| self.counted.within(it..it.saturating_add(1)));
            newest.chain(heard).for_each(|run| done.insert(run));
        }
        done
    }
}

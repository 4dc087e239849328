//! What a replica writes to its disk every few seconds, and reads back when it starts.
//!
//! A checkpoint is one cut of the windows together with the names of the deltas in them. Hosts keep each
//! delta until every server has written it, so after a crash they resend exactly what came after the cut.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;

use super::{
    expected::{Gap, overlap},
    refill::{Books, Snapshot},
    slice::{Slice, Tier},
    store::Store,
    stored::Stored,
};

/// Everything of a history but its slices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub(super) books: Books,
    /// Older slices are no longer in memory, and change only if a peer has fuller ones.
    pub live_from: u64,
    /// The slices in memory are minutes before this second, and seconds from it on.
    pub rolled_until: u64,
    pub(super) blind_until: u64,
    /// The first second of each slice in memory.
    pub(super) starts: Vec<u64>,
    #[serde(default)]
    pub(super) retraced: Retraced,
}

/// The dates for which the disk may have requests that the memory lacks, as when time has stepped back.
///
/// Nothing tells whether two minutes of one date hold the same requests, so they are never added up. A delta
/// is counted only once, though. So its cells are added to both, and of the two the fuller stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Retraced {
    /// A whole minute.
    pub until: u64,
    /// Earlier seconds are not added to the disk's minutes: a copy may have forgotten that they were.
    pub adds_from: u64,
}

impl Header {
    /// The last second whose expected tasks have been worked out.
    pub fn settled(&self) -> u64 {
        self.books.settled
    }

    /// How many of `seconds` fleet time leapt over, or passed with no server running.
    pub fn leapt_in(&self, seconds: &Range<u64>) -> u64 {
        let each = self.books.gaps.iter().map(|gap| overlap(&gap.seconds, seconds));
        each.fold(0, u64::saturating_add)
    }

    /// Whether the disk's minute of this date may have requests that the memory's lacks.
    pub fn retraces(&self, minute: u64) -> bool {
        minute < self.retraced.until
    }

    /// The slices that were in memory.
    pub fn slices(&self) -> Vec<(Tier, u64)> {
        let tier = |start| if start < self.rolled_until { Tier::Minute } else { Tier::Second };
        self.starts.iter().map(|start| (tier(*start), *start)).collect()
    }

    /// The slice of these seconds could not be read, so they must not look whole.
    pub fn note_hole(&mut self, seconds: Range<u64>) {
        let gap = Gap { seconds, tasks: self.books.rosters.all_tasks() };
        Arc::make_mut(&mut self.books.gaps).push(gap);
    }

    /// Puts a history together from those slices.
    pub fn with_slices(self, slices: BTreeMap<u64, Arc<Slice>>) -> Snapshot {
        let mut store = Store::restored(slices, self.rolled_until, self.blind_until);
        store.retraced = self.retraced;
        Snapshot { books: self.books, store }
    }
}

/// The changes since the last checkpoint, to be written all or not at all.
#[derive(Debug)]
pub struct Checkpoint {
    /// The rest of the cut.
    pub header: Header,
    /// Whether `slices` holds all that is in memory, as after a copy.
    pub whole: bool,
    /// Whether an attempt to write it has failed. That attempt may have committed all the same.
    pub is_repeat: bool,
    /// What has come for minutes that the header [retraces](Header::retraces). It is added to those that
    /// the disk has, before `slices` are written.
    pub again: BTreeMap<u64, BTreeMap<JobId, Stored>>,
    /// Each replaces what is on disk, but for the fuller cells of a minute that is retraced.
    pub slices: Vec<(Tier, u64, Arc<Slice>)>,
    /// What has come for seconds and minutes that are on disk alone. It is added after `slices` are written.
    pub late: BTreeMap<(Tier, u64), BTreeMap<JobId, Stored>>,
}

impl Checkpoint {
    /// Whether it changes any of these seconds.
    pub(super) fn touches(&self, seconds: &Range<u64>) -> bool {
        let replaced = self.slices.iter().map(|(tier, start, _)| (*tier, *start));
        let mut all = replaced.chain(self.late.keys().copied());
        all.any(|(tier, start)| overlap(&tier.seconds(start), seconds) > 0)
    }
}

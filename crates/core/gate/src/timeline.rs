//! Which history a log is, in a form that outlasts its entries.
//!
//! An old disk has the same terms and indexes ahead of it as the real one had, so neither tells two
//! histories apart. Each server process therefore draws a number, and the log notes which entries it wrote.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A mark from before this many changes of leader proves nothing.
const STINTS_KEPT: usize = 1024;

/// A committed entry, as servers name it to witnesses. Later ones compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// The epoch of its log.
    pub epoch: u64,
    /// Its place in that log.
    pub index: u64,
    /// The number of the process that wrote it.
    pub writer: u64,
    /// Shows that a server of the cluster gave out the other three.
    pub proof: u128,
}

/// A run of entries from one writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stint {
    writer: u64,
    first: u64,
    last: u64,
}

/// Who wrote the entries of one epoch. Cloning it is O(1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// Oldest first.
    earlier: Arc<Vec<Stint>>,
    current: Option<Stint>,
    /// The stints up to this index have been dropped.
    forgotten: u64,
}

impl Timeline {
    /// The entries from `index` on are `writer`'s.
    pub fn begin(&mut self, writer: u64, index: u64) {
        if self.writer() == Some(writer) {
            return;
        }
        let earlier = Arc::make_mut(&mut self.earlier);
        earlier.extend(self.current.replace(Stint { writer, first: index, last: index }));
        if earlier.len() > STINTS_KEPT {
            self.forgotten = earlier.remove(0).last;
        }
    }

    /// The entry at `index` has been applied.
    pub fn extend(&mut self, index: u64) {
        self.current.iter_mut().for_each(|stint| stint.last = index);
    }

    /// Who wrote the last entry. If nobody is known to have, no witness has a mark of this history.
    pub fn writer(&self) -> Option<u64> {
        self.current.map(|stint| stint.writer)
    }

    /// The last entry, with no proof yet.
    pub fn end(&self, epoch: u64) -> Option<Mark> {
        self.current.map(|it| Mark { epoch, index: it.last, writer: it.writer, proof: 0 })
    }

    /// Whether this timeline, of `epoch`, is without the entry that `mark` names. An operator has
    /// given up the ends of earlier epochs.
    pub fn lacks(&self, epoch: u64, mark: Mark) -> bool {
        let has =
            |it: &Stint| it.writer == mark.writer && (it.first..=it.last).contains(&mark.index);
        let mut newest_first = self.current.iter().chain(self.earlier.iter().rev());
        mark.epoch > epoch
            || mark.epoch == epoch && mark.index > self.forgotten && !newest_first.any(has)
    }
}

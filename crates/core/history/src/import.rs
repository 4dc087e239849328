//! Takes over the history that a server of release 0.5 or earlier has stored.
//!
//! One leader imports its own from beginning to end, since only its books go with its cells. The next leader
//! begins again, until the first seal has been committed.

use std::{mem, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_feed::{Exported, Tier};
use tailbound_model::JobId;

use crate::{
    Change, Draft, File, Lane, Manifest,
    block::{Builder, Row},
    debts::Charges,
    manifest::{Edit, Part},
};

/// A draft of so many bytes or files is full.
const MAX_BYTES: usize = 32 << 20;
const MAX_FILES: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Imported {
    /// Whether it takes the place of what an earlier leader had imported.
    is_first: bool,
    slices: Vec<(Tier, u64, File)>,
    holes: Option<(Range<u64>, File)>,
}

/// The part of an old history that has not been drafted yet.
#[derive(Debug, Default)]
pub struct Import {
    has_begun: bool,
    slices: Vec<(Tier, u64, Bytes)>,
    holes: Charges,
}

impl Import {
    /// Takes the next piece, and says whether [`Import::draft`] is due.
    pub fn push(&mut self, piece: Exported) -> bool {
        match piece {
            Exported::Slice(tier, start, cells) => {
                let mut block = Builder::default();
                for (job, cell) in cells {
                    block.push(job, &Row { cells: vec![(start, cell)], ..Row::default() });
                }
                self.slices.push((tier, start, block.finish()));
            }
            Exported::Hole(job, seconds, tasks) => self.add_hole(job, seconds, tasks),
        }
        self.slices.len() >= MAX_FILES
            || self.slices.iter().map(|it| it.2.len()).sum::<usize>() >= MAX_BYTES
    }

    fn add_hole(&mut self, job: JobId, seconds: Range<u64>, tasks: u64) {
        let hole = self.holes.0.entry((job, seconds)).or_default();
        *hole = hole.saturating_add_unsigned(tasks);
    }

    /// Drafts what it has been given. Commit each draft before the next, and the last before [`crate::Sealer::adopt`].
    pub fn draft(&mut self, term: u64, manifest: &Manifest) -> Draft {
        let (number, mut files) = (manifest.number(Lane::Upkeep) + 1, Vec::new());
        let mut name = |content: Bytes| {
            files.push_mut((File::of((Lane::Upkeep, number, term), &content), content)).0
        };
        let imported = Imported {
            is_first: !mem::replace(&mut self.has_begun, true),
            slices: self
                .slices
                .drain(..)
                .map(|(tier, start, it)| (tier, start, name(it)))
                .collect(),
            holes: mem::take(&mut self.holes)
                .into_block()
                .map(|(span, it)| (span, name(it.finish()))),
        };
        Draft::new(Change { number, edit: Edit::Import(imported) }, files)
    }
}

impl Manifest {
    /// Whether nothing has been sealed yet, so that a leader must first import the history that it has stored.
    pub fn awaits_import(&self) -> bool {
        self.progress.until == 0
    }

    pub(crate) fn import(&mut self, Imported { is_first, slices, holes }: &Imported) {
        if *is_first {
            (self.hours, self.holes) = Default::default();
        }
        self.holes.extend(holes.clone());
        for &(tier, start, file) in slices {
            let hour = self.hours.entry(Tier::Hour.start(start)).or_default();
            if tier == Tier::Hour {
                (hour.rollup, hour.is_coarse) = (Some(file), true);
                continue;
            }
            let minute = hour.minutes.entry(Tier::Minute.start(start)).or_default();
            match tier {
                Tier::Second => {
                    minute.fresh.push(Part { file, seconds: 1 << (start % Tier::Minute.length()) })
                }
                _ => (minute.rollup, minute.is_coarse) = (Some(file), true),
            }
        }
    }
}

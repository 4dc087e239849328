//! Takes over the history that a server of release 0.5 or earlier has stored.
//!
//! One leader imports one server's from beginning to end, since only its books go with its cells. The next leader
//! begins again, until the first seal has been committed. After that there is [`crate::LateImport`].

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_feed::{Names, Stored, Tier};
use tailbound_model::{HostName, Incarnation, JobId};

use crate::{
    Change, Draft, File, Lane, Manifest, Ranges,
    block::{Builder, Row},
    debts::Charges,
    manifest::{Edit, Part},
};

/// A draft of so many bytes or files is full.
pub(crate) const MAX_BYTES: usize = 32 << 20;
pub(crate) const MAX_FILES: usize = 256;

/// What an old history knows of one start of one host.
#[derive(Debug, Serialize, Deserialize)]
pub struct Counted {
    /// The start and the host.
    pub sender: (Incarnation, HostName),
    /// No earlier delta would be counted any more.
    pub floor: u64,
    /// Deltas that are surely counted.
    pub sequences: Vec<Range<u64>>,
    /// The latest of the seconds that those closed.
    pub closed: Vec<u64>,
    /// What it listed for the last of those.
    pub jobs: Vec<JobId>,
}

/// A piece of an old history.
#[derive(Debug, Serialize, Deserialize)]
pub enum Exported {
    /// Every job's cell, at the finest length at which the slices still add up.
    Slice(Tier, u64, Vec<(JobId, Stored)>),
    /// So many of a job's tasks ran in seconds of which no cell is kept.
    Holes(Vec<(JobId, Range<u64>, u64)>),
    /// Some of the starts whose deltas it has counted.
    Counted(Vec<Counted>),
    /// The last piece.
    End {
        /// The services' names.
        names: Names,
        /// The seconds whose unreported tasks are all known.
        known: Ranges,
        /// The first second that it has not settled.
        until: u64,
    },
    /// So many of the tasks in a job's holes are in a cell too. Release 0.5 has none.
    Doubts(Vec<(JobId, Range<u64>, u64)>),
}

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
    charges: Charges,
    /// The files of the last draft.
    drafted: Vec<File>,
}

pub(crate) fn block_of(start: u64, cells: impl Iterator<Item = (JobId, Stored)>) -> Bytes {
    let mut block = Builder::default();
    for (job, cell) in cells {
        block.push(job, &Row { cells: vec![(start, cell)], ..Row::default() });
    }
    block.finish()
}

impl Import {
    /// Takes the next piece, and says whether [`Import::draft`] is due.
    pub fn push(&mut self, piece: Exported) -> bool {
        match piece {
            Exported::Slice(tier, start, cells) => {
                self.slices.push((tier, start, block_of(start, cells.into_iter())));
            }
            Exported::Holes(holes) => holes
                .into_iter()
                .for_each(|(job, seconds, tasks)| self.add_hole(job, seconds, tasks)),
            Exported::Counted(_) | Exported::End { .. } | Exported::Doubts(_) => {}
        }
        self.slices.len() >= MAX_FILES
            || self.slices.iter().map(|it| it.2.len()).sum::<usize>() >= MAX_BYTES
    }

    fn add_hole(&mut self, job: JobId, seconds: Range<u64>, tasks: u64) {
        let hole = self.charges.holes.entry((job, seconds)).or_default();
        *hole = hole.saturating_add_unsigned(tasks);
    }

    /// Drafts what it has been given. Commit each draft before the next, and the last before the first seal.
    pub fn draft(&mut self, term: u64, manifest: &Manifest) -> Draft {
        let (number, mut files) = (manifest.number(Lane::Upkeep) + 1, Vec::new());
        let mut name = |content: Bytes| {
            files.push_mut((File::of((Lane::Upkeep, number, term), &content), content)).0
        };
        let imported = Imported {
            is_first: !self.has_begun,
            slices: self
                .slices
                .iter()
                .map(|(tier, start, it)| (*tier, *start, name(it.clone())))
                .collect(),
            holes: self.charges.clone().into_block().map(|(span, it)| (span, name(it.finish()))),
        };
        self.drafted = files.iter().map(|(file, _)| *file).collect();
        Draft::new(Change { number, edit: Edit::Import(imported) }, files)
    }

    /// Takes a manifest in which the last draft is decided, and says whether it was committed. If not, draft again.
    pub fn handle_manifest(&mut self, manifest: &Manifest) -> bool {
        let is_committed =
            self.drafted.first().is_none_or(|first| manifest.files().any(|it| it == *first));
        if is_committed {
            *self = Self { has_begun: true, ..Self::default() };
        }
        is_committed
    }
}

impl Manifest {
    /// Whether nothing has been sealed yet, so that a leader must first import the history that it has stored.
    pub fn awaits_import(&self) -> bool {
        self.progress.until == 0
    }

    /// Whether it goes on from the fullest old history, as far as any server has shown.
    pub fn was_imported(&self) -> bool {
        self.progress.first == Some(0) && !self.has_late_import
    }

    pub(crate) fn import(&mut self, Imported { is_first, slices, holes }: &Imported) {
        if *is_first {
            (self.hours, self.holes) = Default::default();
        }
        self.holes.extend(holes.clone());
        slices.iter().for_each(|&(tier, start, file)| self.place(tier, start, file));
    }

    /// Gives a period that has no cells those of `file`. What is coarse around it has lost its rollup.
    pub(crate) fn place(&mut self, tier: Tier, start: u64, file: File) {
        let age = self.progress.age;
        let hour = self.hours.entry(Tier::Hour.start(start)).or_default();
        (hour.written, hour.is_coarse) = (age, tier == Tier::Hour);
        hour.rollup = hour.is_coarse.then_some(file);
        if hour.is_coarse {
            return hour.minutes.clear();
        }
        let minute = hour.minutes.entry(Tier::Minute.start(start)).or_default();
        (minute.written, minute.is_coarse) = (age, tier == Tier::Minute);
        match minute.is_coarse {
            true => minute.rollup = Some(file),
            false => {
                minute.fresh.push(Part { file, seconds: 1 << (start % Tier::Minute.length()) })
            }
        }
    }
}

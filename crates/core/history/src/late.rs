//! Takes another history into one that has begun without it, at any later time.
//!
//! The other history fills the seconds that have no cells, and its holes take the place of theirs. Each draft is
//! whole in itself, and what is [owed](Manifest::owed) follows from the manifest, so any leader can go on.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_feed::{Names, Stored, Tier, callee_of};
use tailbound_model::JobId;

use crate::{
    Change, Draft, Exported, File, Files, Lane, Manifest, Ranges, Unreadable,
    block::Reader,
    debts::Charges,
    earlier::is_free,
    file::load,
    import::{MAX_BYTES, MAX_FILES, block_of},
    manifest::Edit,
    overlap, rollup,
};

type Slice = (Tier, u64, Vec<(JobId, Stored)>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Late {
    /// Deltas that were made in these seconds may be in the other history's cells.
    counted: Range<u64>,
    /// The names that it was drafted from, and those with the other history's, if that has more.
    names: (Option<File>, Option<File>),
    slices: Vec<(Tier, u64, File)>,
    /// The seconds in which the holes are now the other history's, and the changes that make them so.
    known: Ranges,
    holes: Option<(Range<u64>, File)>,
}

/// Another history on its way in.
#[derive(Debug, Default)]
pub struct LateImport {
    counted: Range<u64>,
    names: Names,
    known: Ranges,
    charges: Charges,
    /// The slices that are not committed yet, and the end of the last one that is.
    slices: Vec<Slice>,
    bytes: u64,
    reached: Option<u64>,
    has_begun: bool,
}

impl LateImport {
    /// For a history that may have [counted](Manifest::owed_deltas) the deltas of these seconds.
    pub fn new(counted: Range<u64>) -> Self {
        Self { counted, ..Self::default() }
    }

    /// Takes the next piece, and says whether [`LateImport::draft`] is due. The slices come last, oldest first.
    pub fn push(&mut self, piece: Exported, max_bytes: u64) -> bool {
        let runs = |all: Vec<(JobId, Range<u64>, u64)>| {
            all.into_iter().map(|(job, run, tasks)| ((job, run), tasks.cast_signed()))
        };
        match piece {
            Exported::Slice(tier, start, cells) => {
                self.bytes += (tailbound_codec::encode(&cells).len() as u64).next_multiple_of(4096);
                self.slices.push((tier, start, cells));
            }
            Exported::Holes(holes) => runs(holes)
                .for_each(|(run, tasks)| *self.charges.holes.entry(run).or_default() += tasks),
            Exported::Doubts(doubts) => self.charges.doubts.extend(runs(doubts)),
            Exported::Counted(_) => {}
            // No hole may be read before hosts can no longer pay it, so the first draft only sees to that.
            Exported::End { names, known, .. } => {
                (self.names, self.known) = (names, known);
                return true;
            }
        }
        self.slices.len() >= MAX_FILES || self.bytes >= max_bytes.min(MAX_BYTES as u64)
    }

    /// Drafts what `manifest` still lacks of the pieces so far. Commit that, and ask again until it gives `None`.
    pub fn draft(
        &mut self,
        term: u64,
        manifest: &Manifest,
        files: &impl Files,
    ) -> Result<Option<Draft>, Unreadable> {
        let (taken, counted) = (manifest.taken(), manifest.past(&self.counted));
        self.has_begun |= manifest.has_late_import
            && manifest.forgotten.start <= counted.start
            && manifest.forgotten.end >= counted.end;
        let end = self.slices.last().map(|(tier, start, _)| tier.seconds(*start).end);
        let start = self.reached.or(self.slices.first().map(|it| it.1));
        let owed = Vec::from_iter(self.slices.iter().filter(|it| is_free(&taken, (it.0, it.1))));
        if self.has_begun && owed.is_empty() {
            (self.slices, self.bytes, self.reached) = (Vec::new(), 0, end.or(self.reached));
            return Ok(None);
        }

        let (number, mut made) = (manifest.number(Lane::Upkeep) + 1, Vec::new());
        let mut name = |content: Bytes| {
            made.push_mut((File::of((Lane::Upkeep, number, term), &content), content)).0
        };
        let mut names: Names = load(files, manifest.names)?;
        // A restored backup gives the numbers of later jobs to others.
        let is_other =
            |job: &JobId| self.names.0.get(job).map(|it| &it.name) != Some(&names.0[job].name);
        let others = BTreeSet::from_iter(names.0.keys().copied().filter(is_other));
        let is_same = |job: JobId| !others.contains(&callee_of(job).unwrap_or(job));
        let before = names.0.len();
        for (job, named) in &self.names.0 {
            names.0.entry(*job).or_insert_with(|| named.clone());
        }

        let mut known = Ranges::default();
        let free = taken.gaps(start.unwrap_or(0)..end.unwrap_or(0));
        free.flat_map(|it| within(&self.known, it)).for_each(|it| known.insert(it));
        let slice = |(tier, start, cells): &Slice| {
            (
                *tier,
                *start,
                name(block_of(*start, cells.iter().filter(|it| is_same(it.0)).cloned())),
            )
        };
        let late = Late {
            counted,
            slices: owed.into_iter().map(slice).collect(),
            names: (
                manifest.names,
                (names.0.len() > before).then(|| name(tailbound_codec::encode(&names).into())),
            ),
            holes: (self.changes(manifest, files, &known, is_same)?.into_block())
                .map(|(span, it)| (span, name(it.finish()))),
            known,
        };
        Ok(Some(Draft::new(Change { number, edit: Edit::ImportLate(Box::new(late)) }, made)))
    }

    /// What turns the manifest's holes in the `known` seconds into the other history's.
    fn changes(
        &self,
        manifest: &Manifest,
        files: &impl Files,
        known: &Ranges,
        is_same: impl Fn(JobId) -> bool,
    ) -> Result<Charges, Unreadable> {
        let mut changes = Charges::default();
        let mut add = |is_doubt: bool, job: JobId, run: Range<u64>, tasks: i64| {
            let all = if is_doubt { &mut changes.doubts } else { &mut changes.holes };
            for run in within(known, run).filter(|_| is_same(job)) {
                *all.entry((job, run)).or_default() += tasks;
            }
        };
        for (is_doubt, all) in [(false, &self.charges.holes), (true, &self.charges.doubts)] {
            all.iter().for_each(|((job, run), tasks)| add(is_doubt, *job, run.clone(), *tasks));
        }
        let mut readers = Reader::open_all(files, manifest.holes.iter().map(|(_, file)| *file))?;
        while let Some(job) = Reader::next_job(&readers) {
            for (is_doubt, all) in [false, true].into_iter().zip(rollup::holes(&mut readers, job)?)
            {
                all.runs().for_each(|(run, tasks)| add(is_doubt, job, run, -tasks));
            }
        }
        Ok(changes)
    }
}

/// The parts of `range` that `all` has.
fn within(all: &Ranges, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let parts = all.iter().map(move |it| it.start.max(range.start)..it.end.min(range.end));
    parts.filter(|it| !it.is_empty())
}

impl Manifest {
    /// No other history's clock may have the present's deltas refused.
    fn past(&self, seconds: &Range<u64>) -> Range<u64> {
        seconds.start..seconds.end.min(self.progress.heard_until).max(seconds.start)
    }

    /// Does nothing if a seal has come between the draft and what it would change.
    pub(crate) fn import_late(&mut self, Late { counted, names, slices, known, holes }: &Late) {
        let taken = self.taken();
        if self.names != names.0
            || slices.iter().any(|(tier, start, _)| !is_free(&taken, (*tier, *start)))
            || known.iter().any(|seconds| taken.iter().any(|it| overlap(&it, &seconds) > 0))
        {
            return;
        }
        self.forgotten = match self.forgotten.is_empty() {
            true => counted.clone(),
            false => self.forgotten.start.min(counted.start)..self.forgotten.end.max(counted.end),
        };
        (self.names, self.has_late_import) = (names.1.or(self.names), true);
        self.holes.extend(holes.clone());
        for &(tier, start, file) in slices {
            self.place(tier, start, file);
            self.blind.insert(tier.seconds(start));
            self.progress.first = self.progress.first.map(|first| first.min(start));
        }
        let blind = std::mem::take(&mut self.blind);
        blind.iter().flat_map(|it| known.gaps(it)).for_each(|it| self.blind.insert(it));
        known.iter().for_each(|it| self.progress.settled.insert(it));
        self.void_seal();
    }
}

//! Every job's cell for one second, minute or hour.
//!
//! Cells that have stopped changing are encoded end to end, which halves their size. They go into
//! pages of one size, so that the allocator can fill every gap that an old slice leaves.

use std::{borrow::Cow, collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tailbound_model::JobId;

use super::stored::{Stored, Sum};

/// With its key, mark and checksum, a page fits one 4 KiB block of the disk.
const PAGE_BYTES: usize = 4030;
const USUAL_CELL_BYTES: usize = 512;
const CHECKED: &str = "cells are checked when they are packed or received";

/// How long a slice is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Tier {
    Second,
    Minute,
    Hour,
}

impl Tier {
    /// In seconds.
    pub const fn length(self) -> u64 {
        match self {
            Self::Second => 1,
            Self::Minute => 60,
            Self::Hour => 3600,
        }
    }

    /// For how many seconds the disk keeps its slices.
    pub const fn kept(self) -> u64 {
        match self {
            Self::Second => 3600 + 120,
            Self::Minute => 48 * 3600,
            Self::Hour => 36 * 24 * 3600,
        }
    }

    /// Whether the slice that begins at `start` is past being kept.
    pub fn is_expired(self, start: u64, now_second: u64) -> bool {
        now_second.saturating_sub(self.seconds(start).end) > self.kept()
    }

    /// The first second of the slice that holds `second`.
    pub fn start(self, second: u64) -> u64 {
        second - second % self.length()
    }

    /// The seconds of the slice that begins at `start`.
    pub fn seconds(self, start: u64) -> Range<u64> {
        start..start.saturating_add(self.length())
    }

    pub(super) fn finer(self) -> Option<Self> {
        match self {
            Self::Second => None,
            Self::Minute => Some(Self::Second),
            Self::Hour => Some(Self::Minute),
        }
    }
}

/// Every job's cell for one second, minute or hour.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    packed: Packed,
    /// The cells that changed since the last packing. Each stands in for its packed form.
    loose: BTreeMap<JobId, Stored>,
}

impl Slice {
    /// Reads back what [`Slice::pages`] gave; `None` if it is damaged.
    pub fn from_pages<'a>(pages: impl IntoIterator<Item = &'a [u8]>) -> Option<Self> {
        let records: Option<Vec<_>> = pages.into_iter().flat_map(records).collect();
        Some(Self { packed: Packed::checked(&records?)?, loose: BTreeMap::new() })
    }

    /// The cell of one job, or all cells, in one of those pages; `None` if it is damaged.
    pub fn cells_in(page: &[u8], job: Option<JobId>) -> Option<Vec<(JobId, Stored)>> {
        let wanted = |record: &Option<Record>| {
            job.zip(record.as_ref()).is_none_or(|(job, record)| record.job == job)
        };
        let decode =
            |record: Record| Some((record.job, tailbound_codec::decode(record.cell).ok()?));
        records(page).filter(wanted).map(|record| decode(record?)).collect()
    }

    /// Its packed cells, in pages that each come with their first job.
    pub fn pages(&self) -> impl Iterator<Item = (JobId, &[u8])> {
        self.packed.pages.iter().map(|page| (page.first, &page.records[..]))
    }

    /// Grows with everything that its packed cells have counted, and adds up over a stretch.
    pub fn weight(&self) -> u64 {
        self.packed.weight
    }

    /// Adds up rollups, oldest first.
    pub fn sum(parts: impl Iterator<Item = Self>) -> Self {
        let mut sums = BTreeMap::<JobId, Sum>::new();
        for part in parts {
            part.cells().for_each(|(job, stored)| sums.entry(job).or_default().add(None, &stored));
        }
        sums.into_iter().map(|(job, sum)| (job, sum.finish())).collect()
    }

    /// Adds a late arrival to a job's cell.
    pub fn add(&mut self, job: JobId, more: &Stored) {
        self.loose
            .entry(job)
            .or_insert_with(|| self.packed.get(job).unwrap_or_default())
            .merge(more);
    }

    /// Itself with each cell of `other` that is fuller than its own, if anything changes. If the two
    /// `overlap`, two cells that differ may be of different tasks, so the one that is kept expects those of both.
    pub fn with_fuller_cells_of(&self, other: &Self, overlap: bool) -> Option<Self> {
        if self == other {
            return None;
        }
        // Most cells are the same on both sides, and need not be decoded.
        let mut own = self.packed.records().peekable();
        let differs = |record: &Record| {
            while own.next_if(|own| own.job < record.job).is_some() {}
            own.peek().is_none_or(|own| (own.job, own.cell) != (record.job, record.cell))
        };
        let packed = other.unchanged().filter(differs).map(|it| (it.job, Cow::Owned(it.stored())));
        let loose = other.loose.iter().map(|(job, stored)| (*job, Cow::Borrowed(stored)));
        let join = |(job, other): (JobId, Cow<Stored>)| {
            let own = self.get(job).unwrap_or_default();
            let is_fuller = other.fullness() > own.fullness();
            let (fuller, poorer) = if is_fuller { (other, own) } else { (own, other) };
            let may_lack = overlap && fuller.cell != poorer.cell;
            let both = fuller.cell.tasks.saturating_add(poorer.cell.tasks).max(poorer.expected());
            let unknown = if may_lack { both.saturating_sub(fuller.expected()) } else { 0 };
            let presumed = fuller.presumed.saturating_add(unknown);
            (is_fuller || unknown > 0).then(|| (job, Stored { presumed, ..fuller.into_owned() }))
        };
        let mut joined = packed.chain(loose).filter_map(join).peekable();
        joined.peek()?;
        let mut merged = self.clone();
        merged.loose.extend(joined);
        Some(merged)
    }

    /// This rollup, but for the cells that are fuller in the `stored` one of its date. Those gain its bad seconds.
    pub fn laid_over(&self, stored: Vec<(JobId, Stored)>) -> Self {
        let mut both = self.clone();
        for (job, mut stored) in stored {
            let own = self.get(job).unwrap_or_default();
            if stored.fullness() > own.fullness() {
                stored.verdicts.join(&own.verdicts);
                stored.unreachable = stored.unreachable.max(own.unreachable);
                both.loose.insert(job, stored);
            }
        }
        both
    }

    /// The cell of one job, or all cells, in order of job.
    pub fn owned_cells(&self, job: Option<JobId>) -> Vec<(JobId, Stored)> {
        let own = |(job, stored): (JobId, Cow<Stored>)| (job, stored.into_owned());
        let mut cells: Vec<_> = match job {
            Some(job) => self.get(job).map(|stored| own((job, stored))).into_iter().collect(),
            None => self.cells().map(own).collect(),
        };
        cells.sort_by_key(|(job, _)| *job);
        cells
    }

    pub(super) fn bad_cells(&self) -> impl Iterator<Item = (JobId, Cow<'_, Stored>)> {
        let unchanged = self.packed.bad.iter().filter(|job| !self.loose.contains_key(job));
        let changed = self.loose.iter().filter(|(_, stored)| stored.is_bad()).map(|(job, _)| job);
        unchanged.chain(changed).filter_map(|job| Some((*job, self.get(*job)?)))
    }

    pub(super) fn get(&self, job: JobId) -> Option<Cow<'_, Stored>> {
        self.loose.get(&job).map(Cow::Borrowed).or_else(|| self.packed.get(job).map(Cow::Owned))
    }

    /// In no order.
    pub(super) fn cells(&self) -> impl Iterator<Item = (JobId, Cow<'_, Stored>)> {
        let packed = self.unchanged().map(|record| (record.job, Cow::Owned(record.stored())));
        packed.chain(self.loose.iter().map(|(job, stored)| (*job, Cow::Borrowed(stored))))
    }

    fn unchanged(&self) -> impl Iterator<Item = Record<'_>> {
        self.packed.records().filter(|record| !self.loose.contains_key(&record.job))
    }

    /// Whether no cell has changed since it was packed.
    pub fn is_packed(&self) -> bool {
        self.loose.is_empty()
    }

    pub(super) fn loose_cells(&self) -> usize {
        self.loose.len()
    }

    /// The same cells, all packed.
    pub fn packed(&self) -> Self {
        let encode = |stored| tailbound_codec::append(stored, Vec::with_capacity(USUAL_CELL_BYTES));
        let changed: Vec<_> =
            self.loose.iter().map(|(job, stored)| (*job, encode(stored))).collect();
        let changed = changed.iter().map(|(job, cell)| Record { job: *job, cell });
        let mut records: Vec<_> = self.unchanged().chain(changed).collect();
        records.sort_by_key(|record| record.job);
        let weigh = |total: u64, stored: &Stored| total.saturating_add(stored.weight());
        let replaced = self.packed.records().filter(|record| self.loose.contains_key(&record.job));
        let replaced = replaced.fold(0, |total, record| weigh(total, &record.stored()));
        let weight = self.loose.values().fold(self.packed.weight.saturating_sub(replaced), weigh);
        let mut bad: Vec<_> = self.bad_cells().map(|(job, _)| job).collect();
        bad.sort_unstable();
        Self { packed: Packed::of(&records, weight, bad), loose: BTreeMap::new() }
    }

    /// The memory that its packed cells take.
    pub fn bytes(&self) -> usize {
        self.packed.bytes
    }
}

impl FromIterator<(JobId, Stored)> for Slice {
    fn from_iter<I: IntoIterator<Item = (JobId, Stored)>>(cells: I) -> Self {
        Self { packed: Packed::default(), loose: cells.into_iter().collect() }.packed()
    }
}

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    job: JobId,
    #[serde(with = "tailbound_codec::bytes")]
    cell: &'a [u8],
}

impl Record<'_> {
    fn stored(&self) -> Stored {
        tailbound_codec::decode(self.cell).expect(CHECKED)
    }
}

#[derive(Debug, PartialEq)]
struct Page {
    first: JobId,
    records: Vec<u8>,
}

impl Page {
    fn records(&self) -> impl Iterator<Item = Record<'_>> {
        records(&self.records).map(|record| record.expect(CHECKED))
    }
}

/// Ends with `None` at the first record that is damaged.
fn records(mut rest: &[u8]) -> impl Iterator<Item = Option<Record<'_>>> {
    std::iter::from_fn(move || {
        let taken = (!rest.is_empty()).then(|| tailbound_codec::take(rest).ok())?;
        let (record, after) = taken.unzip();
        rest = after.unwrap_or_default();
        Some(record)
    })
}

/// Records in order of job.
#[derive(Clone, Debug, Default, PartialEq)]
struct Packed {
    pages: Arc<[Page]>,
    bytes: usize,
    weight: u64,
    /// The jobs that had bad seconds, so that breaches are found without reading the rest.
    bad: Box<[JobId]>,
}

impl Packed {
    fn checked(records: &[Record]) -> Option<Self> {
        let (mut weight, mut bad) = (0u64, Vec::new());
        for record in records {
            let stored = tailbound_codec::decode::<Stored>(record.cell).ok()?;
            weight = weight.saturating_add(stored.weight());
            bad.extend(stored.is_bad().then_some(record.job));
        }
        records.is_sorted_by(|a, b| a.job < b.job).then(|| Self::of(records, weight, bad))
    }

    fn of(records: &[Record], weight: u64, bad: Vec<JobId>) -> Self {
        let (mut pages, mut encoded) = (Vec::<Page>::new(), Vec::new());
        for record in records {
            encoded = tailbound_codec::append(record, encoded);
            let page = match pages.last_mut() {
                Some(page) if page.records.len() + encoded.len() <= PAGE_BYTES => page,
                _ => pages.push_mut(Page {
                    first: record.job,
                    records: Vec::with_capacity(PAGE_BYTES.max(encoded.len())),
                }),
            };
            page.records.append(&mut encoded);
        }
        // Or a cluster with a few services would pay for a page a second.
        if let [only] = &mut pages[..] {
            only.records.shrink_to_fit();
        }
        let bytes = pages.iter().map(|page| size_of::<Page>() + page.records.capacity()).sum();
        Self { pages: pages.into(), bytes, weight, bad: bad.into() }
    }

    fn get(&self, job: JobId) -> Option<Stored> {
        let page = self.pages[..self.pages.partition_point(|page| page.first <= job)].last()?;
        page.records().find(|record| record.job == job).map(|record| record.stored())
    }

    fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.pages.iter().flat_map(Page::records)
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.records().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let records = Vec::<Record>::deserialize(deserializer)?;
        Self::checked(&records).ok_or_else(|| de::Error::custom("a slice is damaged"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use tailbound_sketch::{Recorder, Series};

    use super::*;
    use crate::Cell;

    #[test]
    fn cells_read_back_whenever_they_are_changed_packed_and_sent() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut slice, mut plain) = (Slice::default(), BTreeMap::<JobId, Stored>::new());
        for _ in 0..1000 {
            let (job, mut recorder) =
                (JobId(random.random_range(0..300) * 99), Recorder::default());
            recorder.record(Duration::from_micros(random.random_range(1..99_999)), false);
            let cell =
                Cell { series: Series::of_spans(recorder.summary()), tasks: 1, ..Cell::default() };
            slice.add(job, &cell.clone().into());
            plain.entry(job).or_default().cell.merge(&cell);
            if random.random_ratio(1, 10) {
                slice = slice.packed();
            }
            let sent = tailbound_codec::decode(&tailbound_codec::encode(&slice)).unwrap();
            assert_eq!(slice, sent);

            let mut cells: Vec<_> = slice.cells().collect();
            cells.sort_by_key(|(job, _)| *job);
            assert!(cells.iter().map(|(job, stored)| (job, &**stored)).eq(&plain));
            let other = JobId(random.random_range(0..999) * 33);
            assert_eq!(slice.get(other).as_deref(), plain.get(&other));
        }
        assert!(slice.packed.pages.len() > 2);
        assert!(slice.packed.pages.iter().all(|page| page.records.capacity() == PAGE_BYTES));
    }

    #[test]
    fn damaged_cells_are_turned_away_on_arrival() {
        let cell = &tailbound_codec::encode(&Stored::default())[..];
        let accepts = |jobs: [u64; 2], cell| {
            let records = jobs.map(|job| Record { job: JobId(job), cell });
            tailbound_codec::decode::<Packed>(&tailbound_codec::encode(&records[..])).is_ok()
        };
        assert!(accepts([1, 2], cell));
        assert!(!accepts([2, 1], cell) && !accepts([1, 1], cell) && !accepts([1, 2], &[0xa1]));
    }
}

//! Every job's cell for one second or one minute.
//!
//! Cells that have stopped changing are encoded end to end, which halves their size. They go into
//! pages of one size, so that the allocator can fill every gap that an old slice leaves.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tailbound_model::{JobId, Quantile};

use crate::Cell;

const PAGE_BYTES: usize = 4096;
const CHECKED: &str = "cells are checked when they are packed or received";

/// The second of a window with the highest tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worst {
    /// The fleet second.
    pub second: u64,
    /// Its p99.
    pub p99: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stored {
    pub cell: Cell,
    /// The tasks that should have reported, once the second is settled.
    pub expected: u64,
    /// Of a minute; a second's are computed when they are asked for.
    pub bad_seconds: u32,
    pub worst: Option<Worst>,
}

impl Stored {
    /// As part of a longer window.
    pub fn verdicts(&self, second: u64) -> (u32, Option<Worst>) {
        (
            self.cell.is_bad().into(),
            self.cell.series.requests().quantile(Quantile::P99).map(|p99| Worst { second, p99 }),
        )
    }

    pub fn add_verdicts(&mut self, (bad_seconds, worst): (u32, Option<Worst>)) {
        self.bad_seconds += bad_seconds;
        if worst.map(|worst| worst.p99) > self.worst.map(|worst| worst.p99) {
            self.worst = worst;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Slice {
    packed: Packed,
    /// The cells that changed since the last packing. Each stands in for its packed form.
    loose: BTreeMap<JobId, Stored>,
}

impl Slice {
    pub fn get(&self, job: JobId) -> Option<Cow<'_, Stored>> {
        self.loose.get(&job).map(Cow::Borrowed).or_else(|| self.packed.get(job).map(Cow::Owned))
    }

    pub fn entry(&mut self, job: JobId) -> &mut Stored {
        self.loose.entry(job).or_insert_with(|| self.packed.get(job).unwrap_or_default())
    }

    /// In no order.
    pub fn cells(&self) -> impl Iterator<Item = (JobId, Cow<'_, Stored>)> {
        let packed = self.unchanged().map(|record| (record.job, Cow::Owned(record.stored())));
        packed.chain(self.loose.iter().map(|(job, stored)| (*job, Cow::Borrowed(stored))))
    }

    fn unchanged(&self) -> impl Iterator<Item = Record<'_>> {
        self.packed.records().filter(|record| !self.loose.contains_key(&record.job))
    }

    pub fn is_packed(&self) -> bool {
        self.loose.is_empty()
    }

    /// The same cells, all packed.
    pub fn packed(&self) -> Self {
        let encode = |stored| postcard::to_stdvec(stored).expect("a cell can be encoded");
        let changed: Vec<_> =
            self.loose.iter().map(|(job, stored)| (*job, encode(stored))).collect();
        let changed = changed.iter().map(|(job, cell)| Record { job: *job, cell });
        let mut records: Vec<_> = self.unchanged().chain(changed).collect();
        records.sort_by_key(|record| record.job);
        Self { packed: Packed::of(&records), loose: BTreeMap::new() }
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
    #[serde(serialize_with = "as_bytes")]
    cell: &'a [u8],
}

/// Without this, serde writes a slice byte by byte.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Record<'_> {
    fn stored(&self) -> Stored {
        postcard::from_bytes(self.cell).expect(CHECKED)
    }
}

#[derive(Debug, PartialEq)]
struct Page {
    first: JobId,
    records: Vec<u8>,
}

impl Page {
    fn records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = &self.records[..];
        std::iter::from_fn(move || {
            let record;
            (record, rest) =
                (!rest.is_empty()).then(|| postcard::take_from_bytes(rest).expect(CHECKED))?;
            Some(record)
        })
    }
}

/// Records in order of job.
#[derive(Clone, Debug, Default, PartialEq)]
struct Packed {
    pages: Arc<[Page]>,
    bytes: usize,
}

impl Packed {
    fn of(records: &[Record]) -> Self {
        let mut pages: Vec<Page> = Vec::new();
        for record in records {
            let encoded = postcard::to_stdvec(record).expect("a record can be encoded");
            let page = match pages.last_mut() {
                Some(page) if page.records.len() + encoded.len() <= PAGE_BYTES => page,
                _ => pages.push_mut(Page {
                    first: record.job,
                    records: Vec::with_capacity(PAGE_BYTES.max(encoded.len())),
                }),
            };
            page.records.extend(encoded);
        }
        // Or a cluster with a few services would pay for a page a second.
        if let [only] = &mut pages[..] {
            only.records.shrink_to_fit();
        }
        let bytes = pages.iter().map(|page| size_of::<Page>() + page.records.capacity()).sum();
        Self { pages: pages.into(), bytes }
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
        let sound = records.is_sorted_by(|a, b| a.job < b.job)
            && records.iter().all(|record| postcard::from_bytes::<Stored>(record.cell).is_ok());
        sound.then(|| Self::of(&records)).ok_or_else(|| de::Error::custom("a slice is damaged"))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use tailbound_sketch::{Recorder, Series};

    use super::*;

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
            slice.entry(job).cell.merge(&cell);
            plain.entry(job).or_default().cell.merge(&cell);
            if random.random_ratio(1, 10) {
                slice = slice.packed();
            }
            slice = postcard::from_bytes(&postcard::to_stdvec(&slice).unwrap()).unwrap();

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
        let cell = &postcard::to_stdvec(&Stored::default()).unwrap()[..];
        let accepts = |jobs: [u64; 2], cell| {
            let records = jobs.map(|job| Record { job: JobId(job), cell });
            postcard::from_bytes::<Packed>(&postcard::to_stdvec(&records[..]).unwrap()).is_ok()
        };
        assert!(accepts([1, 2], cell));
        assert!(!accepts([2, 1], cell) && !accepts([1, 1], cell) && !accepts([1, 2], &cell[..4]));
    }
}

//! Every job's cell for one second or one minute.
//!
//! Cells that have stopped changing are encoded end to end in one buffer. As values they would take
//! twice the room, in millions of small allocations whose gaps the allocator could not give back.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Quantile};

use crate::Cell;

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
            self.cell.sketch.quantile(Quantile::P99).map(|p99| Worst { second, p99 }),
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
        let packed = self.unchanged().map(|(job, record)| (job, Cow::Owned(cell_of(record))));
        packed.chain(self.loose.iter().map(|(job, stored)| (*job, Cow::Borrowed(stored))))
    }

    fn unchanged(&self) -> impl Iterator<Item = (JobId, &[u8])> {
        self.packed.records().filter(|(job, _)| !self.loose.contains_key(job))
    }

    pub fn is_packed(&self) -> bool {
        self.loose.is_empty()
    }

    /// The same cells, all packed.
    pub fn packed(&self) -> Self {
        let (mut bytes, mut starts) = (Vec::new(), Vec::new());
        let mut unchanged = self.unchanged().peekable();
        let mut loose = self.loose.iter().peekable();
        loop {
            let start = bytes.len();
            let next_loose = loose.peek().map(|(job, _)| **job);
            let comes_first = |job: JobId| next_loose.is_none_or(|next| job < next);
            if let Some((_, record)) = unchanged.next_if(|(job, _)| comes_first(*job)) {
                bytes.extend_from_slice(record);
            } else if let Some(record) = loose.next() {
                bytes = postcard::to_extend(&record, bytes).expect("a cell can be encoded");
            } else {
                break;
            }
            starts.push(start);
        }
        let packed = Packed { bytes: Bytes::copy_from_slice(&bytes), starts: starts.into() };
        Self { packed, loose: BTreeMap::new() }
    }

    /// The memory that its packed cells take.
    pub fn bytes(&self) -> usize {
        self.packed.bytes.len() + size_of_val(&*self.packed.starts)
    }
}

impl FromIterator<(JobId, Stored)> for Slice {
    fn from_iter<I: IntoIterator<Item = (JobId, Stored)>>(cells: I) -> Self {
        Self { packed: Packed::default(), loose: cells.into_iter().collect() }.packed()
    }
}

/// Records of a job and its cell, in order of job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Bytes", into = "Bytes")]
struct Packed {
    bytes: Bytes,
    starts: Arc<[usize]>,
}

fn job_of(record: &[u8]) -> JobId {
    postcard::from_bytes(record).expect(CHECKED)
}

fn cell_of(record: &[u8]) -> Stored {
    postcard::from_bytes::<(JobId, Stored)>(record).expect(CHECKED).1
}

impl Packed {
    fn get(&self, job: JobId) -> Option<Stored> {
        let at = self.starts.binary_search_by_key(&job, |&start| job_of(&self.bytes[start..]));
        Some(cell_of(&self.bytes[self.starts[at.ok()?]..]))
    }

    fn records(&self) -> impl Iterator<Item = (JobId, &[u8])> {
        let ends = self.starts.iter().copied().skip(1).chain([self.bytes.len()]);
        let records = self.starts.iter().zip(ends).map(|(&start, end)| &self.bytes[start..end]);
        records.map(|record| (job_of(record), record))
    }
}

impl TryFrom<Bytes> for Packed {
    type Error = postcard::Error;

    fn try_from(bytes: Bytes) -> postcard::Result<Self> {
        let (mut rest, mut starts, mut last) = (&bytes[..], Vec::new(), None);
        while !rest.is_empty() {
            starts.push(bytes.len() - rest.len());
            let ((job, _), after): ((JobId, Stored), _) = postcard::take_from_bytes(rest)?;
            if last.replace(job) >= Some(job) {
                return Err(postcard::Error::DeserializeBadEncoding);
            }
            rest = after;
        }
        Ok(Self { bytes, starts: starts.into() })
    }
}

impl From<Packed> for Bytes {
    fn from(packed: Packed) -> Self {
        packed.bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};
    use tailbound_sketch::Recorder;

    use super::*;

    #[test]
    fn cells_read_back_whenever_they_are_changed_packed_and_sent() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut slice, mut plain) = (Slice::default(), BTreeMap::<JobId, Stored>::new());
        for _ in 0..1000 {
            let (job, mut recorder) = (JobId(random.random_range(0..40) * 99), Recorder::default());
            recorder.record(Duration::from_micros(random.random_range(1..99_999)), false);
            let cell = Cell { sketch: recorder.summary(), tasks: 1, measured: 1000 };
            slice.entry(job).cell.merge(&cell);
            plain.entry(job).or_default().cell.merge(&cell);
            if random.random_ratio(1, 10) {
                slice = slice.packed();
            }
            slice = postcard::from_bytes(&postcard::to_stdvec(&slice).unwrap()).unwrap();

            let mut cells: Vec<_> = slice.cells().collect();
            cells.sort_by_key(|(job, _)| *job);
            assert!(cells.iter().map(|(job, stored)| (job, &**stored)).eq(&plain));
            let other = JobId(random.random_range(0..80) * 33);
            assert_eq!(slice.get(other).as_deref(), plain.get(&other));
        }
    }

    #[test]
    fn damaged_cells_are_turned_away_on_arrival() {
        let record = |job| postcard::to_stdvec(&(JobId(job), Stored::default())).unwrap();
        let accepts = |parts: &[&[u8]]| Packed::try_from(Bytes::from(parts.concat())).is_ok();
        assert!(accepts(&[&record(1), &record(2)]));
        assert!(!accepts(&[&record(2), &record(1)]));
        assert!(!accepts(&[&record(1), &record(1)]));
        assert!(!accepts(&[&record(1), &record(2)[..4]]));
    }
}

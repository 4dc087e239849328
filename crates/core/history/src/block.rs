//! The layout of every file but the books and the names: a row for each job, in order.
//!
//! Rows are in pages, and an index at the end has each page's first job and checksum. So one job's row
//! costs three small reads, and a walk over all jobs holds one page of each file.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailbound_feed::Stored;
use tailbound_model::JobId;
use xxhash_rust::xxh3::xxh3_64;

use crate::{File, Files, Unreadable, file::decode, steps::Steps};

/// A page ends with the row that takes it past this. The index of the largest cell's second is about as long.
const PAGE_BYTES: usize = 12 << 10;
/// The index's length and checksum.
const TRAILER_BYTES: u64 = 16;

/// What one file has of one job. Rows of different files add up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Row {
    /// By their first second.
    pub cells: Vec<(u64, Stored)>,
    pub holes: Steps,
    /// Those of the holes' tasks that are in a cell too.
    #[serde(default)]
    pub doubts: Steps,
}

#[derive(Serialize, Deserialize)]
struct Record<'a>(JobId, #[serde(with = "tailbound_codec::bytes")] &'a [u8]);

/// A page's first job, its end and its checksum.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Page(JobId, u64, u64);

#[derive(Default)]
pub(crate) struct Builder {
    bytes: Vec<u8>,
    index: Vec<Page>,
    /// The first job and the start of the page that is being filled.
    open: Option<(JobId, usize)>,
    scratch: Vec<u8>,
}

impl Builder {
    /// Takes the jobs in order.
    pub fn push(&mut self, job: JobId, row: &Row) {
        self.scratch.clear();
        let encoded = tailbound_codec::append(row, mem::take(&mut self.scratch));
        self.push_encoded(job, &encoded);
        self.scratch = encoded;
    }

    pub fn push_encoded(&mut self, job: JobId, row: &[u8]) {
        let (_, start) = *self.open.get_or_insert((job, self.bytes.len()));
        self.bytes = tailbound_codec::append(&Record(job, row), mem::take(&mut self.bytes));
        if self.bytes.len() - start >= PAGE_BYTES {
            self.end_page();
        }
    }

    fn end_page(&mut self) {
        if let Some((first, start)) = self.open.take() {
            self.index.push(Page(first, self.bytes.len() as u64, xxh3_64(&self.bytes[start..])));
        }
    }

    pub fn finish(mut self) -> Bytes {
        self.end_page();
        let index = tailbound_codec::encode(&self.index);
        self.bytes.extend(&index);
        self.bytes.extend([index.len() as u64, xxh3_64(&index)].map(u64::to_le_bytes).concat());
        self.bytes.into()
    }
}

/// Goes through one file's rows, forwards only.
pub(crate) struct Reader<'a, F> {
    files: &'a F,
    file: File,
    /// The pages after the one that has been read, and where the first of them starts.
    pages: VecDeque<Page>,
    start: u64,
    rows: VecDeque<(JobId, Bytes)>,
}

impl<'a, F: Files> Reader<'a, F> {
    pub fn open(files: &'a F, file: File) -> Result<Self, Unreadable> {
        let damaged = Unreadable::Damaged(file);
        let end = file.bytes.checked_sub(TRAILER_BYTES).ok_or(damaged)?;
        let trailer = files.read(file, end..file.bytes)?;
        let (&[length, checksum], []) = trailer.as_chunks() else { return Err(damaged) };
        let start = end.checked_sub(u64::from_le_bytes(length)).ok_or(damaged)?;
        let index = files.read(file, start..end)?;
        if xxh3_64(&index) != u64::from_le_bytes(checksum) {
            return Err(damaged);
        }
        Ok(Self { files, file, pages: decode(file, &index)?, start: 0, rows: VecDeque::new() })
    }

    pub fn open_all(
        files: &'a F,
        all: impl IntoIterator<Item = File>,
    ) -> Result<Vec<Self>, Unreadable> {
        all.into_iter().map(|file| Self::open(files, file)).collect()
    }

    /// The lowest job that any of `readers` has not passed yet.
    pub fn next_job<'r>(readers: impl IntoIterator<Item = &'r Self>) -> Option<JobId>
    where
        Self: 'r,
    {
        let next = |it: &Self| it.rows.front().map(|row| row.0).or(it.pages.front().map(|it| it.0));
        readers.into_iter().filter_map(next).min()
    }

    /// The job's row, if it has one. It passes that job and all before it.
    pub fn take(&mut self, job: JobId) -> Result<Option<Row>, Unreadable> {
        self.take_encoded(job)?.map(|row| decode(self.file, &row)).transpose()
    }

    pub fn take_encoded(&mut self, job: JobId) -> Result<Option<Bytes>, Unreadable> {
        let mut wanted = None;
        while let Some(Page(_, end, checksum)) = self.pages.pop_front_if(|page| page.0 <= job) {
            wanted = Some((mem::replace(&mut self.start, end)..end, checksum));
        }
        if let Some((bytes, checksum)) = wanted {
            let page = self.files.read(self.file, bytes)?;
            if xxh3_64(&page) != checksum {
                return Err(Unreadable::Damaged(self.file));
            }
            self.rows.clear();
            let mut rest = &page[..];
            while !rest.is_empty() {
                let (Record(job, row), after) =
                    tailbound_codec::take(rest).map_err(|_| Unreadable::Newer(self.file))?;
                self.rows.push_back((job, page.slice_ref(row)));
                rest = after;
            }
        }
        while self.rows.pop_front_if(|row| row.0 < job).is_some() {}
        Ok(self.rows.pop_front_if(|row| row.0 == job).map(|(_, row)| row))
    }
}

//! Reading the slices as they were at one moment.

use std::{cell::Cell, collections::BTreeMap, ops::Range, sync::Arc};

use redb::{ReadOnlyTable, ReadTransaction, ReadableTable, TableError};
use tailbound_feed::{Header, Shelf, Slice, Snapshot, Stored, Tier};
use tailbound_model::JobId;

use crate::{
    Archive, Catalogue, Error,
    tables::{self, Entry, HEADER, PAGES, PageKey, SLICES, SliceKey, TIERS, entries},
    unless_it_panics,
};

struct Open {
    pages: ReadOnlyTable<PageKey, &'static [u8]>,
    slices: ReadOnlyTable<SliceKey, Entry>,
    header: ReadOnlyTable<(), &'static [u8]>,
}

/// The archive at one moment. What cannot be read is left out.
pub struct View<'a> {
    archive: &'a Archive,
    open: Option<Open>,
    failed: Cell<bool>,
}

impl<'a> View<'a> {
    pub(crate) fn empty(archive: &'a Archive) -> Self {
        Self { archive, open: None, failed: Cell::new(true) }
    }

    pub(crate) fn new(archive: &'a Archive, transaction: ReadTransaction) -> Result<Self, Error> {
        let pages = match transaction.open_table(PAGES) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(Self::empty(archive)),
            pages => pages?,
        };
        let (slices, header) = (transaction.open_table(SLICES)?, transaction.open_table(HEADER)?);
        Ok(Self { archive, open: Some(Open { pages, slices, header }), failed: Cell::new(false) })
    }

    /// Whether anything has been left out, which a peer may have.
    pub fn has_failed(&self) -> bool {
        self.failed.get()
    }

    fn attempt<T: Default>(&self, read: impl FnOnce(&Open) -> Result<T, Error>) -> T {
        let Some(open) = &self.open else { return T::default() };
        unless_it_panics(|| read(open)).unwrap_or_else(|error| {
            if !self.failed.replace(true) {
                tracing::warn!("cannot read the latency history: {error}");
            }
            T::default()
        })
    }

    fn damaged(&self, tier: Tier, start: u64) -> Error {
        let mut damaged = self.archive.damaged.lock();
        if !damaged.contains(&(tier, start)) {
            damaged.push((tier, start));
        }
        Error::Failed(format!("its {tier:?} at {start} is damaged").to_lowercase())
    }

    /// One whole slice, for a peer.
    pub fn slice(&self, tier: Tier, start: u64) -> Option<Slice> {
        self.attempt(|open| {
            tables::slice(&open.pages, tier, start)?
                .map(Some)
                .ok_or_else(|| self.damaged(tier, start))
        })
    }

    /// The weight of every slice, and the last checkpoint's header.
    pub fn catalogue(&self) -> Option<(Catalogue, Header)> {
        self.attempt(|open| {
            let mut weights = BTreeMap::new();
            for tier in TIERS {
                let entries = entries(&open.slices, tier, 0..u64::MAX)?.into_iter();
                weights.extend(entries.map(|(start, (weight, ..))| ((tier, start), weight)));
            }
            Ok(tables::header(&open.header)?.map(|header| (Catalogue(weights), header)))
        })
    }

    pub(crate) fn load(&self) -> Result<Option<Snapshot>, Error> {
        let Some(open) = &self.open else { return Ok(None) };
        let Some(mut header) = tables::header(&open.header)? else { return Ok(None) };
        let mut slices = BTreeMap::new();
        for (tier, start) in header.slices() {
            let listed = open.slices.get((tier as u8, start))?.map(|entry| entry.value());
            let slice = tables::slice(&open.pages, tier, start)?;
            let found = tables::size_and_checksum(&open.pages, tier, start)?;
            if let Some(slice) = slice.filter(|_| listed.is_some_and(|it| (it.1, it.2) == found)) {
                slices.insert(start, Arc::new(slice));
            } else {
                tracing::warn!("the latency history has a hole: {}", self.damaged(tier, start));
                header.note_hole(tier.seconds(start));
            }
        }
        let later = header.rolled_until..u64::MAX;
        let mut kept = header.with_slices(slices);
        for tier in [Tier::Minute, Tier::Hour] {
            let entries = entries(&open.slices, tier, later.clone())?;
            kept.note_later_slices(entries.iter().map(|(start, _)| tier.seconds(*start).end));
        }
        Ok(Some(kept))
    }
}

impl Shelf for View<'_> {
    fn starts(&self, tier: Tier, range: Range<u64>) -> Vec<u64> {
        let entries = self.attempt(|open| entries(&open.slices, tier, range));
        entries.into_iter().map(|(start, _)| start).collect()
    }

    fn cells(&self, tier: Tier, start: u64, job: Option<JobId>) -> Vec<(JobId, Stored)> {
        self.attempt(|open| {
            let last = job.map_or(u64::MAX, |job| job.0);
            let mut rows = open.pages.range((tier as u8, start, 0)..=(tier as u8, start, last))?;
            let rows =
                if job.is_some() { Vec::from_iter(rows.next_back()) } else { rows.collect() };
            let mut cells = Vec::new();
            for row in rows {
                let found = tables::cells(row?.1.value(), job);
                cells.extend(found.ok_or_else(|| self.damaged(tier, start))?);
            }
            Ok(cells)
        })
    }
}

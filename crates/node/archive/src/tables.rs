//! The layout in redb. A slice is every job's cell for one second, minute or hour, in pages.

use std::ops::Range;

use redb::{ReadOnlyTable, ReadTransaction, ReadableTable, TableDefinition, TableError};
use serde::{Deserialize, Serialize};
use tailbound_codec::MARK;
use tailbound_feed::{Stored, Tier};
use tailbound_model::JobId;

use crate::{Error, Header, unless_it_panics};

/// Tier, first second and first job.
type PageKey = (u8, u64, u64);
/// A slice's weight, size and checksum.
type Entry = (u64, u64, u32);

const PAGES: TableDefinition<PageKey, &[u8]> = TableDefinition::new("pages");
const SLICES: TableDefinition<(u8, u64), Entry> = TableDefinition::new("slices");
const HEADER: TableDefinition<(), &[u8]> = TableDefinition::new("header");

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    job: JobId,
    #[serde(with = "tailbound_codec::bytes")]
    cell: &'a [u8],
}

/// redb verifies its own checksums only when it repairs a file.
fn unseal(value: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = value.split_last_chunk()?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}

fn cells_in(page: &[u8]) -> Option<Vec<(JobId, Stored)>> {
    let Some(mut rest) = page.strip_prefix(MARK) else {
        return tailbound_migration::history::cells(page, None).ok();
    };
    let mut cells = Vec::new();
    while !rest.is_empty() {
        let (Record { job, cell }, after) = tailbound_codec::take(rest).ok()?;
        cells.push((job, tailbound_codec::decode(cell).ok()?));
        rest = after;
    }
    Some(cells)
}

pub(crate) struct Tables {
    pages: ReadOnlyTable<PageKey, &'static [u8]>,
    slices: ReadOnlyTable<(u8, u64), Entry>,
}

impl Tables {
    /// `None` if no checkpoint was ever written.
    pub fn open(transaction: &ReadTransaction) -> Result<Option<(Self, Header)>, Error> {
        let pages = match transaction.open_table(PAGES) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(None),
            pages => pages?,
        };
        let headers = transaction.open_table(HEADER)?;
        let Some(value) = headers.get(())? else { return Ok(None) };
        let header = unseal(value.value()).and_then(|body| match body.strip_prefix(MARK) {
            Some(body) => tailbound_codec::decode(body).ok(),
            None => tailbound_migration::history::header(body).ok(),
        });
        let header = header.ok_or_else(|| Error::Damaged("its header is unreadable".into()))?;
        Ok(Some((Self { pages, slices: transaction.open_table(SLICES)? }, header)))
    }

    /// The first second of each slice of `tier` that begins in `range`, in order.
    pub fn starts(&self, tier: Tier, range: Range<u64>) -> Result<Vec<u64>, Error> {
        unless_it_panics(|| {
            let rows = self.slices.range((tier as u8, range.start)..(tier as u8, range.end))?;
            rows.map(|row| Ok(row?.0.value().1)).collect()
        })
    }

    /// A slice's cells, in order of job.
    pub fn cells(&self, tier: Tier, start: u64) -> Result<Vec<(JobId, Stored)>, Error> {
        let damaged =
            || Error::Damaged(format!("its {tier:?} at {start} is unreadable").to_lowercase());
        unless_it_panics(|| {
            let (mut cells, mut checksum) = (Vec::new(), crc32fast::Hasher::new());
            for row in self.pages.range((tier as u8, start, 0)..=(tier as u8, start, u64::MAX))? {
                let (_, value) = row?;
                let page = unseal(value.value()).ok_or_else(damaged)?;
                checksum.update(page.strip_prefix(MARK).unwrap_or(page));
                cells.extend(cells_in(page).ok_or_else(damaged)?);
            }
            // A page may be missing.
            let listed = self.slices.get((tier as u8, start))?.map(|entry| entry.value().2);
            if listed == Some(checksum.finalize()) { Ok(cells) } else { Err(damaged()) }
        })
    }
}

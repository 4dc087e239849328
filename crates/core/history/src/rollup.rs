//! Makes coarser files from finer ones, one job at a time.

use std::collections::{BTreeMap, btree_map::Entry};

use bytes::Bytes;
use tailbound_feed::{Stored, Sum, Tier};
use tailbound_model::JobId;

use crate::{
    File, Files, Ranges, Unreadable,
    block::{Builder, Reader, Row},
    manifest::Hour,
    steps::Steps,
};

/// Adds `more` to the cell under `key`.
pub(crate) fn add<K: Ord>(cells: &mut BTreeMap<K, Stored>, key: K, more: Stored) {
    match cells.entry(key) {
        Entry::Occupied(cell) => cell.into_mut().merge(&more),
        Entry::Vacant(place) => drop(place.insert(more)),
    }
}

fn gather(
    readers: &mut [Reader<impl Files>],
    job: JobId,
    cells: &mut BTreeMap<u64, Stored>,
) -> Result<(), Unreadable> {
    for reader in readers {
        let own = reader.take(job)?.unwrap_or_default().cells;
        own.into_iter().for_each(|(start, more)| add(cells, start, more));
    }
    Ok(())
}

fn row(start: u64, cell: Stored) -> Row {
    Row { cells: vec![(start, cell)], ..Row::default() }
}

/// The rollup that holds the minute at `start`, with that minute's fresh files in it too.
///
/// It adds up again only the jobs that those files have.
pub(crate) fn of_minute(files: &impl Files, hour: &Hour, start: u64) -> Result<Bytes, Unreadable> {
    let minute = &hour.minutes[&start];
    let (start, old) = match hour.is_coarse {
        true => (Tier::Hour.start(start), hour.rollup),
        false => (start, minute.rollup),
    };
    let mut old = Reader::open_all(files, old)?;
    let mut fresh = Reader::open_all(files, minute.fresh.iter().map(|it| it.file))?;
    let mut rolled = Reader::open_all(files, minute.rolled.iter().map(|it| it.file))?;
    let mut block = Builder::default();
    while let Some(job) = Reader::next_job(old.iter().chain(&fresh)) {
        let mut seconds = BTreeMap::new();
        gather(&mut fresh, job, &mut seconds)?;
        if seconds.is_empty() {
            for reader in &mut old {
                reader.take_encoded(job)?.inspect(|row| block.push_encoded(job, row));
            }
            continue;
        }
        gather(&mut rolled, job, &mut seconds)?;
        let mut whole = BTreeMap::new();
        gather(&mut old, job, &mut whole)?;
        if hour.is_coarse || minute.is_coarse {
            let rollup = whole.entry(start).or_default();
            seconds.iter().for_each(|(second, late)| rollup.add_late(*second, late));
        } else {
            let mut sum = Sum::default();
            seconds.iter().for_each(|(second, cell)| sum.add(Some(*second), cell));
            whole = [(start, sum.finish())].into();
        }
        block.push(job, &Row { cells: whole.into_iter().collect(), ..Row::default() });
    }
    Ok(block.finish())
}

pub(crate) fn of_hour(files: &impl Files, hour: &Hour, start: u64) -> Result<Bytes, Unreadable> {
    let mut minutes = Reader::open_all(files, hour.minutes.values().filter_map(|it| it.rollup))?;
    let mut block = Builder::default();
    while let Some(job) = Reader::next_job(&minutes) {
        let (mut sum, mut cells) = (Sum::default(), BTreeMap::new());
        gather(&mut minutes, job, &mut cells)?;
        cells.values().for_each(|cell| sum.add(None, cell));
        block.push(job, &row(start, sum.finish()));
    }
    Ok(block.finish())
}

/// A job's holes in all of the files, and its doubts.
pub(crate) fn holes(
    readers: &mut [Reader<impl Files>],
    job: JobId,
) -> Result<[Steps; 2], Unreadable> {
    let rows: Vec<_> =
        readers.iter_mut().map(|reader| reader.take(job)).collect::<Result<_, _>>()?;
    let rows = || rows.iter().flatten();
    Ok([
        rows().flat_map(|it| it.holes.runs()).collect(),
        rows().flat_map(|it| it.doubts.runs()).collect(),
    ])
}

/// Holes that have been filled cancel out, and those in `blind` seconds no longer matter.
pub(crate) fn of_holes(
    files: &impl Files,
    merged: impl Iterator<Item = File>,
    blind: &Ranges,
) -> Result<Bytes, Unreadable> {
    let (mut readers, mut block) = (Reader::open_all(files, merged)?, Builder::default());
    while let Some(job) = Reader::next_job(&readers) {
        let [holes, doubts]: [Steps; 2] = holes(&mut readers, job)?.map(|all| {
            all.runs().flat_map(|(run, tasks)| blind.gaps(run).map(move |it| (it, tasks))).collect()
        });
        if !holes.is_empty() || !doubts.is_empty() {
            block.push(job, &Row { holes, doubts, ..Row::default() });
        }
    }
    Ok(block.finish())
}

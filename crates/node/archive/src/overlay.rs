//! A file that is only read. What redb writes, as it repairs and closes one, stays in memory.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

const PAGE_BYTES: u64 = 4096;

#[derive(Debug)]
pub(crate) struct Overlay(Mutex<State>);

#[derive(Debug)]
struct State {
    file: File,
    length: u64,
    /// So much of the file has never been cut off.
    kept: u64,
    /// The pages that have been written, by their first byte.
    written: BTreeMap<u64, Vec<u8>>,
}

impl Overlay {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        // redb would take it for a new database.
        if length == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(Self(Mutex::new(State { file, length, kept: length, written: BTreeMap::new() })))
    }
}

/// Each page that the bytes touch, with their place in it and in their buffer.
fn pages(offset: u64, bytes: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + bytes as u64;
    (offset - offset % PAGE_BYTES..end).step_by(PAGE_BYTES as usize).map(move |page| {
        let (start, end) = (page.max(offset), end.min(page + PAGE_BYTES));
        let from = |base: u64| (start - base) as usize..(end - base) as usize;
        (page, from(page), from(offset))
    })
}

fn read_file(file: &File, kept: u64, offset: u64, out: &mut [u8]) -> io::Result<()> {
    let (there, beyond) = out.split_at_mut(out.len().min(kept.saturating_sub(offset) as usize));
    beyond.fill(0);
    file.read_exact_at(there, offset)
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let state = self.0.lock();
        if offset.saturating_add(out.len() as u64) > state.length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        read_file(&state.file, state.kept, offset, out)?;
        for (page, there, here) in pages(offset, out.len()) {
            state.written.get(&page).inspect(|page| out[here].copy_from_slice(&page[there]));
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let state = &mut *self.0.lock();
        (state.length, state.kept) = (length, state.kept.min(length));
        state.written.split_off(&length);
        if let Some(last) = state.written.get_mut(&(length - length % PAGE_BYTES)) {
            last[(length % PAGE_BYTES) as usize..].fill(0);
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let State { file, kept, written, .. } = &mut *self.0.lock();
        for (page, there, here) in pages(offset, data.len()) {
            let content = match written.entry(page) {
                Entry::Occupied(content) => content.into_mut(),
                Entry::Vacant(place) => {
                    let mut content = vec![0; PAGE_BYTES as usize];
                    read_file(file, *kept, page, &mut content)?;
                    place.insert(content)
                }
            };
            content[there].copy_from_slice(&data[here]);
        }
        Ok(())
    }
}

//! Files in memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use tailbound_history::{File, Files, Unreadable};

#[derive(Clone, Default)]
pub struct Disk(pub BTreeMap<File, Bytes>);

impl Disk {
    pub fn held(&self) -> BTreeSet<File> {
        self.0.keys().copied().collect()
    }

    pub fn room(&self) -> u64 {
        self.0.keys().map(File::room).sum()
    }

    /// Flips one bit, at a place that `at` picks.
    pub fn damage(&mut self, file: File, at: usize) {
        let mut content = self.0[&file].to_vec();
        let at = at % content.len();
        content[at] ^= 1;
        self.0.insert(file, content.into());
    }
}

impl Files for Disk {
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable> {
        let content = self.0.get(&file).ok_or(Unreadable::Absent(file))?;
        Ok(content.slice(bytes.start as usize..bytes.end as usize))
    }
}

//! A history whose log and disks never fail, for simulations of everything else.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use tailbound_model::{HostName, Mono, cluster_version};

use crate::{Draft, File, Files, Life, Manifest, Outcome, Receipt, Sealer, Unreadable};

/// A manifest and its files, in memory.
#[derive(Clone, Debug, Default)]
pub struct Ideal {
    /// As committed.
    pub manifest: Manifest,
    files: BTreeMap<File, Bytes>,
}

impl Files for Ideal {
    fn read(&self, file: File, bytes: Range<u64>) -> Result<Bytes, Unreadable> {
        let content = self.files.get(&file).ok_or(Unreadable::Absent(file))?;
        Ok(content.slice(bytes.start as usize..bytes.end as usize))
    }
}

impl Ideal {
    /// A new leader's.
    pub fn sealer(&self, now: Mono) -> Sealer {
        let mut sealer = Sealer::open((now, 0), &self.manifest, self).expect("it has every file");
        sealer.handle_cluster_version(cluster_version::LATEST);
        sealer
    }

    /// Commits a seal and the upkeep that is due. `None` if another sealer has sealed since this one was opened.
    pub fn seal<'a>(
        &mut self,
        sealer: &mut Sealer,
        time: (Mono, u64),
        hosts: impl Iterator<Item = (&'a HostName, impl IntoIterator<Item = Life>)>,
    ) -> Option<Vec<Receipt>> {
        self.commit(&sealer.seal(time, hosts)?);
        let Outcome::Committed(receipts) = sealer.handle_manifest(&self.manifest) else {
            return None;
        };
        while let Some(chore) = self.manifest.next_chore(u64::MAX) {
            self.commit(&chore.draft(0, &self.manifest, self).expect("it has every file"));
        }
        for file in self.manifest.garbage(&self.files.keys().copied().collect()) {
            self.files.remove(&file);
        }
        Some(receipts)
    }

    fn commit(&mut self, draft: &Draft) {
        if self.manifest.apply(&draft.change).is_ok() {
            self.files.extend(draft.files().iter().cloned());
        }
    }
}

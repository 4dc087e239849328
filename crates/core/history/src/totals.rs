//! Each job's requests since a server started, for counters that may neither leap nor fall.

use std::collections::BTreeMap;

use tailbound_feed::{ALL_BATCH, Cell, Sum};
use tailbound_model::JobId;

use crate::{Files, Lane, Manifest, Unreadable, block::Reader, manifest::Minute};

/// A job's total is dropped when it has had no tasks for so many seconds.
const IDLE_SECONDS: u64 = 600;

/// Adds up the seals as they are committed.
#[derive(Debug, Default)]
pub struct Totals {
    /// The last seal that it has added.
    number: u64,
    /// Each with the history's age when it last grew.
    jobs: BTreeMap<JobId, (Sum, u64)>,
}

impl Totals {
    /// Counts what comes after `manifest`.
    pub fn after(manifest: &Manifest) -> Self {
        Self { number: manifest.number(Lane::Seals), jobs: BTreeMap::new() }
    }

    /// Adds the seals since the last call, or else nothing.
    pub fn follow(&mut self, manifest: &Manifest, files: &impl Files) -> Result<(), Unreadable> {
        let parts =
            manifest.hours.values().flat_map(|hour| hour.minutes.values()).flat_map(Minute::parts);
        let new = parts
            .map(|part| part.file)
            .filter(|it| it.lane == Lane::Seals && it.number > self.number);
        let mut new = Vec::from_iter(new);
        new.sort_unstable();
        for seal in new.chunk_by(|a, b| a.number == b.number) {
            let mut rows = Vec::new();
            for mut reader in Reader::open_all(files, seal.iter().copied())? {
                while let Some(job) = Reader::next_job([&reader]) {
                    rows.extend(reader.take(job)?.map(|row| (job, row)));
                }
            }
            for (job, row) in rows {
                let (sum, grew) = self.jobs.entry(job).or_default();
                row.cells.iter().for_each(|(_, cell)| sum.add(None, cell));
                *grew = manifest.progress.age;
            }
            self.number = seal[0].number;
        }
        let is_live = |grew: u64| grew + IDLE_SECONDS > manifest.progress.age;
        self.jobs.retain(|job, (_, grew)| *job == ALL_BATCH || is_live(*grew));
        Ok(())
    }

    /// Each job's total.
    pub fn cells(&self) -> Vec<(JobId, Cell)> {
        self.jobs
            .iter()
            .map(|(job, (sum, _))| (*job, sum.clone().finish().cell().clone()))
            .collect()
    }
}

//! Changes to the tasks that cells expect, added up so that each cell is visited once for many hosts.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use tailbound_model::JobId;

use super::stored::Stored;

/// One more task in the field of [`Stored`] that has this name.
#[derive(Clone, Copy)]
pub(super) enum Correction {
    Presumed,
    Excused,
    Doubted,
}

#[derive(Default)]
pub(super) struct Corrections(HashMap<(u64, JobId), [u64; 3], FixedState>);

impl Corrections {
    pub fn note(&mut self, second: u64, job: JobId, correction: Correction) {
        self.0.entry((second, job)).or_default()[correction as usize] += 1;
    }

    /// What to add to each second and job, in order.
    pub fn into_cells(self) -> impl Iterator<Item = (u64, JobId, Stored)> {
        let mut all = Vec::from_iter(self.0);
        all.sort_unstable_by_key(|(key, _)| *key);
        all.into_iter().map(|((second, job), [presumed, excused, doubted])| {
            (second, job, Stored { presumed, excused, doubted, ..Stored::default() })
        })
    }
}

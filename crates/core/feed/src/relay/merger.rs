//! Merges sketches per service and window.

use std::{mem, time::Duration};

use crate::Bundle;

/// How long a relay gathers bundles. Hosts close their windows together, so this catches most.
pub const MERGE_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps a merged bundle to a few megabytes, and bounds what one lost bundle costs to resend.
const MAX_CELLS: usize = 8192;
const MAX_CONTRIBUTORS: usize = 4096;

/// The bundle that a relay is gathering.
#[derive(Debug, Default)]
pub struct Merger {
    gathered: Bundle,
}

impl Merger {
    /// Merges `bundle` in, and yields the result early if it has grown large.
    pub fn push(&mut self, bundle: Bundle) -> Option<Bundle> {
        self.gathered.dated = self.gathered.dated.max(bundle.dated);
        self.gathered.resending.extend(bundle.resending);
        self.gathered.contributors.extend(bundle.contributors);
        bundle.cells.into_iter().for_each(|(key, cell)| self.gathered.add(key, cell));
        let full = self.gathered.cells.len() >= MAX_CELLS
            || self.gathered.contributors.len() >= MAX_CONTRIBUTORS;
        if full { self.take() } else { None }
    }

    /// Yields what has been gathered, if anything. Call it every [`MERGE_INTERVAL`].
    pub fn take(&mut self) -> Option<Bundle> {
        (!self.gathered.contributors.is_empty()).then(|| mem::take(&mut self.gathered))
    }
}

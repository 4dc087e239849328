//! How many hosts the cell has had, and how busy they were. The leader logs a sum every few seconds.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::UnixMillis;

use crate::{
    Ledger,
    usage::{MINUTE, period_of},
};

/// Sums are kept as they came for this long. They are then merged as teams' readings are.
const UNMERGED: u64 = 10 * MINUTE;
/// Those, and one for each older minute, hour and day of two whole months.
const MAX_SUMS: usize = 61 + 51 + 49 + 63;

/// The cell over one stretch of time. Lost hosts are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellUse {
    /// When it began.
    pub start: UnixMillis,
    /// When it ended.
    pub end: UnixMillis,
    /// The time that was measured. A leader's last few seconds are not.
    pub seconds: f64,
    /// The most hosts at any time.
    pub hosts: u32,
    /// The most that were reserved at any time, as a number of average hosts, by CPU or else by memory.
    pub reserved_hosts: f64,
    /// Host-seconds of the hosts that were heard. The rest are core-seconds on those.
    pub heard: f64,
    /// What tasks could have used.
    pub capacity: f64,
    /// What guaranteed and reserved tasks used.
    pub committed: f64,
    /// What best-effort tasks used.
    pub best_effort: f64,
}

impl CellUse {
    /// This stretch and a `later` one together.
    pub fn then(self, later: Self) -> Self {
        Self {
            start: self.start.min(later.start),
            end: self.end.max(later.end),
            seconds: self.seconds + later.seconds,
            hosts: self.hosts.max(later.hosts),
            reserved_hosts: self.reserved_hosts.max(later.reserved_hosts),
            heard: self.heard + later.heard,
            capacity: self.capacity + later.capacity,
            committed: self.committed + later.committed,
            best_effort: self.best_effort + later.best_effort,
        }
    }
}

impl Ledger {
    /// The stretches that reach into `period`, oldest first.
    pub fn cell_use(&self, period: Range<UnixMillis>) -> impl Iterator<Item = CellUse> {
        self.cell_use
            .iter()
            .copied()
            .filter(move |it| it.end > period.start && it.start < period.end)
    }

    pub(crate) fn note_cell_use(&mut self, latest: CellUse) {
        let now = latest.end;
        let key = |it: &CellUse| match now.0.saturating_sub(it.start.0) {
            ..UNMERGED => it.start.0,
            _ => period_of(it.start, now),
        };
        // Sums from a clock that was ahead are dropped.
        let earlier = self.cell_use.iter().copied().filter(|it| it.start < now);
        let all = Vec::from_iter(earlier.chain([latest]));
        let merged = all.chunk_by(|a, b| key(a) == key(b));
        let kept = Vec::from_iter(merged.filter_map(|it| it.iter().copied().reduce(CellUse::then)));
        self.cell_use = Arc::from(&kept[kept.len().saturating_sub(MAX_SUMS)..]);
    }
}

#[test]
fn two_months_of_use_are_kept_whole_in_a_bounded_list() {
    let (mut ledger, first) = (Ledger::default(), 1_800_000_000_000);
    let steps = (0..61 * 24 * 12).map(|_| 300_000).chain([10_000; 720]);
    let end = steps.fold(first, |start, length| {
        let (seconds, hosts) = (length as f64 / 1e3, if start == first { 9 } else { 3 });
        let [start, end] = [start, start + length].map(UnixMillis);
        ledger.note_cell_use(CellUse { start, end, seconds, hosts, ..CellUse::default() });
        end.0
    });
    let since = |start| ledger.cell_use(UnixMillis(start)..UnixMillis(end)).reduce(CellUse::then);
    let [all, last_minute] = [0, end - MINUTE].map(|start| since(start).unwrap());
    assert_eq!((all.start.0, all.seconds, all.hosts), (first, (end - first) as f64 / 1e3, 9));
    assert_eq!((last_minute.seconds, last_minute.hosts), (60.0, 3));
}

//! Merges sketches per service and window, and routers' reports per service and replica.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    mem,
    time::Duration,
};

use tailbound_model::JobId;
use tailbound_sketch::SeriesSum;
use tailbound_wire::CallReport;

use crate::{Bundle, Cell, Load, Up};

/// How long a relay gathers bundles. Hosts close their windows together, so this catches most.
pub const MERGE_INTERVAL: Duration = Duration::from_millis(100);

/// A large relay waits for most of its hosts, up to so many intervals. Each bundle has most of the cell's
/// services in it, so the servers' work goes with the number of bundles.
const MOST_INTERVALS: u32 = 4;

/// How many healthy replicas a merged report lists, so that the servers' work does not grow with them.
const SAMPLED_REPLICAS: usize = 512;
/// Keeps a merged bundle to some 15 MB. It must be well over the largest cell's services and callees, or little merges.
const MAX_CELLS: usize = 32_768;
/// Bounds what one lost bundle costs to resend.
const MAX_CONTRIBUTORS: usize = 32_768;

/// One job's second. From its second part on, its series are added up unpacked.
#[derive(Debug)]
struct Gathered {
    cell: Cell,
    series: Option<Box<SeriesSum>>,
}

impl Gathered {
    fn add(&mut self, other: &Cell) {
        self.cell.merge_all_but_series(other);
        let series = self.series.get_or_insert_with(|| {
            let mut series = Box::<SeriesSum>::default();
            series.add(&mem::take(&mut self.cell.series));
            series
        });
        series.add(&other.series);
    }

    fn finish(self) -> Cell {
        Cell { series: self.series.map_or(self.cell.series, |sum| sum.series()), ..self.cell }
    }
}

/// The bundle that a relay is gathering.
#[derive(Debug, Default)]
pub struct Merger {
    /// All but its cells.
    gathered: Bundle,
    cells: HashMap<(u64, JobId), Box<Gathered>>,
    calls: BTreeMap<u64, CallReport>,
    intervals: u32,
}

impl Merger {
    /// Merges `bundle` in, and yields the result early if it has grown large.
    pub fn push(&mut self, bundle: Bundle) -> Option<Bundle> {
        self.gathered.dated = self.gathered.dated.max(bundle.dated);
        self.gathered.resending.extend(bundle.resending);
        self.gathered.contributors.extend(bundle.contributors);
        for (key, cell) in bundle.cells {
            match self.cells.entry(key) {
                Entry::Occupied(ours) => ours.into_mut().add(&cell),
                Entry::Vacant(slot) => _ = slot.insert(Box::new(Gathered { cell, series: None })),
            }
        }
        let full =
            self.cells.len() >= MAX_CELLS || self.gathered.contributors.len() >= MAX_CONTRIBUTORS;
        if full { self.take() } else { None }
    }

    /// Yields all that it has gathered, if that is due at a relay with this `load`. Call it every [`MERGE_INTERVAL`].
    pub fn poll(&mut self, load: Load) -> Option<Self> {
        let (deltas, hosts) = (self.gathered.contributors.len(), load.hosts as usize);
        self.intervals += u32::from(deltas + self.calls.len() > 0);
        let waits =
            load.is_large() && deltas < hosts - hosts / 20 && self.intervals < MOST_INTERVALS;
        (!waits).then(|| mem::take(self))
    }

    pub(super) fn cells(&self) -> usize {
        self.cells.len()
    }

    /// Merges in what routers reported in a fleet second.
    pub fn push_calls(&mut self, second: u64, calls: &CallReport) {
        self.calls.entry(second).or_default().merge(calls);
    }

    /// Yields the routers' reports.
    pub fn take_calls(&mut self) -> impl Iterator<Item = Up> + use<> {
        mem::take(&mut self.calls).into_iter().map(|(second, mut calls)| {
            calls.thin(SAMPLED_REPLICAS, second ^ (calls.len() as u64) << 32);
            Up::Calls(second, calls)
        })
    }

    /// Yields what has been gathered, if anything.
    pub fn take(&mut self) -> Option<Bundle> {
        self.gathered.contributors.first()?;
        let mut cells = Vec::from_iter(self.cells.drain());
        cells.sort_unstable_by_key(|(key, _)| *key);
        let cells = cells.into_iter().map(|(key, cell)| (key, cell.finish())).collect();
        Some(Bundle { cells, ..mem::take(&mut self.gathered) })
    }
}

#[test]
fn only_a_large_relay_waits_for_its_hosts_and_not_for_long() {
    let due_after = |hosts| {
        let (mut merger, load) = (Merger::default(), Load { hosts, ..Load::default() });
        (0..6).for_each(|_| drop(merger.poll(load)));
        merger.push_calls(1, &CallReport::default());
        (1..).find(|_| merger.poll(load).is_some())
    };
    assert_eq!([999, 1000].map(due_after), [Some(1), Some(4)]);
}

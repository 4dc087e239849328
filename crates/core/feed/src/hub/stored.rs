//! What is kept of one job for one second, minute or hour.
//!
//! Every field adds up in any order, so a late arrival can be added wherever its second is by then.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::Quantile;
use tailbound_sketch::{SeriesSum, Which};

use crate::Cell;

/// Bad seconds with fewer good ones than this between them belong to one spell.
const SPELL_GAP_SECONDS: u64 = 30;

/// The second of a window with the highest tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worst {
    /// The fleet second.
    pub second: u64,
    /// Its p99.
    pub p99: Duration,
}

/// Bad seconds that lie close together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spell {
    /// The first.
    pub start: u64,
    /// The second after the last.
    pub end: u64,
    /// How many there were.
    pub bad_seconds: u64,
    /// Their requests.
    pub requests: u64,
    /// Those that were late or failed, by the target that the most missed.
    pub missed: u64,
    /// Those that failed.
    pub failed: u64,
}

impl Spell {
    /// One bad second alone is noise, as it is to the floor.
    pub fn is_incident(&self) -> bool {
        self.bad_seconds > 1
    }
}

/// How the seconds of a stretch fared, each judged by itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    /// How many had requests.
    pub busy_seconds: u64,
    /// The one with the highest tail.
    pub worst: Option<Worst>,
    /// Those that were over a target, oldest first.
    pub spells: Vec<Spell>,
}

impl Verdicts {
    pub(super) fn of_second(second: u64, cell: &Cell) -> Self {
        let requests = cell.series.requests();
        let spell = || Spell {
            start: second,
            end: second.saturating_add(1),
            bad_seconds: 1,
            requests: requests.count(),
            missed: requests.tallies().iter().map(|tally| tally.missed).max().unwrap_or(0),
            failed: requests.errors(),
        };
        Self {
            busy_seconds: (!requests.is_empty()).into(),
            worst: requests.quantile(Quantile::P99).map(|p99| Worst { second, p99 }),
            spells: cell.is_bad().then(spell).into_iter().collect(),
        }
    }

    /// How many seconds were over a target.
    pub fn bad_seconds(&self) -> u64 {
        self.spells.iter().map(|spell| spell.bad_seconds).fold(0, u64::saturating_add)
    }

    /// Adds those of a later stretch.
    pub(super) fn extend(&mut self, later: &Self) {
        self.busy_seconds = self.busy_seconds.saturating_add(later.busy_seconds);
        if later.worst.map(|worst| worst.p99) > self.worst.map(|worst| worst.p99) {
            self.worst = later.worst;
        }
        for next in &later.spells {
            match self.spells.last_mut() {
                Some(last) if next.start.saturating_sub(last.end) < SPELL_GAP_SECONDS => {
                    last.end = next.end;
                    last.bad_seconds = last.bad_seconds.saturating_add(next.bad_seconds);
                    last.requests = last.requests.saturating_add(next.requests);
                    last.missed = last.missed.saturating_add(next.missed);
                    last.failed = last.failed.saturating_add(next.failed);
                }
                _ => self.spells.push(*next),
            }
        }
    }
}

/// One job's part of a [`super::Slice`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub(super) cell: Cell,
    /// The tasks that silent hosts were taken to run.
    pub(super) presumed: u64,
    /// Those of them whose hosts have since said what they really ran. Any more are tasks that a gap
    /// expects, and that their hosts have said had ended.
    pub(super) excused: u64,
    /// Tasks that were vouched for, but whose agent died before it could send their late spans.
    pub(super) doubted: u64,
    /// Empty for a second, whose verdict is worked out when it is asked for.
    pub(super) verdicts: Verdicts,
}

impl From<Cell> for Stored {
    fn from(cell: Cell) -> Self {
        Self { cell, ..Self::default() }
    }
}

impl Stored {
    /// The task-seconds that should have reported.
    pub(super) fn expected(&self) -> u64 {
        self.cell.tasks.saturating_add(self.presumed.saturating_sub(self.excused))
    }

    /// The task-seconds that a gap expects wrongly.
    pub(super) fn ended(&self) -> u64 {
        self.excused.saturating_sub(self.presumed)
    }

    /// The task-seconds for which their hosts vouch.
    pub(super) fn measured(&self, which: Which) -> f64 {
        let thousandths = match which {
            Which::Requests => self.cell.measured,
            Which::Spans => self.cell.spans_measured,
        };
        thousandths.saturating_sub(self.doubted.saturating_mul(1000)) as f64 / 1000.0
    }

    /// Grows with everything that is counted, and adds up over a stretch. No replica counts anything
    /// twice, so of two replicas' cells the heavier is the truer.
    pub(super) fn weight(&self) -> u64 {
        let Cell { series, tasks, measured, spans_measured, attempts } = &self.cell;
        let counts = [series.requests().count(), series.spans().count(), attempts.count()];
        counts.into_iter().chain([*tasks, *measured, *spans_measured]).fold(0, u64::saturating_add)
    }

    /// Orders two replicas' cells that each lack something. Counts come first, since a vouch weighs as
    /// much as a thousand requests.
    pub(super) fn fullness(&self) -> [u64; 4] {
        let Cell { series, attempts, .. } = &self.cell;
        [series.requests().count(), attempts.count(), series.spans().count(), self.weight()]
    }

    /// Whether it holds a bad second, if it is a second or a rollup.
    pub(super) fn is_bad(&self) -> bool {
        self.cell.is_bad() || !self.verdicts.spells.is_empty()
    }

    /// Adds a late arrival. Its verdicts, if it has any, stand only where there were none.
    pub(super) fn merge(&mut self, other: &Self) {
        if self.verdicts.busy_seconds == 0 {
            self.verdicts.clone_from(&other.verdicts);
        }
        self.cell.series.merge(&other.cell.series);
        self.add_counts(other);
    }

    fn add_counts(&mut self, other: &Self) {
        self.cell.add_counts(&other.cell);
        self.presumed = self.presumed.saturating_add(other.presumed);
        self.excused = self.excused.saturating_add(other.excused);
        self.doubted = self.doubted.saturating_add(other.doubted);
    }
}

/// Many cells being merged into one, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Sum {
    series: SeriesSum,
    rest: Stored,
}

impl Sum {
    /// Adds the cell of a second, which is judged here, or else of a rollup.
    pub fn add(&mut self, second: Option<u64>, stored: &Stored) {
        self.series.add(&stored.cell.series);
        self.rest.add_counts(stored);
        match second {
            Some(second) => self.rest.verdicts.extend(&Verdicts::of_second(second, &stored.cell)),
            None => self.rest.verdicts.extend(&stored.verdicts),
        }
    }

    pub fn finish(mut self) -> Stored {
        self.rest.cell.series = self.series.series();
        self.rest
    }
}

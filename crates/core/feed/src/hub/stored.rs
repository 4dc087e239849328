//! What is kept of one job for one second, minute or hour.
//!
//! Every field adds up in any order, so a late arrival can be added wherever its second is by then.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailbound_model::Quantile;
use tailbound_sketch::{SeriesSum, Tally, Which};

use crate::{Attempts, Cell, Ranges};

/// Bad seconds with fewer good ones than this between them belong to one spell.
const SPELL_GAP_SECONDS: u64 = 30;

/// A rollup tells so many stretches of busy seconds apart, and so many of unreachable ones.
const MAX_BUSY_STRETCHES: usize = 2;
const MAX_UNREACHED_STRETCHES: usize = 64;

/// The most that any one second of a stretch had of each. A gap near it may have had as much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peak {
    /// Requests.
    pub requests: u64,
    /// Those of one task or proxy.
    pub busiest: u64,
    /// The tasks or proxies that they were counted at, in thousandths.
    pub measured: u64,
}

impl Peak {
    /// That of both stretches.
    pub fn and(self, other: Self) -> Self {
        Self {
            requests: self.requests.max(other.requests),
            busiest: self.busiest.max(other.busiest),
            measured: self.measured.max(other.measured),
        }
    }

    fn of_second(cell: &Cell) -> Self {
        let measured = cell.measured.saturating_add(cell.unsure());
        let measured = measured.min(cell.tasks.saturating_mul(1000));
        Self { requests: cell.series.requests().count(), busiest: cell.busiest(), measured }
    }
}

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

    /// Adds a bad second. One within a spell may be counted there already, unless it `is_new`.
    fn insert(&mut self, second: Spell, is_new: bool) {
        let mut all = std::mem::take(&mut self.spells);
        let at = all.partition_point(|it| it.start <= second.start);
        let is_counted = !is_new && all[..at].last().is_some_and(|it| second.start < it.end);
        all.insert(at, Spell { bad_seconds: (!is_counted).into(), ..second });
        self.extend(&Self { spells: all, ..Self::default() });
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
                    last.end = last.end.max(next.end);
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

/// One job's second, minute or hour.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub(super) cell: Cell,
    /// The tasks that silent hosts were taken to run. This and the next are only in imported cells.
    pub(super) presumed: u64,
    /// Those of them whose hosts have since said what they really ran. Any more are tasks that a gap
    /// expects, and that their hosts have said had ended.
    pub(super) excused: u64,
    /// Tasks that were vouched for, but whose agent died before it could send their late spans.
    pub(super) doubted: u64,
    /// Empty for a second, whose verdict is worked out when it is asked for.
    pub(super) verdicts: Verdicts,
    /// The seconds in which this server found no replica ready on a host that it heard. A sum keeps
    /// only those that had no requests, and in which no caller was answered.
    #[serde(default)]
    pub(super) unreachable: u64,
    /// Whether callers were answered in a second that is `unreachable`.
    #[serde(default)]
    pub(super) was_answered: bool,
    /// Of a called job's rollup: the counts of each second's worst caller, where the others contradicted it.
    #[serde(default)]
    pub(super) disputed: Box<[Tally]>,
    /// Only in a rollup, as are the next two. One of release 0.6 or earlier has none of them.
    #[serde(default)]
    peak: Peak,
    /// Every second that had requests, and perhaps others.
    #[serde(default)]
    busy: Ranges,
    /// The latest of the `unreachable` seconds, which late requests can still take back.
    #[serde(default)]
    unreached: Ranges,
}

impl From<Cell> for Stored {
    fn from(cell: Cell) -> Self {
        Self { cell, ..Self::default() }
    }
}

impl Stored {
    /// Marks a second in which no replica was ready on a host that was heard.
    pub fn unreached() -> Self {
        Self { unreachable: 1, ..Self::default() }
    }

    /// Takes that mark back, since the job's callers were answered.
    pub fn answered() -> Self {
        Self { was_answered: true, ..Self::default() }
    }

    /// Takes so many more task-seconds as unmeasured, whatever their hosts have said.
    pub fn doubting(self, tasks: u64) -> Self {
        Self { doubted: self.doubted.saturating_add(tasks), ..self }
    }

    /// The task-seconds that should have reported.
    pub fn expected(&self) -> u64 {
        self.cell.tasks.saturating_add(self.presumed.saturating_sub(self.excused))
    }

    /// What hosts have reported.
    pub fn cell(&self) -> &Cell {
        &self.cell
    }

    /// Raises [`Stored::expected`] to what `tasks` gives, which is told how many hosts have said had ended.
    pub fn expect(&mut self, tasks: impl FnOnce(u64) -> u64) {
        let tasks = tasks(self.excused.saturating_sub(self.presumed));
        if tasks > self.expected() {
            (self.presumed, self.excused) = (tasks - self.cell.tasks, 0);
        }
    }

    /// Grows with everything that is counted, and adds up over a stretch.
    pub fn weight(&self) -> u64 {
        let Cell { series, tasks, measured, spans_measured, attempts, .. } = &self.cell;
        let counts = [series.requests().count(), series.spans().count(), attempts.count()];
        counts.into_iter().chain([*tasks, *measured, *spans_measured]).fold(0, u64::saturating_add)
    }

    /// The batch attempts that ended in it.
    pub fn attempts(&self) -> Attempts {
        self.cell.attempts
    }

    /// Whether it tells only that the job had no replica to measure.
    pub fn is_taskless(&self) -> bool {
        self.unreachable > 0 && self.weight() == 0 && self.presumed == 0 && self.excused == 0
    }

    /// The task-seconds for which their hosts vouch.
    pub fn measured(&self, which: Which) -> f64 {
        let thousandths = match which {
            Which::Requests => self.cell.measured,
            Which::Spans => self.cell.spans_measured,
        };
        thousandths.saturating_sub(self.doubted.saturating_mul(1000)) as f64 / 1000.0
    }

    /// The seconds in which no request could have arrived, if it is a `rollup`, or else of its one second.
    pub fn unreachable(&self, is_rollup: bool) -> u64 {
        let is_disproved = !self.cell.series.requests().is_empty() || self.was_answered;
        if is_rollup || !is_disproved { self.unreachable } else { 0 }
    }

    /// Its busiest seconds, if it is a `rollup`, or else its one second.
    pub fn peak(&self, is_rollup: bool) -> Peak {
        let (all, seconds) = (Peak::of_second(&self.cell), self.verdicts.busy_seconds);
        if !is_rollup {
            all
        } else if self.knows_its_seconds() {
            self.peak
        } else {
            let requests = all.requests.div_ceil(seconds);
            self.peak.and(Peak { requests, busiest: requests, measured: all.measured / seconds })
        }
    }

    fn knows_its_seconds(&self) -> bool {
        self.busy.iter().map(|it| it.end - it.start).sum::<u64>() >= self.verdicts.busy_seconds
    }

    /// Adds what has come for one `second` of a rollup whose seconds have been dropped.
    pub fn add_late(&mut self, second: u64, late: &Self) {
        let (requests, alone) =
            (late.cell.series.requests(), Verdicts::of_second(second, &late.cell));
        let was_unreached = self.unreached.contains(second);
        let was_idle = was_unreached || self.knows_its_seconds() && !self.busy.contains(second);
        if late.unreachable(false) > 0 && was_idle && !was_unreached {
            self.note_unreached(second);
        } else if (!requests.is_empty() || late.was_answered) && self.unreached.remove(second) {
            self.unreachable = self.unreachable.saturating_sub(1);
        }
        // The second's earlier requests may all have been good, and as many as any second had.
        let others = if was_idle { 0 } else { self.peak(true).requests };
        let breaks = |it: &Tally| {
            let all = requests.promised(it, late.cell.series.unread()).saturating_add(others);
            it.target.quantile.breaks_window(it.missed, all)
        };
        if let Some(spell) = alone.spells.first().filter(|_| requests.tallies().iter().any(breaks))
        {
            self.verdicts.insert(*spell, was_idle);
        }
        if was_idle && !requests.is_empty() {
            self.verdicts.extend(&Verdicts { spells: Vec::new(), ..alone });
            self.busy.insert(second..second.saturating_add(1));
            self.busy.widen_to(MAX_BUSY_STRETCHES);
        }
        self.verdicts.busy_seconds = self.verdicts.busy_seconds.max(self.verdicts.bad_seconds());
        self.peak = self.peak.and(late.peak(false));
        self.cell.series.merge(&late.cell.series);
        self.cell.add_counts(&late.cell);
        late.cell.disputed().for_each(|tally| tally.add_to(&mut self.disputed));
        self.add_counts(late);
    }

    fn note_unreached(&mut self, second: u64) {
        self.unreachable = self.unreachable.saturating_add(1);
        self.unreached.insert(second..second.saturating_add(1));
        self.unreached.shrink_to(MAX_UNREACHED_STRETCHES);
    }

    /// Adds more of the same second.
    pub fn merge(&mut self, other: &Self) {
        if self.verdicts.busy_seconds == 0 {
            self.verdicts.clone_from(&other.verdicts);
        }
        self.cell.merge(&other.cell);
        self.was_answered |= other.was_answered;
        self.unreachable = self.unreachable.max(other.unreachable);
        self.add_counts(other);
    }

    /// Adds the counts that are not in its cell.
    fn add_counts(&mut self, other: &Self) {
        other.disputed.iter().for_each(|tally| tally.add_to(&mut self.disputed));
        self.presumed = self.presumed.saturating_add(other.presumed);
        self.excused = self.excused.saturating_add(other.excused);
        self.doubted = self.doubted.saturating_add(other.doubted);
    }
}

/// Many cells being merged into one, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Sum {
    series: SeriesSum,
    rest: Stored,
}

impl Sum {
    /// Adds the cell of a second, which is judged here, or else of a rollup.
    pub fn add(&mut self, second: Option<u64>, stored: &Stored) {
        self.series.add(&stored.cell.series);
        self.rest.cell.add_counts(&stored.cell);
        self.rest.add_counts(stored);
        let rest = &mut self.rest;
        rest.peak = rest.peak.and(stored.peak(second.is_none()));
        if let Some(second) = second {
            stored.cell.disputed().for_each(|tally| tally.add_to(&mut rest.disputed));
            if stored.unreachable(false) > 0 {
                rest.note_unreached(second);
            } else if !stored.cell.series.requests().is_empty() {
                rest.busy.insert(second..second.saturating_add(1));
            }
            rest.verdicts.extend(&Verdicts::of_second(second, &stored.cell));
        } else {
            rest.unreachable = rest.unreachable.saturating_add(stored.unreachable);
            stored.unreached.iter().for_each(|seconds| rest.unreached.insert(seconds));
            rest.unreached.shrink_to(MAX_UNREACHED_STRETCHES);
            stored.busy.iter().for_each(|seconds| rest.busy.insert(seconds));
            if !stored.knows_its_seconds() {
                rest.busy.insert(0..u64::MAX);
            }
            rest.verdicts.extend(&stored.verdicts);
        }
        rest.busy.widen_to(MAX_BUSY_STRETCHES);
    }

    /// The cell that holds them all.
    pub fn finish(mut self) -> Stored {
        self.rest.cell.series = self.series.series();
        self.rest
    }
}

#[test]
fn a_second_with_requests_is_not_unreachable_whatever_the_server_heard() {
    let mut recorder = tailbound_sketch::Recorder::default();
    recorder.record(Duration::from_millis(1), false);
    let series = tailbound_sketch::Series::of_spans(recorder.summary());
    let idle = Stored { unreachable: 1, ..Stored::default() };
    let busy = Stored { cell: Cell { series, ..Cell::default() }, ..idle.clone() };
    let (mut minute, mut hour) = (Sum::default(), Sum::default());
    (0..).zip([&idle, &busy, &idle]).for_each(|(second, stored)| minute.add(Some(second), stored));
    hour.add(None, &minute.finish());
    assert_eq!(hour.finish().unreachable, 2);
}

#[test]
fn a_rollup_sets_aside_only_a_caller_that_the_others_contradict() {
    let target = tailbound_model::Target { quantile: Quantile::P99, latency: Duration::MAX };
    let disputed = |callers: &[(u64, u64)]| {
        let (mut second, mut minute) = (Stored::default(), Sum::default());
        for &(failed, good) in callers {
            let mut recorder = tailbound_sketch::Recorder::new(&[target]);
            recorder.record_many(Duration::ZERO, true, failed);
            recorder.record_many(Duration::ZERO, false, good);
            let series = tailbound_sketch::Series::of_spans(recorder.summary());
            second.merge(
                &Cell { series, worst_caller: recorder.tallies().into(), ..Cell::default() }.into(),
            );
        }
        (0..2).for_each(|at| minute.add(Some(at), &second));
        let mut hour = Sum::default();
        hour.add(None, &minute.finish());
        hour.finish().disputed.first().map_or(0, |tally| tally.missed)
    };
    assert_eq!(disputed(&[(0, 100), (50, 50), (1, 99)]), 100);
    assert_eq!(disputed(&[(50, 50)]), 0);
    assert_eq!(disputed(&[(50, 50), (40, 60), (0, 100)]), 0);
    assert_eq!(disputed(&[(500, 9500), (0, 10)]), 0, "ten requests are too few to contradict it");
}

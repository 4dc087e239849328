//! Merged latency by job and time, in bounded memory.
//!
//! Seconds are kept whole for as long as they fit, and then rolled up into minutes that remember
//! their worst second.

use std::{
    borrow::Cow,
    collections::{BTreeMap, btree_map},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tailbound_model::JobId;
use tailbound_sketch::{Series, SeriesSum, Summary, Which};

use super::slice::{Slice, Stored, Worst};

const MINUTE: u64 = 60;
const SECONDS_KEPT: u64 = 2 * 3600;
/// Even over the budget, since breaches and the fleet summary are worked out from seconds.
const SECONDS_ALWAYS_KEPT: u64 = 45;
const MINUTES_KEPT: u64 = 24 * 3600;
/// Seconds and minutes share this budget, and the oldest seconds make way as minutes accumulate.
/// So memory stops growing once the seconds have filled it: within a quarter of an hour, for 900
/// services. Minutes may take three quarters, which is over an hour of 4,500.
const MAX_BYTES: usize = 144 << 20;
/// The newest settled seconds are read often and may still grow, so they are not packed yet.
const SECONDS_LOOSE: u64 = 10;
/// More than one, so that a minute is added up before it is due.
const SECONDS_PREPARED_PER_TRIM: usize = 2;

fn minutes_share(max_bytes: usize) -> usize {
    max_bytes * 3 / 4
}

/// One job's requests over some whole seconds, merged over all its tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// The first fleet second.
    pub start: u64,
    /// The length: the step, unless the range ends sooner or the seconds have been rolled up.
    pub seconds: u64,
    /// The requests, or the spans.
    pub sketch: Summary,
    /// How many of them were timed at the port.
    pub at_port: u64,
    /// The share of the job's task-seconds that was measured, from 0 to 1.
    pub coverage: f64,
    /// How many task-seconds were measured.
    pub measured: f64,
    /// How many of its seconds were over a target.
    pub bad_seconds: u32,
    /// Its worst second, if it had any requests.
    pub worst: Option<Worst>,
}

impl Window {
    /// Takes into `ours` what another replica's answer to the same query holds more of. No replica
    /// counts a span twice, so the higher count is the truer. Both lists are in order.
    pub fn keep_fullest(ours: &mut Vec<Window>, theirs: Vec<Window>) {
        for window in theirs {
            let at = ours.partition_point(|own| own.start + own.seconds <= window.start);
            match ours.get_mut(at).filter(|own| own.start < window.start + window.seconds) {
                None => ours.insert(at, window),
                Some(own) if (own.start, own.seconds) != (window.start, window.seconds) => {}
                Some(own) if own.sketch.count() < window.sketch.count() => *own = window,
                Some(_) => {}
            }
        }
    }
}

/// A few recent seconds of every job, which can be merged without holding up the history.
#[derive(Debug)]
pub struct Excerpt(Vec<Arc<Slice>>);

impl Excerpt {
    /// The job's requests in all of them.
    pub fn series(&self, job: JobId) -> Series {
        let mut sum = SeriesSum::default();
        self.0.iter().filter_map(|slice| slice.get(job)).for_each(|it| sum.add(&it.cell.series));
        sum.series()
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Store {
    /// By first second. Those before `rolled_until` are minutes, and the rest seconds.
    /// Shared, so that a copy of the store is cheap.
    pub slices: BTreeMap<u64, Arc<Slice>>,
    /// A whole minute.
    pub rolled_until: u64,
    next_minute: Rollup,
    /// Seconds before this one lack an unknown share of their requests.
    pub blind_until: u64,
}

impl Store {
    pub fn entry(&mut self, second: u64, job: JobId) -> &mut Stored {
        let key = self.slice_of(second);
        Arc::make_mut(self.slices.entry(key).or_default()).entry(job)
    }

    /// Whether the second's minute has been dropped. A late host's part of it would look whole.
    pub fn has_dropped(&self, second: u64) -> bool {
        second < self.rolled_until && self.slices.range(..=second).next().is_none()
    }

    pub fn get(&self, second: u64, job: JobId) -> Option<Cow<'_, Stored>> {
        self.slices.get(&second)?.get(job)
    }

    /// Whether any settled second of `range` lacks a task of the job.
    pub fn lacks(&self, job: JobId, range: Range<u64>) -> bool {
        let first = self.slice_of(range.start);
        let slices = self.slices.range(first..range.end.max(first));
        let mut cells = slices.filter_map(|(_, slice)| slice.get(job));
        range.start < self.blind_until || cells.any(|stored| stored.cell.tasks < stored.expected)
    }

    /// The first second of the slice that holds `second`.
    fn slice_of(&self, second: u64) -> u64 {
        if second < self.rolled_until { second - second % MINUTE } else { second }
    }

    pub fn excerpt(&self, seconds: Range<u64>) -> Excerpt {
        Excerpt(self.slices.range(seconds).map(|(_, slice)| slice.clone()).collect())
    }

    fn bytes_in(&self, range: Range<u64>) -> usize {
        self.slices.range(range).map(|(_, slice)| slice.bytes()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.bytes_in(0..u64::MAX)
    }

    /// Packs, rolls up and drops the oldest data. Call it every second: it does little at a time, so that
    /// memory is flat and no call is slow.
    pub fn trim(&mut self, settled: u64) {
        self.trim_to(MAX_BYTES, settled);
    }

    fn trim_to(&mut self, max_bytes: usize, settled: u64) {
        let packed_until = settled.saturating_sub(SECONDS_LOOSE);
        for (_, slice) in self.slices.range_mut(..packed_until) {
            if !slice.is_packed() {
                *slice = Arc::new(slice.packed());
            }
        }
        self.prepare_roll_up(packed_until);
        let crowded = self.bytes() > max_bytes;
        if let Some((&oldest, _)) = self.slices.range(self.rolled_until..).next()
            && let age = settled.saturating_sub(oldest)
            && (age > SECONDS_KEPT + MINUTE || crowded && age > SECONDS_ALWAYS_KEPT + MINUTE)
        {
            self.roll_up(oldest - oldest % MINUTE);
        }
        while let Some((&oldest, _)) = self.slices.range(..self.rolled_until).next()
            && (settled.saturating_sub(oldest) > MINUTES_KEPT
                || self.bytes_in(0..self.rolled_until) > minutes_share(max_bytes))
        {
            self.slices.remove(&oldest);
        }
    }

    /// Adds up a little more of the oldest minute, so that no one call has to do it all.
    fn prepare_roll_up(&mut self, packed_until: u64) {
        let Some((&oldest, _)) = self.slices.range(self.rolled_until..).next() else { return };
        let end = packed_until.clamp(oldest, oldest - oldest % MINUTE + MINUTE);
        self.next_minute.add(self.slices.range(oldest..end), SECONDS_PREPARED_PER_TRIM);
    }

    fn roll_up(&mut self, minute: u64) {
        let mut rollup = std::mem::take(&mut self.next_minute);
        rollup.add(self.slices.range(minute..minute + MINUTE), usize::MAX);
        self.slices.retain(|second, _| !(minute..minute + MINUTE).contains(second));
        let cells = rollup.sums.into_iter().map(|(job, sum)| (job, sum.finish())).collect();
        self.slices.insert(minute, Arc::new(cells));
        self.rolled_until = minute + MINUTE;
    }

    /// The windows of `step` seconds from the start of `range`, leaving out those in which the job
    /// had no tasks. `unsettled` gives the tasks expected in seconds that have no figure yet.
    pub fn query(
        &self,
        (job, which): (JobId, Which),
        range: Range<u64>,
        step: u64,
        unsettled: impl Fn(u64) -> u64,
    ) -> Vec<Window> {
        let Range { start: from, end: to } = range;
        let first = self.slice_of(from);
        let mut sums: Vec<(Range<u64>, Sum)> = Vec::new();
        let nothing = Stored::default();
        for (&at, slice) in self.slices.range(first..to.max(first)) {
            let (found, expected) = (slice.get(job), unsettled(at));
            let Some(stored) = found.as_deref().or((expected > 0).then_some(&nothing)) else {
                continue;
            };
            let start = at.max(from) - (at.max(from) - from) % step;
            let mut span = start..start.saturating_add(step).min(to);
            let mut verdicts = (stored.bad_seconds, stored.worst);
            if at < self.rolled_until {
                // A minute cannot be split, so a window that touches it takes all of it.
                let whole = |second: u64| match second < self.rolled_until {
                    true => second.next_multiple_of(MINUTE),
                    false => second,
                };
                span = whole(span.start).min(at)..whole(span.end);
            } else {
                span.start = span.start.max(self.rolled_until);
                verdicts = stored.verdicts(at);
            }
            if sums.last().is_none_or(|(last, _)| at >= last.end) {
                sums.push((span, Sum::default()));
            }
            if let Some((_, sum)) = sums.last_mut() {
                sum.add(stored, verdicts, expected);
            }
        }
        let window = |(span, sum): (Range<u64>, Sum)| {
            let seen = span.end.saturating_sub(self.blind_until.max(span.start));
            let window = sum.window(span, which);
            Window { coverage: window.coverage * (seen as f64 / window.seconds as f64), ..window }
        };
        sums.into_iter().map(window).collect()
    }
}

/// The first seconds of a minute, added up.
#[derive(Clone, Debug, Default)]
struct Rollup {
    /// Holding them makes any later change a copy, which shows.
    seconds: Vec<Arc<Slice>>,
    sums: BTreeMap<JobId, Sum>,
}

impl Rollup {
    /// Adds up to `most` more of `seconds`, and starts again if one that it has added has changed.
    fn add(&mut self, seconds: btree_map::Range<u64, Arc<Slice>>, most: usize) {
        let mut present = seconds.clone();
        let is_next = |added| present.next().is_some_and(|(_, now)| Arc::ptr_eq(added, now));
        if !self.seconds.iter().all(is_next) {
            *self = Self::default();
        }
        for (&second, slice) in seconds.skip(self.seconds.len()).take(most) {
            for (job, stored) in slice.cells() {
                self.sums.entry(job).or_default().add(&stored, stored.verdicts(second), 0);
            }
            self.seconds.push(slice.clone());
        }
    }
}

/// Many cells being merged into one.
#[derive(Clone, Debug, Default)]
struct Sum {
    series: SeriesSum,
    rest: Stored,
}

impl Sum {
    fn add(&mut self, stored: &Stored, verdicts: (u32, Option<Worst>), expected: u64) {
        let rest = &mut self.rest;
        self.series.add(&stored.cell.series);
        rest.cell.add_tasks(&stored.cell);
        let expected = expected.max(stored.expected).max(stored.cell.tasks);
        rest.expected = rest.expected.saturating_add(expected);
        rest.add_verdicts(verdicts);
    }

    fn finish(mut self) -> Stored {
        self.rest.cell.series = self.series.series();
        self.rest
    }

    fn window(self, span: Range<u64>, which: Which) -> Window {
        let Stored { cell, expected, bad_seconds, worst } = self.finish();
        let (sketch, at_port, measured) = match which {
            Which::Requests => (cell.series.requests(), cell.series.at_port(), cell.measured),
            Which::Spans => (cell.series.spans(), 0, cell.spans_measured),
        };
        let measured = measured as f64 / 1000.0;
        Window {
            start: span.start,
            seconds: span.end - span.start,
            sketch: sketch.clone(),
            at_port,
            coverage: (measured / expected.max(1) as f64).min(1.0),
            measured,
            bad_seconds,
            worst,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_sketch::Recorder;

    use super::*;
    use crate::Cell;

    /// As in a real cluster, so that every minute's worst second takes the same room.
    const START: u64 = 1_800_000_000;

    fn one_request() -> Cell {
        let mut recorder = Recorder::default();
        recorder.record(Duration::from_millis(3), false);
        Cell {
            series: Series::of_spans(recorder.summary()),
            tasks: 1,
            measured: 1000,
            spans_measured: 1000,
        }
    }

    #[test]
    fn seconds_make_way_for_minutes_within_one_budget() {
        const BUDGET: usize = 30_000;
        let (mut store, stored) =
            (Store::default(), Stored { cell: one_request(), ..Stored::default() });
        let second_bytes = Slice::from_iter([(JobId(1), stored)]).bytes();
        for second in START..START + 12 * 3600 {
            store.entry(second, JobId(1)).cell.merge(&one_request());
            store.trim_to(BUDGET, second);
            let least = if second < START + 1200 { 0 } else { BUDGET - 60 * second_bytes };
            assert!((least..=BUDGET).contains(&store.bytes()), "{second}: {}", store.bytes());
        }
        let minutes = store.bytes_in(0..store.rolled_until);
        assert!(
            (minutes_share(BUDGET) - 2 * second_bytes..=minutes_share(BUDGET)).contains(&minutes)
        );
        let windows = store.query((JobId(1), Which::Requests), 0..u64::MAX, 1, |_| 0);
        assert!(windows.windows(2).all(|pair| pair[0].start + pair[0].seconds == pair[1].start));
        assert!(windows.iter().all(|window| window.sketch.count() == window.seconds));
    }

    #[test]
    fn only_the_newest_seconds_stay_loose_even_after_late_requests() {
        let mut store = Store::default();
        for second in START..START + 600 {
            store.entry(second, JobId(1)).cell.merge(&one_request());
            store.entry(START + (second - START) / 2, JobId(2)).cell.merge(&one_request());
            store.trim_to(20_000, second);
            let loose = store.slices.values().filter(|slice| !slice.is_packed());
            assert!(loose.count() as u64 <= SECONDS_LOOSE + 1);
        }
        assert!(store.rolled_until > START);
        let all = store.excerpt(0..u64::MAX);
        assert_eq!([1, 2].map(|job| all.series(JobId(job)).requests().count()), [600, 600]);
    }

    #[test]
    fn a_minute_is_added_up_ahead_and_still_takes_in_late_requests() {
        let mut store = Store::default();
        for second in START..START + 120 {
            store.entry(second, JobId(1)).cell.merge(&one_request());
            store.trim(second);
        }
        assert_eq!(store.next_minute.seconds.len() as u64, MINUTE);
        store.entry(START + 7, JobId(1)).cell.merge(&one_request());
        store.trim_to(store.bytes() - 1, START + 120);
        let first = &store.query((JobId(1), Which::Requests), START..START + 1, 1, |_| 0)[0];
        assert_eq!((first.seconds, first.sketch.count()), (MINUTE, MINUTE + 1));
    }
}

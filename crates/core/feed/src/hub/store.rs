//! Merged latency by job and time, in bounded memory.
//!
//! Seconds are kept whole for as long as they fit, and then rolled up into minutes that remember
//! their worst second.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, btree_map},
    mem,
    ops::Range,
    sync::Arc,
};

use tailbound_model::JobId;
use tailbound_sketch::{Series, Which};

use super::{
    checkpoint::{Checkpoint, Header, Retraced},
    slice::{Slice, Tier},
    stored::{Stored, Sum},
};
use crate::{Cell, callee_of};

const MINUTE: u64 = 60;
const SECONDS_KEPT: u64 = 2 * 3600;
/// Even over the budget, since the fleet summary is worked out from seconds.
const SECONDS_ALWAYS_KEPT: u64 = 45;
const MINUTES_KEPT: u64 = 24 * 3600;
/// Seconds and minutes share this budget, and the oldest seconds make way as minutes accumulate.
/// So memory stops growing once the seconds have filled it: within a quarter of an hour, for 900
/// services. Minutes may take three quarters, which is over an hour of 4,500.
pub(super) const MAX_BYTES: usize = 144 << 20;
/// The newest settled seconds are read often and may still grow, so they are not packed yet.
const SECONDS_LOOSE: u64 = 10;
/// More than one, so that a minute is added up before it is due.
const SECONDS_PREPARED_PER_TRIM: usize = 2;

/// A trim packs slices of about this many cells, newest first. A backlog arrives in that order, so the
/// others would soon change again.
const CELLS_PACKED_PER_TRIM: usize = 40_000;
/// A minute that has changed since it was added up is not added up again at once, if it is larger than this.
const BYTES_ADDED_AT_ONCE: usize = 16 << 20;
/// Over the budget, a minute's seconds stay this long while they are added up, or await a backlog.
const SECONDS_AWAITED: u64 = 300;

/// Late cells that wait for a checkpoint: about 100 MiB. Past it, late deltas wait with their senders.
const MAX_LATE: usize = 200_000;
/// Slices that left memory before they could be written.
const MAX_RETIRED: usize = 600;

fn minutes_share(max_bytes: usize) -> usize {
    max_bytes * 3 / 4
}

/// A few recent seconds of every job, which can be merged without holding up the history.
#[derive(Debug, Default)]
pub struct Excerpt {
    slices: Vec<(u64, Arc<Slice>)>,
    end: u64,
    settled: u64,
}

/// One job's part of an [`Excerpt`].
#[derive(Debug)]
pub struct Recent {
    /// Its requests and spans.
    pub series: Series,
    /// The seconds for which any of its hosts has reported.
    pub seconds: u64,
    /// The share of its task-seconds whose requests were measured.
    pub coverage: f64,
}

impl Excerpt {
    /// Merges the job's seconds.
    pub fn of(&self, job: JobId) -> Recent {
        let (mut sum, mut seconds) = (Sum::default(), 0);
        let (mut expected, mut tasks, mut reached) = (0u64, 0, self.end);
        for (second, stored) in self.slices.iter().filter_map(|(at, it)| Some((*at, it.get(job)?)))
        {
            seconds +=
                u64::from(stored.cell.tasks > 0 || !stored.cell.series.requests().is_empty());
            // Until a second is settled, its silent hosts are not noted in it.
            let skipped = second.saturating_sub(reached.max(self.settled + 1));
            expected = expected.saturating_add(skipped.saturating_mul(tasks));
            tasks = stored.expected().max(if second > self.settled { tasks } else { 0 });
            (expected, reached) = (expected.saturating_add(tasks), second + 1);
            sum.add(None, &stored);
        }
        let skipped = self.end.saturating_sub(reached.max(self.settled + 1));
        let expected = expected.saturating_add(skipped.saturating_mul(tasks)).max(1);
        let all = sum.finish();
        let coverage = (all.measured(Which::Requests) / expected as f64).min(1.0);
        Recent { series: all.cell.series, seconds, coverage }
    }
}

/// What the disk lacks.
#[derive(Clone, Debug, Default)]
struct Unwritten {
    /// Whether it is being given everything, as after a copy.
    whole: bool,
    /// The slices in memory that have changed, and those in the checkpoint that is being written.
    changed: BTreeSet<u64>,
    writing: BTreeSet<u64>,
    /// Changed slices that have left memory since.
    retired: BTreeMap<(Tier, u64), Arc<Slice>>,
    /// What has come for seconds, and for minutes, that are on disk alone.
    late: BTreeMap<(Tier, u64, JobId), Stored>,
    /// What has come for minutes that are retraced. It is in memory too.
    again: BTreeMap<(u64, JobId), Stored>,
}

impl Unwritten {
    fn retire(&mut self, tier: Tier, start: u64, slice: Arc<Slice>) {
        if self.changed.remove(&start) | self.writing.remove(&start) {
            self.retired.insert((tier, start), slice);
        }
        while self.retired.len() > MAX_RETIRED {
            self.retired.pop_first();
        }
    }

    fn add_late(&mut self, tier: Tier, second: u64, job: JobId, more: &Stored) {
        self.late.entry((tier, tier.start(second), job)).or_default().merge(more);
    }

    fn add_again(&mut self, minute: u64, job: JobId, more: &Stored) {
        if let Some(slice) = self.retired.get_mut(&(Tier::Minute, minute)) {
            Arc::make_mut(slice).add(job, more);
        }
        if self.again.len() < MAX_LATE {
            let again = self.again.entry((minute, job)).or_default();
            again.merge(more);
            // Only a rollup of the seconds can tell whether the job was answering after all.
            again.unreachable = 0;
        }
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
    /// Whether hosts owe more of that minute than could wait for the disk.
    awaits_backlog: bool,
    /// Seconds before this one lack an unknown share of their requests.
    pub blind_until: u64,
    /// The ends of the slices on disk that are dated after the present, since time has stepped back.
    pub ahead: BTreeSet<u64>,
    pub retraced: Retraced,
    /// In a copy of a peer's store, the seconds of ours that have been joined to it already.
    joined: BTreeMap<u64, Arc<Slice>>,
    /// `None` without a disk.
    unwritten: Option<Unwritten>,
}

impl Store {
    /// An empty store, which takes any second that a host may still hold.
    pub fn new(now_second: u64) -> Self {
        let rolled_until = Tier::Minute.start(now_second.saturating_sub(MINUTES_KEPT));
        Self { rolled_until, ..Self::default() }
    }

    pub fn restored(
        slices: BTreeMap<u64, Arc<Slice>>,
        rolled_until: u64,
        blind_until: u64,
    ) -> Self {
        Self { slices, rolled_until, blind_until, ..Self::default() }
    }

    /// Adds to a job's second, in memory or on the disk.
    pub fn add(&mut self, second: u64, job: JobId, more: Stored) {
        let is_live = self.add_in_memory(second, job, &more);
        let Some(unwritten) = &mut self.unwritten else { return };
        if !is_live {
            unwritten.add_late(Tier::Minute, second, job, &more);
        } else if (self.retraced.adds_from..self.retraced.until).contains(&second) {
            unwritten.add_again(Tier::Minute.start(second), job, &more);
        }
        if second < self.rolled_until && second + Tier::Second.kept() >= self.rolled_until {
            unwritten.add_late(Tier::Second, second, job, &more);
        }
    }

    /// A second in which the callers of a job were answered is not one in which it was unreachable.
    pub fn note_answers(&mut self, (second, number): (u64, JobId), cell: &Cell) {
        let requests = cell.series.requests();
        if let Some(job) = callee_of(number).filter(|_| requests.count() > requests.errors())
            && second >= self.rolled_until
            && self.get(second, job).is_some_and(|it| it.unreachable > 0 && !it.was_answered)
        {
            self.add(second, job, Stored::answered());
        }
    }

    /// Whether so much waits for the disk that no more can be taken for `second`.
    pub fn is_clogged_at(&self, second: u64) -> bool {
        second < self.rolled_until
            && self.unwritten.as_ref().is_some_and(|it| it.late.len() >= MAX_LATE)
    }

    /// As [`Store::add`], for what the seconds that are on disk alone may hold already.
    pub fn add_in_memory(&mut self, second: u64, job: JobId, more: &Stored) -> bool {
        if second < self.live_from() {
            return false;
        }
        let key = self.slice_of(second);
        Arc::make_mut(self.slices.entry(key).or_default()).add(job, more);
        if let Some(unwritten) = &mut self.unwritten {
            unwritten.changed.insert(key);
        }
        true
    }

    /// The first second that is in memory, or would be if anything had happened in it.
    pub fn live_from(&self) -> u64 {
        self.slices.keys().next().map_or(self.rolled_until, |first| self.rolled_until.min(*first))
    }

    pub fn get(&self, second: u64, job: JobId) -> Option<Cow<'_, Stored>> {
        self.slices.get(&second)?.get(job)
    }

    fn tiered(&self, start: u64, slice: &Arc<Slice>) -> (Tier, u64, Arc<Slice>) {
        (if start < self.rolled_until { Tier::Minute } else { Tier::Second }, start, slice.clone())
    }

    /// The slices that touch `range`.
    pub fn touching(&self, range: Range<u64>) -> Vec<(Tier, u64, Arc<Slice>)> {
        let first = self.slice_of(range.start);
        let slices = self.slices.range(first..range.end.max(first));
        slices.map(|(start, slice)| self.tiered(*start, slice)).collect()
    }

    /// From now on, notes what changes. The disk has all that it holds if it was `read_back`.
    pub fn attach_disk(&mut self, read_back: bool) {
        let changed = self.slices.keys().copied().filter(|_| !read_back).collect();
        self.unwritten = Some(Unwritten { whole: !read_back, changed, ..Unwritten::default() });
    }

    /// The changes to write. Until [`Store::handle_written`] they are given again with the next.
    pub fn checkpoint(&mut self, header: Header) -> Checkpoint {
        let mut checkpoint = Checkpoint {
            header,
            whole: false,
            is_repeat: false,
            again: BTreeMap::new(),
            slices: Vec::new(),
            late: BTreeMap::new(),
        };
        let Some(mut unwritten) = self.unwritten.take() else { return checkpoint };
        unwritten.writing.append(&mut unwritten.changed);
        unwritten.writing.retain(|start| self.slices.contains_key(start));
        let retired = mem::take(&mut unwritten.retired).into_iter();
        checkpoint.slices.extend(retired.map(|((tier, start), slice)| (tier, start, slice)));
        checkpoint
            .slices
            .extend(unwritten.writing.iter().map(|start| self.tiered(*start, &self.slices[start])));
        for ((tier, start, job), more) in mem::take(&mut unwritten.late) {
            checkpoint.late.entry((tier, start)).or_default().insert(job, more);
        }
        for ((minute, job), more) in mem::take(&mut unwritten.again) {
            checkpoint.again.entry(minute).or_default().insert(job, more);
        }
        checkpoint.whole = unwritten.whole;
        self.unwritten = Some(unwritten);
        checkpoint
    }

    /// The last checkpoint is on the disk.
    pub fn handle_written(&mut self) {
        if let Some(unwritten) = &mut self.unwritten {
            unwritten.writing.clear();
            unwritten.whole = false;
        }
    }

    pub fn has_unwritten(&self) -> bool {
        let any = |it: &Unwritten| {
            it.whole || it.changed.len() + it.writing.len() + it.retired.len() + it.late.len() > 0
        };
        self.unwritten.as_ref().is_some_and(any)
    }

    /// Whether the disk may lack something of these seconds.
    pub fn has_unwritten_in(&self, seconds: Range<u64>) -> bool {
        let first = self.slice_of(seconds.start);
        let starts = first..seconds.end.max(first);
        self.unwritten.as_ref().is_some_and(|it| {
            [&it.changed, &it.writing].iter().any(|set| set.range(starts.clone()).next().is_some())
                || seconds.start < self.live_from() && it.retired.len() + it.late.len() > 0
        })
    }

    fn is_unwritten(&self, start: u64) -> bool {
        let lacks = |it: &Unwritten| it.changed.contains(&start) || it.writing.contains(&start);
        self.unwritten.as_ref().is_some_and(lacks)
    }

    /// The first second of the slice that holds `second`.
    fn slice_of(&self, second: u64) -> u64 {
        if second < self.rolled_until { second - second % MINUTE } else { second }
    }

    pub fn excerpt(&self, seconds: Range<u64>, settled: u64) -> Excerpt {
        let (end, slices) = (seconds.end, self.slices.range(seconds));
        Excerpt { slices: slices.map(|(at, slice)| (*at, slice.clone())).collect(), end, settled }
    }

    fn bytes_in(&self, range: Range<u64>) -> usize {
        self.slices.range(range).map(|(_, slice)| slice.bytes()).sum()
    }

    pub fn bytes(&self) -> usize {
        self.bytes_in(0..u64::MAX)
    }

    /// Packs, rolls up and drops the oldest data. Call it every second: it does little at a time, so that
    /// memory is flat and no call is slow. While there is room, data ages only up to `surely_past`.
    pub fn trim(&mut self, max_bytes: usize, settled: u64, surely_past: u64) {
        self.ahead = self.ahead.split_off(&settled);
        let packed_until = settled.saturating_sub(SECONDS_LOOSE);
        let mut packed = 0;
        for (_, slice) in self.slices.range_mut(..packed_until).rev() {
            if !slice.is_packed() && packed < CELLS_PACKED_PER_TRIM {
                packed += slice.loose_cells();
                *slice = Arc::new(slice.packed());
            }
        }
        if !self.awaits_backlog {
            self.prepare_roll_up(packed_until);
        }
        let crowded = self.bytes() > max_bytes;
        if let Some((&oldest, _)) = self.slices.range(self.rolled_until..).next()
            && (surely_past.saturating_sub(oldest) > SECONDS_KEPT + MINUTE
                || crowded && self.may_make_way(oldest, settled))
        {
            self.roll_up(oldest - oldest % MINUTE);
        }
        while let Some((&oldest, _)) = self.slices.range(..self.rolled_until).next()
            && (surely_past.saturating_sub(oldest) > MINUTES_KEPT && !self.is_unwritten(oldest)
                || self.bytes_in(0..self.rolled_until) > minutes_share(max_bytes))
        {
            self.shelve(oldest..oldest + 1);
        }
    }

    /// Takes how many cells hosts owe for the seconds that will be rolled up next.
    pub fn note_owed(&mut self, owed: impl FnOnce(Range<u64>) -> u64) {
        let oldest = self.slices.range(self.rolled_until..).next();
        let minute = oldest.map(|(second, _)| Tier::Minute.seconds(Tier::Minute.start(*second)));
        self.awaits_backlog = minute.is_some_and(|minute| owed(minute) > MAX_LATE as u64);
    }

    /// Whether the minute of the `oldest` second may be rolled up before its time.
    fn may_make_way(&self, oldest: u64, settled: u64) -> bool {
        let seconds = self.slices.range(oldest..Tier::Minute.start(oldest) + MINUTE);
        let left: usize = seconds.skip(self.next_minute.seconds.len()).map(|it| it.1.bytes()).sum();
        let waits = self.awaits_backlog || left > BYTES_ADDED_AT_ONCE;
        settled.saturating_sub(oldest)
            > if waits { SECONDS_AWAITED } else { SECONDS_ALWAYS_KEPT + MINUTE }
    }

    /// Leaves the minutes that begin in `range` to the disk.
    fn shelve(&mut self, range: Range<u64>) {
        for (start, slice) in self.slices.extract_if(range, |_, _| true) {
            if let Some(unwritten) = &mut self.unwritten {
                unwritten.retire(Tier::Minute, start, slice);
            }
        }
    }

    fn roll_up_before(&mut self, end: u64) {
        while let Some((&oldest, _)) = self.slices.range(self.rolled_until..).next()
            && oldest < end
        {
            self.roll_up(Tier::Minute.start(oldest));
        }
    }

    /// Whether time has stepped so far back that what is in memory keeps the present out.
    pub fn is_ahead_of(&self, second: u64) -> bool {
        self.live_from() > second + 2 * MINUTE || self.rolled_until > second + Tier::Hour.length()
    }

    /// Makes room for the seconds from `minute` on. Nothing tells whether the clock is wrong now or
    /// was before, so all that is dated later is left on the disk, for [`Store::leap`].
    pub fn rewind(&mut self, minute: u64) {
        self.roll_up_before(u64::MAX);
        self.ahead.insert(self.live_from());
        self.ahead.extend(self.slices.range(minute..).map(|(start, _)| start + MINUTE));
        self.shelve(minute..u64::MAX);
        self.retraced.until = self.retraced.until.max(self.rolled_until);
        self.retraced.adds_from = self.retraced.adds_from.min(minute);
        (self.rolled_until, self.blind_until) = (minute, self.blind_until.min(minute));
    }

    /// Time has leapt over `seconds`. What [`Store::rewind`] left in them is the past again.
    pub fn leap(&mut self, seconds: Range<u64>) {
        let passed = self.ahead.range(seconds.start..=seconds.end + 2 * MINUTE);
        let Some(&end) = passed.last() else { return };
        self.ahead = self.ahead.split_off(&(end + 1));
        self.roll_up_before(u64::MAX);
        self.shelve(0..u64::MAX);
        self.rolled_until = self.rolled_until.max(end);
    }

    /// The second after the last, up to `second`, of which it holds anything.
    pub fn reached_by(&self, second: u64) -> u64 {
        let last = self.slices.range(..=second).next_back();
        last.map_or(0, |(start, _)| start + 1).max(self.rolled_until.min(second))
    }

    /// Does the slow part of [`Store::succeed`] beforehand, for the seconds that neither store has rolled up.
    pub fn join_seconds(&mut self, before: &Self, overlap: bool) {
        for (&start, slice) in before.slices.range(self.rolled_until.max(before.rolled_until)..) {
            self.join(start, slice, overlap);
            self.joined.insert(start, slice.clone());
        }
    }

    fn join(&mut self, start: u64, ours: &Slice, overlap: bool) {
        let theirs = self.slices.entry(start).or_default();
        if let Some(fuller) = theirs.with_fuller_cells_of(ours, overlap) {
            *theirs = Arc::new(fuller.packed());
        }
    }

    /// Has this copy of a peer's store take the place of `ours`, and keep each cell of `before`, an
    /// earlier cut of ours, that is fuller than the peer's. If the two `overlap`, neither cell may be whole.
    pub fn succeed(&mut self, ours: &mut Self, mut before: Self, overlap: bool) {
        self.ahead.append(&mut ours.ahead);
        let unshelved = if self.live_from() < ours.live_from() { ours.live_from() } else { 0 };
        let counted_until = ours.reached_by(u64::MAX);
        self.retraced = Retraced {
            until: self.retraced.until.max(ours.retraced.until).max(unshelved),
            adds_from: self.retraced.adds_from.max(ours.retraced.adds_from).max(counted_until),
        };
        if let Some(old) = ours.unwritten.take() {
            self.attach_disk(false);
            let live_from = self.live_from();
            let is_shelved =
                |(tier, start, _): &(Tier, u64, JobId)| *tier == Tier::Minute && *start < live_from;
            if let Some(new) = &mut self.unwritten {
                (new.retired, new.again) = (old.retired, old.again);
                new.late.extend(old.late.into_iter().filter(|(key, _)| is_shelved(key)));
            }
        }
        let last_minute = before.slices.range(..before.rolled_until).next_back();
        if let Some(end) = last_minute.map(|(start, _)| start + MINUTE) {
            self.roll_up_before(end);
            self.rolled_until = self.rolled_until.max(end);
        }
        let first_second = before.rolled_until;
        before.roll_up_before(self.rolled_until);
        let (live_from, joined) = (self.live_from(), mem::take(&mut self.joined));
        for (start, slice) in before.slices {
            if start >= live_from {
                if !joined.get(&start).is_some_and(|it| Arc::ptr_eq(it, &slice)) {
                    self.join(start, &slice, overlap);
                }
                self.unwritten.iter_mut().for_each(|it| _ = it.changed.insert(start));
            } else if let Some(unwritten) = &mut self.unwritten
                && start >= first_second
            {
                unwritten.retired.insert((Tier::Minute, start), slice);
            }
        }
    }

    /// Adds up a little more of the oldest minute, so that no one call has to do it all.
    fn prepare_roll_up(&mut self, packed_until: u64) {
        let Some((&oldest, _)) = self.slices.range(self.rolled_until..).next() else { return };
        let end = packed_until.clamp(oldest, oldest - oldest % MINUTE + MINUTE);
        self.next_minute.add(self.slices.range(oldest..end), SECONDS_PREPARED_PER_TRIM);
    }

    fn roll_up(&mut self, minute: u64) {
        let mut rollup = mem::take(&mut self.next_minute);
        rollup.add(self.slices.range(minute..minute + MINUTE), usize::MAX);
        let seconds = self.slices.extract_if(minute..minute + MINUTE, |_, _| true);
        match &mut self.unwritten {
            None => seconds.for_each(drop),
            Some(unwritten) => {
                seconds.for_each(|(start, slice)| unwritten.retire(Tier::Second, start, slice));
                unwritten.changed.insert(minute);
            }
        }
        let cells = rollup.sums.into_iter().map(|(job, sum)| (job, sum.finish())).collect();
        self.slices.insert(minute, Arc::new(cells));
        self.rolled_until = minute + MINUTE;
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
                self.sums.entry(job).or_default().add(Some(second), &stored);
            }
            self.seconds.push(slice.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailbound_sketch::Recorder;

    use super::*;

    /// As in a real cluster, so that every minute's worst second takes the same room.
    const START: u64 = 1_800_000_000;

    /// The start, length and count of each of the first job's slices.
    fn counts(store: &Store) -> Vec<(u64, u64, u64)> {
        let count = |slice: &Slice| slice.get(JobId(1)).unwrap().cell.series.requests().count();
        let slices = store.touching(0..u64::MAX);
        slices.iter().map(|(tier, start, slice)| (*start, tier.length(), count(slice))).collect()
    }

    fn one_request() -> Stored {
        let mut recorder = Recorder::default();
        recorder.record(Duration::from_millis(3), false);
        Cell {
            series: Series::of_spans(recorder.summary()),
            tasks: 1,
            measured: 1000,
            spans_measured: 1000,
            ..Cell::default()
        }
        .into()
    }

    #[test]
    fn seconds_make_way_for_minutes_within_one_budget() {
        const BUDGET: usize = 30_000;
        let (mut store, stored) = (Store::default(), one_request());
        let second_bytes = Slice::from_iter([(JobId(1), stored)]).bytes();
        for second in START..START + 12 * 3600 {
            store.add(second, JobId(1), one_request());
            store.trim(BUDGET, second, second);
            let least = if second < START + 1200 { 0 } else { BUDGET - 60 * second_bytes };
            assert!((least..=BUDGET).contains(&store.bytes()), "{second}: {}", store.bytes());
        }
        let minutes = store.bytes_in(0..store.rolled_until);
        assert!(
            (minutes_share(BUDGET) - 2 * second_bytes..=minutes_share(BUDGET)).contains(&minutes)
        );
        let counts = counts(&store);
        assert!(counts.windows(2).all(|pair| pair[0].0 + pair[0].1 == pair[1].0));
        assert!(counts.iter().all(|(_, seconds, count)| count == seconds));
    }

    #[test]
    fn only_the_newest_seconds_stay_loose_even_after_late_requests() {
        let mut store = Store::default();
        for second in START..START + 600 {
            store.add(second, JobId(1), one_request());
            store.add(START + (second - START) / 2, JobId(2), one_request());
            store.trim(20_000, second, second);
            let loose = store.slices.values().filter(|slice| !slice.is_packed());
            assert!(loose.count() as u64 <= SECONDS_LOOSE + 1);
        }
        assert!(store.rolled_until > START);
        let all = store.excerpt(0..u64::MAX, 0);
        assert_eq!([1, 2].map(|job| all.of(JobId(job)).series.requests().count()), [600, 600]);
    }

    #[test]
    fn seconds_that_await_a_large_backlog_stay_over_the_budget_for_five_minutes() {
        let rolled_up_after = |owed: u64| {
            let mut store = Store::default();
            (0..).find(|age| {
                store.add(START + age, JobId(1), one_request());
                store.note_owed(|_| owed);
                store.trim(1000, START + age, START + age);
                store.rolled_until > START
            })
        };
        assert_eq!([1000, 1_000_000].map(rolled_up_after), [Some(106), Some(301)]);
    }

    #[test]
    fn a_minute_is_added_up_ahead_and_still_takes_in_late_requests() {
        let mut store = Store::default();
        for second in START..START + 120 {
            store.add(second, JobId(1), one_request());
            store.trim(MAX_BYTES, second, second);
        }
        assert_eq!(store.next_minute.seconds.len() as u64, MINUTE);
        store.add(START + 7, JobId(1), one_request());
        store.trim(store.bytes() - 1, START + 120, START + 120);
        assert_eq!(counts(&store)[0], (START, MINUTE, MINUTE + 1));
    }
}

//! Answers queries from a cut of the history in memory and the older slices on disk.
//!
//! The coarser slice is always the authority. Its finer ones are used only where a query needs them,
//! and only for the jobs whose cells add up to it, since they may have missed what came very late.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobKey};
use tailbound_sketch::{Summary, Tally, Which};

use super::{
    expected::{Expected, Gap, overlap},
    names::{Named, Names},
    slice::{Slice, Tier},
    stored::{Spell, Stored, Sum, Verdicts},
};
use crate::{ALL_BATCH, Attempts, WindowQuery, called};

mod export;

pub use export::Exported;

/// A job's silent seconds are listed, as unmeasured windows, for this long.
const SILENCE_LISTED_SECONDS: u64 = 3600;

/// The slices on a replica's disk.
pub trait Shelf {
    /// The first second of each slice of `tier` that begins in `range`, in order.
    fn starts(&self, tier: Tier, range: Range<u64>) -> Vec<u64>;
    /// The slice's cell of one job, or all its cells.
    fn cells(&self, tier: Tier, start: u64, job: Option<JobId>) -> Vec<(JobId, Stored)>;
}

/// No disk.
impl Shelf for () {
    fn starts(&self, _: Tier, _: Range<u64>) -> Vec<u64> {
        Vec::new()
    }

    fn cells(&self, _: Tier, _: u64, _: Option<JobId>) -> Vec<(JobId, Stored)> {
        Vec::new()
    }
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
    /// How many count as good or not at all, and may have missed unseen.
    pub unread: u64,
    /// The share of the job's task-seconds that was measured, from 0 to 1.
    pub coverage: f64,
    /// How many task-seconds were measured.
    pub measured: f64,
    /// How its requests fared, second by second.
    pub verdicts: Verdicts,
    /// Whether a host's part of it is overdue, so that a peer may have more.
    pub short: bool,
    /// The seconds that had no request, and no replica ready on a host that this server heard.
    pub unreachable_seconds: u64,
    /// Of a called job: the counts of each second's worst caller, where the other callers contradicted it.
    pub disputed: Box<[Tally]>,
}

impl Window {
    /// The window that holds `all`. So many task-seconds are `expected` in it, and that is known for the `seen`
    /// share of its seconds.
    pub fn of(
        Range { start, end }: Range<u64>,
        (all, which): (Stored, Which),
        (expected, seen): (u64, f64),
        short: bool,
    ) -> Self {
        let (measured, Stored { cell, verdicts, unreachable, disputed, .. }) =
            (all.measured(which), all);
        let (sketch, at_port, unread) = match which {
            Which::Requests => {
                (cell.series.requests(), cell.series.at_port(), cell.series.unread())
            }
            Which::Spans => (cell.series.spans(), 0, 0),
        };
        Window {
            start,
            seconds: end - start,
            sketch: sketch.clone(),
            at_port,
            unread,
            coverage: (measured / expected.max(1) as f64).min(1.0) * seen,
            measured,
            verdicts,
            unreachable_seconds: unreachable,
            disputed,
            short,
        }
    }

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

/// Every promise, and all batch work, over one period.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// The seconds that it covers: those asked for, as far as they are kept and settled, and widened to
    /// whole rollups.
    pub seconds: Range<u64>,
    /// Each promise that ran in them, and then the same under [`called`] for those that routers called.
    pub services: Vec<(JobId, Named, Window)>,
    /// The batch attempts that ended in them.
    pub attempts: Attempts,
}

impl Account {
    /// Takes what another replica's account of the seconds `from` on holds more of, unless its rollups
    /// have widened it beyond this one.
    pub fn keep_fullest(&mut self, theirs: Self, from: u64) {
        if theirs.seconds.start < self.seconds.start.min(from)
            || theirs.seconds.end > self.seconds.end
        {
            return;
        }
        self.seconds.start = self.seconds.start.min(theirs.seconds.start);
        self.attempts = std::cmp::max_by_key(theirs.attempts, self.attempts, Attempts::count);
        for service in theirs.services {
            match self.services.binary_search_by_key(&service.0, |own| own.0) {
                Err(at) => self.services.insert(at, service),
                Ok(at) if self.services[at].2.sketch.count() < service.2.sketch.count() => {
                    let own = &mut self.services[at].2;
                    let unreachable_seconds =
                        own.unreachable_seconds.max(service.2.unreachable_seconds);
                    *own = Window { unreachable_seconds, ..service.2 };
                }
                Ok(_) => {}
            }
        }
    }
}

/// The history at one moment, which can be read without holding it up.
#[derive(Debug)]
pub struct Reading {
    /// Those that touch the range that it was made for.
    pub(super) slices: Vec<(Tier, u64, Arc<Slice>)>,
    /// Older slices are on disk alone.
    pub(super) live_from: u64,
    /// Earlier minutes may be fuller on disk than in memory.
    pub(super) retraced_until: u64,
    pub(super) blind_until: u64,
    pub(super) settled: u64,
    pub(super) now_second: u64,
    pub(super) gaps: Arc<Vec<Gap>>,
    pub(super) names: Arc<Names>,
    /// The tasks of the job that it was made for, in the seconds after `settled`.
    pub(super) unsettled: Vec<(Range<u64>, u64)>,
}

/// One walk over the slices of a range.
struct Walk<'a, S> {
    shelf: &'a S,
    range: Range<u64>,
    step: u64,
    job: Option<JobId>,
}

type Visit<'a> = dyn FnMut(JobId, Tier, u64, &Stored) + 'a;

impl<S: Shelf> Walk<'_, S> {
    /// The window that holds `second`, if every slice could be cut to fit.
    fn window_of(&self, second: u64) -> Range<u64> {
        let second = second.max(self.range.start);
        let start = second - (second - self.range.start) % self.step;
        start..start.saturating_add(self.step).min(self.range.end)
    }

    /// Gives `visit` the cells of a slice, or finer ones if it does not fit in one window.
    fn slice(&self, tier: Tier, start: u64, cells: Vec<(JobId, Stored)>, visit: &mut Visit) {
        let seconds = tier.seconds(start);
        if cells.is_empty() || overlap(&seconds, &self.range) == 0 {
            return;
        }
        let fits = overlap(&self.window_of(start), &seconds) == tier.length();
        let Some(finer) = tier.finer().filter(|_| !fits) else {
            return cells.iter().for_each(|(job, stored)| visit(*job, tier, start, stored));
        };
        let read = |start| (start, self.shelf.cells(finer, start, self.job));
        let parts: Vec<_> = self.shelf.starts(finer, seconds).into_iter().map(read).collect();
        let mut weights = BTreeMap::<JobId, (u64, u64)>::new();
        for (job, stored) in parts.iter().flat_map(|(_, cells)| cells) {
            let (weight, expected) = weights.entry(*job).or_default();
            *weight = weight.saturating_add(stored.weight());
            *expected = expected.saturating_add(stored.expected());
        }
        weights.retain(|job, sums| {
            let whole = cells.binary_search_by_key(job, |(job, _)| *job).map(|at| &cells[at].1);
            whole.is_ok_and(|whole| (whole.weight(), whole.expected()) == *sums)
        });
        let unsplit = cells.iter().filter(|(job, _)| !weights.contains_key(job));
        unsplit.for_each(|(job, stored)| visit(*job, tier, start, stored));
        for (start, mut cells) in parts {
            cells.retain(|(job, _)| weights.contains_key(job));
            self.slice(finer, start, cells, visit);
        }
    }

    /// Visits each job's cells, oldest first.
    fn all(&self, reading: &Reading, visit: &mut Visit) {
        self.coarsest(reading)
            .for_each(|(tier, start, cells)| self.slice(tier, start, cells, visit));
    }

    /// The start of the first cell that [`Walk::all`] would visit. It reads no further.
    fn first(&self, reading: &Reading) -> Option<u64> {
        self.coarsest(reading).find_map(|(tier, start, cells)| {
            let mut first = None;
            self.slice(tier, start, cells, &mut |_, _, start, _| first = first.or(Some(start)));
            first
        })
    }

    /// The slices that together cover the range, oldest first.
    fn coarsest(
        &self,
        reading: &Reading,
    ) -> impl Iterator<Item = (Tier, u64, Vec<(JobId, Stored)>)> {
        let shelved = |tier: Tier| {
            let end = self.range.end.min((reading.live_from + 1).saturating_sub(tier.length()));
            self.shelf.starts(tier, tier.start(self.range.start).min(end)..end)
        };
        let (hours, mut minutes) = (shelved(Tier::Hour), shelved(Tier::Minute));
        minutes.retain(|minute| hours.binary_search(&Tier::Hour.start(*minute)).is_err());
        let hours = hours.into_iter().map(|start| (start, Tier::Hour));
        let mut old: Vec<_> =
            hours.chain(minutes.into_iter().map(|at| (at, Tier::Minute))).collect();
        old.sort_unstable();
        let old =
            old.into_iter().map(|(at, tier)| (tier, at, self.shelf.cells(tier, at, self.job)));
        old.chain(reading.slices.iter().map(|&(tier, at, ref slice)| {
            let cells = if tier == Tier::Minute && at < reading.retraced_until {
                slice.laid_over(self.shelf.cells(tier, at, self.job)).owned_cells(self.job)
            } else {
                slice.owned_cells(self.job)
            };
            (tier, at, cells)
        }))
    }
}

/// One window being added up.
struct Building {
    seconds: Range<u64>,
    sum: Sum,
    expected: u64,
    /// The end of the last cell.
    reached: u64,
    short: bool,
}

impl Building {
    fn new(seconds: Range<u64>) -> Self {
        Self { reached: seconds.start, seconds, sum: Sum::default(), expected: 0, short: false }
    }

    /// Expects `tasks` task-seconds up to `end`, and has `reported` of them.
    fn expect(&mut self, end: u64, (tasks, reported): (u64, u64), settled: u64) {
        self.short |= reported < tasks && self.reached <= settled;
        (self.expected, self.reached) = (self.expected.saturating_add(tasks), end);
    }

    fn skip_to(&mut self, second: u64, (expected, settled): (&Expected, u64)) {
        if second > self.reached {
            self.expect(second, (expected.in_hole(&(self.reached..second)), 0), settled);
        }
    }

    fn add(&mut self, tier: Tier, start: u64, stored: &Stored, known: (&Expected, u64)) {
        let seconds = tier.seconds(start);
        self.skip_to(start, known);
        self.sum.add((tier == Tier::Second).then_some(start), stored);
        let tasks = stored.expected().max(known.0.in_cell(&seconds, stored.ended()));
        self.expect(seconds.end, (tasks, stored.cell.tasks), known.1);
        // A rollup cannot be split, so a window that touches it takes all of it.
        self.seconds = self.seconds.start.min(start)..self.seconds.end.max(seconds.end);
    }
}

impl Reading {
    /// The first second that is in memory.
    pub fn live_from(&self) -> u64 {
        self.live_from
    }

    /// Whether `second` is older than all that is in memory.
    pub fn is_shelved(&self, second: u64) -> bool {
        second < self.live_from
    }

    fn expected(&self, job: JobId, started: &[u64]) -> Expected {
        let tasks = |gap: &Gap| gap.tasks.get(&job).copied().unwrap_or(0);
        let gaps = self.gaps.iter().map(|gap| (gap.seconds.clone(), tasks(gap)));
        Expected::new(gaps.chain(self.unsettled.iter().cloned()), started)
    }

    fn finish(&self, mut building: Building, expected: &Expected, which: Which) -> Window {
        building.skip_to(building.seconds.end, (expected, self.settled));
        let Range { start, end } = building.seconds;
        let seen = end.saturating_sub(self.blind_until.max(start)) as f64 / (end - start) as f64;
        let short = building.short || start < self.blind_until;
        Window::of(start..end, (building.sum.finish(), which), (building.expected, seen), short)
    }

    /// The windows of `step` seconds from the start of the range, leaving out those in which the job
    /// is not known to have had tasks.
    pub fn windows(&self, query: &WindowQuery, shelf: &impl Shelf) -> Vec<Window> {
        let WindowQuery { job, from, to, step, which, ref started } = *query;
        let walk = Walk { shelf, range: from..to.max(from), step: step.max(1), job: Some(job) };
        let expected = self.expected(job, started);
        let own_from = self.names.of_cell(job).map_or(0, |named| named.from);
        let mut all = Vec::<Building>::new();
        walk.all(self, &mut |_, tier, start, stored| {
            if start < own_from || stored.is_taskless() {
                return;
            }
            let taken = all.last().map_or(0, |last| last.seconds.end);
            if start >= taken {
                let window = walk.window_of(start);
                all.push(Building::new(window.start.max(taken)..window.end));
            }
            if let Some(last) = all.last_mut() {
                last.add(tier, start, stored, (&expected, self.settled));
            }
        });
        // A second that has begun but has no data must show as unmeasured, not as absent.
        let listed = self.now_second.saturating_sub(SILENCE_LISTED_SECONDS);
        for second in expected.seconds(from.max(listed)..to.min(self.now_second)) {
            let at = all.partition_point(|building| building.seconds.end <= second);
            let next = all.get(at).map_or(u64::MAX, |next| next.seconds.start);
            if second < next {
                let taken = at.checked_sub(1).map_or(0, |before| all[before].seconds.end);
                let window = walk.window_of(second);
                all.insert(at, Building::new(window.start.max(taken)..window.end.min(next)));
            }
        }
        all.into_iter().map(|building| self.finish(building, &expected, which)).collect()
    }

    /// Adds up `range` for every job, or `only` those of one name. `started` is as in [`WindowQuery::started`].
    pub fn account(
        &self,
        range: Range<u64>,
        only: Option<&JobKey>,
        started: &BTreeMap<JobId, Vec<u64>>,
        shelf: &impl Shelf,
    ) -> Account {
        let end = range.end.min(self.settled + 1).max(range.start);
        let walk = Walk { shelf, range, step: u64::MAX, job: None };
        let (mut jobs, mut attempts) = (BTreeMap::new(), Attempts::default());
        // The period begins with any job's first cell, so that a job which was silent then lacks coverage.
        let (mut first, mut last) = (only.and_then(|_| walk.first(self)), end);
        let mut add = |job, tier: Tier, start, stored: &Stored| {
            // An attempt is whole as it arrives, so the newest count too.
            attempts.merge(stored.cell.attempts);
            let from = *first.get_or_insert(start);
            if start >= end {
                return;
            }
            last = last.max(tier.seconds(start).end);
            if self.names.of_cell(job).is_some_and(|named| start >= named.from) {
                let (building, expected) = jobs.entry(job).or_insert_with(|| {
                    let started = started.get(&job).map_or(&[][..], Vec::as_slice);
                    (Building::new(from..end), self.expected(job, started))
                });
                building.add(tier, start, stored, (expected, self.settled));
            }
        };
        if let Some(name) = only {
            let namesakes = self.names.0.iter().filter(|(_, named)| named.name == *name);
            for job in namesakes.flat_map(|(job, _)| [*job, called(*job)]).chain([ALL_BATCH]) {
                Walk { job: Some(job), range: walk.range.clone(), ..walk }.all(self, &mut add);
            }
        } else {
            walk.all(self, &mut add);
        }
        let service = |(job, (building, expected)): (JobId, (Building, Expected))| {
            let named = self.names.of_cell(job)?.clone();
            Some((job, named, self.finish(building, &expected, Which::Requests)))
        };
        let services = jobs.into_iter().filter_map(service).collect();
        Account {
            seconds: first.map_or(end..end, |first| first..last.max(first + 1)),
            services,
            attempts,
        }
    }

    /// Each promise's spells of bad seconds, from memory alone. It reads only the cells that were bad.
    pub fn spells(&self) -> Vec<(Named, Vec<Spell>)> {
        let mut jobs = BTreeMap::<JobId, Verdicts>::new();
        for (tier, start, slice) in &self.slices {
            for (job, stored) in slice.bad_cells() {
                let verdicts = match tier {
                    Tier::Second => &Verdicts::of_second(*start, &stored.cell),
                    _ => &stored.verdicts,
                };
                jobs.entry(job).or_default().extend(verdicts);
            }
        }
        let named = |(job, verdicts): (JobId, Verdicts)| {
            Some((self.names.0.get(&job)?.clone(), verdicts.spells))
        };
        jobs.into_iter().filter_map(named).collect()
    }
}

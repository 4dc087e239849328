//! Reads windows from the files. Every server that has them gives the same answer for the same manifest.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::{
    ALL_BATCH, Account, Excerpt, Named, Names, Peak, Recent, Spell, Stored, Sum, Tier, Window,
    WindowQuery, called, callee_of,
};
use tailbound_model::{JobId, JobKey};
use tailbound_sketch::{Gap, Which};

use crate::{
    File, Files, Manifest, Ranges, Unreadable,
    block::Reader,
    file::load,
    gaps::{Course, NEAR_SECONDS, Record},
    manifest::Minute,
    overlap,
    rollup::{self, add},
    sealer::STRIDE_SECONDS,
    steps::Holes,
};

/// Silent seconds are listed one window at a time for this long.
const LISTED_SECONDS: u64 = 3600;

/// A range of seconds, cut into windows of one step.
struct Grid {
    range: Range<u64>,
    step: u64,
}

impl Grid {
    fn window_of(&self, second: u64) -> Range<u64> {
        let second = second.max(self.range.start);
        let start = second - (second - self.range.start) % self.step;
        start..start.saturating_add(self.step).min(self.range.end)
    }

    /// Whether one window holds all of `seconds`.
    fn fits(&self, seconds: &Range<u64>) -> bool {
        overlap(&self.window_of(seconds.start), seconds) == seconds.end - seconds.start
    }
}

/// A bit for each second of the minute that lies in `seconds`.
fn bits(minute: u64, seconds: &Range<u64>) -> u64 {
    let before =
        |second: u64| (1 << second.saturating_sub(minute).min(Tier::Minute.length())) - 1u64;
    before(seconds.end) & !before(seconds.start)
}

/// What a file's cells are, and the minute or hour that they are counted in.
#[derive(Clone, Copy)]
enum Period {
    Seconds,
    Rollup(u64, Tier),
    /// Seconds that came after the others were dropped.
    Late(u64, Tier),
}

/// The files that one query reads.
struct Reading<'a, F> {
    grid: Grid,
    cells: Vec<(Period, Reader<'a, F>)>,
    holes: Vec<Reader<'a, F>>,
    /// The seconds whose holes are all known.
    known: Ranges,
    /// The seconds of which something was lost. Those before `lost_until` are listed, even if nothing is left.
    lost: Ranges,
    lost_until: u64,
    /// An earlier silence is one window, however long it is.
    listed_from: u64,
    /// Whether it leaves out the seconds in which a job had no replica at all.
    skips_taskless: bool,
}

impl<F: Files> Reading<'_, F> {
    fn next_job(&self) -> Option<JobId> {
        Reader::next_job(self.cells.iter().map(|(_, it)| it).chain(&self.holes))
    }

    fn cells(&mut self, job: JobId) -> Result<BTreeMap<(u64, Tier), Stored>, Unreadable> {
        let mut cells = BTreeMap::<(u64, Tier), Stored>::new();
        let mut late = BTreeMap::new();
        for (period, reader) in &mut self.cells {
            for (second, more) in reader.take(job)?.unwrap_or_default().cells {
                match *period {
                    Period::Seconds => add(&mut cells, (second, Tier::Second), more),
                    Period::Rollup(start, tier) => add(&mut cells, (start, tier), more),
                    Period::Late(start, tier) => add(&mut late, ((start, tier), second), more),
                }
            }
        }
        for ((rollup, second), more) in late {
            cells.entry(rollup).or_default().add_late(second, &more);
        }
        cells.retain(|(start, tier), _| overlap(&tier.seconds(*start), &self.grid.range) > 0);
        Ok(cells)
    }

    /// Cells before `own_from` are another job's, from before a backup was restored.
    fn record(&mut self, (job, own_from): (JobId, u64)) -> Result<Record, Unreadable> {
        let mut cells = self.cells(job)?.split_off(&(own_from, Tier::Second));
        cells.retain(|_, cell| !(self.skips_taskless && cell.is_taskless()));
        let [holes, doubts] = rollup::holes(&mut self.holes, job)?.each_ref().map(Holes::of);
        Ok(Record { cells, holes, doubts })
    }

    fn course(&self, record: &Record, own_from: u64) -> Course {
        Course::of(record, self.grid.range.start.max(own_from)..self.grid.range.end)
    }

    fn windows(&mut self, job: (JobId, u64), which: Which) -> Result<Vec<Window>, Unreadable> {
        let record = self.record(job)?;
        Ok(self.cut(record, job.1, which))
    }

    fn cut(
        &self,
        Record { cells, holes, doubts }: Record,
        own_from: u64,
        which: Which,
    ) -> Vec<Window> {
        let (mut cells, mut windows, mut reached) = (cells.into_iter().peekable(), Vec::new(), 0);
        loop {
            let from = reached.max(self.grid.range.start).max(own_from);
            let mut lost =
                self.lost.iter().map(|it| it.start.max(from)..it.end.min(self.lost_until));
            let hole = holes.next(from).into_iter().chain(lost.find(|it| !it.is_empty()));
            let hole = hole.min_by_key(|it| it.start);
            let hole = hole.filter(|hole| hole.start < self.grid.range.end);
            let cell = cells.peek().map(|((start, _), _)| *start);
            let Some(first) = cell.into_iter().chain(hole.as_ref().map(|it| it.start)).min() else {
                return windows;
            };
            let mut seconds = self.grid.window_of(first);
            seconds.start = seconds.start.max(reached);
            if let Some(hole) = hole.filter(|hole| hole.start == first) {
                let ends =
                    [hole.end, self.listed_from, self.grid.range.end].into_iter().chain(cell);
                seconds.end = seconds.end.max(self.grid.window_of(ends.min().unwrap_or(0)).start);
            }
            let (mut sum, mut expected) = (Sum::default(), 0u64);
            while let Some(((start, tier), cell)) = cells.next_if(|it| it.0.0 < seconds.end) {
                sum.add((tier == Tier::Second).then_some(start), &cell);
                expected = expected.saturating_add(cell.expected());
                // A rollup cannot be split, so a window that touches it takes all of it.
                seconds = seconds.start.min(start)..seconds.end.max(tier.seconds(start).end);
            }
            let unreported = holes.within(&seconds);
            let unknown: u64 = self.known.gaps(seconds.clone()).map(|it| it.end - it.start).sum();
            let known = 1.0 - unknown as f64 / (seconds.end - seconds.start) as f64;
            let doubted = doubts.within(&seconds).min(unreported);
            let (all, expected) =
                (sum.finish().doubting(doubted), expected.saturating_add(unreported - doubted));
            reached = seconds.end;
            let short = unreported > 0;
            windows.push(Window::of(seconds, (all, which), (expected, known), short));
        }
    }
}

/// The time before a period, in ever longer spans. Each is opened when a job's gap reaches back into it.
struct Past<'a, F> {
    manifest: &'a Manifest,
    files: &'a F,
    end: u64,
    spans: Vec<Reading<'a, F>>,
}

impl<F: Files> Past<'_, F> {
    /// The gaps in a job's `record` from the period's `reading`. Give it the jobs in order.
    fn gaps(
        &mut self,
        job: (JobId, u64),
        record: &Record,
        reading: &Reading<F>,
    ) -> Result<Vec<Gap>, Unreadable> {
        let course = reading.course(record, job.1);
        let before = if course.begins_with_gap() { self.peak(job)? } else { Peak::default() };
        Ok(course.gaps(before, &reading.known))
    }

    /// The job's peak since just before the gap that reaches into the period.
    fn peak(&mut self, job: (JobId, u64)) -> Result<Peak, Unreadable> {
        const DAY: u64 = 24 * 3600;
        const REACHES: [(u64, Tier); 6] = [
            (NEAR_SECONDS, Tier::Second),
            (60, Tier::Minute),
            (600, Tier::Minute),
            (3600, Tier::Hour),
            (DAY, Tier::Hour),
            (40 * DAY, Tier::Hour),
        ];
        let (mut peak, mut end) = (Peak::default(), self.end);
        for (at, (seconds, tier)) in REACHES.into_iter().enumerate() {
            let start = tier.start(end.saturating_sub(seconds));
            if self.spans.len() == at {
                self.spans.push(self.manifest.reading(start..end, u64::MAX, self.files)?);
            }
            let record = self.spans[at].record(job)?;
            let course = self.spans[at].course(&record, job.1);
            (peak, end) = (peak.and(course.peak()), start);
            if !course.is_within_gap(callee_of(job.0).is_some()) {
                break;
            }
        }
        Ok(peak)
    }
}

impl Manifest {
    /// A job's windows, leaving out those in which it neither reported nor should have.
    /// Seconds from [`Manifest::settled_until`] on have their counts so far, and coverage only before `now_second`.
    pub fn windows(
        &self,
        (query, now_second): (&WindowQuery, u64),
        files: &impl Files,
    ) -> Result<Vec<Window>, Unreadable> {
        let names: Names = load(files, self.names)?;
        let own_from = names.of_cell(query.job).map_or(0, |named| named.from);
        let reading = self.with_newest(
            self.reading(query.from..query.to, query.step, files)?,
            now_second,
            files,
        )?;
        let lost_until = names.of_cell(query.job).map_or(u64::MAX, Named::until);
        let mut reading = Reading { skips_taskless: true, lost_until, ..reading };
        let mut windows = reading.windows((query.job, own_from), query.which)?;
        // A second that has begun but has no data must show as unmeasured, not as absent.
        let started = query.started.iter().min().map_or(u64::MAX, |first| *first.max(&query.from));
        let first = started.max(self.heard_until()).max(now_second.saturating_sub(LISTED_SECONDS));
        for second in first..query.to.min(now_second) {
            let at = windows.partition_point(|it| it.start + it.seconds <= second);
            let next = windows.get(at).map_or(u64::MAX, |next| next.start);
            if second < next {
                let taken = windows[..at].last().map_or(0, |it| it.start + it.seconds);
                let Range { start, end } = reading.grid.window_of(second);
                let nothing = (Stored::default(), query.which);
                windows.insert(
                    at,
                    Window::of(start.max(taken)..end.min(next), nothing, (1, 0.0), true),
                );
            }
        }
        Ok(windows)
    }

    /// A few `seconds` of every job, or `only` of some, which are in order.
    pub fn excerpt(
        &self,
        seconds: Range<u64>,
        only: Option<&[JobId]>,
        files: &impl Files,
    ) -> Result<Excerpt, Unreadable> {
        let (mut reading, mut excerpt) = (
            self.with_newest(self.reading(seconds.clone(), u64::MAX, files)?, seconds.end, files)?,
            Excerpt::default(),
        );
        let unknown: u64 = reading.known.gaps(seconds.clone()).map(|it| it.end - it.start).sum();
        let known = 1.0 - unknown as f64 / seconds.end.saturating_sub(seconds.start).max(1) as f64;
        let mut past = Past { manifest: self, files, end: seconds.start, spans: Vec::new() };
        let mut only = only.map(<[_]>::iter);
        while let Some(job) =
            only.as_mut().map_or_else(|| reading.next_job(), |it| it.next().copied())
        {
            let (mut sum, mut heard, record) = (Sum::default(), 0, reading.record((job, 0))?);
            let gaps = past.gaps((job, 0), &record, &reading)?;
            let [unreported, doubted] =
                [&record.holes, &record.doubts].map(|it| it.within(&seconds));
            let doubted = doubted.min(unreported);
            let mut expected = unreported - doubted;
            for ((_, tier), stored) in record.cells {
                let has_news =
                    stored.cell().tasks > 0 || !stored.cell().series.requests().is_empty();
                heard += if has_news { tier.length() } else { 0 };
                expected = expected.saturating_add(stored.expected());
                sum.add(None, &stored);
            }
            let all = sum.finish().doubting(doubted);
            let coverage =
                (all.measured(Which::Requests) / expected.max(1) as f64).min(1.0) * known;
            excerpt.0.insert(
                job,
                Recent { series: all.cell().series.clone(), seconds: heard, coverage, gaps },
            );
        }
        Ok(excerpt)
    }

    /// The spells of bad seconds of each `wanted` promise, from the second `from` on.
    pub fn spells(
        &self,
        from: u64,
        wanted: impl Fn(&JobKey) -> bool,
        files: &impl Files,
    ) -> Result<Vec<(Named, Vec<Spell>)>, Unreadable> {
        let names: Names = load(files, self.names)?;
        let (mut reading, mut all) = (self.reading(from..u64::MAX, u64::MAX, files)?, Vec::new());
        for (job, named) in names.0.into_iter().filter(|(_, named)| wanted(&named.name)) {
            let windows = reading.windows((job, named.from), Which::Requests)?;
            let spells = windows.into_iter().flat_map(|it| it.verdicts.spells);
            let spells = Vec::from_iter(spells.filter(|spell| spell.end > from));
            all.extend((!spells.is_empty()).then_some((named, spells)));
        }
        Ok(all)
    }

    /// Every promise, or `only` those of one name, and all batch work, as far as `seconds` are kept and settled.
    pub fn account(
        &self,
        seconds: Range<u64>,
        only: Option<&JobKey>,
        files: &impl Files,
    ) -> Result<Account, Unreadable> {
        // A task that has had no request vouches for a second just as that settles.
        let end = seconds.end.min(self.settled_until().saturating_sub(1)).max(seconds.start);
        let lost = self.lost().iter().find(|it| overlap(it, &seconds) > 0);
        let first =
            self.first_kept(&seconds).into_iter().chain(lost.map(|it| it.start.max(seconds.start)));
        let start = first.fold(end, u64::min);
        let names: Names = load(files, self.names)?;
        let named = names.0.iter().filter(|(_, named)| only.is_none_or(|only| named.name == *only));
        let mut jobs =
            Vec::from_iter(named.flat_map(|(job, named)| [(*job, named), (called(*job), named)]));
        jobs.sort_unstable_by_key(|(job, _)| *job);
        let mut reading = self.reading(start..end, u64::MAX, files)?;
        let mut account = Account { seconds: start..end, ..Account::default() };
        let mut batch = Sum::default();
        for ((first, tier), cell) in reading.cells(ALL_BATCH)? {
            account.seconds.end = account.seconds.end.max(tier.seconds(first).end);
            batch.add(None, &cell);
        }
        account.attempts = batch.finish().attempts();
        let mut past = Past { manifest: self, files, end: start, spans: Vec::new() };
        for (job, named) in jobs {
            // Nothing says that the job had callers.
            reading.lost_until = if names.0.contains_key(&job) { named.until() } else { 0 };
            let record = reading.record((job, named.from))?;
            let mut gaps = past.gaps((job, named.from), &record, &reading)?;
            for window in reading.cut(record, named.from, Which::Requests) {
                let window = Window { gaps: std::mem::take(&mut gaps), ..window };
                account.seconds.end = account.seconds.end.max(window.start + window.seconds);
                account.services.push((job, named.clone(), window));
            }
        }
        Ok(account)
    }

    /// Where the first cell that touches `seconds` begins.
    fn first_kept(&self, seconds: &Range<u64>) -> Option<u64> {
        let touches = |tier: Tier, start: &u64| overlap(&tier.seconds(*start), seconds) > 0;
        let of_minute = |(&start, minute): (&u64, &Minute)| match minute.is_coarse {
            true => Some(start).filter(|start| touches(Tier::Minute, start)),
            false => {
                let held =
                    minute.parts().fold(0, |all, part| all | part.seconds) & bits(start, seconds);
                (held != 0).then(|| start + u64::from(held.trailing_zeros()))
            }
        };
        let mut hours = self.hours.iter().filter(|(start, _)| touches(Tier::Hour, start));
        hours.find_map(|(start, hour)| match hour.is_coarse {
            true => Some(*start),
            false => hour.minutes.iter().find_map(of_minute),
        })
    }

    fn reading<'a, F: Files>(
        &self,
        range: Range<u64>,
        step: u64,
        files: &'a F,
    ) -> Result<Reading<'a, F>, Unreadable> {
        let grid = Grid { range, step: step.max(1) };
        let open = |(period, file)| Ok((period, Reader::open(files, file)?));
        let cells = self.coarsest(&grid).into_iter().map(open).collect::<Result<_, _>>()?;
        // Windows may widen to whole hours.
        let widest = Tier::Hour.start(grid.range.start)..grid.range.end.saturating_add(3600);
        let holes = self.holes.iter().filter(|(span, _)| overlap(span, &widest) > 0);
        let holes = Reader::open_all(files, holes.map(|(_, file)| *file))?;
        Ok(Reading {
            grid,
            cells,
            holes,
            known: self.known(),
            lost: self.lost(),
            lost_until: 0,
            skips_taskless: false,
            listed_from: self.settled_until().saturating_sub(LISTED_SECONDS),
        })
    }

    /// Adds what is known so far of the seconds that are not settled, up to `end`.
    fn with_newest<'a, F: Files>(
        &self,
        mut reading: Reading<'a, F>,
        end: u64,
        files: &'a F,
    ) -> Result<Reading<'a, F>, Unreadable> {
        let newest = self.settled_until()..self.heard_until().min(end);
        if overlap(&newest, &reading.grid.range) > 0 {
            reading.holes.extend(Reader::open_all(files, self.awaited)?);
            self.blind.gaps(newest).for_each(|seconds| reading.known.insert(seconds));
        }
        Ok(reading)
    }

    /// The fewest files that have every cell of the range once, at a length that fits its window if that is kept.
    fn coarsest(&self, grid: &Grid) -> Vec<(Period, File)> {
        let touches = |tier: Tier, start: u64| overlap(&tier.seconds(start), &grid.range) > 0;
        let mut all = Vec::new();
        for (&start, hour) in self.hours.iter().filter(|(at, _)| touches(Tier::Hour, **at)) {
            let serves = hour.rollup.is_some() && !hour.has_fresh();
            if hour.is_coarse || serves && grid.fits(&Tier::Hour.seconds(start)) {
                let late = hour.minutes.values().flat_map(|it| &it.fresh).map(|it| &it.file);
                all.extend(hour.rollup.map(|file| (Period::Rollup(start, Tier::Hour), file)));
                all.extend(late.map(|file| (Period::Late(start, Tier::Hour), *file)));
                continue;
            }
            for (&start, minute) in
                hour.minutes.iter().filter(|(at, _)| touches(Tier::Minute, **at))
            {
                let serves = minute.rollup.is_some() && minute.fresh.is_empty();
                if minute.is_coarse || serves && grid.fits(&Tier::Minute.seconds(start)) {
                    let late = minute.fresh.iter().map(|it| it.file);
                    all.extend(minute.rollup.map(|it| (Period::Rollup(start, Tier::Minute), it)));
                    all.extend(late.map(|file| (Period::Late(start, Tier::Minute), file)));
                } else {
                    let asked = bits(start, &grid.range);
                    let parts = minute.parts().filter(|part| part.seconds & asked != 0);
                    all.extend(parts.map(|part| (Period::Seconds, part.file)));
                }
            }
        }
        all
    }

    pub(crate) fn known(&self) -> Ranges {
        // After a step back, the coming seconds have been settled before, and will be again.
        let (mut unknown, until) = (self.blind.clone(), self.progress.until);
        unknown.insert(until..until + STRIDE_SECONDS);
        let mut known = Ranges::default();
        let settled = self.progress.settled.iter().chain(self.progress.first.map(|first| 0..first));
        settled.flat_map(|seconds| unknown.gaps(seconds)).for_each(|seconds| known.insert(seconds));
        known
    }
}

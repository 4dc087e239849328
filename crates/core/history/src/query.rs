//! Reads windows from the files. Every server that has them gives the same answer for the same manifest.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::{Stored, Sum, Tier, Window, WindowQuery};
use tailbound_model::JobId;
use tailbound_sketch::Which;

use crate::{
    File, Files, Manifest, Ranges, Unreadable,
    block::Reader,
    ranges::overlap,
    rollup::{self, add},
    sealer::STRIDE_SECONDS,
    steps::Holes,
};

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

/// The period that all of a file's cells are counted in, unless they are counted as single seconds.
type Period = Option<(u64, Tier)>;

/// The files that one query reads.
struct Reading<'a, F> {
    grid: Grid,
    cells: Vec<(Period, Reader<'a, F>)>,
    holes: Vec<Reader<'a, F>>,
    /// The seconds whose holes are all known.
    known: Ranges,
}

impl<F: Files> Reading<'_, F> {
    fn windows(&mut self, job: JobId, which: Which) -> Result<Vec<Window>, Unreadable> {
        let mut cells = BTreeMap::<(u64, Tier), Stored>::new();
        for (period, reader) in &mut self.cells {
            for (second, more) in reader.take(job)?.unwrap_or_default().cells {
                add(&mut cells, period.unwrap_or((second, Tier::Second)), more);
            }
        }
        cells.retain(|(start, tier), _| overlap(&tier.seconds(*start), &self.grid.range) > 0);
        let holes = Holes::of(&rollup::holes(&mut self.holes, job)?);
        let (mut cells, mut windows, mut reached) = (cells.into_iter().peekable(), Vec::new(), 0);
        loop {
            let hole = holes.next(reached.max(self.grid.range.start));
            let hole = hole.filter(|second| *second < self.grid.range.end);
            let Some(first) =
                cells.peek().map(|((start, _), _)| *start).into_iter().chain(hole).min()
            else {
                return Ok(windows);
            };
            let mut seconds = self.grid.window_of(first);
            seconds.start = seconds.start.max(reached);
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
            let expected = expected.saturating_add(unreported);
            reached = seconds.end;
            let short = unreported > 0;
            windows.push(Window::of(seconds, (sum.finish(), which), (expected, known), short));
        }
    }
}

impl Manifest {
    /// A job's windows, leaving out those in which it neither reported nor should have.
    /// Seconds from [`Manifest::settled_until`] on have their counts so far, and no coverage.
    pub fn windows(
        &self,
        query: &WindowQuery,
        files: &impl Files,
    ) -> Result<Vec<Window>, Unreadable> {
        self.reading(query.from..query.to, query.step, files)?.windows(query.job, query.which)
    }

    /// Gives `visit` each job's requests over all of `seconds`, in order of job.
    pub fn totals(
        &self,
        seconds: Range<u64>,
        files: &impl Files,
        mut visit: impl FnMut(JobId, Window),
    ) -> Result<(), Unreadable> {
        let mut reading = self.reading(seconds, u64::MAX, files)?;
        while let Some(job) =
            Reader::next_job(reading.cells.iter().map(|(_, it)| it).chain(&reading.holes))
        {
            reading
                .windows(job, Which::Requests)?
                .into_iter()
                .for_each(|window| visit(job, window));
        }
        Ok(())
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
        Ok(Reading { grid, cells, holes, known: self.known() })
    }

    /// The fewest files that have every cell of the range once, at a length that fits its window if that is kept.
    fn coarsest(&self, grid: &Grid) -> Vec<(Period, File)> {
        let touches = |tier: Tier, start: u64| overlap(&tier.seconds(start), &grid.range) > 0;
        let mut all = Vec::new();
        for (&start, hour) in self.hours.iter().filter(|(at, _)| touches(Tier::Hour, **at)) {
            let serves = hour.rollup.is_some() && !hour.has_fresh();
            if hour.is_coarse || serves && grid.fits(&Tier::Hour.seconds(start)) {
                let files =
                    hour.rollup.iter().chain(hour.minutes.values().flat_map(|it| &it.fresh));
                all.extend(files.map(|file| (Some((start, Tier::Hour)), *file)));
                continue;
            }
            for (&start, minute) in
                hour.minutes.iter().filter(|(at, _)| touches(Tier::Minute, **at))
            {
                let serves = minute.rollup.is_some() && minute.fresh.is_empty();
                if minute.is_coarse || serves && grid.fits(&Tier::Minute.seconds(start)) {
                    let files = minute.rollup.iter().chain(&minute.fresh);
                    all.extend(files.map(|file| (Some((start, Tier::Minute)), *file)));
                } else {
                    all.extend(minute.rolled.iter().chain(&minute.fresh).map(|file| (None, *file)));
                }
            }
        }
        all
    }

    fn known(&self) -> Ranges {
        // After a step back, the coming seconds have been settled before, and will be again.
        let (mut unknown, until) = (self.blind.clone(), self.progress.until);
        unknown.insert(until..until + STRIDE_SECONDS);
        let mut known = Ranges::default();
        let settled = self.progress.settled.iter().chain(self.progress.first.map(|first| 0..first));
        settled.flat_map(|seconds| unknown.gaps(seconds)).for_each(|seconds| known.insert(seconds));
        known
    }
}

//! Where a job's requests may be in no count, and how many seconds of its traffic that can be.
//!
//! Relays merge the hosts' counts, so the history does not know a silent task's or proxy's own traffic. It knows
//! that of the busiest one around the time of the silence, and takes each silent one to have had as much.

use std::{collections::BTreeMap, ops::Range};

use tailbound_feed::{Peak, Stored, Tier};
use tailbound_sketch::{Gap, Which};

use crate::{Ranges, overlap, steps::Holes};

/// A gap is weighed by the traffic of so many seconds on each side of it.
pub(crate) const NEAR_SECONDS: u64 = 10;

/// All that some files have of one job.
pub(crate) struct Record {
    pub cells: BTreeMap<(u64, Tier), Stored>,
    pub holes: Holes,
    pub doubts: Holes,
}

/// One cell, or seconds without any in which the same tasks are unreported.
struct Piece {
    seconds: Range<u64>,
    peak: Peak,
    /// The task-seconds that were not measured.
    silent: f64,
    unreachable: f64,
    /// The most seconds that those two can lie in.
    lacking: f64,
    /// Those in which a host did not report at all.
    unreported: u64,
}

impl Piece {
    /// How many seconds of the whole job's traffic it may lack, if that was as in the `peak` near it.
    fn weight(&self, peak: Peak) -> f64 {
        let measured = if peak.measured > 0 { peak.measured as f64 / 1000.0 } else { 1.0 };
        let busiest =
            if peak.requests > 0 { peak.busiest as f64 / peak.requests as f64 } else { 1.0 };
        // The peak has the traffic of all that were measured. More than those have more traffic.
        let all = self.lacking.max(self.silent / measured);
        all.min(self.silent * busiest.max(1.0 / measured) + self.unreachable)
    }
}

/// A job's time in one period, oldest first.
pub(crate) struct Course {
    period: Range<u64>,
    pieces: Vec<Piece>,
}

impl Course {
    pub fn of(Record { cells, holes, doubts }: &Record, period: Range<u64>) -> Self {
        let bare = |(seconds, tasks): (Range<u64>, u64)| {
            let unreported = seconds.end - seconds.start;
            let (lacking, peak) = (unreported as f64, Peak::default());
            let silent = lacking * tasks as f64;
            Piece { seconds, peak, silent, unreachable: 0.0, lacking, unreported }
        };
        let (mut pieces, mut reached) = (Vec::new(), period.start);
        for (&(start, tier), cell) in cells {
            let (seconds, is_rollup) = (tier.seconds(start), tier != Tier::Second);
            pieces.extend(holes.runs(reached..seconds.start).map(bare));
            reached = reached.max(seconds.end);
            let measured = cell.measured(Which::Requests) + cell.cell().unsure() as f64 / 1000.0;
            let (owed, short) = (holes.within(&seconds), cell.expected() as f64 - measured);
            // A task that is in doubt is both in the cell and in a hole.
            let silent = (short - doubts.within(&seconds).min(owed) as f64).max(0.0) + owed as f64;
            let unreported = holes.runs(seconds.clone()).map(|(run, _)| run.end - run.start).sum();
            let unreachable = cell.unreachable(is_rollup) as f64;
            let lacking =
                (unreported as f64 + short.max(0.0) + unreachable).min(tier.length() as f64);
            let peak = cell.peak(is_rollup);
            pieces.push(Piece { seconds, peak, silent, unreachable, lacking, unreported });
        }
        pieces.extend(holes.runs(reached..period.end).map(bare));
        Self { period, pieces }
    }

    pub fn peak(&self) -> Peak {
        self.peak_near(&self.period)
    }

    fn peak_near(&self, seconds: &Range<u64>) -> Peak {
        let first =
            self.pieces.partition_point(|it| it.seconds.end + NEAR_SECONDS <= seconds.start);
        let end = seconds.end.saturating_add(NEAR_SECONDS);
        let near = self.pieces[first..].iter().take_while(|it| it.seconds.start < end);
        near.map(|it| it.peak).fold(Peak::default(), Peak::and)
    }

    fn is_early(&self, piece: &Piece) -> bool {
        piece.seconds.start < self.period.start.saturating_add(NEAR_SECONDS)
    }

    /// Whether a gap must be weighed by the traffic before the period.
    pub fn begins_with_gap(&self) -> bool {
        self.pieces.iter().take_while(|it| self.is_early(it)).any(|it| it.lacking > 0.0)
    }

    /// Whether it shows too little of what its silent sources carry. A host that reports its tasks as partly measured
    /// may do so for ever, as it does if they sample their spans, but a host says that of its proxy only if it is away.
    pub fn is_within_gap(&self, is_called: bool) -> bool {
        let lacking = |it: &Piece| if is_called { it.lacking } else { it.unreported as f64 };
        let length = self.period.end.saturating_sub(self.period.start) as f64;
        length - self.pieces.iter().map(lacking).sum::<f64>() < NEAR_SECONDS as f64 / 2.0
    }

    /// Its gaps, given the peak `before` the period, and the seconds whose holes are `known`.
    pub fn gaps(&self, before: Peak, known: &Ranges) -> Vec<Gap> {
        let joins = |a: &Piece, b: &Piece| {
            a.lacking.min(b.lacking) > 0.0 && a.seconds.end >= b.seconds.start
        };
        let gap = |pieces: &[Piece]| {
            let (first, last) = (&pieces[0], &pieces[pieces.len() - 1]);
            let peak = self.peak_near(&(first.seconds.start..last.seconds.end));
            let peak = if self.is_early(first) { peak.and(before) } else { peak };
            let weight: f64 = pieces.iter().map(|it| it.weight(peak)).sum();
            let seconds: f64 = pieces.iter().map(|it| it.weight(peak).min(it.lacking)).sum();
            // What is beyond its length was not in the peak.
            Gap { seconds, peak: (peak.requests as f64 * (weight / seconds).max(1.0)) as u64 }
        };
        let lacking = self.pieces.chunk_by(joins).filter(|it| it[0].lacking > 0.0);
        lacking.map(gap).chain(self.lost(known)).collect()
    }

    /// The seconds of which the history has lost something. The job is taken to have run in as many of them as it did of the others.
    fn lost(&self, known: &Ranges) -> Option<Gap> {
        let length = |seconds: Range<u64>| seconds.end.saturating_sub(seconds.start);
        let lost = known.gaps(self.period.clone()).map(length).sum::<u64>();
        let ran = self.pieces.iter().map(|it| overlap(&it.seconds, &self.period)).sum::<u64>();
        let share = ran as f64 / (length(self.period.clone()) - lost).max(1) as f64;
        let seconds = lost as f64 * share.min(1.0);
        (seconds > 0.0).then(|| Gap { seconds, peak: self.peak().requests })
    }
}

//! Sorting one task's spans by their end time as they arrive.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{Mono, Target};
use tailbound_sketch::{Recorder, Summary};

/// Fine enough to tell what ended before a cut from what ended after it.
const SLICE: Duration = Duration::from_millis(50);

/// Past this many slices between two ticks, further ones are sorted by whole windows only.
const MAX_SLICES: usize = 256;

/// A span that claims to end further from now than this has a clock that cannot be trusted. It counts
/// as ending on arrival, so that a wrong clock can hide nothing.
const MAX_AHEAD: Duration = Duration::from_secs(5);
const MAX_BEHIND: Duration = Duration::from_secs(300);

/// Fleet time differs from the wall clock by whole seconds, but is known only to the millisecond. This
/// much is rounded away, so that a span that ends exactly on a second falls in that second.
const AGREEMENT: Duration = Duration::from_millis(3);

/// One moment on three clocks.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The host's monotonic clock.
    pub now: Mono,
    /// The host's wall clock, which its tasks stamp their spans with, since 1970.
    pub wall: Duration,
    /// The time that the fleet agrees on, since 1970.
    pub fleet: Duration,
}

impl Clocks {
    /// The wall clock's reading at an earlier moment.
    pub(crate) fn wall_of(self, at: Mono) -> Duration {
        self.wall.saturating_sub(self.now.since(at))
    }

    /// The window that an earlier moment fell in.
    pub(crate) fn second_of(self, at: Mono) -> u64 {
        in_phase(self.fleet, self.wall).saturating_sub(self.now.since(at)).as_secs()
    }

    /// The moment at which a span ended, or this one if its clock is ahead or cannot be trusted.
    pub(crate) fn moment_of(self, unix_nanos: u64) -> Mono {
        let age = self.wall.saturating_sub(Duration::from_nanos(unix_nanos));
        if age <= MAX_BEHIND { self.now - age } else { self.now }
    }
}

/// Spans that ended close together, within one window.
#[derive(Clone, Debug)]
pub struct Piece {
    /// The fleet-wide number of their window.
    pub second: u64,
    /// The middle of the time in which they ended.
    pub at: Mono,
    /// Their durations and outcomes.
    pub spans: Summary,
}

/// The spans of one task that the controller has not been given yet.
#[derive(Debug)]
pub struct Intake {
    targets: Vec<Target>,
    /// By their start in fleet time.
    slices: BTreeMap<Duration, (Mono, Recorder)>,
}

impl Intake {
    /// An empty intake that judges spans against `targets`.
    pub fn new(targets: Vec<Target>) -> Self {
        Self { targets, slices: BTreeMap::new() }
    }

    /// Adds spans that have just arrived: each one's end on the wall clock, its duration, and whether
    /// it failed.
    pub fn record(
        &mut self,
        clocks: Clocks,
        spans: impl Iterator<Item = (Duration, Duration, bool)>,
    ) {
        let spans = spans.map(|(end, duration, failed)| (end, (duration, failed)));
        self.record_with(clocks, spans, |recorder, it| recorder.record(it.0, it.1));
    }

    /// Likewise for anything that has an end on the wall clock, and that `record` can record.
    pub(crate) fn record_with<T>(
        &mut self,
        clocks: Clocks,
        spans: impl Iterator<Item = (Duration, T)>,
        record: impl Fn(&mut Recorder, T),
    ) {
        let Clocks { now, wall, fleet } = clocks;
        let fleet = in_phase(fleet, wall);
        let believable = wall.saturating_sub(MAX_BEHIND)..=wall + MAX_AHEAD;
        let mut spans = spans.peekable();
        while let Some((own_end, span)) = spans.next() {
            let believed = believable.contains(&own_end);
            let end = if believed { (own_end + fleet).saturating_sub(wall) } else { fleet };
            let slice = SLICE.as_nanos() as u32;
            let mut start = Duration::new(end.as_secs(), end.subsec_nanos() / slice * slice);
            // Spans come nearly in order, so those that follow are mostly of the same slice.
            let slice_ends = (own_end + (start + SLICE - end)).min(*believable.end());
            let alike = if believed { own_end..slice_ends } else { own_end..own_end };
            if self.slices.len() >= MAX_SLICES && !self.slices.contains_key(&start) {
                start = Duration::from_secs(end.as_secs());
            }
            let (_, recorder) = self.slices.entry(start).or_insert_with(|| {
                let middle = start + SLICE / 2;
                let at = now + middle.saturating_sub(fleet) - fleet.saturating_sub(middle);
                (at, Recorder::new(&self.targets))
            });
            record(recorder, span);
            while let Some((_, span)) = spans.next_if(|span| alike.contains(&span.0)) {
                record(recorder, span);
            }
        }
    }

    /// Everything since the last call, oldest first.
    pub fn take(&mut self) -> Vec<Piece> {
        let piece = |(start, (at, spans)): (Duration, (Mono, Recorder))| Piece {
            second: start.as_secs(),
            at,
            spans: spans.summary(),
        };
        std::mem::take(&mut self.slices).into_iter().map(piece).collect()
    }
}

/// `fleet` with the wall clock's fraction of a second, unless that clock has just stepped.
fn in_phase(fleet: Duration, wall: Duration) -> Duration {
    let fraction = Duration::from_nanos(wall.subsec_nanos().into());
    let seconds = (fleet + AGREEMENT).saturating_sub(fraction).as_secs();
    let exact = Duration::from_secs(seconds) + fraction;
    if exact.abs_diff(fleet) <= AGREEMENT { exact } else { fleet }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn seconds_of(clocks: Clocks, ends: &[Duration]) -> Vec<(u64, u64)> {
        let mut intake = Intake::new(Vec::new());
        intake.record(clocks, ends.iter().map(|&end| (end, MS, false)));
        intake.take().iter().map(|piece| (piece.second, piece.spans.count())).collect()
    }

    #[test]
    fn spans_fall_in_the_window_of_their_end_whatever_the_host_clock_says() {
        let second = Duration::from_secs(1_000_000);
        let (now, wall) = (Mono(9_000_000_000), second + 100 * MS);
        let ends = [second - Duration::from_nanos(1), second];
        let agreed = Clocks { now, wall, fleet: wall - MS };
        assert_eq!(seconds_of(agreed, &ends), [(999_999, 1), (1_000_000, 1)]);
        let skewed = Clocks { now, wall, fleet: wall + Duration::from_secs(600) - MS };
        assert_eq!(seconds_of(skewed, &ends), [(1_000_599, 1), (1_000_600, 1)]);
        assert_eq!(seconds_of(agreed, &[Duration::ZERO, second * 2]), [(1_000_000, 2)]);
    }
}

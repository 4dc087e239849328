//! A target for a task that has no promise, but that a promise waits for.
//!
//! It is the task's own calm tail plus a share of the dependent's target. A request of the dependent
//! may wait for several such tasks, and has work of its own.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::{Mono, Quantile, Target};
use tailbound_sketch::{Recorder, Summary};

use crate::Piece;

/// The share of the dependent's target by which the task may be slower than when it is calm.
const ALLOWANCE: f64 = 1.0 / 3.0;
/// A tail that was only ever seen beside best-effort work may be its doing, and counts as calm up to
/// this share of the dependent's target.
const DOUBTFUL_CALM: f64 = 0.5;
/// A stretch lasts this long and holds this many requests, unless it reaches the longest time first.
const STRETCH: (Duration, u64) = (Duration::from_secs(3), 200);
const LONGEST_STRETCH: Duration = Duration::from_secs(30);
/// The stretches that are kept, of those beside best-effort work and of those alone.
const STRETCHES: usize = 200;
/// The target stays as it is until it is off by this factor, so that windows can be pooled.
const STEP: f64 = 1.25;

/// What one task's tail is when nothing disturbs it.
#[derive(Debug, Default)]
pub struct Calm {
    requests: Summary,
    began: Mono,
    was_shared: bool,
    /// The p99 of each stretch, newest last.
    shared: VecDeque<Duration>,
    alone: VecDeque<Duration>,
    /// The lower quartile of the first and the median of the second.
    typical: (Option<Duration>, Option<Duration>),
}

impl Calm {
    /// Takes one tick's requests, with whether best-effort work ran beside them.
    pub fn observe(&mut self, now: Mono, pieces: &[Piece], is_shared: bool) {
        if self.requests.is_empty() {
            (self.began, self.was_shared) = (now, false);
        }
        pieces.iter().for_each(|piece| self.requests.merge(&piece.spans));
        self.was_shared |= is_shared;
        let lasted = now.since(self.began);
        if lasted >= LONGEST_STRETCH || lasted >= STRETCH.0 && self.requests.count() >= STRETCH.1 {
            let tails = if self.was_shared { &mut self.shared } else { &mut self.alone };
            tails.extend(std::mem::take(&mut self.requests).quantile(Quantile::P99));
            tails.drain(..tails.len().saturating_sub(STRETCHES));
            self.typical = (nth_part(&self.shared, 4), nth_part(&self.alone, 2));
        }
    }

    /// The target to protect it by, for a dependent with target `theirs`. `held` is the one in force.
    pub fn target(&self, theirs: Target, held: Option<Target>) -> Target {
        let (shared, alone) = self.typical;
        let doubtful = theirs.latency.mul_f64(DOUBTFUL_CALM);
        let calm = alone.unwrap_or(shared.map_or(doubtful, |tail| tail.min(doubtful)));
        let latency = calm + theirs.latency.mul_f64(ALLOWANCE);
        let is_near = |held: &Target| {
            let ratio = held.latency.div_duration_f64(latency);
            held.quantile == theirs.quantile && (1.0 / STEP..STEP).contains(&ratio)
        };
        // Events print it, so it is in tenths of a millisecond.
        let latency = Duration::from_micros(100 * (latency.as_micros() as u64).div_ceil(100));
        held.filter(is_near).unwrap_or(Target { latency, ..theirs })
    }
}

fn nth_part(tails: &VecDeque<Duration>, parts: usize) -> Option<Duration> {
    let mut sorted = Vec::from_iter(tails.iter().copied());
    sorted.sort_unstable();
    sorted.get(sorted.len().saturating_sub(1) / parts).copied()
}

impl Piece {
    /// Counts its requests against `target`, by their durations alone. The errors of a database are
    /// mostly its callers' own, and no throttle would cure them.
    pub fn judge(&mut self, target: Target) {
        let mut recorder = Recorder::new(&[target]);
        for (bucket, count) in self.spans.histogram().buckets() {
            recorder.record_many(bucket.estimate(), false, count);
        }
        self.spans = recorder.summary();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THEIRS: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(30) };

    fn piece(millis: u64) -> Piece {
        let mut recorder = Recorder::new(&[]);
        recorder.record_many(Duration::from_millis(millis), true, 100);
        Piece { second: 0, at: Mono(0), spans: recorder.summary() }
    }

    /// The target in whole milliseconds after spells of (seconds, latency, beside batch work).
    fn target_after(spells: &[(u64, u64, bool)]) -> u128 {
        let (mut calm, mut now) = (Calm::default(), Mono(0));
        for &(seconds, millis, is_shared) in spells {
            for _ in 0..seconds {
                now = now + Duration::from_secs(1);
                calm.observe(now, &[piece(millis)], is_shared);
            }
        }
        (calm.target(THEIRS, None).latency.as_micros() + 500) / 1000
    }

    #[test]
    fn lasting_harm_does_not_become_the_norm_but_a_tasks_own_slowness_does() {
        assert_eq!(target_after(&[(12, 2, false), (3000, 200, true)]), 12);
        assert_eq!(target_after(&[(40, 2, true), (40, 200, true)]), 12);
        assert_eq!(target_after(&[(3000, 200, true)]), 25);
        assert_eq!(target_after(&[(12, 40, false)]), 50);
    }

    #[test]
    fn requests_are_judged_by_their_durations_alone() {
        let missed = |millis| {
            let mut piece = piece(millis);
            piece.judge(THEIRS);
            piece.spans.tally(THEIRS).unwrap().missed
        };
        assert_eq!([missed(29), missed(31)], [0, 100]);
    }
}

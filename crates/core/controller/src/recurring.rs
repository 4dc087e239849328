//! Noticing misses that keep coming, though few windows in a row are bad.
//!
//! One second of a quiet service says little: at 40 requests a second, a p99 that is over target for
//! minutes leaves most windows clean. So misses are pooled, and one past incident is told from a habit.

use tailbound_model::{Quantile, Target};
use tailbound_sketch::Tally;

use crate::windows::{Window, Windows};

/// The fewest and most windows that are pooled.
pub(crate) const POOLED: (i64, i64) = (10, 60);
/// Windows are pooled until the target allows this many misses among them.
const ALLOWED: f64 = 24.0;
/// This share of the allowed misses is too close to tell from a breach.
const CLOSE: f64 = 0.75;
/// Misses with at most this many clean windows between them are one episode.
const SAME_EPISODE: usize = 1;
/// The habit is over after this many times the usual gap between episodes, and this many windows.
const CLEAN_GAPS: usize = 4;
const CLEAN_WINDOWS: usize = 5;
/// How often a window's queues are sampled.
const SAMPLES: u64 = 10;

/// A task's misses, pooled over enough windows to judge even a quiet service by.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Recurring {
    /// The share of its requests that missed a target, or of the time that they queued too long.
    pub late_share: f32,
    pub seconds: u8,
    /// Whether that is over the target beyond chance.
    pub sure: bool,
}

/// One window's requests, or samples of its queues.
#[derive(Clone, Copy, Default)]
pub(crate) struct Count {
    pub judged: u64,
    pub missed: u64,
}

/// The worst habit among the latest `warm` windows, in their requests or their queues.
pub(crate) fn find(windows: &Windows, targets: &[Target], warm: i64) -> Option<Recurring> {
    let spans = targets.iter().map(|&target| {
        pool(target.quantile, warm, |back| Some(requests(windows.get(back)?, target)))
    });
    // So few samples cannot show a rarer quantile.
    let rarest = targets.iter().map(|target| target.quantile).max()?.min(Quantile::P99);
    let queues = pool(rarest, warm, |back| {
        Some(Count { judged: SAMPLES, missed: windows.get(back)?.close_ticks.into() })
    });
    worst(spans.chain([queues]))
}

/// The surest of `habits`, and then the one with the most misses.
pub(crate) fn worst(habits: impl IntoIterator<Item = Option<Recurring>>) -> Option<Recurring> {
    let found = habits.into_iter().flatten();
    found.max_by(|a, b| a.sure.cmp(&b.sure).then(a.late_share.total_cmp(&b.late_share)))
}

fn requests(window: &Window, target: Target) -> Count {
    let count = |tally: &Tally| Count { judged: tally.judged, missed: tally.missed };
    window.spans.tally(target).map(count).unwrap_or_default()
}

/// The habit in what `count` gives for each of the latest `warm` windows, by how far back it is.
pub(crate) fn pool(
    quantile: Quantile,
    warm: i64,
    count: impl Fn(i64) -> Option<Count>,
) -> Option<Recurring> {
    let (mut counts, mut judged) = (Vec::new(), 0);
    for back in 0..warm.min(POOLED.1) {
        if back >= POOLED.0 && allowed(quantile, judged) >= ALLOWED {
            break;
        }
        counts.push(count(back).unwrap_or_default());
        judged += counts[back as usize].judged;
    }
    judge(&counts, quantile)
}

fn allowed(quantile: Quantile, judged: u64) -> f64 {
    (1.0 - quantile.share()) * judged as f64
}

/// `counts` has the latest window first.
fn judge(counts: &[Count], quantile: Quantile) -> Option<Recurring> {
    let missing: Vec<usize> = (0..counts.len()).filter(|&back| counts[back].missed > 0).collect();
    let episodes = missing.chunk_by(|later, earlier| earlier - later <= SAME_EPISODE + 1);
    let episodes: Vec<u64> =
        episodes.map(|run| run.iter().map(|&n| counts[n].missed).sum()).collect();
    let (latest, earliest) = (*missing.first()?, *missing.last()?);
    let usual_gap = (earliest - latest).checked_div(episodes.len() - 1).unwrap_or(0);
    if latest >= CLEAN_WINDOWS.max(CLEAN_GAPS * usual_gap) {
        return None;
    }
    let (missed, judged) = (episodes.iter().sum::<u64>(), counts.iter().map(|c| c.judged).sum());
    let allowed = allowed(quantile, judged).max(4.0);
    // Misses in most windows are a habit as they stand. Otherwise the worst episode is let off.
    let steady = missing.len() * 3 >= counts.len() * 2;
    let worst =
        if steady { counts.iter().map(|c| c.missed).max() } else { episodes.into_iter().max() };
    let others = (missed - worst?) as f64;
    (missed as f64 >= CLOSE * allowed && others >= allowed / 2.0).then(|| Recurring {
        late_share: missed as f32 / judged as f32,
        seconds: counts.len() as u8,
        sure: missed >= quantile.convincing(judged) && others > allowed && latest < CLEAN_WINDOWS,
    })
}

//! Counts a program's requests beside those of its control: a replica of an earlier program.
//!
//! An outage, a surge or a cold start reaches both, so none of them needs to be recognised.

use tailbound_ledger::{Job, Score, Scores};
use tailbound_model::Quantile;
use tailbound_wire::Totals;

use super::{
    compare::{Case, LEAST_REQUESTS, is_clearly_worse, judge, requests_needed},
    excuse::Reading,
};
use crate::{Survey, health::most, measured::Replica};

/// An outage that both have shared counts for at most this many seconds, or a long one would shield a
/// bad program for long after it.
const SHARED_SECONDS: u32 = 30;
/// A program that fails more often than this is suspected, however badly the one before did.
const WORST_BASELINE: f64 = 1.0 / 3.0;

/// Both sides' requests since the control began to serve.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Contest {
    pub(crate) accused: Totals,
    pub(crate) control: Totals,
}

impl Contest {
    pub(crate) fn of(scores: &Scores) -> Self {
        let accused = tried(scores).map(|it| it.tried).fold(Totals::default(), Totals::beside);
        Self { accused, control: scores.control.map(|(_, it)| it.own).unwrap_or_default() }
    }

    /// Whether the control has had the same trouble.
    pub(crate) fn is_shared(&self) -> bool {
        self.accused.missed > 0 && 2.0 * self.control.missed_share() >= self.accused.missed_share()
    }
}

fn tried(scores: &Scores) -> impl Iterator<Item = &Score> {
    scores.replicas.values().filter(|it| !it.is_old && it.tried.requests > 0)
}

/// Misses at a minority of the replicas may be their hosts' fault.
fn is_common(scores: &Scores) -> bool {
    most(tried(scores).map(|it| it.tried.bad_seconds > 1))
}

/// Whether the program misses enough to call for a control. A few requests of the one before, or
/// none, set no bar, and the promise does instead.
pub(super) fn is_suspected(scores: &Scores, baseline: Totals, quantile: Quantile) -> bool {
    let cap = |count: u64| count.min((WORST_BASELINE * baseline.requests as f64) as u64);
    let bar = match baseline.requests >= LEAST_REQUESTS {
        true => Totals { failed: cap(baseline.failed), missed: cap(baseline.missed), ..baseline },
        false => Totals { requests: requests_needed(quantile), ..Totals::default() },
    };
    is_common(scores) && judge(&Contest::of(scores).accused, &bar, quantile) == Case::Worse
}

pub(super) fn loses_to_control(scores: &Scores, quantile: Quantile) -> bool {
    let Contest { accused, control } = Contest::of(scores);
    is_common(scores) && is_clearly_worse(&accused, &control, quantile)
}

/// Begins the counts anew if a control has come or gone. Trouble that the last one shared is forgotten.
pub(super) fn follow(scores: &mut Scores, control: Option<&Replica>) {
    if scores.control.map(|(task, _)| task) == control.map(|it| it.task.id) {
        return;
    }
    let was_shared = scores.control.is_some() && Contest::of(scores).is_shared();
    for score in scores.replicas.values_mut() {
        score.tried = Totals::default();
        if was_shared && !score.is_old {
            score.own = Totals::default();
        }
    }
    scores.control = control.map(|it| (it.task.id, Score::default()));
}

/// Adds the latest `readings` of the program's replicas, and that of the `control` if there is one.
pub(super) fn count(
    survey: &Survey,
    (job, scores): (&Job, &mut Scores),
    readings: &[Reading],
    control: Option<(Score, Reading)>,
) {
    let rival = control.as_ref().map(|(_, it)| it.replica);
    let serves = |it: &Replica| it.is_ready() && it.measured.is_some_and(|(it, _)| !it.warming);
    if let Some((mut score, reading)) = control.as_ref().map(|(score, it)| (*score, it)) {
        // A balancer sends a faster program more requests, until it is as slow.
        let is_unfair = reading.is_mostly_late()
            && readings.iter().all(|it| reading.has_more_load_than(job, it.replica));
        if serves(reading.replica) && !is_unfair {
            score.own = score.own.then(reading.more);
        }
        scores.control = Some((reading.replica.task.id, score));
    }
    for reading in readings.iter().filter(|_| rival.is_none_or(serves)) {
        let is_unfair = survey.blames_the_host(reading)
            || rival.is_some_and(|it| reading.has_more_load_than(job, it));
        if let Some(score) = scores.replicas.get_mut(&reading.replica.task.id)
            && !(is_unfair && reading.more.missed > 0)
        {
            score.tried = score.tried.then(reading.more);
        }
    }
    if let Some((_, score)) = &mut scores.control
        && score.own.bad_seconds >= SHARED_SECONDS
        && score.own.missed_share() >= 0.5
    {
        halve(&mut score.own);
        scores.replicas.values_mut().for_each(|it| halve(&mut it.tried));
    }
}

fn halve(it: &mut Totals) {
    for count in [&mut it.requests, &mut it.failed, &mut it.missed, &mut it.clean] {
        *count /= 2;
    }
    it.bad_seconds /= 2;
}

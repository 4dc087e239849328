//! The limit that all the steps of a load test show together, and the rate to offer below it.
//!
//! A machine's speed drifts by a tenth within seconds, so any one step is lucky or unlucky. Each
//! step gives an estimate of the limit instead, and the offer lies below their mean by their scatter.
//! `journal/load-tests.md` has the rivals, and `tests/offers.rs` scores a change of these constants.

use tailbound_model::{Origin, Point};

/// Near its target, a tail grows about as this power of the rate.
const STEEPNESS: f32 = 4.0;
/// A tail outside these shares of its target says only on which side of the limit the step was.
const TAILS: [f32; 2] = [0.4, 2.5];
/// The offer is this many standard deviations under the limit, within the next shares of it. Steps
/// start with an empty queue, which flatters them, and a sweep would find the least share too low.
const DEVIATIONS: f32 = 1.8;
const SHARES: [f32; 2] = [0.78, 0.85];

/// The rate at which a step is as likely to miss as to hold, and the rate to offer.
fn limit_and_offer(steps: &[Point]) -> (f32, f32) {
    let log_limit =
        |step: &Point| step.rate.ln() - step.tail.clamp(TAILS[0], TAILS[1]).ln() / STEEPNESS;
    let count = steps.len() as f32;
    let mean = steps.iter().map(log_limit).sum::<f32>() / count;
    let variance = steps.iter().map(|step| (log_limit(step) - mean).powi(2)).sum::<f32>() / count;
    let share = (-DEVIATIONS * variance.sqrt()).exp().clamp(SHARES[0], SHARES[1]);
    (mean.exp(), share * mean.exp())
}

/// What `steps` show, in rising order of rate: the offer, the cost of a rate that is too near the
/// limit to offer, and the miss beyond it. The last is left out unless they have `met_limit`.
pub(crate) fn findings(steps: &[Point], met_limit: bool) -> Vec<Point> {
    let by_rate = |a: &&Point, b: &&Point| a.rate.total_cmp(&b.rate);
    let [held, missed] = [true, false].map(|held| steps.iter().filter(move |it| it.held == held));
    // A miss spent its CPU on fewer requests than were sent.
    let knee = |miss: &Point, rate| Point { rate, cores: 0.0, ..*miss };
    let Some(top) = held.clone().max_by(by_rate) else {
        let lowest = missed.min_by(by_rate).filter(|_| met_limit);
        return lowest.map(|miss| knee(miss, miss.rate)).into_iter().collect();
    };
    // Steps that all held are far from the limit, and the highest knows the most.
    let (limit, offer) =
        limit_and_offer(if missed.clone().count() > 0 { steps } else { std::slice::from_ref(top) });
    let cost = held.clone().map(|it| it.cores / it.rate).sum::<f32>() / held.clone().count() as f32;
    let at = |rate: f32| {
        let above = held.clone().filter(|it| it.rate >= rate).min_by(by_rate).unwrap_or(top);
        let (rate, fitted) = (rate.min(top.rate), (rate.min(top.rate) / limit).powf(STEEPNESS));
        Point { rate, cores: cost * rate, tail: above.tail.max(fitted.min(1.0)), ..*above }
    };
    let mut points = vec![at(offer)];
    points.extend((offer < top.rate).then(|| Point { origin: Origin::CpuOnly, ..at(limit) }));
    let distance = |miss: &Point| (miss.rate / limit).ln().abs();
    let nearest = missed.min_by(|a, b| distance(a).total_cmp(&distance(b))).filter(|_| met_limit);
    points.extend(nearest.map(|miss| knee(miss, miss.rate.max(limit))));
    points
}

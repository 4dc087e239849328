//! The hypotheses about one cause of harm, and what each predicts.
//!
//! A hypothesis is a shape and a threshold: the rate of use at which the service reaches its target.
//! Rates lie on a ladder with four steps to each doubling, and a threshold on every other step.

use tailbound_model::{JobId, Resource};

use super::Policy;
use crate::Use;

pub(super) const STEPS: usize = 56;
pub(super) const THRESHOLDS: usize = STEPS / 2;
/// The ladder's lowest step. A job that may not have even that is frozen.
const BOTTOM: Use = Use { cpu: 0.012, disk: 2e6, network: 5e4 };
/// A sample's level is how many of these shares of the service's slack its tail has passed.
pub(super) const LEVELS: [f64; 7] = [0.2, 0.35, 0.5, 0.65, 0.8, 1.0, 2.5];
/// A sample of this level or more is an alarm.
pub(super) const ALARM: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    /// The tail rises in proportion to the use, and varies much from sample to sample.
    Noisy,
    /// It does so, and varies little.
    Steady,
    /// Little shows until the threshold.
    Cliff,
    /// Stalls of a fixed length come more often, as with large writes.
    Stalls,
    /// They come much more often as the host fills up.
    Saturation,
    /// Nothing shows just now, but it comes back: with a burst of traffic, or a phase of the job.
    Dormant,
}

pub(super) const SHAPES: [Shape; 6] =
    [Shape::Noisy, Shape::Steady, Shape::Cliff, Shape::Stalls, Shape::Saturation, Shape::Dormant];
pub(super) const HYPOTHESES: usize = SHAPES.len() * THRESHOLDS;

/// One job's use of a resource, or with `None` that of all best-effort work together.
pub(super) type Cause = (Option<JobId>, Resource);

/// Turns rates into steps and back, given the cores that best-effort work could use, if known.
///
/// The total use of the CPU is measured against what it leaves idle. So its cap follows the
/// services' own load, and the steps are finest where the host is nearly full.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ladder(pub Option<f64>);

/// A full host counts as leaving this share idle.
const FULL: f64 = 0.02;

impl Ladder {
    fn spare(self, cause: Cause) -> Option<f64> {
        self.0.filter(|_| cause == (None, Resource::Cache))
    }

    pub fn rate(self, cause: Cause, step: Option<usize>) -> f64 {
        let load = step.map_or(0.0, |step| BOTTOM.of(cause.1) * (step as f64 / 4.0).exp2());
        self.spare(cause).map_or(load, |spare| spare * (1.0 + FULL) * load / (1.0 + load))
    }

    /// The nearest step, unless the rate is far below the ladder.
    pub fn step(self, cause: Cause, rate: f64) -> Option<usize> {
        let load = |spare: f64| rate.min(spare) / (spare * (1.0 + FULL) - rate.min(spare));
        let step =
            (4.0 * (self.spare(cause).map_or(rate, load) / BOTTOM.of(cause.1)).log2()).round();
        (step >= -6.0).then(|| (step as usize).min(STEPS - 1))
    }
}

/// Where a hypothesis and a step of use lie in a table of [`Model`].
pub(super) fn index(hypothesis: usize, step: usize) -> usize {
    hypothesis / THRESHOLDS * 2 * STEPS + STEPS + step - 2 * (hypothesis % THRESHOLDS)
}

#[derive(Debug)]
pub(super) struct Model {
    pub policy: Policy,
    /// For each level, the chance that a cause keeps a sample at or below it.
    pub at_most: Vec<Vec<f32>>,
    /// The chance of an alarm in a sample of a quarter of a second, waking from dormancy included.
    pub alarms: Vec<f32>,
    priors: [Vec<f32>; 2],
}

impl Model {
    pub fn new(policy: Policy) -> Self {
        let passes = |shape: Shape, load: f64, level: f64| {
            let sigmoid = |x: f64, level: f64, slope: f64| 0.97 / (1.0 + (level / x).powf(slope));
            match shape {
                Shape::Noisy => sigmoid(load, level, policy.noisy_slope),
                Shape::Steady => sigmoid(load, level, policy.steady_slope),
                Shape::Cliff => {
                    sigmoid(load, 1.0, 2.0 * policy.steady_slope) * sigmoid(4.0, level, 2.0)
                }
                Shape::Stalls => sigmoid(load, 16.0, 1.0) * sigmoid(4.0, level, 2.0),
                Shape::Saturation => {
                    sigmoid(load, 4.0, policy.saturation_slope) * sigmoid(4.0, level, 2.0)
                }
                Shape::Dormant => 0.0,
            }
        };
        let table = |chance: &dyn Fn(Shape, f64) -> f64| -> Vec<f32> {
            let loads = (0..2 * STEPS).map(|steps| ((steps as f64 - STEPS as f64) / 4.0).exp2());
            let row = |shape| loads.clone().map(move |load| chance(shape, load) as f32);
            SHAPES.into_iter().flat_map(row).collect()
        };
        let at_most = LEVELS.into_iter().chain([f64::MAX]);
        // Harm from a trickle is improbable, and a job is not dormant until it has done harm.
        let prior = |(without, knee): (Shape, f32)| {
            let weight = |it: usize| match SHAPES[it / THRESHOLDS] {
                shape if shape == without || shape == Shape::Dormant => 0.0,
                Shape::Stalls => 1.0,
                _ => (2.0 * (it % THRESHOLDS) as f32 / knee).min(1.0).powf(knee / 6.0).max(1e-3),
            };
            let total: f32 = (0..HYPOTHESES).map(weight).sum();
            (0..HYPOTHESES).map(|it| weight(it) / total).collect()
        };
        Self {
            policy,
            at_most: at_most
                .map(|level| table(&|it, load| 1.0 - passes(it, load, level)))
                .collect(),
            alarms: table(&|shape, load| match shape {
                Shape::Dormant => passes(Shape::Steady, load, 1.0) / policy.dormancy,
                _ => passes(shape, load, 1.0),
            }),
            priors: [(Shape::Saturation, 12.0), (Shape::Stalls, 28.0)].map(prior),
        }
    }

    /// The prior over the hypotheses about a cause.
    pub fn prior(&self, cause: Cause) -> &[f32] {
        &self.priors[usize::from(cause == (None, Resource::Cache))]
    }
}

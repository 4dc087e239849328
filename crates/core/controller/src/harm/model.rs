//! The hypotheses about one cause of harm, and the ladder of rates that they are stated on.

use tailbound_model::{JobId, Resource};

use crate::Use;

/// The ladder has four steps to each doubling, and a threshold on every other step.
pub(super) const STEPS: usize = 56;
pub(super) const THRESHOLDS: usize = STEPS / 2;
/// Its lowest step. A job that may not have even that is frozen.
const BOTTOM: Use = Use { cpu: 0.012, disk: 2e6, network: 5e4 };
/// A full host counts as leaving this share of its cores idle.
const FULL: f64 = 0.02;

/// One job's use of a resource, or with `None` that of all best-effort work together.
pub(super) type Cause = (Option<JobId>, Resource);

/// A hypothesis is one of these shapes with a threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    /// The tail grows with the use, and has doubled at the threshold.
    Graded,
    /// Nothing shows until the threshold.
    Cliff,
    /// Stalls grow more frequent, as with large writes or a full host.
    Stalls,
}

pub(super) const SHAPES: [Shape; 3] = [Shape::Graded, Shape::Cliff, Shape::Stalls];
pub(super) const HYPOTHESES: usize = SHAPES.len() * THRESHOLDS;

/// A step's rate, as a multiple of the lowest.
pub(super) fn load(step: usize) -> f32 {
    (1 << (step / 4)) as f32 * [1.0, 1.189_207, std::f32::consts::SQRT_2, 1.681_793][step % 4]
}

/// The nearest step, unless the load is far below the ladder.
pub(super) fn step(load: f32) -> Option<usize> {
    (load > 0.3).then(|| ((4.0 * load.log2()).round() as usize).min(STEPS - 1))
}

/// By what factor a hypothesis has the tail change when the load goes `from` one value `to` another.
pub(super) fn ratio(hypothesis: usize, from: f32, to: f32) -> f32 {
    let threshold = load(2 * (hypothesis % THRESHOLDS));
    if hypothesis < THRESHOLDS { (threshold + to) / (threshold + from) } else { 1.0 }
}

/// The chance that it has a sample be an alarm out of the blue.
pub(super) fn hazard(cause: Cause, hypothesis: usize, used: f32) -> f32 {
    let load = used / load(2 * (hypothesis % THRESHOLDS));
    let odds = match SHAPES[hypothesis / THRESHOLDS] {
        Shape::Graded => return 0.0,
        Shape::Cliff => load.min(2.0).powi(20),
        Shape::Stalls if cause == (None, Resource::Cache) => (load / 4.0).powi(2),
        Shape::Stalls => load / 16.0,
    };
    0.97 * odds / (1.0 + odds)
}

/// A host that is more than half idle is not too full, whatever else is wrong.
pub(super) fn harmless_steps(cause: Cause) -> usize {
    if cause == (None, Resource::Cache) { 25 } else { 0 }
}

/// The prior over the hypotheses. Harm from a trickle is improbable, most of all that of the whole
/// host's CPU.
pub(super) fn prior(cause: Cause) -> [f32; HYPOTHESES] {
    let knees = if cause == (None, Resource::Cache) { [13.0, 16.0, 19.0] } else { [6.0; 3] };
    let weights: [f32; HYPOTHESES] = std::array::from_fn(|it| {
        let knee = knees[it / THRESHOLDS];
        let weight = ((it % THRESHOLDS + 1) as f32 / knee).min(1.0).powf(knee / 2.0);
        weight * [2.0, 1.0, 0.6][it / THRESHOLDS]
    });
    weights.map(|weight| weight / weights.iter().sum::<f32>())
}

/// Turns rates into loads and back, given the cores that best-effort work could use, if known.
///
/// The total use of the CPU is measured against what it leaves idle. So its cap follows the
/// services' own use, and the steps are finest where the host is nearly full.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ladder(pub Option<f64>);

impl Ladder {
    fn spare(self, cause: Cause) -> Option<f64> {
        self.0.filter(|_| cause == (None, Resource::Cache))
    }

    pub fn rate(self, cause: Cause, step: Option<usize>) -> f64 {
        let rate = step.map_or(0.0, |step| BOTTOM.of(cause.1) * f64::from(load(step)));
        self.spare(cause).map_or(rate, |spare| spare * (1.0 + FULL) * rate / (1.0 + rate))
    }

    pub fn load(self, cause: Cause, rate: f64) -> f32 {
        let odds = |spare: f64| rate.min(spare) / (spare * (1.0 + FULL) - rate.min(spare));
        (self.spare(cause).map_or(rate, odds) / BOTTOM.of(cause.1)) as f32
    }
}

//! The estimator: which cause brings a service trouble, and above what rate.
//!
//! It is a Bayesian filter. At most one cause is taken to be at work, so evidence against one clears
//! the others. Under every explanation the service also has trouble of its own, which comes in spells.

use std::collections::BTreeMap;

use tailbound_model::{JobId, Resource};

use super::Policy;

/// One job's use of a resource, or with `None` that of all best-effort work together.
pub(super) type Cause = (Option<JobId>, Resource);
pub(super) const ALL_CPU: Cause = (None, Resource::Cache);
/// Each cause's use, as a multiple of the least that a job can be held to.
pub(super) type Loads = BTreeMap<Cause, f64>;

/// A hypothesis is a shape and a threshold, of which there are two to each doubling of the load.
/// Trouble sets in at the threshold; or each unit of work may bring a stall, as a sync does; or latency
/// grows with the load, and has doubled at the threshold.
const THRESHOLDS: usize = 28;
const STALLS: usize = THRESHOLDS;
const GRADED: usize = 2 * THRESHOLDS;
const HYPOTHESES: usize = 3 * THRESHOLDS;

/// The rates of a service's own trouble, a second, and the prior for each.
const OWN: Spells = [0.002, 0.01, 0.05, 0.3, 2.0, 20.0];
const USUAL: Spells = [0.35, 0.3, 0.17, 0.1, 0.05, 0.03];
/// A probability for each rate in [`OWN`].
type Spells = [f64; 6];

pub(super) fn of(loads: &Loads, cause: Cause) -> f64 {
    loads.get(&cause).copied().unwrap_or(0.0)
}

fn threshold(hypothesis: usize) -> f64 {
    let step = hypothesis % THRESHOLDS;
    f64::from(1 << (step / 2)) * [1.0, std::f64::consts::SQRT_2][step % 2]
}

/// The trouble a second that a hypothesis expects of a load.
fn hazard(hypothesis: usize, load: f64) -> f64 {
    match (hypothesis, load / threshold(hypothesis)) {
        (..STALLS, load) => 3.0 * load.min(1.25).powi(8),
        (..GRADED, load) => (0.3 * load).min(20.0),
        _ => 0.0,
    }
}

/// Harm from a trickle is improbable, and no host is too full at half a core. Writers mostly stall.
fn prior(cause: Cause) -> [f64; HYPOTHESES] {
    let (knee, steep) = if cause == ALL_CPU { (48.0, 40) } else { (3.0, 3) };
    let shapes = [1.0, if cause.1 == Resource::Disk { 2.0 } else { 0.5 }, 1.0];
    let weight = |it| shapes[it / THRESHOLDS] * (threshold(it) / knee).min(1.0).powi(steep);
    let sum: f64 = (0..HYPOTHESES).map(weight).sum();
    std::array::from_fn(|it| weight(it) / sum)
}

fn blend(to: &mut Spells, kept: f64, added: f64, from: &Spells) {
    to.iter_mut().zip(from).for_each(|(to, from)| *to = *to * kept + added * from);
}

#[derive(Debug)]
struct Suspect {
    /// Its prior odds: when it is first tried, and of having changed since.
    odds: [f64; 2],
    prior: [f64; HYPOTHESES],
    masses: [Spells; HYPOTHESES],
}

#[derive(Debug)]
pub(super) struct Belief {
    suspects: BTreeMap<Cause, Suspect>,
    nothing: Spells,
    /// The service's own trouble: now, and in the long run.
    own: Spells,
    usual: Spells,
    /// How unlike that the latest trouble was, from 0 to 1.
    novelty: f64,
}

impl Default for Belief {
    fn default() -> Self {
        Self { suspects: BTreeMap::new(), nothing: USUAL, own: USUAL, usual: USUAL, novelty: 0.0 }
    }
}

impl Belief {
    pub fn causes(&self) -> impl Iterator<Item = Cause> {
        self.suspects.keys().copied()
    }

    /// Sets a cause's prior odds. What they rise by has not been tried yet.
    pub fn suspect(&mut self, cause: Cause, odds: [f64; 2]) {
        let new = || Suspect { odds: [0.0; 2], prior: prior(cause), masses: [[0.0; _]; _] };
        let suspect = self.suspects.entry(cause).or_insert_with(new);
        let added = odds[0] - std::mem::replace(&mut suspect.odds, odds)[0];
        if added > 0.0 {
            let rows = suspect.masses.iter_mut().zip(suspect.prior);
            rows.for_each(|(row, prior)| blend(row, 1.0, added * prior, &self.own));
            self.normalise();
        }
    }

    /// Drops the causes that `matches`. Whatever they explained stays explained.
    pub fn forget(&mut self, matches: impl Fn(Cause) -> bool) {
        let rows = self.suspects.extract_if(.., |&it, _| matches(it)).flat_map(|it| it.1.masses);
        rows.for_each(|row| blend(&mut self.nothing, 1.0, 1.0, &row));
    }

    /// The probability that trouble comes of a cause at this load, and is not the service's own.
    /// Graded harm counts in full if it lengthens requests by the share `excess`.
    pub fn blame(&self, cause: Cause, load: f64, excess: f64) -> f64 {
        let blame = |(it, row): (usize, &Spells)| {
            let shares = match (it, hazard(it, load)) {
                (..GRADED, hazard) => OWN.map(|own| hazard / (hazard + own * (1.0 - self.novelty))),
                _ => [(load / threshold(it) / excess).min(1.0).powi(2); _],
            };
            row.iter().zip(shares).map(|(mass, share)| mass * share).sum::<f64>()
        };
        self.suspects.get(&cause).map_or(0.0, |it| it.masses.iter().enumerate().map(blame).sum())
    }

    /// Bayes' rule, for a sample with no trouble or with trouble of some novelty. Meanwhile a spell
    /// may have ended, or a job may have changed.
    pub fn learn(&mut self, policy: &Policy, loads: &Loads, seconds: f64, trouble: Option<f64>) {
        let [spell, change, memory] =
            [policy.spell, policy.change, policy.memory].map(|time| seconds / (seconds + time));
        let (own, usual, alone) = (self.own, self.usual, OWN.map(|rate| (-rate * seconds).exp()));
        let odds = 1.0 + self.suspects.values().map(|it| it.odds[1]).sum::<f64>();
        let update = |row: &mut Spells, prior: f64, hazard: f64| {
            blend(row, 1.0 - change, change * prior / odds, &own);
            blend(row, 1.0 - spell, spell * row.iter().sum::<f64>(), &usual);
            let spared = (-hazard * seconds).exp();
            for (mass, alone) in row.iter_mut().zip(alone) {
                let calm = (alone * spared).max(policy.outliers);
                let own = (1.0 - alone) * spared / (1.0 - alone * spared);
                *mass *= trouble.map_or(calm, |novelty| (1.0 - calm) * (1.0 - novelty * own));
            }
        };
        update(&mut self.nothing, 1.0, 0.0);
        for (&cause, Suspect { odds, prior, masses }) in &mut self.suspects {
            let (load, rows) = (of(loads, cause), masses.iter_mut().enumerate());
            rows.for_each(|(it, row)| update(row, odds[1] * prior[it], hazard(it, load)));
        }
        self.normalise();
        self.novelty = trouble.unwrap_or(self.novelty);
        blend(&mut self.usual, 1.0 - memory, memory * 0.9, &self.own);
        blend(&mut self.usual, 1.0, memory * 0.1, &USUAL);
    }

    /// The same for a latency that has changed by the logarithm `change` since the loads `before`.
    pub fn compare(&mut self, policy: &Policy, loads: [&Loads; 2], change: f64, noise: f64) {
        // Student's t, with room for a shape that is not quite right. No one sample settles the matter.
        let fit = |expected: f64| {
            let variance = noise.powi(2) + (expected / 5.0).powi(2);
            policy.outliers + (1.0 + (change - expected).powi(2) / variance / 3.0).powi(-2)
        };
        for (&cause, suspect) in &mut self.suspects {
            let [from, to] = loads.map(|it| of(it, cause));
            for (it, row) in suspect.masses[GRADED..].iter_mut().enumerate() {
                let ratio = fit(((threshold(it) + to) / (threshold(it) + from)).ln()) / fit(0.0);
                *row = row.map(|mass| mass * ratio);
            }
        }
        self.normalise();
    }

    fn normalise(&mut self) {
        let (mut own, suspects) = (self.nothing, &mut self.suspects);
        suspects.values().flat_map(|it| &it.masses).for_each(|it| blend(&mut own, 1.0, 1.0, it));
        let scale = 1.0 / own.iter().sum::<f64>();
        let rows = suspects.values_mut().flat_map(|it| &mut it.masses);
        // Numbers near the least that a float can hold are slow.
        for row in rows.chain([&mut self.nothing, &mut own]) {
            *row = row.map(|mass| (mass * scale).max(1e-30));
        }
        self.own = own;
    }
}

//! The estimator: what harms one service, through which resource, and above what rate.
//!
//! It is a Bayesian filter over a few slots. Each slot holds one explanation: nothing, or one cause
//! with one hypothesis. Causes compete within a slot, so evidence against one clears the others.
//! Every explanation also counts the trouble that it leaves to the service itself.

use std::collections::BTreeMap;

use super::model::{
    self, ALARM, Cause, HYPOTHESES, LEVELS, Model, SHAPES, STEPS, Shape, THRESHOLDS,
};

/// Each slot's share of the prior. They differ so that no two settle on the same cause.
const SLOTS: [f32; 3] = [4.0 / 7.0, 2.0 / 7.0, 1.0 / 7.0];

/// An explanation's probability; then, times that, the samples of each level that it leaves to the
/// service. In this form explanations merge by addition.
type Mass = [f32; LEVELS.len() + 1];

fn add(to: &mut Mass, from: &Mass, share: f32) {
    to.iter_mut().zip(from).for_each(|(to, from)| *to += from * share);
}

/// What is believed of one cause.
#[derive(Debug)]
struct Suspect {
    /// The prior odds.
    odds: f32,
    masses: [Vec<Mass>; SLOTS.len()],
}

#[derive(Debug)]
pub(super) struct Belief {
    suspects: BTreeMap<Cause, Suspect>,
    nothing: [Mass; SLOTS.len()],
    /// For each level, how many samples were at or below it.
    samples: Mass,
    /// The explanation that leaves every sample to the service. Faded evidence returns to it.
    innocent: Mass,
    /// Its alarms and its samples when no job was running.
    alone: [f32; 2],
}

impl Default for Belief {
    fn default() -> Self {
        let certain = std::array::from_fn(|index| f32::from(index == 0));
        Self {
            suspects: BTreeMap::new(),
            nothing: [certain; _],
            samples: Mass::default(),
            innocent: certain,
            alone: [0.0; 2],
        }
    }
}

impl Belief {
    pub fn causes(&self) -> impl Iterator<Item = Cause> {
        self.suspects.keys().copied()
    }

    /// Begins to suspect a cause with these prior odds, or changes them. Returns whether it did either.
    pub fn suspect(&mut self, model: &Model, cause: Cause, odds: f64) -> bool {
        let odds = odds as f32;
        if let Some(suspect) = self.suspects.get_mut(&cause) {
            let factor = odds / std::mem::replace(&mut suspect.odds, odds);
            if factor != 1.0 {
                suspect.masses.iter_mut().flatten().flatten().for_each(|it| *it *= factor);
                self.normalise();
            }
            return factor != 1.0;
        }
        let masses = std::array::from_fn(|_| vec![Mass::default(); HYPOTHESES]);
        self.suspects.insert(cause, Suspect { odds, masses });
        self.raise(cause, |it| odds * model.prior(cause)[it]);
        true
    }

    /// Adds odds that a suspect's threshold is near `step`.
    pub fn expect(&mut self, cause: Cause, step: usize, odds: f64) {
        let near = |it: usize| match SHAPES[it / THRESHOLDS] {
            Shape::Noisy | Shape::Steady | Shape::Cliff => {
                1.0 / (8 + (2 * (it % THRESHOLDS)).abs_diff(step).pow(3)) as f32
            }
            _ => 0.0,
        };
        let total: f32 = (0..HYPOTHESES).map(near).sum();
        self.raise(cause, |it| odds as f32 * near(it) / total);
    }

    fn raise(&mut self, cause: Cause, odds: impl Fn(usize) -> f32) {
        let slots = self.suspects.get_mut(&cause).into_iter().flat_map(|it| &mut it.masses);
        for ((masses, nothing), share) in slots.zip(&self.nothing).zip(SLOTS) {
            masses
                .iter_mut()
                .enumerate()
                .for_each(|(it, mass)| add(mass, nothing, share * odds(it)));
        }
        self.normalise();
    }

    /// Drops a cause that has left. Whatever it explained stays explained.
    pub fn forget(&mut self, cause: Cause) {
        let slots = self.suspects.remove(&cause).into_iter().flat_map(|it| it.masses);
        for (masses, nothing) in slots.zip(&mut self.nothing) {
            masses.iter().for_each(|mass| add(nothing, mass, 1.0));
        }
    }

    fn slot(&mut self, slot: usize) -> impl Iterator<Item = &mut Mass> {
        let suspects = self.suspects.values_mut().flat_map(move |it| &mut it.masses[slot]);
        suspects.chain([&mut self.nothing[slot]])
    }

    fn normalise(&mut self) {
        for slot in 0..SLOTS.len() {
            let scale = 1.0 / self.slot(slot).map(|mass| mass[0]).sum::<f32>();
            // Numbers near the least that a float can hold are slow.
            let scaled = |it: f32| if it > 1e-20 { it * scale } else { 0.0 };
            self.slot(slot).for_each(|mass| *mass = mass.map(scaled));
        }
    }

    /// Lets `seconds` pass: evidence fades, harmless jobs may change, and harm may change its form.
    pub fn age(&mut self, model: &Model, seconds: f64) {
        let policy = &model.policy;
        let times = [policy.memory, policy.change, policy.phase, policy.dormancy];
        let [fade, change, phase, wake] = times.map(|time| (seconds / (seconds + time)) as f32);
        let ordinary = policy.prior as f32;
        for (slot, share) in SLOTS.into_iter().enumerate() {
            let nothing = self.nothing[slot];
            for (&cause, Suspect { odds, masses }) in &mut self.suspects {
                let before = masses[slot].clone();
                for (it, mass) in before.iter().enumerate() {
                    let prior = share * model.prior(cause)[it];
                    let lost = (prior * odds.min(ordinary) - mass[0] / nothing[0]).max(0.0);
                    let mut flow = |to: usize, share: f32| {
                        add(&mut masses[slot][to], mass, share);
                        add(&mut masses[slot][it], mass, -share);
                    };
                    let threshold = it % THRESHOLDS;
                    let of = |shape: Shape| shape as usize * THRESHOLDS + threshold;
                    // Only harm that has shown itself changes its form.
                    if mass[0] > prior * *odds {
                        if SHAPES[it / THRESHOLDS] == Shape::Dormant {
                            flow(of(Shape::Noisy), wake / 2.0);
                            flow(of(Shape::Cliff), wake / 2.0);
                        } else if it < of(Shape::Stalls) - threshold {
                            flow(of(Shape::Dormant), phase);
                        }
                    }
                    add(&mut masses[slot][it], mass, -fade);
                    add(&mut masses[slot][it], &nothing, fade * prior * *odds + change * lost);
                    add(&mut self.nothing[slot], &self.innocent, fade * mass[0]);
                }
            }
            self.slot(slot).for_each(|mass| mass[1..].iter_mut().for_each(|it| *it *= 1.0 - fade));
        }
        self.innocent[1..].iter_mut().for_each(|it| *it *= 1.0 - fade);
        self.alone = self.alone.map(|count| count * (1.0 - fade));
        self.samples = self.samples.map(|count| count * (1.0 - fade));
    }

    /// Bayes' rule, for a sample of this `level` while each cause was at the step that `used` gives.
    /// Returns the probability that the service did not reach that level by itself.
    pub fn learn(
        &mut self,
        model: &Model,
        (level, lately, seconds): (usize, f64, f64),
        used: &BTreeMap<Cause, usize>,
    ) -> f64 {
        let policy = &model.policy;
        let steps: Vec<_> = self.causes().map(|cause| used.get(&cause).copied()).collect();
        // The chances that one hypothesis keeps a sample below the level, and at or below it.
        let chances = |it: usize, step: Option<usize>| {
            let at_most =
                |level: usize| step.map_or(1.0, |at| model.at_most[level][model::index(it, at)]);
            [level.checked_sub(1).map_or(0.0, at_most), at_most(level)]
        };
        let expected = |belief: &Self, slot: usize| {
            let mut sum = chances(0, None).map(|chance| chance * belief.nothing[slot][0]);
            for (suspect, &step) in belief.suspects.values().zip(&steps) {
                for (it, mass) in suspect.masses[slot].iter().enumerate() {
                    sum = [0, 1].map(|side| sum[side] + mass[0] * chances(it, step)[side]);
                }
            }
            sum
        };
        let guess = policy.own_weight as f32;
        let per_trial: Mass = std::array::from_fn(|it| {
            let usual =
                (policy.own_alarms * seconds).powf(it.min(ALARM) as f64 / ALARM as f64) as f32;
            1.0 / (self.samples[it] + guess / usual)
        });
        // Its own alarms would fit any evidence, so only those that it has alone can raise their limit.
        if used.is_empty() {
            self.alone = [self.alone[0] + f32::from(level >= ALARM), self.alone[1] + 1.0];
        }
        let usual = (guess + self.alone[0])
            / (guess / (policy.own_alarms * seconds) as f32 + self.alone[1]);
        let most =
            |it: usize| if it < ALARM { 0.99 } else { (policy.own_most as f32 * usual).min(0.99) };
        let mut slots: [_; SLOTS.len()] = std::array::from_fn(|slot| expected(self, slot));
        let mut own_share = 0.0;
        let echo = |level: usize| {
            1.0 - LEVELS
                .get(level)
                .map_or(0.0, |at| policy.echo / (1.0 + (at / lately).powf(policy.noisy_slope)))
                as f32
        };
        let echo = [level.checked_sub(1).map_or(0.0, echo), echo(level)];
        for slot in 0..SLOTS.len() {
            slots[slot] = echo;
            let others = [0, 1].map(|side| slots.iter().map(|it| it[side]).product::<f32>());
            let (mut own_sum, mut sum) = (0.0, 0.0);
            let mut update = |mass: &mut Mass, [below, within]: [f32; 2]| {
                let per_mass = 1.0 / mass[0].max(f32::MIN_POSITIVE);
                let own = |it: usize| ((guess + mass[it] * per_mass) * per_trial[it]).min(most(it));
                let spared: f32 = (level + 1..mass.len()).map(|it| 1.0 - own(it)).product();
                let (below, within) = (spared * others[0] * below, spared * others[1] * within);
                let by_itself = mass[0] * within * own(level);
                let likelihood = within - below * (1.0 - own(level));
                *mass = mass.map(|it| it * likelihood);
                mass[level] += if level > 0 { by_itself } else { 0.0 };
                (own_sum, sum) = (own_sum + by_itself, sum + mass[0]);
            };
            update(&mut self.nothing[slot], chances(0, None));
            for (suspect, &step) in self.suspects.values_mut().zip(&steps) {
                let masses = suspect.masses[slot].iter_mut().enumerate();
                masses.for_each(|(it, mass)| update(mass, chances(it, step)));
            }
            own_share += SLOTS[slot] * own_sum / sum;
            slots[slot] = expected(self, slot).map(|chance| chance / sum);
        }
        let echoed = 1.0 - echo[0] / echo[1];
        let own = (guess + self.innocent[level]) * per_trial[level];
        self.innocent[level] += if level > 0 { own / (own + echoed * (1.0 - own)) } else { 0.0 };
        self.samples[level..].iter_mut().for_each(|count| *count += 1.0);
        self.normalise();
        f64::from(1.0 - own_share)
    }

    /// The probability of each hypothesis about a cause.
    pub fn weights(&self, cause: Cause) -> [f32; HYPOTHESES] {
        let slots = self.suspects.get(&cause).map_or(&[][..], |it| &it.masses);
        std::array::from_fn(|it| slots.iter().map(|masses| masses[it][0]).sum())
    }

    /// For each step of use, the mean over the hypotheses of `cost`, a table like the model's.
    pub fn mean(&self, cause: Cause, cost: &[f32]) -> [f32; STEPS] {
        let mut means = [0.0; STEPS];
        for (it, weight) in self.weights(cause).into_iter().enumerate() {
            let costs = &cost[model::index(it, 0)..][..STEPS];
            means.iter_mut().zip(costs).for_each(|(mean, cost)| *mean += weight * cost);
        }
        means
    }
}

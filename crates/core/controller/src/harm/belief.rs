//! The estimator: what harms one service, through which resource, and above what rate.
//!
//! It is a Bayesian filter over a few slots. Each slot holds one explanation: nothing, or one cause
//! with one hypothesis. Causes compete within a slot, so evidence against one clears the others.
//! Only two things are evidence: how the tail changes when use changes, and alarms out of the blue.
//! Every explanation counts the alarms that it leaves to the service itself.

use std::collections::BTreeMap;

use super::{
    Policy,
    model::{self, Cause, HYPOTHESES, THRESHOLDS},
};

/// Each slot's share of the prior. They differ so that no two settle on the same cause.
const SLOTS: [f32; 3] = [4.0 / 7.0, 2.0 / 7.0, 1.0 / 7.0];

/// An explanation's probability, and that times its own alarms. In this form they merge by addition.
type Mass = [f32; 2];

fn add(to: &mut Mass, from: Mass, share: f32) {
    *to = [to[0] + from[0] * share, to[1] + from[1] * share];
}

#[derive(Debug)]
struct Suspect {
    odds: f32,
    prior: [f32; HYPOTHESES],
    masses: [[Mass; HYPOTHESES]; SLOTS.len()],
}

#[derive(Debug)]
pub(super) struct Belief {
    suspects: BTreeMap<Cause, Suspect>,
    nothing: [Mass; SLOTS.len()],
}

impl Default for Belief {
    fn default() -> Self {
        Self { suspects: BTreeMap::new(), nothing: [[1.0, 0.0]; _] }
    }
}

impl Belief {
    /// Each cause, with the probability of each hypothesis about it.
    pub fn weights(&self) -> impl Iterator<Item = (Cause, [f32; HYPOTHESES])> {
        let sum =
            |it: &Suspect| std::array::from_fn(|n| it.masses.iter().map(|slot| slot[n][0]).sum());
        self.suspects.iter().map(move |(&cause, suspect)| (cause, sum(suspect)))
    }

    /// Begins to suspect a cause with these prior odds, or changes them. Returns whether it did either.
    pub fn suspect(&mut self, cause: Cause, odds: f32) -> bool {
        let Some(suspect) = self.suspects.get_mut(&cause) else {
            let prior = model::prior(cause);
            self.suspects.insert(cause, Suspect { odds, prior, masses: [[[0.0; _]; _]; _] });
            self.raise(cause, prior.map(|it| odds * it));
            return true;
        };
        let factor = odds / std::mem::replace(&mut suspect.odds, odds);
        if factor != 1.0 {
            suspect
                .masses
                .as_flattened_mut()
                .as_flattened_mut()
                .iter_mut()
                .for_each(|it| *it *= factor);
            self.normalise();
        }
        factor != 1.0
    }

    /// Adds to the odds of a suspect's hypotheses.
    pub fn raise(&mut self, cause: Cause, odds: [f32; HYPOTHESES]) {
        let slots = self.suspects.get_mut(&cause).into_iter().flat_map(|it| &mut it.masses);
        for ((masses, nothing), share) in slots.zip(self.nothing).zip(SLOTS) {
            masses.iter_mut().zip(odds).for_each(|(mass, odds)| add(mass, nothing, share * odds));
        }
        self.normalise();
    }

    /// Drops a cause that has left. Whatever it explained stays explained.
    pub fn forget(&mut self, cause: Cause) {
        let slots = self.suspects.remove(&cause).into_iter().flat_map(|it| it.masses);
        slots.zip(&mut self.nothing).for_each(|(all, to)| all.map(|mass| add(to, mass, 1.0))[0]);
    }

    fn normalise(&mut self) {
        for (slot, nothing) in self.nothing.iter_mut().enumerate() {
            let all = self.suspects.values_mut().flat_map(|it| &mut it.masses[slot]);
            let mut all: Vec<_> = all.chain([nothing]).collect();
            let scale = 1.0 / all.iter().map(|mass| mass[0]).sum::<f32>();
            // Numbers near the least that a float can hold are slow.
            all.iter_mut().for_each(|mass| **mass = mass.map(|it| (it * scale).max(1e-20)));
        }
    }

    /// Lets `seconds` pass: evidence fades, and a job that was harmless may have changed. What fades
    /// returns to the explanation that all the `alarms` were the service's own. A cause that
    /// is `untried` fades fast, or the calm while it is held would be taken for proof for ever.
    pub fn age(
        &mut self,
        policy: &Policy,
        seconds: f64,
        alarms: f32,
        untried: impl Fn(Cause) -> bool,
    ) {
        let [fade, change] =
            [policy.memory, policy.change].map(|time| (seconds / (seconds + time)) as f32);
        for (slot, (nothing, share)) in self.nothing.iter_mut().zip(SLOTS).enumerate() {
            let before = *nothing;
            for (&cause, Suspect { odds, prior, masses }) in &mut self.suspects {
                let is_likely = masses.as_flattened().iter().map(|mass| mass[0]).sum::<f32>()
                    > odds.max(policy.risk as f32 * 0.75);
                for (it, (mass, prior)) in masses[slot].iter_mut().zip(*prior).enumerate() {
                    // Harm that is graded can be found again at no cost, and a mere suspicion must be tried.
                    let graded = if it < THRESHOLDS {
                        change / 2.0 / (2.0 * seconds as f32).max(1.0)
                    } else {
                        fade
                    };
                    let fade = match (untried(cause), is_likely) {
                        (true, _) => 2.0 * change.min(0.25),
                        (false, true) => graded,
                        (false, false) => change / 2.0,
                    };
                    let lost = (share * prior * odds.min(policy.prior as f32)
                        - mass[0] / before[0])
                        .max(0.0);
                    add(nothing, [1.0, alarms], fade * mass[0]);
                    *mass = [mass[0] * (1.0 - fade), mass[1] * (1.0 - fade).powi(2)];
                    add(mass, before, fade * share * prior * *odds + change * lost);
                }
            }
            nothing[1] *= 1.0 - fade;
        }
    }

    /// Bayes' rule. `effect` gives what a hypothesis predicts: a factor on the tail, and a chance of an
    /// alarm. `likelihood` takes both for all slots together, and the alarms left to the service so far.
    /// It returns the sample's likelihood, and the part of that in which it is one more of those.
    /// The result is the probability that it was.
    pub fn learn(
        &mut self,
        effect: impl Fn(Cause, usize) -> [f32; 2],
        likelihood: impl Fn([f32; 2], f32) -> [f32; 2],
    ) -> f32 {
        let effects =
            self.suspects.keys().map(|&cause| std::array::from_fn(|it| effect(cause, it)));
        let effects: Vec<[[f32; 2]; HYPOTHESES]> = effects.collect();
        let expected = |belief: &Self, slot: usize| {
            let masses = belief.suspects.values().flat_map(|it| &it.masses[slot]);
            masses.zip(effects.as_flattened()).fold([1.0, 0.0], |sum, (mass, [factor, hazard])| {
                [sum[0] + mass[0] * (factor.min(4.0) - 1.0), sum[1] + mass[0] * hazard]
            })
        };
        let mut slots: [_; SLOTS.len()] = std::array::from_fn(|slot| expected(self, slot));
        // Only the first slot keeps count, or each would find a culprit for the same old alarms.
        let (mut sums, mut alarms) = ([0.0; 2], None);
        for slot in 0..SLOTS.len() {
            let mut counted = 0.0;
            sums = [0.0; 2];
            slots[slot] = [1.0, 0.0];
            let join = |a: [f32; 2], b: [f32; 2]| [a[0] * b[0], a[1] + b[1] - a[1] * b[1]];
            let others = slots.into_iter().fold([1.0, 0.0], join);
            let masses = self.suspects.values_mut().flat_map(|it| &mut it.masses[slot]);
            for (mass, &effect) in
                masses.zip(effects.as_flattened()).chain([(&mut self.nothing[slot], &[1.0, 0.0])])
            {
                let [all, own] = likelihood(
                    join(others, effect),
                    alarms.unwrap_or(mass[1] / mass[0].max(1e-20)),
                );
                counted += mass[1] * all;
                add(&mut sums, [all, own], mass[0]);
                *mass = [mass[0] * all, mass[1] * all + mass[0] * own];
            }
            alarms = alarms.or(Some(counted / sums[0]));
            self.normalise();
            slots[slot] = expected(self, slot);
        }
        sums[1] / sums[0]
    }
}

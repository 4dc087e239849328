//! All that a host knows about one service, over its replicas here, and the risk that follows.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailbound_model::Mono;

use super::{
    Host, Policy,
    belief::Belief,
    model::{self, Cause, HYPOTHESES, STEPS, THRESHOLDS},
    watch::Observation,
};
use crate::{TICK, job::KNOBS, service::Service};

/// How many records are kept.
const RECORDS: usize = 64;
/// A cause is all but stopped below the first of these steps, and starved below the second.
const TRICKLE: usize = 8;
const STARVED: usize = 12;

pub(super) type Loads = BTreeMap<Cause, f32>;

/// That a job probably does harm above a step: as was found here before it left, or on other hosts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    pub cause: Cause,
    pub step: usize,
    pub confidence: f32,
    pub at: Mono,
}

/// For each step of a cause's use: the probability that it breaks the budget, and its risk. That counts
/// a hypothesis in full if it does so by far, and otherwise so that a certain one may just use it up.
pub(super) type Risks = [[f32; 2]; STEPS];

#[derive(Debug, Default)]
pub(super) struct Victim {
    belief: Belief,
    /// Newest first.
    pub records: VecDeque<Record>,
    pub risks: BTreeMap<Cause, Risks>,
    /// The most that the risks may add up to.
    pub limit: f32,
    pub thrift: f32,
    /// The windows that batch work has broken beyond its budget.
    spent: f64,
    /// The latest calm sample, with what ran; and when there was last any, and how many.
    pub calm: Observation,
    pub tried: Loads,
    pub observed: (Mono, u64),
    alarmed: Mono,
    /// Its tail and what ran: over the latest calm samples, and at its hardest recent time.
    pub level: (f32, Loads),
    hardest: (f32, Loads),
    /// How far a sample's tail strays from what was expected, as a share.
    noise: f32,
    /// Its traffic, likewise smoothed.
    rate: f32,
    /// For each cause that has been found harmful, a step that its cap passes only slowly: harm comes
    /// back with a burst of traffic, or a phase of the job.
    pub ceilings: BTreeMap<Cause, f64>,
    /// Its alarms and its samples: all of them, and those with no job running.
    counts: [[f32; 2]; 2],
    /// Until when its alarms are taken for pauses of its own.
    pub pauses_until: Mono,
}

fn of(loads: &Loads, cause: Cause) -> f32 {
    loads.get(&cause).copied().unwrap_or(0.0)
}

/// Near the logarithm of their ratio, but bounded.
fn gap(a: f32, b: f32) -> f32 {
    2.0 * (a - b) / (a + b).max(1e-6)
}

impl Victim {
    /// The probability that a cause breaks the budget at `step`, and the step at which it is half that.
    pub fn estimate(&self, cause: Cause, step: usize) -> (f32, usize) {
        let Some(risks) = self.risks.get(&cause) else { return (0.0, 0) };
        let chance = risks[step.min(STEPS - 1)][0];
        (chance.min(1.0), risks.partition_point(|it| it[0] < chance / 2.0))
    }

    /// Keeps only a record of a job that has left, and which wanted to be at the step `wanted`.
    pub fn retire(&mut self, now: Mono, cause: Cause, wanted: usize) {
        let (confidence, step) = self.estimate(cause, wanted);
        if self.risks.remove(&cause).is_some() {
            self.records.retain(|it| it.cause != cause);
            self.records.push_front(Record { cause, step, confidence, at: now });
            self.records.truncate(RECORDS);
            self.belief.forget(cause);
        }
    }

    /// Gives every cause on the host its prior.
    pub fn meet(&mut self, policy: &Policy, host: &Host, service: &Service) {
        let mut changed = false;
        for resource in KNOBS {
            let is_used = host.jobs.values().any(|job| job.wants.is_notable(resource));
            if is_used || service.waits_for(resource) || self.risks.contains_key(&(None, resource))
            {
                let odds = if service.waits_for(resource) { policy.exposed } else { policy.prior };
                changed |= self.belief.suspect((None, resource), odds as f32);
            }
            let jobs = host.jobs.iter().map(|(&id, job)| ((Some(id), resource), job));
            for (cause, job) in jobs.filter(|(cause, _)| !self.risks.contains_key(cause)) {
                let odds = self.expected(policy, host.now, cause);
                if job.wants.is_notable(resource)
                    || odds.iter().sum::<f32>() > policy.caution as f32
                {
                    // The more jobs there are, the less likely each is to be the one.
                    changed |= self
                        .belief
                        .suspect(cause, policy.prior as f32 / (host.jobs.len() as f32).sqrt());
                    self.belief.raise(cause, odds);
                }
            }
        }
        if changed {
            self.assess(policy);
        }
    }

    /// The odds that a newcomer's own record adds, or else those of the latest jobs.
    fn expected(&self, policy: &Policy, now: Mono, cause: Cause) -> [f32; HYPOTHESES] {
        let (mut odds, mut weight) = ([0.0; HYPOTHESES], policy.lesson as f32);
        let own = self.records.iter().find(|it| it.cause == cause);
        for record in self
            .records
            .iter()
            .filter(|it| own.map_or(it.cause.1 == cause.1, |_| it.cause == cause))
        {
            let chance = record.confidence
                / (1.0 + now.since(record.at).as_secs_f64() / policy.memory).powi(2) as f32;
            let share = if own.is_some() { chance / (1.05 - chance) } else { chance * weight };
            // A tail that is graded or a cliff, a little below or above the record's step.
            for it in [0, THRESHOLDS].into_iter().flat_map(|shape| {
                (0..4).map(move |n| shape + (record.step / 2 + n).clamp(2, THRESHOLDS + 1) - 2)
            }) {
                odds[it] += share / 8.0;
            }
            weight *= 1.0 - policy.lesson as f32;
        }
        odds
    }

    /// The factor by which the tail is expected to change between two loads, leaving out one cause.
    fn factor(&self, from: &Loads, to: &Loads) -> BTreeMap<Cause, f32> {
        let factor = |(cause, weights): (Cause, [f32; HYPOTHESES])| {
            let change = |it| {
                (model::ratio(it, of(from, cause), of(to, cause)).min(4.0) - 1.0) * weights[it]
            };
            (cause, (1.0 + (0..THRESHOLDS).map(change).sum::<f32>()).max(0.05))
        };
        self.belief.weights().map(factor).collect()
    }

    /// Takes an observation, and the `loads` under which it was made.
    pub fn learn(&mut self, policy: &Policy, now: Mono, seen: Observation, loads: Loads) {
        // Replicas that suffer together are one incident.
        if seen.tail > 1.0 && now.since(std::mem::replace(&mut self.alarmed, now)) <= 2 * TICK {
            return;
        }
        let seconds = now.since(self.observed.0).as_secs_f64().min(policy.retry);
        let (alarm, tail) = (seen.tail > 1.0, seen.tail as f32);
        if self.observed.1 == 0 {
            (self.level, self.noise) = ((tail.min(1.0), loads.clone()), policy.gain as f32);
        }
        self.observed = (now, self.observed.1 + 1);
        let is_old = self.is_long_calm(policy);
        let untried = |cause| {
            let risks = self.risks.get(&cause);
            let in_doubt = risks.is_some_and(|it| f64::from(it[STEPS - 1][0]) < policy.certain);
            let step = model::harmless_steps(cause) + if in_doubt { STARVED } else { TRICKLE };
            is_old && of(&loads, cause) < model::load(step)
        };
        self.belief.age(policy, seconds, self.counts[0][0], untried);
        self.counts =
            self.counts.map(|it| it.map(|count| count * (1.0 - seconds / policy.memory) as f32));
        let rate = (seen.windows / (seen.seconds + 0.05)) as f32;
        let own =
            f64::from(self.update(policy, (tail, if alarm { self.rate } else { rate }), &loads));
        let is_alone = loads.values().all(|&load| model::step(load).is_none());
        for count in &mut self.counts[..=usize::from(is_alone)] {
            *count = [count[0] + f32::from(alarm), count[1] + 1.0];
        }
        if alarm {
            self.assess(policy);
            let blame = loads
                .iter()
                .map(|(&it, &load)| self.estimate(it, model::step(2.0 * load).unwrap_or(0)).0);
            let blame = f64::from(blame.sum::<f32>().min(1.0)) * (1.0 - own);
            if seen.froze && !is_alone && blame < policy.caution * 4.0 {
                self.pauses_until = now + Duration::from_secs_f64(policy.change * own.max(0.1));
            }
            self.spent = (self.spent
                + if is_alone { 0.0 } else { (1.0 - own) * seen.spent.min(1.0) })
            .min(policy.debt);
            self.tried.retain(|_, _| own > 0.5);
        } else {
            self.rate += policy.gain as f32 * (rate - self.rate);
            self.follow(policy, seconds, tail, &loads);
            (self.calm, self.tried) = (seen, loads);
        }
        self.spent = (self.spent - policy.budget * seen.windows).max(0.0);
        self.assess(policy);
        let rise = 4.0 * seconds / policy.probation / self.spent.exp2();
        self.ceilings.retain(|it, step| {
            *step += rise;
            // One that starves a job does not outlast the suspicion that set it.
            let may_lapse = is_old && *step < STARVED as f64;
            let stands = |risks: &Risks| !may_lapse || risks[*step as usize + 16][0] >= 0.5;
            *step < STEPS as f64 && self.risks.get(it).is_some_and(stands)
        });
        for (&cause, risks) in &self.risks {
            let step = risks.partition_point(|it| it[1] <= self.limit);
            if risks.get(step + 4).is_some_and(|it| f64::from(it[0]) > policy.certain)
                && self.spent > 0.0
            {
                let ceiling = self.ceilings.entry(cause).or_insert(step as f64);
                *ceiling = ceiling.min(step as f64);
            }
        }
    }

    fn is_long_calm(&self, policy: &Policy) -> bool {
        self.observed.0.since(self.alarmed).as_secs_f64() > policy.change
    }

    fn update(&mut self, policy: &Policy, (tail, rate): (f32, f32), loads: &Loads) -> f32 {
        // Its own alarms would fit any evidence, so only those that it has alone can raise their limit.
        let guess = policy.own_weight as f32;
        let trials =
            guess / (policy.own_alarms * self.calm.seconds.max(policy.shortest_sample)) as f32;
        let [[_, samples], alone] = self.counts;
        let most = (policy.own_most as f32 * (guess + alone[0]) / (trials + alone[1])).min(0.9);
        let ((level, before), noise) = (&self.level, self.noise);
        let is_old = self.is_long_calm(policy);
        // A change of traffic moves the tail too.
        let noise = noise.max(2.0 * gap(rate, self.rate).abs() - 0.3);
        let effect = |cause: Cause, it: usize| {
            let used = of(loads, cause);
            [model::ratio(it, of(before, cause), used), model::hazard(cause, it, used)]
        };
        self.belief.learn(effect, |[factor, hazard], alarms| {
            // A long calm may as well mean that its own trouble has ended.
            let own = ((guess + if is_old { 0.0 } else { alarms }) / (trials + samples)).min(most);
            // Student's t. An alarm is raised before the tail has reached its full height.
            let scale = if tail > 1.0 && level * factor > 1.0 { 0.5 } else { noise };
            let spread = 1.0 + (gap(tail, level * factor) / scale).powi(2) / 2.0;
            let gradual = (1.0 - own) * (1.0 - hazard) * 0.35 / (scale * spread * spread.sqrt());
            let gradual_alarm = (gradual / spread).min(most * factor.min(4.0).powi(4));
            if tail > 1.0 { [gradual_alarm + own + hazard, own] } else { [gradual, 0.0] }
        })
    }

    /// Moves the running figures towards a calm sample.
    fn follow(&mut self, policy: &Policy, seconds: f64, tail: f32, loads: &Loads) {
        let (gain, expected) =
            (policy.gain as f32, self.factor(&self.level.1, loads).values().product::<f32>());
        let strayed = gap(tail, self.level.0 * expected).abs().clamp(0.02, 3.0 * self.noise);
        self.noise +=
            (1.2 * strayed - self.noise) * (1.0 / (self.observed.1 + 4) as f32).max(gain / 8.0);
        self.level.0 += gain * (tail - self.level.0);
        let level = |&it: &Cause| (it, of(&self.level.1, it) * (1.0 - gain) + of(loads, it) * gain);
        self.level.1 = self.risks.keys().map(level).collect();
        self.hardest.0 *= (1.0 - seconds / policy.memory) as f32;
        if self.hardest.0 * self.factor(&self.hardest.1, &self.level.1).values().product::<f32>()
            < self.level.0
        {
            self.hardest = self.level.clone();
        }
    }

    fn assess(&mut self, policy: &Policy) {
        self.thrift = (-policy.thrift * self.spent).exp2() as f32;
        self.limit = policy.risk as f32 * self.thrift;
        let budget = (policy.budget * self.calm.windows.clamp(0.02, 1.0)) as f32;
        let per_alarm = policy.risk as f32 / budget;
        // The chance that a tail which is expected at this level passes the target.
        let steepness = (policy.steepness as f32 / self.noise).clamp(2.0, 40.0) as i32;
        let passes = |level: f32| 1.0 - 1.0 / (1.0 + level.min(4.0).powi(steepness));
        let (hardest, factors) = (&self.hardest, self.factor(&self.hardest.1, &self.level.1));
        let all = hardest.0 * factors.values().product::<f32>();
        let risks = |(cause, weights): (Cause, [f32; HYPOTHESES])| {
            let mut risks = [[0.0; 2]; STEPS];
            for (it, weight) in weights.into_iter().enumerate().filter(|(_, weight)| *weight > 1e-5)
            {
                let level =
                    |load| all / factors[&cause] * model::ratio(it, of(&hardest.1, cause), load);
                let (without, is_graded) = (level(0.0), it < THRESHOLDS);
                // Graded harm shows itself from below, so it is not worth much risk.
                let (own, most) = (passes(without), if is_graded { 3.0 } else { 1.0 });
                for (step, risk) in risks.iter_mut().enumerate().skip(model::harmless_steps(cause))
                {
                    let load = model::load(step);
                    let chance = match is_graded {
                        true => passes(without * model::ratio(it, 0.0, load)) - own,
                        false => model::hazard(cause, it, load),
                    };
                    *risk = [
                        risk[0] + weight * f32::from(chance > budget),
                        risk[1] + weight * (chance * per_alarm).min(most),
                    ];
                }
            }
            (cause, risks)
        };
        self.risks = self.belief.weights().map(risks).collect();
    }
}

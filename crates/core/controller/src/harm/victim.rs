//! All that a host knows about one service, over its replicas here, and the risk that follows.

use std::collections::{BTreeMap, VecDeque};

use tailbound_model::{JobId, Mono};

use super::{
    Host,
    belief::Belief,
    model::{self, Cause, Ladder, Model, STEPS},
    watch::Observation,
};
use crate::{
    job::{Job, KNOBS},
    service::Service,
};

/// How many records are kept.
const RECORDS: usize = 64;

/// What was last believed of a job: here before it left, or on other hosts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    pub cause: Cause,
    pub threshold: usize,
    pub confidence: f64,
    pub at: Mono,
}

#[derive(Debug, Default)]
pub(super) struct Victim {
    belief: Belief,
    /// Newest first, each with whether it was made here.
    records: VecDeque<(Record, bool)>,
    /// The windows that batch work has broken beyond its budget.
    spent: f64,
    /// How many samples make a window.
    samples: f64,
    pub observed: Mono,
    unaged: f64,
    /// The share of its slack that its latest samples used.
    pub lately: f64,
    seconds: f64,
    pub observations: u64,
    /// Whether its latest alarm was probably a pause of its own.
    pub pauses: bool,
    /// For each cause and step of use, the probability of harm; and the most that these may add up to.
    pub risks: BTreeMap<Cause, [f32; STEPS]>,
    pub limit: f32,
    /// What ran in the latest sample, if that was no alarm.
    pub tried: BTreeMap<Cause, usize>,
}

impl Victim {
    pub fn remember(&mut self, record: Record, is_local: bool) {
        if is_local || self.records.iter().all(|(it, _)| it.cause != record.cause) {
            self.records.retain(|(it, _)| it.cause != record.cause);
            self.records.push_front((record, is_local));
            self.records.truncate(RECORDS);
        }
    }

    pub fn retire(&mut self, model: &Model, ladder: Ladder, now: Mono, (id, job): (JobId, &Job)) {
        for cause in KNOBS.map(|resource| (Some(id), resource)) {
            if self.risks.remove(&cause).is_some() {
                let step = ladder.step(cause, job.unthrottled(cause.1)).unwrap_or(0);
                let (threshold, confidence) = self.estimate(model, cause, step);
                self.remember(Record { cause, threshold, confidence, at: now }, true);
                self.belief.forget(cause);
            }
        }
    }

    /// Gives every cause on the host its prior.
    pub fn meet(&mut self, model: &Model, host: &Host, service: &Service) {
        let (policy, mut changed) = (&model.policy, false);
        for resource in KNOBS {
            let odds = if service.waits_for(resource) { policy.exposed } else { policy.prior };
            let is_used = host.jobs.values().any(|job| job.wants.is_notable(resource));
            if is_used || service.waits_for(resource) || self.risks.contains_key(&(None, resource))
            {
                changed |= self.belief.suspect(model, (None, resource), odds);
            }
            for (cause, job) in host.jobs.iter().map(|(&id, job)| ((Some(id), resource), job)) {
                if self.risks.contains_key(&cause) {
                    continue;
                }
                let expected = self.expected(model, host.now, cause);
                if job.wants.is_notable(resource)
                    || expected.iter().map(|it| it.1).sum::<f64>() > policy.caution
                {
                    // The more jobs there are, the less likely each is to be the one.
                    changed |= self.belief.suspect(
                        model,
                        cause,
                        policy.prior / (host.jobs.len() as f64).sqrt(),
                    );
                    expected
                        .into_iter()
                        .for_each(|(step, odds)| self.belief.expect(cause, step, odds));
                }
            }
        }
        if changed {
            self.assess(model);
        }
    }

    /// Thresholds to expect of a newcomer, with their odds: its own record, or those of the latest jobs.
    fn expected(&self, Model { policy, .. }: &Model, now: Mono, cause: Cause) -> Vec<(usize, f64)> {
        let chance =
            |it: &Record| it.confidence * (-now.since(it.at).as_secs_f64() / policy.memory).exp();
        if let Some((own, _)) = self.records.iter().find(|(it, _)| it.cause == cause) {
            return vec![(own.threshold, chance(own) / (1.0 + policy.prior - chance(own)))];
        }
        let alike = self.records.iter().filter(|(it, is_local)| *is_local && it.cause.1 == cause.1);
        let weights = (0..).map(|age| policy.lesson * (1.0 - policy.lesson).powi(age));
        let all = alike.zip(weights).map(|((it, _), weight)| (it.threshold, chance(it) * weight));
        all.filter(|(_, odds)| *odds > policy.prior / 4.0).collect()
    }

    /// Takes an observation, during which each cause was at its one of `steps`.
    pub fn learn(
        &mut self,
        model: &Model,
        now: Mono,
        seen: &Observation,
        steps: BTreeMap<Cause, usize>,
    ) {
        let seconds = now.since(std::mem::replace(&mut self.observed, now)).as_secs_f64();
        self.observations += 1;
        self.unaged += seconds.min(model.policy.retry);
        if self.unaged >= 1.0 {
            self.belief.age(model, std::mem::take(&mut self.unaged));
        }
        // A sample at low traffic says little about the peak.
        let lull = -4.0 * model.policy.traffic_slope * seen.traffic.log2();
        let felt = steps
            .iter()
            .filter_map(|(&it, step)| Some((it, step.checked_sub(lull as usize)?)))
            .collect();
        let blame = self.belief.learn(
            model,
            (seen.level, seen.lately, self.seconds.max(model.policy.shortest_sample)),
            &felt,
        );
        if seen.alarm {
            self.pauses = seen.span.is_some() && blame < model.policy.risk / 2.0;
        }
        let broken = if seen.alarm { blame * seen.spent.min(1.0) } else { 0.0 };
        self.spent = (self.spent + broken - model.policy.budget * seen.windows)
            .clamp(0.0, model.policy.debt);
        (self.samples, self.tried) = match seen.alarm {
            true => (self.samples, BTreeMap::new()),
            false => (1.0 / seen.windows.max(model.policy.budget), steps),
        };
        if !seen.alarm {
            self.lately = seen.lately.max(seen.used);
            self.seconds = seconds.min(model.policy.longest_sample);
        }
        self.assess(model);
    }

    /// Works out the risks. A hypothesis counts in full if it breaks the budget by far, and otherwise
    /// so that one that is certain may just use the budget up.
    fn assess(&mut self, model: &Model) {
        let policy = &model.policy;
        let halved = |times: f64| (-times * self.spent).exp2();
        self.limit = (policy.risk * halved(policy.wariness)) as f32;
        let per_alarm =
            self.limit * (self.samples.max(1.0) / policy.budget / halved(policy.thrift)) as f32;
        let cost: Vec<f32> =
            model.alarms.iter().map(|chance| (chance * per_alarm).min(1.0)).collect();
        self.risks = self.belief.causes().map(|it| (it, self.belief.mean(it, &cost))).collect();
    }

    /// The probability that a cause breaks the budget at `step`, and the step at which it is half as probable.
    pub fn estimate(&self, model: &Model, cause: Cause, step: usize) -> (usize, f64) {
        let breaks = |chance: &f32| {
            f32::from(f64::from(*chance) * self.samples.max(1.0) > model.policy.budget)
        };
        let chances = self.belief.mean(cause, &model.alarms.iter().map(breaks).collect::<Vec<_>>());
        (chances.partition_point(|&it| it < chances[step] / 2.0), chances[step].min(1.0).into())
    }
}

//! Watching one task: its alarms, its noise, and how much slowdown it can bear.

use tailbound_model::Mono;

use super::{Host, Policy};
use crate::{TICK, sample::Sample, service::Service, spending::Spending};

/// How fast the running figures follow the samples, and the noise that is assumed at first.
const GAIN: f64 = 0.1;

/// A slice with some jobs running, against one with them stopped.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pair {
    /// The difference of their levels, and its mean size by chance.
    pub rise: f64,
    pub noise: f64,
    /// The slowdown that would take the tail to its target, and the part that one job may cause.
    pub slack: f64,
    pub room: f64,
}

impl Pair {
    /// The log likelihood ratio that the jobs take over half of their room. With no effect and Laplace
    /// noise, a sum of these reaches `x` at most once in `exp(x)` trials.
    pub fn evidence(self, policy: &Policy) -> f64 {
        let line = (self.room / 2.0).max(policy.least_effect).ln_1p().max(self.noise / 2.0);
        (self.rise - line) * line / (self.noise * self.noise.hypot(line))
    }
}

#[derive(Debug, Default)]
pub(super) struct Watch {
    /// Requests that ended before this are left out.
    pub since: Mono,
    pub heard: Mono,
    sample: Sample,
    pub spending: Spending,
    /// Since when every sample has been an alarm, and when a freeze last failed to help.
    pub ill: Option<Mono>,
    pub not_batch: Option<Mono>,
    pub calm: Sample,
    /// Smoothed: the change of level between samples, the tail, and the logarithm of that over the level.
    noise: f64,
    pub tail: f64,
    shape: f64,
    /// The evidence from the latest freezes, and the searches since one last found anything.
    pub suspicion: f64,
    pub fruitless: f64,
    /// The most room that a job gets, once the task has suffered from less than its slack suggests.
    pub most: Option<f64>,
    pub capped: Option<Capped>,
}

/// What the caps that protect a task are expected to do.
#[derive(Clone, Copy, Debug)]
pub(super) struct Capped {
    pub tail: f64,
    /// Its share of bad windows before them, and the evidence that this has not fallen.
    pub before: f64,
    pub no_help: f64,
}

impl Watch {
    /// Takes this tick's requests, and returns them if they complete an alarm. Noise is learned only
    /// while the limits are `steady`.
    pub fn step(
        &mut self,
        policy: &Policy,
        host: &Host,
        service: &Service,
        steady: bool,
    ) -> Option<Sample> {
        self.suspicion *= 1.0 - TICK.as_secs_f64() / (2.0 * policy.longest_sample);
        self.fruitless *= policy.kept(TICK);
        self.most = self.most.map(|most| most / policy.kept(TICK));
        self.heard = if service.fresh.is_empty() { self.heard } else { host.now };
        self.sample.add(host.now, (self.since, host.now + TICK), service);
        if self.sample.is_alarm(policy, service) {
            self.ill.get_or_insert(host.now);
            let alarm = std::mem::take(&mut self.sample);
            return Some(alarm).filter(|it| !it.span.is_some_and(|it| service.steal.explains(it)));
        }
        if self.sample.is_complete(policy, 1.0) {
            let before = std::mem::replace(&mut self.calm, std::mem::take(&mut self.sample));
            let (level, tail) = (self.calm.level(service)?, self.calm.tail(policy, service));
            let shape = (tail.ln() - level).max(0.0);
            match before.level(service) {
                None => (self.noise, self.shape, self.tail) = (GAIN, shape, tail),
                Some(before) if steady => {
                    let change = (level - before).abs().min(3.0 * self.noise).max(0.01);
                    self.noise += GAIN / 2.0 * (change - self.noise);
                    self.shape += GAIN * (shape - self.shape);
                    self.tail += GAIN * (tail - self.tail);
                }
                Some(_) => {}
            }
            (self.ill, self.not_batch) = (None, self.not_batch.filter(|_| host.floor_on));
        }
        None
    }

    /// Forgets the requests up to `since`.
    pub fn restart(&mut self, since: Mono) {
        (self.since, self.sample, self.ill) = (self.since.max(since), Sample::default(), None);
    }

    pub fn pair(
        &self,
        policy: &Policy,
        service: &Service,
        on: &Sample,
        off: &Sample,
    ) -> Option<Pair> {
        let (high, low, usual) =
            (on.level(service)?, off.level(service)?, self.calm.requests.count());
        let fewer = [on, off].map(|it| (usual as f64 / it.requests.count() as f64).max(1.0));
        let noise = if usual > 0 { self.noise * fewer[0].midpoint(fewer[1]).sqrt() } else { GAIN };
        let slack = (-low - self.shape).exp_m1().max(0.0);
        // One that breaks windows by itself gains little from a small cut.
        let room = (policy.comfort * slack).max(policy.leniency * self.spending.own.share());
        let room = room.min(self.most.unwrap_or(room)).max(policy.least_effect);
        Some(Pair { rise: high - low, noise, slack, room })
    }

    /// The evidence that freezes must give, after so many searches that were `fruitless`.
    pub fn needed(&self, policy: &Policy, fruitless: f64) -> f64 {
        let doubt = fruitless.max(0.0) + (self.noise / policy.restless).powi(4).min(1.0);
        policy.proof() * (0.5 + 0.75 * doubt.min(2.0))
    }
}

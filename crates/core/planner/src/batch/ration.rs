//! How much of a host's ration its batch tasks have taken.

use tailbound_ledger::Host;
use tailbound_model::JobId;

use super::room::Need;
use crate::{Survey, budget::cores_of};

/// A task fits if this share of its pressure does, so that on average a ration is just used up.
const FITTING_SHARE: f32 = 0.5;
/// A task is heavy if it presses this many times as hard as any that runs on the host.
const HEAVY: f32 = 2.0;

/// A host on which some service cannot bear all the batch work that would fit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ration<'a> {
    survey: Survey<'a>,
    /// The service that bears the least pressure, and how much that is.
    service: JobId,
    pub(super) limit: f32,
    cores: f32,
    /// The pressure of all its batch tasks, and of the heaviest.
    taken: f32,
    heaviest: f32,
}

impl<'a> Ration<'a> {
    pub(super) fn at(survey: &Survey<'a>, host: &'a Host) -> Option<Self> {
        let (rations, tasks) = (&survey.fleet.rations, || host.tasks.values());
        let services = tasks().filter(|task| task.class.is_committed());
        let limits = services.filter_map(|task| Some((task.job, rations.of(task.job)?)));
        let (service, limit) = limits.min_by(|a, b| a.1.total_cmp(&b.1))?;
        let mut ration = Self {
            survey: *survey,
            service,
            limit,
            cores: cores_of(host),
            taken: 0.0,
            heaviest: 0.0,
        };
        let batch = tasks().filter(|task| !task.class.is_committed());
        let jobs = batch.filter_map(|task| survey.ledger.job(task.job));
        jobs.for_each(|job| ration.charge(&Need::of(job)));
        Some(ration)
    }

    fn pressure(&self, need: &Need) -> f32 {
        let Survey { ledger, fleet, .. } = self.survey;
        fleet.rations.weights.of(ledger, need.job) * (need.forecast.cores / self.cores).min(1.0)
    }

    pub(super) fn charge(&mut self, need: &Need) {
        let pressure = self.pressure(need);
        (self.taken, self.heaviest) = (self.taken + pressure, self.heaviest.max(pressure));
    }

    pub(super) fn release(&mut self, need: &Need) {
        self.taken -= self.pressure(need);
    }

    pub(super) fn takes(&self, need: &Need) -> bool {
        self.taken + FITTING_SHARE * self.pressure(need) <= self.limit
            || self.limit >= need.ample_ration
    }

    pub(super) fn would_take_alone(&self, need: &Need) -> bool {
        Self { taken: 0.0, ..*self }.takes(need)
    }

    /// Whether a task could fit, but lighter ones would always take the room before enough had come free.
    pub(super) fn crowds_out(&self, need: &Need) -> bool {
        (HEAVY * self.heaviest..=self.limit).contains(&self.pressure(need))
    }

    pub(super) fn describe(&self) -> String {
        format!(
            "the tail of {} leaves room for {:.1} cores of usual batch work on its host, and the equal of {:.1} runs there",
            self.survey.job_name(self.service),
            self.limit * self.cores,
            self.taken * self.cores
        )
    }
}

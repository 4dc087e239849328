//! What the leader has learned of best-effort programs, and of the services beside them.
//!
//! A job hurts a service if it presses on a resource to which that service is exposed. So harm is kept
//! as two short lists, one for each program and one for each service, and not for each pair.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, Resource};
use tailbound_wire::Prior;

use crate::{Host, Job, Ledger, Ties, Words};

/// A host is told of harm that is at least this likely.
const LEAST_PRIOR: f32 = 0.4;

/// Every resource, in the order of a [`PerResource`].
pub const RESOURCES: [Resource; 4] =
    [Resource::Cpu, Resource::Cache, Resource::Disk, Resource::Network];

/// A value for each resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PerResource<T>([T; 4]);

impl<T> PerResource<T> {
    /// With the value that `of` gives for each.
    pub fn new(of: impl FnMut(Resource) -> T) -> Self {
        Self(RESOURCES.map(of))
    }
}

impl<T> Index<Resource> for PerResource<T> {
    type Output = T;

    fn index(&self, resource: Resource) -> &T {
        &self.0[resource as usize]
    }
}

impl<T> IndexMut<Resource> for PerResource<T> {
    fn index_mut(&mut self, resource: Resource) -> &mut T {
        &mut self.0[resource as usize]
    }
}

/// Seconds in which harm could have shown, and those in which it did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// Beside a service that is exposed, or a job that presses.
    pub met: f32,
    /// The part of them for which the host held the job to blame.
    pub harmed: f32,
}

/// What one command was measured to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    /// The task-seconds behind the next three figures, which are means for one unhindered task.
    pub watched: f32,
    /// The cores that it uses or waits for.
    pub cores: f32,
    /// Bytes a second.
    pub disk: f32,
    /// Bytes a second.
    pub network: f32,
    /// The mean time from a task's placement to its success, once one has succeeded.
    pub seconds: Option<f32>,
    /// The harm that it has done.
    pub harm: PerResource<Tally>,
}

/// How long some tasks took, each from its placement to its success.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lengths {
    /// How many.
    pub count: u64,
    /// All together.
    pub total: Duration,
}

/// What a job's next task is expected to do, going by its footprint and those of its relatives.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The cores that it wants.
    pub cores: f32,
    /// How long it takes, if any like it has been seen to end.
    pub seconds: Option<f32>,
    /// The chance that it hurts a service which is exposed to each resource.
    pub presses: PerResource<f32>,
    /// The share of a host's disk and link that it keeps busy.
    pub occupies: PerResource<f32>,
}

/// How one service has fared beside jobs that press on one resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exposure {
    /// The harm that it has suffered.
    pub harm: Tally,
    /// The use that a host last found it to bear, in cores or bytes a second.
    pub safe_rate: Option<f32>,
}

/// One thing that was learned. A lesson about a job that is gone is dropped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lesson {
    /// The footprint of what the job runs.
    Footprint(JobId, Footprint),
    /// What its tasks are expected to do.
    Forecast(JobId, Forecast),
    /// The harm that a service has suffered.
    Exposure(JobId, PerResource<Exposure>),
    /// How a service is tied to others.
    Ties(JobId, Ties),
}

impl Ledger {
    pub(crate) fn take_lesson(&mut self, lesson: &Lesson) {
        let (Lesson::Footprint(id, _)
        | Lesson::Forecast(id, _)
        | Lesson::Exposure(id, _)
        | Lesson::Ties(id, _)) = *lesson;
        let Some(job) = self.job(id) else { return };
        match *lesson {
            Lesson::Footprint(_, footprint) => {
                self.programs.learn(Words::of(job), footprint);
            }
            Lesson::Forecast(_, forecast) => {
                self.job_mut(id).forecast = Some(Box::new(forecast));
                self.recount_held(id);
            }
            Lesson::Exposure(_, exposure) => self.job_mut(id).exposure = Some(Box::new(exposure)),
            Lesson::Ties(_, ref ties) => self.tie(id, ties),
        }
    }

    /// The harm that `job` is expected to do to the services of `host`.
    pub(crate) fn priors(&self, job: &Job, host: &Host) -> Vec<Prior> {
        let Some(forecast) = &job.forecast else { return Vec::new() };
        // Every job presses on the CPU, so that says nothing of this one.
        let pressed = RESOURCES[1..].iter().filter(|it| forecast.presses[**it] >= LEAST_PRIOR);
        let mut priors = Vec::new();
        for &resource in pressed {
            let committed = host.tasks.values().filter(|task| task.class.is_committed());
            priors.extend(committed.filter_map(|task| {
                let Exposure { harm, safe_rate } = self.job(task.job)?.exposure.as_ref()?[resource];
                let confidence = forecast.presses[resource] * harm.harmed / (harm.met + 1.0);
                let prior = Prior { victim: task.job, resource, safe_rate: safe_rate?, confidence };
                (confidence >= LEAST_PRIOR).then_some(prior)
            }));
        }
        priors
    }
}

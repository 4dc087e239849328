use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use crate::format3::model::{JobId, Resource};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Ledger, Ties, Words};
pub const RESOURCES: [Resource; 4] =
    [Resource::Cpu, Resource::Cache, Resource::Disk, Resource::Network];
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PerResource<T>([T; 4]);

impl<T> PerResource<T> {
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub met: f32,
    pub harmed: f32,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub watched: f32,
    pub cores: f32,
    pub disk: f32,
    pub network: f32,
    pub seconds: Option<f32>,
    pub harm: PerResource<Tally>,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lengths {
    pub count: u64,
    pub total: Duration,
}
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    pub cores: f32,
    pub seconds: Option<f32>,
    pub presses: PerResource<f32>,
    pub occupies: PerResource<f32>,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exposure {
    pub harm: Tally,
    pub safe_rate: Option<f32>,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lesson {
    Footprint(JobId, Footprint),
    Forecast(JobId, Forecast),
    Exposure(JobId, PerResource<Exposure>),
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
                self.programs.learn(Words::of(&job.spec().template), footprint);
            }
            Lesson::Forecast(_, forecast) => self.job_mut(id).forecast = Some(Box::new(forecast)),
            Lesson::Exposure(_, exposure) => self.job_mut(id).exposure = Some(Box::new(exposure)),
            Lesson::Ties(_, ref ties) => self.tie(id, ties),
        }
    }
}

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::format3::model::{JobId, JobName, Millicores, Resource, Secret, Target, Template};
use serde::{Deserialize, Serialize};
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskAssignment {
    pub job: JobId,
    pub job_name: JobName,
    pub index: u32,
    pub count: u32,
    pub batch: bool,
    pub timeout: Option<Duration>,
    pub cpu: Millicores,
    pub template: Arc<Template>,
    pub secrets: BTreeMap<String, Secret>,
    pub load_test: Option<Arc<crate::format3::wire::TestOrder>>,
    pub volume: Option<crate::format3::wire::VolumeUse>,
    pub user: Option<crate::format3::wire::UserNumber>,
    pub desired: Desired,
    #[serde(default)]
    pub priors: Vec<Prior>,
    pub reliance: Option<Reliance>,
    #[serde(default)]
    pub callers: Vec<JobId>,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reliance {
    pub dependent: JobId,
    pub target: Target,
}
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prior {
    pub victim: JobId,
    pub resource: Resource,
    pub safe_rate: f32,
    pub confidence: f32,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Desired {
    Run,
    Stop,
}

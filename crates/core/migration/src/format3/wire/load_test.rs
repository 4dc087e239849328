use crate::format3::model::{Profile, TaskId};
use serde::{Deserialize, Serialize};
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestOrder {
    pub http: String,
    pub rate: f32,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestResult {
    pub task: TaskId,
    pub profile: Profile,
    pub end: TestEnd,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TestEnd {
    Target,
    Room,
    Neighbours,
    Bound,
    Failing(String),
}

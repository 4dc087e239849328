//! The memos that released agents stored. Fields are stored by position, so **never change these**.
//!
//! They are carried over by name. The types that they share with today's are also in the servers' log.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, JobName, Millicores, Resource, Secret, Target, Template};
use tailbound_wire::{Ending, VolumeId};

pub type MemoOfFormat1 =
    Memo<tailbound_format1::wire::TaskAssignment, tailbound_format1::wire::Ending>;
pub type MemoOfFormat2 = Memo<Assignment, Ending>;

#[derive(Serialize, Deserialize)]
pub struct Memo<A, E> {
    assignment: A,
    attempt: u32,
    ready: bool,
    verdict: Option<E>,
}

#[derive(Serialize, Deserialize)]
pub struct Assignment {
    job: JobId,
    job_name: JobName,
    index: u32,
    count: u32,
    batch: bool,
    timeout: Option<Duration>,
    cpu: Millicores,
    template: Template,
    secrets: BTreeMap<String, Secret>,
    load_test: Option<TestOrder>,
    volume: Option<VolumeUse>,
    user: Option<u64>,
    desired: Desired,
    priors: Vec<Prior>,
    reliance: Option<Reliance>,
}

#[derive(Serialize, Deserialize)]
struct TestOrder {
    http: String,
    rate: f32,
}

#[derive(Serialize, Deserialize)]
struct VolumeUse {
    id: VolumeId,
    must_exist: bool,
}

#[derive(Serialize, Deserialize)]
enum Desired {
    Run,
    Stop,
}

#[derive(Serialize, Deserialize)]
struct Prior {
    victim: JobId,
    resource: Resource,
    safe_rate: f32,
    confidence: f32,
}

#[derive(Serialize, Deserialize)]
struct Reliance {
    dependent: JobId,
    target: Target,
}

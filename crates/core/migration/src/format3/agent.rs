//! What agents stored about their tasks.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    model::{JobId, JobName, Millicores, Mono, Resource, Secret, Target, Template},
    wire::{Ending, TaskAssignment, VolumeId},
};
use crate::format1;

pub type RecordOfFormat1 = Record<Memo<format1::wire::TaskAssignment, format1::wire::Ending>>;
pub type RecordOfFormat2 = Record<Memo<Assignment, Ending>>;
pub type RecordOfFormat3 = Record<MemoOfFormat3>;

#[derive(Serialize, Deserialize)]
pub struct Record<M> {
    memo: M,
    ports: Option<Ports>,
    token: Secret,
}

#[derive(Serialize, Deserialize)]
struct Ports {
    main: u16,
    named: BTreeMap<String, u16>,
}

#[derive(Serialize, Deserialize)]
pub struct MemoOfFormat3 {
    assignment: TaskAssignment,
    attempt: u32,
    ready: bool,
    verdict: Option<Ending>,
    asked: Option<Asked>,
}

#[derive(Serialize, Deserialize)]
struct Asked {
    at: Mono,
    rest: bool,
}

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

#[derive(Serialize, Deserialize)]
pub struct Setup {
    data_dir: String,
    isolation: Isolation,
    home: String,
    cluster: String,
    otlp_port: u16,
}

#[derive(Serialize, Deserialize)]
struct Isolation {
    key: String,
    cpus: Option<Vec<usize>>,
    link: Option<Link>,
}

#[derive(Serialize, Deserialize)]
struct Link {
    interface: String,
    mbit: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pid: u32,
    boot: String,
    start: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredRun {
    run: Run,
    process: Option<Identity>,
    started: Mono,
    secrets: Vec<Secret>,
    committed: bool,
}

#[derive(Serialize, Deserialize)]
struct Run {
    attempt: u32,
    state: RunState,
}

#[derive(Serialize, Deserialize)]
enum RunState {
    Launching,
    Running { pid: u32, started: Mono },
    Exited(Exit),
}

#[derive(Serialize, Deserialize)]
enum Exit {
    Code(i32),
    Signal(i32),
    NotStarted(String),
    Unseen,
    Hindered(String),
}

#[derive(Serialize, Deserialize)]
pub struct ExitNote {
    process: Identity,
    exit: Exit,
    seen: Option<Seen>,
}

#[derive(Serialize, Deserialize)]
struct Seen {
    written: u64,
    full: Option<Shortage>,
}

#[derive(Serialize, Deserialize)]
struct Shortage {
    device: u64,
    unit: Unit,
    free: u64,
    total: u64,
}

#[derive(Serialize, Deserialize)]
enum Unit {
    Bytes,
    Files,
}

/// A boot's id, and the fleet's time in that boot.
pub type Clock = (Option<Vec<u8>>, FleetTime);

#[derive(Serialize, Deserialize)]
pub struct FleetTime {
    offset: i64,
}

pub type Speeds = Vec<(JobId, [f64; 3])>;
pub type Spikes = Vec<(u64, Mono, f64)>;

pub type Learned = BTreeMap<u64, Legacy>;

#[derive(Serialize, Deserialize)]
pub struct Legacy {
    has_listened: bool,
    channels: Vec<((std::net::SocketAddr, u16), Channel)>,
}

#[derive(Serialize, Deserialize)]
struct Channel {
    latest_stream: u32,
    tables: [Option<Table>; 2],
}

#[derive(Serialize, Deserialize)]
struct Table {
    entries: Vec<TableEntry>,
    lead: u64,
}

#[derive(Serialize, Deserialize)]
struct TableEntry {
    name: HeaderName,
    value: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum HeaderName {
    Method,
    Path,
    Status,
    ContentType,
    GrpcStatus,
    Other,
    Unknown(u32),
    GrpcTimeout,
}

//! Names, units and job specifications.

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    fmt,
    iter::Sum,
    ops::{Add, AddAssign, Sub, SubAssign},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub const MAX_MEASUREMENT_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name(Arc<str>);
pub type JobName = Name;
pub type HostName = Name;

impl Name {
    pub(crate) fn as_str(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId(pub u64);

impl fmt::Display for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub epoch: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnixMillis(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub targets: Vec<Target>,
    pub rate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub quantile: u32,
    pub latency: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    Guaranteed,
    Reserved,
    BestEffort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SpanKind {
    Internal,
    Server,
    Client,
    Producer,
    Consumer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TaskState {
    Queued,
    Placed,
    Running,
    Succeeded,
    Failed,
    Stopped,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Resource {
    Cpu,
    Cache,
    Disk,
    Network,
}

impl Class {
    pub(crate) fn is_committed(self) -> bool {
        self != Class::BestEffort
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    pub name: JobName,
    pub shape: Shape,
    pub cpu: Millicores,
    pub require: BTreeMap<String, String>,
    pub spread: Option<String>,
    pub template: Arc<Template>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Service { replicas: u32, max_replicas: u32 },
    Batch { tasks: u32, retries: u32, schedule: Option<String> },
}

impl Shape {
    pub(crate) fn is_batch(&self) -> bool {
        matches!(self, Shape::Batch { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    pub class: Class,
    pub promise: Option<Promise>,
    pub spans: SpanFilter,
    pub command: Vec<String>,
    pub image: Option<String>,
    pub memory: Memory,
    pub env: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    pub ports: BTreeMap<String, u16>,
    pub ready: Option<Check>,
    pub live: Option<Check>,
    pub warmup: Duration,
    pub stop_timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub probe: Probe,
    pub port: Option<String>,
    pub interval: Duration,
    pub timeout: Duration,
    pub failures: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    Http(String),
    Tcp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanFilter {
    pub kinds: Vec<SpanKind>,
    pub include: Vec<String>,
    pub exclude: Vec<String>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Millicores(pub u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Memory(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resources {
    pub cpu: Millicores,
    pub memory: Memory,
}

impl Millicores {
    pub(crate) fn cores(self) -> f64 {
        f64::from(self.0) / 1000.0
    }
}

impl Resources {
    pub(crate) fn fits(self, room: Resources) -> bool {
        self.cpu <= room.cpu && self.memory <= room.memory
    }

    pub(crate) fn at_least(self, other: Resources) -> Resources {
        Resources { cpu: self.cpu.max(other.cpu), memory: self.memory.max(other.memory) }
    }
}

macro_rules! arithmetic {
    ($name:ident, |$a:ident, $b:ident| $sum:expr, $difference:expr) => {
        impl Add for $name {
            type Output = Self;

            fn add(self, $b: Self) -> Self {
                let $a = self;
                $sum
            }
        }

        impl Sub for $name {
            type Output = Self;

            fn sub(self, $b: Self) -> Self {
                let $a = self;
                $difference
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }

        impl Sum for $name {
            fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
                amounts.fold(Self::default(), Add::add)
            }
        }
    };
}

arithmetic!(Millicores, |a, b| Self(a.0.saturating_add(b.0)), Self(a.0.saturating_sub(b.0)));
arithmetic!(Memory, |a, b| Self(a.0.saturating_add(b.0)), Self(a.0.saturating_sub(b.0)));
arithmetic!(
    Resources,
    |a, b| Self { cpu: a.cpu + b.cpu, memory: a.memory + b.memory },
    Self { cpu: a.cpu - b.cpu, memory: a.memory - b.memory }
);

impl fmt::Display for Millicores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.cores(), if self.0 == 1000 { "core" } else { "cores" })
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shift, unit) = [(40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")]
            .into_iter()
            .find(|(shift, _)| self.0 >> shift > 0)
            .unwrap_or((0, "B"));
        let amount = self.0 as f64 / (1u64 << shift) as f64;
        write!(f, "{} {unit}", (amount * 100.0).round() / 100.0)
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} and {}", self.cpu, self.memory)
    }
}

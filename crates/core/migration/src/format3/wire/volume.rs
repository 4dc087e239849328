use std::{collections::BTreeMap, fmt, str::FromStr};

use crate::format3::model::JobName;
use serde::{Deserialize, Serialize};
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeId {
    pub job: JobName,
    pub replica: u32,
    pub serial: u64,
}

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.job, self.replica, self.serial)
    }
}

impl FromStr for VolumeId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let mut parts = text.rsplitn(3, '.');
        let mut read = || {
            let (serial, replica) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some(Self { job: parts.next()?.parse().ok()?, replica, serial })
        };
        read().filter(|id| id.to_string() == text).ok_or(())
    }
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeUse {
    pub id: VolumeId,
    pub must_exist: bool,
    #[serde(default)]
    pub moved_from: Vec<u64>,
    #[serde(default)]
    pub held: bool,
    #[serde(default)]
    pub source: Option<Source>,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Counting,
    Counted(Count),
}
pub type Count = BTreeMap<String, Contents>;
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub entries: u64,
    pub bytes: Option<u64>,
}
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    pub epoch: u64,
    pub parent: String,
    pub cluster: String,
    pub volumes: Vec<VolumeId>,
    pub foreign: Vec<(VolumeId, String)>,
    pub deleted: Vec<VolumeId>,
    pub running: Vec<VolumeId>,
    pub lingering: Vec<VolumeId>,
    pub is_stopping_forgotten: bool,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    pub parent: String,
    pub volumes: Vec<VolumeId>,
    pub foreign: Vec<VolumeId>,
}

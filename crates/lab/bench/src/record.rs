//! What one machine measured in one segment. Each record is a file of its own.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tailbound_sketch::Summary;

const EXTENSION: &str = "record";
const MAGIC: &[u8] = b"tailbound bench 1\n";

/// What the machines of one trial have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TrialKey {
    /// The scenario's whole text.
    pub scenario: String,
    pub seed: u64,
    pub start: u64,
    pub policies: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Part {
    /// The batch jobs with no services.
    Reference,
    /// The services with no batch jobs.
    Alone,
    /// Both, under the policy with this label.
    Shared(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub trial: TrialKey,
    pub part: Part,
    pub host: usize,
    pub host_cpus: usize,
    /// The Unix second of the first entry in each series.
    pub start: u64,
    pub measured: Measured,
}

/// The services that were not admitted, by position, with the reason.
pub(crate) type Refusals = BTreeMap<usize, String>;

/// Services and batch jobs are in the scenario's order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measured {
    /// For each service, each second's requests to this host, as the client saw them.
    pub windows: Vec<Vec<Summary>>,
    /// For each batch job, each second's work on this host.
    pub work: Vec<Vec<u64>>,
    /// The cores that the services used on average. Measured when they run alone.
    pub service_cores: f64,
    pub refusals: Refusals,
    /// The cores that a hypervisor kept from the machine on average, if known. It is a sign of
    /// disturbance from outside, and changes no score.
    pub stolen_cores: Option<f64>,
}

impl Record {
    pub fn write(&self, dir: &Path, stem: &str) -> Result<()> {
        let path = dir.join(format!("{stem}.{EXTENSION}"));
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        fs::write(&path, bytes).with_context(|| format!("writing {}", path.display()))
    }

    /// Every record in or beneath these files and folders.
    pub fn read_all(paths: &[PathBuf]) -> Result<Vec<Self>> {
        let (mut records, mut left) = (Vec::new(), paths.to_vec());
        while let Some(path) = left.pop() {
            let context = || format!("reading {}", path.display());
            if path.metadata().with_context(context)?.is_dir() {
                for entry in fs::read_dir(&path).with_context(context)? {
                    left.push(entry?.path());
                }
            } else if path.extension().is_some_and(|extension| extension == EXTENSION) {
                records.push(Self::read(&path).with_context(context)?);
            }
        }
        Ok(records)
    }

    fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path)?;
        let body = bytes.strip_prefix(MAGIC).context("it is not a record of this version")?;
        Ok(postcard::from_bytes(body)?)
    }
}

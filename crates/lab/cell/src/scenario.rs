//! What one block of hosts runs. A larger cell has several blocks, each with its own services.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const BUILT_IN: [(&str, &str); 5] = [
    ("harbor", include_str!("../scenarios/harbor.toml")),
    ("market", include_str!("../scenarios/market.toml")),
    ("studio", include_str!("../scenarios/studio.toml")),
    ("village", include_str!("../scenarios/village.toml")),
    ("wharf", include_str!("../scenarios/wharf.toml")),
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    #[serde(default)]
    pub name: String,
    pub about: String,
    /// In a block.
    pub hosts: usize,
    pub batch_cores: Offers,
    /// Of a task, alone.
    pub longest_seconds: f64,
    /// The most tasks in a job.
    pub widest: f64,
    #[serde(rename = "service")]
    pub services: Vec<Service>,
    #[serde(rename = "batch")]
    pub kinds: Vec<Kind>,
}

/// How many tasks' worth of work arrives for each block, on average.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Offers {
    pub backlog: f64,
    pub two_thirds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Service {
    pub name: String,
    /// A script of `programs/`, and its arguments.
    pub program: String,
    #[serde(default = "one")]
    pub replicas: usize,
    /// Only Tailbound adds any.
    pub max_replicas: Option<usize>,
    pub cpu: f64,
    /// Without any, it is reserved work with no promise.
    pub traffic: Option<Traffic>,
    pub pinned: Option<Pin>,
    /// Pinned services, whose addresses it is given and whose hosts it keeps off.
    #[serde(default)]
    pub needs: Vec<String>,
    /// An operator's label, which Tailbound is never told.
    pub fears: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Traffic {
    /// Its rate is the peak of the day, and of each flash crowd.
    pub promise: String,
    /// The share of the peak that is sent at night.
    pub low: f64,
    /// The exponent of the replicas' Zipf distribution.
    pub skew: f64,
    /// The time from one flash crowd to the next.
    pub flash_seconds: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Pin {
    /// Within the block.
    pub host: usize,
    pub port: u16,
}

/// A kind of batch work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Kind {
    /// A script of `programs/`.
    pub name: String,
    /// Its weight in the work that is offered.
    pub share: f64,
    /// About how long a unit takes. It only sizes the jobs; scoring uses measured times.
    pub unit_seconds: f64,
    /// An operator's label, which Tailbound is never told.
    pub harms: Option<String>,
}

fn one() -> usize {
    1
}

impl Service {
    pub fn job_name(&self, block: usize) -> String {
        format!("{}-{block}", self.name)
    }

    pub fn fears(&self, kind: &Kind) -> bool {
        self.fears.is_some() && self.fears == kind.harms
    }
}

impl Scenario {
    /// A built-in scenario, or else a file.
    pub fn find(name: &str) -> Result<Self> {
        let text = match BUILT_IN.iter().find(|(known, _)| *known == name) {
            Some((_, text)) => (*text).to_owned(),
            None => std::fs::read_to_string(name).with_context(|| {
                format!("{name} is not harbor, market, studio, village, wharf or a readable file")
            })?,
        };
        let scenario = Self { name: name.to_owned(), ..toml::from_str(&text)? };
        scenario.check().with_context(|| format!("in the scenario {name}"))?;
        Ok(scenario)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            self.hosts > 0 && !self.kinds.is_empty(),
            "it needs a host and a kind of batch work"
        );
        let positive = |kind: &Kind| kind.share > 0.0 && kind.unit_seconds > 0.0;
        ensure!(self.kinds.iter().all(positive), "share and unit_seconds must be above 0");
        for service in &self.services {
            let name = &service.name;
            ensure!(service.pinned.is_none_or(|pin| pin.host < self.hosts), "{name}: no such host");
            for need in &service.needs {
                self.pin(need)
                    .with_context(|| format!("{name} needs {need}, which is not pinned"))?;
            }
        }
        Ok(())
    }

    pub fn pin(&self, service: &str) -> Option<Pin> {
        self.services.iter().find(|it| it.name == service)?.pinned
    }

    /// Whether this host of a block has a pinned service.
    pub fn is_back_end(&self, host: usize) -> bool {
        self.services.iter().flat_map(|service| service.pinned).any(|pin| pin.host == host)
    }
}

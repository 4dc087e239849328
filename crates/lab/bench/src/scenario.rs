//! What one block of hosts runs. A larger cell has several blocks, each with its own services.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::programs;

macro_rules! scenarios {
    ($($name:literal)*) => { &[$(($name, include_str!(concat!("../scenarios/", $name, ".toml")))),*] };
}

const BUILT_IN: &[(&str, &str)] = scenarios!("harbor" "orchard" "foundry" "real-many" "real-syncs");
/// A rival gives each replica a port of its own.
pub(crate) const MOST_REPLICAS: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    #[serde(default)]
    pub name: String,
    pub about: String,
    /// In a block.
    pub hosts: usize,
    /// Of each host, in a cell on one machine.
    pub host_cpus: usize,
    /// The default of `--callers`.
    pub callers: u16,
    /// Of traffic before the first batch job, which is not scored.
    pub warm_seconds: u64,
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
    /// Rivals run this many from the start.
    pub max_replicas: Option<usize>,
    pub cpu: f64,
    /// Without any, it is reserved work with no promise.
    pub traffic: Option<Traffic>,
    /// Whether its requests may be sent twice.
    #[serde(default)]
    pub idempotent: bool,
    /// Whether it speaks something other than HTTP.
    #[serde(default)]
    pub tcp: bool,
    /// Whether it keeps its data in a volume.
    #[serde(default)]
    pub volume: bool,
    /// Services whose addresses it is given, in variables of their names in capitals.
    #[serde(default)]
    pub calls: Vec<String>,
    /// An operator's label, which Tailbound is never told.
    pub fears: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Traffic {
    /// The promised requests a second: the peak of the day, and of each flash crowd.
    pub rate: u64,
    /// The share of the peak that is sent at night.
    pub low: f64,
    /// The time from one flash crowd to the next. Each lasts a sixth of it.
    pub flash_seconds: Option<u64>,
    /// Its target is this many times the slack.
    #[serde(default = "one")]
    pub looser: f64,
}

/// A kind of batch work.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Kind {
    /// A script of `programs/`.
    pub name: String,
    /// Its weight in the work that is offered.
    pub share: f64,
    /// An operator's label, which Tailbound is never told.
    pub harms: Option<String>,
}

fn one<T: From<u8>>() -> T {
    1.into()
}

impl Service {
    pub fn job_name(&self, block: usize) -> String {
        format!("{}-{block}", self.name)
    }

    /// The name by which gateways and proxies know it.
    pub fn host_name(&self, block: usize) -> String {
        format!("{}.example", self.job_name(block))
    }

    pub fn most_replicas(&self) -> usize {
        self.max_replicas.unwrap_or(self.replicas)
    }

    pub fn fears(&self, kind: &Kind) -> bool {
        self.fears.is_some() && self.fears == kind.harms
    }
}

/// Lists the built-in scenarios, or prints one.
pub(crate) fn print(name: Option<&str>) -> Result<()> {
    if let Some(name) = name {
        print!("{}", text(name)?);
        return Ok(());
    }
    for (name, _) in BUILT_IN {
        println!("{name:12}{}", Scenario::find(name)?.about);
    }
    Ok(())
}

fn text(name: &str) -> Result<String> {
    match BUILT_IN.iter().find(|(known, _)| *known == name) {
        Some((_, text)) => Ok((*text).to_owned()),
        None => std::fs::read_to_string(name).with_context(|| {
            format!("{name} is neither a readable file nor listed by `lab bench scenarios`")
        }),
    }
}

impl Scenario {
    /// A built-in scenario, or else a file.
    pub fn find(name: &str) -> Result<Self> {
        let scenario = Self { name: name.to_owned(), ..toml::from_str(&text(name)?)? };
        scenario.check().with_context(|| format!("in the scenario {name}"))?;
        Ok(scenario)
    }

    fn check(&self) -> Result<()> {
        ensure!(self.hosts > 0 && self.host_cpus > 0, "it needs a host with a CPU");
        ensure!(!self.kinds.is_empty(), "it needs a kind of batch work");
        ensure!(self.promised().next().is_some(), "it needs a service with traffic");
        for Kind { name, share, .. } in &self.kinds {
            ensure!(*share > 0.0, "the share of {name} must be above 0");
            ensure!(programs::exists(name), "there is no program {name}");
        }
        for service @ Service { name, program, replicas, .. } in &self.services {
            let script = program.split_whitespace().next().unwrap_or_default();
            ensure!(programs::exists(script), "there is no program {script}");
            let most = service.most_replicas();
            ensure!(
                (1..=most).contains(replicas) && most <= MOST_REPLICAS,
                "{name} needs 1 <= replicas <= max_replicas <= {MOST_REPLICAS}"
            );
            ensure!(
                !service.tcp || most == 1,
                "{name} is not HTTP, so it can have only one replica"
            );
            ensure!(
                !service.tcp || service.traffic.is_none(),
                "{name} is not HTTP, but traffic is"
            );
            for callee in &service.calls {
                let is_known = self.services.iter().any(|it| it.name == *callee);
                ensure!(is_known, "{name} calls {callee}, which is not a service");
            }
        }
        Ok(())
    }

    /// The services with a promise, and their places among all.
    pub fn promised(&self) -> impl Iterator<Item = (usize, &Service)> + Clone {
        self.services.iter().enumerate().filter(|(_, service)| service.traffic.is_some())
    }

    /// The services that `caller` calls, and their places among all.
    pub fn callees(&self, caller: &Service) -> impl Iterator<Item = (usize, &Service)> {
        self.services.iter().enumerate().filter(|(_, it)| caller.calls.contains(&it.name))
    }

    /// The fewest hosts that have the CPUs that the services declare.
    pub fn least_pool(&self) -> usize {
        let declared: f64 = self.services.iter().map(|it| it.cpu * it.replicas as f64).sum();
        (declared / self.host_cpus as f64).ceil() as usize
    }
}

#[test]
fn every_built_in_scenario_is_valid() {
    BUILT_IN.iter().for_each(|(name, _)| drop(Scenario::find(name).unwrap()));
}

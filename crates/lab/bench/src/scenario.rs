//! What runs in a benchmark: services with their traffic, and batch jobs.

use std::{fs, net::SocketAddr, path::Path};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;
use serde_json::json;
use tailbound_model::{JobName, JobSpec};
use tailbound_workloads::load::Shape;

macro_rules! built_in {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../scenarios/", $name, ".toml")))),*]
    };
}

const BUILT_IN: &[(&str, &str)] = &built_in![
    "cpu",
    "cache",
    "fsync",
    "network",
    "warmup",
    "dependency",
    "crowded",
    "fleet",
    "spike",
    "fleet-day",
    "sizing"
];

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    pub name: String,
    about: String,
    pub hosts: usize,
    /// Seconds after the batch jobs arrive that are not scored.
    #[serde(default)]
    pub unscored: usize,
    #[serde(rename = "service")]
    pub services: Vec<Service>,
    #[serde(rename = "batch")]
    pub jobs: Vec<Batch>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Service {
    pub name: JobName,
    /// Flags of `lab service`.
    flags: String,
    promise: String,
    #[serde(default = "one")]
    replicas: u32,
    cpu: f64,
    /// Seconds for which it is slow after a start.
    #[serde(default)]
    warmup: u64,
    /// Flags of `lab load` that shape the traffic, whose peak is the promised rate.
    #[serde(default)]
    traffic: String,
    pub dependency: Option<Dependency>,
}

/// A slow dependency. The windows that it spoils are not scored.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Dependency {
    delay_ms: u64,
    every: std::num::NonZeroU64,
    seconds: u64,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Batch {
    pub name: JobName,
    /// Flags of `lab batch`.
    flags: String,
    /// Seconds in each phase, if it has several.
    phase: Option<u64>,
    /// Seconds from its arrival to its first spike, and between spikes.
    spike: Option<(u64, u64)>,
}

/// Where jobs find the program and the rig. It is the same on every host.
#[derive(Clone, Copy)]
pub(crate) struct Wiring<'a> {
    pub program: &'a Path,
    pub meter: SocketAddr,
    pub sink: SocketAddr,
}

fn one() -> u32 {
    1
}

impl Scenario {
    /// The text of a built-in scenario, or of a file.
    pub fn text(name: &str) -> Result<String> {
        match BUILT_IN.iter().find(|(known, _)| *known == name) {
            Some((_, text)) => Ok((*text).to_owned()),
            None => fs::read_to_string(name).with_context(|| {
                format!("{name:?} is neither a file nor listed by `tailbound lab bench scenarios`")
            }),
        }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text).context("reading the scenario")?;
        ensure!(scenario.hosts > 0, "a scenario needs at least one host");
        ensure!(!scenario.jobs.is_empty(), "a scenario needs at least one batch job");
        for service in &scenario.services {
            service.shape()?;
            service.spec(Path::new("tailbound"))?;
        }
        Ok(scenario)
    }
}

impl Service {
    pub fn spec(&self, program: &Path) -> Result<JobSpec> {
        let mut flags = format!("service {} --warmup {}s", self.flags, self.warmup);
        if let Some(Dependency { delay_ms, every, seconds }) = self.dependency {
            flags +=
                &format!(" --delay {delay_ms}ms --delay-every {every}s --delay-for {seconds}s");
        }
        spec(&json!({
            "name": self.name,
            "command": command(program, &flags),
            "promise": self.promise,
            "replicas": self.replicas,
            "cpu": self.cpu,
            "ready": { "http": "/ready" },
            "warmup": format!("{}s", self.warmup),
        }))
    }

    pub fn shape(&self) -> Result<Shape> {
        #[derive(Parser)]
        #[command(no_binary_name = true)]
        struct Traffic {
            #[command(flatten)]
            shape: Shape,
        }
        let traffic = Traffic::try_parse_from(self.traffic.split_whitespace());
        Ok(traffic.with_context(|| format!("reading the traffic of {}", self.name))?.shape)
    }
}

impl Dependency {
    /// Whether requests of this Unix second can meet the delay, or the queue that it leaves.
    pub fn spoils(self, second: u64) -> bool {
        (second + self.seconds + 1) % self.every < self.seconds + 2
    }
}

impl Batch {
    /// The job, arriving at Unix second `arrival`.
    pub fn spec(&self, wiring: Wiring, arrival: u64) -> Result<JobSpec> {
        let mut timing = self.phase.map(|phase| format!("--phase {phase}s ")).unwrap_or_default();
        timing += &match self.spike {
            Some((first, every)) => {
                format!("--spike-every {every}s --epoch {}", arrival + first - every)
            }
            None => format!("--epoch {arrival}"),
        };
        self.spec_with(wiring, &timing)
    }

    /// The job with phases so short that a few seconds show its average speed.
    pub fn reference_spec(&self, wiring: Wiring) -> Result<JobSpec> {
        self.spec_with(wiring, "--phase 1s --epoch 0")
    }

    fn spec_with(&self, Wiring { program, meter, sink }: Wiring, timing: &str) -> Result<JobSpec> {
        let Self { name, flags, .. } = self;
        let flags = format!("batch {flags} {timing} --name {name} --report {meter} --sink {sink}");
        spec(&json!({ "name": name, "command": command(program, &flags), "tasks": 1 }))
    }
}

fn command(program: &Path, flags: &str) -> Vec<String> {
    let words = ["lab"].into_iter().chain(flags.split_whitespace()).map(str::to_owned);
    [program.display().to_string()].into_iter().chain(words).collect()
}

fn spec(job: &serde_json::Value) -> Result<JobSpec> {
    tailbound_jobfile::from_json(job.to_string().as_bytes(), None)
        .with_context(|| format!("in the scenario's job {}", job["name"]))
}

pub(crate) fn print(name: Option<&str>) -> Result<()> {
    if let Some(name) = name {
        print!("{}", Scenario::text(name)?);
        return Ok(());
    }
    for (_, text) in BUILT_IN {
        let Scenario { name, hosts, about, .. } = Scenario::parse(text)?;
        println!("{name:12} hosts: {hosts}  {about}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_job_is_a_command_that_the_lab_accepts() {
        #[derive(Parser)]
        struct Lab {
            #[command(subcommand)]
            _command: tailbound_workloads::Command,
        }
        let address = "127.0.0.1:1".parse().unwrap();
        let wiring = Wiring { program: Path::new("tailbound"), meter: address, sink: address };
        for (name, text) in BUILT_IN {
            let scenario = Scenario::parse(text).unwrap();
            assert_eq!(scenario.name, *name);
            for service in &scenario.services {
                let command = &service.spec(wiring.program).unwrap().template.command;
                Lab::try_parse_from([&command[1..], &["--port=1".to_owned()]].concat()).unwrap();
            }
            for job in &scenario.jobs {
                for spec in [job.spec(wiring, 1000), job.reference_spec(wiring)] {
                    Lab::try_parse_from(&spec.unwrap().template.command[1..]).unwrap();
                }
            }
        }
    }

    #[test]
    fn a_dependency_spoils_its_own_seconds_and_one_on_each_side() {
        let dependency = Dependency { delay_ms: 50, every: 60.try_into().unwrap(), seconds: 3 };
        let spoiled: Vec<u64> = (30..90).filter(|&second| dependency.spoils(second)).collect();
        assert_eq!(spoiled, [56, 57, 58, 59, 60]);
    }
}

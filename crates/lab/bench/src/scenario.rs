//! What runs in a benchmark: services with their traffic, and batch jobs.

use std::{fs, net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;
use serde_json::json;
use tailbound_model::{JobKey, JobSpec};
use tailbound_workloads::load::Shape;

use crate::programs;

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
    "sizing",
    "real-bursts",
    "real-tight",
    "real-commits",
    "real-roomy",
    "real-mixed",
    "real-lookups",
    "real-orders",
    "real-many",
    "real-wide",
    "real-flushes",
    "real-stream",
    "real-exports",
    "real-kept-tight",
    "real-kept-syncs",
    "real-kept-flushes",
    "real-kept-stream",
    "real-kept-roomy",
    "real-kept-wide"
];

/// Stands for a service's own p99 while that is being measured.
const UNCALIBRATED: Duration = Duration::from_millis(100);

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
    pub name: JobKey,
    /// Flags of `lab service`.
    #[serde(default)]
    flags: String,
    /// A program to run in its place, which serves HTTP on `PORT`.
    command: Option<String>,
    /// A target such as `1.5x` is that multiple of its p99 with no batch work.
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
    pub name: JobKey,
    /// Flags of `lab batch`.
    #[serde(default)]
    flags: String,
    /// In its place, a shell command that does one unit of work, and how many run at a time.
    unit: Option<String>,
    #[serde(default = "one")]
    pub copies: u32,
    /// Whether each unit is a job of its own under a new name, submitted when an earlier one ends.
    #[serde(default)]
    pub stream: bool,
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
        ensure!(
            scenario.jobs.iter().all(|it| !it.stream || (it.unit.is_some() && scenario.hosts == 1)),
            "a stream needs a unit, and a scenario of one host"
        );
        for service in &scenario.services {
            service.shape()?;
            service.spec(Path::new("tailbound"), Path::new("."))?;
        }
        Ok(scenario)
    }

    /// The scenario in `text` with its relative targets worked out, from each service's `own` p99.
    pub fn calibrated(text: &str, own: &[Duration]) -> Result<String> {
        let mut table: toml::Table = toml::from_str(text)?;
        for (index, service) in Self::parse(text)?.services.iter().enumerate() {
            table["service"][index]["promise"] = service.promise(own[index]).into();
        }
        Ok(table.to_string())
    }
}

fn multiple(word: &str) -> Option<f64> {
    word.strip_suffix('x')?.parse().ok().filter(|times| (0.0..=1e3).contains(times))
}

impl Service {
    pub fn has_relative_target(&self) -> bool {
        self.promise.split(' ').any(|word| multiple(word).is_some())
    }

    fn promise(&self, own: Duration) -> String {
        let absolute = |times| format!("{}us", own.mul_f64(times).as_micros());
        let words =
            self.promise.split(' ').map(|word| multiple(word).map_or(word.into(), absolute));
        words.collect::<Vec<String>>().join(" ")
    }

    pub fn spec(&self, program: &Path, programs: &Path) -> Result<JobSpec> {
        let mut flags = format!("service {} --warmup {}s", self.flags, self.warmup);
        if let Some(Dependency { delay_ms, every, seconds }) = self.dependency {
            flags +=
                &format!(" --delay {delay_ms}ms --delay-every {every}s --delay-for {seconds}s");
        }
        let real = self.command.as_ref().map(|command| programs::service(command, programs));
        spec(&json!({
            "name": self.name,
            "command": real.unwrap_or_else(|| command(program, &flags)),
            "promise": self.promise(UNCALIBRATED),
            "replicas": self.replicas,
            "cpu": self.cpu,
            // A threaded server that is stalled by the disk starts a thread for each waiting request.
            "memory": if self.command.is_some() { "2GiB" } else { "512MiB" },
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

    /// The job with this number in a stream.
    pub fn streamed_spec(&self, wiring: Wiring, number: u64) -> Result<JobSpec> {
        let unit = self.unit.as_ref().context("a stream needs a unit")?;
        let command = programs::once(unit, number, self.name.as_str(), wiring.meter);
        let name = format!("{}-{number}", self.name);
        spec(&json!({ "name": name, "command": command, "tasks": 1 }))
    }

    fn spec_with(&self, wiring: Wiring, timing: &str) -> Result<JobSpec> {
        let (Self { name, flags, .. }, Wiring { program, meter, sink }) = (self, wiring);
        if let Some(unit) = &self.unit {
            let command = programs::repeated(unit, self.copies, name.as_str(), meter);
            return spec(
                &json!({ "name": name, "command": command, "tasks": 1, "memory": "1GiB" }),
            );
        }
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
        println!("{name:17} hosts: {hosts}  {about}");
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
        let (program, programs) = (Path::new("tailbound"), Path::new("."));
        let wiring = Wiring { program, meter: address, sink: address };
        for (name, text) in BUILT_IN {
            let scenario = Scenario::parse(text).unwrap();
            assert_eq!(scenario.name, *name);
            for service in scenario.services.iter().filter(|it| it.command.is_none()) {
                let command = &service.spec(program, programs).unwrap().template.command;
                Lab::try_parse_from([&command[1..], &["--port=1".to_owned()]].concat()).unwrap();
            }
            for job in scenario.jobs.iter().filter(|it| it.unit.is_none()) {
                for spec in [job.spec(wiring, 1000), job.reference_spec(wiring)] {
                    Lab::try_parse_from(&spec.unwrap().template.command[1..]).unwrap();
                }
            }
        }
    }

    #[test]
    fn a_relative_target_becomes_a_multiple_of_the_services_own_tail() {
        let text = Scenario::text("real-bursts").unwrap();
        let text = Scenario::calibrated(&text, &[Duration::from_millis(2)]).unwrap();
        let service = &Scenario::parse(&text).unwrap().services[0];
        let promise =
            service.spec(Path::new("."), Path::new(".")).unwrap().template.promise.clone();
        assert_eq!(promise.unwrap().targets[0].latency, Duration::from_millis(3));
    }

    #[test]
    fn a_dependency_spoils_its_own_seconds_and_one_on_each_side() {
        let dependency = Dependency { delay_ms: 50, every: 60.try_into().unwrap(), seconds: 3 };
        let spoiled: Vec<u64> = (30..90).filter(|&second| dependency.spoils(second)).collect();
        assert_eq!(spoiled, [56, 57, 58, 59, 60]);
    }
}

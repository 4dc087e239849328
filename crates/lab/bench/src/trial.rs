//! `lab bench run`: one scenario and seed, under one policy after another.
//!
//! Every machine works out the same timetable from its flags, so they need not talk to each other.
//!
//! ```text
//! reference (on each host in turn) | alone | policy | alone | policy | ... | alone | reference
//! ```

use std::{
    fs,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tailbound_isolation::CpuSet;
use tailbound_model::{Quantile, Secret};
use tailbound_sketch::Summary;

use crate::{
    policy::Policy,
    record::{Part, Record, TrialKey},
    rig::{Clock, Rig},
    rivals::{Rival, placement::Placer},
    scenario::{Scenario, Service},
    scheduler::{Meeting, Plain, Scheduler, Tailbound},
    score,
    segment::{Segment, Times},
};

/// Whole cycles for jobs of two or three phases.
const REFERENCE_SECONDS: u64 = 6;
const PLAIN_SETUP_SECONDS: u64 = 1;
/// Time for connections to open, and for a scheduler to see its services undisturbed.
const SETTLE_SECONDS: u64 = 8;
const CALIBRATION_SECONDS: u64 = 30;
const BATCH_SETTLE_SECONDS: u64 = 2;
const TEARDOWN_SECONDS: u64 = 3;
const MIN_SECRET_BYTES: usize = 16;

/// The flags of `lab bench run`. Only `--host`, `--cpus`, `--out` and `--scratch` may differ
/// between the machines of one run.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A built-in scenario, or a file like one.
    scenario: String,
    /// What to compare: tailbound, alone, kubernetes, static, floor, koordinator, heracles, caps.
    /// A rival takes settings, as in `heracles/cooldown=60`, and `static/without=0` leaves out the
    /// first batch job. `LABEL=PROGRAM` is another build of Tailbound.
    #[arg(long = "policy", value_delimiter = ',', default_value = "tailbound")]
    policies: Vec<Policy>,
    /// How long each policy runs. Traffic and phases repeat every 60 s.
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// How long the services run alone, before and after the policies. With 0 nothing is scored.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(0..=86_400))]
    alone_seconds: u64,
    /// Also run them alone after every so many policies.
    #[arg(long, default_value = "2")]
    alone_every: std::num::NonZeroUsize,
    /// How often the batch jobs run with no services, at each end of the run. A machine's speed drifts,
    /// and the kernel splits the CPUs between idle-priority jobs differently at each start.
    #[arg(long, default_value_t = 2)]
    reference_rounds: usize,
    /// Chooses the traffic, the order of the batch jobs and the rivals' placement.
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// The folder for records and logs.
    #[arg(long, default_value = "target/bench")]
    out: PathBuf,
    /// A folder on the disk to test, which any user can reach.
    #[arg(long, default_value = "/var/tmp")]
    scratch: PathBuf,
    /// The host's CPUs and, last, the client's. The scenarios are sized for four in all,
    /// and the `real-*` ones for five, unless they say otherwise.
    #[arg(long, default_value = "0-3")]
    cpus: CpuSet,
    /// Keeps the addresses of runs on one machine apart.
    #[arg(long, default_value_t = 0)]
    lane: u8,
    /// Which of the scenario's hosts this machine is, from 0.
    #[arg(long, default_value_t = 0)]
    host: usize,
    /// With several hosts: the Unix second at which they all start.
    #[arg(long, requires_all = ["first", "secret"])]
    start: Option<u64>,
    /// With several hosts: an address and free port of host 0.
    #[arg(long, value_parser = resolve)]
    first: Option<SocketAddr>,
    /// With several hosts: 16 or more random characters, which protect the cluster's token.
    #[arg(long, env = "TAILBOUND_BENCH_SECRET", hide_env_values = true)]
    secret: Option<String>,
}

fn resolve(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("it has no address")
}

struct Slot {
    part: Part,
    policy: Policy,
    rotation: usize,
    times: Times,
}

fn timetable(options: &Options, hosts: usize, mut next: u64) -> Vec<Slot> {
    let mut slots = Vec::new();
    let mut add = |(part, policy, rotation, settling, seconds): (_, Policy, _, u64, u64)| {
        if seconds == 0 {
            return;
        }
        let settle = next + policy.rival.map_or(Tailbound::SETUP_SECONDS, |_| PLAIN_SETUP_SECONDS);
        let times = Times {
            setup: next,
            settle,
            measure: settle + settling,
            end: settle + settling + seconds,
        };
        next = times.end + TEARDOWN_SECONDS;
        slots.push(Slot { part, policy, rotation, times });
    };
    let rounds = options.reference_rounds.next_multiple_of(hosts);
    let reference = |round| {
        let rotation = round % hosts;
        (Part::Reference, Policy::plain(), rotation, BATCH_SETTLE_SECONDS, REFERENCE_SECONDS)
    };
    let alone = (Part::Alone, Policy::plain(), 0, SETTLE_SECONDS, options.alone_seconds);
    (0..rounds).map(reference).for_each(&mut add);
    add(alone.clone());
    for group in options.policies.chunks(options.alone_every.get()) {
        for policy in group {
            add((policy.part(), policy.clone(), 0, SETTLE_SECONDS, options.seconds));
        }
        add(alone.clone());
    }
    (0..rounds).map(reference).for_each(&mut add);
    slots
}

/// The p99 that nine seconds in ten stay within. A promise is judged second by second and at the
/// peak rate, so a multiple of the p99 over all requests is often missed with no batch work.
/// The worst tenth is left out so that a stall of the machine does not loosen the target.
fn own_tail(seconds: &[Summary]) -> Option<Duration> {
    let mut tails: Vec<_> = seconds.iter().filter_map(|it| it.quantile(Quantile::P99)).collect();
    tails.sort();
    tails.get((tails.len() * 9).div_ceil(10).checked_sub(1)?).copied()
}

struct Trial<'a> {
    options: &'a Options,
    key: TrialKey,
    scenario: Scenario,
    meeting: Option<Meeting>,
    rig: Rig,
}

/// Prints the scenario with its relative targets worked out, so that several runs can share them.
pub(crate) fn calibrate(options: &Options) -> Result<()> {
    let mut trial = Trial::new(options)?;
    trial.calibrate()?;
    print!("{}", trial.key.scenario);
    Ok(())
}

pub(crate) fn run(options: &Options) -> Result<()> {
    let mut trial = Trial::new(options)?;
    if trial.scenario.services.iter().any(Service::has_relative_target) {
        trial.calibrate()?;
    }
    let slots = timetable(options, trial.scenario.hosts, trial.key.start);
    let (mut records, mut failures) = (Vec::new(), 0);
    for slot in &slots {
        let left = slots[slots.len() - 1].times.end - slot.times.setup;
        tracing::info!("{:?}, measured from {}; {left} s to go", slot.part, slot.times.measure);
        match trial.run_slot(slot) {
            Ok(record) => records.push(record),
            Err(error) => {
                trial.rig.clock.check()?;
                // The other machines go on, so this one keeps to the timetable too.
                tracing::error!("{:?} failed: {error:#}", slot.part);
                failures += 1;
            }
        }
    }
    ensure!(failures == 0, "{failures} of {} segments failed", slots.len());
    if trial.scenario.hosts == 1 && options.reference_rounds > 0 && options.alone_seconds > 0 {
        score::print(records)?;
    }
    Ok(())
}

impl<'a> Trial<'a> {
    fn new(options: &'a Options) -> Result<Self> {
        let text = Scenario::text(&options.scenario)?;
        let scenario = Scenario::parse(&text)?;
        let Scenario { name, hosts, unscored, .. } = &scenario;
        ensure!(options.host < *hosts, "--host counts from 0, and {name} has {hosts}");
        ensure!(
            *hosts == 1 || options.start.is_some(),
            "{name} needs {hosts} machines; give each its --host, and the same --start, --first and secret"
        );
        ensure!(options.seconds > *unscored as u64, "{name} is scored only after {unscored} s");
        let secret = options.secret.clone().unwrap_or_default();
        ensure!(
            options.first.is_none() || secret.len() >= MIN_SECRET_BYTES,
            "the secret needs at least {MIN_SECRET_BYTES} characters"
        );
        let start = options.start.unwrap_or(Clock::now().as_secs() + 2);
        ensure!(start > Clock::now().as_secs(), "--start has passed");
        fs::create_dir_all(&options.out)
            .with_context(|| format!("creating {}", options.out.display()))?;

        let policies = options.policies.iter().map(|policy| policy.label.clone()).collect();
        Ok(Self {
            options,
            key: TrialKey { scenario: text, seed: options.seed.into(), start, policies },
            scenario,
            meeting: options.first.map(|address| Meeting { address, secret: Secret::new(secret) }),
            rig: Rig::new(options.host, &options.cpus, options.lane, options.scratch.clone())?,
        })
    }

    /// Runs the services alone, sets their relative targets, and puts off the start until then.
    fn calibrate(&mut self) -> Result<()> {
        let (Self { rig, scenario, .. }, seed) = (&*self, self.key.seed);
        ensure!(self.options.start.is_none(), "a target such as 2x needs one host, and no --start");
        let setup = self.key.start;
        let settle = setup + PLAIN_SETUP_SECONDS;
        let measure = settle + SETTLE_SECONDS;
        let times = Times { setup, settle, measure, end: measure + CALIBRATION_SECONDS };
        rig.link.reset()?;
        let mut plain = Plain::new(rig, Rival::Static, Placer { hosts: 1, seed, rotation: 0 })?;
        let mut segment = Segment { rig, scenario, part: &Part::Alone, without: None, seed, times };
        let alone = segment.run(&mut plain)?;
        drop(plain);
        let own = alone.windows.iter().map(|it| own_tail(it).context("a service had no requests"));
        let text = Scenario::calibrated(&self.key.scenario, &own.collect::<Result<Vec<_>>>()?)?;
        self.scenario = Scenario::parse(&text)?;
        (self.key.scenario, self.key.start) = (text, times.end + TEARDOWN_SECONDS);
        Ok(())
    }

    fn run_slot(&self, Slot { part, policy, rotation, times }: &Slot) -> Result<Record> {
        let (Self { rig, scenario, .. }, seed) = (self, self.key.seed);
        let times = match scenario.hosts {
            1 => times.later_by(rig.clock.meet_or_put_off(times.setup)?),
            _ => *times,
        };
        let stem = format!("{}-seed{seed}-{}-host{}", scenario.name, times.measure, rig.host);
        rig.clock.wait_until(Duration::from_secs(times.setup))?;
        rig.link.reset()?;
        let mut scheduler: Box<dyn Scheduler> = match policy.rival {
            Some(rival) => {
                let placer = Placer { hosts: scenario.hosts, seed, rotation: *rotation };
                Box::new(Plain::new(rig, rival, placer)?)
            }
            None => {
                let logs = self.options.out.join(&stem);
                let program = policy.program.as_ref().unwrap_or(&rig.program);
                Box::new(Tailbound::new(
                    rig,
                    program,
                    scenario.hosts,
                    self.meeting.as_ref(),
                    &logs,
                )?)
            }
        };
        let mut segment = Segment { rig, scenario, part, without: policy.without, seed, times };
        let measured = segment.run(&mut *scheduler)?;
        let (trial, part, host_cpus) = (self.key.clone(), part.clone(), rig.cpus.count());
        let start = segment.times.measure;
        let record = Record { trial, part, host: rig.host, host_cpus, start, measured };
        record.write(&self.options.out, &stem)?;
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rivals::tests::window;

    #[test]
    fn a_services_own_tail_is_that_of_its_bursts_and_not_of_a_stall() {
        let seconds = [vec![window(5000, 1); 24], vec![window(100, 4); 5], vec![window(100, 90)]];
        let own = own_tail(&seconds.concat()).unwrap();
        assert!((3900..4100).contains(&own.as_micros()), "{own:?}");
    }
}

//! What all the machines of a trial agree on: who runs what, where and when.

use std::{fmt, net::IpAddr, ops::Range, path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use tailbound_model::{Quantile, Target};

use crate::{calibration::Calibration, clock::Clock, scenario::Scenario};

/// A part with this many blocks has three servers and three relays, and a smaller part one of each.
const REPLICATED_BLOCKS: usize = 3;

/// How much batch work arrives.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
pub(crate) enum Load {
    /// More than the cell can do.
    Backlog,
    /// Two thirds of the room that the services leave.
    TwoThirds,
}

/// What is the same in every run of a comparison, apart from the scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub(crate) struct Setting {
    /// How many gateways, or HAProxies, share the traffic. With 0, clients call replicas directly
    /// [default: the scenario's].
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=200))]
    pub callers: Option<u16>,
    /// The targets, as multiples of each service's own p99. Tailbound runs once for each.
    #[arg(long, value_delimiter = ',', default_value = "2,1.2", value_parser = slack)]
    pub slacks: Vec<f64>,
    /// How much batch work arrives.
    #[arg(long, value_enum, default_value_t = Load::Backlog)]
    pub load: Load,
    /// How long each run is scored.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub seconds: u64,
    /// The hosts share one disk.
    #[arg(long)]
    pub shared_disk: bool,
    /// A third of the way through each run, the host with the most replicas is cut off for good.
    #[arg(long)]
    pub lose_host: bool,
}

fn slack(text: &str) -> Result<f64> {
    let slack = text.parse().ok().filter(|slack| (0.01..=1e4).contains(slack));
    slack.context("a slack is a number from 0.01 to 10000, such as 1.2")
}

impl Setting {
    /// The flags that give it.
    pub fn flags(&self) -> Vec<String> {
        let load = self.load.to_possible_value().expect("every load has a name");
        let mut flags = vec![format!("--load={}", load.get_name())];
        flags.push(format!("--seconds={}", self.seconds));
        flags.extend(self.slacks.iter().map(|slack| format!("--slacks={slack}")));
        flags.extend(self.callers.map(|callers| format!("--callers={callers}")));
        flags.extend(self.shared_disk.then(|| "--shared-disk".into()));
        flags.extend(self.lose_host.then(|| "--lose-host".into()));
        flags
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Policy {
    /// For the calibration: one task of each kind, with a host to itself.
    BatchSpeeds,
    /// For the calibration: the same as `Alone`, with no targets yet.
    OwnTails,
    /// No batch work.
    Alone,
    /// No services. Harvest is relative to what this finishes.
    BatchAlone,
    /// Idle priority, on the least loaded host.
    Idle,
    /// The same, keeping known culprits from known victims.
    Labels,
    /// This many hosts of each block run the services, and the others the batch work.
    Pools(usize),
    Tailbound {
        /// Another build.
        program: Option<PathBuf>,
        /// Whether it gets no batch work.
        alone: bool,
        /// What it is asked to promise, if not the first slack.
        slack: Option<f64>,
    },
}

impl Policy {
    pub fn has_batch(&self) -> bool {
        matches!(self, Self::BatchAlone | Self::Idle | Self::Labels | Self::Pools(_))
            || matches!(self, Self::Tailbound { alone: false, .. })
    }

    pub fn is_tailbound(&self) -> bool {
        matches!(self, Self::Tailbound { .. })
    }

    pub fn calibrates(&self) -> bool {
        matches!(self, Self::BatchSpeeds | Self::OwnTails)
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::BatchSpeeds => write!(out, "batch-speeds"),
            Self::OwnTails => write!(out, "own-tails"),
            Self::Alone => write!(out, "alone"),
            Self::BatchAlone => write!(out, "batch-alone"),
            Self::Idle => write!(out, "idle"),
            Self::Labels => write!(out, "labels"),
            Self::Pools(hosts) => write!(out, "pools={hosts}"),
            Self::Tailbound { program, alone, slack } => {
                write!(out, "tailbound{}", if *alone { "-alone" } else { "" })?;
                slack.iter().try_for_each(|slack| write!(out, "@{slack}"))?;
                program.iter().try_for_each(|program| write!(out, "={}", program.display()))
            }
        }
    }
}

impl FromStr for Policy {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, value) = text.split_once('=').map_or((text, None), |(a, b)| (a, Some(b)));
        let (name, asked) = name.split_once('@').map_or((name, None), |(a, b)| (a, Some(b)));
        Ok(match (name, asked, value) {
            ("batch-speeds", None, None) => Self::BatchSpeeds,
            ("own-tails", None, None) => Self::OwnTails,
            ("alone", None, None) => Self::Alone,
            ("batch-alone", None, None) => Self::BatchAlone,
            ("idle", None, None) => Self::Idle,
            ("labels", None, None) => Self::Labels,
            ("pools", None, Some(hosts)) => Self::Pools(hosts.parse().context("pools=HOSTS")?),
            ("tailbound" | "tailbound-alone", ..) => Self::Tailbound {
                program: value.map(Into::into),
                alone: name != "tailbound",
                slack: asked.map(slack).transpose()?,
            },
            _ => {
                bail!(
                    "use alone, batch-alone, idle, labels, pools=HOSTS or tailbound[-alone][@SLACK][=PROGRAM]"
                )
            }
        })
    }
}

/// Some blocks of machines under one policy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub policy: Policy,
    pub blocks: usize,
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (policy, blocks) = text.rsplit_once(':').unwrap_or((text, "1"));
        let blocks = blocks.parse().ok().filter(|&blocks| blocks > 0);
        let blocks = blocks.context("the number of blocks must be 1 or more")?;
        Ok(Self { policy: policy.parse()?, blocks })
    }
}

impl Part {
    fn controls(&self) -> usize {
        match self.policy {
            Policy::Tailbound { .. } if self.blocks >= REPLICATED_BLOCKS => 3,
            Policy::Tailbound { .. } => 1,
            _ => 0,
        }
    }
}

/// What a machine is in its part. Hosts are numbered through all the part's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Role {
    Host(usize),
    /// Sends one block's traffic, and runs its gateways or proxies. The first also submits the jobs, or deals them out for a rival.
    Client(usize),
    /// Runs a server and a relay.
    Control(usize),
}

impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(number) => write!(out, "host-{number}"),
            Self::Client(number) => write!(out, "client-{number}"),
            Self::Control(number) => write!(out, "control-{number}"),
        }
    }
}

/// One part's run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub scenario: Scenario,
    pub setting: Setting,
    pub calibration: Calibration,
    pub seed: u64,
    /// The Unix second at which the machines begin.
    pub start: u64,
    /// The seconds from then until the first request.
    pub lead: u64,
    /// The part's place in the trial.
    pub position: usize,
    pub part: Part,
}

impl Run {
    pub fn hosts(&self) -> usize {
        self.part.blocks * self.scenario.hosts
    }

    pub fn hosts_of(&self, block: usize) -> Range<usize> {
        block * self.scenario.hosts..(block + 1) * self.scenario.hosts
    }

    pub fn callers(&self) -> u16 {
        self.setting.callers.unwrap_or(self.scenario.callers)
    }

    /// The slack that the services' job files promise.
    pub fn slack(&self) -> f64 {
        match self.part.policy {
            Policy::Tailbound { slack: Some(slack), .. } => slack,
            _ => self.setting.slacks[0],
        }
    }

    pub fn target(&self, service: usize, slack: f64) -> Target {
        let looser = self.scenario.services[service].traffic.as_ref().map_or(1.0, |it| it.looser);
        // Nothing judges a run that has no calibration.
        let own = self.calibration.own_p99_us.get(service).copied().unwrap_or(1000);
        let latency = Duration::from_micros((own as f64 * slack * looser).ceil() as u64);
        Target { quantile: Quantile::P99, latency }
    }

    /// When a host is lost, in seconds from [`Self::zero`].
    pub fn loss(&self) -> Option<f64> {
        let is_spared = self.part.policy.calibrates() || self.part.policy == Policy::BatchAlone;
        let is_due = self.setting.lose_host && !is_spared;
        is_due.then_some((self.setting.seconds / 3) as f64)
    }

    pub fn traffic_at(&self) -> Duration {
        Duration::from_secs(self.start + self.lead)
    }

    /// When scoring starts. Records give their times in seconds from here.
    pub fn zero(&self) -> Duration {
        let warm =
            if self.part.policy == Policy::BatchAlone { 0 } else { self.scenario.warm_seconds };
        self.traffic_at() + Duration::from_secs(warm)
    }

    pub fn end(&self) -> Duration {
        self.zero() + Duration::from_secs(self.setting.seconds)
    }

    /// Seconds since [`Self::zero`], to the millisecond.
    pub fn now(&self) -> f64 {
        ((Clock::now().as_secs_f64() - self.zero().as_secs_f64()) * 1e3).round() / 1e3
    }
}

/// The addresses of one part's machines.
#[derive(Clone, Debug, Default)]
pub(crate) struct Machines {
    pub hosts: Vec<IpAddr>,
    pub clients: Vec<IpAddr>,
    pub controls: Vec<IpAddr>,
}

impl Machines {
    /// Control machines come last, so that parts can swap their hosts and clients exactly.
    pub fn deal(all: &[IpAddr], parts: &[Part], block_hosts: usize) -> Result<Vec<Self>> {
        let needed: usize = parts.iter().map(|p| p.blocks * (block_hosts + 1) + p.controls()).sum();
        ensure!(all.len() >= needed, "these parts need {needed} machines, not {}", all.len());
        let (mut left, mut dealt) = (all.iter().copied(), vec![Self::default(); parts.len()]);
        for (part, machines) in parts.iter().zip(&mut dealt) {
            for _ in 0..part.blocks {
                machines.clients.extend(left.next());
                machines.hosts.extend(left.by_ref().take(block_hosts));
            }
        }
        for (part, machines) in parts.iter().zip(&mut dealt) {
            machines.controls.extend(left.by_ref().take(part.controls()));
        }
        Ok(dealt)
    }

    pub fn role(&self, address: IpAddr) -> Option<Role> {
        let among = |list: &[IpAddr]| list.iter().position(|&it| it == address);
        (among(&self.hosts).map(Role::Host))
            .or(among(&self.clients).map(Role::Client))
            .or(among(&self.controls).map(Role::Control))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_policy_is_read_as_it_is_written() {
        for text in ["idle", "pools=5", "tailbound-alone", "tailbound@1.2=/opt/a@b/tailbound"] {
            assert_eq!(text.parse::<Policy>().unwrap().to_string(), text);
        }
        for bad in ["pools=", "idle@2", "tailbound@0", "tailbound@NaN", "nomad"] {
            assert!(bad.parse::<Policy>().is_err(), "{bad}");
        }
    }

    #[test]
    fn swapped_parts_trade_their_machines_exactly() {
        let all: Vec<IpAddr> = (0..7).map(|last| [192, 0, 2, last].into()).collect();
        let deal = |order: [&str; 2]| Machines::deal(&all, &order.map(|p| p.parse().unwrap()), 2);
        let before = deal(["tailbound", "pools=1"]).unwrap();
        let after = deal(["pools=1", "tailbound"]).unwrap();

        assert_eq!((&before[0].hosts, &before[1].hosts), (&after[0].hosts, &after[1].hosts));
        assert_eq!(after[1].role(all[6]), Some(Role::Control(0)));
        assert_eq!(after[1].role(all[5]), Some(Role::Host(1)));
        let short = deal(["tailbound:3", "alone"]).unwrap_err();
        assert_eq!(short.to_string(), "these parts need 15 machines, not 7");
    }
}

//! What all the machines of a trial agree on: who runs what, where and when.

use std::{fmt, net::IpAddr, ops::Range, path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

/// For making inputs, timing the batch programs alone and forming clusters.
const PREPARE_SECONDS: u64 = 35;
/// From the submission of the services to their first request.
const LAUNCH_SECONDS: u64 = 20;
/// Traffic before the first batch job, which is not scored.
pub(crate) const WARM_SECONDS: u64 = 20;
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
    /// The same of harmless kinds only, and culprits tied to the hosts of services that fear them.
    Intruders,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Policy {
    /// No batch work.
    Alone,
    /// Static priority, on the least loaded host.
    Static,
    /// The same, keeping known culprits from known victims.
    Labels,
    /// This many hosts of each block run the services, and the others the batch work.
    Pools(usize),
    /// This program, or another build.
    Tailbound(Option<PathBuf>),
}

impl fmt::Display for Policy {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Alone => write!(out, "alone"),
            Self::Static => write!(out, "static"),
            Self::Labels => write!(out, "labels"),
            Self::Pools(hosts) => write!(out, "pools={hosts}"),
            Self::Tailbound(None) => write!(out, "tailbound"),
            Self::Tailbound(Some(path)) => {
                write!(out, "tailbound={}", path.file_name().unwrap_or_default().display())
            }
        }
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
        let policy = match policy.split_once('=').map_or((policy, None), |(a, b)| (a, Some(b))) {
            ("alone", None) => Policy::Alone,
            ("static", None) => Policy::Static,
            ("labels", None) => Policy::Labels,
            ("pools", Some(hosts)) => Policy::Pools(hosts.parse().context("pools=HOSTS")?),
            ("tailbound", program) => Policy::Tailbound(program.map(Into::into)),
            _ => bail!("use alone, static, labels, pools=HOSTS, tailbound or tailbound=PROGRAM"),
        };
        let blocks = blocks.parse().ok().filter(|&blocks| blocks > 0);
        Ok(Self { policy, blocks: blocks.context("the number of blocks must be 1 or more")? })
    }
}

impl Part {
    fn controls(&self) -> usize {
        match self.policy {
            Policy::Tailbound(_) if self.blocks >= REPLICATED_BLOCKS => 3,
            Policy::Tailbound(_) => 1,
            _ => 0,
        }
    }
}

/// What a machine is in its part. Hosts are numbered through all the part's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Role {
    Host(usize),
    /// Sends one block's traffic. The first also submits the jobs, or deals them out for a rival.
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
    pub load: Load,
    pub seed: u64,
    /// The Unix second at which the machines begin to prepare.
    pub start: u64,
    /// How long it is scored.
    pub seconds: u64,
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

    pub fn services_at(&self) -> Duration {
        Duration::from_secs(self.start + PREPARE_SECONDS)
    }

    pub fn traffic_at(&self) -> Duration {
        self.services_at() + Duration::from_secs(LAUNCH_SECONDS)
    }

    /// When scoring starts. Records give their times in seconds from here.
    pub fn zero(&self) -> Duration {
        self.traffic_at() + Duration::from_secs(WARM_SECONDS)
    }

    pub fn end(&self) -> Duration {
        self.zero() + Duration::from_secs(self.seconds)
    }

    /// Seconds since [`Self::zero`], to the millisecond.
    pub fn now(&self) -> f64 {
        ((tailbound_bench::Clock::now().as_secs_f64() - self.zero().as_secs_f64()) * 1e3).round()
            / 1e3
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

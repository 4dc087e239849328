//! The local cluster of hollow hosts that a benchmark runs on.

use std::{num::NonZeroUsize, path::PathBuf};

use anyhow::Result;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_devcluster::{Cluster, Config};

/// The flags that shape the load.
#[derive(Debug, clap::Args)]
pub(super) struct Size {
    /// Hollow hosts, of 32 cores each
    #[arg(long, default_value_t = 4000)]
    pub hosts: usize,
    /// Services that each host's tasks call, on average
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(0..=30))]
    pub calls: u32,
    /// Chooses the load
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Size {
    /// A generator for one part of the load, independent of the other parts'.
    pub fn random(&self, part: u64) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_left(32) ^ part)
    }
}

/// The flags that shape the cluster.
#[derive(Debug, clap::Args)]
pub(super) struct FleetArgs {
    #[command(flatten)]
    pub size: Size,
    /// Relays that hosts connect to
    #[arg(long, default_value_t = 4)]
    relays: usize,
    /// Relays between those and the servers
    #[arg(long, default_value_t = 2)]
    top_relays: usize,
    /// Put this many synthetic top relays in place of the relays and the hosts' connections, to load the servers alone
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["relays", "top_relays"])]
    pub synthetic_relays: Option<NonZeroUsize>,
    /// Keep this many CPUs for the servers and their clients [default: all nodes share all]
    #[arg(long, value_name = "COUNT")]
    server_cpus: Option<usize>,
    /// Run the hollow hosts and the clients on this many CPUs, and the servers and relays on the rest
    #[arg(long, value_name = "COUNT", conflicts_with = "server_cpus")]
    rig_cpus: Option<usize>,
    /// The program that the cluster's nodes run [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// An empty folder for the cluster's state and logs [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl FleetArgs {
    pub async fn start(&self) -> Result<Cluster> {
        self.start_with(&[]).await
    }

    /// Gives each server more flags.
    pub async fn start_with(&self, server_args: &[String]) -> Result<Cluster> {
        let program = self.program.clone().map_or_else(std::env::current_exe, Ok)?;
        let (synthetic_relays, dir) =
            (self.synthetic_relays.map_or(0, NonZeroUsize::get), self.dir.clone());
        let (relays, top_relays) =
            if synthetic_relays > 0 { (1, 0) } else { (self.relays, self.top_relays) };
        let mut config = Config {
            relays,
            top_relays,
            synthetic_relays,
            dir,
            hosts: 0,
            hollow: self.size.hosts,
            ..Config::new(program)
        };
        for number in 1..=config.servers {
            config.nodes.entry(format!("server-{number}")).or_default().args = server_args.into();
        }
        let processes =
            ["hollow".into()].into_iter().chain(('b'..='z').map(|it| format!("hollow-{it}")));
        for (number, name) in (1..).zip(processes).filter(|_| self.program.is_none()) {
            config.nodes.entry(name).or_default().args =
                vec![format!("--sources=127.0.1.{number}")];
        }
        if let Some(count) = self.rig_cpus {
            let prefix = super::cpus::keep_for_rig(count)?;
            for (kind, count) in
                [("server", config.servers), ("relay", relays), ("top-relay", top_relays)]
            {
                for number in 1..=count {
                    config
                        .nodes
                        .entry(format!("{kind}-{number}"))
                        .or_default()
                        .prefix
                        .clone_from(&prefix);
                }
            }
        }
        let cluster = Cluster::start(config).await?;
        if let Some(count) = self.server_cpus {
            super::cpus::set_apart(&cluster, count)?;
        }
        Ok(cluster)
    }
}

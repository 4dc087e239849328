//! The agent's command line.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use tailbound_ingest::ForwardArgs;
use tailbound_isolation::CpuSet;
use tailbound_jobfile::{parse_duration, parse_memory};
use tailbound_model::Memory;
use tailbound_transport::{enrol::NodeArgs, parse_label};

use crate::ports::PortRange;

/// The flags of `tailbound agent`.
#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub(crate) node: NodeArgs,

    /// The relays to report to, separated by commas
    #[arg(long, alias = "relay", value_name = "HOST:PORT", env = "TAILBOUND_RELAYS")]
    #[arg(value_delimiter = ',', required = true, value_parser = tailbound_hierarchy::parse_address)]
    pub(crate) relays: Vec<String>,

    /// A label for jobs' `require` and `spread`; repeat it for more [default: those that the join
    /// token fixed]
    #[arg(long = "label", value_name = "KEY=VALUE", env = "TAILBOUND_LABELS")]
    #[arg(value_delimiter = ',', value_parser = parse_label)]
    pub(crate) labels: Vec<(String, String)>,

    /// The CPUs for tasks, such as 0-3,8 [default: all that the agent may use]
    #[arg(long, value_name = "LIST", env = "TAILBOUND_CPUS")]
    pub(crate) cpus: Option<CpuSet>,

    /// The memory for tasks, such as 48GiB [default: nine tenths of what the agent may use]
    #[arg(long, value_name = "SIZE", env = "TAILBOUND_MEMORY", value_parser = parse_memory)]
    pub(crate) memory: Option<Memory>,

    /// The IP address or DNS name at which tasks are reached [default: this machine's address on
    /// the way to its relays]
    #[arg(long, value_name = "HOST", env = "TAILBOUND_ADVERTISE", value_parser = parse_advertised)]
    pub(crate) advertise: Option<String>,

    /// The ports for tasks' PORT and other free ports; the agent takes one, for spans
    #[arg(long, value_name = "FIRST-LAST", env = "TAILBOUND_PORTS", default_value = PortRange::DEFAULT)]
    pub(crate) ports: PortRange,

    /// An idle cgroup at the top of the tree, such as /tailbound-batch.service, for best-effort work
    /// to go beneath, so that it yields to every other program [default: the agent's own cgroup]
    #[arg(long, value_name = "PATH", env = "TAILBOUND_BATCH_CGROUP")]
    pub(crate) batch_cgroup: Option<PathBuf>,

    /// A cgroup for guaranteed and reserved work to go beneath, so that a supervisor can always
    /// start the agent in its own [default: the agent's own cgroup]
    #[arg(long, value_name = "PATH", env = "TAILBOUND_COMMITTED_CGROUP")]
    pub(crate) committed_cgroup: Option<PathBuf>,

    /// The network interface on which best-effort traffic gives way; its qdisc is replaced
    #[arg(long, value_name = "INTERFACE", env = "TAILBOUND_SHAPE")]
    pub(crate) shape: Option<String>,

    /// The rate of the narrowest link behind that interface [default: the speed that it reports]
    #[arg(long, value_name = "MBIT", env = "TAILBOUND_SHAPE_MBIT", requires = "shape")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) shape_mbit: Option<u32>,

    #[command(flatten)]
    pub(crate) forward: ForwardArgs,

    /// Serve Prometheus metrics at http://ADDRESS/metrics
    #[arg(
        long = "metrics-listen",
        alias = "metrics",
        value_name = "ADDRESS",
        env = "TAILBOUND_METRICS"
    )]
    pub(crate) metrics: Option<SocketAddr>,

    /// Where tasks' working folders and logs go; every user must be able to pass through it
    /// [default: /var/lib/tailbound-tasks, or /var/tmp/tailbound-tasks-UID without root]
    #[arg(long, value_name = "DIR", env = "TAILBOUND_TASK_DIR")]
    pub(crate) task_dir: Option<PathBuf>,

    /// Keep volumes in DIR/HOST; every user must be able to pass through it
    /// [default: in /var/lib/tailbound-volumes, or ~/.local/share/tailbound-volumes without root]
    #[arg(long, value_name = "DIR", env = "TAILBOUND_VOLUME_DIR")]
    pub(crate) volume_dir: Option<PathBuf>,

    /// How long a replica keeps serving after its endpoint is withdrawn. It must exceed the
    /// time that your routers take to notice: in Traefik, its pollInterval plus 2s
    #[arg(long, value_name = "DURATION", env = "TAILBOUND_DRAIN_DELAY", default_value = "6s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) drain_delay: Duration,
}

fn parse_advertised(text: &str) -> Result<String, String> {
    let text = text.trim().trim_start_matches('[').trim_end_matches(']');
    let in_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    match text.parse::<std::net::IpAddr>() {
        Ok(ip) if ip.is_unspecified() => {
            Err("give an address that other machines can reach".into())
        }
        Ok(_) => Ok(text.into()),
        Err(_) if !text.is_empty() && text.bytes().all(in_name) => Ok(text.into()),
        Err(_) => {
            Err("give an IP address or DNS name without a port; each task has its own".into())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_are_tidied_or_refused() {
        assert_eq!(parse_label(" zone = a "), Ok(("zone".into(), "a".into())));
        assert_eq!(parse_advertised("[::1]"), Ok("::1".into()));
        assert!(["zone", "=a", "host=x"].iter().all(|text| parse_label(text).is_err()));
        assert!(["0.0.0.0", "10.0.0.1:80", ""].iter().all(|text| parse_advertised(text).is_err()));
    }
}

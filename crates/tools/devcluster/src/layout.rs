//! Works out each node's addresses, CPUs and command line.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use tailbound_isolation::CpuSet;

use crate::{Config, Node, Role, ports::Ports};

/// With fewer cores than this each, hosts could not admit an ordinary job, so they overlap instead.
const MIN_HOST_CPUS: usize = 4;
const MAX_SERVERS: usize = 7;
const MAX_PROCESSES: usize = 500;
/// Each has a connection of its own, and a process may open only so many files.
const HOLLOW_PER_PROCESS: usize = 5_000;
const MAX_HOLLOW: usize = 100_000;

/// What the names of hollow hosts start with.
pub(crate) const HOLLOW: &str = "hollow";

/// Outside the node's own folder, so that a node whose folder was emptied can rejoin.
pub(crate) fn join_token_file(dir: &Path, node: &str) -> PathBuf {
    dir.join("join-tokens").join(node)
}

/// For a process of hollow hosts that is their top relay too.
pub(crate) fn relay_token_file(dir: &Path, node: &str) -> PathBuf {
    join_token_file(dir, node).with_extension("relay")
}

pub(crate) fn check(config: &Config) -> Result<()> {
    ensure!((1..=MAX_SERVERS).contains(&config.servers), "--servers must be 1 to {MAX_SERVERS}");
    ensure!(config.relays > 0, "--relays must be at least 1, since hosts connect through relays");
    ensure!(
        config.relays.max(config.top_relays).max(config.hosts) <= MAX_PROCESSES,
        "one machine runs at most {MAX_PROCESSES} hosts or relays; use --hollow for more hosts"
    );
    ensure!(
        config.host_cpus.len() <= config.hosts,
        "--host-cpus is given {} times, for {} hosts; raise --hosts",
        config.host_cpus.len(),
        config.hosts
    );
    ensure!(config.gateways <= MAX_PROCESSES, "--gateways must be at most {MAX_PROCESSES}");
    ensure!(config.hollow <= MAX_HOLLOW, "--hollow must be at most {MAX_HOLLOW}");
    ensure!(config.synthetic_relays <= 26, "there are at most 26 synthetic relays");
    host_cpus(config).map(drop)
}

pub(crate) fn nodes(config: &Config, dir: &Path, ports: &mut Ports) -> Result<Vec<Node>> {
    ensure!(
        !ports.is_assigned(&format!("server-{}", config.servers + 1), "api"),
        "the cluster in {} was started with --servers above {}; give the same number, or another folder",
        dir.display(),
        config.servers
    );
    let mut layout = Layout { config, dir, ports, join: String::new() };
    let servers = names("server", config.servers);
    let apis = layout.addresses(&servers, "api")?;
    layout.join = list(apis.iter().map(api_url));
    let feeds = layout.addresses(&servers, "feed")?;

    let mut nodes = Vec::new();
    for ((name, api), feed) in servers.iter().zip(apis).zip(&feeds) {
        let peer = layout.address(name, "peer")?;
        let listens = [("--api", api), ("--peer", peer), ("--feed", *feed)];
        let mut flags = Vec::from(listens.map(|(flag, address)| (flag, address.to_string())));
        if !api.ip().is_loopback() {
            flags.push(("--advertise", layout.advertised(name)));
        }
        let node = layout.node(name, Role::Server, flags)?;
        let metrics = Some(format!("{}/metrics", api_url(&api)));
        nodes.push(Node { api: Some(api_url(&api)), metrics, ..node });
    }

    let mut upstream = ("--server", list(&feeds));
    for level in [names("top-relay", config.top_relays), names("relay", config.relays)] {
        let listens = layout.addresses(&level, "listen")?;
        for (name, listen) in level.iter().zip(&listens) {
            let flags = vec![("--listen", listen.to_string()), upstream.clone()];
            nodes.push(layout.node_with_metrics(name, Role::Relay, flags)?);
        }
        if !level.is_empty() {
            upstream = ("--parent", list(listens));
        }
    }

    let relays = upstream.1;
    for name in names("gateway", config.gateways) {
        let (http, https) = (layout.address(&name, "http")?, layout.address(&name, "https")?);
        let flags = vec![
            ("--relays", relays.clone()),
            ("--http", http.to_string()),
            ("--https", https.to_string()),
        ];
        let node = layout.node_with_metrics(&name, Role::Gateway, flags)?;
        nodes.push(Node { http: Some(http), https: Some(https), ..node });
    }
    for (name, cpus) in names("host", config.hosts).iter().zip(host_cpus(config)?) {
        let advertise = layout.advertised(name);
        let flags =
            vec![("--relays", relays.clone()), ("--cpus", cpus), ("--advertise", advertise)];
        nodes.push(layout.node_with_metrics(name, Role::Agent, flags)?);
    }
    let each = match config.synthetic_relays {
        0 => HOLLOW_PER_PROCESS,
        relays => config.hollow.div_ceil(relays).max(1),
    };
    for (before, letter) in (0..config.hollow).step_by(each).zip('a'..='z') {
        let name = if before == 0 { HOLLOW.to_owned() } else { format!("{HOLLOW}-{letter}") };
        let hosts = each.min(config.hollow - before).to_string();
        let first = (before + 1).to_string();
        let mut flags = match config.synthetic_relays {
            0 => vec![("--relays", relays.clone())],
            _ => vec![
                ("--servers", list(&feeds)),
                ("--relay-token-file", text(&relay_token_file(dir, &name))?),
            ],
        };
        flags.extend([("--hosts", hosts), ("--first", first)]);
        nodes.push(layout.node(&name, Role::Hollow, flags)?);
    }
    Ok(nodes)
}

struct Layout<'a> {
    config: &'a Config,
    dir: &'a Path,
    ports: &'a mut Ports,
    join: String,
}

impl Layout<'_> {
    fn ip(&self, node: &str) -> IpAddr {
        let chosen = self.config.nodes.get(node).and_then(|options| options.ip);
        chosen.unwrap_or(Ipv4Addr::LOCALHOST.into())
    }

    fn advertised(&self, node: &str) -> String {
        let chosen = self.config.nodes.get(node).and_then(|options| options.advertise.clone());
        chosen.unwrap_or_else(|| self.ip(node).to_string())
    }

    fn address(&mut self, node: &str, purpose: &str) -> Result<SocketAddr> {
        Ok(SocketAddr::new(self.ip(node), self.ports.claim(node, purpose)?))
    }

    fn addresses(&mut self, nodes: &[String], purpose: &str) -> Result<Vec<SocketAddr>> {
        nodes.iter().map(|node| self.address(node, purpose)).collect()
    }

    fn node_with_metrics(
        &mut self,
        name: &str,
        role: Role,
        mut flags: Vec<(&str, String)>,
    ) -> Result<Node> {
        let address = self.address(name, "metrics")?;
        flags.push(("--metrics-listen", address.to_string()));
        Ok(Node {
            metrics: Some(format!("http://{address}/metrics")),
            ..self.node(name, role, flags)?
        })
    }

    fn node(&self, name: &str, role: Role, flags: Vec<(&str, String)>) -> Result<Node> {
        let options = self.config.nodes.get(name).cloned().unwrap_or_default();
        let data_dir = self.dir.join(name);
        let command: &[&str] = match role {
            Role::Server => &["server"],
            Role::Relay => &["relay"],
            Role::Agent => &["agent"],
            Role::Gateway => &["gateway"],
            Role::Hollow => &["lab", "hollow"],
        };
        let common = [
            ("--name", name.to_owned()),
            ("--data-dir", text(&data_dir)?),
            ("--join", self.join.clone()),
            ("--join-token-file", text(&join_token_file(self.dir, name))?),
        ];
        let mut argv = options.prefix;
        argv.push(text(options.program.as_ref().unwrap_or(&self.config.program))?);
        argv.extend(command.iter().map(|word| word.to_string()));
        argv.extend(common.into_iter().chain(flags).flat_map(|(flag, value)| [flag.into(), value]));
        if role == Role::Agent {
            argv.extend(self.config.agent_args.iter().cloned());
        }
        argv.extend(options.args);
        let log = self.dir.join(format!("{name}.log"));
        let (api, metrics, http, https) = Default::default();
        Ok(Node { name: name.into(), role, pid: 0, argv, data_dir, log, api, metrics, http, https })
    }
}

fn names(kind: &str, count: usize) -> Vec<String> {
    (1..=count).map(|number| format!("{kind}-{number}")).collect()
}

fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(",")
}

fn text(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?.to_owned())
}

fn api_url(address: &SocketAddr) -> String {
    format!("{}://{address}", if address.ip().is_loopback() { "http" } else { "https" })
}

fn host_cpus(config: &Config) -> Result<Vec<String>> {
    let allowed = CpuSet::allowed()?;
    let mut spare: Vec<usize> = allowed.iter().collect();
    for cpus in &config.host_cpus {
        let chosen: CpuSet =
            cpus.parse().map_err(|cause| anyhow!("--host-cpus {cpus}: {cause}"))?;
        ensure!(
            chosen.iter().all(|cpu| allowed.iter().any(|ours| ours == cpu)),
            "--host-cpus {cpus} names a CPU that is not available; choose from {allowed}"
        );
        spare.retain(|cpu| chosen.iter().all(|taken| taken != *cpu));
    }
    if spare.is_empty() {
        spare = allowed.iter().collect();
    }
    let shares = share_out(&spare, config.hosts - config.host_cpus.len());
    Ok(config.host_cpus.iter().cloned().chain(shares.into_iter().map(list)).collect())
}

fn share_out(cpus: &[usize], hosts: usize) -> Vec<Vec<usize>> {
    let each = (cpus.len() / hosts.max(1)).max(MIN_HOST_CPUS).min(cpus.len());
    let share = |host: usize| cpus.iter().copied().cycle().skip(host * each).take(each).collect();
    (0..hosts).map(share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_overlap_only_on_a_small_machine() {
        let cpus: Vec<usize> = (0..10).collect();
        assert_eq!(share_out(&cpus, 2), [[0, 1, 2, 3, 4], [5, 6, 7, 8, 9]]);
        assert_eq!(share_out(&cpus[..6], 2), [[0, 1, 2, 3], [4, 5, 0, 1]]);
        assert_eq!(share_out(&cpus[..2], 2), [[0, 1], [0, 1]]);
    }
}

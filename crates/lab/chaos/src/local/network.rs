//! A network namespace for each node, routed through the run's own, where nftables cuts links.
//!
//! The clients live in the routing namespace, so they reach both sides of any partition.

use std::{collections::BTreeMap, fs, net::Ipv4Addr, os::unix::fs::MetadataExt, path::PathBuf};

use anyhow::Result;
use rustix::process::Pid;

use super::{execute, scratch};

/// The nodes' namespaces. Call [`isolate`](super::isolate) first.
pub struct Network {
    addresses: BTreeMap<String, Ipv4Addr>,
}

impl Network {
    /// Makes one for each node.
    pub fn build(nodes: &[String]) -> Result<Self> {
        execute("ip", "link set lo up".split(' '))?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        // Each node gets a table of sockets to itself. Otherwise every agent walks the whole machine's.
        fs::write("/proc/sys/net/ipv4/tcp_child_ehash_entries", "32768")?;
        nft(
            "add table ip chaos; add chain ip chaos cuts { type filter hook forward priority 0; }",
        )?;
        let mut addresses = BTreeMap::new();
        for (node, number) in nodes.iter().zip(1..) {
            let [router, address] = [1, 2].map(|end| Ipv4Addr::new(10, 0, number, end));
            let file = Self::namespace(node);
            fs::write(&file, "")?;
            execute("unshare", [&format!("--net={file}"), "true"])?;
            for outside in [
                format!("link add {node} up type veth peer name eth0 netns {file}"),
                format!("address add {router}/30 dev {node}"),
            ] {
                execute("ip", outside.split(' '))?;
            }
            for inside in [
                "link set lo up",
                "link set eth0 up",
                &format!("address add {address}/30 dev eth0"),
                &format!("route add default via {router}"),
            ] {
                execute("nsenter", format!("--net={file} ip {inside}").split(' '))?;
            }
            addresses.insert(node.clone(), address);
        }
        Ok(Self { addresses })
    }

    /// The file that names a node's namespace.
    pub fn namespace(node: &str) -> String {
        scratch(&format!("{node}.net"))
    }

    /// The processes in a node's namespace. All of them descend from the run.
    pub fn processes(node: &str) -> Result<Vec<Pid>> {
        let identity = |path: PathBuf| fs::metadata(path).map(|it| (it.dev(), it.ino()));
        let namespace = identity(Self::namespace(node).into())?;
        let inside = fs::read_dir("/proc")?
            .flatten()
            .filter(|entry| identity(entry.path().join("ns/net")).is_ok_and(|it| it == namespace));
        Ok(inside.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)).collect())
    }

    /// Where a node is reached.
    pub fn address(&self, node: &str) -> Ipv4Addr {
        self.addresses[node]
    }

    /// Every node but `these`.
    pub fn others(&self, these: &[String]) -> Vec<String> {
        self.addresses.keys().filter(|node| !these.contains(node)).cloned().collect()
    }

    /// Makes every node see the clients at one address, as it would a load balancer.
    pub fn give_clients_one_address(&self) -> Result<()> {
        let own = Ipv4Addr::new(10, 0, 0, 1);
        execute("ip", format!("address add {own} dev lo").split(' '))?;
        self.addresses.iter().try_for_each(|(node, address)| {
            execute("ip", format!("route add {address} dev {node} src {own}").split(' '))
        })
    }

    /// Drops this percentage of all packets to and from `nodes`, the clients' too, in place of any earlier loss.
    pub fn lose(&self, nodes: &[String], percent: u8) -> Result<()> {
        let mut commands = String::from("add table ip loss; flush table ip loss");
        for (hook, end) in [("prerouting", "saddr"), ("postrouting", "daddr")] {
            commands +=
                &format!("; add chain ip loss {hook} {{ type filter hook {hook} priority 0; }}");
            for address in nodes.iter().map(|node| self.address(node)) {
                let lot = format!("numgen random mod 100 offset 1 <= {percent}");
                commands += &format!("; add rule ip loss {hook} ip {end} {address} {lot} drop");
            }
        }
        nft(&commands)
    }

    /// Drops what each pair's first group sends to its second, in one step that ends earlier cuts.
    pub fn cut(&self, links: &[(&[String], &[String])]) -> Result<()> {
        let set = |nodes: &[String]| {
            nodes.iter().map(|node| self.address(node).to_string()).collect::<Vec<_>>().join(",")
        };
        let rules = links.iter().map(|(from, to)| {
            format!(
                "; add rule ip chaos cuts ip saddr {{{}}} ip daddr {{{}}} drop",
                set(from),
                set(to)
            )
        });
        nft(&format!("flush chain ip chaos cuts{}", rules.collect::<String>()))
    }
}

fn nft(commands: &str) -> Result<()> {
    execute("nft", [commands])
}

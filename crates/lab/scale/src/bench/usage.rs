//! What the nodes of a local cluster use.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, time::Instant};

use serde::Serialize;
use tailbound_devcluster::{Node, Role};

const MIB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Usage {
    #[serde(skip)]
    pub pid: u32,
    /// Since the reading before.
    pub cores: f64,
    pub rss_mib: u64,
    /// All but the latency history, which grows for five weeks up to a size of its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_mib: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history_mib: Option<u64>,
}

/// Remembers each process's CPU time, to give the use between readings.
#[derive(Default)]
pub(super) struct Meter(BTreeMap<u32, (Instant, f64)>);

/// CPU seconds and resident bytes.
fn read_process(pid: u32) -> Option<(f64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc_pid_stat(5) numbers the fields from 1, and the third follows the name.
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let seconds = (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((seconds, field(24)? * rustix::param::page_size() as u64))
}

fn disk_bytes(path: &Path) -> u64 {
    let below = fs::read_dir(path).into_iter().flatten().flatten();
    let own = fs::symlink_metadata(path).map_or(0, |file| file.blocks() * 512);
    own + below.map(|entry| disk_bytes(&entry.path())).sum::<u64>()
}

impl Meter {
    /// By node, leaving out those that are down.
    pub fn read(&mut self, nodes: &[Node]) -> BTreeMap<String, Usage> {
        let usage = |node: &Node| {
            let (now, (cpu, resident)) = (Instant::now(), read_process(node.pid)?);
            let before = self.0.insert(node.pid, (now, cpu));
            let cores =
                before.map_or(0.0, |(then, used)| (cpu - used) / (now - then).as_secs_f64());
            let disk = || {
                let history = disk_bytes(&node.data_dir.join("history"));
                (disk_bytes(&node.data_dir).saturating_sub(history) / MIB, history / MIB)
            };
            let (disk_mib, history_mib) = (node.role == Role::Server).then(disk).unzip();
            let cores = (cores * 1000.0).round() / 1000.0;
            Some((
                node.name.clone(),
                Usage { pid: node.pid, cores, rss_mib: resident / MIB, disk_mib, history_mib },
            ))
        };
        nodes.iter().filter_map(usage).collect()
    }
}

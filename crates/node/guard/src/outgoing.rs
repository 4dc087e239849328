//! Counting who holds the host's outgoing ports.

use std::collections::BTreeMap;

use tailbound_controller::{are_ports_short, port_hoarders};
use tailbound_isolation::{Sockets, TaskGroup, ephemeral_ports, socket_inodes, tcp_sockets};
use tailbound_model::TaskId;

/// Those of these best-effort tasks that must go, with the reasons. Sockets are listed only on a host
/// that has very many.
pub(crate) fn hoarders(
    sockets: &mut Sockets,
    tasks: &[TaskGroup],
) -> Option<Vec<(TaskId, String)>> {
    let ports = tasks.first().and_then(|_| ephemeral_ports())?.len();
    if !are_ports_short(tcp_sockets(), ports) {
        return None;
    }
    let mut holders = BTreeMap::new();
    for task in tasks {
        let inodes = socket_inodes(&task.recent_pids(), usize::MAX);
        holders.extend(inodes.into_iter().map(|inode| (inode, task.key().task)));
    }
    let connections = sockets.holding_ports().ok()?.into_iter();
    Some(port_hoarders(connections.map(|it| (it.to, holders.get(&it.inode).copied())), ports))
}

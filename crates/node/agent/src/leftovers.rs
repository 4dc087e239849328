//! Tells a listener that a job left at its fixed port from a stranger's.
//!
//! A daemon can outlive its replica, and then only the job's next run may know how to end it.

use std::{collections::BTreeSet, fs};

use serde::{Deserialize, Serialize};
use tailbound_isolation::Sockets;
use tailbound_wire::TaskAssignment;

use crate::{folder::Folder, unsent::BOOT_ID};

#[derive(Serialize, Deserialize)]
struct Listeners {
    job: String,
    /// Another boot gives the same inodes to other sockets.
    boot: Option<String>,
    inodes: BTreeSet<u32>,
}

impl Listeners {
    fn at(port: u16, task: &TaskAssignment) -> Self {
        let found = Sockets::open().and_then(|mut it| it.listeners(&[port])).unwrap_or_default();
        Self {
            job: task.job_name.to_string(),
            boot: fs::read_to_string(BOOT_ID).ok(),
            inodes: found.iter().map(|it| it.inode).collect(),
        }
    }

    /// Those of these that the job is not known to have left.
    fn strangers(&self, folder: &Folder, port: u16) -> BTreeSet<u32> {
        let note = fs::read(folder.listeners(port)).unwrap_or_default();
        let then = serde_json::from_slice::<Self>(&note).ok();
        let own = then.filter(|then| (&then.job, &then.boot) == (&self.job, &self.boot));
        &self.inodes - &own.map(|it| it.inodes).unwrap_or_default()
    }
}

/// Listeners that were at a replica's ports before its launch, which therefore did not start them.
#[derive(Default)]
pub struct Strangers(BTreeSet<u32>);

impl Strangers {
    pub fn find(folder: &Folder, task: &TaskAssignment) -> Self {
        let each = fixed_ports(task).map(|port| Listeners::at(port, task).strangers(folder, port));
        Self(each.flatten().collect())
    }
}

fn fixed_ports(task: &TaskAssignment) -> impl Iterator<Item = u16> {
    task.template.ports.values().copied().filter(|port| *port != 0 && !task.batch)
}

/// Call it only while the ports are still the replica's: one that is asked to stop may give them up.
pub fn note(folder: &Folder, task: &TaskAssignment, except: &Strangers) -> anyhow::Result<()> {
    for port in fixed_ports(task) {
        let mut own = Listeners::at(port, task);
        own.inodes.retain(|it| !except.0.contains(it));
        fs::write(folder.listeners(port), serde_json::to_vec(&own)?)?;
    }
    Ok(())
}

/// Whether the port has listeners, and the task's job left them all.
pub fn are_own(folder: &Folder, task: &TaskAssignment, port: u16) -> bool {
    let now = Listeners::at(port, task);
    !now.inodes.is_empty() && now.strangers(folder, port).is_empty()
}

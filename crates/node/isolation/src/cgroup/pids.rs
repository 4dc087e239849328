//! Keeps best-effort work from using up the process ids that everything else needs.

use std::{fs, path::Path};

use super::{Cgroups, Controller};
use crate::{
    Result,
    backend::Node,
    error::{read, unless_gone, write},
};

impl Cgroups {
    /// Limits the whole class to half of what the rest leave, under the tightest limit that they share.
    /// Limits each job to what leaves the others a quarter, and returns that.
    pub(super) fn limit_batch_processes(&self) -> Result<u64> {
        let Some(base) = self.bases.get(&Controller::Pids) else { return Ok(u64::MAX) };
        let class = base.path(Node::BATCH, &self.key);
        let shared = base.dir.ancestors().filter(|dir| class.starts_with(dir));
        let free = shared.filter_map(free_in).chain(free_on_machine()).min();
        let Some(free) = free else { return Ok(u64::MAX) };
        let share = (free + number(class.join("pids.current")).unwrap_or(0)) / 2;
        write(class.join("pids.max"), share)?;
        let most = share - share / 4;
        // A task's own limit cannot follow the class's, as its `max_processes` would be lost.
        let entries = fs::read_dir(&class).into_iter().flatten().flatten();
        for job in entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())) {
            unless_gone(write(job.path().join("pids.max"), most))?;
        }
        Ok(most)
    }
}

/// Nothing if the cgroup has no limit.
fn free_in(dir: &Path) -> Option<u64> {
    Some(number(dir.join("pids.max"))?.saturating_sub(number(dir.join("pids.current"))?))
}

fn free_on_machine() -> Option<u64> {
    let limits = ["/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max"].map(number);
    // As in "0.20 0.18 0.12 1/80 11206".
    let threads = read("/proc/loadavg").ok()?.split([' ', '/']).nth(4)?.parse().ok()?;
    Some(limits.into_iter().flatten().min()?.saturating_sub(threads))
}

fn number(file: impl AsRef<Path>) -> Option<u64> {
    read(file.as_ref()).ok()?.trim().parse().ok()
}

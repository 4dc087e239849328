//! How many more hosts separate pools for services and batch work would have needed.

use tailbound_ledger::{CellUse, Standing};
use tailbound_model::{Resources, UnixMillis};

use crate::Survey;

impl Survey<'_> {
    /// The cell as it is now, taken to have been so for the last `seconds`.
    pub fn cell_use(&self, now: UnixMillis, seconds: f64) -> CellUse {
        let start = UnixMillis(now.0.saturating_sub((seconds * 1e3) as u64));
        let mut sum = CellUse { start, end: now, seconds, ..CellUse::default() };
        let (mut capacity, mut reserved) = (Resources::default(), Resources::default());
        for host in self.ledger.hosts_after("").filter(|it| it.standing == Standing::Present) {
            sum.hosts += 1;
            capacity += host.hello.capacity;
            reserved += host.committed;
            let Some((view, _)) = self.fresh(host) else { continue };
            sum.heard += seconds;
            sum.capacity += seconds * host.hello.capacity.cpu.cores();
            sum.committed += seconds * view.digest.committed_cpu.cores();
            sum.best_effort += seconds * view.digest.best_effort_cpu.cores();
        }
        let cpu = reserved.cpu.cores() / capacity.cpu.cores().max(f64::MIN_POSITIVE);
        let memory = reserved.memory.0 as f64 / capacity.memory.0.max(1) as f64;
        CellUse { reserved_hosts: cpu.max(memory) * f64::from(sum.hosts), ..sum }
    }
}

/// The hosts of two separate pools, each packed without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pools {
    /// For the most that services ever reserved.
    pub services: u32,
    /// For the batch work that finished, if those hosts were never idle.
    pub batch: u32,
}

impl Pools {
    /// For a cell that was `used` so, and in which batch tasks that succeeded took `finished` cores on average.
    pub fn new(used: CellUse, finished: f64) -> Self {
        // A task that began before the period brings all its CPU time with it.
        let cores = finished.min(used.best_effort / used.seconds);
        // The margin is for rounding.
        let whole = |hosts: f64| (hosts - 1e-6).ceil() as u32;
        Self {
            services: whole(used.reserved_hosts),
            batch: whole(cores * used.heard / used.capacity),
        }
    }
}

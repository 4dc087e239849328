//! Which CPUs are threads of one core, and which cores share a cache or a memory node.

use std::collections::BTreeMap;

use tailbound_model::JobId;

use crate::{CpuSet, error::read};

/// A host's CPUs, and the best-effort jobs that are confined to some of them.
#[derive(Debug)]
pub(crate) struct Topology {
    /// From the last memory node, cache and core to the first, so that neighbours are adjacent.
    order: Vec<usize>,
    cores: usize,
    confined: BTreeMap<JobId, CpuSet>,
}

/// The memory node of a CPU, and the first CPU of its last-level cache and of its core.
type Place = [usize; 3];

impl Topology {
    pub fn read(cpus: &CpuSet) -> Self {
        Self::new(cpus, |cpu| {
            let dir = format!("/sys/devices/system/cpu/cpu{cpu}");
            let first =
                |list| read(format!("{dir}/{list}")).ok()?.parse::<CpuSet>().ok()?.iter().next();
            [
                crate::error::numbered(&dir, "node").first().map_or(0, |&node| node as usize),
                first("cache/index3/shared_cpu_list").unwrap_or(0),
                first("topology/thread_siblings_list").unwrap_or(cpu),
            ]
        })
    }

    fn new(cpus: &CpuSet, place: impl Fn(usize) -> Place) -> Self {
        let mut placed: Vec<_> = cpus.iter().map(|cpu| (place(cpu), cpu)).collect();
        placed.sort_unstable();
        let cores = placed.chunk_by(|a, b| a.0 == b.0).count();
        let order = placed.into_iter().rev().map(|(_, cpu)| cpu).collect();
        Self { order, cores, confined: BTreeMap::new() }
    }

    pub fn cores(&self) -> usize {
        self.cores
    }

    /// Picks `count` CPUs for a job. Confined jobs share a CPU only once all are taken, and together
    /// fill whole cores, caches and nodes, which leaves the others to services.
    pub fn confine(&mut self, job: JobId, count: usize) -> CpuSet {
        let count = count.clamp(1, self.order.len());
        let chosen =
            self.confined.remove(&job).filter(|own| own.count() == count).unwrap_or_else(|| {
                let mut order = self.order.clone();
                let jobs_on =
                    |&cpu: &usize| self.confined.values().filter(|set| set.has(cpu)).count();
                order.sort_by_cached_key(jobs_on);
                CpuSet::of(&order[..count])
            });
        self.confined.insert(job, chosen.clone());
        chosen
    }

    pub fn release(&mut self, job: JobId) {
        self.confined.remove(&job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn confined_jobs_fill_whole_cores_of_one_node_and_share_only_when_they_must() {
        // Two nodes of four cores, whose second threads are 8 to 15.
        let place = |cpu| [cpu % 8 / 4, cpu % 8 / 4 * 4, cpu % 8];
        let mut host = Topology::new(&"0-15".parse().unwrap(), place);
        let mut confine = |job, count| host.confine(JobId(job), count).to_string();
        assert_eq!(confine(1, 4), "6-7,14-15");
        assert_eq!(confine(2, 1), "13");
        assert_eq!(confine(3, 3), "4-5,12");
        assert_eq!(confine(1, 4), "6-7,14-15");
        assert_eq!(confine(4, 10), "0-3,7-11,15");
        host.release(JobId(3));
        assert_eq!(host.confine(JobId(5), 2).to_string(), "5,12");
        assert_eq!(host.cores(), 8);
    }
}

//! Every promise's replicas, gathered host by host.
//!
//! Going job by job finds each host, its tasks and its digest again for every replica, and in a
//! large fleet most of those lookups miss the processor's cache.

use std::collections::BTreeMap;

use tailbound_ledger::{Host, Job};
use tailbound_model::{JobId, TaskId};

use crate::{Assessment, Survey, measured::Replica};

/// The replicas on some hosts. Those of several can be gathered in parallel.
#[derive(Debug, Default)]
pub struct Census<'a>(BTreeMap<JobId, Vec<(TaskId, Replica<'a>)>>);

impl<'a> Survey<'a> {
    /// Gathers the replicas on `hosts`.
    pub fn census(&self, hosts: &[&'a Host]) -> Census<'a> {
        let mut census = Census::default();
        for &host in hosts {
            let view = self.fresh(host).map(|(view, _)| view);
            for task in host.tasks.values().filter(|task| !task.batch && !task.is_stopping()) {
                let measured = view.and_then(|view| view.resident(task.id));
                let replica = Replica { task, host, measured };
                census.0.entry(task.job).or_default().push((task.id, replica));
            }
        }
        census
    }

    /// As [`Survey::assess`], given censuses that cover each host once.
    pub fn assess_from(&self, censuses: &[Census<'a>], job: &'a Job) -> Assessment {
        let parts = censuses.iter().filter_map(|census| census.0.get(&job.id));
        let mut replicas: Vec<_> = parts.flatten().copied().collect();
        replicas.sort_unstable_by_key(|(id, _)| *id);
        self.assess_replicas(job, || replicas.into_iter().map(|(_, replica)| replica).collect())
    }
}

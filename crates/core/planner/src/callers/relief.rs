//! Which replicas on lost hosts need no longer report.
//!
//! Such a replica may still be serving. But once another has its place, only a proxy or a client that knows its
//! address can reach it, and proxies count their own requests.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{Job, Standing};
use tailbound_model::TaskId;

use crate::Survey;

/// Hosts and proxies count different seconds, so the hosts' count may be higher by so many standard deviations.
const NOISE: f64 = 4.0;

impl Survey<'_> {
    /// Those replicas, each with the second from which that is so.
    pub fn relieved_replicas(&self) -> BTreeMap<TaskId, u64> {
        let ledger = self.ledger;
        let lost = ledger.hosts_after("").filter(|host| host.standing == Standing::Lost);
        let jobs = BTreeSet::from_iter(lost.flat_map(|host| host.tasks.values()).map(|it| it.job));
        let mut relieved = BTreeMap::new();
        for job in jobs.into_iter().filter_map(|id| ledger.job(id)).filter(|it| self.is_proxied(it))
        {
            let mut places = BTreeMap::new();
            for (task, _) in ledger.tasks_of(job).filter(|(task, host)| task.is_ready(host)) {
                places.entry(task.index).or_insert(ledger.ready_since(task) + 1);
            }
            let lost = ledger.tasks_of(job).filter(|(_, host)| host.standing == Standing::Lost);
            relieved
                .extend(lost.filter_map(|(task, _)| Some((task.id, *places.get(&task.index)?))));
        }
        relieved
    }

    /// Whether it has proxies, and they carry all that its replicas are seen to serve.
    fn is_proxied(&self, job: &Job) -> bool {
        let measured = self.replicas(job).into_iter().filter_map(|it| it.measured);
        let served: f64 = measured.map(|(latest, _)| f64::from(latest.requests)).sum();
        let called = self.callers_of_job(job).map_or(0.0, |it| it.rate);
        self.has_proxies(job) && served <= called + NOISE * (called + 1.0).sqrt()
    }
}

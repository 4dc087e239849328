//! Sharing out what a virtual machine that stalls when full leaves to best-effort work.

use std::collections::BTreeMap;

use tailbound_model::{JobId, Mono, TaskId};

use crate::{TICK, Unused, Use, history::History, job::Job, service::Service};

/// A job that presses on its share may want this many times that.
const GROWTH: f64 = 1.5;

#[derive(Debug, Default)]
pub(crate) struct Headroom {
    cores: f64,
    /// The cores that best-effort work used or could have.
    spare: History,
}

/// A cap on the CPU of each job, which keeps some cores idle.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub victim: JobId,
    pub cores: f64,
    /// What would fill the machine.
    pub full: f64,
}

impl Headroom {
    pub fn observe(&mut self, now: Mono, unused: Unused, jobs: &BTreeMap<JobId, Job>) {
        let used = jobs.values().map(|job| job.history.mean(now - TICK / 2, now).cpu);
        self.cores = unused.cores;
        self.spare.add(now, Use { cpu: unused.idle + used.sum::<f64>(), ..Use::default() });
    }

    pub fn share(
        &self,
        now: Mono,
        services: &BTreeMap<TaskId, Service>,
        jobs: &BTreeMap<JobId, Job>,
    ) -> Option<Share> {
        let (victim, idle) =
            services.values().find_map(|it| Some((it.spec.job, it.steal.headroom(now)?)))?;
        let full = self.spare.mean(now - 3 * TICK, now).cpu.max(Use::NOTABLE.cpu);
        let wanted = |job: &Job| job.demand(GROWTH).cpu.min(GROWTH * job.caps.cpu);
        let mut wants: Vec<_> = jobs.values().map(wanted).collect();
        wants.sort_by(f64::total_cmp);
        let (mut left, mut cores) = ((full - idle * self.cores).max(full / 2.0), f64::INFINITY);
        for (served, want) in wants.iter().enumerate() {
            cores = left / (wants.len() - served) as f64;
            left -= want.min(cores);
        }
        Some(Share { victim, cores, full })
    }
}

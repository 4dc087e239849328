//! Charging a best-effort job with what a reserved task on its host uses on its behalf.
//!
//! A job that sends heavy queries uses next to nothing itself, and its queries go on when it is frozen.
//! So each tick shares the task's use among the connections that wait for it just then. A connection
//! is known for a job's by its user, which also holds for clients that live for less than a second.

use std::{collections::BTreeMap, fs, net::SocketAddr, os::unix::fs::MetadataExt};

use tailbound_controller::Use;
use tailbound_isolation::TaskKey;
use tailbound_model::JobId;
use tailbound_requests::Traffic;

/// So many of a task's waiting connections are looked up at a tick, and stand for the rest.
const LOOK_UPS: usize = 16;

/// The user that a task runs as. Root names no job, and may only be that of its launcher.
pub(crate) fn user_of(pids: &[u32]) -> Option<u32> {
    Some(fs::metadata(format!("/proc/{}", pids.last()?)).ok()?.uid()).filter(|&user| user != 0)
}

/// One tick's use by reserved tasks for best-effort jobs.
pub(crate) struct Borrowed {
    users: Vec<(u32, TaskKey)>,
    jobs: BTreeMap<JobId, Use>,
}

impl Borrowed {
    /// Takes each task's user.
    pub fn new(users: impl Iterator<Item = (u32, TaskKey)>) -> Self {
        Self { users: users.collect(), jobs: BTreeMap::new() }
    }

    /// Moves a part of what a reserved task `used` to the jobs that waited for it. Tasks that have one
    /// user share its part, and nothing moves if one of them is committed.
    pub fn take_from(
        &mut self,
        used: &mut Use,
        traffic: &Traffic,
        mut owner: impl FnMut(SocketAddr, SocketAddr) -> Option<u32>,
    ) {
        if self.users.iter().all(|(_, task)| task.committed) {
            return;
        }
        let local = &traffic.served_locally;
        let every = local.len().div_ceil(LOOK_UPS).max(1);
        let share = every as f64 / (traffic.served + every - 1).max(1) as f64;
        // One request keeps one core busy at most.
        let (cpu, disk) = ((used.cpu * share).min(every as f64), used.disk * share);
        for user in local.iter().step_by(every).filter_map(|&(near, far)| owner(near, far)) {
            let tasks = Vec::from_iter(self.users.iter().filter(|it| it.0 == user).map(|it| it.1));
            if tasks.is_empty() || tasks.iter().any(|task| task.committed) {
                continue;
            }
            (used.cpu, used.disk) = ((used.cpu - cpu).max(0.0), (used.disk - disk).max(0.0));
            for task in &tasks {
                let job = self.jobs.entry(task.job).or_default();
                job.cpu += cpu / tasks.len() as f64;
                job.disk += disk / tasks.len() as f64;
            }
        }
    }

    /// A job's `own` use, with what it has borrowed.
    pub fn added_to(&self, job: JobId, own: Use) -> Use {
        let Use { cpu, disk, .. } = self.jobs.get(&job).copied().unwrap_or_default();
        Use { cpu: own.cpu + cpu, disk: own.disk + disk, ..own }
    }
}

#[test]
fn a_job_pays_for_its_share_of_the_waiting_connections_and_for_no_services() {
    let from = |port| (SocketAddr::from(([127, 0, 0, 1], port)), SocketAddr::from(([0; 4], 1)));
    let traffic =
        Traffic { served: 6, served_locally: [7, 7, 8, 9].map(from).into(), ..Traffic::default() };
    let task =
        |job, committed| TaskKey { task: tailbound_model::TaskId(job), job: JobId(job), committed };
    let users = [(7, task(1, false)), (8, task(2, false)), (8, task(3, true))];
    let (mut borrowed, free) = (Borrowed::new(users.into_iter()), Use::default());
    let mut used = Use { cpu: 3.0, disk: 6e6, ..free };
    borrowed.take_from(&mut used, &traffic, |near, _| Some(near.port().into()));
    let charged = [1, 2].map(|job| borrowed.added_to(JobId(job), free));
    assert_eq!(charged, [Use { cpu: 1.0, disk: 2e6, ..free }, free]);
    assert_eq!(used, Use { cpu: 2.0, disk: 4e6, ..free });
}

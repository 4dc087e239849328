//! A rival's queue: first come, first served, each task to the least loaded host with a free CPU.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::placement;
use crate::{
    jobs::{self, Job},
    trial::Run,
};

/// A silent host gets no more tasks.
const QUIET_SECONDS: f64 = 1.0;
/// Its tasks are queued again, after as long as Tailbound waits.
const LOST_SECONDS: f64 = 15.0;

/// A job's place in the run's list, and a task's in the job.
pub(super) type Task = (usize, usize);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub cpus: usize,
    /// In cores, over the last second.
    pub busy: f64,
    /// How many of the tasks that it was given it has started.
    pub taken: usize,
    pub running: Vec<Task>,
}

#[derive(Clone, Default)]
struct Host {
    report: Report,
    heard: f64,
    given: Vec<Task>,
    is_lost: bool,
}

impl Host {
    fn coming(&self) -> &[Task] {
        self.given.get(self.report.taken..).unwrap_or_default()
    }

    fn tasks(&self) -> usize {
        self.report.running.len() + self.coming().len()
    }

    /// The busy time lags, and cannot pass the number of CPUs, so the tasks count too.
    fn load(&self) -> f64 {
        self.report.busy.max(self.report.running.len() as f64) + self.coming().len() as f64
    }
}

pub(super) struct Queue {
    jobs: Vec<Job>,
    arrived: usize,
    /// For each kind.
    waiting: Vec<BTreeSet<Task>>,
    allowed: Vec<Vec<bool>>,
    hosts: Vec<Host>,
}

impl Queue {
    pub fn new(run: &Run) -> Self {
        Self {
            jobs: jobs::list(run),
            arrived: 0,
            waiting: vec![BTreeSet::new(); run.scenario.kinds.len()],
            allowed: placement::allowed(run),
            hosts: vec![Host::default(); run.hosts()],
        }
    }

    /// The tasks that this host has yet to take.
    pub fn hear(&mut self, host: usize, report: Report, now: f64) -> &[Task] {
        let known = &mut self.hosts[host];
        if report.taken >= known.report.taken {
            (known.report, known.heard, known.is_lost) = (report, now, false);
        }
        while let Some(job) = self.jobs.get(self.arrived).filter(|job| job.at <= now) {
            let tasks = (0..job.tasks).map(|index| (self.arrived, index));
            self.waiting[job.kind].extend(tasks);
            self.arrived += 1;
        }
        for lost in self.hosts.iter_mut().filter(|it| !it.is_lost && now - it.heard > LOST_SECONDS)
        {
            lost.is_lost = true;
            for &task in lost.report.running.iter().chain(lost.coming()) {
                self.waiting[self.jobs[task.0].kind].insert(task);
            }
        }
        while let Some((task, host)) = self.next(now) {
            self.waiting[self.jobs[task.0].kind].remove(&task);
            self.hosts[host].given.push(task);
        }
        self.hosts[host].coming()
    }

    /// The oldest task that has somewhere to go.
    fn next(&self, now: f64) -> Option<(Task, usize)> {
        let heads = self.waiting.iter().zip(&self.allowed).filter_map(|(tasks, allowed)| {
            let task = *tasks.first()?;
            let open = self.hosts.iter().enumerate().filter(|(number, host)| {
                allowed[number % allowed.len()]
                    && now - host.heard < QUIET_SECONDS
                    && host.tasks() < host.report.cpus
            });
            Some((task, open.min_by(|a, b| a.1.load().total_cmp(&b.1.load()))?.0))
        });
        heads.min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{jobs::tests::run, trial::Load};

    /// The kinds that each host is given while it finishes every task at once.
    fn kinds_given(policy: &str) -> Vec<BTreeSet<usize>> {
        let mut queue = Queue::new(&run(policy, Load::Backlog));
        let (mut taken, mut kinds) = ([0; 8], vec![BTreeSet::new(); 8]);
        for step in 0..72_000 {
            let (host, now) = (step % 8, step as f64 / 120.0);
            let report = Report { cpus: 2, taken: taken[host], ..Report::default() };
            let given = queue.hear(host, report, now).to_vec();
            assert!(given.len() <= 2);
            taken[host] += given.len();
            kinds[host].extend(given.iter().map(|task| queue.jobs[task.0].kind));
        }
        kinds
    }

    #[test]
    fn labels_keep_culprits_from_the_database_and_pools_keep_everything_away() {
        assert_eq!(kinds_given("idle")[0].len(), 6);
        assert_eq!(kinds_given("labels")[0], [0, 1, 2, 3].into());
        let pools = kinds_given("pools=6");
        assert!(pools[..6].iter().all(BTreeSet::is_empty) && pools[6].len() == 6);
    }

    #[test]
    fn a_lost_hosts_tasks_go_to_another() {
        let mut queue = Queue::new(&run("idle", Load::Backlog));
        let idle = Report { cpus: 2, ..Report::default() };
        let first = queue.hear(0, idle.clone(), 0.0).to_vec();
        assert_eq!(first.len(), 2);
        assert_eq!(queue.hear(1, idle, 16.0), first);
    }
}

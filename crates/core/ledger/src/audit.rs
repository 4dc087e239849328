//! Recomputes the ledger's sums and cross-references from scratch.

use std::collections::BTreeSet;

use tailbound_model::{Resources, TaskState};

use crate::{Host, Intent, Ledger, Task};

fn ensure(holds: bool, problem: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(problem()) }
}

impl Ledger {
    /// Checks every invariant, in time proportional to the number of live tasks.
    pub fn audit(&self) -> Result<(), String> {
        let (mut placed, mut running, mut on_hosts) = (0, 0, 0);
        for host in &self.hosts {
            audit_books(host)?;
            for task in host.tasks.values() {
                let listed = self.job(task.job).is_some_and(|job| {
                    job.live.get(&task.id) == Some(&host.id)
                        && job.templates.contains_key(&task.revision)
                });
                ensure(listed, || format!("task {} is missing from its job", task.id))?;
                placed += u64::from(task.state(host) == TaskState::Placed);
                running += u64::from(task.state(host) == TaskState::Running);
                on_hosts += 1;
            }
        }
        let (mut queued, mut in_jobs) = (0, 0);
        for job in self.jobs.values() {
            let consistent = self.waiting.contains(&job.id) == (job.queued() > 0);
            ensure(consistent, || format!("job {} is wrongly indexed", job.name()))?;
            queued += job.queued();
            in_jobs += job.live.len();
        }
        let listed =
            self.resized.iter().flat_map(|(command, ids)| ids.iter().map(move |id| (command, *id)));
        let resized = self.jobs.values().filter(|job| job.is_resized());
        let resized: BTreeSet<_> =
            resized.map(|job| (&job.spec().template.command, job.id)).collect();
        ensure(listed.eq(resized), || "resized jobs are wrongly indexed".into())?;
        let spec_bytes = self.count_spec_bytes();
        ensure(self.spec_bytes == spec_bytes, || {
            format!("specifications take {spec_bytes} bytes")
        })?;
        ensure(in_jobs == on_hosts, || format!("jobs list {in_jobs} tasks, hosts {on_hosts}"))?;
        let counts = self.counts;
        ensure((counts.queued, counts.placed, counts.running) == (queued, placed, running), || {
            format!("{counts:?} should be {queued} queued, {placed} placed and {running} running")
        })
    }
}

fn audit_books(host: &Host) -> Result<(), String> {
    let name = host.name();
    let tasks = || host.tasks.values();
    let committed: Resources = tasks().map(|task| task.charge).sum();
    let best_effort = tasks().filter(|task| !task.class.is_committed()).map(|task| task.size).sum();
    ensure(committed == host.committed && host.best_effort == best_effort, || {
        format!("the sums of {name} are wrong")
    })?;
    ensure(committed.fits(host.budget), || {
        format!("{name} has committed {committed}, over its budget of {}", host.budget)
    })?;
    let covered = |task: &Task| match task.intent {
        _ if !task.class.is_committed() => task.charge == Resources::default(),
        Intent::Wait(predecessor) => (host.tasks.get(&predecessor))
            .is_some_and(|predecessor| task.size.fits(task.charge + predecessor.charge)),
        Intent::Run | Intent::Stop(_) => task.charge == task.size,
    };
    ensure(tasks().all(|task| covered(task)), || format!("a task on {name} is not paid for"))
}

//! Recomputes the ledger's sums and cross-references from scratch.

use std::collections::BTreeSet;

use tailbound_model::{Resources, TaskState};

use tailbound_model::cluster_version::{ADDED, LATEST};

use crate::{Host, Intent, Ledger, Task, VolumeRole};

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
                self.audit_succession(task)?;
                placed += u64::from(task.state(host) == TaskState::Placed);
                running += u64::from(task.state(host) == TaskState::Running);
                on_hosts += 1;
            }
        }
        let (mut queued, mut in_jobs) = (0, 0);
        for job in self.jobs.values() {
            let consistent = self.waiting.contains(&job.id) == (job.startable() > 0);
            ensure(consistent, || format!("job {} is wrongly indexed", job.name()))?;
            queued += job.unplaced();
            in_jobs += job.live.len();
        }
        let listed = self
            .profiled
            .iter()
            .flat_map(|(command, ids)| ids.iter().map(move |id| (command, *id)));
        let profiled = self.jobs.values().filter(|job| job.is_profiled());
        let profiled: BTreeSet<_> =
            profiled.map(|job| (&job.spec().template.command, job.id)).collect();
        ensure(listed.eq(profiled), || "profiled jobs are wrongly indexed".into())?;
        let stray = self.stray_replacement();
        ensure(stray.is_none(), || format!("the replacement of {stray:?} is in the wrong stage"))?;
        let version = self.cluster_version();
        let early =
            (version < LATEST).then(|| crate::upgrade::later_than(version, ADDED, self)).flatten();
        ensure(early.is_none(), || format!("at version {version} it holds {early:?}"))?;
        let spec_bytes = self.count_spec_bytes();
        ensure(self.spec_bytes == spec_bytes, || {
            format!("specifications take {spec_bytes} bytes")
        })?;
        ensure(in_jobs == on_hosts, || format!("jobs list {in_jobs} tasks, hosts {on_hosts}"))?;
        self.audit_teams()?;
        self.audit_standby()?;
        let counts = self.counts;
        ensure((counts.queued, counts.placed, counts.running) == (queued, placed, running), || {
            format!("{counts:?} should be {queued} queued, {placed} placed and {running} running")
        })
    }

    fn audit_succession(&self, task: &Task) -> Result<(), String> {
        let (job, id) = (&self.jobs[&task.job], task.id);
        if let Intent::Wait(awaited) = task.intent {
            return ensure(job.live.contains_key(&awaited), || {
                format!("task {id} waits for nothing")
            });
        }
        let Some(volume) = job.volume_of(task) else { return Ok(()) };
        let volume = self.volumes.get(&volume, task.host);
        let volume =
            volume.ok_or_else(|| format!("the volumes of task {id} are not on its host"))?;
        let started = self.users_of(volume).filter(|task| !matches!(task.intent, Intent::Wait(_)));
        ensure(started.count() == 1, || format!("task {id} shares its volumes"))?;
        ensure(volume.role() == VolumeRole::Home || task.is_stopping(), || {
            format!("task {id} runs on volumes that its replica has left")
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
        _ if task.size.fits(task.charge) => true,
        Intent::Wait(predecessor) => (host.tasks.get(&predecessor))
            .is_some_and(|predecessor| task.size.fits(task.charge + predecessor.charge)),
        Intent::Run | Intent::Stop(_) => false,
    };
    ensure(tasks().all(|task| covered(task)), || format!("a task on {name} is not paid for"))
}

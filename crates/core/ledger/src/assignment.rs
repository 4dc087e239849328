//! What each host is told.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tailbound_model::{Class, JobId, TaskId, Version};
use tailbound_wire::{Amendment, Assignment, Desired, RouterKey, TaskAssignment, TestOrder};

use crate::{Host, HostId, Intent, Ledger, Task, Trial};

/// What a host is told of `task`, if anything. One that is to run is told the `usual`.
fn desired(task: &Task, usual: Desired) -> Option<Desired> {
    match task.intent {
        Intent::Wait(_) => None,
        Intent::Run if usual == Desired::Standby && task.leaving => Some(Desired::Recalled),
        Intent::Run => Some(usual),
        Intent::Stop(_) => Some(Desired::Stop),
    }
}

impl Host {
    fn told(&self) -> impl Iterator<Item = (&Task, Option<Desired>)> {
        let placed = self.tasks.values().map(|task| (&**task, desired(task, Desired::Run)));
        placed.chain(self.standby.values().map(|task| (&**task, desired(task, Desired::Standby))))
    }

    fn desired(&self, id: TaskId) -> Option<Desired> {
        match self.tasks.get(&id) {
            Some(task) => desired(task, Desired::Run),
            None => desired(self.standby.get(&id)?, Desired::Standby),
        }
    }
}

impl Ledger {
    /// The hosts whose assignment changed at or after log index `first`. A forgotten host is among
    /// them once, with nothing assigned, so that its agent drops what it runs.
    pub fn assignments_changed_from(&self, first: u64) -> impl Iterator<Item = &Host> {
        self.assignment_order.range((first, HostId(0))..).map(|(_, host)| self.host(*host))
    }

    /// What routers sign their datagrams with.
    pub fn router_key(&self) -> Option<RouterKey> {
        self.access.authority.as_ref().map(RouterKey::of)
    }

    /// The host's whole desired state.
    pub fn assignment(&self, host: &Host) -> Assignment {
        let calls = self.calls_from(host);
        let tasks = host
            .told()
            .filter_map(|(task, desired)| Some((task.id, self.assign(task, desired?, &calls))));
        Assignment {
            removals: self.deletions_on(host.id).collect(),
            sources: self.sources_on(host.id).collect(),
            version: Version { epoch: self.version.epoch, index: host.assignment_index },
            incarnation: host.hello.incarnation,
            roll_call: host.roll_call,
            freeze_batch: host.is_freezing_batch(),
            volume_disk: self.volume_disk(host.id),
            router_key: self.router_key(),
            tasks: tasks.collect(),
        }
    }

    /// What turns the host's assignment in `earlier` into its present one, if only batch tasks differ.
    pub fn amendment(&self, host: &Host, earlier: &Ledger) -> Option<Amendment> {
        let (old, epoch) = (earlier.hosts.get(host.id.0 as usize)?, self.version.epoch);
        if earlier.version.epoch != epoch || host.rewritten_index > old.assignment_index {
            return None;
        }
        let changed =
            host.told().filter(|(task, desired)| task.batch && old.desired(task.id) != *desired);
        let changed = changed.filter_map(|(task, desired)| {
            Some((task.id, self.assign(task, desired?, &BTreeMap::new())))
        });
        let is_gone = |id: &&TaskId| !host.tasks.contains_key(id) && !host.standby.contains_key(id);
        Some(Amendment {
            base: Version { epoch, index: old.assignment_index },
            version: Version { epoch, index: host.assignment_index },
            changed: changed.collect(),
            removed: old.tasks.keys().chain(old.standby.keys()).filter(is_gone).copied().collect(),
        })
    }

    /// Each guaranteed job that a promise on the host waits for, with the jobs that do.
    fn calls_from(&self, host: &Host) -> BTreeMap<JobId, Vec<JobId>> {
        let promised = host.tasks.values().filter(|task| task.class == Class::Guaranteed);
        let mut calls = BTreeMap::<_, Vec<_>>::new();
        for caller in BTreeSet::from_iter(promised.map(|task| task.job)) {
            let called = self.dependencies(&self.jobs[&caller]).into_iter();
            for job in called.filter(|job| job.class() == Class::Guaranteed) {
                calls.entry(job.id).or_default().push(caller);
            }
        }
        calls
    }

    /// The job's places, with those of replicas that a deploy takes away but has yet to stop. While one
    /// of those serves, no other replica is the job's only one.
    fn places_in_use(&self, job: &crate::Job) -> u32 {
        let serving = self.tasks_of(job).filter(|(task, _)| !task.is_stopping());
        serving.map(|(task, _)| task.index + 1).fold(job.current.replicas, u32::max)
    }

    fn assign(
        &self,
        task: &Task,
        desired: Desired,
        calls: &BTreeMap<JobId, Vec<JobId>>,
    ) -> TaskAssignment {
        let job = &self.jobs[&task.job];
        let template = job.template_of(task).clone();
        let is_withheld = self.withholds_secrets(job, task);
        let desired = match desired {
            Desired::Run if is_withheld => Desired::Stop,
            Desired::Standby if is_withheld => Desired::Recalled,
            other => other,
        };
        let value = |(key, name): (&String, &String)| {
            let secret =
                self.access.secrets.get(&job.name().secret(name)).filter(|_| !is_withheld)?;
            Some((key.clone(), secret.clone()))
        };
        let driven = job.spec().load_test.as_ref().zip(template.promise.as_ref());
        let driven = driven.filter(|_| matches!(task.trial, Some(Trial::Driven(_))));
        let load_test = driven.map(|(test, promise)| {
            let rate = promise.rate as f32 / job.current.replicas.max(1) as f32;
            Arc::new(TestOrder { http: test.http.clone(), rate, shared: job.shared_limit })
        });
        let volume = job.volume_of(task).map(|id| self.volume_use(id, task.host));
        let run = job.run_numbered(task.run);
        let replicas = match desired {
            Desired::Stop if volume.is_some() => self.places_in_use(job),
            _ => job.current.replicas,
        };
        TaskAssignment {
            volume,
            user: self.unusual_user(job.name(), task.id),
            load_test,
            may_have_moved: self.may_have_moved(job, task),
            is_replaced: self.is_replaced(job, task),
            revision: if task.class.is_committed() { 0 } else { task.revision },
            job: job.id,
            job_name: job.name().clone(),
            index: if template.every_host { 0 } else { task.index },
            count: run.map_or(replicas, |run| run.tasks),
            batch: task.batch,
            timeout: run.map_or(job.spec().timeout, |run| run.timeout).filter(|_| task.batch),
            cpu: task.size.cpu,
            secrets: template.secrets.iter().filter_map(value).collect(),
            secret_files: template.secret_files().filter_map(value).collect(),
            run: task.run,
            priors: self.priors(job, self.host(task.host)),
            reliance: job.reliance(),
            despite: calls
                .get(&job.id)
                .into_iter()
                .flatten()
                .chain(&task.despite)
                .copied()
                .collect(),
            share: if task.class.is_committed() {
                Default::default()
            } else {
                job.share_per_task().cpu
            },
            template,
            desired,
        }
    }
}

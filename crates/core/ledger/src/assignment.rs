//! What each host is told.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tailbound_model::{Class, JobId, Version};
use tailbound_wire::{Assignment, Desired, TaskAssignment, TestOrder};

use crate::{Host, HostId, Intent, Ledger, Task, Trial};

impl Ledger {
    /// The hosts whose assignment changed at or after log index `first`. A forgotten host is among
    /// them once, with nothing assigned, so that its agent drops what it runs.
    pub fn assignments_changed_from(&self, first: u64) -> impl Iterator<Item = &Host> {
        self.assignment_order.range((first, HostId(0))..).map(|(_, host)| self.host(*host))
    }

    /// The host's whole desired state.
    pub fn assignment(&self, host: &Host) -> Assignment {
        let calls = self.calls_from(host);
        let tasks =
            host.tasks.values().filter_map(|task| Some((task.id, self.assign(task, &calls)?)));
        let removals = self.volumes.on(host.id).flat_map(|it| self.deletions_of(it));
        Assignment {
            removals: removals.collect(),
            sources: self.uncounted_on(host.id).map(|(id, _)| id.clone()).collect(),
            version: Version { epoch: self.version.epoch, index: host.assignment_index },
            incarnation: host.hello.incarnation,
            tasks: tasks.collect(),
        }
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

    fn assign(&self, task: &Task, calls: &BTreeMap<JobId, Vec<JobId>>) -> Option<TaskAssignment> {
        let desired = match task.intent {
            Intent::Wait(_) => return None,
            Intent::Run => Desired::Run,
            Intent::Stop(_) => Desired::Stop,
        };
        let job = &self.jobs[&task.job];
        let template = job.template_of(task).clone();
        let secrets = template.secrets.iter().filter_map(|(variable, name)| {
            Some((variable.clone(), self.access.secrets.get(name)?.clone()))
        });
        let driven = job.spec().load_test.as_ref().zip(template.promise.as_ref());
        let driven = driven.filter(|_| matches!(task.trial, Some(Trial::Driven(_))));
        let load_test = driven.map(|(test, promise)| {
            let rate = promise.rate as f32 / job.current.replicas.max(1) as f32;
            Arc::new(TestOrder { http: test.http.clone(), rate })
        });
        let volume = job.volume_of(task).map(|id| self.volume_use(id, task.host));
        Some(TaskAssignment {
            volume,
            user: self.unusual_user(job.name(), task.id),
            load_test,
            job: job.id,
            job_name: job.name().clone(),
            index: task.index,
            count: job.current.replicas,
            batch: task.batch,
            timeout: job.spec().timeout.filter(|_| task.batch),
            cpu: task.size.cpu,
            secrets: secrets.collect(),
            priors: self.priors(job, self.host(task.host)),
            reliance: job.reliance(),
            callers: calls.get(&job.id).cloned().unwrap_or_default(),
            template,
            desired,
        })
    }
}

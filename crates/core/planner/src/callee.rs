//! What routers are told of a job that their tasks call.

use std::time::Duration;

use tailbound_ledger::{Rollout, Task};
use tailbound_model::{JobKey, Protocol, SpanFilter};
use tailbound_wire::{Callee, Endpoint, Phase};

use crate::{Silences, Survey};

/// Even a program that declares no warm-up starts with cold caches and empty pools.
const LEAST_SLOW_START: Duration = Duration::from_secs(10);

impl Survey<'_> {
    /// During a rollout the replicas' versions differ, so it says only what holds for them all.
    pub fn callee(&self, name: &JobKey, silences: &Silences) -> Callee {
        let service = self.ledger.job_named(name.as_str()).filter(|it| !it.spec().shape.is_batch());
        let Some(job) = service else { return Callee::default() };
        let (mut listed, newest) = (self.endpoints(job, silences), &*job.spec().template);
        if let Some(spell) = job.inquiry().and_then(|it| it.spell.as_ref()) {
            let is_chosen = |task: &Task| spell.serving.binary_search(&task.id).is_ok();
            let heard = listed.iter().filter(|(_, host)| !silences.doubts(host.name()));
            if heard.filter(|(task, _)| is_chosen(task)).count() == spell.serving.len() {
                listed.retain(|(task, _)| is_chosen(task));
            }
        }
        let mut serving = Vec::from_iter(listed.iter().map(|(task, _)| &**job.template_of(task)));
        serving.dedup_by(|a, b| std::ptr::eq(*a, *b));
        let first = serving.first().copied().unwrap_or(newest);
        let agrees = serving.iter().all(|it| it.protocol() == first.protocol());
        let mut idempotent = first.calling.idempotent.clone();
        idempotent
            .retain(|pattern| serving.iter().all(|it| it.calling.idempotent.contains(pattern)));
        let is_in_force = !job.stopped && (!listed.is_empty() || !job.is_starting());
        let unheard = listed.iter().filter(|(_, host)| silences.absences.contains_key(host.name()));
        let watched = unheard.map(|(task, _)| task.id).collect();
        let is_rolling = job.rollout == Rollout::Rolling && job.stable().is_some();
        let new = listed.iter().filter(|(task, _)| is_rolling && !job.is_stable(task));
        let on_trial = new.filter(|(task, _)| !self.ledger.track(task).proven);
        let on_trial = on_trial.map(|(task, _)| task.id).collect();
        let canaries = listed.iter().filter(|(task, _)| job.is_canary(task));
        let canaries = canaries.map(|(task, _)| task.id).collect();
        let endpoints = listed.into_iter().filter_map(|(task, host)| {
            let Some(Phase::Running { port, .. }) = task.phase else { return None };
            let (address, router_port) = (host.hello.address.clone(), host.hello.router_port);
            Some(Endpoint { task: task.id, host: host.name().clone(), address, port, router_port })
        });
        let promise = newest.promise.as_ref();
        Callee {
            protocol: if agrees { first.protocol() } else { Protocol::Tcp },
            idempotent,
            target: promise.and_then(|it| it.targets.iter().map(|target| target.latency).min()),
            rate: promise.map(|promise| promise.rate),
            slow_start: newest.warmup.max(LEAST_SLOW_START),
            endpoints: endpoints.collect(),
            job: Some(job.id),
            targets: promise
                .filter(|_| is_in_force)
                .map(|promise| promise.targets.clone())
                .unwrap_or_default(),
            counted: (newest.spans != SpanFilter::default()).then(|| newest.spans.clone()),
            watched,
            canaries,
            on_trial,
            sheds: promise.is_some() && !job.spec().never_sheds,
            router_key: self.ledger.router_key(),
        }
    }
}

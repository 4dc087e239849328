//! Which jobs wait for which.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId, JobRef, Template};
use tailbound_wire::Reliance;

use crate::{Event, EventKind, Job, Ledger, Steady};

/// A promise reaches this many calls deep, and this many jobs, nearest first.
const MAX_DEPTH: usize = 4;
const MAX_DEPENDENCIES: usize = 64;

/// How a committed service is tied to others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ties {
    /// The jobs that it was seen to have connections to, and about when last.
    pub calls: BTreeMap<JobId, Steady>,
    /// If it has no promise itself, the tightest that waits for it.
    pub reliance: Option<Reliance>,
    /// The routers and gateways that should carry its requests, and are not heard.
    #[serde(default)]
    pub silent_proxies: Vec<HostName>,
    /// The services that have it in their `calls`, and have a promise or such callers of their own.
    #[serde(default)]
    pub callers: BTreeSet<JobId>,
    /// How often its requests call each job in its own `calls`, where that has been counted.
    #[serde(default)]
    pub fanout: BTreeMap<JobId, Fanout>,
}

/// The calls that one job makes to another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fanout {
    /// For each of its own requests.
    pub calls: f32,
    /// Whether another job's calls came through the same routers, and could not be told from them.
    pub is_estimate: bool,
}

impl Job {
    /// The promise for whose sake its hosts protect it.
    pub fn reliance(&self) -> Option<Reliance> {
        self.ties.as_ref()?.reliance
    }

    /// See [`Ties::silent_proxies`].
    pub fn silent_proxies(&self) -> &[HostName] {
        self.ties.as_ref().map_or(&[], |ties| &ties.silent_proxies)
    }

    /// See [`Ties::fanout`].
    pub fn fanout(&self, to: JobId) -> Option<Fanout> {
        self.ties.as_ref()?.fanout.get(&to).copied()
    }

    /// Whether its file has `other` in `calls`.
    pub fn calls(&self, other: &Job) -> bool {
        self.calls_in(&self.spec().template, other)
    }

    /// The same for any of its templates.
    pub fn calls_in(&self, template: &Template, other: &Job) -> bool {
        let mut names = template.calling.calls.iter();
        names.any(|name| self.name().resolve(name) == *other.name())
    }

    /// Whether it is a service that has not been stopped.
    pub fn serves(&self) -> bool {
        !self.stopped && !self.spec().shape.is_batch()
    }
}

impl Ledger {
    /// The running services that `job` waits for, as declared or seen, and those that they wait for.
    pub fn dependencies<'a>(&'a self, job: &'a Job) -> Vec<&'a Job> {
        let mut found = Vec::<(&Job, usize)>::new();
        let (mut caller, mut visited) = (Some((job, 0)), 0);
        while let Some((from, depth)) = caller.filter(|(_, depth)| *depth < MAX_DEPTH) {
            let declared = from.spec().depends_on.iter().chain(&from.spec().template.calling.calls);
            let declared = declared.map(|name| self.job_named(from.name().resolve(name).as_str()));
            let seen = from.ties.iter().flat_map(|ties| ties.calls.keys()).map(|id| self.job(*id));
            for to in declared.chain(seen).flatten() {
                let is_new = to.id != job.id && found.iter().all(|(known, _)| known.id != to.id);
                if is_new && to.serves() && found.len() < MAX_DEPENDENCIES {
                    found.push((to, depth + 1));
                }
            }
            (caller, visited) = (found.get(visited).copied(), visited + 1);
        }
        found.into_iter().map(|(job, _)| job).collect()
    }

    /// Those of the job's [`Ties::callers`] that still run, and still call it.
    pub fn callers<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a Job> {
        let logged = job.ties.iter().flat_map(|ties| &ties.callers);
        logged.filter_map(|id| self.job(*id)).filter(move |it| it.serves() && it.calls(job))
    }

    /// The names in the `depends_on` of `job` that are no running service.
    pub fn absent_dependencies<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a JobRef> {
        let declared = job.spec().depends_on.iter();
        declared.filter(|name| {
            !self.job_named(job.name().resolve(name).as_str()).is_some_and(Job::serves)
        })
    }

    pub(crate) fn tie(&mut self, id: JobId, ties: &Ties) {
        let job = self.job_mut(id);
        let told = job.reliance() != ties.reliance;
        let (before, now) = (job.silent_proxies(), &ties.silent_proxies[..]);
        let changes = [
            (now, before, EventKind::ProxySilent, "is silent, so its clients may be failing"),
            (before, now, EventKind::ProxyCleared, "is heard again, or no longer expected"),
        ];
        let mut events = Vec::new();
        for (listed, unlisted, kind, news) in changes {
            for proxy in listed.iter().filter(|it| !unlisted.contains(it)) {
                let reason = format!("{} {news}", proxy.as_proxy());
                let event = Event::new(kind).job(job.name()).because(&*reason);
                events.push(if proxy.is_gateway() { event } else { event.host(proxy) });
            }
        }
        job.ties = (*ties != Ties::default()).then(|| Box::new(ties.clone()));
        let hosts: Vec<_> = job.live.values().filter(|_| told).copied().collect();
        hosts.into_iter().for_each(|host| self.reassign(host));
        events.into_iter().for_each(|event| self.record(event));
    }
}

//! Which of a job's routers and gateways have fallen silent.
//!
//! A proxy that is dead, paused or cut off reports no miss, and its clients reach no host. The ledger says
//! which proxies a job has, so a server that has never heard one misses it too.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tailbound_ledger::{ClusterChange, Host, HostId, Job, Ledger, Task};
use tailbound_model::{HostName, JobId, Mono};
use tailbound_sketch::{Bounds, Spending};
use tailbound_wire::{CallReport, Phase};

use super::quantiles;
use crate::Survey;

/// Proxies report every second, so one that is silent for this long has missed two reports.
const SILENT: Duration = Duration::from_millis(2500);
/// It has missed one.
const LATE: Duration = Duration::from_millis(1300);
/// The cluster version that logs gateways.
const VERSION: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Proxies {
    /// When each router was last heard. This and `callers` are only ever looked up, so their order cannot reach a decision.
    routers: imbl::HashMap<HostName, Mono>,
    /// The same for each gateway, and whether it then said that it was leaving.
    gateways: imbl::OrdMap<HostName, (Mono, bool)>,
    /// An index of the ledger: the hosts of each job that calls a service.
    callers: imbl::HashMap<JobId, Vec<Arc<BTreeSet<HostId>>>>,
}

impl Proxies {
    pub(super) fn observe(&mut self, report: &CallReport, at: Mono) {
        for name in report.proxies.keys() {
            if !name.is_gateway() {
                let last = self.routers.entry(name.clone()).or_default();
                *last = at.max(*last);
            } else if self.gateways.get(name).is_none_or(|(last, _)| *last <= at) {
                self.gateways.insert(name.clone(), (at, report.leaving.contains(name)));
            }
        }
    }

    pub(super) fn index(&mut self, ledger: &Ledger) {
        self.callers.clear();
        for caller in ledger.jobs_after("").filter(|it| !it.live.is_empty()) {
            let mut hosts: Option<Arc<BTreeSet<_>>> = None;
            for name in &caller.spec().template.calling.calls {
                let Some(job) = ledger.job_named(caller.name().resolve(name).as_str()) else {
                    continue;
                };
                let all = || Arc::new(caller.live.values().copied().collect());
                self.callers.entry(job.id).or_default().push(hosts.get_or_insert_with(all).clone());
            }
        }
    }

    /// A router that it does not list is as silent as one that it lists from long ago.
    pub(super) fn prune(&mut self, now: Mono) {
        self.routers.retain(|_, last| now.since(*last) <= SILENT);
    }

    fn heard(&self, name: &HostName) -> Mono {
        let gateway = || self.gateways.get(name).map(|(last, _)| last);
        self.routers.get(name).or_else(gateway).copied().unwrap_or_default()
    }
}

impl<'a> Survey<'a> {
    fn is_unheard(&self, proxy: &HostName, time: Duration) -> bool {
        let last = self.fleet.reports.proxies.heard(proxy);
        last == Mono(0) || self.now.since(last) > time
    }

    /// What the log lacks of the gateways that have come into service or left it. Clients that have no other gateway
    /// may come back, so the last one does not leave.
    pub fn gateway_news(&self) -> Option<ClusterChange> {
        let heard = &self.fleet.reports.proxies.gateways;
        let serves = |name: &HostName| !self.is_unheard(name, SILENT) && !heard[name].1;
        let is_news = |(name, (_, is_leaving)): &(&HostName, &(Mono, bool))| match self
            .ledger
            .is_in_service(name)
        {
            None => !is_leaving,
            Some(true) => *is_leaving && self.ledger.gateways().any(serves),
            Some(false) => serves(name) && !self.ledger.is_revoked(name),
        };
        let news = heard.iter().find(is_news).filter(|_| self.ledger.cluster_version() >= VERSION);
        news.map(|(name, (_, is_leaving))| ClusterChange::NoteGateway(name.clone(), !is_leaving))
    }

    /// Those in service, and those that the log does not have yet, unless they have left.
    fn gateways(&self, job: &'a Job) -> BTreeSet<&'a HostName> {
        if self.ledger.routes_of(job.name()).is_empty() {
            return BTreeSet::new();
        }
        let silent = job.silent_proxies().iter().filter(|name| name.is_gateway());
        let heard = &self.fleet.reports.proxies.gateways;
        let known =
            heard.keys().chain(silent).filter(|name| heard.get(*name).is_none_or(|it| !it.1));
        let unlogged = known.filter(|name| self.ledger.is_in_service(name).is_none());
        self.ledger.gateways().chain(unlogged).collect()
    }

    /// The hosts that have lately had a task that calls the job. Some may come twice.
    fn routers(&self, job: &Job) -> impl Iterator<Item = &'a Host> {
        let callers = self.fleet.reports.proxies.callers.get(&job.id).into_iter().flatten();
        let known = callers.flat_map(|it| it.iter()).filter(|id| id.0 < self.ledger.host_slots());
        known.map(|id| self.ledger.host(*id)).filter(|host| host.has_router())
    }

    /// Those that should be carrying its requests, and have not been heard for this `time`.
    fn unheard_proxies(&self, job: &'a Job, time: Duration) -> Vec<&'a HostName> {
        let gateways = self.gateways(job).into_iter().filter(|name| self.is_unheard(name, time));
        let routers = self.routers(job).filter(|host| self.is_unheard(host.name(), time));
        let routers = routers.filter(|host| self.has_caller(host, job)).map(Host::name);
        Vec::from_iter(BTreeSet::from_iter(gateways.chain(routers).filter(|_| !job.stopped)))
    }

    /// Whether the host has a task that calls the job, and its router has had the time to say so.
    fn has_caller(&self, host: &Host, job: &Job) -> bool {
        let is_logged = job.silent_proxies().contains(host.name());
        let is_due = |task: &Task| {
            matches!(task.phase, Some(Phase::Running { .. }))
                && self.since(task.since.max(job.declared)) > SILENT
        };
        let mut tasks = host.tasks.values().filter(|task| is_logged || is_due(task));
        tasks.any(|task| {
            self.ledger.job(task.job).is_some_and(|it| it.calls_in(it.template_of(task), job))
        })
    }

    /// The routers and gateways that should be carrying the job's requests, and are silent.
    pub fn silent_proxies(&self, job: &'a Job) -> Vec<&'a HostName> {
        self.unheard_proxies(job, SILENT)
    }

    /// The same, less those whose silence may be this server's own deafness.
    pub(crate) fn proxies_to_log(&self, job: &'a Job) -> Vec<HostName> {
        let is_own = |name| {
            self.fleet.newest > self.fleet.reports.proxies.heard(name)
                && self.now.since(self.fleet.deaf_until) > SILENT
        };
        let silent = self.silent_proxies(job).into_iter();
        silent.filter(|name| job.silent_proxies().contains(name) || is_own(name)).cloned().collect()
    }

    /// Whether one of them is silent, or soon may be.
    pub(crate) fn has_late_proxy(&self, job: &'a Job) -> bool {
        !self.unheard_proxies(job, LATE).is_empty()
    }

    /// Names a silent proxy, and says whether the silent ones could hide a breach. Routers are taken to
    /// carry equal shares of the requests, and a gateway may carry them all.
    pub(crate) fn proxy_silence(&self, job: &'a Job) -> Option<(String, bool)> {
        let silent = self.silent_proxies(job);
        let named = silent.iter().find(|it| it.is_gateway()).or(silent.first())?;
        let routers = BTreeSet::from_iter(self.routers(job).map(|host| host.id));
        let (all, unheard) =
            ((self.gateways(job).len() + routers.len()) as u64, silent.len() as u64);
        let could_break = |(_, quantile)| {
            let heard = Spending { quantile, missed: 0, requests: all - unheard };
            let unknown = Spending { quantile, missed: unheard, requests: unheard };
            Bounds::of_target(heard, unknown).kept().is_none()
        };
        let others = if unheard > 1 { format!(", as are {} more", unheard - 1) } else { "".into() };
        let said = format!("{} is silent{others}, so its clients may be failing", named.as_proxy());
        let cure =
            |name| format!(" (if it is gone for good, run `tailbound revoke gateway {name}`)");
        let said = said + &named.gateway().map(cure).unwrap_or_default();
        Some((said, named.is_gateway() || quantiles(job).any(could_break)))
    }
}

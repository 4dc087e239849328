//! Which routers and gateways carry each job's requests, and which of them have fallen silent.
//!
//! A proxy that is dead, paused or cut off reports no miss, and its clients reach no host.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{Job, Standing};
use tailbound_model::{HostName, JobId, Mono};
use tailbound_sketch::{Bounds, Spending};
use tailbound_wire::CallReport;

use super::quantiles;
use crate::Survey;

/// Proxies report every second, so one that is silent for this long has missed two reports.
const SILENT: Duration = Duration::from_millis(2500);
/// It has missed one.
const LATE: Duration = Duration::from_millis(1300);
/// By then a load balancer has sent a silent gateway's clients to the others, or it was retired.
const REPLACED: Duration = Duration::from_secs(300);

/// Only ever looked up, so the order of its maps cannot reach a decision.
#[derive(Clone, Debug, Default)]
pub(super) struct Proxies {
    /// When each was last heard, and its jobs then.
    heard: imbl::HashMap<HostName, (Mono, Arc<[JobId]>)>,
    of_job: imbl::HashMap<JobId, imbl::OrdSet<HostName>>,
}

impl Proxies {
    pub(super) fn observe(&mut self, report: &CallReport, at: Mono) {
        for (name, jobs) in &report.proxies {
            match self.heard.get_mut(name) {
                Some((last, known)) if **known == **jobs || at < *last => *last = at.max(*last),
                _ => {
                    self.forget(name);
                    self.heard.insert(name.clone(), (at, jobs[..].into()));
                    for job in jobs {
                        self.of_job.entry(*job).or_default().insert(name.clone());
                    }
                }
            }
        }
    }

    fn forget(&mut self, name: &HostName) {
        let Some((_, jobs)) = self.heard.remove(name) else { return };
        for job in jobs.iter() {
            let rest = self.of_job.remove(job).map(|names| names.without(name));
            self.of_job.extend(rest.filter(|it| !it.is_empty()).map(|it| (*job, it)));
        }
    }

    /// The log remembers those that are still missed.
    pub(super) fn prune(&mut self, now: Mono) {
        let gone = self.heard.iter().filter(|(_, (last, _))| now.since(*last) > REPLACED);
        Vec::from_iter(gone.map(|(name, _)| name.clone())).iter().for_each(|it| self.forget(it));
    }
}

impl<'a> Survey<'a> {
    /// The job's proxies, each with when this server last heard it. One that the log calls silent stays
    /// so until it is heard.
    fn proxies(&self, job: &'a Job) -> impl Iterator<Item = (&'a HostName, Option<Mono>)> {
        let Proxies { heard, of_job } = &self.fleet.reports.proxies;
        let known = of_job.get(&job.id).into_iter().flatten();
        let logged = job.silent_proxies().iter().filter(|name| !heard.contains_key(*name));
        known.chain(logged).map(|name| (name, heard.get(name).map(|it| it.0)))
    }

    /// Those that should be carrying its requests, and have not been heard for this `time`.
    fn unheard_proxies(&self, job: &'a Job, time: Duration) -> Vec<(&'a HostName, Option<Mono>)> {
        let is_over = |last: Option<Mono>, time| last.is_none_or(|it| self.now.since(it) > time);
        let has_gateway = || self.proxies(job).any(|it| it.0.is_gateway() && !is_over(it.1, time));
        let is_expected = |name: &HostName, last| match name.is_gateway() {
            true if is_over(last, REPLACED) && has_gateway() => false,
            true => !job.spec().expose.is_empty(),
            false => self.has_caller(name, job),
        };
        let unheard = self.proxies(job).filter(|(_, last)| !job.stopped && is_over(*last, time));
        let mut unheard = Vec::from_iter(unheard.filter(|(name, last)| is_expected(name, *last)));
        unheard.sort_unstable();
        unheard
    }

    fn has_caller(&self, host: &HostName, job: &Job) -> bool {
        let host = self.ledger.host_named(host.as_str()).filter(|it| it.standing != Standing::Lost);
        let tasks = host.into_iter().flat_map(|host| host.tasks.values());
        let mut callers = tasks.filter_map(|task| self.ledger.job(task.job));
        callers.any(|caller| {
            let mut calls = caller.spec().template.calling.calls.iter();
            calls.any(|callee| caller.name().resolve(callee) == *job.name())
        })
    }

    /// The routers and gateways that should be carrying the job's requests, and are silent.
    pub fn silent_proxies(&self, job: &'a Job) -> Vec<&'a HostName> {
        self.unheard_proxies(job, SILENT).into_iter().map(|(name, _)| name).collect()
    }

    /// The same, less those whose silence may be this server's own deafness.
    pub(crate) fn proxies_to_log(&self, job: &'a Job) -> Vec<HostName> {
        let is_own =
            |last: Mono| self.fleet.newest > last && self.now.since(self.fleet.deaf_until) > SILENT;
        let silent = self.unheard_proxies(job, SILENT).into_iter();
        let sure = silent
            .filter(|(name, last)| job.silent_proxies().contains(name) || last.is_some_and(is_own));
        sure.map(|(name, _)| name.clone()).collect()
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
        let (all, unheard) = (self.proxies(job).count() as u64, silent.len() as u64);
        let could_break = |(_, quantile)| {
            let heard = Spending { quantile, missed: 0, requests: all - unheard };
            let unknown = Spending { quantile, missed: unheard, requests: unheard };
            Bounds::of_target(heard, unknown).kept().is_none()
        };
        let others = if unheard > 1 { format!(", as are {} more", unheard - 1) } else { "".into() };
        let said = format!("{} is silent{others}, so its clients may be failing", named.as_proxy());
        Some((said, named.is_gateway() || quantiles(job).any(could_break)))
    }
}

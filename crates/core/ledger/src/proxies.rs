//! The lives of routers and gateways, by which any server knows whose reports a job's seconds need.
//!
//! Every gateway in service serves every route. A host's router serves the jobs that its tasks call.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_history::Life;
use tailbound_model::HostName;

use crate::{Host, Intent, Ledger, Standing};

/// A gateway's first whole second begins within so many of the one in which it is logged.
const FIRST_WHOLE_SECONDS: u64 = 2;
/// A gateway that stops in good order reports none of its last so many seconds whole.
const LAST_SECONDS: u64 = 3;
/// The history has forgotten a gateway's own word on its jobs long before its life has been over for so many seconds.
const OVER_SECONDS: u64 = 3600;

impl Ledger {
    /// The gateways that clients may be using, whether or not they run.
    pub fn gateways(&self) -> impl Iterator<Item = &HostName> {
        self.gateways.iter().filter(|(_, (_, end))| *end == u64::MAX).map(|(name, _)| name)
    }

    /// Whether the gateway is in service, or `None` if the log has not said.
    pub fn is_in_service(&self, gateway: &HostName) -> Option<bool> {
        match self.is_revoked(gateway) {
            true => Some(false),
            false => self.gateways.get(gateway).map(|(_, end)| *end == u64::MAX),
        }
    }

    /// Whether an operator has shut the gateway out.
    pub fn is_revoked(&self, gateway: &HostName) -> bool {
        let node = format!("gateway/{}", gateway.gateway().unwrap_or_default());
        self.access.node_revocation(&node).is_some() && !self.access.enrolled.contains_key(&node)
    }

    pub(crate) fn note_gateway(&mut self, name: &HostName, is_serving: bool) {
        let (second, was_serving) = (self.second(), self.is_in_service(name) == Some(true));
        if is_serving && !was_serving && !self.is_revoked(name) {
            self.gateways.insert(name.clone(), (second + FIRST_WHOLE_SECONDS, u64::MAX));
        } else if !is_serving && was_serving {
            self.gateways[name].1 = second.saturating_sub(LAST_SECONDS);
        }
    }

    pub(crate) fn end_revoked_gateways(&mut self) {
        for name in Vec::from_iter(self.gateways().filter(|it| self.is_revoked(it)).cloned()) {
            self.gateways[&name].1 = self.second();
        }
    }

    /// Every gateway with a life for each job that has routes. Until the log has a gateway, it lives while it is called silent.
    pub fn gateway_lives(&self) -> impl Iterator<Item = (&HostName, impl Iterator<Item = Life>)> {
        let settled = self.manifest().settled_until().saturating_sub(OVER_SECONDS);
        let logged = self.gateways.iter().filter(|(_, (_, end))| *end > settled);
        let mut all = BTreeMap::from_iter(logged.map(|(name, life)| (name, *life)));
        let silent = self.exposed().flat_map(|job| job.silent_proxies());
        let unlogged = silent.filter(|it| it.is_gateway() && self.is_in_service(it).is_none());
        all.extend(unlogged.map(|name| (name, (0, u64::MAX))));
        all.into_iter().map(|(name, (start, end))| {
            (name, self.exposed().map(move |job| Life::of_proxy(job.id, start..end)))
        })
    }

    /// A life for each job that the host's tasks call. The router's own word stands for the newest tasks, and on a
    /// host that was given up.
    pub(crate) fn router_lives<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = Life> + 'a {
        let settled = self.manifest().settled_until();
        std::iter::once(host).filter(|host| host.has_router()).flat_map(move |host| {
            let tasks = host.tasks.values().filter(|it| !matches!(it.intent, Intent::Wait(_)));
            let callers = tasks.filter(|it| self.second_of(it.assigned) < settled).map(|it| it.job);
            let callers = BTreeSet::from_iter(callers).into_iter().filter_map(|id| self.job(id));
            let called = callers.flat_map(|caller| {
                let names = caller.spec().template.calling.calls.iter();
                names.filter_map(|name| self.job_named(caller.name().resolve(name).as_str()))
            });
            let called = BTreeSet::from_iter(called.filter(|it| it.serves()).map(|it| it.id));
            called.into_iter().map(move |job| Life::of_proxy(job, settled..u64::MAX))
        })
    }
}

impl Host {
    /// Whether a router on it should be reporting its tasks' calls.
    pub fn has_router(&self) -> bool {
        self.standing == Standing::Present && self.hello.router_port != 0
    }
}

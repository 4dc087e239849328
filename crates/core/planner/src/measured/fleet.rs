//! The latest digest of every host, with running means.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{Host, Ledger};
use tailbound_model::{HostName, JobId, Mono, Secret, TaskId, UnixMillis, Version};
use tailbound_wire::{Digest, Resident, Tail};

use super::{by_host::ByHost, calls::CallMap, usage::Usage, witnesses::Witnesses};
use crate::{batch::caps_all_cpu, callers::CallReports, placement::Spikes};

/// The weight of the newest window in a host's running means.
const SMOOTHING: f32 = 0.3;
/// A cap shows only while it binds, so an emptied host would draw the next task. It is taken to stand
/// for this long, or until best-effort work uses this many cores more.
const CAP_MEMORY: Duration = Duration::from_secs(45);
const CAP_LEAK: f32 = 0.2;
/// A digest may come before the entry that registers its host, but not by this much.
const UNREGISTERED: Duration = Duration::from_secs(60);
/// Every host measures each second. A longer gap in all their digests is the server's own, or its relays'.
const DEAFNESS: Duration = Duration::from_millis(1200);

/// Every replica keeps one, so that a new leader starts warm. Cloning it is O(1).
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    hosts: ByHost<HostView>,
    /// The latest `not_before` of any host.
    pub(crate) newest: Mono,
    pub(crate) calls: CallMap,
    pub(crate) suspects: crate::health::Suspects,
    pub(crate) witnesses: Witnesses,
    /// When the last time ended in which no host was heard.
    pub(crate) deaf_until: Mono,
    /// The hosts that this server does not hear at all.
    pub silences: Arc<crate::Silences>,
    pub(crate) reports: CallReports,
    /// The services that [`Overruns`](crate::Overruns) finds over their targets.
    pub in_breach: Arc<std::collections::BTreeSet<JobId>>,
    /// Whether it has a [shield](crate::Overruns::shield) standing.
    pub is_shielded: bool,
    /// How the server judges a route's certificate, since the planner has no TLS library.
    pub certificate_check: Option<CertificateCheck>,
    /// Empty, except in a forecast's cell, which has no batch work. There each host's bursts are kept up to date.
    pub(crate) supposed: Vec<crate::placement::Bursts>,
}

/// Says why clients that ask for a host would reject the certificate in a secret, at some time.
type CertificateCheck = fn(&Secret, &str, UnixMillis) -> Result<(), String>;

#[derive(Debug)]
pub(crate) struct HostView {
    pub(crate) digest: Arc<Digest>,
    /// The digest's oldest ingredient was measured no earlier than this.
    pub(crate) not_before: Mono,
    /// One for each of the digest's residents.
    usage: Vec<Usage>,
    /// What this server saw of the digest's past spikes.
    past_spikes: Vec<(JobId, Spikes)>,
    /// What each committed task has lately used, with requests or without.
    loads: Vec<(TaskId, Load)>,
    /// Cores used by anything but tasks. It rises slowly, since a burst says little of the future.
    pub(crate) foreign_cores: f32,
    /// The cores to which it last held all best-effort work together, and when.
    pub(crate) batch_cap: Option<(f32, Mono)>,
    pub(crate) outages: crate::health::Outages,
}

/// In cores.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    latest: f32,
    /// A running mean, and no less than the last two windows. One alone may be a start-up.
    lasting: f32,
}

impl Load {
    fn after(self, latest: f32) -> Self {
        Self { latest, lasting: smooth(Some(self.lasting), latest).max(latest.min(self.latest)) }
    }
}

fn smooth(before: Option<f32>, latest: f32) -> f32 {
    before.map_or(latest, |mean| mean + SMOOTHING * (latest - mean))
}

impl Fleet {
    /// Whether no host has been heard.
    pub(crate) fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// Takes in a digest that cannot have been measured before `not_before`. One that this server
    /// cannot date at all, shown by `Mono(0)`, is as good as none.
    pub fn observe(&mut self, digest: Arc<Digest>, not_before: Mono) {
        let before = self.hosts.get(&digest.host).map(|view| &**view);
        if not_before == Mono(0) || before.is_some_and(|view| view.not_before > not_before) {
            return;
        }
        let elapsed = before.map_or(0, |view| not_before.since(view.not_before).as_secs());
        let usage = digest.residents.iter().map(|resident| {
            let known = before.and_then(|view| view.resident(resident.task));
            let mut usage = known
                .map_or_else(Usage::default, |(_, usage)| *usage)
                .after_unseen(elapsed.saturating_sub(1))
                .after(resident, digest.best_effort_cpu.cores() as f32);
            usage.workers = digest.workers.iter().find(|it| it.0 == resident.task).map(|it| it.1);
            usage
        });
        let used = digest.residents.iter().map(|it| (it.task, it.cpu));
        let loads = used.chain(digest.reserved.iter().copied()).map(|(task, cpu)| {
            let known = before.and_then(|view| view.load_of(task));
            (task, known.unwrap_or_default().after(cpu.cores() as f32))
        });
        let past_spikes = digest.past_spikes.iter().filter_map(|&(job, _)| {
            let has_left = |it: &Resident| digest.residents.iter().all(|now| now.task != it.task);
            let left = before?.residents().filter(|(it, _)| it.job == job && has_left(it));
            let seen =
                left.map(|(_, usage)| usage.spikes).fold(before?.past_spikes(job), Spikes::and);
            Some((job, seen.a_window_later()))
        });
        let foreign = digest.other_cpu.cores() as f32;
        let used = digest.best_effort_cpu.cores() as f32;
        let caps = digest.batch.iter().filter_map(|it| it.restraint.filter(caps_all_cpu));
        let batch_cap = match caps.map(|it| it.allowed).reduce(|a, b| a + b) {
            Some(cap) => Some((cap.max(used), not_before)),
            None => before
                .and_then(|view| view.batch_cap)
                .filter(|(cap, at)| used <= cap + CAP_LEAK && not_before.since(*at) < CAP_MEMORY),
        };
        let newest = self.newest.max(not_before);
        let view = HostView {
            batch_cap,
            outages: crate::health::Outages::after(before, &digest, not_before, newest),
            foreign_cores: foreign.min(smooth(before.map(|view| view.foreign_cores), foreign)),
            not_before,
            usage: usage.collect(),
            loads: loads.collect(),
            past_spikes: past_spikes.collect(),
            digest,
        };
        if let Some(before) = before {
            self.witnesses.observe(before, &view);
        }
        if newest.since(self.newest) > DEAFNESS {
            self.deaf_until = newest;
        }
        self.newest = newest;
        self.calls.observe(&view.digest);
        self.suspects.observe(&view);
        self.hosts.insert(view.digest.host.clone(), Arc::new(view));
    }

    /// Finds the jobs behind the addresses that digests have listed since the last call. It may look
    /// at every committed task, so call it every few seconds.
    pub fn resolve_calls(&mut self, ledger: &Ledger, now: Mono) {
        self.calls.resolve(ledger, now);
        self.reports.index(ledger);
    }

    /// Drops the digests of hosts that were forgotten. It looks at every host, so call it rarely.
    pub fn prune(&mut self, ledger: &Ledger, now: Mono) {
        self.reports.prune(now);
        self.witnesses.prune(now);
        self.suspects
            .prune(now, |name| ledger.host_named(name.as_str()).is_some_and(|it| it.is_open()));
        self.hosts.retain(|name, view| {
            now.since(view.not_before) < UNREGISTERED || ledger.host_named(name.as_str()).is_some()
        });
    }

    /// Takes `host` to be idle and in time under `version`. Of what was measured on a host `like` it, only
    /// the link, the size of replies and the router's CPU are kept.
    pub(crate) fn suppose_calm(
        &mut self,
        host: &Host,
        version: Version,
        like: Option<&HostView>,
        now: Mono,
    ) {
        let (mut digest, mut usage) =
            (Digest::idle(host.name().clone(), host.hello.incarnation, version), Vec::new());
        if let Some(like) = like {
            (digest.link_rate, digest.router_cpu) = (like.digest.link_rate, like.digest.router_cpu);
            for (resident, mut used) in
                like.residents().filter(|_| like.digest.link_rate.is_some()).map(|it| (it.0, *it.1))
            {
                digest.residents.push(Resident {
                    tail: Tail::Idle,
                    waits_for_disk: false,
                    ..resident.clone()
                });
                used.recent.cores = 0.0;
                usage.push(used);
            }
        }
        let view = HostView {
            outages: crate::health::Outages::after(None, &digest, now, now),
            digest: digest.into(),
            not_before: now,
            usage,
            past_spikes: Vec::new(),
            loads: Vec::new(),
            foreign_cores: 0.0,
            batch_cap: None,
        };
        self.hosts.insert(host.name().clone(), view.into());
    }

    pub(crate) fn view(&self, host: &HostName) -> Option<&HostView> {
        self.hosts.get(host).map(|view| &**view)
    }
}

impl HostView {
    /// The cores that a committed task has lately used.
    pub(crate) fn load(&self, task: TaskId) -> f32 {
        self.load_of(task).map_or(0.0, |load| load.lasting)
    }

    /// What this server saw of the spikes of the job's ended tasks.
    pub(crate) fn past_spikes(&self, job: JobId) -> Spikes {
        self.past_spikes.iter().find(|it| it.0 == job).map(|it| it.1).unwrap_or_default()
    }

    fn load_of(&self, task: TaskId) -> Option<Load> {
        self.loads.iter().rfind(|it| it.0 == task).map(|it| it.1)
    }

    pub(crate) fn residents(&self) -> impl Iterator<Item = (&Resident, &Usage)> {
        self.digest.residents.iter().zip(&self.usage)
    }

    pub(crate) fn resident(&self, task: TaskId) -> Option<(&Resident, &Usage)> {
        self.residents().find(|(resident, _)| resident.task == task)
    }
}

//! Works out which jobs are behind the addresses and names that tasks call.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use tailbound_ledger::{Host, Ledger};
use tailbound_model::{HostName, JobId, JobName, Mono};
use tailbound_wire::{Digest, Phase};

/// A call that was seen longer ago than this has been logged by now, if it ever will be.
const MEMORY: Duration = Duration::from_secs(60);

/// Which job was lately seen to call which. Cloning it is O(1).
#[derive(Clone, Debug, Default)]
pub(crate) struct CallMap {
    /// Each host's latest digest with calls that are still to be looked up.
    unread: imbl::OrdMap<HostName, Arc<Digest>>,
    seen: imbl::OrdMap<(JobId, JobId), Mono>,
}

/// A port of a committed task.
struct Listener<'a> {
    job: JobId,
    name: &'a JobName,
    host: &'a Host,
    /// The host's address, unless that is a name.
    ip: Option<IpAddr>,
}

impl CallMap {
    pub(super) fn observe(&mut self, digest: &Arc<Digest>) {
        if !digest.calls.is_empty() {
            self.unread.insert(digest.host.clone(), digest.clone());
        }
    }

    pub(super) fn resolve(&mut self, ledger: &Ledger, now: Mono) {
        let stale = self.seen.iter().filter(|(_, at)| now.since(**at) > MEMORY);
        let stale: Vec<_> = stale.map(|(pair, _)| *pair).collect();
        stale.iter().for_each(|pair| _ = self.seen.remove(pair));
        let digests = std::mem::take(&mut self.unread);
        let all = || digests.values().flat_map(|it| &it.calls);
        let ports = all().flat_map(|calls| &calls.to).map(SocketAddr::port);
        let listeners =
            listeners(ledger, ports.chain(all().flat_map(|it| &it.named).map(|(_, port)| *port)));
        for (host, digest) in &digests {
            for calls in &digest.calls {
                let callees =
                    calls.to.iter().filter_map(|to| callee(&listeners[&to.port()], host, to));
                let named = calls.named.iter();
                let callees =
                    callees.chain(named.filter_map(|(name, port)| by_name(&listeners[port], name)));
                self.seen
                    .extend(callees.filter(|to| *to != calls.job).map(|to| ((calls.job, to), now)));
            }
        }
    }

    pub(crate) fn callees(&self, job: JobId) -> impl Iterator<Item = JobId> {
        self.seen.range((job, JobId(0))..=(job, JobId(u64::MAX))).map(|((_, to), _)| *to)
    }
}

fn listeners(
    ledger: &Ledger,
    ports: impl Iterator<Item = u16>,
) -> BTreeMap<u16, Vec<Listener<'_>>> {
    let mut listeners: BTreeMap<_, _> = ports.map(|port| (port, Vec::new())).collect();
    if listeners.is_empty() {
        return listeners;
    }
    let services = ledger.tended_from(JobId(0)).filter(|job| job.class().is_committed());
    let tasks = services.flat_map(|job| ledger.tasks_of(job).map(|task| (job.name(), task)));
    for (name, (task, host)) in tasks {
        let Some(Phase::Running { port, ports, .. }) = &task.phase else { continue };
        for port in ports.values().chain([port]) {
            if let Some(found) = listeners.get_mut(port) {
                found.push(Listener {
                    job: task.job,
                    name,
                    host,
                    ip: host.hello.address.parse().ok(),
                });
            }
        }
    }
    listeners
}

/// No name is resolved here, so a host that goes by one is matched if only one job has the port.
fn callee(listeners: &[Listener], from: &HostName, to: &SocketAddr) -> Option<JobId> {
    let ip = to.ip().to_canonical();
    let local = listeners.iter().find(|it| ip.is_loopback() && it.host.name() == from);
    let exact = local.or_else(|| listeners.iter().find(|it| it.ip == Some(ip)));
    let named = || {
        let mut jobs = listeners.iter().filter(|it| it.ip.is_none()).map(|it| it.job);
        jobs.next().filter(|first| !ip.is_loopback() && jobs.all(|job| job == *first))
    };
    exact.map(|it| it.job).or_else(named)
}

/// A name stands for the host that advertises it, or for the job or host that its first label names.
fn by_name(listeners: &[Listener], name: &str) -> Option<JobId> {
    let label = name.split('.').next()?;
    let is_meant = |it: &&Listener| {
        it.host.hello.address.eq_ignore_ascii_case(name)
            || [it.name.as_str(), it.host.name().as_str()].contains(&label)
    };
    listeners.iter().find(is_meant).map(|it| it.job)
}

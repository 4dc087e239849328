//! Works out which jobs are behind the addresses and names that tasks call.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use tailbound_ledger::{Host, Ledger, Task};
use tailbound_model::{HostName, JobId, Mono};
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
        if self.unread.is_empty() {
            return;
        }
        let (addresses, mut pairs) = (Addresses::of(ledger), BTreeSet::new());
        let (digests, mut names) = (std::mem::take(&mut self.unread), BTreeMap::new());
        for (host, digest) in &digests {
            for calls in &digest.calls {
                let by_address = calls.to.iter().filter_map(|to| addresses.callee(host, to));
                let by_name = calls.named.iter().filter_map(|called @ (name, port)| {
                    *names.entry(called).or_insert_with(|| addresses.named(name, *port))
                });
                pairs.extend(
                    by_address
                        .chain(by_name)
                        .filter(|to| *to != calls.job)
                        .map(|to| (calls.job, to)),
                );
            }
        }
        self.seen.extend(pairs.into_iter().map(|pair| (pair, now)));
    }

    pub(crate) fn callees(&self, job: JobId) -> impl Iterator<Item = JobId> {
        self.seen.range((job, JobId(0))..=(job, JobId(u64::MAX))).map(|((_, to), _)| *to)
    }
}

/// The ports of a committed task that runs.
fn ports_of(task: &Task) -> impl Iterator<Item = u16> {
    let ports = match &task.phase {
        Some(Phase::Running { port, ports, .. }) if task.class.is_committed() => {
            Some(ports.values().chain([port]))
        }
        _ => None,
    };
    ports.into_iter().flatten().copied()
}

fn listener_on(host: &Host, port: u16) -> Option<JobId> {
    host.tasks
        .values()
        .filter(|task| ports_of(task).any(|it| it == port))
        .map(|task| task.job)
        .min()
}

/// Some hosts. Their tasks are looked at only once something is known to call them.
#[derive(Default)]
struct Hosts<'a> {
    hosts: Vec<&'a Host>,
    /// Sorted, and each pair once.
    listeners: OnceCell<Vec<(u16, JobId)>>,
}

impl Hosts<'_> {
    fn jobs_at(&self, port: u16) -> impl Iterator<Item = JobId> {
        let listeners = self.listeners.get_or_init(|| {
            let tasks = self.hosts.iter().flat_map(|host| host.tasks.values());
            let mut all =
                Vec::from_iter(tasks.flat_map(|task| ports_of(task).map(|port| (port, task.job))));
            all.sort_unstable();
            all.dedup();
            all
        });
        let from = &listeners[listeners.partition_point(|it| it.0 < port)..];
        from.iter().take_while(move |it| it.0 == port).map(|it| it.1)
    }
}

/// The hosts by what they advertise.
struct Addresses<'a> {
    ledger: &'a Ledger,
    by_ip: BTreeMap<IpAddr, Hosts<'a>>,
    by_name: BTreeMap<String, Hosts<'a>>,
    /// All that advertise a name.
    without_ip: Hosts<'a>,
}

impl<'a> Addresses<'a> {
    fn of(ledger: &'a Ledger) -> Self {
        let (by_ip, by_name, without_ip) = Default::default();
        let mut all = Self { ledger, by_ip, by_name, without_ip };
        for host in ledger.hosts_after("") {
            let address = &host.hello.address;
            if let Ok(ip) = address.parse() {
                all.by_ip.entry(ip).or_default().hosts.push(host);
            } else {
                all.by_name.entry(address.to_ascii_lowercase()).or_default().hosts.push(host);
                all.without_ip.hosts.push(host);
            }
        }
        all
    }

    fn on_host(&self, name: &str, port: u16) -> Option<JobId> {
        listener_on(self.ledger.host_named(name)?, port)
    }

    /// No name is resolved here, so a host that goes by one is matched if only one job has the port.
    fn callee(&self, from: &HostName, to: &SocketAddr) -> Option<JobId> {
        let (ip, port) = (to.ip().to_canonical(), to.port());
        let exact = || self.by_ip.get(&ip)?.jobs_at(port).next();
        if ip.is_loopback() {
            return self.on_host(from.as_str(), port).or_else(exact);
        }
        exact().or_else(|| {
            let mut jobs = self.without_ip.jobs_at(port);
            jobs.next().filter(|_| jobs.next().is_none())
        })
    }

    /// A name stands for the host that advertises it, or for the job or host that its first label names.
    fn named(&self, name: &str, port: u16) -> Option<JobId> {
        let label = name.split('.').next()?;
        let advertisers = match name.parse() {
            Ok(ip) => self.by_ip.get(&ip),
            Err(_) => self.by_name.get(&name.to_ascii_lowercase()),
        };
        let advertised = advertisers.and_then(|hosts| hosts.jobs_at(port).next());
        let job = self.ledger.job_named(label).filter(|job| {
            self.ledger.tasks_of(job).any(|(task, _)| ports_of(task).any(|it| it == port))
        });
        [advertised, job.map(|job| job.id), self.on_host(label, port)].into_iter().flatten().min()
    }
}

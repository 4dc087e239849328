//! The latest digest of every host, with running means.

use std::sync::Arc;

use tailbound_model::{HostName, JobId, Millicores, Mono, Resource, TaskId};
use tailbound_wire::{BatchUse, Digest, Resident};

use super::usage::Usage;

/// The weight of the newest window in a host's running means.
const SMOOTHING: f32 = 0.3;
/// A best-effort job that is allowed less than this share counts as held back.
const HELD_BELOW: f32 = 0.8;
/// A job that moves this much in a window is taken to be limited by the disk or the link.
const BUSY_DEVICE_BYTES: u64 = 40 << 20;
/// A best-effort job that waits for this much CPU is starved.
const STARVED: Millicores = Millicores(250);

/// Every replica keeps one, so that a new leader starts warm. Cloning it is O(1).
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    /// Only ever looked up, so its order cannot reach a decision.
    hosts: imbl::HashMap<HostName, Arc<HostView>>,
}

#[derive(Debug)]
pub(crate) struct HostView {
    pub(crate) digest: Arc<Digest>,
    /// The digest's oldest ingredient was measured no earlier than this.
    pub(crate) not_before: Mono,
    /// One for each of the digest's residents.
    usage: Vec<Usage>,
    /// Cores used by reserved tasks, which the digest does not list.
    pub(crate) reserved_cores: f32,
    /// Cores used by anything but tasks. It rises slowly, since a burst says little of the future.
    pub(crate) foreign_cores: f32,
    pub(crate) allowances: Vec<Allowance>,
}

/// How much of its use a best-effort job has been allowed lately.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    pub(crate) job: JobId,
    pub(crate) share: f32,
    pub(crate) held_since: Option<Mono>,
    /// The device that it keeps busy, and since when.
    pub(crate) device: Option<(Resource, Mono)>,
    /// The cores that it uses or waits for.
    pub(crate) wanted_cores: f32,
    /// Since when it has waited for a large part of those.
    pub(crate) starved_since: Option<Mono>,
}

fn smooth(before: Option<f32>, latest: f32) -> f32 {
    before.map_or(latest, |mean| mean + SMOOTHING * (latest - mean))
}

fn busy_device(batch: &BatchUse) -> Option<Resource> {
    let uses = [(batch.disk_bytes, Resource::Disk), (batch.network_bytes, Resource::Network)];
    uses.into_iter()
        .max()
        .filter(|(bytes, _)| *bytes >= BUSY_DEVICE_BYTES)
        .map(|(_, device)| device)
}

impl Fleet {
    /// Takes in a digest that cannot have been measured before `not_before`. One that this server
    /// cannot date at all, shown by `Mono(0)`, is as good as none.
    pub fn observe(&mut self, digest: Arc<Digest>, not_before: Mono) {
        let before = self.view(&digest.host);
        if not_before == Mono(0) || before.is_some_and(|view| view.not_before > not_before) {
            return;
        }
        let usage = digest.residents.iter().map(|resident| {
            let known = before.and_then(|view| view.resident(resident.task));
            known.map_or_else(Usage::default, |(_, usage)| *usage).after(resident)
        });
        let allowances = digest.batch.iter().map(|batch| {
            let known = before.and_then(|view| view.allowance(batch.job));
            let share = smooth(known.map(|known| known.share), batch.allowed);
            let since = known.and_then(|known| known.held_since).unwrap_or(not_before);
            let held_since = (share < HELD_BELOW).then_some(since);
            let before = known.and_then(|known| known.device);
            let device = match busy_device(batch) {
                // A throttled job shows too little to tell by.
                None => before.filter(|_| batch.allowed < HELD_BELOW),
                Some(now) => before.filter(|(was, _)| *was == now).or(Some((now, not_before))),
            };
            let wanted = (batch.cpu + batch.waiting_cpu).cores() as f32;
            let wanted_cores = smooth(known.map(|known| known.wanted_cores), wanted);
            let starved = held_since.is_none() && batch.waiting_cpu >= STARVED;
            let starved_since =
                starved.then(|| known.and_then(|known| known.starved_since).unwrap_or(not_before));
            Allowance { job: batch.job, share, held_since, device, wanted_cores, starved_since }
        });
        let reserved = digest.committed_cpu - digest.residents.iter().map(|task| task.cpu).sum();
        let foreign = digest.other_cpu.cores() as f32;
        let view = HostView {
            foreign_cores: foreign.min(smooth(before.map(|view| view.foreign_cores), foreign)),
            not_before,
            usage: usage.collect(),
            reserved_cores: smooth(before.map(|view| view.reserved_cores), reserved.cores() as f32),
            allowances: allowances.collect(),
            digest,
        };
        self.hosts.insert(view.digest.host.clone(), Arc::new(view));
    }

    pub(crate) fn view(&self, host: &HostName) -> Option<&HostView> {
        self.hosts.get(host).map(|view| &**view)
    }
}

impl HostView {
    pub(crate) fn residents(&self) -> impl Iterator<Item = (&Resident, &Usage)> {
        self.digest.residents.iter().zip(&self.usage)
    }

    pub(crate) fn resident(&self, task: TaskId) -> Option<(&Resident, &Usage)> {
        self.residents().find(|(resident, _)| resident.task == task)
    }

    pub(crate) fn allowance(&self, job: JobId) -> Option<&Allowance> {
        self.allowances.iter().find(|allowance| allowance.job == job)
    }
}

//! How exposed a host's services are, and the chance that a job hurts one of them.

use std::{collections::BTreeSet, time::Duration};

use tailbound_ledger::{Forecast, Host, Job, PerResource, RESOURCES, Tally};
use tailbound_model::Resource;
use tailbound_wire::{BatchUse, Ground, Resident, Restraint, Tail};

use crate::Survey;

/// What is assumed without evidence weighs as much as this many seconds of it.
const ASSUMED_SECONDS: f32 = 4.0;
/// The chance that a service is hurt through a resource that it shows no sign of needing.
const NO_SIGN: f32 = 0.05;
/// The same for the disk, if most of its requests wait for it.
const SYNCS: f32 = 0.95;
/// Reserved tasks that move this many bytes a second are taken to be a database: a page ten times a second.
const STEADY_DISK: u64 = 50_000;
/// A job that streams through memory about doubles a handler's time. So the cache starts to matter
/// with the tail at the first share of its target, and matters as often as not at the second.
pub(super) const TAIL_SHARES: (f32, f32) = (0.25, 0.75);
/// A target of this many seconds or less leaves as little to spare.
const TIGHT_TARGET: f32 = 0.005;

/// A replica may take this long to show that it waits for the disk. Until then it is like its job's oldest.
const UNTOLD: Duration = Duration::from_secs(30);

/// A host's blame counts from this confidence.
pub(super) const LIKELY: f32 = 0.5;

/// The chance of harm, going by `tally`, and by `assumed` while that is short.
pub(super) fn chance(tally: Tally, assumed: f32) -> f32 {
    (tally.harmed + ASSUMED_SECONDS * assumed) / (tally.met + ASSUMED_SECONDS)
}

/// How far a chance is beyond doubt: nothing up to an even one.
pub(super) fn proof(chance: f32) -> f32 {
    (2.0 * chance - 1.0).max(0.0)
}

/// The chance that `service` is hurt by a job that presses on each resource. `resident` is one of
/// its replicas, if any is measured.
pub(super) fn exposure(service: &Job, resident: Option<&Resident>) -> PerResource<f32> {
    let keeps_data = !service.spec().template.volumes.is_empty();
    let harm = |resource| service.exposure.as_ref().map(|it| it[resource].harm).unwrap_or_default();
    // Promises may wait for the writes of a task that has none. Hosts show harm only if one is known to.
    let Some(promise) = &service.spec().template.promise else {
        return PerResource::new(|resource| match resource {
            Resource::Disk if keeps_data => SYNCS,
            Resource::Cpu => 0.0,
            _ if service.reliance().is_some() => chance(harm(resource), NO_SIGN),
            _ => 0.0,
        });
    };
    let tail = match resident.map(|resident| resident.tail) {
        Some(Tail::Measured { recent, .. }) => recent,
        _ if promise.targets.iter().any(|it| it.latency.as_secs_f32() <= TIGHT_TARGET) => 1.0,
        _ => 0.0,
    };
    let (roomy, tight) = TAIL_SHARES;
    PerResource::new(|resource| {
        let assumed = match resource {
            Resource::Disk if resident.is_some_and(|it| it.waits_for_disk) => SYNCS,
            Resource::Disk if resident.is_none() && keeps_data => 0.5,
            Resource::Cache => (0.5 * (tail - roomy) / (tight - roomy)).clamp(NO_SIGN, 0.5),
            Resource::Disk | Resource::Network => NO_SIGN,
            // Every job presses on it, and idle priority answers that.
            Resource::Cpu => 0.0,
        };
        chance(harm(resource), assumed)
    })
}

/// What the host holds against the job, if it is more likely true than not. A cap on all batch work
/// together blames a job only for a device, which few of them use.
pub(super) fn restraint(used: &BatchUse) -> Option<Restraint> {
    let blames = |it: &Restraint| match it.ground {
        Ground::OwnUse | Ground::SharedLock => true,
        Ground::TotalUse => !caps_all_cpu(it),
        Ground::Experiment | Ground::Budget => false,
    };
    used.restraint.filter(|it| blames(it) && it.confidence >= LIKELY)
}

/// Whether it is a job's part of a cap on the CPU of all batch work together.
pub(crate) fn caps_all_cpu(restraint: &Restraint) -> bool {
    restraint.ground == Ground::TotalUse
        && matches!(restraint.resource, Resource::Cpu | Resource::Cache)
}

/// The chance that a task hurts one of the services that have this `exposure`.
pub(super) fn risk(forecast: &Forecast, exposure: &PerResource<f32>) -> f32 {
    RESOURCES.into_iter().map(|it| forecast.presses[it] * exposure[it]).fold(0.0, f32::max)
}

impl Survey<'_> {
    /// For each resource, the chance that a job which presses on it hurts a service of this host.
    pub(crate) fn exposure_of(&self, host: &Host) -> PerResource<f32> {
        let residents = self.digest(host).map_or(&[][..], |digest| &digest.residents);
        let mut most = PerResource::<f32>::default();
        if self.digest(host).is_some_and(|digest| digest.reserved_disk >= STEADY_DISK) {
            most[Resource::Disk] = SYNCS;
        }
        for task in host.tasks.values().filter(|task| task.class.is_committed()) {
            let Some(service) = self.ledger.job(task.job) else { continue };
            let mut own = exposure(service, residents.iter().find(|it| it.task == task.id));
            if !task.was_ready() || self.since(task.since) < UNTOLD {
                let eldest = self.exposure_of_service(service)[Resource::Disk];
                own[Resource::Disk] = own[Resource::Disk].max(eldest);
            }
            RESOURCES.into_iter().for_each(|it| most[it] = most[it].max(own[it]));
        }
        most
    }

    /// Whether a job that presses on the disk is likely to hurt no service of this host.
    pub(crate) fn bears_writers(&self, host: &Host) -> bool {
        self.exposure_of(host)[Resource::Disk] < LIKELY
    }

    /// Whether more replicas of the service should share hosts, rather than take those that bear writers.
    /// That is only for replicas that the scheduler has added, once the others are on enough hosts to lose one.
    pub(crate) fn should_gather(&self, service: &Job) -> bool {
        let declared = service.spec().shape.count();
        let hosts = || {
            let tasks = self.ledger.tasks_of(service).filter(|(task, _)| service.is_current(task));
            BTreeSet::from_iter(tasks.filter(|it| it.1.is_open()).map(|it| it.1.id)).len()
        };
        service.current.replicas > declared
            && !service.has_volumes()
            && self.exposure_of_service(service)[Resource::Disk] >= LIKELY
            && hosts() >= declared.max(2) as usize
    }

    /// The same as [`Self::exposure_of`] for one service, going by one of its replicas if it has any.
    pub(crate) fn exposure_of_service(&self, service: &Job) -> PerResource<f32> {
        let replica = self.ledger.tasks_of(service).next();
        let measured = replica.and_then(|(task, host)| self.view(host)?.resident(task.id));
        exposure(service, measured.map(|(resident, _)| resident))
    }
}

//! The replicas and the CPU that each service would need, by the model that sizes it today.

use std::{collections::BTreeMap, sync::Arc};

use tailbound_ledger::{Host, HostId, Job};
use tailbound_model::{JobId, JobSpec, Millicores, Resources, TaskId, counted, grouped};

use super::{
    Basis, Bottleneck, ServiceOutlook, Shortage, Traffic, WhatIf,
    stock::{Stock, services},
};
use crate::{
    Survey,
    capacity::{FULLNESS, Losses, reservation},
    placement::USE_TOLERANCE,
};

/// A host's loss may take one replica in this many more than a service was sized for. Its reservations have that slack.
const SLACK_DIVISOR: u32 = 20;

/// What is asked of one service.
pub(super) struct Demand<'a> {
    pub(super) job: &'a Job,
    /// With the rate that is supposed.
    pub(super) spec: Arc<JobSpec>,
    /// The position of its hosts in the stock.
    pub(super) pool: usize,
    /// The host that it is sized for, unless none could take it.
    pub(super) model: Option<&'a Host>,
    /// Where its replicas are.
    pub(super) present: Vec<Present>,
    /// How many times its promised rate it gets, or without a promise, its present traffic.
    pub(super) times: f32,
    follows: Option<JobId>,
    /// The most that a replica can reserve on `model`.
    room: Millicores,
    /// The cores that its busiest replica uses, if it has no promise.
    load: f32,
    /// The replicas that it would have beside the batch work that there is.
    widened: u32,
    /// Today's replicas that are left with a host lost.
    survivors: u32,
    /// What the promises of its callers ask of each of those.
    callers_duty: f32,
}

pub(super) struct Present {
    pub(super) task: Option<TaskId>,
    pub(super) host: HostId,
    pub(super) cpu: Millicores,
    /// Whether its volumes are there.
    pub(super) is_bound: bool,
}

pub(super) struct Size {
    pub(super) replicas: u32,
    /// For a new replica.
    pub(super) cpu: Millicores,
    /// What the present ones need, if they keep their sizes unless those are too small.
    kept_above: Option<Millicores>,
    /// The most replicas on one host that it is sized to lose.
    pub(super) on_one_host: u32,
    survivors: u32,
}

impl Size {
    /// For a replica that has `held` today.
    pub(super) fn cpu_for(&self, held: Millicores) -> Millicores {
        let is_enough = |need: Millicores| need.0 as f32 <= held.0 as f32 * USE_TOLERANCE;
        if self.kept_above.is_some_and(is_enough) { held } else { self.cpu }
    }
}

/// How many times its promised rate a service gets today, or is asked for by its callers' promises. At least 1.
fn beyond_its_promise<'a>(survey: &Survey<'a>, job: &'a Job) -> f32 {
    let Some(promise) = &job.spec().template.promise else { return 1.0 };
    let replicas = survey.replicas(job);
    let traffic: f32 = replicas.iter().filter_map(|it| Some(it.measured?.1.recent.rate)).sum();
    let traffic = Some(traffic).filter(|it| *it > USE_TOLERANCE * promise.rate as f32);
    let rates = traffic.into_iter().chain(survey.callers_rate(job));
    rates.map(|it| it / promise.rate as f32).fold(1.0, f32::max)
}

impl<'a> Demand<'a> {
    /// A service that was not named grows as much as the caller that grows most, which errs high.
    /// One with `every_host` grows with the hosts instead.
    pub(super) fn of_all(
        survey: &Survey<'a>,
        what_if: &WhatIf,
        stock: &mut Stock<'a>,
    ) -> Vec<Self> {
        let asked = services(survey.ledger).map(|job| {
            let today = beyond_its_promise(survey, job);
            let promised = job.spec().template.promise.as_ref().map_or(1, |it| it.rate) as f32;
            let growth = match what_if.named.get(&job.id) {
                Some(Traffic::Times(times)) => *times,
                Some(Traffic::Rate(rate)) => *rate as f32 / promised / today,
                None => what_if.others.get(&job.id).copied().unwrap_or(1.0),
            };
            (job, today, growth)
        });
        let asked = Vec::from_iter(asked);
        let mut callers = BTreeMap::<JobId, (f32, JobId)>::new();
        for (caller, _, growth) in &asked {
            for called in survey.ledger.dependencies(caller) {
                let most = callers.entry(called.id).or_insert((*growth, caller.id));
                *most = if *growth > most.0 { (*growth, caller.id) } else { *most };
            }
        }
        let is_resident = |job: &&Job| job.spec().template.every_host;
        let residents = Vec::from_iter(services(survey.ledger).filter(is_resident));
        let demands = asked.into_iter().map(|(job, today, growth)| {
            let is_named = what_if.named.contains_key(&job.id);
            if is_resident(&job) {
                return Self::new(survey, job, if is_named { growth } else { 1.0 }, &[], stock);
            }
            let caller = callers.get(&job.id).filter(|_| !is_named);
            let caller = caller.filter(|(theirs, _)| *theirs > growth);
            let (growth, follows) = (caller.map_or(growth, |it| it.0), caller.map(|it| it.1));
            Self { follows, ..Self::new(survey, job, today * growth, &residents, stock) }
        });
        demands.collect()
    }

    /// The `residents` have a replica on each host that suits them.
    fn new(
        survey: &Survey<'a>,
        job: &'a Job,
        times: f32,
        residents: &[&Job],
        stock: &mut Stock<'a>,
    ) -> Self {
        let (ledger, mut spec) = (survey.ledger, job.current.spec.clone());
        if times != 1.0
            && let Some(promise) =
                &mut Arc::make_mut(&mut Arc::make_mut(&mut spec).template).promise
        {
            promise.rate = (promise.rate as f64 * f64::from(times)).round().max(1.0) as u64;
        }
        let (pool, replicas) = (stock.pool_for(job.spec()), survey.replicas(job));
        let least = Resources { cpu: reservation(job.spec(), 0.0), ..job.size() };
        let model = [job.size(), least].into_iter().find_map(|it| stock.pools[pool].model(it));
        let routing = model.and_then(|it| survey.digest(it)).map(|it| it.router_cpu);
        let capacity = model.map_or(Millicores(u32::MAX), |it| it.hello.capacity.cpu);
        let is_there =
            |job: &&&Job| model.is_some_and(|it| ledger.missing_label(it, job.spec()).is_none());
        let taken: Resources = residents.iter().filter(is_there).map(|it| it.size()).sum();
        let survivors = Losses::survivors_for_a_deploy(ledger, job);

        let current = replicas.iter().filter(|it| job.is_current(it.task));
        let mut places = BTreeMap::from_iter(current.map(|it| {
            let (host, cpu) = (it.host.id, it.task.size.cpu);
            (it.task.index, Present { task: Some(it.task.id), host, cpu, is_bound: false })
        }));
        for index in (0..job.current.replicas).filter(|_| job.has_volumes()) {
            let Some(home) = ledger.home_of(job, index) else { continue };
            let (task, cpu) =
                places.get(&index).map_or((None, job.current.cpu), |it| (it.task, it.cpu));
            places.insert(index, Present { task, host: home.id, cpu, is_bound: true });
        }
        let loads = replicas.iter().filter_map(|it| Some(survey.view(it.host)?.load(it.task.id)));
        let serving = Vec::from_iter(replicas.iter().filter(|it| it.is_ready()));
        let may_widen = times != 1.0 && !job.has_volumes() && survey.meets_batch_work(&serving);
        let full = may_widen.then(|| survey.on_full_hosts(job, &serving)).flatten();
        let widened = full.map_or(0, |it| it.times(times).replicas(job.current.replicas));
        Self {
            job,
            spec,
            pool,
            model,
            present: places.into_values().collect(),
            times,
            follows: None,
            room: capacity - routing.unwrap_or_default() - taken.cpu,
            load: loads.fold(0.0, f32::max),
            widened: widened.min(job.spec().shape.most()),
            survivors,
            callers_duty: survey.callers_duty(job)(survivors),
        }
    }

    /// Whether it has a replica on each host. It is then part of a host's cost, and no reason to keep one.
    pub(super) fn is_resident(&self) -> bool {
        self.spec.template.every_host
    }

    fn rate(&self) -> Option<f32> {
        self.spec.template.promise.as_ref().map(|it| it.rate as f32)
    }

    fn worth(&self) -> f32 {
        self.model.map_or(1.0, Survey::worth)
    }

    /// The work that a replica could do with a host to itself, in cores.
    fn cores(&self) -> f32 {
        self.room.cores() as f32 * self.worth()
    }

    /// What a replica is promised to serve today, with a host lost.
    fn duty_today(&self) -> f32 {
        let promise = self.job.spec().template.promise.as_ref();
        (promise.map_or(1, |it| it.rate) as f32 / self.survivors as f32).max(self.callers_duty)
    }

    /// Its size in a cell where this many `hosts` suit it.
    pub(super) fn size(&self, survey: &Survey<'a>, hosts: u32) -> Size {
        let (job, hosts, model) = (self.job, hosts.max(1), survey.model(self.job));
        let now = job.current.replicas;
        let replicas = self.rate().map_or(now, |rate| {
            let duty = self.duty_today();
            let each = model.map_or(duty, |it| it.most_to_give(duty, self.cores()));
            // The margin is for rounding.
            let needed = (rate / each - 1e-3).ceil().clamp(1.0, 1e7) as u32;
            let least = if self.times < 1.0 && !job.has_volumes() { 0 } else { now };
            let least = least.max(job.spec().shape.count()).max(self.widened);
            // Replicas that its file does not allow are not added for the loss of a host alone.
            let most = job.spec().shape.most().max(now);
            let enough = Losses::fewest(needed, least, hosts);
            if self.times <= 1.0 && each >= duty { enough.min(most) } else { enough }
        });
        let is_as_today = self.times == 1.0 && replicas == now;
        let mut size = Size {
            replicas,
            cpu: job.current.cpu,
            kept_above: None,
            on_one_host: replicas.div_ceil(hosts) + replicas / SLACK_DIVISOR,
            survivors: Losses::spread(replicas, hosts).survivors(replicas),
        };
        if is_as_today && size.survivors >= self.survivors {
            let mut counts = BTreeMap::<HostId, u32>::new();
            self.present.iter().for_each(|it| *counts.entry(it.host).or_default() += 1);
            size.on_one_host = counts.into_values().fold(size.on_one_host, u32::max);
            size.survivors = self.survivors;
        }
        // How many times today's work each replica has.
        let (stretch, need) = match self.rate() {
            Some(rate) => {
                let duty = rate / size.survivors as f32;
                let stretch = duty / self.duty_today();
                // A cold start does not set its size.
                let is_warm = |it: &crate::capacity::Model| {
                    stretch != 1.0 || it.basis(duty).is_some_and(|point| point.cold <= 1.0)
                };
                let measured = model.filter(is_warm).and_then(|it| it.cores(duty));
                let declared = Millicores::from_cores(job.current.cpu.cores() * f64::from(stretch));
                let measured = measured.map(|it| reservation(job.spec(), it.high / self.worth()));
                (stretch, measured.unwrap_or(declared.max(reservation(job.spec(), 0.0))))
            }
            None if self.times > 1.0 => {
                (self.times, reservation(job.spec(), self.load * self.times))
            }
            None => (1.0, job.current.cpu),
        };
        let need = need.min(self.room.max(job.current.cpu));
        size.cpu = need;
        if stretch >= 1.0 {
            (size.cpu, size.kept_above) = (need.max(job.current.cpu), Some(need));
        }
        size
    }

    /// What all its replicas reserve at `size`.
    pub(super) fn reserved(&self, size: &Size) -> Resources {
        let present = self.present.iter().take(size.replicas as usize);
        let added = size.replicas - present.len() as u32;
        let each = |cpu| Resources { cpu, ..self.job.size() };
        present.map(|it| each(size.cpu_for(it.cpu))).sum::<Resources>() + each(size.cpu) * added
    }

    fn basis(&self, survey: &Survey<'a>, size: &Size) -> Basis {
        let Some((model, rate)) = survey.model(self.job).zip(self.rate()) else {
            return if self.times > 1.0 && self.load > 0.0 && self.rate().is_none() {
                Basis::Estimated
            } else {
                Basis::Declared
            };
        };
        let (cores, duty) = (self.cores(), rate / size.survivors as f32);
        let proof = model.proof(cores).filter(|_| !survey.may_fail_unseen(self.job));
        let each = proof.map_or(0.0, |it| it.rate.max(model.nearly_seen(cores)));
        let whole = proof.zip(model.served(cores, size.survivors));
        if whole.is_some_and(|(proof, served)| served * each / proof.rate >= rate) {
            Basis::Proven
        } else if each * survey.together(self.job, model, size.survivors, cores) >= rate {
            Basis::PerReplica
        } else if model.cores(duty).is_some() {
            Basis::Estimated
        } else {
            Basis::Declared
        }
    }

    pub(super) fn outlook(&self, survey: &Survey<'a>, size: &Size) -> ServiceOutlook {
        ServiceOutlook {
            job: self.job.id,
            times: self.times,
            rate: self.spec.template.promise.as_ref().map(|it| it.rate),
            follows: self.follows,
            replicas: size.replicas,
            reserved: self.reserved(size),
            basis: self.basis(survey, size),
        }
    }

    /// What stands in its way that more hosts do not mend.
    pub(super) fn bottlenecks(
        &self,
        survey: &Survey,
        size: &Size,
        stock: &Stock,
    ) -> Vec<Bottleneck> {
        let (key, most) = (self.job.name(), self.job.spec().shape.most());
        let (name, mut found) = (survey.job_name(self.job.id), Vec::new());
        if let Some(rate) =
            self.rate().filter(|_| size.replicas > most.max(self.job.current.replicas))
        {
            let reason = format!(
                "{name} would need {} for {} requests a second, and may have {most}; raise its `max_replicas`",
                counted(size.replicas, "replica"),
                grouped(rate as u64),
            );
            let covers = most as f32 / size.replicas as f32;
            found.push(Bottleneck { shortage: Shortage::MaxReplicas(key.clone()), covers, reason });
        }
        let (used, room) = (self.load * self.times, FULLNESS * self.room.cores() as f32);
        if self.rate().is_none() && self.times > 1.0 && used > room {
            let reason = format!(
                "a replica of {name} would use {used:.1} cores, and its host has {}; with no promise, it gets no more replicas",
                self.room
            );
            found.push(Bottleneck {
                shortage: Shortage::NoHost(key.clone()),
                covers: room / used,
                reason,
            });
        }
        let homes = self.present.iter().filter(|it| it.is_bound).map(|it| it.host);
        let lost = Vec::from_iter(homes.filter(|it| !stock.pools[self.pool].hosts.contains(it)));
        if let Some(first) = lost.first() {
            let reason = format!(
                "{name} has the volumes of {} on hosts that would be gone, such as {}; move them first",
                counted(lost.len(), "replica"),
                survey.ledger.host(*first).name(),
            );
            found.push(Bottleneck {
                shortage: Shortage::Volumes(key.clone()),
                covers: 0.0,
                reason,
            });
        }
        found
    }
}

//! What a job asks of each replica, and what that takes of a host.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{Host, HostId, Job, Ledger, Release, Standing, Task};
use tailbound_model::{JobSpec, Millicores, Promise, Resources};

use super::{Model, Range, queue::largest};
use crate::Survey;

/// A reservation is sized to be this full at the promised rate. The rest is for the drift of its cost.
pub(crate) const FULLNESS: f32 = 0.88;
/// What the second thread of a core adds to the first.
const SIBLING_WORTH: f32 = 0.25;
/// Below this, a task's scheduling weight is too small to wake it promptly on a full host.
const SMALLEST: Millicores = Millicores(250);
/// A service of this many replicas is sized to hold with any one host lost.
const REDUNDANT: u32 = 3;

/// One replica's even part of a promised rate.
pub(crate) fn even_rate(promise: &Promise, replicas: u32) -> f32 {
    promise.rate as f32 / replicas.max(1) as f32
}

/// What a replica of `spec` reserves to use `threads` of CPU time.
pub(crate) fn reservation(spec: &JobSpec, threads: f32) -> Millicores {
    let hundredths = (threads / FULLNESS * 100.0).round() as u32;
    Millicores(hundredths.saturating_mul(10)).max(SMALLEST.min(spec.cpu))
}

/// The most replicas that the loss of one host takes from a service.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Losses {
    most: u32,
    /// The host that has that many, and the most that any other has.
    fullest: Option<(HostId, u32)>,
}

impl Losses {
    /// If `replicas` are spread evenly over `hosts`. With one host there is nothing to size for.
    pub(crate) fn spread(replicas: u32, hosts: u32) -> Self {
        let most = if replicas >= REDUNDANT && hosts > 1 { replicas.div_ceil(hosts) } else { 0 };
        Self { most, fullest: None }
    }

    /// The fewest replicas on `hosts`, and no fewer than `least`, of which a lost host leaves `needed`.
    pub(crate) fn fewest(needed: u32, least: u32, hosts: u32) -> u32 {
        let is_enough = |count: &u32| Self::spread(*count, hosts).survivors(*count) >= needed;
        (needed.max(least)..).find(is_enough).expect("half of any number is left")
    }

    /// Where the job's replicas are now. A place that has none on a present host is lost already.
    pub(crate) fn of(ledger: &Ledger, job: &Job) -> Self {
        Self::among(job, ledger.tasks_of(job).filter(|it| it.1.standing == Standing::Present))
    }

    /// The same, by the newest of `tasks` in each place.
    pub(crate) fn among<'t>(job: &Job, tasks: impl Iterator<Item = (&'t Task, &'t Host)>) -> Self {
        let replicas = job.current.replicas;
        if replicas < REDUNDANT {
            return Self::default();
        }
        let staying = tasks.filter(|(task, _)| !task.is_stopping() && task.index < replicas);
        let places = BTreeMap::from_iter(staying.map(|(task, host)| (task.index, host.id)));
        let missing = replicas - places.len() as u32;
        let mut counts = BTreeMap::<HostId, u32>::new();
        places.values().for_each(|host| *counts.entry(*host).or_default() += 1);
        if counts.len() < 2 {
            return Self { most: missing, fullest: None };
        }
        let (host, most) = counts.iter().max_by_key(|(_, count)| **count).expect("two hosts");
        let others = counts.iter().filter(|(other, _)| *other != host);
        let next = others.map(|(_, count)| *count).max().unwrap_or(0);
        Self { most: most + missing, fullest: Some((*host, next + missing)) }
    }

    /// How many replicas a new version of `job` may count on. While one of its hosts is lost, that is
    /// as many as with all of them back, or it could not be mended.
    pub(crate) fn survivors_for_a_deploy(ledger: &Ledger, job: &Job) -> u32 {
        let hosts = BTreeSet::from_iter(job.live.values().copied());
        let is_whole = hosts.iter().all(|host| ledger.host(*host).standing == Standing::Present);
        let replicas = job.current.replicas;
        let losses = if is_whole {
            Self::of(ledger, job)
        } else {
            Self::spread(replicas, hosts.len() as u32)
        };
        losses.survivors(replicas)
    }

    /// How many of `replicas` are left at the worst.
    pub(crate) fn survivors(self, replicas: u32) -> u32 {
        replicas.saturating_sub(self.most).max(1)
    }

    /// How many are left at the worst for one on `host` to share the traffic with.
    pub(crate) fn survivors_beside(self, replicas: u32, host: HostId) -> u32 {
        let own = self.fullest.filter(|(fullest, _)| *fullest == host);
        replicas.saturating_sub(own.map_or(self.most, |(_, next)| next)).max(1)
    }
}

impl<'a> Model<'a> {
    /// The model of `release`, if anything is known of it.
    pub(crate) fn of(release: &'a Release) -> Option<Self> {
        Some(Self::new(release.profile.as_ref()?, release.spec.template.promise.as_ref()?))
    }
}

impl Model<'_> {
    /// The most that a replica on `cores` can be given: what is safe, or its present `duty` unless that is ruled out.
    pub(crate) fn most_to_give(self, duty: f32, cores: f32) -> f32 {
        let Range { low, high } = self.rate(cores);
        let safe = low.max(self.nearly_seen(cores)).min(high);
        let each = if duty <= high {
            safe.max(duty)
        } else if safe > 0.0 {
            safe
        } else {
            high / 2.0
        };
        let fits = |rate| self.cores(rate).is_none_or(|it| it.high <= FULLNESS * cores);
        Some(largest(each, fits)).filter(|it| *it > 0.0).unwrap_or(duty)
    }
}

impl<'a> Survey<'a> {
    /// The model of the job's present version, if anything is known of it.
    pub(crate) fn model(&self, job: &'a Job) -> Option<Model<'a>> {
        Model::of(&job.current)
    }

    /// The work that one of the host's threads does while `busy` of them run, as a share of a core's.
    pub(crate) fn worth_at(host: &Host, busy: f32) -> f32 {
        let cores = host.hello.capacity.cpu.cores() as f32
            / host.hello.threads_per_core.unwrap_or(1.0).max(1.0);
        if busy <= cores { 1.0 } else { (cores + SIBLING_WORTH * (busy - cores)) / busy }
    }

    /// The same on a full host, which is what a reservation can count on.
    pub(crate) fn worth(host: &Host) -> f32 {
        Self::worth_at(host, host.hello.capacity.cpu.cores() as f32)
    }

    /// The CPU time that `task` takes at its even part of the promised rate, at the most.
    pub(crate) fn promised_use(&self, task: &Task) -> Option<f32> {
        let job = self.ledger.job(task.job)?;
        // An outgoing replica goes by its own version, if that is still known.
        let mut releases = std::iter::once(&job.current).chain(job.stable());
        let release = releases.find(|release| release.revision == task.revision)?;
        let promise = release.spec.template.promise.as_ref()?;
        let model = Model::new(release.profile.as_ref()?, promise);
        let cores = model.cores(even_rate(promise, release.replicas))?;
        Some(cores.high / Self::worth(self.ledger.host(task.host)))
    }

    /// How many of `replicas` a lost host leaves, if they spread as far as `spec` lets them.
    pub(crate) fn survivors(&self, spec: &JobSpec, replicas: u32) -> u32 {
        Losses::spread(replicas, self.hosts_for(spec, replicas, Host::is_open)).survivors(replicas)
    }

    /// The same, once the hosts that are lost or drained are back.
    pub(crate) fn survivors_with_all_back(&self, spec: &JobSpec, replicas: u32) -> u32 {
        let hosts = self.hosts_for(spec, replicas, |host| host.standing != Standing::Forgotten);
        Losses::spread(replicas, hosts).survivors(replicas)
    }

    /// How many of the hosts that `count` have a replica of `spec` or could take one, up to `most`.
    fn hosts_for(&self, spec: &JobSpec, most: u32, count: fn(&Host) -> bool) -> u32 {
        let id = self.ledger.job_named(spec.name.as_str()).map(|job| job.id);
        let least = Resources { cpu: reservation(spec, 0.0), memory: spec.template.memory };
        let hosts = (0..self.ledger.host_slots()).map(|id| self.ledger.host(HostId(id)));
        let hosts = hosts.filter(|host| {
            count(host)
                && self.ledger.missing_label(host, spec).is_none()
                && (least.fits(host.free()) || host.tasks.values().any(|it| Some(it.job) == id))
        });
        hosts.take(most as usize).count() as u32
    }

    /// The fewest replicas of `spec` that serve `rate` if each serves `each`, with a host lost.
    pub(crate) fn replicas_for(&self, spec: &JobSpec, rate: f32, each: f32) -> Option<u32> {
        let needed = (rate / each).ceil().max(1.0);
        let needed = (needed < 1e6).then_some(needed as u32)?;
        let hosts = self.hosts_for(spec, needed + REDUNDANT, Host::is_open);
        Some(Losses::fewest(needed, 0, hosts))
    }
}

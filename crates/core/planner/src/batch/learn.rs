//! Turns digests into lessons: what each program uses, and who hurts whom through what.
//!
//! Measurements are gathered here, and logged each time that they have grown by half. A new leader
//! loses only what had not been logged.

use std::{collections::BTreeMap, time::Duration};

use tailbound_ledger::{
    Exposure, Footprint, Host, HostId, Job, Lesson, PerResource, RESOURCES, Steady, Tally,
};
use tailbound_model::{JobId, Mono, Resource};
use tailbound_wire::{BatchUse, Digest, Tail, Throttle};

use super::{
    forecast::{expected, footprint, pressing},
    harm::{TAIL_SHARES, exposure, proof, restraint},
    room::{FREE, PerTask, SATURATED},
};
use crate::Survey;

/// A job that a shield caps is taken to get at least this share of what it wants.
const SHIELDED: f32 = 0.05;
/// The most jobs, and the most services, whose measurements wait to be logged.
const MAX_WATCHED: usize = 4096;
/// The most lessons of each kind in one patrol.
const MAX_LESSONS: usize = 64;
/// Hosts read in one patrol: in turn, and for the sake of jobs that have not been measured.
const HOSTS: usize = 256;
/// A host that names a culprit has seen about this many seconds of harm.
const NOTICE_SECONDS: f32 = 6.0;
/// Older seconds fade beyond this many, since programs and traffic change.
const MEMORY_SECONDS: f32 = 600.0;
/// Whatever has been gathered is logged after this long, which also makes room for other jobs.
const MAX_UNLOGGED: Duration = Duration::from_secs(60);

/// What has been seen of one job since its last lesson. The figures of `seen` are sums.
#[derive(Clone, Debug)]
struct Watch {
    seen: Footprint,
    since: Mono,
    /// As of the last lesson: the seconds behind it, the job's successes and its latest blame.
    known: Footprint,
    succeeded: u64,
    blamed: Steady,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Learner {
    jobs: BTreeMap<JobId, Watch>,
    services: BTreeMap<JobId, PerResource<Exposure>>,
    next_host: u32,
}

fn add(tally: &mut Tally, seconds: f32, chance: f32) {
    tally.met += seconds;
    tally.harmed += seconds * chance;
}

fn merged(old: Tally, new: Tally) -> Tally {
    let kept = (MEMORY_SECONDS / (old.met + new.met)).min(1.0);
    Tally { met: kept * (old.met + new.met), harmed: kept * (old.harmed + new.harmed) }
}

/// Whether `new` seconds add enough to `old` ones to be worth an entry in the log.
fn is_news(old: f32, new: f32) -> bool {
    new >= (old / 2.0).max(0.5)
}

fn has_news(old: &PerResource<Tally>, new: &PerResource<Tally>) -> bool {
    let mut both = RESOURCES.into_iter().map(|it| (old[it], new[it]));
    both.any(|(old, new)| is_news(old.met, new.met) || is_news(old.harmed, new.harmed))
}

impl Learner {
    /// Follows the job until it has been measured, if there is room for it.
    pub(super) fn watch(&mut self, job: &Job, now: Mono) {
        if self.jobs.len() < MAX_WATCHED {
            self.jobs.entry(job.id).or_insert_with(|| Watch {
                seen: Footprint::default(),
                since: now,
                known: Footprint::default(),
                succeeded: job.lengths.count,
                blamed: job.harms.values().map(|harm| harm.seen).max().unwrap_or_default(),
            });
        }
    }

    /// Reads some hosts' digests, each of which stands for `seconds`, and returns what is worth logging.
    pub(super) fn patrol(&mut self, survey: &Survey, seconds: f32) -> Vec<Lesson> {
        let slots = survey.ledger.host_slots();
        let in_turn = (0..slots.min(HOSTS as u32)).map(|step| (self.next_host + step) % slots);
        let unmeasured = self.jobs.iter().filter(|(_, watch)| watch.known.watched == 0.0);
        let theirs =
            unmeasured.filter_map(|(id, _)| Some(survey.ledger.job(*id)?.live.get_min()?.1));
        let mut hosts: Vec<_> = in_turn.map(HostId).chain(theirs.take(HOSTS)).collect();
        hosts.sort_unstable();
        hosts.dedup();
        self.next_host = (self.next_host + HOSTS as u32) % slots.max(1);
        hosts.into_iter().for_each(|id| self.read(survey, survey.ledger.host(id), seconds));
        let mut lessons = self.of_jobs(survey);
        lessons.extend(self.of_services(survey));
        lessons
    }

    fn read(&mut self, survey: &Survey, host: &Host, seconds: f32) {
        let Some((view, _)) = survey.fresh(host) else { return };
        let digest = &view.digest;
        // Under the floor nothing runs freely, and nobody is to blame yet.
        if digest.throttle == Throttle::Floor || digest.batch.is_empty() {
            return;
        }
        // A service that is idle, or is over its target, vouches for nobody.
        let services = digest.residents.iter().filter_map(|resident| {
            let holds = matches!(resident.tail, Tail::Measured { recent, .. } if recent <= 1.0);
            let service = survey.ledger.job(resident.job).filter(|_| holds && !resident.warming)?;
            let has_slack =
                matches!(resident.tail, Tail::Measured { recent, .. } if recent <= TAIL_SHARES.1);
            Some((service.id, exposure(service, Some(resident)), has_slack))
        });
        let services: Vec<_> = services.collect();
        let exposed = PerResource::new(|resource| {
            services.iter().map(|(_, exposure, _)| exposure[resource]).fold(0.0, f32::max)
        });
        let mut pressed = PerResource::<f32>::default();
        for used in &digest.batch {
            let Some(job) = survey.ledger.job(used.job) else { continue };
            self.watch(job, survey.now);
            let Some(Watch { seen, .. }) = self.jobs.get_mut(&job.id) else { continue };
            // A writer that starts under a shield is never seen free, and must still be known for one.
            let is_capped = used.restraint.is_some_and(|it| it.resource == Resource::Disk);
            let least = if is_capped && survey.fleet.is_shielded { SHIELDED } else { 0.0 };
            let allowed = if used.allowed > 0.0 { used.allowed.max(least) } else { 0.0 };
            if let Some(task) = PerTask::of(used).and_then(|it| it.uncapped(allowed)) {
                let weight = seconds * used.tasks * used.allowed.max(0.25);
                seen.watched += weight;
                seen.cores += weight * wanted(host, digest, job, used, &task);
                seen.disk += weight * task.disk;
                seen.network += weight * task.network;
            }
            if used.allowed < FREE {
                let Some(held) = restraint(used) else { continue };
                let suffered = &mut self.services.entry(held.victim).or_default()[held.resource];
                add(&mut seen.harm[held.resource], seconds, held.confidence);
                add(&mut suffered.harm, seconds, held.confidence);
                suffered.safe_rate = Some(held.allowed);
            } else {
                for resource in RESOURCES {
                    add(&mut seen.harm[resource], seconds * proof(exposed[resource]), 0.0);
                    pressed[resource] = pressed[resource].max(presses_now(job, used, resource));
                }
            }
        }
        // One that is near its target may be so because of them, and does not show that it bears more.
        for (id, ..) in services.iter().filter(|(.., has_slack)| *has_slack) {
            if self.services.len() < MAX_WATCHED || self.services.contains_key(id) {
                let tally = self.services.entry(*id).or_default();
                RESOURCES
                    .into_iter()
                    .for_each(|it| add(&mut tally[it].harm, seconds * pressed[it], 0.0));
            }
        }
    }

    fn of_jobs(&mut self, survey: &Survey) -> Vec<Lesson> {
        let mut lessons = Vec::new();
        self.jobs.retain(|id, watch| {
            let Some(job) = survey.ledger.job(*id) else { return false };
            for (victim, harm) in job.harms.iter().filter(|(_, harm)| harm.seen > watch.blamed) {
                add(&mut watch.seen.harm[harm.resource], NOTICE_SECONDS, 1.0);
                add(
                    &mut self.services.entry(*victim).or_default()[harm.resource].harm,
                    NOTICE_SECONDS,
                    1.0,
                );
            }
            watch.blamed = job.harms.values().map(|harm| harm.seen).fold(watch.blamed, Steady::max);
            let last = job.is_idle() || survey.now.since(watch.since) >= MAX_UNLOGGED;
            let ended = job.lengths.count.saturating_sub(watch.succeeded);
            let due = is_news(watch.known.watched, watch.seen.watched)
                || is_news(watch.succeeded as f32, ended as f32)
                || has_news(&watch.known.harm, &watch.seen.harm)
                || last && (ended > 0 || watch.seen != Footprint::default());
            if !due || lessons.len() >= MAX_LESSONS {
                return !last;
            }
            watch.known = footprint_after(survey, job, std::mem::take(&mut watch.seen));
            (watch.since, watch.succeeded) = (survey.now, job.lengths.count);
            lessons.push(Lesson::Footprint(*id, watch.known));
            !last
        });
        lessons
    }

    fn of_services(&mut self, survey: &Survey) -> Vec<Lesson> {
        let mut lessons = Vec::new();
        self.services.retain(|id, seen| {
            let Some(service) = survey.ledger.job(*id) else { return false };
            let known = service.exposure.as_deref().copied().unwrap_or_default();
            let harm = |of: &PerResource<Exposure>| PerResource::new(|it| of[it].harm);
            let due = has_news(&harm(&known), &harm(seen)) && lessons.len() < MAX_LESSONS;
            if due {
                lessons.push(Lesson::Exposure(
                    *id,
                    PerResource::new(|it| Exposure {
                        harm: merged(known[it].harm, seen[it].harm),
                        safe_rate: seen[it].safe_rate.or(known[it].safe_rate),
                    }),
                ));
            }
            !due
        });
        lessons
    }
}

/// The cores that a task would use on a host of its own. Hosts miss the waits of short-lived processes.
fn wanted(host: &Host, digest: &Digest, job: &Job, used: &BatchUse, task: &PerTask) -> f32 {
    let (capacity, others) =
        (host.hello.capacity.cpu.cores(), digest.committed_cpu + digest.other_cpu);
    let running = used.cpu.cores() as f32 / used.tasks;
    if (others + digest.best_effort_cpu).cores() >= SATURATED * capacity {
        // With no CPU idle, what it gets says only that it wants no less.
        return running.max(expected(job).cores);
    }
    let undisturbed = 1.0 - (others.cores() / capacity) as f32;
    task.cores.max((running / undisturbed).min(running.ceil()))
}

/// How far a second of the job's free running shows that its neighbours bear `resource`. Only a likely
/// culprit is a test, as only a likely victim is, or the many harmless meetings would drown the evidence.
fn presses_now(job: &Job, used: &BatchUse, resource: Resource) -> f32 {
    let computing = (used.cpu.cores() as f32).min(1.0);
    match resource {
        Resource::Cpu => computing,
        Resource::Cache => computing * proof(expected(job).presses[resource]),
        Resource::Disk => pressing(used.disk_bytes as f32),
        Resource::Network => pressing(used.network_bytes as f32),
    }
}

fn footprint_after(survey: &Survey, job: &Job, seen: Footprint) -> Footprint {
    let known = footprint(survey.ledger, job);
    let watched = known.watched + seen.watched;
    let mean = |old: f32, sum: f32| (old * known.watched + sum) / watched.max(f32::MIN_POSITIVE);
    let seconds =
        (job.lengths.count > 0).then(|| job.lengths.total.as_secs_f32() / job.lengths.count as f32);
    Footprint {
        watched: watched.min(MEMORY_SECONDS),
        cores: mean(known.cores, seen.cores),
        disk: mean(known.disk, seen.disk),
        network: mean(known.network, seen.network),
        seconds: seconds.or(known.seconds),
        harm: PerResource::new(|it| merged(known.harm[it], seen.harm[it])),
    }
}

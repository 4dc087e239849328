//! Picks hosts for replicas from a random sample, and explains a shortfall.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Exclusion, Host, HostId, Job, NoRoom, Obstacle, PerResource, RESOURCES};
use tailbound_model::{Memory, Millicores, Resources};

use super::{
    eligible_hosts,
    fit::{Fit, Miss, Urgency, fixed_ports},
};
use crate::Survey;

/// The fewest unused hosts that are compared; twice the number of replicas if that is more.
const SAMPLE: usize = 16;
/// The sample when replicas are spread over a label, large enough to meet each of its values.
const SPREAD_SAMPLE: usize = 256;
/// The sample grows to this many while too few of its hosts have memory that nobody uses.
const ROOMY_SAMPLE: usize = 256;
/// The walk is in random order. It ends once it has met this many stale hosts, and the next number of them for
/// each fresh one: the likely cause is overload, and each request would otherwise add a visit to most hosts.
const MANY_STALE: usize = 1024;
const STALE_PER_FRESH: usize = 64;
/// Making a host that bore a resource surely exposed to it counts as this much pressure. Services that
/// can be hurt thus gather, up to a point, and leave hosts on which anything may run.
const SPOILING: f32 = 0.5;
/// One host in this many is kept empty, until a replica would commit the others past this share.
const KEPT_DIVISOR: u32 = 4;
const AMPLE: f64 = 0.7;
/// Hosts whose pressure differs by less than this are picked between at random.
const JITTER: f32 = 0.03;
/// The hosts on which smaller sizes are tried, or one for each replica if that is more. It bounds the
/// cost of a refusal's advice.
const ADVICE_SAMPLE: usize = 64;
/// Advice rounds CPU down to this many millicores.
const CPU_STEP: u64 = 50;

/// What to find.
#[derive(Clone, Copy)]
pub(crate) struct Query<'a> {
    pub(crate) job: &'a Job,
    pub(crate) count: u32,
    pub(crate) urgency: Urgency,
    /// Hosts that the replicas are leaving.
    pub(crate) avoid: &'a [HostId],
}

struct Candidate<'a> {
    host: &'a Host,
    fit: Fit,
    is_ample: bool,
    /// Whether a best-effort task would lose a port to it.
    takes_port: bool,
    /// Whether batch work can write here without hurting a service, and the job would rather leave it so.
    is_for_writers: bool,
    /// Other jobs that the host's loss would stop for good, if it would stop this one too.
    pinned: usize,
    /// The job's replicas here, old and new.
    replicas: u32,
    /// The new ones, and the memory of each.
    added: u32,
    size: Memory,
}

/// The least is the best. The last part is the candidate's position.
type Rank = (bool, u32, bool, bool, bool, usize, u32, usize);

impl Candidate<'_> {
    /// One that is not sick first, then one emptier of this job, then one that is not on probation, then one
    /// where no best-effort task has to make way, then one with ample room, then one that fewer
    /// jobs are pinned to, then less pressed.
    fn rank(&self, position: usize) -> Reverse<Rank> {
        let displaces = self.size.0 * u64::from(self.added + 1) > self.host.spare_memory().0;
        let pressure = (self.fit.pressure * 1e6) as u32;
        Reverse((
            self.host.sickness().is_some(),
            // A host for writers comes after a second replica on another, and before a third.
            if self.is_for_writers && self.replicas == 0 { 3 } else { 2 * self.replicas },
            self.host.is_on_probation(),
            displaces || self.takes_port,
            !self.is_ample,
            self.pinned,
            pressure,
            position,
        ))
    }
}

/// Whether the host is the last of its group that has no committed work. Whatever is not known of a
/// service when it is placed, batch work then has somewhere to run that it cannot hurt anybody.
fn is_kept(survey: &Survey, host: &Host) -> bool {
    let is_empty = |host: &Host| host.is_open() && host.committed == Resources::default();
    let end = (host.id.0 + 1).next_multiple_of(KEPT_DIVISOR);
    is_empty(host)
        && end <= survey.ledger.host_slots()
        && !(host.id.0 + 1..end).any(|id| is_empty(survey.ledger.host(HostId(id))))
}

/// Whether the job has one replica, which cannot leave its volumes' host.
fn is_pinned(job: &Job) -> bool {
    job.has_volumes() && job.current.replicas == 1
}

fn pinned_beside(survey: &Survey, host: &Host, job: &Job) -> usize {
    if !is_pinned(job) {
        return 0;
    }
    let holders = host.tasks.values().filter(|task| task.volume.is_some());
    holders.filter(|task| survey.ledger.job(task.job).is_some_and(is_pinned)).count()
}

/// Whether the host should have a replica before one that is kept empty does.
fn is_ample(survey: &Survey, host: &Host, job: &Job, fit: &Fit) -> bool {
    let committed = (host.committed.cpu + job.size().cpu).cores();
    let foreign = survey.view(host).map_or(0.0, |view| f64::from(view.foreign_cores));
    let capacity = host.budget.cpu.cores();
    // One that its services left because it turned slow has ample room on the books.
    let is_well = foreign <= (1.0 - AMPLE) * capacity && fit.pressure < 1.0;
    committed <= AMPLE * capacity && is_well && !is_kept(survey, host)
}

/// The pressure that a host counts as having, for the tolerance that a replica would take from it.
fn spoiling(survey: &Survey, host: &Host, exposed: &PerResource<f32>) -> f32 {
    if !survey.fleet.supposed.is_empty() {
        return 0.0;
    }
    let already = survey.exposure_of(host);
    let added = RESOURCES.into_iter().map(|it| (exposed[it] - already[it]).max(0.0));
    SPOILING * added.sum::<f32>()
}

/// The candidates that share one value of the job's `spread` label.
#[derive(Default)]
struct Zone {
    replicas: u32,
    best: BinaryHeap<Reverse<Rank>>,
}

/// The host's value of the label that the job spreads over.
fn zone_of(job: &Job, host: &Host) -> Option<String> {
    host.hello.labels.get(job.spec().spread.as_ref()?).cloned()
}

/// A host and the age of its measurements for as many replicas as fit, and why the rest do not.
pub(crate) fn choose_hosts(
    survey: &Survey,
    rng: &mut SmallRng,
    search: Query,
) -> (Vec<(HostId, u32)>, Option<NoRoom>) {
    let Query { job, count, .. } = search;
    let mut zones: BTreeMap<Option<String>, Zone> = BTreeMap::new();
    let mut held: BTreeMap<HostId, u32> = BTreeMap::new();
    // `job` predates the grants that this decision has made so far, such as a rollout's heirs.
    let staffed = survey.ledger.job(job.id).unwrap_or(job);
    for (_, host) in survey.ledger.tasks_of(staffed).filter(|(task, _)| job.is_current(task)) {
        *held.entry(host.id).or_default() += 1;
        zones.entry(zone_of(job, host)).or_default().replicas += u32::from(host.is_open());
    }

    let (mut misses, mut candidates) = (Misses::default(), Vec::new());
    let least = if job.spec().spread.is_some() { SPREAD_SAMPLE } else { SAMPLE };
    let mut wanted = least.max(2 * count as usize);
    let (exposed, mut roomy) = (survey.exposure_of_service(staffed), 0);
    let (mut stale, mut fresh, gathers) = (0, 0, survey.should_gather(staffed));
    for host in eligible_hosts(survey.ledger, &job.spec().require, rng) {
        let fit = fit_replicas(survey, host, search);
        if matches!(fit, Err(Miss::Stale(_))) {
            stale += 1
        } else {
            fresh += 1
        }
        match fit {
            Err(_) if stale > MANY_STALE.max(STALE_PER_FRESH * fresh) => break,
            Err(miss) => misses.add(host, miss),
            Ok(mut fit) => {
                let is_ample = is_ample(survey, host, job, &fit);
                // An empty host that is not kept comes first, even for a replica that fills it.
                fit.pressure += if is_kept(survey, host) { 2.0 * JITTER } else { 0.0 };
                fit.pressure += rng.random_range(0.0..JITTER) + spoiling(survey, host, &exposed);
                let replicas = held.get(&host.id).copied().unwrap_or(0);
                let takes_port = fixed_ports(&job.spec().template.ports)
                    .any(|port| survey.port_holders(host, port).next().is_some());
                let candidate = Candidate {
                    host,
                    fit,
                    is_ample,
                    takes_port,
                    is_for_writers: gathers && survey.bears_writers(host),
                    pinned: pinned_beside(survey, host, job),
                    replicas,
                    added: 0,
                    size: job.size().memory,
                };
                let rank = candidate.rank(candidates.len());
                zones.entry(zone_of(job, host)).or_default().best.push(rank);
                candidates.push(candidate);
                wanted -= usize::from(replicas == 0 && wanted > 0);
                roomy += u32::from(replicas == 0 && job.size().memory <= host.spare_memory());
                if wanted == 0 && (roomy >= count || candidates.len() >= ROOMY_SAMPLE) {
                    break;
                }
            }
        }
    }

    let mut chosen = Vec::new();
    while chosen.len() < count as usize
        && let Some(zone) =
            (zones.values_mut().filter(|zone| !zone.best.is_empty())).min_by_key(|zone| {
                zone.best
                    .peek()
                    .map(|&Reverse(rank @ (is_sick, ..))| (is_sick, zone.replicas, rank))
            })
        && let Some(Reverse((.., position))) = zone.best.pop()
    {
        let candidate = &mut candidates[position];
        chosen.push((candidate.host.id, candidate.fit.measurement_age_ms));
        zone.replicas += 1;
        candidate.replicas += 1;
        candidate.added += 1;
        candidate.fit.replicas -= 1;
        if candidate.fit.replicas > 0 {
            zone.best.push(candidate.rank(position));
        }
    }
    if chosen.len() == count as usize {
        return (chosen, None);
    }
    for Candidate { host, added, .. } in candidates {
        misses.add(host, filled(job, host, added));
    }
    let no_room = misses.explain(survey, search, chosen.len() as u32);
    (chosen, Some(no_room))
}

pub(super) fn fit_replicas<'a>(
    survey: &Survey<'a>,
    host: &Host,
    search: Query<'a>,
) -> Result<Fit, Miss<'a>> {
    if search.avoid.contains(&host.id) {
        return Err(why_it_leaves(survey, host, search));
    }
    // A sick host is only for a replica that is owed, and would otherwise run nowhere.
    let has_a_choice = search.urgency == Urgency::New && !search.job.spec().template.every_host;
    if host.sickness().is_some() && (has_a_choice || !search.avoid.is_empty()) {
        return Err(Miss::Sick(host.id));
    }
    let fit = survey.fit(host, search.job, search.job.size(), search.urgency)?;
    Ok(Fit { replicas: fit.replicas.min(survey.port_room(host, search.job, None)?), ..fit })
}

/// The CPU of each of the job's replicas on `host` that has yet to grow to the job's size.
fn undersized(host: &Host, job: &Job) -> impl Iterator<Item = Millicores> {
    let own = host.tasks.values().filter(|task| task.job == job.id && job.is_current(task));
    own.map(|task| task.size.cpu).filter(|cpu| *cpu < job.size().cpu)
}

/// The shortfall, if the host's replica leaves because it cannot grow there.
fn why_it_leaves<'a>(survey: &Survey<'a>, host: &Host, search: Query<'a>) -> Miss<'a> {
    let Some(held) = undersized(host, search.job).min() else { return Miss::Leaving };
    let extra = Resources { cpu: search.job.size().cpu - held, ..Resources::default() };
    match survey.fit(host, search.job, extra, Urgency::Owed) {
        Err(Miss::Cpu { free }) => Miss::Cpu { free: free + held },
        Err(miss) => miss,
        Ok(_) => Miss::Leaving,
    }
}

/// What stops a host that has taken `taken` replicas from taking another.
fn filled<'a>(job: &Job, host: &Host, taken: u32) -> Miss<'a> {
    let size = job.size();
    let free = host.free() - std::iter::repeat_n(size, taken as usize).sum();
    let fixed_port = job.spec().template.ports.values().find(|port| **port != 0);
    match fixed_port {
        _ if job.spec().template.every_host => Miss::Port(super::fit::ONE_TO_A_HOST),
        Some(port) => Miss::Port(*port),
        None if size.cpu > free.cpu => Miss::Cpu { free: free.cpu },
        None if size.memory > free.memory => Miss::Memory { free: free.memory },
        None => Miss::Load { free: Millicores(0) },
    }
}

/// For each obstacle: how many hosts it rules out, and the closest of them.
#[derive(Default)]
struct Misses<'a>(BTreeMap<Obstacle, (u32, &'a Host, Miss<'a>)>);

impl<'a> Misses<'a> {
    fn add(&mut self, host: &'a Host, miss: Miss<'a>) {
        let (count, closest, least) = self.0.entry(miss.obstacle()).or_insert((0, host, miss));
        *count += 1;
        if (miss.distance(), host.id) < (least.distance(), closest.id) {
            (*closest, *least) = (host, miss);
        }
    }

    fn explain(&self, survey: &Survey, search: Query, fitting: u32) -> NoRoom {
        let size = search.job.size();
        let exclusions = self.0.iter().map(|(&obstacle, (hosts, closest, miss))| Exclusion {
            obstacle,
            hosts: *hosts,
            closest: closest.name().clone(),
            detail: miss.describe(survey, size),
        });
        let advice = self.advise(survey, search, fitting);
        NoRoom { wanted: search.count, fitting, size, exclusions: exclusions.collect(), advice }
    }

    fn advise(&self, survey: &Survey, search: Query, fitting: u32) -> String {
        let Query { job, count, .. } = search;
        let mut options = Vec::new();
        let replicas = job.current.replicas;
        let outgoing = survey.ledger.tasks_of(job).any(|(task, _)| !job.is_current(task));
        let most = replicas.saturating_sub(count) + fitting;
        if fitting > 0 && (count == replicas || !outgoing) {
            let rate = job.spec().template.promise.as_ref().map(|promise| {
                let rate = promise.rate * u64::from(most) / u64::from(replicas.max(most));
                format!(" at {} requests per second", rate.max(1))
            });
            options.push(format!("replicas = {most}{}", rate.unwrap_or_default()));
        }
        // A job that has replicas would change them too, which this search does not cover.
        if count == replicas {
            options.extend(self.smaller_size(survey, search));
        }
        if self.0.contains_key(&Obstacle::Stale) {
            options.push("again when the stale hosts report".into());
        }
        let add = if outgoing {
            "make room for a new replica beside the old ones, or stop the job first"
        } else if self.0.is_empty() {
            "add a host"
        } else if !job.spec().require.is_empty()
            && self.0.keys().all(|obstacle| {
                matches!(obstacle, Obstacle::Labels | Obstacle::Draining | Obstacle::Leaving)
            })
        {
            "change `require`, or add a host with those labels"
        } else {
            "add hosts, or stop other committed work"
        };
        match options.as_slice() {
            [] => format!("To fit it, {add}."),
            options => format!("Try {}; or {add}.", options.join(", or ")),
        }
    }

    /// The largest `cpu` or `memory`, or failing that a pair, at which every replica would fit.
    fn smaller_size(&self, survey: &Survey, search: Query) -> Option<String> {
        let Query { job, count, urgency, avoid } = search;
        let size = job.size();
        let lacks_room =
            |obstacle| matches!(obstacle, &Obstacle::Cpu | &Obstacle::Memory | &Obstacle::Load);
        let closest = self.0.iter().filter(|(obstacle, _)| lacks_room(obstacle));
        let mut hosts: Vec<_> = closest.map(|(_, (_, host, _))| *host).collect();
        if hosts.is_empty() {
            return None;
        }
        let mut rng = SmallRng::seed_from_u64(0);
        let sample = ADVICE_SAMPLE.max(count as usize);
        hosts.extend(eligible_hosts(survey.ledger, &job.spec().require, &mut rng).take(sample));
        hosts.extend(avoid.iter().map(|host| survey.ledger.host(*host)));
        hosts.sort_by_key(|host| host.id);
        hosts.dedup_by_key(|host| host.id);
        let (leaving, hosts): (Vec<_>, Vec<_>) =
            hosts.into_iter().partition(|host| avoid.contains(&host.id));
        let grow_in_place = |host: &Host, cpu: Millicores| {
            let extra = undersized(host, job).map(|held| cpu - held).sum();
            let extra = Resources { cpu: extra, ..Resources::default() };
            let fits = survey.fit(host, job, extra, Urgency::Owed).is_ok();
            if fits { undersized(host, job).count() as u64 } else { 0 }
        };
        let fits = |cpu: u64, mebibytes: u64| {
            let size = Resources { cpu: Millicores(cpu as u32), memory: Memory(mebibytes << 20) };
            let rooms = hosts.iter().filter_map(|host| {
                let replicas = survey.fit(host, job, size, urgency).ok()?.replicas;
                Some(u64::from(replicas.min(survey.port_room(host, job, None).ok()?)))
            });
            // A change of `memory` would replace the replicas.
            let kept = leaving.iter().filter(|_| size.memory >= job.size().memory);
            rooms.chain(kept.map(|host| grow_in_place(host, size.cpu))).sum::<u64>()
                >= u64::from(count)
        };
        let (cpu, mebibytes) = (u64::from(size.cpu.0), size.memory.0.div_ceil(1 << 20));
        let cores = |steps: u64| Millicores((steps * CPU_STEP) as u32).cores();
        let most_cpu =
            |mebibytes| largest(cpu / CPU_STEP, |steps| fits(steps * CPU_STEP, mebibytes));
        if let Some(steps) = most_cpu(mebibytes) {
            return Some(format!("cpu = {}", cores(steps)));
        }
        if let Some(mebibytes) = largest(mebibytes, |mebibytes| fits(cpu, mebibytes)) {
            return Some(format!("memory = \"{mebibytes}MiB\""));
        }
        let steps = most_cpu(1)?;
        let mebibytes = largest(mebibytes, |mebibytes| fits(steps * CPU_STEP, mebibytes))?;
        Some(format!("cpu = {} with memory = \"{mebibytes}MiB\"", cores(steps)))
    }
}

/// The largest of `1..=most` that `fits`, given that whatever is smaller than a fit also fits.
fn largest(most: u64, fits: impl Fn(u64) -> bool) -> Option<u64> {
    let (mut good, mut bad) = (0, most + 1);
    while good + 1 < bad {
        let middle = good.midpoint(bad);
        if fits(middle) { good = middle } else { bad = middle }
    }
    (good > 0).then_some(good)
}

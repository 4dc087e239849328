//! Whether a host's services can bear a newcomer. A bad tail bars only what could make it worse.

use std::{collections::BTreeMap, time::Duration};

use tailbound_ledger::{Host, Job, Task};
use tailbound_model::{Class, JobId, Millicores};
use tailbound_wire::{BudgetState, Resident, Tail};

use super::fit::{Miss, Urgency};
use crate::{
    health::most,
    measured::{CROWDED, HostView, Replica, Survey},
};

/// A resident whose tail is above this share of its target has no slack for a newcomer.
pub(super) const MAX_RESIDENT_TAIL: f32 = 0.9;
/// A task may compute for this long after it starts or becomes ready, and yet have had no request.
const START_UP: Duration = Duration::from_secs(8);
/// Within this many requests and windows, its tail is just its first, cold request.
const FIRST_WINDOWS: u32 = 10;
const FIRST_REQUESTS: u32 = 200;
/// Bad windows that are this many windows apart are separate spikes, and unrelated beyond the next:
/// the time for which a host remembers one.
const SPIKES_APART: std::ops::Range<u16> = 10..900;
/// A replica works for its requests, rather than waits, if it computes for this share of their time.
/// Time in a queue is no wait for something else, so no more than one request at once is counted.
const WORKING: f32 = 0.4;
/// The most running replicas that are asked whether they had a service's spike too, and the most ended ones.
const COMPARED: usize = 64;

/// A replica's recent runs of bad windows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spikes {
    /// The windows since the last bad one.
    calm: Option<u16>,
    /// Whether the latest spike followed another.
    recur: bool,
    /// By how many the bad windows in which it worked outnumber those in which it waited.
    worked: i8,
    /// The same for those in which it was late, and those in which it only failed.
    late: i8,
}

impl Spikes {
    pub(crate) fn a_window_later(self) -> Self {
        let calm = self.calm.map(|calm| calm + 1);
        if calm >= Some(SPIKES_APART.end) { Self::default() } else { Self { calm, ..self } }
    }

    /// Those of two replicas of one job on one host, taken together.
    pub(crate) fn and(self, other: Self) -> Self {
        let gap = self.calm.zip(other.calm).map(|(one, other)| one.abs_diff(other));
        Self {
            calm: self.calm.into_iter().chain(other.calm).min(),
            recur: self.recur || other.recur || gap.is_some_and(|it| SPIKES_APART.contains(&it)),
            worked: self.worked.max(other.worked),
            late: self.late.max(other.late),
        }
    }

    pub(crate) fn add(&mut self, window: &Resident) {
        if window.budget.bad_for == 0 {
            *self = self.a_window_later();
            return;
        }
        self.recur |= self.calm.replace(0).is_some_and(|calm| SPIKES_APART.contains(&calm));
        // A spike of work counts, however long it has waited before.
        self.worked = self.worked.saturating_add(if is_working(window) { 1 } else { -1 }).max(0);
        self.late = self.late.saturating_add(if only_fails(window) { -1 } else { 1 }).max(0);
    }
}

/// Whether requests failed, and next to none of the others was late.
fn only_fails(resident: &Resident) -> bool {
    resident.work.is_some_and(|it| it.failed > 0 && it.missed <= it.failed + it.requests / 1000)
}

/// Whether its trouble is that it answers with errors, and in time. No neighbour adds to those.
fn fails_promptly(survey: &Survey, resident: &Resident, spikes: Spikes) -> bool {
    let job = survey.ledger.job(resident.job);
    let targets =
        job.iter().flat_map(|job| &job.spec().template.promise).flat_map(|it| &it.targets);
    let p90 = Duration::from_micros(resident.work.map_or(0, |it| it.p90_us.into()));
    spikes.calm.is_some() && spikes.late == 0 && targets.map(|it| it.latency).min() > Some(p90)
}

/// Whether its requests depend on a CPU or disk that a neighbour would share.
fn is_working(resident: &Resident) -> bool {
    let in_progress =
        resident.work.map_or(1.0, |it| it.requests as f32 * it.mean_span_us as f32 / 1e6);
    resident.waits_for_disk || resident.cpu.cores() as f32 >= WORKING * in_progress.min(1.0)
}

/// What a host's services say to a newcomer that they let in.
#[derive(Debug, Default)]
pub(super) struct Consent {
    /// The worst of their recent tails.
    pub(super) worst_tail: f32,
    /// Those that are in trouble now, which it cannot worsen within [`uncrowded_room`].
    pub(super) despite: Vec<JobId>,
}

/// The CPU that newcomers can have before the host's committed tasks must wait for each other.
pub(super) fn uncrowded_room(survey: &Survey, host: &Host, view: &HostView) -> Millicores {
    let is_unmeasured = |task: &Task| !task.was_ready() || survey.since(task.since) < START_UP;
    let coming = host.tasks.values().filter(|it| is_unmeasured(it)).map(|it| it.charge.cpu);
    let limit = Millicores::from_cores(CROWDED * host.hello.capacity.cpu.cores());
    limit - view.digest.committed_cpu - coming.sum()
}

/// Checks that the host's services can bear a task of `job` that takes `need`. A job's own replicas never
/// bar it, nor do services whose trouble may be its own, or it could not be mended.
pub(super) fn consent(
    survey: &Survey,
    (host, view): (&Host, &HostView),
    (owner, need): (&Job, Millicores),
    urgency: Urgency,
) -> Result<Consent, Miss<'static>> {
    let (job, is_new_promise) =
        (owner.id, urgency == Urgency::New && owner.spec().template.promise.is_some());
    // Not every call is seen, but a caller suffers when its dependency does.
    let is_ill_here = urgency == Urgency::Owed
        && view.residents().any(|(it, _)| it.job == job && !it.warming && it.budget.bad_for >= 2);
    let is_replacing = || {
        survey.ledger.job(job).is_some_and(|owner| {
            let mut own = host.tasks.values().filter(|task| task.job == job);
            own.any(|task| task.revision != owner.current.revision)
        })
    };
    let waits_for_it = |other| {
        let other = survey.ledger.job(other);
        other.is_some_and(|it| survey.ledger.dependencies(it).iter().any(|it| it.id == job))
    };
    let mut consent = Consent::default();
    for measured @ (resident, usage) in view.residents().filter(|(it, _)| it.job != job) {
        let Some(task) = host.tasks.get(&resident.task).filter(|it| !it.is_stopping()) else {
            continue;
        };
        let (recent, worst) = match resident.tail {
            Tail::Measured { recent, worst } => (recent, worst),
            Tail::Unmeasured if !resident.warming && survey.since(task.since) >= START_UP => {
                return Err(Miss::Unmeasured(resident.job));
            }
            Tail::Idle | Tail::Unmeasured => continue,
        };
        if (recent > MAX_RESIDENT_TAIL || worst > 1.0)
            && (waits_for_it(resident.job) || is_ill_here && is_replacing())
        {
            consent.worst_tail = consent.worst_tail.max(recent).max(worst);
            continue;
        }
        let is_too_early = usage.windows.saturating_mul(resident.requests) < FIRST_REQUESTS
            && usage.windows < FIRST_WINDOWS
            && resident.budget.state == BudgetState::Within
            && worst <= 1.0;
        let is_telling = !resident.warming && !is_too_early;
        let replica = Replica { task, host, measured: Some(measured) };
        let has_room = || need <= uncrowded_room(survey, host, view);
        let is_failing = || fails_promptly(survey, resident, usage.spikes);
        if is_telling && (recent > MAX_RESIDENT_TAIL || resident.budget.bad_for > 0) {
            if has_room() && (is_failing() || is_tail_its_own(survey, &replica, resident, urgency))
            {
                consent.despite.push(resident.job);
            } else if recent > MAX_RESIDENT_TAIL {
                return Err(Miss::Tail(resident.job, recent));
            }
        }
        let was_everywhere = |age| {
            most_peers(survey, &replica, age, |_, worst| worst > 1.0)
                || was_on_most_hosts(survey, host, resident.job, age)
        };
        // A spike in a warm-up is of an earlier launch.
        if worst > 1.0
            && is_new_promise
            && !(has_room()
                && (is_failing() || is_spike_its_own(view, usage.spikes, was_everywhere)))
        {
            return Err(Miss::Spike(resident.job, worst));
        }
        consent.worst_tail = consent.worst_tail.max(if is_telling { worst } else { 0.0 });
    }
    for &(other, worst) in view.digest.past_spikes.iter().filter(|(other, _)| *other != job) {
        consent.worst_tail = consent.worst_tail.max(worst);
        let is_here =
            |it: &Task| it.job == other && it.class == Class::Guaranteed && !it.is_stopping();
        if is_new_promise
            && host.tasks.values().any(|task| is_here(task))
            && !waits_for_it(other)
            && !(need <= uncrowded_room(survey, host, view)
                && was_spike_its_own(survey, (host, view), other))
        {
            return Err(Miss::Spike(other, worst));
        }
    }
    Ok(consent)
}

/// Whether the spikes of the job's ended replicas are known to have had nothing to do with this host.
fn was_spike_its_own(survey: &Survey, (host, view): (&Host, &HostView), job: JobId) -> bool {
    let spikes = view.past_spikes(job);
    let was_everywhere = |age| was_on_most_hosts(survey, host, job, age);
    spikes.calm.is_some() && spikes.late == 0 || is_spike_its_own(view, spikes, was_everywhere)
}

/// Whether the job had a spike on most of the other hosts on which it served `age` ago, wherever it is now.
fn was_on_most_hosts(survey: &Survey, host: &Host, job: JobId, age: Duration) -> bool {
    let tasks = survey.ledger.job(job).into_iter().flat_map(|it| survey.ledger.tasks_of(it));
    let running = tasks.take(COMPARED).filter(|(task, _)| survey.since(task.since) >= age);
    let running = running.filter_map(|(task, other)| {
        match survey.fresh(other)?.0.resident(task.id)?.0.tail {
            Tail::Measured { worst, .. } => Some((other.name(), worst > 1.0)),
            Tail::Idle | Tail::Unmeasured => None,
        }
    });
    // A deploy may be what ended the spike, on one host after another.
    let then = survey.now - age;
    let ended = survey.fleet.witnesses.of(job);
    let ended =
        ended.filter(|it| it.served.contains(&then) || it.had_spike && *it.served.start() <= then);
    let ended = ended.take(COMPARED).map(|it| (&it.host, it.had_spike));
    let mut votes = BTreeMap::<_, bool>::new();
    for (other, had_spike) in running.chain(ended).filter(|(other, _)| *other != host.name()) {
        let remembers = survey.fleet.view(other).is_some_and(|view| past_spike(view, job) > 1.0);
        *votes.entry(other).or_default() |= had_spike || remembers;
    }
    most(votes.into_values())
}

/// The worst tail of the job's ended replicas on a host, or 0 if none was over target.
fn past_spike(view: &HostView, job: JobId) -> f32 {
    view.digest.past_spikes.iter().find(|it| it.0 == job).map_or(0.0, |it| it.1)
}

/// Whether a newcomer that leaves the host uncrowded cannot add to a tail that is bad now.
fn is_tail_its_own(survey: &Survey, it: &Replica, resident: &Resident, urgency: Urgency) -> bool {
    let is_everywhere = || most_peers(survey, it, Duration::ZERO, |now, _| now > MAX_RESIDENT_TAIL);
    match urgency {
        Urgency::New => !is_working(resident) && is_everywhere(),
        // The other promise is at stake too, so the mere chance of a shared cache does not count.
        Urgency::Owed => {
            !is_working(resident)
                || !resident.waits_for_disk && (it.is_saturated() || is_everywhere())
        }
    }
}

/// Whether its spikes are known to have nothing to do with this host. Of one that this server has not
/// seen, nothing is known. `was_everywhere` is given the age of the latest.
fn is_spike_its_own(
    view: &HostView,
    spikes: Spikes,
    was_everywhere: impl Fn(Duration) -> bool,
) -> bool {
    let Some(calm) = spikes.calm else { return false };
    let has_worked = spikes.worked > 0;
    let neighbour_held = || {
        view.residents().any(|(other, usage)| {
            usage.windows > u32::from(calm) + FIRST_WINDOWS
                && matches!(other.tail, Tail::Measured { worst, .. } if worst <= MAX_RESIDENT_TAIL)
                && usage.spikes.calm.is_none()
        })
    };
    let was_everywhere = || was_everywhere(Duration::from_secs(calm.into()));
    if has_worked {
        !spikes.recur && was_everywhere()
    } else {
        neighbour_held() || was_everywhere()
    }
}

/// Whether the recent and worst tails of most of its service's oldest replicas elsewhere are `bad`.
/// Only those that have served for `age` count.
fn most_peers(survey: &Survey, it: &Replica, age: Duration, bad: fn(f32, f32) -> bool) -> bool {
    let peers = survey.peers(it).filter(|peer| survey.since(peer.task.since) >= age);
    let votes = peers.filter_map(|peer| match peer.measured?.0.tail {
        Tail::Measured { recent, worst } => Some(bad(recent, worst)),
        Tail::Idle | Tail::Unmeasured => None,
    });
    most(votes)
}

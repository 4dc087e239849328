//! The one function that turns beliefs into caps.

use std::collections::BTreeMap;

use tailbound_model::{JobId, Resource};

use super::{
    Host, Policy,
    model::{self, Cause, Ladder, STEPS},
    victim::Victim,
};
use crate::Use;

/// A limit on one job's use of one resource.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cap {
    pub rate: f64,
    /// What it is for: the job's own use or the total, the step allowed of that, and which service.
    pub cause: Cause,
    pub step: Option<usize>,
    pub victim: JobId,
    /// Whether it is meant to keep whole cores free of the job.
    pub confines: bool,
}

/// The step of the ladder that a cause may use, and the one that it wants. `None` is nothing at all.
struct Dial {
    allowed: Option<usize>,
    wanted: Option<usize>,
    /// The harvest that it stands to lose, for each unit of its rate.
    worth: f64,
    victim: JobId,
}

const FREE: Option<usize> = Some(STEPS - 1);

fn risk(victim: &Victim, cause: Cause, step: Option<usize>) -> f32 {
    victim.risks.get(&cause).zip(step).map_or(0.0, |(risks, step)| risks[step][1])
}

/// The caps that lose the least work while each service's risk stays within its limit.
pub(super) fn decide(
    policy: &Policy,
    (ladder, cores): (Ladder, f64),
    host: &Host,
    victims: &[(&JobId, &Victim)],
) -> BTreeMap<(JobId, Resource), Cap> {
    let wants: BTreeMap<_, _> =
        host.jobs.iter().map(|(&id, job)| (id, job.demand(policy.growth))).collect();
    let stride = (4.0 * policy.growth.log2()) as usize;
    let mut dials = BTreeMap::new();
    for &(&id, victim) in victims {
        let mut doubtful = 0u64;
        for (&cause @ (job, resource), risks) in &victim.risks {
            let dial = dials.entry(cause).or_insert_with(|| {
                let jobs =
                    || host.jobs.range(job.unwrap_or(JobId(0))..=job.unwrap_or(JobId(u64::MAX)));
                let users =
                    || jobs().filter(|(_, it)| job.is_some() || it.wants.is_notable(resource));
                let worth = users().count() as f64
                    / users().map(|(_, it)| it.unthrottled(resource)).sum::<f64>();
                let wanted = model::step(
                    ladder.load(cause, jobs().map(|(id, _)| wants[id].of(resource)).sum()),
                );
                Dial { allowed: FREE, wanted, worth: worth.max(f64::MIN_POSITIVE), victim: id }
            });
            let within = |limit: f32| risks.partition_point(|it| it[1] <= limit).checked_sub(1);
            // Harm through the disk may be slow to show.
            let samples = if resource == Resource::Disk {
                victim.calm.seconds / policy.disk_lag
            } else {
                1.0
            };
            let rise = (stride as f64 * samples.clamp(0.5, 2.0)) as usize;
            let (safe, tried) = (
                within(policy.caution as f32),
                victim.tried.get(&cause).and_then(|&it| model::step(it)),
            );
            let suspicion = victim.estimate(cause, dial.wanted.unwrap_or(0)).0;
            let mut allowed = within(victim.limit * victim.thrift.powf(2.0 * suspicion))
                .min(safe.max(Some(tried.map_or(0, |it| it + rise))));
            allowed = allowed.min(
                victim.ceilings.get(&cause).map_or(FREE, |&step| (step as usize).checked_sub(1)),
            );
            // Jobs that move together can never be told apart. So those in doubt are tried in halves,
            // which differ from turn to turn, while the others wait or go slower.
            if job.is_some() && safe < dial.wanted && f64::from(suspicion) < policy.certain {
                doubtful += 1;
                if !is_turn(policy, victim, doubtful) {
                    let slower = allowed.and_then(|it| it.checked_sub(stride));
                    allowed = allowed.min(safe.max(if tried < allowed { tried } else { slower }));
                }
            }
            if allowed < dial.allowed {
                (dial.allowed, dial.victim) = (allowed, id);
            }
        }
    }
    let (total, mut services) = ((None, Resource::Cache), host.services.values());
    let headroom = services.find_map(|it| Some((it.steal.headroom(host.now)?, it)));
    if let Some(((dial, (headroom, service)), spare)) =
        dials.get_mut(&total).zip(headroom).zip(ladder.0)
    {
        let most = model::step(ladder.load(total, (spare - headroom * cores).max(spare / 2.0)));
        (dial.allowed, dial.victim) = (dial.allowed, dial.victim).min((most, service.spec.job));
    }
    victims.iter().for_each(|&(&id, victim)| cut(ladder, (id, victim), &mut dials));

    share_out(policy, ladder, victims, &dials, &wants)
}

/// Turns each dial into caps on jobs. That on a total is shared among them.
fn share_out(
    policy: &Policy,
    ladder: Ladder,
    victims: &[(&JobId, &Victim)],
    dials: &BTreeMap<Cause, Dial>,
    wants: &BTreeMap<JobId, Use>,
) -> BTreeMap<(JobId, Resource), Cap> {
    let mut caps = BTreeMap::<_, Cap>::new();
    for (&cause @ (job, resource), dial) in dials.iter().rev().filter(|(_, it)| it.allowed < FREE) {
        let (rate, step, victim) = (ladder.rate(cause, dial.allowed), dial.allowed, dial.victim);
        let confines = job.is_some() || ladder.0.is_none_or(|spare| spare - rate >= 1.0);
        let mut cap = Cap { rate, cause, step, victim, confines };
        if let Some(job) = job {
            caps.insert((job, resource), cap);
            continue;
        }
        let own = |id: JobId| caps.get(&(id, resource)).map_or(f64::MAX, |it| it.rate);
        // Unequal shares that change from turn to turn show whether it matters who uses it.
        let victim = victims.iter().find(|(id, _)| **id == victim).map(|(_, it)| it);
        let weight = |number| {
            if victim.is_some_and(|it| is_turn(policy, it, number)) { policy.growth } else { 1.0 }
        };
        let claims = (0..)
            .zip(wants)
            .map(|(number, (&id, it))| (it.of(resource).min(own(id)), weight(number)));
        let share = fair_share(rate, claims.collect());
        for (number, &id) in (0..).zip(wants.keys()) {
            cap.rate = share * weight(number);
            let own = caps.entry((id, resource)).or_insert(cap);
            *own = if cap.rate < own.rate { cap } else { *own };
        }
    }
    caps
}

/// Lowers whichever dial sheds the most risk for the work lost, until the victim's risk is in bounds.
fn cut(ladder: Ladder, (id, victim): (JobId, &Victim), dials: &mut BTreeMap<Cause, Dial>) {
    let present = |cause: Cause, dial: &Dial| risk(victim, cause, dial.allowed.min(dial.wanted));
    loop {
        let excess = dials.iter().map(|(&it, dial)| present(it, dial)).sum::<f32>() - victim.limit;
        if excess <= 0.0 {
            return;
        }
        let options = dials.iter().flat_map(|(&cause, dial)| {
            let from = dial.allowed.min(dial.wanted);
            let lower = (0..from.map_or(0, |step| step + 1)).map(|step| step.checked_sub(1));
            lower.map(move |to| {
                let shed = (present(cause, dial) - risk(victim, cause, to)).min(excess);
                let lost = (ladder.rate(cause, from) - ladder.rate(cause, to)) * dial.worth;
                (f64::from(shed) / lost.max(f64::MIN_POSITIVE), cause, to)
            })
        });
        let Some((_, cause, to)) = options.max_by(|a, b| a.0.total_cmp(&b.0)) else { return };
        dials.entry(cause).and_modify(|dial| (dial.allowed, dial.victim) = (to, id));
    }
}

/// Whether it is the turn of the half that this job is in. The halves change too.
fn is_turn(policy: &Policy, victim: &Victim, number: u64) -> bool {
    let turn = (victim.observed.1 as f64 / policy.turn) as u64;
    (number >> (turn / 2 % 2)) % 2 == turn % 2
}

/// The cap, for each unit of weight, under which jobs with these wants and weights use `total`.
fn fair_share(mut total: f64, mut claims: Vec<(f64, f64)>) -> f64 {
    claims.sort_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
    let (mut weights, mut share) = (claims.iter().map(|it| it.1).sum::<f64>(), total);
    for (want, weight) in claims {
        share = total / weights;
        (total, weights) = (total - want.min(share * weight), weights - weight);
    }
    share
}

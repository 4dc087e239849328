//! How many replicas a service should have: the most that its traffic, its promise or full hosts need.
//!
//! This decides nothing about when. `autoscale` adds replicas at once, and removes them slowly.

use std::time::Duration;

use tailbound_ledger::Job;

use super::{
    roster::Roster,
    sizing::{CHANGE_INTERVAL, is_quiet},
};
use crate::{
    Survey,
    assess::describe,
    capacity::{Losses, Overload, even_rate},
    measured::Replica,
};

/// Requests that turn late within this time of a removal are put down to it.
const REMOVAL_TRIAL: Duration = Duration::from_secs(60);

/// A number of replicas, and what needs them.
pub(super) enum Width {
    /// Its promise needs more than it has, for this reason.
    Short(u32, String),
    /// It needs more than it has to bear full hosts. Without them, its hosts hold batch work back.
    Cramped(u32, String),
    /// These would do, and it has no fewer.
    Enough(u32),
}

pub(super) fn width(survey: &Survey, roster: &Roster) -> Width {
    let (job, now) = (roster.job, roster.job.current.replicas);
    if survey.fails_at_any_size(job, &Vec::from_iter(roster.filled())) {
        return Width::Enough(now);
    }
    if !roster.is_settled() {
        return surge_in_a_rollout(survey, roster).unwrap_or(Width::Enough(now));
    }
    let serving =
        Vec::from_iter(roster.filled().filter(|it| it.is_ready() && it.measured.is_some()));
    if let Some(short) = shortage(survey, roster, &serving) {
        return short;
    }
    // A replica with volumes is never removed, so only its promise is reason enough for one.
    if job.has_volumes() || job.spec().shape.count() == job.spec().shape.most() {
        return Width::Enough(now);
    }
    let need = survey.callers_need(job);
    if let Some(need) = need.filter(|it| it.replicas > now) {
        let reason = format!("its callers' promises ask {:.0} requests a second of it", need.rate);
        return Width::Short(need.replicas, reason);
    }
    let for_callers = need.map_or(0, |it| it.replicas);
    let for_batch_work = match survey.meets_batch_work(&serving) {
        false => 0,
        true => match survey.on_full_hosts(job, &serving).map(|it| (it, it.replicas(now))) {
            Some((full, wanted)) if wanted > now && is_quiet(survey, roster) => {
                let wanted = wanted.min(job.spec().shape.most());
                return Width::Cramped(wanted, full.gain(now, wanted));
            }
            Some((_, wanted)) => wanted.min(now),
            None => now,
        },
    };
    Width::Enough(survey.replicas_enough(job, &serving).max(for_batch_work).max(for_callers))
}

/// Old replicas serve too, and a new version is held to the rate that the last good one has shown, so a
/// slow version adds none.
fn surge_in_a_rollout(survey: &Survey, roster: &Roster) -> Option<Width> {
    let job = roster.job;
    let good = job.stable().filter(|_| !job.has_volumes())?;
    let replicas = roster.filled().chain(roster.outgoing().map(|(it, _)| it));
    // Some replica has always just begun to serve, so it is left out and not waited for.
    let serving = Vec::from_iter(replicas.filter(|it| survey.could_show_a_surge(it)));
    relief(survey, roster, survey.overload(job, good, &serving)?)
}

/// How many replicas it takes to serve `rate` with `each`.
fn needed(survey: &Survey, job: &Job, rate: f32, each: f32) -> u32 {
    let replicas = job.current.replicas;
    // Replicas with volumes are never removed again, so they come one at a time.
    match job.has_volumes() || replicas >= job.spec().shape.most() {
        true => replicas + 1,
        false => survey.replicas_for(job.spec(), rate, each).unwrap_or(replicas + 1),
    }
}

/// The replicas that would end the `overload`, unless about as many are on their way.
fn relief(survey: &Survey, roster: &Roster, overload: Overload) -> Option<Width> {
    let wanted = needed(survey, roster.job, overload.offered, overload.each);
    // Chance alone must not add a few more each second.
    let coming = roster.filled().filter(|it| !it.is_ready()).count();
    let added = coming.saturating_sub(roster.outgoing().count()) as u32;
    (wanted > roster.job.current.replicas + added / 2)
        .then_some(Width::Short(wanted, overload.reason))
}

/// The replicas that the job's promise needs, if it has too few.
fn shortage(survey: &Survey, roster: &Roster, serving: &[&Replica]) -> Option<Width> {
    let (job, replicas) = (roster.job, roster.job.current.replicas);
    let promise = job.spec().template.promise.as_ref()?;
    let is_quiet = is_quiet(survey, roster);
    if let Some((at, before)) = job.scaling().shrunk.filter(|(at, _)| *at > job.declared)
        && survey.since(at) < REMOVAL_TRIAL
        && Survey::is_late(serving)
    {
        return Some(Width::Short(before, "requests are late since replicas were removed".into()));
    }
    if let Some(it) = survey.overload(job, &job.current, serving)
        && (is_quiet || !job.has_volumes())
    {
        return relief(survey, roster, it);
    }
    if !is_quiet {
        return None;
    }
    // More cores do not lift these limits, and more replicas do.
    let model = survey.model(job)?;
    let duty = even_rate(promise, Losses::of(survey.ledger, job).survivors(replicas));
    if let Some((most, limit)) = model.ceiling(f32::INFINITY).filter(|(most, _)| duty > *most)
        // Replicas that have only begun to serve may yet show that the rate was not the cause.
        && serving.iter().all(|it| survey.since(it.task.since) >= CHANGE_INTERVAL)
    {
        let reason =
            format!("a replica may have to serve {duty:.0} requests a second, and {limit}");
        let wanted = needed(survey, job, promise.rate as f32, most).max(replicas + 1);
        return Some(Width::Short(wanted, reason));
    }
    let at_limit = roster.filled().find(|it| it.is_breaching() && it.is_saturated())?;
    Some(Width::Short(replicas + 1, describe(at_limit)))
}

//! Changes a service's number of replicas to what its traffic and its promise need.

use std::time::Duration;

use tailbound_ledger::{Change, Job, JobChange, Scaling, Transaction};
use tailbound_model::{Millicores, Shape, counted};

use super::{
    roster::Roster,
    sizing::{CHANGE_INTERVAL, is_quiet},
    step,
};
use crate::{
    Planner, Survey,
    assess::describe,
    capacity::{Losses, Overload, even_rate},
    measured::{KEPT_WINDOWS, Replica},
    placement::Opening,
};

/// Added replicas go once fewer would have done for this long.
const CALM: Duration = Duration::from_secs(60);
/// Measured rates take this long to follow a fall in traffic, so a spell is counted from then.
const EBBING: Duration = Duration::from_secs(KEPT_WINDOWS as u64);
/// Each removal that is regretted makes the next calm spell this many times as long, up to four hours.
const BACKOFF: u32 = 4;
const MAX_REGRETS: u8 = 4;
/// Growth within this many calm spells of a removal shows that the removal was a mistake.
const REGRET_SPELLS: u32 = 3;

fn calm_spell(scaling: Scaling) -> Duration {
    CALM * BACKOFF.pow(scaling.regrets.min(MAX_REGRETS).into())
}

pub(super) fn max_replicas(job: &Job) -> u32 {
    match job.spec().shape {
        Shape::Service { max_replicas, .. } => max_replicas,
        Shape::Batch { .. } => 0,
    }
}

impl Planner {
    /// Adds all the replicas that the job lacks, or removes added ones that it has not needed for a while.
    /// Says so if it needs more and can have none.
    pub(super) fn autoscale(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let job = roster.job;
        let serving =
            Vec::from_iter(roster.filled().filter(|it| it.is_ready() && it.measured.is_some()));
        let Some((wanted, reason)) = shortage(survey, roster, &serving) else {
            if !self.add_slack(survey, transaction, roster, &serving) {
                shrink(survey, transaction, job, &serving);
            }
            return Ok(());
        };
        self.make_up(survey, transaction, job, wanted, reason)
    }

    /// Adds replicas while batch work waits and the job's tail leaves little room for it. Returns whether it did.
    fn add_slack(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
        serving: &[&Replica],
    ) -> bool {
        let job = roster.job;
        let reason = "batch tasks are queued, and less busy replicas can bear more of them";
        survey.ledger.counts().queued > 0
            && !job.has_volumes()
            && is_quiet(survey, roster)
            && survey.replicas_for_slack(job, serving).is_some_and(|wanted| {
                self.add_replicas(survey, transaction, job, (job.current.cpu, wanted), reason)
            })
    }

    /// Adds the replicas that a surge needs while others are being replaced. Old replicas serve too, and a
    /// new version is held to the rate that the last good one has shown, so a slow version adds none.
    pub(super) fn meet_surge(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let job = roster.job;
        let Some(good) = job.stable().filter(|_| !job.has_volumes()) else { return Ok(()) };
        let replicas = roster.filled().chain(roster.outgoing().map(|(it, _)| it));
        // Some replica has always just begun to serve, so it is left out and not waited for.
        let serving = Vec::from_iter(replicas.filter(|it| survey.could_show_a_surge(it)));
        match survey.overload(job, good, &serving).and_then(|it| relief(survey, roster, it)) {
            Some((wanted, reason)) => self.make_up(survey, transaction, job, wanted, reason),
            None => Ok(()),
        }
    }

    /// Grows the job towards `wanted` replicas, or says why it cannot.
    fn make_up(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        wanted: u32,
        reason: String,
    ) -> Result<(), String> {
        if self.add_replicas(survey, transaction, job, (job.current.cpu, wanted), &reason) {
            return Ok(());
        }
        note(transaction, job, Scaling { spare: None, ..job.scaling() });
        Err(match job.current.replicas < max_replicas(job) {
            true if let Err(quota) =
                survey.ledger.check_size(job, job.current.cpu, job.current.replicas + 1) =>
            {
                format!("{reason}; {quota}")
            }
            true => format!("{reason}; no host has room for another replica"),
            false => format!(
                "{reason}; raise `max_replicas` if the cause is load, and not a slow route or dependency"
            ),
        })
    }

    /// Brings the job as near to `wanted` replicas of `cpu` as its limit and the hosts allow. Returns whether it grew.
    pub(super) fn add_replicas(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        (cpu, wanted): (Millicores, u32),
        reason: &str,
    ) -> bool {
        let (before, mut wanted) = (job.current.replicas, wanted.min(max_replicas(job)));
        while wanted > before {
            let opening = |index| Opening { index, replaces: None, reason: Some(reason.into()) };
            let openings = Vec::from_iter((before..wanted).map(opening));
            let Err(fitting) = self.grow(survey, transaction, job, (cpu, wanted), &openings) else {
                let Scaling { shrunk, regrets, .. } = job.scaling();
                let is_soon = |at| survey.since(at) < REGRET_SPELLS * calm_spell(job.scaling());
                let regrets =
                    shrunk.map_or(
                        regrets,
                        |(at, _)| if is_soon(at) { regrets.saturating_add(1) } else { 0 },
                    );
                note(transaction, job, Scaling { regrets, ..Scaling::default() });
                return true;
            };
            wanted = (before + fitting).min(wanted - 1);
        }
        false
    }
}

/// How many replicas it takes to serve `rate` with `each`.
fn needed(survey: &Survey, job: &Job, rate: f32, each: f32) -> u32 {
    let replicas = job.current.replicas;
    // Replicas with volumes are never removed again, so they come one at a time.
    match job.has_volumes() || replicas >= max_replicas(job) {
        true => replicas + 1,
        false => survey.replicas_for(job.spec(), rate, each).unwrap_or(replicas + 1),
    }
}

/// How many replicas would end the `overload`, and why, unless about as many are on their way.
fn relief(survey: &Survey, roster: &Roster, overload: Overload) -> Option<(u32, String)> {
    let wanted = needed(survey, roster.job, overload.offered, overload.each);
    // Chance alone must not add a few more each second.
    let coming = roster.filled().filter(|it| !it.is_ready()).count();
    let added = coming.saturating_sub(roster.outgoing().count()) as u32;
    (wanted > roster.job.current.replicas + added / 2).then_some((wanted, overload.reason))
}

/// How many replicas the job should have and why, if it has too few.
fn shortage(survey: &Survey, roster: &Roster, serving: &[&Replica]) -> Option<(u32, String)> {
    let (job, replicas) = (roster.job, roster.job.current.replicas);
    let promise = job.spec().template.promise.as_ref()?;
    let is_quiet = is_quiet(survey, roster);
    if let Some((at, before)) = job.scaling().shrunk.filter(|(at, _)| *at > job.declared)
        && survey.since(at) < CALM
        && Survey::is_late(serving)
    {
        return Some((before, "requests are late since replicas were removed".into()));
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
        return Some((needed(survey, job, promise.rate as f32, most).max(replicas + 1), reason));
    }
    let at_limit = roster.filled().find(|it| it.is_breaching() && it.is_saturated())?;
    Some((replicas + 1, describe(at_limit)))
}

/// Removes the added replicas that were not needed at any time in a calm spell.
fn shrink(survey: &Survey, transaction: &mut Transaction, job: &Job, serving: &[&Replica]) {
    let (replicas, now) = (job.current.replicas, survey.ledger.stamp().steady);
    let has_added = replicas > job.spec().shape.count() && !job.has_volumes();
    let enough = if has_added {
        survey.replicas_enough(job, serving).max(survey.replicas_keeping_slack(job, serving))
    } else {
        replicas
    };
    let earlier = job.scaling().spare.filter(|(since, _)| *since > job.declared);
    let (since, most) = earlier.unwrap_or((now, enough));
    let most = if survey.since(since) < EBBING { enough } else { most.max(enough) };
    let spare = (most < replicas).then_some((since, most));
    if spare.is_none() || survey.since(since) < EBBING + calm_spell(job.scaling()) {
        return note(transaction, job, Scaling { spare, ..job.scaling() });
    }
    let reason = format!(
        "{} in place of {replicas}: for {} s neither its traffic nor its promise has needed more",
        counted(most, "replica"),
        calm_spell(job.scaling()).as_secs()
    );
    let size = JobChange::Size { job: job.id, cpu: job.current.cpu, replicas: most, reason };
    if transaction.push(Change::Job(size)).is_ok() {
        note(
            transaction,
            job,
            Scaling { spare: None, shrunk: Some((now, replicas)), ..job.scaling() },
        );
    }
}

fn note(transaction: &mut Transaction, job: &Job, scaling: Scaling) {
    if scaling != job.scaling() {
        step(transaction, Change::Job(JobChange::NoteScaling { job: job.id, scaling }));
    }
}

//! Brings a service to its `width`: up at once, and down only after a calm spell.

use std::time::Duration;

use tailbound_ledger::{Change, Job, JobChange, Scaling, Transaction};
use tailbound_model::{Millicores, counted};

use super::{
    roster::Roster,
    sizing::set_size,
    step,
    width::{Width, width},
};
use crate::{Planner, Survey, capacity::reservation, measured::KEPT_WINDOWS, placement::Opening};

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
        match width(survey, roster) {
            Width::Short(wanted, reason) => {
                return self.make_up(survey, transaction, job, wanted, reason);
            }
            Width::Cramped(wanted, reason) => {
                // The same traffic is shared among more, so it takes no more CPU in all.
                let part = job.current.cpu.cores() * f64::from(job.current.replicas);
                let cpu = Millicores::from_cores(part / f64::from(wanted));
                let cpu = cpu.max(reservation(job.spec(), 0.0)).min(job.current.cpu);
                if !self.add_replicas(survey, transaction, job, (cpu, wanted), &reason) {
                    shrink(survey, transaction, job, job.current.replicas);
                }
            }
            Width::Enough(enough) if roster.is_settled() => {
                shrink(survey, transaction, job, enough)
            }
            Width::Enough(_) => {}
        }
        Ok(())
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
        Err(match job.current.replicas < job.spec().shape.most() {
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
        let (before, mut wanted) = (job.current.replicas, wanted.min(job.spec().shape.most()));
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

/// Removes the added replicas that were not needed at any time in a calm spell.
fn shrink(survey: &Survey, transaction: &mut Transaction, job: &Job, enough: u32) {
    let (replicas, now) = (job.current.replicas, survey.ledger.stamp().steady);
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
    if set_size(transaction, job, (job.current.cpu, most), reason).is_ok() {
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

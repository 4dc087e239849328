//! Sizes a guaranteed service for its promised rate, from the CPU that its requests are seen to take.

use std::time::Duration;

use tailbound_ledger::{Change, Job, Transaction};
use tailbound_model::{Millicores, Shape};
use tailbound_wire::Throttle;

use super::{roster::Roster, step};
use crate::{
    Planner, Survey,
    admit::resize,
    assess::describe,
    measured::{Replica, bad_of_last},
    placement::{Opening, Urgency, grant_openings},
};

/// A reservation is sized to be this full at the promised rate, which leaves room for bursts.
const TARGET_USE: f32 = 0.75;
/// It grows when it would be fuller than this, and shrinks when emptier than the next. The gap
/// keeps noise from resizing it, and the lower bound keeps it within 1.5 times the use.
const GROW_ABOVE: f32 = 0.85;
const SHRINK_BELOW: f32 = 0.67;
/// Too little room breaks a promise and too much only wastes it, so shrinking takes more evidence.
const GROW_WINDOWS: u32 = 8;
const SHRINK_WINDOWS: u32 = 45;
/// A resize stands for this long unless the reservation is overrun. CPU per request drifts with
/// the neighbours' use of the caches, and the means take a while to follow.
const RESIZE_INTERVAL: Duration = Duration::from_secs(60);
/// Below this, a task's scheduling weight is too small to wake it promptly on a full host.
const SMALLEST: Millicores = Millicores(250);
/// A breaching replica that uses this many cores may be limited by its own threads.
const SATURATED_CORES: f32 = 0.7;
/// The time for traffic to shift after a replica is added or moved.
const CHANGE_INTERVAL: Duration = Duration::from_secs(20);

struct Wish<'a> {
    replica: &'a Replica<'a>,
    cpu: Millicores,
    reason: String,
}

impl Planner {
    /// Resizes replicas in place, else moves one, else adds one. Says so if none of that is possible.
    pub(super) fn size(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let job = roster.job;
        let Some(promise) = &job.spec().template.promise else { return Ok(()) };
        let rate_of = |replica: &Replica| replica.measured.map_or(0.0, |(_, usage)| usage.rate);
        let measured = roster.filled().filter(|replica| rate_of(replica) > 0.0).count();
        let mean_rate = roster.filled().map(rate_of).sum::<f32>() / measured.max(1) as f32;
        let even_share = promise.rate as f32 / job.current.replicas.max(1) as f32;
        let wishes = roster.filled().filter_map(|replica| {
            // A replica that gets more than its share today will do so at the promised rate too.
            wish(survey, job, replica, even_share * (rate_of(replica) / mean_rate).max(1.0))
        });
        let unmet: Vec<_> = wishes
            .filter(|wish| {
                !resize(survey, transaction, job, wish.replica.task, wish.cpu, &wish.reason)
            })
            .collect();
        if !transaction.is_empty() {
            follow_replicas(transaction, job);
            return Ok(());
        }

        let quiet =
            roster.filled().all(|replica| survey.since(replica.task.assigned) >= CHANGE_INTERVAL);
        if let Some(Wish { replica, cpu, reason }) = unmet.into_iter().max_by_key(|wish| wish.cpu) {
            let reason = format!("{reason}; {} cannot give {cpu}", replica.host.name());
            let moved = Opening::moving(replica.task, reason.clone());
            let met = quiet
                && (self.grow(survey, transaction, job, (cpu, job.current.replicas), moved)
                    || self.add_replica(survey, transaction, job, &reason));
            return if met { Ok(()) } else { Err(reason) };
        }
        let saturated = roster.filled().find(|replica| {
            replica.is_breaching()
                && replica.measured.is_some_and(|(_, used)| used.cores >= SATURATED_CORES)
        });
        if let Some(replica) = saturated.filter(|_| quiet) {
            self.add_replica(survey, transaction, job, &describe(replica));
        }
        Ok(())
    }

    fn add_replica(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        reason: &str,
    ) -> bool {
        let index = job.current.replicas;
        let opening = Opening { index, replaces: None, reason: Some(reason.into()) };
        matches!(job.spec().shape, Shape::Service { max_replicas, .. } if index < max_replicas)
            && self.grow(survey, transaction, job, (job.current.cpu, index + 1), opening)
    }

    /// Changes the job's size and fills `opening` at that size, or does neither.
    fn grow(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        (cpu, replicas): (Millicores, u32),
        opening: Opening,
    ) -> bool {
        let mut trial = transaction.clone();
        let evidence = opening.reason.as_deref().unwrap_or_default();
        let reason = format!("{replicas} replicas of {cpu}: {evidence}");
        step(&mut trial, Change::Size { job: job.id, cpu, replicas, reason });
        let Some(grown) = trial.ledger().job(job.id).cloned() else { return false };
        let granted =
            grant_openings(survey, &mut self.rng, &mut trial, (&grown, Urgency::Owed), &[opening]);
        granted.map(|()| *transaction = trial).is_ok()
    }
}

/// The reservation that `replica` should have for `rate`, if that differs enough from what it has.
fn wish<'a>(survey: &Survey, job: &Job, replica: &'a Replica<'a>, rate: f32) -> Option<Wish<'a>> {
    let (resident, usage) = replica.measured.filter(|_| replica.is_ready())?;
    let estimate = usage.at(rate)?;
    let held = replica.task.size.cpu;
    let share = |cores: f32| cores / held.cores() as f32;
    let recent = replica.task.resized.is_some_and(|at| survey.since(at) < RESIZE_INTERVAL);
    if recent && share(estimate.low) <= 1.0 {
        return None;
    }
    let calm = || {
        bad_of_last(resident, SHRINK_WINDOWS) <= 2
            && survey.digest(replica.host).is_some_and(|digest| digest.throttle != Throttle::Floor)
    };
    let cores = if usage.windows >= GROW_WINDOWS && share(estimate.low) > GROW_ABOVE {
        estimate.low
    } else if usage.windows >= SHRINK_WINDOWS && share(estimate.high) < SHRINK_BELOW && calm() {
        estimate.high
    } else {
        return None;
    };
    let cpu = Millicores(((cores / TARGET_USE * 100.0).ceil() as u32).saturating_mul(10));
    let cpu = cpu.max(SMALLEST.min(job.spec().cpu));
    let reason = || {
        format!(
            "task {} used {:.2} cores for {:.0} requests a second over {} windows, so its {rate:.0} promised take {cores:.2}; \
             it needs {cpu} in place of {held}",
            replica.task.id, usage.cores, usage.rate, usage.windows
        )
    };
    (cpu != held).then(|| Wish { replica, cpu, reason: reason() })
}

/// Lets new replicas start at the median of the present ones' reservations.
fn follow_replicas(transaction: &mut Transaction, job: &Job) {
    let Some(resized) = transaction.ledger().job(job.id) else { return };
    let tasks = transaction.ledger().tasks_of(resized).filter(|(task, _)| job.is_current(task));
    let mut sizes: Vec<_> = tasks.map(|(task, _)| task.size.cpu).collect();
    sizes.sort_unstable();
    if let Some(&cpu) = sizes.get(sizes.len() / 2).filter(|cpu| **cpu != job.current.cpu) {
        let reason = format!("new replicas reserve {cpu}, the median of the measured ones");
        step(
            transaction,
            Change::Size { job: job.id, cpu, replicas: job.current.replicas, reason },
        );
    }
}

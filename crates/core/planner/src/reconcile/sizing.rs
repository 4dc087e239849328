//! Gets a guaranteed service the CPU that its replicas should have: in place, elsewhere, or as more replicas.

use std::time::Duration;

use tailbound_ledger::{Change, Job, Transaction};
use tailbound_model::{Millicores, Shape, counted};

use super::{
    precedence::{is_set_aside, take_precedence},
    roster::Roster,
    step,
    wish::wish,
};
use crate::{
    Planner, Survey,
    admit::resize,
    assess::describe,
    measured::{Replica, even_rate},
    placement::{Opening, Urgency, grant_openings},
    twins,
};

/// A breaching replica that uses this many cores may be limited by its own threads.
const SATURATED_CORES: f32 = 0.7;
/// The time for traffic to shift after a replica is added or moved.
const CHANGE_INTERVAL: Duration = Duration::from_secs(20);

impl Planner {
    /// Resizes replicas in place, else moves one, else adds one, else takes the room of newer
    /// services. Says so if none of that is possible.
    pub(super) fn size(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let job = roster.job;
        let Some(promise) = &job.spec().template.promise else { return Ok(()) };
        follow_twins(survey, transaction, roster);
        if !transaction.is_empty() {
            return Ok(());
        }
        let rate_of =
            |replica: &Replica| replica.measured.map_or(0.0, |(_, usage)| usage.recent.rate);
        let measured = roster.filled().filter(|replica| rate_of(replica) > 0.0).count();
        let mean_rate = roster.filled().map(rate_of).sum::<f32>() / measured.max(1) as f32;
        let even_share = even_rate(promise, job.current.replicas);
        let wishes = roster.filled().filter_map(|replica| {
            // A replica that gets more than its share today will do so at the promised rate too.
            wish(survey, job, replica, even_share * (rate_of(replica) / mean_rate).max(1.0))
        });
        let unmet: Vec<_> = wishes
            .filter_map(|wish| {
                let resized =
                    resize(survey, transaction, job, wish.replica.task, wish.cpu, &wish.reason);
                Some((resized.err()?, wish))
            })
            .collect();
        if !transaction.is_empty() {
            if measured > 0 {
                follow_replicas(transaction, job);
            }
            return Ok(());
        }

        let quiet =
            roster.filled().all(|replica| survey.since(replica.task.assigned) >= CHANGE_INTERVAL);
        let pressing = unmet.iter().filter(|(_, wish)| wish.worth_a_move);
        if let Some((obstacle, wish)) = pressing.max_by_key(|(_, wish)| wish.cpu) {
            let reason = format!("{}; {obstacle}", wish.reason);
            let moved = Opening::moving(wish.replica.task, reason.clone());
            if quiet
                && (self.grow(survey, transaction, job, (wish.cpu, job.current.replicas), moved)
                    || self.add_replica_for(survey, transaction, job, wish.cpu, &reason))
            {
                return Ok(());
            }
            let mut outgrown = unmet.iter().filter(|(_, wish)| wish.outgrown);
            if outgrown.any(|(_, wish)| take_precedence(survey, transaction, job, wish)) {
                follow_replicas(transaction, job);
                return Ok(());
            }
            return Err(reason);
        }
        let saturated = roster.filled().find(|replica| {
            replica.is_breaching()
                && replica.measured.is_some_and(|(_, used)| used.recent.cores >= SATURATED_CORES)
        });
        if let Some(replica) = saturated.filter(|_| quiet) {
            self.add_replica(survey, transaction, job, job.current.cpu, &describe(replica));
        }
        Ok(())
    }

    /// Adds a replica to a job whose present ones `need` more than they can have. It is sized for its
    /// part of the traffic, or failing that for its part once the job has all the replicas that it may.
    fn add_replica_for(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        need: Millicores,
        reason: &str,
    ) -> bool {
        let Shape::Service { max_replicas, .. } = job.spec().shape else { return false };
        let replicas = job.current.replicas;
        [replicas + 1, max_replicas].into_iter().any(|count| {
            let part =
                Millicores::from_cores(need.cores() * f64::from(replicas) / f64::from(count));
            self.add_replica(survey, transaction, job, part.max(job.spec().cpu), reason)
        })
    }

    fn add_replica(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        cpu: Millicores,
        reason: &str,
    ) -> bool {
        let index = job.current.replicas;
        let opening = Opening { index, replaces: None, reason: Some(reason.into()) };
        matches!(job.spec().shape, Shape::Service { max_replicas, .. } if index < max_replicas)
            && self.grow(survey, transaction, job, (cpu, index + 1), opening)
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
        let reason = format!("{} of {cpu}: {evidence}", counted(replicas, "replica"));
        step(&mut trial, Change::Size { job: job.id, cpu, replicas, reason });
        let Some(grown) = trial.ledger().job(job.id).cloned() else { return false };
        let granted =
            grant_openings(survey, &mut self.rng, &mut trial, (&grown, Urgency::Owed), &[opening]);
        granted.map(|()| *transaction = trial).is_ok()
    }
}

/// Gives a service that has had too little traffic to be sized the size that its twins were found to need.
fn follow_twins(survey: &Survey, transaction: &mut Transaction, roster: &Roster) {
    let job = roster.job;
    let untried = |replica: &Replica| {
        let usage = replica.measured.map(|(_, usage)| usage);
        usage.is_some_and(|usage| survey.use_at_promised_rate(replica.task, usage).is_none())
    };
    if !job.is_resized()
        && job.current.replicas == job.spec().shape.count()
        && roster.filled().all(untried)
        && let Some(lesson) = twins::lesson(survey, job.spec())
    {
        step(transaction, lesson.for_job(job));
    }
}

/// Lets new replicas start at the median of the present ones' reservations.
fn follow_replicas(transaction: &mut Transaction, job: &Job) {
    let Some(resized) = transaction.ledger().job(job.id) else { return };
    let tasks = transaction.ledger().tasks_of(resized);
    let tasks = tasks.filter(|(task, _)| job.is_current(task) && !is_set_aside(task));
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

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
    capacity::{Losses, Model, Range, even_rate},
    measured::Replica,
    placement::{Opening, USE_TOLERANCE, Urgency, grant_openings},
};

/// The time for traffic to shift after a replica is added or moved.
const CHANGE_INTERVAL: Duration = Duration::from_secs(20);
/// A breach of this many windows has outlasted its host's controller.
const BACKLOG_WINDOWS: u8 = 16;
/// Traffic this many times a rate that has held is more than that, beyond chance.
const NEW_RATE: f32 = 1.05;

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
        let (losses, replicas) = (Losses::of(survey.ledger, job), job.current.replicas);
        let duty = even_rate(promise, losses.survivors(replicas));
        let model = survey.model(job);
        let cores = model.and_then(|model| model.cores(duty));
        if cores.is_none() {
            follow_twin(survey, transaction, job, duty);
        }
        if !transaction.is_empty() {
            return Ok(());
        }
        let Some(model) = model else {
            return self.relieve(survey, transaction, roster, backlog(survey, roster));
        };
        let used =
            |replica: &Replica| replica.measured.map_or(0.0, |(_, usage)| usage.recent.cores);
        let measured = roster.filled().filter(|replica| used(replica) > 0.0).count();
        let mean_use = roster.filled().map(used).sum::<f32>() / measured.max(1) as f32;
        let wishes = roster.filled().filter_map(|replica| {
            let rate = even_rate(promise, losses.survivors_beside(replicas, replica.host.id));
            let Range { low, high } = if rate == duty { cores } else { model.cores(rate) }?;
            // One that gets more than its share today, or is on a slower host, will at the promised rate too.
            let is_warm = replica.measured.is_some_and(|(_, usage)| usage.cold() <= 1.0);
            let excess = Some(used(replica) / mean_use).filter(|it| is_warm && *it > USE_TOLERANCE);
            let [low, high] = [low, high].map(|cores| cores * excess.unwrap_or(1.0));
            wish(survey, (job, model), replica, (rate, Range { low, high }))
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

        let pressing = unmet.iter().filter(|(_, wish)| wish.worth_a_move);
        if let Some((obstacle, wish)) = pressing.max_by_key(|(_, wish)| wish.cpu) {
            let reason = format!("{}; {obstacle}", wish.reason);
            let moved = Opening::moving(wish.replica.task, reason.clone());
            if is_quiet(survey, roster)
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
        // More cores do not lift these limits, and more replicas do.
        let ceiling = model.ceiling(f32::INFINITY);
        let is_at_limit = |replica: &&Replica| replica.is_breaching() && replica.is_saturated();
        let reason = ceiling.filter(|(most, _)| duty > *most).map(|(_, limit)| {
            format!("a replica may have to serve {duty:.0} requests a second, and {limit}")
        });
        let reason = reason.or_else(|| roster.filled().find(is_at_limit).map(describe));
        self.relieve(survey, transaction, roster, reason.or_else(|| backlog(survey, roster)))
    }

    /// Adds a replica if there is a `reason`. Says so if it cannot.
    fn relieve(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
        reason: Option<String>,
    ) -> Result<(), String> {
        let job = roster.job;
        let Some(reason) = reason.filter(|_| is_quiet(survey, roster)) else { return Ok(()) };
        if self.add_replica(survey, transaction, job, job.current.cpu, &reason) {
            return Ok(());
        }
        Err(match job.spec().shape {
            Shape::Service { max_replicas, .. } if job.current.replicas < max_replicas => {
                format!("{reason}; no host has room for another replica")
            }
            _ => format!("{reason}; raise `max_replicas` if more replicas would help"),
        })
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

fn is_quiet(survey: &Survey, roster: &Roster) -> bool {
    roster.filled().all(|replica| survey.since(replica.task.assigned) >= CHANGE_INTERVAL)
}

/// Says so if requests pile up at most replicas, at a rate that has never held. Workers that wait use
/// no CPU, so nothing else tells them from a slow dependency, and only another replica can.
fn backlog(survey: &Survey, roster: &Roster) -> Option<String> {
    let proof = survey.model(roster.job).and_then(|model| model.proof(f32::INFINITY));
    let is_swamped = |replica: &&Replica| {
        replica.measured.is_some_and(|(_, usage)| {
            let (rate, in_progress) = (usage.recent.rate, usage.recent.rate * usage.recent.mean);
            usage.breach.lasted >= BACKLOG_WINDOWS
                && in_progress >= 1.0
                && proof.is_none_or(|proof| rate > NEW_RATE * proof.rate)
        }) && !survey.is_pressed(replica)
    };
    let swamped = Vec::from_iter(roster.filled().filter(is_swamped));
    (2 * swamped.len() > roster.filled().count()).then(|| {
        format!("requests pile up at a rate that has never held: {}", describe(swamped[0]))
    })
}

/// Gives a service that has had too little traffic to be sized what another job of its program has shown.
fn follow_twin(survey: &Survey, transaction: &mut Transaction, job: &Job, duty: f32) {
    let (spec, version) = (job.spec(), job.current.version);
    let Some(start) = survey.lesson(spec).and_then(|twin| survey.start_like((spec, 0), twin).ok())
    else {
        return;
    };
    let (Some(guess), Some(promise)) = (start.profile, &spec.template.promise) else { return };
    let mut profile = job.current.profile.as_deref().cloned().unwrap_or_default();
    let top = profile.points.last().map_or(0.0, |point| point.rate);
    profile.points.extend(guess.points.iter().filter(|point| point.rate > top));
    if Model::new(&profile, promise).cores(duty).is_none() {
        return;
    }
    step(
        transaction,
        Change::Learn { job: job.id, version, profile: profile.into(), vouch: false },
    );
    if let Some(reason) = start.evidence {
        let (cpu, replicas) = (start.sizes[0], job.current.replicas);
        let reason = format!("replicas reserve {cpu} until they are measured. {reason}");
        step(transaction, Change::Size { job: job.id, cpu, replicas, reason });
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

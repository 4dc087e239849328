//! Gets a guaranteed service the CPU that its replicas should have: in place, elsewhere, or as more replicas.

use std::time::Duration;

use tailbound_ledger::{Change, Conflict, Job, JobChange, Transaction};
use tailbound_model::{Millicores, counted};

use super::{
    precedence::{is_set_aside, take_precedence},
    roster::Roster,
    step,
    wish::wish,
};
use crate::{
    Planner, Survey,
    admit::resize,
    capacity::{Losses, Model, Range, even_rate},
    measured::Replica,
    placement::{Opening, USE_TOLERANCE, Urgency, grant_openings},
};

/// The time for traffic to shift after a replica is added or moved.
pub(super) const CHANGE_INTERVAL: Duration = Duration::from_secs(20);

impl Planner {
    /// Gives the job the size and the number of replicas that it needs, or says why it cannot have them.
    pub(super) fn size(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let reserved = self.reserve_cpu(survey, transaction, roster);
        if !transaction.is_empty() {
            return reserved;
        }
        reserved.and(self.autoscale(survey, transaction, roster))
    }

    /// Resizes replicas in place, else moves one, else adds one, else takes the room of newer
    /// services. Says so if none of that is possible.
    fn reserve_cpu(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let job = roster.job;
        let Some(promise) = &job.spec().template.promise else { return Ok(()) };
        let (losses, replicas) = (Losses::of(survey.ledger, job), job.current.replicas);
        let asked = survey.callers_duty(job);
        let duty_among = |survivors| even_rate(promise, survivors).max(asked(survivors));
        let duty = duty_among(losses.survivors(replicas));
        let model = survey.model(job);
        let cores = model.and_then(|model| model.cores(duty));
        if cores.is_none() {
            follow_twin(survey, transaction, job, duty);
        }
        if !transaction.is_empty() {
            return Ok(());
        }
        let Some(model) = model else {
            return Ok(());
        };
        let used =
            |replica: &Replica| replica.measured.map_or(0.0, |(_, usage)| usage.recent.cores);
        let measured = roster.filled().filter(|replica| used(replica) > 0.0).count();
        let mean_use = roster.filled().map(used).sum::<f32>() / measured.max(1) as f32;
        let wishes = roster.filled().filter_map(|replica| {
            let rate = duty_among(losses.survivors_beside(replicas, replica.host.id));
            let Range { low, high } = if rate == duty { cores } else { model.cores(rate) }?;
            // One that gets more than its share today, or is on a slower host, will at the promised rate too.
            let is_warm = replica.measured.is_some_and(|(_, usage)| usage.cold() <= 1.0);
            let excess = Some(used(replica) / mean_use).filter(|it| is_warm && *it > USE_TOLERANCE);
            let [low, high] = [low, high].map(|cores| cores * excess.unwrap_or(1.0));
            // It gets room for background work where that is free. More replicas would not share it.
            let vouched = replica.measured.filter(|_| job.vouched == Some(job.current.version));
            let background = vouched.filter(|_| excess.is_none()).map_or(0.0, |(_, usage)| {
                let cores = usage.recent.cores * survey.present_worth(replica.host);
                model.background(usage.recent.rate, usage.recent.mean, cores)
            });
            wish(survey, (job, model), replica, (rate, Range { low, high: high + background }))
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
                && (self
                    .grow(survey, transaction, job, (wish.cpu, job.current.replicas), &[moved])
                    .is_ok()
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
        let replicas = job.current.replicas;
        [replicas + 1, job.spec().shape.most()].into_iter().any(|count| {
            let part =
                Millicores::from_cores(need.cores() * f64::from(replicas) / f64::from(count));
            self.add_replicas(
                survey,
                transaction,
                job,
                (part.max(job.spec().cpu), replicas + 1),
                reason,
            )
        })
    }

    /// Changes the job's size and fills the `openings` at that size. Or it does neither, and says how many might fit.
    pub(super) fn grow(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        (cpu, replicas): (Millicores, u32),
        openings: &[Opening],
    ) -> Result<(), u32> {
        let mut trial = transaction.clone();
        let evidence = openings[0].reason.as_deref().unwrap_or_default();
        let reason = format!("{} of {cpu}: {evidence}", counted(replicas, "replica"));
        set_size(&mut trial, job, (cpu, replicas), reason)
            .map_err(|_| openings.len() as u32 / 2)?;
        let grown = trial.ledger().job(job.id).cloned().ok_or(0_u32)?;
        grant_openings(survey, &mut self.rng, &mut trial, (&grown, Urgency::Owed), openings)
            .map_err(|no_room| no_room.fitting)?;
        *transaction = trial;
        Ok(())
    }
}

/// Sets the CPU of the job's new replicas and how many it has, unless its team's quota forbids that.
pub(super) fn set_size(
    transaction: &mut Transaction,
    job: &Job,
    (cpu, replicas): (Millicores, u32),
    reason: String,
) -> Result<(), Conflict> {
    transaction.push(Change::Job(JobChange::Size { job: job.id, cpu, replicas, reason }))
}

pub(super) fn is_quiet(survey: &Survey, roster: &Roster) -> bool {
    roster.filled().all(|replica| survey.since(replica.task.assigned) >= CHANGE_INTERVAL)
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
        Change::Job(JobChange::Learn {
            job: job.id,
            version,
            profile: profile.into(),
            vouch: false,
        }),
    );
    let (cpu, replicas) = (start.sizes[0], job.current.replicas);
    if let Some(reason) = start.evidence {
        let reason = format!("replicas reserve {cpu} until they are measured. {reason}");
        let _ = set_size(transaction, job, (cpu, replicas), reason);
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
        let _ = set_size(transaction, job, (cpu, job.current.replicas), reason);
    }
}

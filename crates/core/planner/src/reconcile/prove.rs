//! Holds a new version back until one of its replicas has passed its load test.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{
    Afterwards, Change, Job, JobChange, Rollout, RolloutChange, Standing, Transaction, Trial,
};
use tailbound_model::{Origin, Profile, Shape, grouped};
use tailbound_wire::{TestEnd, TestResult};

use super::{judgement::Fault, roster::Roster, step};
use crate::{
    Planner, Survey,
    admit::resize,
    capacity::{Losses, Model, NO_ROOM, even_rate, merged, reservation},
    placement::{Opening, Urgency, grant_openings},
};

/// How long a host has for a test, beyond the job's warm-up. It runs them one at a time.
const DEADLINE: Duration = Duration::from_secs(600);

impl Planner {
    /// Orders the test, and acts on its result. Returns whether the rollout must wait for it.
    pub(super) fn run_load_test(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<bool, Fault> {
        let job = roster.job;
        // A first version that has failed is tested all the same, if it comes up after all.
        let is_first = job.stable().is_none() && !roster.has_outdated();
        if !job.current.untested || job.rollout == Rollout::Failed && !is_first {
            return Ok(false);
        }
        let present = || roster.newest().filter(|it| it.host.standing == Standing::Present);
        let under_test = present().find_map(|it| match it.task.trial.as_ref()? {
            Trial::Waiting => None,
            trial => Some((it, trial)),
        });
        let failure = match under_test {
            Some((_, Trial::Done(result))) => {
                self.conclude(survey, transaction, roster, result).err()
            }
            Some((replica, Trial::Driven(at))) => {
                let cause = replica.task.trouble().unwrap_or("it gave no result");
                (replica.task.restarts > 1 && replica.task.since > *at
                    || survey.since(*at) > DEADLINE + job.spec().template.warmup)
                    .then(|| {
                        format!(
                            "task {} did not get through its load test: {cause}",
                            replica.task.id
                        )
                    })
            }
            _ => {
                // The host with the most room gives the most telling test.
                let ready = present().filter(|it| it.task.passes_checks(it.host));
                let Some(chosen) = ready.max_by_key(|it| it.host.free().cpu) else {
                    return Ok(false);
                };
                step(transaction, Change::Rollout(RolloutChange::Drive(chosen.task.reference())));
                None
            }
        };
        failure
            .map(if is_first { Fault::FirstPromise } else { Fault::Version })
            .map_or(Ok(true), Err)
    }

    /// Sizes the version by its test and publishes it, or says why its promise cannot be kept.
    fn conclude(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
        result: &TestResult,
    ) -> Result<(), String> {
        let (job, spec, version) = (roster.job, roster.job.spec(), roster.job.current.version);
        let (Some(promise), Shape::Service { max_replicas, .. }) =
            (&spec.template.promise, &spec.shape)
        else {
            return Ok(());
        };
        if let TestEnd::Failing(cause) = &result.end {
            return Err(format!("its load test cannot run: {cause}"));
        }
        // The test replaces guesses and earlier tests, but real requests know their cost best.
        let known = job.current.profile.as_deref().cloned().unwrap_or_default();
        let mut traffic = Profile { workers: None, ..known.clone() };
        traffic.points.retain(|point| point.held && point.origin == Origin::Traffic);
        let tested = Profile { random_arrivals: true, ..merged(&result.profile, traffic, promise) };
        let profile = Arc::new(if result.profile.points.is_empty() { known } else { tested });
        step(
            transaction,
            Change::Job(JobChange::Learn {
                job: job.id,
                version,
                profile: profile.clone(),
                vouch: false,
            }),
        );

        let model = Model::new(&profile, promise);
        let cores = Survey::least_host(roster.newest());
        let (each, mut replicas) = (model.rate(cores), job.current.replicas);
        let mut serving = Losses::survivors_for_a_deploy(survey.ledger, job);
        // A test that ended for want of room found no miss, and may still rule the rate out.
        if even_rate(promise, serving) > if model.knee().is_some() { each.low } else { each.high } {
            let enough = survey.replicas_for(spec, promise.rate as f32, each.low);
            let held =
                profile.points.iter().rfind(|point| point.held).map_or(0.0, |point| point.rate);
            // Hosts that are out for now must not keep an accepted promise from being deployed.
            let with_all = survey.survivors_with_all_back(spec, replicas);
            let is_accepted =
                job.stable().is_some_and(|it| it.spec.template.promise.as_ref() == Some(promise));
            match enough.filter(|count| count <= max_replicas) {
                Some(count) if count > replicas => {
                    (replicas, serving) = (count, survey.survivors(spec, count));
                }
                Some(_) => {}
                None if even_rate(promise, serving) <= held => {}
                None if is_accepted && even_rate(promise, with_all) <= each.low.max(held) => {
                    serving = with_all;
                }
                None => return Err(survey.out_of_reach([spec; 2], model, serving, cores)),
            }
        }
        let mut trial = transaction.clone();
        let duty = even_rate(promise, serving);
        if let Some(cores) = model.cores(duty) {
            let worth = roster.newest().map(|it| Survey::worth(it.host)).fold(1.0, f32::min);
            let cpu = reservation(spec, cores.high / worth);
            let reason = format!(
                "in its load test, {} requests a second would take {:.2} cores, so a replica needs {cpu}",
                grouped(duty as u64),
                cores.high
            );
            survey.ledger.check_size(job, cpu, replicas).map_err(|it| format!("{reason}; {it}"))?;
            step(
                &mut trial,
                Change::Job(JobChange::Size { job: job.id, cpu, replicas, reason: reason.clone() }),
            );
            self.make_room(survey, &mut trial, roster, &reason).map_err(|obstacle| {
                format!("there is no room for its promise: {obstacle} {NO_ROOM}")
            })?;
        }
        step(&mut trial, Change::Rollout(RolloutChange::Publish { job: job.id, version }));
        *transaction = trial;
        Ok(())
    }

    /// Gives every replica the job's size, in place or elsewhere, and adds those that it now lacks.
    fn make_room(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
        reason: &str,
    ) -> Result<(), String> {
        let Some(job): Option<Job> = transaction.ledger().job(roster.job.id).cloned() else {
            return Ok(());
        };
        let mut openings = Vec::new();
        // One that waits for its predecessor's room is resized once it runs.
        for replica in roster.newest().filter(|it| it.host.can_bequeath(it.task)) {
            let (task, cpu) = (replica.task, job.current.cpu);
            let mut trial = transaction.clone();
            let fits = resize(survey, &mut trial, &job, task, cpu, reason).is_ok() && {
                let host = trial.ledger().host(task.host);
                // Beside the version that it replaces, a host is fuller than it will stay.
                !roster.surplus.is_empty()
                    || survey.of(trial.ledger()).headroom(host) <= host.free().cpu
            };
            if fits {
                *transaction = trial;
            } else {
                openings.push(Opening::moving(task, reason.into()));
            }
        }
        let added = roster.job.current.replicas..job.current.replicas;
        openings.extend(added.map(|index| Opening {
            index,
            replaces: None,
            reason: Some(reason.into()),
        }));
        let leaving: Vec<_> = openings.iter().filter_map(|opening| opening.replaces).collect();
        let size = job.current.cpu;
        grant_openings(survey, &mut self.rng, transaction, (&job, Urgency::New), &openings)
            .map_err(|_| format!("{reason}, and no host has that much to give."))?;
        for task in leaving {
            let (afterwards, reason) =
                (Afterwards::Nothing, format!("its host cannot give {size}"));
            step(transaction, Change::Job(JobChange::StopTask { task, afterwards, reason }));
        }
        Ok(())
    }
}

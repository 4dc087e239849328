//! Adds up what the promises of a job's callers ask of it.

use std::collections::BTreeMap;

use tailbound_ledger::{Fanout, Job};
use tailbound_model::{JobId, JobKey, JobSpec, Shape};

use crate::{Survey, capacity::even_rate};

/// A promise is carried through this many calls.
pub(super) const MAX_DEPTH: usize = 8;
/// Counted calls are a little noisy, so a demand is over a rate only beyond this many times it.
pub(super) const SLACK: f32 = 1.05;

/// Requests a second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Demand {
    pub(super) all: f32,
    /// The part that rests on no estimate. Only this can refuse a promise.
    pub(super) sure: f32,
}

impl Demand {
    pub(super) fn through(self, fanout: Fanout) -> Self {
        let sure = if fanout.is_estimate { 0.0 } else { self.sure * fanout.calls };
        Self { all: self.all * fanout.calls, sure }
    }

    pub(super) fn and(self, other: Self) -> Self {
        Self { all: self.all + other.all, sure: self.sure + other.sure }
    }
}

/// The demands as they are, or as they would be with one job's file changed.
pub(super) struct Demands<'s, 'a> {
    survey: &'s Survey<'a>,
    changed: Option<&'s JobSpec>,
    /// What each job may have to serve.
    loads: BTreeMap<JobId, Demand>,
}

impl<'s, 'a> Demands<'s, 'a> {
    pub(super) fn new(survey: &'s Survey<'a>, changed: Option<&'s JobSpec>) -> Self {
        Self { survey, changed, loads: BTreeMap::new() }
    }

    /// The sum over the callers of `job`.
    pub(super) fn on(&mut self, job: &'a Job) -> Demand {
        self.loads.clear();
        self.loads.insert(job.id, self.promised(job));
        self.sum(job, MAX_DEPTH)
    }

    fn spec_of<'j>(&self, job: &'j Job) -> &'j JobSpec
    where
        's: 'j,
    {
        self.changed.filter(|it| it.name == *job.name()).unwrap_or(job.spec())
    }

    fn promised(&self, job: &Job) -> Demand {
        let rate = self.spec_of(job).template.promise.as_ref().map_or(0.0, |it| it.rate as f32);
        Demand { all: rate, sure: rate }
    }

    fn sum(&mut self, job: &'a Job, depth: usize) -> Demand {
        let mut sum = Demand::default();
        for caller in self.survey.ledger.callers(job).filter(|it| it.id != job.id) {
            let spec = self.spec_of(caller);
            let mut names = spec.template.calling.calls.iter();
            let still_calls = names.any(|it| spec.name.resolve(it) == *job.name());
            if let Some(fanout) = caller.fanout(job.id).filter(|_| still_calls) {
                sum = sum.and(self.load(caller, depth).through(fanout));
            }
        }
        sum
    }

    /// The greater of its own promise and its callers'. Calls that come round in a cycle are among the
    /// requests that a job promises, so the second time it counts at its own promise.
    fn load(&mut self, job: &'a Job, depth: usize) -> Demand {
        if let Some(known) = self.loads.get(&job.id) {
            return *known;
        }
        let own = self.promised(job);
        self.loads.insert(job.id, own);
        let asked = if depth > 1 { self.sum(job, depth - 1) } else { own };
        let load = Demand { all: own.all.max(asked.all), sure: own.sure.max(asked.sure) };
        self.loads.insert(job.id, load);
        load
    }
}

/// What the promises of its callers need of a job that may grow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    /// Their requests a second.
    pub(crate) rate: f32,
    /// What one replica is given of that: its part of the job's own promise, or more if that has held.
    pub(crate) each: f32,
    /// No more than `max_replicas`.
    pub(crate) replicas: u32,
}

impl<'a> Survey<'a> {
    /// The names in the `calls` of `spec`, each with its service if that runs.
    pub(crate) fn callees(&self, spec: &JobSpec) -> Vec<(JobKey, Option<&'a Job>)> {
        let names = spec.template.calling.calls.iter().map(|it| spec.name.resolve(it));
        let with_job = |name: JobKey| {
            let job = self.ledger.job_named(name.as_str()).filter(|it| it.serves());
            (name, job)
        };
        names.filter(|it| *it != spec.name).map(with_job).collect()
    }

    /// The requests a second that its callers' promises ask of `job`, if that is more than it promises.
    pub(crate) fn callers_rate(&self, job: &'a Job) -> Option<f32> {
        let promised = job.spec().template.promise.as_ref()?.rate as f32;
        Some(Demands::new(self, None).on(job).all).filter(|it| *it > SLACK * promised)
    }

    /// What its callers need of `job`, if it may grow and that is more than it promises. A replica with
    /// volumes is never removed, so another job's file adds none.
    pub(crate) fn callers_need(&self, job: &'a Job) -> Option<Need> {
        let (spec, promise) = (job.spec(), job.spec().template.promise.as_ref()?);
        let Shape::Service { replicas, max_replicas } = spec.shape else { return None };
        if max_replicas <= replicas || job.has_volumes() {
            return None;
        }
        let rate = self.callers_rate(job)?;
        let known = self.model(job).map(|it| it.rate(self.room(job).low));
        let sized = even_rate(promise, self.survivors(spec, replicas));
        let each =
            known.map_or(sized, |it| if sized < it.high { sized.max(it.low) } else { it.low });
        let wanted = self.replicas_for(spec, rate / SLACK, each).unwrap_or(max_replicas);
        Some(Need { rate, each, replicas: wanted.min(max_replicas) })
    }

    /// The requests a second that the callers' promises ask of each of the job's `survivors`.
    pub(crate) fn callers_duty(&self, job: &'a Job) -> impl Fn(u32) -> f32 + use<> {
        let need = self.callers_need(job);
        move |survivors| need.map_or(0.0, |it| (it.rate / survivors as f32).min(it.each))
    }
}

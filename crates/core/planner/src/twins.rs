//! What is known of a service that has had no traffic: the size of others that run the same program.
//!
//! Without this, each copy of a job file would be admitted on the same wrong guess.

use std::fmt;

use tailbound_ledger::{Change, Job};
use tailbound_model::{JobSpec, Millicores, Template};

use crate::{Survey, measured::even_rate};

/// The most resized services of one command that are looked at.
const MAX_TWINS: usize = 16;

/// The `cpu` that a service should have, going by a twin.
pub(crate) struct Lesson<'a> {
    pub(crate) cpu: Millicores,
    twin: &'a Job,
}

impl Lesson<'_> {
    /// The change that gives `job` this size.
    pub(crate) fn for_job(&self, job: &Job) -> Change {
        let reason = format!("replicas reserve {} until they are measured, since {self}", self.cpu);
        Change::Size { job: job.id, cpu: self.cpu, replicas: job.current.replicas, reason }
    }
}

impl fmt::Display for Lesson<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, sized, declared) =
            (self.twin.name(), self.twin.current.cpu, self.twin.spec().cpu);
        write!(f, "{name} runs the same program, and was sized at {sized} in place of {declared}")
    }
}

pub(crate) fn is_same_program(ours: &Template, theirs: &Template) -> bool {
    (&theirs.command, &theirs.image) == (&ours.command, &ours.image)
        && (&theirs.env, &theirs.secrets) == (&ours.env, &ours.secrets)
}

/// The twins of `ours` that do not reserve what they declared, oldest first.
pub(crate) fn resized<'a>(survey: &Survey<'a>, ours: &Template) -> impl Iterator<Item = &'a Job> {
    let same_command = survey.ledger.resized(&ours.command).take(MAX_TWINS);
    same_command.filter(|twin| is_same_program(ours, &twin.spec().template))
}

/// The median of what the twins of `spec` teach, if that is not what it declares.
pub(crate) fn lesson<'a>(survey: &Survey<'a>, spec: &JobSpec) -> Option<Lesson<'a>> {
    let twins = resized(survey, &spec.template);
    let lessons = twins.filter_map(|twin| Some(Lesson { cpu: need_going_by(twin, spec)?, twin }));
    let lessons: Vec<_> = lessons.collect();
    let mut sizes: Vec<_> = lessons.iter().map(|lesson| lesson.cpu).collect();
    sizes.sort_unstable();
    let median = *sizes.get(sizes.len() / 2).filter(|cpu| **cpu != spec.cpu)?;
    // The oldest of that size is the one that was measured, and did not just follow it.
    lessons.into_iter().find(|lesson| lesson.cpu == median)
}

/// What a replica of `spec` needs if it behaves like those of `job`, where they tell.
pub(crate) fn need_going_by(job: &Job, spec: &JobSpec) -> Option<Millicores> {
    let (ours, theirs) = (spec.template.promise.as_ref()?, job.spec().template.promise.as_ref()?);
    let share = even_rate(ours, spec.shape.count()) / even_rate(theirs, job.current.replicas);
    if job.current.cpu > job.spec().cpu {
        // Part of a replica's use does not grow with its rate, so a higher rate adds nothing here.
        let need = Millicores::from_cores(job.current.cpu.cores() * f64::from(share.min(1.0)));
        return Some(need.max(spec.cpu));
    }
    // An owner who declares anything else may know of a difference, so only the same guess is cut.
    let same_guess = (spec.cpu, &ours.targets, share) == (job.spec().cpu, &theirs.targets, 1.0);
    same_guess.then_some(job.current.cpu)
}

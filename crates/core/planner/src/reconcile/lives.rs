//! Judges replicas that have no `ready` check, and so are ready once they run, by how long they last.

use std::collections::BTreeSet;

use tailbound_ledger::{Job, Rollout};
use tailbound_wire::USEFUL_LIFE;

use super::{
    crashes::MAX_CRASHES,
    roster::Roster,
    verdict::{DEADLINE, is_heard, is_up_to_date},
};
use crate::{Fate, Survey, measured::Replica};

impl<'a> Survey<'a> {
    /// Why a version whose rollout has only just ended is not a success, or not yet.
    pub fn unconfirmed(&self, job: &'a Job) -> Option<Fate> {
        let completed = self.ledger.course(job).completed.filter(|_| !job.stopped)?;
        let mut tasks = self.ledger.tasks_of(job);
        // Nothing fails a first version by now, so its doubt lasts for as long as its crashes do.
        let is_open = self.since(completed) < DEADLINE
            || job.stable().is_none() && tasks.any(|(it, _)| self.ledger.cannot_stay_up(it));
        is_open.then_some(())?;
        let mut replicas = self.replicas(job);
        replicas.retain(|it| job.is_current(it.task) && it.task.assigned <= completed);
        self.lives(job, &replicas)
    }

    /// Why a job that has rolled out these `replicas` is not a success, or not yet.
    pub(crate) fn lives(&self, job: &'a Job, replicas: &[Replica]) -> Option<Fate> {
        if job.spec().template.ready.is_some() {
            return None;
        }
        let roster = Roster::new(self, job);
        let lasted = replicas.iter().filter(|it| roster.has_lasted(self, it));
        let held = BTreeSet::from_iter(lasted.map(|it| it.task.index));
        let is_open = |index| index < job.current.replicas && !held.contains(&index);
        let young = Vec::from_iter(replicas.iter().filter(|it| is_open(it.task.index)));
        // Lives that end in a hang are long, and none of them counts as having lasted.
        let hangs = |it: &Replica| {
            job.stable().is_none()
                && !roster.has_lasted(self, it)
                && job.spec().template.live.is_some()
                && self.lives_of(it).crashes >= MAX_CRASHES
        };
        if let Some(Replica { task, host, .. }) = young.iter().find(|it| hangs(it)) {
            return Some(Fate::Failed(format!(
                "{0} does not stay up: task {1} on {2} keeps failing its `live` check; see `tailbound logs {0}`",
                job.name(),
                task.id,
                host.name()
            )));
        }
        let mut dying = young.iter().filter(|it| roster.cannot_stay_up(self, it));
        // The planner may yet fail the version. A client that was told first could submit the next in
        // between, and this one would then be kept as good.
        let doubtful =
            roster.filled().filter(|it| is_open(it.task.index) || roster.cannot_stay_up(self, it));
        let awaits_verdict = self.ledger.is_watched(job)
            && (2 * doubtful.count() > roster.holders.len() || roster.is_new_template(self));
        if !awaits_verdict && let Some(evidence) = dying.find_map(|it| roster.crash_loop(self, it))
        {
            return Some(Fate::Failed(format!("{} does not stay up: {evidence}", job.name())));
        }
        let unheard = young.iter().find(|it| self.fresh(it.host).is_none());
        let unheard = unheard.map(|Replica { task, host, .. }| {
            format!("; {} has not said how task {} is doing", host.name(), task.id)
        });
        (!young.is_empty()).then(|| {
            Fate::Going(format!(
                "it has no `ready` check, so each replica must last for {} s{}",
                USEFUL_LIFE.as_secs(),
                unheard.unwrap_or_default()
            ))
        })
    }
}

impl<'a> Roster<'a> {
    /// A replica of a program that has only just rolled out, which has no check and dies too soon, with
    /// the evidence. It fails the version, as it would have done in the rollout by never being ready.
    pub(super) fn stillborn(&self, survey: &Survey) -> Option<(&Replica<'a>, String)> {
        self.dying(survey).find_map(|it| Some((it, self.crash_loop(survey, it)?)))
    }

    /// Such replicas, even while they are up for a moment. A control that came in time prolongs the watch.
    pub(super) fn dying(&self, survey: &Survey) -> impl Iterator<Item = &Replica<'a>> {
        let job = self.job;
        let moment = self.control.map_or(survey.ledger.stamp().steady, |it| it.task.assigned);
        let is_open = job.spec().template.ready.is_none()
            && job.rollout == Rollout::Complete
            && survey.ledger.was_watched_at(job, moment)
            && self.is_new_template(survey)
            && !survey.excuses_crashes(job);
        self.filled().filter(move |it| {
            is_open && !self.has_lasted(survey, it) && survey.ledger.cannot_stay_up(it.task)
        })
    }

    /// Only the time until its host last watched it counts. Only the host knows the length of an earlier
    /// life, since the ledger's includes any delay of a report.
    fn has_lasted(&self, survey: &Survey, replica: &Replica) -> bool {
        let Replica { task, host, .. } = replica;
        let Some((age, digest)) = survey.age(host).zip(survey.digest(host)) else { return false };
        let lasted_before = digest.supervised.lasted.contains(&task.id)
            && is_heard(survey, replica)
            && is_up_to_date(survey, replica)
            && !self.cannot_stay_up(survey, replica);
        let needed = USEFUL_LIFE + age + digest.unwatched.of(task.id);
        lasted_before || self.stays_ready(survey, replica) && survey.since(task.since) >= needed
    }
}

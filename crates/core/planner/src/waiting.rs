//! Holds a service's new version back until the jobs in its `after` have succeeded or rolled out.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{
    Change, Command, DeferralChange, Draft, Job, JobChange, Outcome, Pending, Refusal, Rollout,
    Standing, Transaction, Turn, Waiting,
};
use tailbound_model::{JobId, JobSpec, Mono};

use crate::{Fate, Fleet, Planner, Request, Survey, admit::with_count, rollback};

/// The time between two looks at the versions that wait.
const LOOK: Duration = Duration::from_millis(500);

fn change(change: DeferralChange) -> Change {
    Change::Job(JobChange::Deferral(change))
}

impl Planner {
    /// A planner that shows what a version will do once its turn has come.
    pub fn without_waiting(self) -> Self {
        Self { defers: false, ..self }
    }

    /// Plans a request. A version that has to wait is refused now if it would be refused now.
    pub(crate) fn plan_in_turn(
        &mut self,
        survey: &Survey,
        request: &Request,
        job: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        let is_numbered = survey.ledger.numbers_waiting_versions();
        let waiting = request.job().and_then(|name| survey.ledger.waiting_version(name));
        let withdraw = |why: &str| {
            let end = if is_numbered { DeferralChange::Withdraw } else { DeferralChange::Drop };
            waiting.map(|it| change(end(it.name.clone(), why.into())))
        };
        let mut changes = match request {
            Request::Stop { .. } if job.is_none() && waiting.is_some() => Vec::new(),
            // That version is the deploy to undo.
            Request::Rollback { to: None, .. } if waiting.is_some() => {
                let changes = job.map(|job| rollback::of_waiting(survey.ledger, job)).transpose();
                changes.map_err(Refusal::Invalid)?.unwrap_or_default()
            }
            _ => self.plan(survey, request, job)?,
        };
        let declare = changes.first().filter(|it| matches!(it, Change::Job(JobChange::Declare(_))));
        match (request, declare) {
            (Request::Submit { spec }, Some(declare)) if survey.must_wait(spec)? => {
                let before = job.filter(|job| job.has_started()).map(|job| &job.file().spec);
                let diff = before.map(|it| tailbound_jobfile::summarise_diff(it, spec));
                let wait = change(match is_numbered {
                    true => DeferralChange::Wait(spec.clone(), diff.unwrap_or_default().into()),
                    false => DeferralChange::Defer(spec.clone()),
                });
                let trial = Transaction::new(survey.ledger);
                trial
                    .refusal_of(declare)
                    .or_else(|| trial.refusal_of(&wait))
                    .map_or(Ok(()), Err)?;
                if self.defers {
                    return Ok(vec![wait]);
                }
            }
            (Request::Submit { .. }, None) => {
                changes.extend(withdraw("the running version was applied"))
            }
            (Request::Stop { .. }, _) => changes.extend(withdraw("the job was stopped")),
            (Request::Rollback { .. }, Some(_)) => {
                changes.splice(..0, withdraw("the job was rolled back"));
            }
            (Request::Rollback { .. }, None) => changes.extend(withdraw("the job was rolled back")),
            (Request::Scale { job, replicas }, _) if is_numbered => {
                if waiting.is_some_and(|it| it.template.every_host) {
                    return Err(Refusal::Invalid(format!(
                        "the new version of {job} has `every_host`, and would undo this; to give it \
                         up, run `tailbound rollback {job}`"
                    )));
                }
                changes
                    .extend(waiting.map(|_| change(DeferralChange::Scale(job.clone(), *replicas))));
            }
            _ => {}
        }
        Ok(changes)
    }

    /// Looks at all that waits, and returns the jobs for which it added something to `draft`.
    pub(crate) fn review_waits(
        &mut self,
        draft: &mut Draft,
        fleet: &Fleet,
        now: Mono,
    ) -> Vec<JobId> {
        if now.since(self.reviewed) < LOOK {
            return Vec::new();
        }
        self.reviewed = now;
        let young = draft.ledger().awaited_jobs().filter(|job| job.has_yet_to_last());
        let mut jobs = Vec::from_iter(young.map(|job| job.id).chain(draft.ledger().pending_jobs()));
        jobs.retain(|id| self.release(draft, fleet, now, *id));
        jobs
    }

    /// Adds to `draft` what the job's waiting version needs, or what those that wait for the job need.
    /// Returns whether that is anything.
    pub(crate) fn release(
        &mut self,
        draft: &mut Draft,
        fleet: &Fleet,
        now: Mono,
        id: JobId,
    ) -> bool {
        let survey = Survey { ledger: draft.ledger(), fleet, now };
        if let Some(job) = survey.ledger.job(id).filter(|job| survey.ledger.is_awaited_to_last(job))
            && let Some(verdict) = survey.verdict_on_lives(job)
        {
            let (version, failure) = (job.current.version, verdict.err());
            draft.push(Change::Job(JobChange::NoteLives { job: id, version, failure }));
            return true;
        }
        let Some(Pending { waiting, by, turn }) = survey.ledger.pending(id) else { return false };
        let name = waiting.spec.name.clone();
        let job = survey.ledger.job_named(name.as_str());
        let planned = match turn {
            Turn::Later(_) => return false,
            Turn::Never(reason) => Err(Refusal::Invalid(reason)),
            // A canary needs a version that has rolled out, to be compared with.
            Turn::Come if waiting.spec.canary.is_some() && job.is_some_and(is_in_full_rollout) => {
                return false;
            }
            Turn::Come => self.start_waiting(&survey, job, &waiting),
        };
        let refusal = match planned {
            Ok(changes) => match draft.push(Command { key: None, by, changes }) {
                Outcome::Refused(refusal) => refusal,
                Outcome::Accepted(_) | Outcome::Conflict(_) => return true,
            },
            // Room and quota come and go, as measurements do after a change of leader.
            Err(lack @ (Refusal::NoRoom(_) | Refusal::OverQuota(_))) => {
                let is_news = waiting.obstacle.is_none();
                if is_news {
                    draft.push(change(DeferralChange::Block(name, lack.to_string())));
                }
                return is_news;
            }
            Err(refusal) => refusal,
        };
        draft.push(change(DeferralChange::Drop(name, refusal.to_string())));
        true
    }

    fn start_waiting(
        &mut self,
        survey: &Survey,
        job: Option<&Job>,
        Waiting { spec, count, .. }: &Waiting,
    ) -> Result<Vec<Change>, Refusal> {
        if let Some(revived) = survey.ledger.revived(spec.name.as_str()) {
            let job = revived.job_named(spec.name.as_str());
            let changes = self.deploy(&survey.of(&revived), spec.clone(), job)?;
            return Ok([vec![Change::Job(JobChange::Revive(spec.name.clone()))], changes].concat());
        }
        // A certificate may have expired meanwhile.
        if let Some(cause) = survey.unusable_certificate(spec) {
            return Err(Refusal::Invalid(format!("expose.tls: {cause}")));
        }
        let (spec, ceiling) = match job.zip(*count) {
            Some((job, count)) => with_count(job, spec, None, count),
            None => (spec.clone(), None),
        };
        let mut changes = self.deploy(survey, spec, job)?;
        if let Some(Change::Job(JobChange::Declare(declaration))) = changes.first_mut() {
            declaration.has_waited = survey.ledger.numbers_waiting_versions();
        }
        changes.extend(ceiling);
        Ok(changes)
    }
}

fn is_in_full_rollout(job: &Job) -> bool {
    matches!(job.rollout, Rollout::Rolling | Rollout::RollingBack)
        && !job.stopped
        && job.canary.is_none()
        && job.stable().is_some()
}

impl<'a> Survey<'a> {
    fn must_wait(&self, spec: &Arc<JobSpec>) -> Result<bool, Refusal> {
        if spec.shape.is_batch() || spec.after.is_empty() {
            return Ok(false);
        }
        let refuse = |text: &str| Refusal::Invalid(format!("after: {text}"));
        let dead_end = |reason| refuse(&format!("{reason}; mend that, and apply this again"));
        if self.ledger.cluster_version() < 3 {
            return Err(refuse("a service can have this only once every server has been upgraded"));
        }
        match self.ledger.turn_of(spec) {
            Turn::Come => Ok(false),
            Turn::Never(reason) => Err(dead_end(reason)),
            Turn::Later(ties) => ties.iter().try_fold(false, |waits, tie| {
                let verdict = self.ledger.yet_to_last(tie).and_then(|it| self.verdict_on_lives(it));
                Ok(verdict.transpose().map_err(dead_end)?.is_none() || waits)
            }),
        }
    }

    /// Whether the replicas of a job with no `ready` check have lasted, or why not, once that is known.
    fn verdict_on_lives(&self, job: &'a Job) -> Option<Result<(), String>> {
        let mut replicas = self.replicas(job);
        replicas.retain(|it| it.host.standing == Standing::Present && job.is_current(it.task));
        match self.lives(job, &replicas) {
            Some(Fate::Failed(reason)) => Some(Err(reason)),
            Some(_) => None,
            None => (!replicas.is_empty() || job.current.replicas == 0).then_some(Ok(())),
        }
    }
}

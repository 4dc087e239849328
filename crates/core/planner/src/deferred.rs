//! Holds a service's new version back until the jobs in its `after` have succeeded or rolled out.

use std::{sync::Arc, time::Duration};

use tailbound_ledger::{
    Change, Command, DeferralChange, DeferredState, Draft, Job, JobChange, Outcome, Refusal,
    Transaction, Turn,
};
use tailbound_model::{JobId, JobSpec, Mono};

use crate::{Fleet, Planner, Request, Survey};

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
        let waiting = request.job().filter(|name| survey.ledger.waiting_version(name).is_some());
        let drop =
            |why: &str| waiting.map(|it| change(DeferralChange::Drop(it.clone(), why.into())));
        let mut changes = match request {
            Request::Stop { .. } if job.is_none() && waiting.is_some() => Vec::new(),
            _ => self.plan(survey, request, job)?,
        };
        let declare = changes.first().filter(|it| matches!(it, Change::Job(JobChange::Declare(_))));
        match (request, declare) {
            (Request::Submit { spec }, Some(declare))
                if self.defers && must_wait(survey, spec)? =>
            {
                let refusal = Transaction::new(survey.ledger).refusal_of(declare);
                return refusal.map_or(Ok(vec![change(DeferralChange::Defer(spec.clone()))]), Err);
            }
            (Request::Submit { .. }, None) => {
                changes.extend(drop("the running version was applied"))
            }
            (Request::Stop { .. }, _) => changes.extend(drop("the job was stopped")),
            (Request::Rollback { .. }, _) => {
                changes.splice(..0, drop("the job was rolled back"));
            }
            _ => {}
        }
        Ok(changes)
    }

    /// Starts or drops each waiting version whose turn is decided, and returns those for which it did.
    pub(crate) fn review_deferred(
        &mut self,
        draft: &mut Draft,
        fleet: &Fleet,
        now: Mono,
    ) -> Vec<JobId> {
        if now.since(self.reviewed) < LOOK {
            return Vec::new();
        }
        self.reviewed = now;
        let mut waiting = Vec::from_iter(draft.ledger().waiting_versions().map(|(it, _)| it.id));
        waiting.retain(|id| self.release(draft, fleet, now, *id));
        waiting
    }

    /// Adds what the waiting version `id` needs to `draft`, and returns whether it needed anything.
    pub(crate) fn release(
        &mut self,
        draft: &mut Draft,
        fleet: &Fleet,
        now: Mono,
        id: JobId,
    ) -> bool {
        let survey = Survey { ledger: draft.ledger(), fleet, now };
        let Some((deferred, spec)) = survey.ledger.waiting_versions().find(|(it, _)| it.id == id)
        else {
            return false;
        };
        let (name, request) = (spec.name.clone(), Request::Submit { spec: spec.clone() });
        let is_blocked = matches!(deferred.state, DeferredState::Waiting(_, Some(_)));
        let command = match survey.ledger.turn_of(spec, deferred.index) {
            Turn::Later(_) => return false,
            Turn::Never(reason) => change(DeferralChange::Drop(name.clone(), reason)).into(),
            Turn::Come => {
                Command { by: deferred.by.clone(), ..self.admit(survey, &request, None, None) }
            }
        };
        // Room and quota come and go, as measurements do after a change of leader.
        let lack = match &command.changes[..] {
            [Change::Job(JobChange::RefuseRoom { no_room, .. })] => Some(no_room.to_string()),
            [Change::Job(JobChange::RefuseQuota { reason, .. })] => Some(reason.clone()),
            _ => None,
        };
        if let Some(lack) = lack {
            if !is_blocked {
                draft.push(change(DeferralChange::Block(name, lack)));
            }
            return !is_blocked;
        }
        if let Outcome::Refused(refusal) = draft.push(command) {
            draft.push(change(DeferralChange::Drop(name, refusal.to_string())));
        }
        true
    }
}

fn must_wait(survey: &Survey, spec: &Arc<JobSpec>) -> Result<bool, Refusal> {
    if spec.shape.is_batch() || spec.after.is_empty() {
        return Ok(false);
    }
    let refuse = |text: &str| Err(Refusal::Invalid(format!("after: {text}")));
    if survey.ledger.cluster_version() < 3 {
        return refuse("a service can have this only once every server has been upgraded");
    }
    match survey.ledger.turn_of(spec, u64::MAX) {
        Turn::Come => Ok(false),
        Turn::Later(_) => Ok(true),
        Turn::Never(reason) => refuse(&format!("{reason}; mend that, and apply this again")),
    }
}

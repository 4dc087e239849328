//! Judges a service's version, from its `apply` to the end of its trial. Nothing else ends a rollout.
//!
//! Load tests, hearings and controls take their own steps, and hand over what they have found.

use tailbound_ledger::{Change, Job, JobChange, Rollout, RolloutChange, Transaction};

use super::{rollout::unplaced, roster::Roster, step};
use crate::{CanaryState, Planner, Survey};

/// How a version stands that has not failed.
enum Standing {
    /// There is nothing new to say of it.
    Unchanged,
    RolledOut,
}

/// What has failed, with the evidence.
pub(super) enum Fault {
    /// The present version. The last good one is put back, though it may run the same program.
    Version(String),
    /// The present program, and so each scale and restart of it too.
    Program(String),
    /// The same, but it runs on, since an older program may not be able to read its volumes.
    ProgramWithData(String),
    /// A first version's promise. The job must not keep room for a promise that was not made.
    FirstPromise(String),
}

impl Planner {
    /// Logs the version's verdict if it has a new one, or else takes the next step towards one.
    pub(super) fn judge(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) {
        let (job, version) = (roster.job.id, roster.job.current.version);
        let settle = |failure| Change::Rollout(RolloutChange::Settle { job, version, failure });
        let change = match self.weigh(survey, transaction, roster) {
            Ok(Standing::Unchanged) => return,
            Ok(Standing::RolledOut) => settle(None),
            Err(Fault::Version(failure)) => settle(Some(failure)),
            Err(Fault::Program(failure)) => {
                Change::Rollout(RolloutChange::FailWatch { job, version, failure })
            }
            Err(Fault::ProgramWithData(evidence)) => {
                let failure = format!(
                    "{evidence}; it runs on, since it may have changed its volumes. To go back, run \
                     `tailbound rollback {}`",
                    roster.job.name()
                );
                Change::Rollout(RolloutChange::Condemn { job, version, failure })
            }
            Err(Fault::FirstPromise(failure)) => {
                step(transaction, settle(Some(failure)));
                Change::Job(JobChange::StopJob(job))
            }
        };
        step(transaction, change);
    }

    /// Hears each kind of evidence in turn, and stops at the first that has a step to take.
    fn weigh(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<Standing, Fault> {
        let job = roster.job;
        if self.run_load_test(survey, transaction, roster)? {
            return Ok(Standing::Unchanged);
        }
        self.hear_callers(survey, transaction, roster).map_err(|it| Fault::of_callers(job, it))?;
        if !transaction.is_empty() {
            return Ok(Standing::Unchanged);
        }
        if let Some(control) = &roster.control {
            self.tend_control(survey, transaction, roster, control).map_err(Fault::Program)?;
        } else if !(roster.is_suspected(survey) && self.call_control(survey, transaction, roster)) {
            roster.fault_since_rollout(survey).map_or(Ok(()), Err)?;
        }
        if !transaction.is_empty() {
            return Ok(Standing::Unchanged);
        }
        let fault = match job.rollout {
            Rollout::Complete => self.find_stillbirth(survey, transaction, roster),
            _ if roster.is_rolled_out(survey) => return Ok(Standing::RolledOut),
            // A scale or a restart would fail for the same cause, which the control has yet to show.
            _ if roster.control.is_some() => None,
            Rollout::Rolling | Rollout::RollingBack => {
                let worse = survey.canary_verdict(job).filter(|it| it.state == CanaryState::Worse);
                let evidence = (worse.map(|it| it.reason))
                    .or_else(|| self.find_failure(survey, transaction, roster))
                    .or_else(|| unplaced(survey, roster));
                evidence.map(|it| Fault::Version(it + &roster.advice().unwrap_or_default()))
            }
            Rollout::Failed => None,
        };
        fault.map_or(Ok(Standing::Unchanged), Err)
    }
}

impl Fault {
    fn of_callers(job: &Job, evidence: String) -> Self {
        match job.current.watch().since {
            None => Self::Version(evidence),
            Some(_) => Self::Program(evidence),
        }
    }
}

//! Watches a program that has rolled out, until it is proved or turns out worse than the one before.

use tailbound_ledger::{Job, Proof, Release, Rollout, Transaction};
use tailbound_model::grouped;

use super::{judgement::Fault, roster::Roster};
use crate::{
    Survey,
    measured::Replica,
    trial::{
        Contest,
        compare::{Case, requests_needed},
        describe, quantile_of,
    },
};

/// Logs the evidence, unless this visit has changed what it is about.
pub(super) fn record(survey: &Survey, transaction: &mut Transaction, roster: &Roster) {
    let job = roster.job;
    let now = transaction.ledger().job(job.id);
    if now.is_some_and(|it| it.current.watch == job.current.watch)
        && let Some(change) = roster.evidence.change(survey, job)
    {
        let _ = transaction.push(change);
    }
}

impl Roster<'_> {
    /// Whether the program has rolled out, and there is an earlier one to put back.
    pub(super) fn can_go_back(&self) -> bool {
        let job = self.job;
        // A move to other hosts is undone first.
        let has_stayed = |it: &Release| {
            job.rollout == Rollout::Complete || it.spec.require == job.spec().require
        };
        job.previous_template().and(self.evidence.watch.since).is_some()
            && job.stable().is_some_and(has_stayed)
    }

    /// The fault of a program with no control, if it has turned out worse since its rollout.
    pub(super) fn fault_since_rollout(&self, survey: &Survey) -> Option<Fault> {
        let job = self.job;
        let is_unexcused = |_: &String| !survey.excuses_crashes(job);
        if let Some(evidence) = self.early_crashes(survey).filter(is_unexcused) {
            return Some(match (survey.ledger.cluster_version(), job.rollout) {
                (1, _) | (_, Rollout::Complete) if !self.is_new_template(survey) => {
                    Fault::Version(evidence)
                }
                _ => Fault::Program(evidence),
            });
        }
        self.can_go_back().then_some(())?;
        let crashes = || self.late_crashes(survey).filter(is_unexcused);
        let evidence = self.worse_requests().or_else(crashes);
        evidence.map(if job.has_volumes() { Fault::ProgramWithData } else { Fault::Program })
    }

    /// Whether the failure of its replicas is that of a new program, and not only of a restart.
    pub(super) fn is_new_template(&self, survey: &Survey) -> bool {
        let job = self.job;
        survey.ledger.cluster_version() >= 3
            && job.stable().is_some_and(|it| it.spec.template != job.spec().template)
    }

    pub(super) fn worse_requests(&self) -> Option<String> {
        let is_open =
            self.evidence.watch.proof == Proof::Unproved && !self.evidence.watch.is_excused;
        (is_open && self.evidence.of_program() == Case::Worse)
            .then(|| format!("it did worse after its rollout: {}", self.evidence.describe()))
    }
}

impl<'a> Survey<'a> {
    /// What the job's program has yet to show, as a clause, if it has a promise and is not proved.
    pub fn unproved(&self, job: &'a Job) -> Option<String> {
        match job.current.watch().proof {
            Proof::Unproved => {}
            Proof::Worse => return Some("its program has failed its trial".into()),
            Proof::Proved | Proof::Unjudged => return None,
        }
        let (Roster { evidence, control, .. }, needed) =
            (Roster::new(self, job), requests_needed(quantile_of(job)?));
        evidence.watch.proof.eq(&Proof::Unproved).then_some(())?;
        let seen = evidence.all();
        let Contest { accused, control: its } = evidence.contest();
        let lack = match seen.requests < needed {
            _ if its.requests > 0 => describe(&accused, &its, "the earlier program's replica"),
            true => format!(
                "it has had {} of the {} requests that would prove it",
                grouped(seen.requests),
                grouped(needed)
            ),
            false => evidence.describe(),
        };
        let fate = match job.previous_template() {
            None => "",
            Some(_) if job.has_volumes() => ", and it is marked as failed if it does worse",
            Some(_) => ", and it is rolled back if it does worse",
        };
        let control = control.map(|Replica { task, .. }| {
            format!("; task {} runs version {} for comparison", task.id, job.version_of(task))
        });
        Some(format!("{lack}{fate}{}", control.unwrap_or_default()))
    }
}

//! Watches a program that has rolled out, until it is proved or turns out worse than the one before.

use tailbound_ledger::{Intent, Job, Proof, Release, Rollout, Transaction};
use tailbound_model::grouped;

use super::{
    judgement::Fault,
    roster::Roster,
    verdict::{is_heard, is_up_to_date, stays_down},
};
use crate::{
    Survey,
    measured::Replica,
    trial::{
        Contest,
        compare::{Case, crashes_more, requests_needed},
        describe, quantile_of,
    },
};

/// One crash may be a mishap.
pub(super) const MAX_CRASHES: u64 = 2;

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
    /// Whether it runs a new program whose spells of work end in a failure more often than the old one's.
    pub(super) fn has_begun_to_crash(&self, survey: &Survey, replica: &Replica) -> bool {
        let lives = survey.lives_of(replica);
        survey.ledger.counts_crashes(self.job)
            && *self.job.template_of(replica.task) == self.job.spec().template
            && survey.ledger.keeps_exiting(replica.task)
            && lives.crashes >= MAX_CRASHES
            && crashes_more(lives, self.evidence.watch.old_lives)
    }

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

    /// The evidence that it cannot stay up, whatever the cause.
    pub(super) fn crashes(&self, survey: &Survey) -> Option<String> {
        let is_new = self.is_new_template(survey) || survey.ledger.is_prolonged(self.job);
        let early = self.early_crashes(survey).filter(|_| is_new);
        early.or_else(|| self.late_crashes(survey))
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

    /// The evidence that most replicas keep exiting, in the minute after the rollout. A `scale` or the
    /// like begins that minute again, and may have failed or be unfinished.
    fn early_crashes(&self, survey: &Survey) -> Option<String> {
        let (job, ledger) = (self.job, survey.ledger);
        let fails = match job.rollout {
            Rollout::Complete => {
                let exiting = self.filled().filter(|it| self.cannot_stay_up(survey, it)).count();
                ledger.is_watched(job) && 2 * exiting > self.holders.len()
            }
            _ => ledger.fails_its_watch(job, |task| ledger.cannot_stay_up(task)),
        };
        fails.then(|| self.filled().find_map(|it| self.crash_loop(survey, it)))?
    }

    /// The evidence that the program crashes or fails its checks, in most of the places that it had at
    /// its rollout. By now an exit that is no failure, or a kill from outside, says nothing of it.
    fn late_crashes(&self, survey: &Survey) -> Option<String> {
        let (job, ledger) = (self.job, survey.ledger);
        if !ledger.counts_crashes(job) {
            return None;
        }
        let evidence = |replica: &Replica| {
            let loops = ledger.cannot_stay_up(replica.task)
                && survey.lives_of(replica).crashes > 0
                && self.evidence.watch.old_lives.crashes == 0;
            match loops || self.has_begun_to_crash(survey, replica) {
                true => self.crash_loop(survey, replica),
                false => self.unready(survey, replica),
            }
        };
        let had = job.stable().filter(|_| job.rollout != Rollout::Complete);
        let had = had.map_or(u32::MAX, |it| it.replicas).min(job.current.replicas);
        let own = self.filled().filter(|it| it.task.index < had && it.task.intent == Intent::Run);
        let (mut failing, mut first) = (0, None);
        for replica in own {
            let found = evidence(replica);
            failing += u32::from(found.is_some() || self.has_begun_to_crash(survey, replica));
            first = first.or(found);
        }
        first.filter(|_| 2 * failing > had)
    }

    /// The evidence that the replica keeps exiting, or has ceased to pass its check.
    pub(super) fn downfall(&self, survey: &Survey, replica: &Replica) -> Option<String> {
        let loops = survey.ledger.cannot_stay_up(replica.task);
        loops.then(|| self.crash_loop(survey, replica)).flatten().or(self.unready(survey, replica))
    }

    fn unready(&self, survey: &Survey, replica: &Replica) -> Option<String> {
        let Replica { task, host, .. } = replica;
        let is_known = is_heard(survey, replica) && is_up_to_date(survey, replica);
        let has_left = survey.since(host.registered) > super::verdict::deadline(self.job);
        (is_known && has_left && stays_down(survey, replica)).then(|| {
            let cause = task.trouble().map(|it| format!(": {it}")).unwrap_or_default();
            format!("task {} on {} is no longer ready{cause}", task.id, host.name())
        })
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

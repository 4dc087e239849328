//! Tells a bad program from bad times, by running a replica of an earlier program beside it.
//!
//! The program fails its trial if that control does better. A job that cannot have one is judged by
//! what its old replicas did, with the excuses in `trial/excuse.rs`.

use std::time::Duration;

use tailbound_ledger::{
    Afterwards, Change, Job, JobChange, Proof, Release, RolloutChange, Standing, Transaction, Watch,
};
use tailbound_wire::USEFUL_LIFE;

use super::{roster::Roster, step};
use crate::{
    Planner, Survey,
    measured::Replica,
    placement::grant_control,
    trial::{
        Contest,
        compare::{CONTEST_SECONDS, Case, has_recovered, is_clearly_worse, judge},
        describe, quantile_of,
    },
};

/// A control stays this long for a program that has mended by itself, since that may fail in bursts.
pub(super) const TERM: Duration = Duration::from_secs(300);
/// A host has this long to launch it.
const LAUNCH_PATIENCE: Duration = Duration::from_secs(20);

/// What a control has shown.
enum Finding {
    NothingYet,
    /// The program is worse, by this evidence.
    Guilty(String),
    /// The control goes, for this reason, and the trial goes on like this.
    Over(&'static str, Watch),
    /// It does as badly, and its own program was never proved.
    AsBad,
}

/// The earlier programs that can run beside the present one, latest first.
fn candidates(job: &Job) -> impl Iterator<Item = &Release> {
    let is_possible = job.canary.is_none()
        && job.class().is_committed()
        && !job.spec().stops_first()
        && !job.current.watch().lacks_control;
    job.ways_back().rev().filter(move |it| {
        is_possible
            && it.spec.template != job.spec().template
            && it.spec.template.class == job.class()
            && !it.spec.stops_first()
            && !it.untested
            && it.watch().proof != Proof::Worse
    })
}

/// Those of them that come before the program of `control`.
fn earlier<'a>(job: &'a Job, control: &Replica) -> impl Iterator<Item = &'a Release> {
    let template = job.template_of(control.task);
    let is_its = move |it: &&Release| it.spec.template == *template;
    candidates(job).skip_while(move |it| !is_its(it)).filter(move |it| !is_its(it))
}

impl Planner {
    /// Starts a control, and returns whether the job can have one.
    pub(super) fn call_control(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> bool {
        let first = candidates(roster.job).next().filter(|_| roster.can_go_back());
        first.is_some_and(|it| self.start_control(survey, transaction, roster.job, it))
    }

    fn start_control(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        job: &Job,
        release: &Release,
    ) -> bool {
        let reason = format!(
            "a control: it runs version {}, to show whether version {} is at fault",
            release.version, job.current.version
        );
        grant_control(survey, &mut self.rng, transaction, (job, release), reason)
    }

    /// Ends or replaces a control that has shown what it can. The error is the evidence against the program.
    pub(super) fn tend_control(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
        control: &Replica,
    ) -> Result<(), String> {
        let (job, version) = (roster.job.id, roster.job.current.version);
        let mut start = |it| self.start_control(survey, transaction, roster.job, it);
        let reason = match roster.finding(survey, control) {
            Finding::Guilty(evidence) => return Err(evidence),
            Finding::AsBad if earlier(roster.job, control).next().is_some_and(&mut start) => {
                "an earlier program takes over as the control"
            }
            Finding::NothingYet | Finding::AsBad => return Ok(()),
            Finding::Over(reason, watch) => {
                if watch != roster.evidence.watch {
                    let (scores, watch) = (roster.evidence.scores(), Some(watch.into()));
                    let change = RolloutChange::Score { job, version, scores, watch };
                    step(transaction, Change::Rollout(change));
                }
                reason
            }
        };
        let (task, afterwards) = (control.task.reference(), Afterwards::Nothing);
        let stop = JobChange::StopTask { task, afterwards, reason: reason.into() };
        step(transaction, Change::Job(stop));
        Ok(())
    }
}

impl Roster<'_> {
    /// Whether there is a case against the program that a control could settle.
    pub(super) fn is_suspected(&self, survey: &Survey) -> bool {
        self.can_go_back()
            && (self.evidence.is_suspected()
                || self.job.inquiry().is_some()
                || self.worse_requests().is_some()
                || self.crashes(survey).is_some())
    }

    pub(super) fn are_most_down(&self, survey: &Survey) -> bool {
        let is_down = |it: &&Replica| !it.is_ready() || survey.ledger.cannot_stay_up(it.task);
        2 * self.filled().filter(is_down).count() > self.holders.len()
    }

    fn finding(&self, survey: &Survey, control: &Replica) -> Finding {
        let (task, host, watch) = (control.task, control.host, self.evidence.watch);
        if host.draining || host.standing != Standing::Present || host.sickness().is_some() {
            return Finding::Over("a control cannot stay on this host", watch);
        }
        if host.heir_of(task).is_some() {
            return Finding::Over("a replica needs the control's room", watch);
        }
        if !self.can_go_back() {
            return Finding::NothingYet;
        }
        let was_launched = survey.ledger.track(task).first_ran.is_some() || task.restarts > 0;
        if !was_launched && survey.since(task.assigned) > LAUNCH_PATIENCE {
            let without = Watch { lacks_control: true, ..watch };
            return Finding::Over("the control was not launched", without);
        }
        if let Some(evidence) = self.crashes_beside(survey, control) {
            return Finding::Guilty(evidence);
        }
        if self.are_most_down(survey) && survey.ledger.counts_crashes(self.job) {
            return Finding::NothingYet;
        }
        match self.finding_of_requests(survey, control) {
            Finding::Over(..) if self.may_crash_again(survey, control) => Finding::NothingYet,
            finding => finding,
        }
    }

    fn finding_of_requests(&self, survey: &Survey, control: &Replica) -> Finding {
        let (job, task, watch) = (self.job, control.task, self.evidence.watch);
        let (without, age) = (Watch { lacks_control: true, ..watch }, survey.since(task.assigned));
        let is_up = |it: &&Replica| {
            self.stays_ready(survey, it) && survey.since(it.task.since) >= USEFUL_LIFE
        };
        let are_most = |count: usize| 2 * count > self.holders.len();
        let Some(quantile) = quantile_of(job).filter(|_| watch.proof == Proof::Unproved) else {
            let are_up = are_most(self.filled().filter(is_up).count());
            return match (are_up || !survey.ledger.counts_crashes(job)) && job.inquiry().is_none() {
                true => Finding::Over("there is no longer a case against the program", watch),
                false => Finding::NothingYet,
            };
        };
        let back = self.filled().filter(is_up).filter(|it| it.task.since > task.assigned);
        let contest = self.evidence.contest();
        let Contest { accused, control: its } = contest;
        let case = judge(&accused, &its, quantile);
        let is_unproved =
            |it: &Release| it.revision == task.revision && it.watch().proof == Proof::Unproved;
        if self.evidence.loses_to_control() {
            let version = job.version_of(task);
            let figures = describe(&accused, &its, &format!("a replica of version {version}"));
            Finding::Guilty(format!("it did worse after its rollout: {figures}"))
        } else if job.inquiry().is_some() {
            Finding::NothingYet
        } else if contest.is_shared() && has_recovered(&accused)
            || are_most(back.count()) && accused.missed == 0 && self.worse_requests().is_none()
        {
            Finding::Over("the trouble is over, and was not shown to be the program's", watch)
        } else if is_clearly_worse(&its, &accused, quantile) {
            let next = if accused.clean < accused.requests {
                Watch { baseline: its, ..without }
            } else {
                watch
            };
            Finding::Over("the earlier program does worse", next)
        } else if its.requests == 0 && accused.bad_seconds >= CONTEST_SECONDS {
            Finding::Over("the control gets no requests that can be compared", without)
        } else if contest.is_shared()
            && its.bad_seconds >= CONTEST_SECONDS
            && job.ways_back().any(is_unproved)
            && earlier(job, control).next().is_some()
        {
            Finding::AsBad
        } else if age < TERM {
            Finding::NothingYet
        } else if !contest.is_shared() {
            let is_open = self.worse_requests().is_some();
            Finding::Over("the control has had its time", if is_open { without } else { watch })
        } else if case == Case::Proved && !has_recovered(&its) {
            Finding::Over("both programs miss alike", Watch { proof: Proof::Proved, ..watch })
        } else {
            Finding::NothingYet
        }
    }
}

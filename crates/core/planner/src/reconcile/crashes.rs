//! Whether a program that has rolled out cannot stay up, and whether its control does any better.

use std::time::Duration;

use tailbound_ledger::{Intent, Rollout};
use tailbound_wire::USEFUL_LIFE;

use super::{
    control::TERM,
    roster::Roster,
    verdict::{SETTLE, is_heard, is_up_to_date, stays_down},
};
use crate::{Survey, measured::Replica, trial::compare::crashes_more};

/// One crash may be a mishap.
pub(super) const MAX_CRASHES: u64 = 2;
/// A replica that exited in an outage is restarted, and has settled, this soon after it. A program that
/// gives up in an outage is taken to do that as soon.
const LONGEST_BACKOFF: Duration = Duration::from_secs(60);
/// Replicas that have exited for longer than the control may wait 30 s for their restart, and must then start.
const RESTART_LAG: Duration = Duration::from_secs(40);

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

    /// The evidence that it cannot stay up, whatever the cause. That is the case for a control to settle.
    pub(super) fn crashes(&self, survey: &Survey) -> Option<String> {
        let is_new = self.is_new_template(survey) || survey.ledger.is_prolonged(self.job);
        let early = self.early_crashes(survey).filter(|_| is_new);
        early.or_else(|| self.late_crashes(survey))
    }

    /// The evidence that it has gone on failing, while the `control` has not.
    pub(super) fn crashes_beside(&self, survey: &Survey, control: &Replica) -> Option<String> {
        let is_sound = survey.ledger.counts_crashes(self.job)
            && is_heard(survey, control)
            && !survey.is_just_after_an_outage(self.job)
            && self.stays_ready(survey, control);
        is_sound.then_some(())?;
        let down = match self.are_most_down(survey) {
            true => self.filled().find_map(|it| self.downfall(survey, it)),
            false => self.stillborn(survey).map(|(_, evidence)| evidence),
        };
        down.filter(|_| self.has_outlasted_them(survey, control)).or_else(|| {
            let outlived = self.most_of_its_own(|it| self.was_outlived(survey, it, control))?;
            let (id, version) = (control.task.id, self.job.version_of(control.task));
            let crashes = self.describe_crashes(survey, outlived);
            Some(format!("task {id} of version {version} has stayed up, while {crashes}"))
        })
    }

    /// Whether the `control` must stay for the next crash, which need not come soon.
    pub(super) fn may_crash_again(&self, survey: &Survey, control: &Replica) -> bool {
        let is_done = control.task.restarts > 0 || survey.since(control.task.assigned) >= TERM;
        let has_mended = |it: &Replica| {
            let life = survey.ledger.track(it.task).last_life.unwrap_or_default().1;
            is_done && it.is_ready() && survey.since(it.task.since) >= USEFUL_LIFE.max(life * 3 / 2)
        };
        let is_open = |it: &Replica| self.has_begun_to_crash(survey, it) && !has_mended(it);
        self.most_of_its_own(is_open).is_some()
            || self.dying(survey).any(|it| !it.is_ready() || !has_mended(it))
    }

    /// Whether the replica's last life ended in a crash that the control was spared. The control must have
    /// been there for longer than an outage would have taken to end that life, and must live on for a while.
    fn was_outlived(&self, survey: &Survey, replica: &Replica, control: &Replica) -> bool {
        let Some((end, life)) = survey.ledger.track(replica.task).last_life else { return false };
        let life = life.clamp(USEFUL_LIFE, LONGEST_BACKOFF);
        let unseen = survey.age(control.host).unwrap_or_default();
        self.has_begun_to_crash(survey, replica)
            && end.since(control.task.since) >= life * 3 / 2
            && survey.since(end) >= life / 2 + unseen
    }

    /// Whether the control has stayed ready for longer than the others do, and for long enough that
    /// they would be back if an outage had held it up too.
    fn has_outlasted_them(&self, survey: &Survey, control: &Replica) -> bool {
        let stints = self.filled().map(|it| {
            let has_worked = self.has_begun_to_crash(survey, it);
            let most = if has_worked { LONGEST_BACKOFF } else { USEFUL_LIFE };
            survey.ledger.track(it.task).stint.min(most)
        });
        let delay = control.task.since.since(control.task.assigned).min(LONGEST_BACKOFF);
        let delay = if control.task.restarts > 0 { delay.max(RESTART_LAG) } else { delay };
        let needed = (stints.max().unwrap_or_default() * 3 / 2).max(delay).max(SETTLE);
        survey.since(control.task.since) >= needed
    }

    /// The first replica that `fails`, if those are in most of the places that the program had at its rollout.
    fn most_of_its_own(&self, fails: impl Fn(&Replica) -> bool) -> Option<&Replica<'_>> {
        let job = self.job;
        let had = job.stable().filter(|_| job.rollout != Rollout::Complete);
        let had = had.map_or(u32::MAX, |it| it.replicas).min(job.current.replicas);
        let own = self.filled().filter(|it| it.task.index < had && it.task.intent == Intent::Run);
        let failing = Vec::from_iter(own.filter(|it| fails(it)));
        failing.first().copied().filter(|_| 2 * failing.len() > had as usize)
    }

    /// The evidence that most replicas keep exiting, in the minute after the rollout. A `scale` or the
    /// like begins that minute again, and may have failed or be unfinished.
    pub(super) fn early_crashes(&self, survey: &Survey) -> Option<String> {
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
    pub(super) fn late_crashes(&self, survey: &Survey) -> Option<String> {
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
        let first = self
            .most_of_its_own(|it| evidence(it).is_some() || self.has_begun_to_crash(survey, it))?;
        evidence(first).or_else(|| self.filled().find_map(evidence))
    }

    /// The evidence that the replica keeps exiting, or has ceased to pass its check.
    fn downfall(&self, survey: &Survey, replica: &Replica) -> Option<String> {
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

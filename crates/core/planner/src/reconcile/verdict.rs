//! Judges whether a replica may take another's place. Rollouts, drains and moves all go by this.

use std::time::Duration;

use tailbound_ledger::{
    Bar, Change, Intent, Job, Reason, Release, Rollout, RolloutChange, Track, Transaction,
};
use tailbound_model::{Class, PromiseState, WINDOW};
use tailbound_wire::{Doubt, Phase, Tail, USEFUL_LIFE};

use super::{roster::Roster, step};
use crate::{
    Survey, assess,
    health::most,
    measured::Replica,
    trial::{
        self,
        compare::{COLD_REQUESTS, Case},
    },
};

/// How long a new replica stays ready before it is trusted, which catches a crash at start-up.
pub(super) const SETTLE: Duration = Duration::from_secs(2);
/// A new replica that died sooner than this must outlast that life by half.
const SHORT_LIFE: Duration = Duration::from_secs(30);
/// The good windows under traffic that prove a new guaranteed replica.
pub(super) const PROOF_WINDOWS: u32 = 4;
/// How long a new replica is given to attract traffic while older ones have some.
pub(super) const TRAFFIC_PATIENCE: Duration = Duration::from_secs(10);
/// The time, beyond its warm-up, that a running replica has to become ready and healthy.
pub(super) const DEADLINE: Duration = Duration::from_secs(60);

pub(super) enum Verdict {
    Proven,
    Pending,
    /// With the evidence.
    Failed(String),
}

pub(super) fn deadline(job: &Job) -> Duration {
    DEADLINE + job.spec().template.warmup
}

/// Whether the job's tasks run another program than its last good version did.
pub(super) fn is_new_program(job: &Job) -> bool {
    job.stable().is_none_or(|stable| stable.revision != job.current.revision)
}

/// Whether its version has yet to show that it may replace the last good one. One that has failed, and
/// cannot be undone, must still pass the same checks.
pub(super) fn must_prove_itself(job: &Job) -> bool {
    job.rollout == Rollout::Rolling
        || job.rollout == Rollout::Failed && job.stable().is_some() && is_new_program(job)
}

/// Whether its replicas are smaller than the last good version's. The rest may be sold once they are
/// proven, and a rollback would then lack it.
fn frees_room(job: &Job) -> bool {
    let is_larger = |old: &Release| {
        old.spec.template.class.is_committed()
            && (old.spec.template.memory > job.spec().template.memory
                || old.spec.cpu > job.spec().cpu)
    };
    job.stable().is_some_and(is_larger)
}

/// Whether the ledger has all that the replica's host had to say when it was last measured.
pub(super) fn is_up_to_date(survey: &Survey, replica: &Replica) -> bool {
    let digest = survey.digest(replica.host);
    digest.is_some_and(|it| !it.blocked && it.awaited_report <= replica.host.report_sequence)
}

pub(super) fn is_heard(survey: &Survey, replica: &Replica) -> bool {
    survey.fresh(replica.host).is_some()
}

/// Whether it has served, and has since been down for longer than a blip.
pub(super) fn stays_down(survey: &Survey, replica: &Replica) -> bool {
    survey.ledger.stays_down(replica.task)
}

impl Roster<'_> {
    /// How its requests have gone. Its latest windows do not say, if they had none.
    fn describe(&self, replica: &Replica) -> String {
        let sides = self.evidence.sides(replica).filter(|(new, _)| new.missed > 0);
        match sides.filter(|_| !replica.is_breaching()) {
            Some((new, old)) => {
                let figures = trial::describe(&new, &old, "the old replicas");
                format!("at task {} on {}, {figures}", replica.task.id, replica.host.name())
            }
            None => assess::describe(replica),
        }
    }

    /// What its requests say against it, if it is to take another's place.
    fn case(&self, survey: &Survey, replica: &Replica) -> Case {
        let mut replaced = survey.ledger.replacements(self.job);
        let succeeds = self.has_to_match_the_old()
            || self.predecessor(replica).is_some()
            || replaced.any(|(old, _)| old.index == replica.task.index);
        if succeeds { self.evidence.of(replica) } else { Case::Open }
    }

    /// How long `replica` must have been ready.
    fn settling_time(&self, survey: &Survey, replica: &Replica) -> Duration {
        let on_trial = self.job.rollout != Rollout::Complete && is_new_program(self.job);
        if !on_trial {
            return SETTLE;
        }
        let Track { stint, proven, .. } = survey.ledger.track(replica.task);
        let least = if !proven && frees_room(self.job) { USEFUL_LIFE } else { SETTLE };
        // A job with no promise of its own would otherwise be gone before its callers' requests are read.
        let heard =
            self.job.hearing().filter(|_| !proven && replica.task.class != Class::Guaranteed);
        let heard = heard.map(|_| PROOF_WINDOWS * WINDOW);
        let least = least.max(heard.unwrap_or_default());
        let is_short = survey.ledger.crashes(replica.task) > 0
            && stint < if proven { USEFUL_LIFE } else { SHORT_LIFE };
        if is_short { least.max(stint * 3 / 2) } else { least }
    }

    /// Only the time until its host was last measured counts, or a silent host would prove readiness.
    /// So would a report of its exit that was lost, never made or still to come, while digests still come.
    pub(super) fn stays_ready(&self, survey: &Survey, replica: &Replica) -> bool {
        let Some(digest) = survey.digest(replica.host) else { return false };
        let needed = self.settling_time(survey, replica) + digest.unwatched.of(replica.task.id);
        let settled = |age| survey.since(replica.task.since) >= needed + age;
        replica.is_ready()
            && is_up_to_date(survey, replica)
            && survey.age(replica.host).is_some_and(settled)
    }

    /// Whether it is whole, and every replica has outlived a crash at start-up, and has done as well
    /// as any that it replaces.
    pub(super) fn is_rolled_out(&self, survey: &Survey) -> bool {
        let is_done = |holder: &Replica| match self.bar {
            Some(_) if is_new_program(self.job) => self.is_proven(survey, holder),
            _ => self.stays_ready(survey, holder) && !self.serves_nobody(survey, holder),
        };
        self.job.canary.is_none()
            && self.outgoing().next().is_none()
            && (0..).zip(&self.holders).all(|(index, holder)| {
                holder.as_ref().is_some_and(is_done) || self.is_given_up(survey, index)
            })
    }

    pub(super) fn is_proven(&self, survey: &Survey, replica: &Replica) -> bool {
        self.stays_ready(survey, replica)
            && (survey.ledger.track(replica.task).proven
                || self.may_take_over(survey, replica)
                    && !self.serves_nobody(survey, replica)
                    && !self.lacks_a_success(survey, replica))
    }

    /// Whether it is known to be of no use so far. That holds a version up even with no old replica to match.
    fn serves_nobody(&self, survey: &Survey, replica: &Replica) -> bool {
        let own = self.evidence.sides(replica).map_or(replica.totals(), |(own, _)| own);
        let has_only_failed = (own.failed > 0 && own.failed == own.requests
            || self.alone_fails_callers(survey, replica).is_some())
            && must_prove_itself(self.job)
            && self.bar != Some(Bar::Breached)
            && self.job.stable().is_some_and(|old| old.spec.template != self.job.spec().template);
        !survey.ledger.track(replica.task).proven
            && (has_only_failed || self.leads_nowhere(survey, replica))
    }

    /// The evidence that its callers get no answers from it, unless the old replicas give them none either.
    fn alone_fails_callers(&self, survey: &Survey, replica: &Replica) -> Option<String> {
        let evidence = survey.fails_its_callers(replica.task)?;
        let old = self.outgoing().filter(|(it, cause)| *cause == Reason::Outdated && it.is_ready());
        let is_shared = most(old.map(|(it, _)| survey.fails_its_callers(it.task).is_some()));
        (replica.task.class == Class::Guaranteed && !is_shared).then_some(evidence)
    }

    /// Whether its requests let it take its place. That is no proof of its program, whose trial goes on.
    fn may_take_over(&self, survey: &Survey, replica: &Replica) -> bool {
        if replica.task.class != Class::Guaranteed || self.job.rollout == Rollout::RollingBack {
            return true;
        }
        let case = self.case(survey, replica);
        // A version that is already in breach sets no bar but its own figures.
        let is_steady = self.bar == Some(Bar::Breached) || self.is_steady(survey, replica);
        if is_steady && case < Case::Suspected {
            return true;
        }
        // A service can keep its promise and never have a run of good windows, or enough requests to
        // clear a suspicion. At the deadline, only evidence still holds it up.
        if !is_heard(survey, replica) || survey.since(replica.task.since) <= deadline(self.job) {
            return false;
        }
        let is_held = self.has_to_match_the_old() && self.is_new(replica);
        if !is_held && self.predecessor(replica).is_none() {
            return true;
        }
        let own = self.evidence.sides(replica).map(|(own, _)| own).unwrap_or_default();
        // The program of a drain or a move is known, so late answers in a few seconds are a cold start.
        let was_cold = !(is_held && is_new_program(self.job))
            && own.failed < own.requests
            && own.bad_seconds <= PROOF_WINDOWS;
        let is_unseen = is_held
            && is_new_program(self.job)
            && !is_steady
            && own.missed == 0
            && self.predecessor(replica) == Some(Reason::Outdated);
        (case < Case::Likely || was_cold)
            && (self.bar == Some(Bar::Breached) || !replica.is_breaching())
            && !is_unseen
            && survey.callers_blame(self.job, replica.task).filter(|_| is_held).is_none()
            && !self.hides_its_traffic(survey, replica)
    }

    /// Whether it is warm, has had time to attract traffic, and its latest windows were good.
    fn is_steady(&self, survey: &Survey, replica: &Replica) -> bool {
        if survey.callers_blame(self.job, replica.task).is_some() {
            return false;
        }
        let waited = survey.since(replica.task.since) >= TRAFFIC_PATIENCE;
        replica.measured.is_some_and(|(resident, usage)| {
            let shown = match resident.tail {
                Tail::Unmeasured => {
                    waited
                        && (!self.has_traffic || resident.doubt == Some(Doubt::Unasked))
                        && !self.hides_its_traffic(survey, replica)
                }
                Tail::Idle | Tail::Measured { .. } => {
                    usage.windows >= PROOF_WINDOWS || self.bar.is_none() || waited
                }
            };
            !resident.warming && shown && u32::from(resident.budget.good_for) >= PROOF_WINDOWS
        })
    }

    /// Whether requests are known to reach a new version, and cannot be measured as the old one's were.
    fn hides_its_traffic(&self, survey: &Survey, replica: &Replica) -> bool {
        let is_asked = match replica.doubt() {
            Some(Doubt::Unanswered | Doubt::Overdue | Doubt::Shared) => true,
            Some(Doubt::NoSpans) => survey.callers_of_task(replica.task).is_some(),
            _ => false,
        };
        is_asked
            && replica.measured.is_some_and(|(resident, _)| resident.tail == Tail::Unmeasured)
            && self.bar == Some(Bar::Held)
            && self.is_held_to_the_promise()
            && !self.job.spec().allow_unverified
    }

    /// The replicas that wait for this one to take their place.
    fn predecessors(&self, replica: &Replica) -> impl Iterator<Item = &(Replica<'_>, Reason)> {
        let (id, index) = (replica.task.id, replica.task.index);
        self.outgoing().filter(move |(it, _)| it.task.index == index && it.task.id != id)
    }

    /// Why the replica that waits for this one to take its place has to go.
    pub(super) fn predecessor(&self, replica: &Replica) -> Option<Reason> {
        self.predecessors(replica).next().map(|it| it.1)
    }

    /// Whether it is not one of the old replicas that serve during a canary.
    fn is_new(&self, replica: &Replica) -> bool {
        !self.job.is_held(replica.task.index) || self.job.is_canary(replica.task)
    }

    /// A first version or a rollback is not held to its tail, and is marked broken instead.
    pub(super) fn has_to_match_the_old(&self) -> bool {
        must_prove_itself(self.job)
            && (self.has_outdated() || self.bar.is_some() && is_new_program(self.job))
    }

    /// Whether one breach fails it. A restart whose old replicas have gone has until the deadline,
    /// since undoing it would only be another restart.
    fn is_held_to_the_promise(&self) -> bool {
        let is_restart = self.job.stable().is_some_and(|it| it.spec == self.job.current.spec);
        self.has_to_match_the_old() && (self.has_outdated() || !is_restart)
    }

    pub(super) fn keeps_exiting(&self, survey: &Survey, replica: &Replica) -> bool {
        survey.ledger.keeps_exiting(replica.task)
    }

    /// Whether it keeps exiting, and not as a worker does that is restarted after a spell of work.
    pub(super) fn cannot_stay_up(&self, survey: &Survey, replica: &Replica) -> bool {
        survey.ledger.cannot_stay_up(replica.task) || self.has_begun_to_crash(survey, replica)
    }

    /// The evidence that it keeps exiting, and has just done so again.
    pub(super) fn crash_loop(&self, survey: &Survey, replica: &Replica) -> Option<String> {
        let task = replica.task;
        let is_new = is_new_program(self.job) || self.has_begun_to_crash(survey, replica);
        let is_back = replica.is_ready() && (!is_new || survey.since(task.since) >= SETTLE);
        let has_failed = match survey.ledger.track(task).proven {
            true => self.cannot_stay_up(survey, replica),
            false => self.keeps_exiting(survey, replica),
        };
        (has_failed && !is_back).then(|| self.describe_crashes(survey, replica))
    }

    pub(super) fn describe_crashes(&self, survey: &Survey, replica: &Replica) -> String {
        let (Replica { task, host, .. }, crashes) = (replica, survey.ledger.crashes(replica.task));
        let cause = task.trouble().unwrap_or("it keeps exiting");
        let (id, host, job) = (task.id, host.name(), self.job.name());
        format!("task {id} on {host} failed {crashes} times: {cause}; see `tailbound logs {job}`")
    }

    /// Whether its requests went worse than the old replicas'. Its host's verdict of a breach adds to them.
    fn does_worse(&self, survey: &Survey, replica: &Replica) -> bool {
        let is_alone_in_breach = replica.is_breaching() && self.bar != Some(Bar::Breached);
        match self.case(survey, replica) {
            Case::Worse => true,
            Case::Likely => is_alone_in_breach && replica.totals().requests >= COLD_REQUESTS,
            // Requests that wait outside the handler, or never end, may be in no count.
            _ => is_alone_in_breach && replica.totals().missed == 0,
        }
    }

    pub(super) fn verdict(&self, survey: &Survey, replica: &Replica) -> Verdict {
        if let Some(evidence) = self.crash_loop(survey, replica) {
            return Verdict::Failed(evidence);
        }
        let is_on_trial = self.is_new(replica) && self.is_held_to_the_promise();
        if is_on_trial && self.does_worse(survey, replica) {
            let fault = match (replica.is_breaching(), self.job.is_canary(replica.task)) {
                (true, _) => "the new version breaks the promise",
                (false, true) => "the canary did worse",
                (false, false) => "the new version did worse",
            };
            return Verdict::Failed(format!("{fault}: {}", self.describe(replica)));
        }
        if is_on_trial
            && let Some(evidence) = survey.callers_blame(self.job, replica.task)
            && (matches!(survey.callers_verdict(self.job), Some((PromiseState::Broken, _)))
                || !survey.ledger.track(replica.task).proven
                    && survey.since(replica.task.since) > deadline(self.job))
        {
            return Verdict::Failed(format!("the new version breaks the promise: {evidence}"));
        }
        if self.is_proven(survey, replica) {
            return Verdict::Proven;
        }
        if let Some(evidence) = self.unverified(survey, replica) {
            return Verdict::Failed(evidence);
        }
        // What has not been heard may be good news.
        let is_known = is_heard(survey, replica) && is_up_to_date(survey, replica);
        self.overdue(survey, replica).filter(|_| is_known).map_or(Verdict::Pending, Verdict::Failed)
    }

    /// The evidence that a replica which is not proven has had its time.
    fn overdue(&self, survey: &Survey, replica: &Replica) -> Option<String> {
        let (Replica { task, host, .. }, job) = (replica, self.job);
        let (track, seconds) = (survey.ledger.track(task), deadline(job).as_secs());
        let is_past = |moment| survey.since(moment) > deadline(job);
        if replica.is_ready() {
            let matters = self.has_to_match_the_old()
                || self.predecessor(replica).is_some()
                || self.serves_nobody(survey, replica);
            return (matters && is_past(task.since) && self.stays_ready(survey, replica))
                .then(|| match self.leads_nowhere(survey, replica) {
                    true => format!("task {} on {} has not listened on its port in {seconds} s, as the old version does; \
                         if it need not, give it a `ready` check", task.id, host.name()),
                    false => {
                        let evidence = self.alone_fails_callers(survey, replica);
                        format!("no run of good windows in {seconds} s: {}", evidence.unwrap_or_else(|| self.describe(replica)))
                    }
                });
        }
        // Moments of readiness do not put off the deadline of one that has yet to prove itself.
        let began = match track.first_ran.filter(|_| !track.proven) {
            Some(first) if is_new_program(job) => first,
            Some(first) => first.max(job.declared).min(task.since),
            None => task.since,
        };
        (matches!(task.phase, Some(Phase::Running { .. })) && is_past(began)).then(|| {
            let cause = task.trouble().map(|trouble| format!(": {trouble}")).unwrap_or_default();
            format!("task {} on {} was not ready after {seconds} s{cause}", task.id, host.name())
        })
    }

    /// Logs what will be needed once the outgoing replicas have gone: how they did, and who is proven.
    pub(super) fn record_proofs(&self, survey: &Survey, transaction: &mut Transaction) {
        let (job, ledger) = (self.job, survey.ledger);
        let awaited = ledger.replacements(job).filter(|(_, it)| it.is_owed());
        let owed: Vec<u32> = awaited.map(|(old, _)| old.index).collect();
        if self.is_settled() && owed.is_empty() {
            return;
        }
        let is_news = |bar: &Bar| {
            job.rollout == Rollout::Rolling
                && self.has_outdated()
                && ledger.course(job).bar != Some(*bar)
        };
        if let Some(bar) = self.bar.filter(is_news) {
            step(transaction, Change::Rollout(RolloutChange::SetBar { job: job.id, bar }));
        }
        for holder in self.filled() {
            let is_owed = !holder.host.draining && owed.binary_search(&holder.task.index).is_ok();
            if (is_owed || !ledger.track(holder.task).proven) && self.is_proven(survey, holder) {
                step(transaction, Change::Rollout(RolloutChange::Trust(holder.task.reference())));
            }
        }
    }

    /// What keeps the job's replacements from ending by themselves.
    pub(super) fn hindrance(&self, survey: &Survey) -> Option<String> {
        // A successor that starts first needs no turn.
        let matters = |replica: &Replica| {
            self.job.spec().stops_first()
                || survey
                    .ledger
                    .replacements(self.job)
                    .any(|(old, _)| old.index == replica.task.index)
        };
        let mut started = self.filled().filter(|it| it.task.intent == Intent::Run && matters(it));
        let failed = started.find_map(|it| match self.verdict(survey, it) {
            Verdict::Failed(evidence) => Some(evidence),
            Verdict::Proven | Verdict::Pending => None,
        });
        failed.or_else(|| self.obstacle(survey, matters))
    }
}

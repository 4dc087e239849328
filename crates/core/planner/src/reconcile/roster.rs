//! Sorts a service's tasks into those that it keeps and those that are surplus, and trims the surplus.

use std::time::Duration;

use tailbound_ledger::{Afterwards, Change, Intent, Job, Rollout, Standing, Transaction};
use tailbound_model::Class;
use tailbound_wire::{Phase, Tail};

use super::step;
use crate::{Survey, measured::Replica};

/// A host that declines a replica for this long is given up on.
const DECLINE_PATIENCE: Duration = Duration::from_secs(5);
/// How long a new replica stays ready before it is trusted, which catches a crash at start-up.
const SETTLE: Duration = Duration::from_secs(2);
/// The good windows under traffic that prove a new guaranteed replica.
const PROOF_WINDOWS: u32 = 4;
/// How long a new replica is given to attract traffic while older ones have some.
const TRAFFIC_PATIENCE: Duration = Duration::from_secs(10);
/// How long a best-effort replacement may queue before an old replica makes way for it.
const QUEUE_PATIENCE: Duration = Duration::from_secs(10);
/// Of replicas that stop before their successors start, one in this many is down at a time, and at
/// least one. A group of up to 15 that needs a quorum thus keeps it.
const DOWN_DIVISOR: usize = 8;
/// Outside a rollout, a replica that has not come up in this time no longer holds up the others.
const DOWN_PATIENCE: Duration = Duration::from_secs(60);

/// One service's tasks, without those that are already ending.
pub(super) struct Roster<'a> {
    pub(super) job: &'a Job,
    /// For each place, the replica that fills it.
    pub(super) holders: Vec<Option<Replica<'a>>>,
    pub(super) surplus: Vec<(Replica<'a>, Surplus)>,
    /// Whether most serving surplus replicas are over target, so that new ones are no worse.
    pub(super) was_breaching: bool,
    had_traffic: bool,
}

/// Why a replica does not fill its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Surplus {
    Lost,
    ScaledDown,
    Outdated,
    Draining,
    Labels,
    Declined,
    Moved,
    Duplicate,
}

impl Surplus {
    pub(super) fn explain(self, replica: &Replica) -> String {
        let host = replica.host.name();
        match self {
            Self::Lost => format!("{host} went silent"),
            Self::ScaledDown => "the job has fewer replicas now".into(),
            Self::Outdated => "it runs another version".into(),
            Self::Draining => format!("{host} is being drained"),
            Self::Labels => format!("{host} lacks a required label"),
            Self::Declined => {
                format!("{host} declined it: {}", replica.task.trouble().unwrap_or(""))
            }
            Self::Moved => "it was moved to another host".into(),
            Self::Duplicate => "another task fills its place".into(),
        }
    }

    fn of(survey: &Survey, job: &Job, Replica { task, host, .. }: Replica) -> Option<Self> {
        let declined = matches!(task.phase, Some(Phase::Declined { .. }))
            && survey.since(task.since) >= DECLINE_PATIENCE;
        let movable = task.volume.is_none();
        let causes = [
            (host.standing != Standing::Present, Self::Lost),
            (task.revision != job.current.revision, Self::Outdated),
            (task.index >= job.current.replicas, Self::ScaledDown),
            (movable && host.draining, Self::Draining),
            (movable && host.missing_label(&job.spec().require).is_some(), Self::Labels),
            (task.leaving, Self::Moved),
            (movable && declined, Self::Declined),
        ];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }
}

/// Only the time until its host was last measured counts, or a silent host would prove readiness.
/// So would a report of its exit that was lost, never made or still to come, while digests still come.
fn stays_ready(survey: &Survey, replica: &Replica) -> bool {
    let host = replica.host;
    let Some(digest) = survey.digest(host) else { return false };
    let settled = |age| survey.since(replica.task.since) >= SETTLE + age + digest.unwatched;
    let up_to_date = !digest.blocked && digest.awaited_report <= host.report_sequence;
    replica.is_ready() && up_to_date && survey.age(host).is_some_and(settled)
}

impl<'a> Roster<'a> {
    pub(super) fn new(survey: &Survey<'a>, job: &'a Job) -> Self {
        let mut holders = vec![None::<Replica>; job.current.replicas as usize];
        let mut surplus = Vec::new();
        for replica in survey.replicas(job) {
            if let Some(cause) = Surplus::of(survey, job, replica) {
                surplus.push((replica, cause));
                continue;
            }
            // Replicas come oldest first. The newer wins, unless only the older is ready.
            let place = &mut holders[replica.task.index as usize];
            let older_wins = place.is_some_and(|older| older.is_ready() && !replica.is_ready());
            let loser = if older_wins { Some(replica) } else { place.replace(replica) };
            surplus.extend(loser.map(|loser| (loser, Surplus::Duplicate)));
        }
        let serving = surplus.iter().map(|(replica, _)| replica).filter(|r| r.tail().is_some());
        let (count, bad) =
            serving.fold((0, 0), |(n, bad), r| (n + 1, bad + u32::from(r.is_breaching())));
        Self { job, holders, surplus, was_breaching: 2 * bad > count, had_traffic: count > 0 }
    }

    pub(super) fn filled(&self) -> impl Iterator<Item = &Replica<'a>> {
        self.holders.iter().flatten()
    }

    fn is_staffed(&self) -> bool {
        self.holders.iter().all(|holder| holder.is_some_and(|holder| holder.is_ready()))
    }

    /// Whether every place has a ready replica, and no other replica runs on a reachable host.
    pub(super) fn is_whole(&self) -> bool {
        self.is_staffed() && self.surplus.iter().all(|(_, cause)| *cause == Surplus::Lost)
    }

    /// Whether it is whole, and every replica has outlived a crash at start-up.
    pub(super) fn is_rolled_out(&self, survey: &Survey) -> bool {
        self.is_whole() && self.filled().all(|holder| stays_ready(survey, holder))
    }

    /// Whether no rollout or move is under way.
    pub(super) fn is_settled(&self) -> bool {
        self.job.rollout == Rollout::Complete
            && self.surplus.iter().all(|(_, cause)| *cause == Surplus::Lost)
    }

    /// Whether `holder` has shown that it can take an older replica's traffic.
    pub(super) fn is_proven(&self, survey: &Survey, holder: &Replica) -> bool {
        if !stays_ready(survey, holder) {
            return false;
        }
        let ready_for = survey.since(holder.task.since);
        // A version that is being undone, or is already in breach, sets no bar.
        let lenient = self.was_breaching || self.job.rollout == Rollout::RollingBack;
        if holder.task.class != Class::Guaranteed || lenient {
            return true;
        }
        holder.measured.is_some_and(|(resident, usage)| {
            let patient = !self.had_traffic || ready_for >= TRAFFIC_PATIENCE;
            let shown = match resident.tail {
                Tail::Unmeasured => !self.had_traffic && ready_for >= TRAFFIC_PATIENCE,
                Tail::Idle | Tail::Measured { .. } => usage.windows >= PROOF_WINDOWS || patient,
            };
            !resident.warming && shown && u32::from(resident.budget.good_for) >= PROOF_WINDOWS
        })
    }

    /// How many more replicas may be stopped for successors that wait for them.
    fn turns(&self, survey: &Survey) -> usize {
        let rolling = matches!(self.job.rollout, Rollout::Rolling | Rollout::RollingBack);
        let is_down = |holder: &&Replica| match holder.task.intent {
            Intent::Wait(task) => self
                .job
                .live
                .get(&task)
                .is_some_and(|host| survey.ledger.host(*host).tasks[&task].is_stopping()),
            _ if rolling || survey.since(holder.task.assigned) < DOWN_PATIENCE => {
                !self.is_proven(survey, holder)
            }
            _ => false,
        };
        (self.holders.len() / DOWN_DIVISOR)
            .max(1)
            .saturating_sub(self.filled().filter(is_down).count())
    }

    /// Stops each surplus replica whose place is safely taken. One on a silent host runs on: it may
    /// be serving, and its room stays on the books anyway until the host returns.
    pub(super) fn trim(&self, survey: &Survey, transaction: &mut Transaction) {
        if self.surplus.is_empty() {
            return;
        }
        let proven = |holder: &Option<Replica>| holder.is_some_and(|k| self.is_proven(survey, &k));
        let all_proven = self.holders.iter().all(proven);
        let rolled_out = self.job.rollout == Rollout::Complete && self.is_staffed();
        let nothing_ending = self.job.live.len() == self.filled().count() + self.surplus.len();
        let mut make_way = self.job.queued() > 0
            && survey.since(self.job.queued_since) >= QUEUE_PATIENCE
            && nothing_ending
            && self.filled().all(Replica::is_ready);
        let mut turns = self.turns(survey);
        for (replica, cause) in &self.surplus {
            let best_effort = !replica.task.class.is_committed();
            let requeue = best_effort && matches!(cause, Surplus::Labels | Surplus::Draining);
            let stop = match (cause, self.holders.get(replica.task.index as usize)) {
                (Surplus::Lost, _) => false,
                (Surplus::ScaledDown, _) => true,
                _ if requeue => true,
                // Its host missed the rollout, which is past failing, so no proof would undo it.
                (Surplus::Outdated, _) if rolled_out => true,
                (_, None) => all_proven || !replica.is_ready(),
                (_, Some(None)) => std::mem::take(&mut make_way),
                (_, Some(Some(next))) if next.task.intent == Intent::Wait(replica.task.id) => {
                    let halted = self.job.rollout == Rollout::Failed && *cause == Surplus::Outdated;
                    let its_turn = turns > 0 && !halted || !replica.is_ready();
                    turns = turns.saturating_sub(its_turn.into());
                    its_turn
                }
                (_, Some(holder)) => proven(holder) || !replica.is_ready(),
            };
            if stop {
                let afterwards =
                    if requeue { Afterwards::Requeue(None) } else { Afterwards::Nothing };
                let (task, reason) = (replica.task.reference(), cause.explain(replica));
                step(transaction, Change::StopTask { task, afterwards, reason });
            }
        }
    }
}

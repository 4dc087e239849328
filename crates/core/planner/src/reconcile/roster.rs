//! Sorts a service's tasks into those that it keeps and those that are surplus.

use std::time::Duration;

use tailbound_ledger::{Bar, Cause, Intent, Job, Reason, Rollout, StandIns, Standing};
use tailbound_model::Class;
use tailbound_wire::Phase;

use super::verdict::deadline;
use crate::{Survey, measured::Replica, trial::Evidence};

/// A host that declines a replica for this long is given up on.
const DECLINE_PATIENCE: Duration = Duration::from_secs(5);
/// A stand-in takes the place for good once a lost host has stayed away for this long.
const STAND_IN_TERM: Duration = Duration::from_secs(600);

/// One service's tasks, without those that are already ending.
pub(super) struct Roster<'a> {
    pub(super) job: &'a Job,
    /// For each place, the replica that fills it.
    pub(super) holders: Vec<Option<Replica<'a>>>,
    pub(super) surplus: Vec<(Replica<'a>, Reason)>,
    /// A replica of an earlier program, with which one on trial is compared.
    pub(super) control: Option<Replica<'a>>,
    /// How the surplus replicas do under traffic, or did before they were stopped.
    pub(super) bar: Option<Bar>,
    /// Whether any of them has traffic now.
    pub(super) has_traffic: bool,
    /// Whether the version that is being replaced is known to have opened its port.
    pub(super) old_listened: bool,
    /// What the new replicas' requests have shown.
    pub(super) evidence: Evidence,
}

/// Says why `replica` does not fill its place.
pub(super) fn explain(reason: Reason, replica: &Replica) -> String {
    let host = replica.host.name();
    match reason {
        Reason::Lost => format!("{host} went silent"),
        Reason::Silent => format!("{host} went silent, and gets the place back if it returns"),
        Reason::ScaledDown => "the job has fewer replicas now".into(),
        Reason::Outdated => "it runs another version".into(),
        Reason::Draining => format!("{host} is being drained"),
        Reason::Labels => format!("{host} lacks a required label"),
        Reason::Declined => format!("{host} declined it: {}", replica.task.trouble().unwrap_or("")),
        Reason::Moved => "it was moved to another host".into(),
        Reason::Duplicate => "another task fills its place".into(),
    }
}

/// Why the replica has to leave, if it does. `is_short` says whether the job misses its target.
fn reason_to_leave(survey: &Survey, job: &Job, replica: Replica, is_short: bool) -> Option<Reason> {
    let Replica { task, host, .. } = replica;
    let declined = matches!(task.phase, Some(Phase::Declined { .. }))
        && survey.since(task.since) >= DECLINE_PATIENCE;
    let movable = task.volume.is_none();
    let reasons = [
        (task.revision != job.release_at(task.index).revision, Reason::Outdated),
        (task.index >= job.current.replicas, Reason::ScaledDown),
        (movable && host.draining, Reason::Draining),
        (movable && survey.ledger.is_misplaced(job, task, host), Reason::Labels),
        (task.leaving, Reason::Moved),
        (movable && declined, Reason::Declined),
    ];
    let reason = reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason));
    let is_present = host.standing == Standing::Present;
    let may_run_twice = reason.is_none() && movable && !job.spec().stops_first();
    // The ledger learns of a return only at the next patrol, and the host takes work before that.
    let is_back = is_present && survey.fresh(host).is_some();
    let has_stand_in = host.missed.filter(|_| may_run_twice && !is_back).is_some_and(|missed| {
        let begun = survey.ledger.replacement(task);
        match missed.stand_ins {
            _ if !is_present => {
                missed.is_doubtful
                    && begun.is_none_or(|it| {
                        it.reason == Reason::Silent && survey.since(it.since) < STAND_IN_TERM
                    })
            }
            _ if begun.is_some_and(|it| it.reason == Reason::Silent) => true,
            StandIns::IfShort => is_short,
            StandIns::Promises => task.class == Class::Guaranteed,
            StandIns::All => true,
        }
    });
    match has_stand_in {
        true => Some(Reason::Silent),
        false if is_present => reason,
        false => Some(Reason::Lost),
    }
}

impl<'a> Roster<'a> {
    pub(super) fn new(survey: &Survey<'a>, job: &'a Job) -> Self {
        let mut holders = vec![None::<Replica>; job.current.replicas as usize];
        let (mut surplus, mut replicas) = (Vec::new(), survey.replicas(job));
        let control = replicas.extract_if(.., |it| survey.ledger.is_control(it.task)).last();
        let is_short = replicas.iter().any(Replica::is_suffering);
        for replica in replicas {
            if let Some(reason) = reason_to_leave(survey, job, replica, is_short) {
                surplus.push((replica, reason));
                continue;
            }
            // Replicas come oldest first. The newer wins, unless it only stood in, or only the older is ready.
            let place = &mut holders[replica.task.index as usize];
            let older_wins = place.is_some_and(|older| {
                survey.ledger.replacement(older.task).is_some_and(|it| it.reason == Reason::Silent)
                    || older.is_ready() && !replica.is_ready()
            });
            let loser = if older_wins { Some(replica) } else { place.replace(replica) };
            surplus.extend(loser.map(|loser| (loser, Reason::Duplicate)));
        }
        let held = holders.iter().flatten().filter(|it| job.is_held(it.task.index));
        let serving = surplus.iter().map(|(it, _)| it).chain(held).filter(|it| it.tail().is_some());
        // In a long hold, a canary may be the first to breach for a cause that all replicas share.
        let is_bad = |it: &Replica| {
            it.is_breaching()
                || it.totals().failing_seconds > 1
                || job.canary.is_some() && it.is_suffering()
        };
        let (count, bad) = serving.fold((0, 0), |(n, bad), r| (n + 1, bad + u32::from(is_bad(r))));
        let bar = (count > 0).then_some(if 2 * bad > count { Bar::Breached } else { Bar::Held });
        let bar = bar.or(survey.ledger.course(job).bar);
        let is_new = |it: &&Replica| it.task.revision == job.current.revision;
        let (new, mut old): (Vec<_>, Vec<_>) = holders.iter().flatten().partition(is_new);
        old.extend(
            surplus
                .iter()
                .filter(|(it, why)| !why.is_unheard() && !job.is_canary(it.task))
                .map(|(it, _)| it),
        );
        let evidence = Evidence::gather(survey, job, ([&new, &old], control.as_ref()), bar);
        let (has_traffic, old_listened) = (count > 0, false);
        Self { job, holders, surplus, control, bar, has_traffic, old_listened, evidence }
    }

    pub(super) fn filled(&self) -> impl Iterator<Item = &Replica<'a>> {
        self.holders.iter().flatten()
    }

    /// Those that run the present version, which all do but during a canary.
    pub(super) fn newest(&self) -> impl Iterator<Item = &Replica<'a>> {
        self.filled().filter(|it| !self.job.is_held(it.task.index))
    }

    /// The surplus replicas that can be reached.
    pub(super) fn outgoing(&self) -> impl Iterator<Item = &(Replica<'a>, Reason)> {
        self.surplus.iter().filter(|(_, cause)| !cause.is_unheard())
    }

    pub(super) fn has_outdated(&self) -> bool {
        self.surplus.iter().any(|(_, cause)| *cause == Reason::Outdated)
    }

    /// Replicas of the present version that have to leave their hosts, and have no successor yet.
    pub(super) fn lingering(&self) -> impl Iterator<Item = &Replica<'a>> {
        let leaving = self.surplus.iter().filter(|(replica, cause)| {
            matches!(cause, Reason::Draining | Reason::Moved)
                && self.holders[replica.task.index as usize].is_none()
        });
        leaving.map(|(replica, _)| replica)
    }

    /// Whether a task that was stopped is about to free its room.
    pub(super) fn awaits_an_end(&self, survey: &Survey) -> bool {
        let mut tasks = survey.ledger.tasks_of(self.job);
        tasks.any(|(task, host)| task.is_stopping() && host.standing == Standing::Present)
    }

    pub(super) fn is_staffed(&self) -> bool {
        self.holders.iter().all(|holder| holder.is_some_and(|holder| holder.is_ready()))
    }

    /// Whether the program that is being put back never had this place. It must not hold up the rollback.
    pub(super) fn is_added(&self, index: u32) -> bool {
        let job = self.job;
        job.rollout != Rollout::Complete
            && job.cause() == Some(Cause::Rollback)
            && job.stable().is_some_and(|it| index >= it.replicas)
    }

    /// Whether that place has had its time to get a replica, and has none that works.
    pub(super) fn is_given_up(&self, survey: &Survey, index: u32) -> bool {
        let holder = self.holders.get(index as usize).copied().flatten();
        self.is_added(index)
            && (holder.is_some_and(|it| survey.ledger.cannot_stay_up(it.task))
                || survey.since(self.job.declared) > deadline(self.job)
                    && holder.is_none_or(|it| !it.is_ready() && it.task.intent == Intent::Run))
    }

    /// Whether every place has a ready replica, and no other replica runs on a reachable host.
    pub(super) fn is_whole(&self) -> bool {
        self.is_staffed() && self.surplus.iter().all(|(_, cause)| cause.is_unheard())
    }

    /// Whether no rollout or move is under way.
    pub(super) fn is_settled(&self) -> bool {
        self.job.rollout == Rollout::Complete
            && self.surplus.iter().all(|(_, cause)| cause.is_unheard())
    }
}

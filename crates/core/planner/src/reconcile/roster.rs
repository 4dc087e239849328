//! Sorts a service's tasks into those that it keeps and those that are surplus.

use std::time::Duration;

use tailbound_ledger::{Bar, Job, Rollout, Standing};
use tailbound_wire::Phase;

use crate::{Survey, measured::Replica};

/// A host that declines a replica for this long is given up on.
const DECLINE_PATIENCE: Duration = Duration::from_secs(5);

/// One service's tasks, without those that are already ending.
pub(super) struct Roster<'a> {
    pub(super) job: &'a Job,
    /// For each place, the replica that fills it.
    pub(super) holders: Vec<Option<Replica<'a>>>,
    pub(super) surplus: Vec<(Replica<'a>, Surplus)>,
    /// How the surplus replicas do under traffic, or did before they were stopped.
    pub(super) bar: Option<Bar>,
    /// Whether any of them has traffic now.
    pub(super) has_traffic: bool,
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
    /// Whether an earlier version would keep it.
    pub(super) fn is_superseded(self) -> bool {
        matches!(self, Self::Outdated | Self::Labels)
    }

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
            (movable && survey.ledger.missing_label(host, job.spec()).is_some(), Self::Labels),
            (task.leaving, Self::Moved),
            (movable && declined, Self::Declined),
        ];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }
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
            // Replicas come oldest first. The newer wins, unless only the older is ready, by the word of
            // its host's present agent.
            let place = &mut holders[replica.task.index as usize];
            let older_wins = !replica.is_ready()
                && place.is_some_and(|it| it.is_ready() && survey.ledger.is_reported(it.task));
            let loser = if older_wins { Some(replica) } else { place.replace(replica) };
            surplus.extend(loser.map(|loser| (loser, Surplus::Duplicate)));
        }
        let serving = surplus.iter().map(|(replica, _)| replica).filter(|r| r.tail().is_some());
        let (count, bad) =
            serving.fold((0, 0), |(n, bad), r| (n + 1, bad + u32::from(r.is_breaching())));
        let bar = (count > 0).then_some(if 2 * bad > count { Bar::Breached } else { Bar::Held });
        Self {
            job,
            holders,
            surplus,
            bar: bar.or(survey.ledger.course(job).bar),
            has_traffic: count > 0,
        }
    }

    pub(super) fn filled(&self) -> impl Iterator<Item = &Replica<'a>> {
        self.holders.iter().flatten()
    }

    /// The surplus replicas that can be reached.
    pub(super) fn outgoing(&self) -> impl Iterator<Item = &(Replica<'a>, Surplus)> {
        self.surplus.iter().filter(|(_, cause)| *cause != Surplus::Lost)
    }

    pub(super) fn has_outdated(&self) -> bool {
        self.surplus.iter().any(|(_, cause)| *cause == Surplus::Outdated)
    }

    /// Replicas of the present version that have to leave their hosts, and have no successor yet.
    pub(super) fn stand_ins(&self) -> impl Iterator<Item = &Replica<'a>> {
        let leaving = self.surplus.iter().filter(|(replica, cause)| {
            matches!(cause, Surplus::Draining | Surplus::Moved)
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

    /// Whether every place has a ready replica, and no other replica runs on a reachable host.
    pub(super) fn is_whole(&self) -> bool {
        self.is_staffed() && self.surplus.iter().all(|(_, cause)| *cause == Surplus::Lost)
    }

    /// Whether no rollout or move is under way.
    pub(super) fn is_settled(&self) -> bool {
        self.job.rollout == Rollout::Complete
            && self.surplus.iter().all(|(_, cause)| *cause == Surplus::Lost)
    }
}

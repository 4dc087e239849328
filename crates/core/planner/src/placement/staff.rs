//! Turns a job's empty places into grants.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use tailbound_ledger::{
    Afterwards, Change, Grant, HostId, Job, NoRoom, Task, TaskRef, Transaction,
};
use tailbound_model::{JobId, Resources};

use super::{Search, Urgency, choose_hosts};
use crate::Survey;

/// A new version starts one replica in this many beside the old ones.
const SURGE_DIVISOR: usize = 4;

/// A place in a job that needs a replica.
#[derive(Clone, Debug)]
pub(crate) struct Opening {
    pub(crate) index: u32,
    /// A replica that leaves its host once the new one is ready.
    pub(crate) replaces: Option<TaskRef>,
    pub(crate) reason: Option<String>,
}

impl Opening {
    fn grant(&self, job: JobId, (host, measurement_age_ms): (HostId, u32)) -> Grant {
        let Self { index, replaces, reason } = self.clone();
        Grant { job, index, host, measurement_age_ms, inherits: None, replaces, reason }
    }
}

/// Grants new room to as many of the openings as fit, in order, and says why the rest do not.
pub(crate) fn grant_openings(
    survey: &Survey,
    rng: &mut SmallRng,
    transaction: &mut Transaction,
    (job, urgency): (&Job, Urgency),
    openings: &[Opening],
) -> Result<(), NoRoom> {
    if openings.is_empty() {
        return Ok(());
    }
    let avoid: Vec<_> =
        openings.iter().filter_map(|opening| Some(opening.replaces?.host)).collect();
    let search = Search { job, count: openings.len() as u32, urgency, avoid: &avoid };
    let (hosts, no_room) = choose_hosts(&survey.of(transaction.ledger()), rng, search);
    for (opening, host) in openings.iter().zip(hosts) {
        let granted = transaction.push(Change::Grant(opening.grant(job.id, host)));
        debug_assert_eq!(granted, Ok(()), "the ledger refused room that the planner measured");
    }
    no_room.map_or(Ok(()), Err)
}

/// Grants every replica that a version declared in `transaction` lacks.
///
/// The first few get new room: the surge. Each of the others inherits the room of an outgoing
/// replica whose own successor comes earlier. The whole rollout is thus reserved at its commit, and
/// never has fewer ready replicas than before, yet needs only a quarter more room.
pub(crate) fn staff_version(
    survey: &Survey,
    rng: &mut SmallRng,
    transaction: &mut Transaction,
    job: &Job,
    mut urgency: Urgency,
) -> Result<(), NoRoom> {
    let mut filled = vec![false; job.current.replicas as usize];
    let mut outgoing: Vec<Vec<Task>> = vec![Vec::new(); filled.len()];
    let mut openings = Vec::new();
    let declared = transaction.ledger().clone();
    for (task, host) in declared.tasks_of(job).filter(|(task, _)| !task.is_stopping()) {
        let index = task.index as usize;
        if job.is_current(task) && host.missing_label(&job.spec().require).is_none() {
            filled[index] = true;
        } else if index < filled.len() && host.can_bequeath(task) {
            outgoing[index].push(task.clone());
        }
    }
    if outgoing.iter().any(|tasks| !tasks.is_empty()) {
        urgency = Urgency::Owed;
    }

    // Room that frees up without waiting for any replica that is yet to be placed.
    let mut donors = VecDeque::new();
    for (index, tasks) in outgoing.iter_mut().enumerate() {
        donors.extend(
            tasks.extract_if(.., |task| filled[index] || !task.is_ready(declared.host(task.host))),
        );
    }
    let mut surge = filled.len().div_ceil(SURGE_DIVISOR).saturating_sub(donors.len());
    // Places with no outgoing replica come last, so that their new room is not mistaken for surge.
    let mut empty: Vec<usize> = (0..filled.len()).filter(|index| !filled[*index]).collect();
    empty.sort_by_key(|index| {
        (donors.iter().all(|donor| donor.index as usize != *index), outgoing[*index].is_empty())
    });
    for index in empty {
        let opening = Opening { index: index as u32, replaces: None, reason: None };
        let inherited = surge == 0
            && std::iter::from_fn(|| donors.pop_front())
                .any(|donor| inherit(survey, transaction, job, &opening, &donor));
        if !inherited {
            surge = surge.saturating_sub(1);
            openings.push(opening);
        }
        donors.extend(outgoing[index].drain(..));
    }
    grant_openings(survey, rng, transaction, (job, urgency), &openings)
}

/// Grants the opening the room of `donor`, if its host can give what more it needs.
fn inherit(
    survey: &Survey,
    transaction: &mut Transaction,
    job: &Job,
    opening: &Opening,
    donor: &Task,
) -> bool {
    let survey = survey.of(transaction.ledger());
    let host = survey.ledger.host(donor.host);
    let extra = job.size() - donor.charge;
    let age = if extra == Resources::default() {
        survey.suits(host, job).ok().and_then(|()| survey.fresh(host)).map(|(_, age)| age)
    } else {
        survey.fit(host, job, extra, Urgency::Owed).ok().map(|fit| fit.measurement_age_ms)
    };
    let Some(age) = age.filter(|_| survey.port_room(host, job, Some(donor.id)).is_ok()) else {
        return false;
    };
    let idle = !donor.is_ready(host);
    let grant = Grant { inherits: Some(donor.id), ..opening.grant(job.id, (donor.host, age)) };
    let mut granted = transaction.push(Change::Grant(grant));
    if idle {
        // Stopped now: if it became ready first, it and its heir could wait for each other.
        let reason = "outdated and not ready".into();
        let stop =
            Change::StopTask { task: donor.reference(), afterwards: Afterwards::Nothing, reason };
        granted = granted.and_then(|()| transaction.push(stop));
    }
    granted.is_ok()
}

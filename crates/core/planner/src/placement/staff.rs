//! Turns a job's empty places into grants.

use std::{borrow::Cow, collections::VecDeque};

use rand::rngs::SmallRng;
use tailbound_ledger::{
    Afterwards, Change, Grant, Host, HostId, Job, JobChange, Ledger, NoRoom, Obstacle, Release,
    Task, TaskRef, Transaction,
};

use super::{
    Query, Urgency, choose::fit_replicas, choose_hosts, in_turn::grant_in_turn, neighbours::consent,
};
use crate::Survey;

/// A new version starts one replica in this many beside the old ones.
pub(crate) const SURGE_DIVISOR: usize = 4;

/// A place in a job that needs a replica.
#[derive(Clone, Debug)]
pub(crate) struct Opening {
    pub(crate) index: u32,
    /// A replica that leaves its host once the new one is ready.
    pub(crate) replaces: Option<TaskRef>,
    pub(crate) reason: Option<String>,
}

impl Opening {
    /// The place of a replica that is to leave its host.
    pub(crate) fn moving(task: &Task, reason: String) -> Self {
        Self { index: task.index, replaces: Some(task.reference()), reason: Some(reason) }
    }

    pub(super) fn grant(
        &self,
        survey: &Survey,
        (job, urgency): (&Job, Urgency),
        (host, measurement_age_ms): (HostId, u32),
    ) -> Grant {
        let Self { index, replaces, reason } = self.clone();
        let (place, need) = (survey.ledger.host(host), (job, job.current.cpu));
        let consent =
            survey.view(place).and_then(|view| consent(survey, (place, view), need, urgency).ok());
        Grant {
            despite: consent.unwrap_or_default().despite.into(),
            job: job.id,
            index,
            host,
            measurement_age_ms,
            inherits: None,
            follows: None,
            replaces,
            reason,
            control: None,
        }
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
    if let Some(old) = job.baseline().filter(|_| openings.iter().any(|it| job.is_held(it.index))) {
        let (held, canaries): (Vec<_>, Vec<_>) =
            openings.iter().cloned().partition(|it| job.is_held(it.index));
        let mut as_before = job.clone();
        as_before.current = Release { replicas: job.current.replicas, ..old.clone() };
        as_before.canary = None;
        let granted = grant_openings(survey, rng, transaction, (&as_before, urgency), &held);
        let job = &with_present_tasks(transaction, job);
        return granted.and(grant_openings(survey, rng, transaction, (job, urgency), &canaries));
    }
    if job.spec().stops_first() {
        return grant_in_turn(survey, rng, transaction, (job, urgency), openings);
    }
    let (grants, no_room) =
        find_room(&survey.of(transaction.ledger()), rng, (job, urgency), openings);
    for grant in grants {
        let granted = transaction.push(grant);
        debug_assert_eq!(granted, Ok(()), "the ledger refused room that the planner measured");
    }
    no_room.map_or(Ok(()), Err)
}

/// A grant may have ended a task that waited for the same place.
fn with_present_tasks(transaction: &Transaction, job: &Job) -> Job {
    let mut present = job.clone();
    present.live = transaction.ledger().job(job.id).unwrap_or(job).live.clone();
    present
}

fn find_room(
    survey: &Survey,
    rng: &mut SmallRng,
    (job, urgency): (&Job, Urgency),
    openings: &[Opening],
) -> (Vec<Change>, Option<NoRoom>) {
    if openings.is_empty() {
        return (Vec::new(), None);
    }
    let avoid: Vec<_> =
        openings.iter().filter_map(|opening| Some(opening.replaces?.host)).collect();
    let search = Query { job, count: openings.len() as u32, urgency, avoid: &avoid };
    let (hosts, no_room) = choose_hosts(survey, rng, search);
    let grants = openings
        .iter()
        .zip(hosts)
        .map(|(opening, host)| opening.grant(survey, (job, urgency), host));
    (grants.map(JobChange::Grant).map(Change::Job).collect(), no_room)
}

/// Grants the opening on `host`, if a new promise could go there.
pub(crate) fn grant_on(
    survey: &Survey,
    transaction: &mut Transaction,
    job: &Job,
    opening: &Opening,
    host: &Host,
) -> bool {
    let search = Query { job, count: 1, urgency: Urgency::New, avoid: &[] };
    fit_replicas(survey, host, search).is_ok_and(|fit| {
        let grant = opening.grant(survey, (job, Urgency::New), (host.id, fit.measurement_age_ms));
        transaction.push(Change::Job(JobChange::Grant(grant))).is_ok()
    })
}

/// Grants every replica that a version declared in `transaction` lacks. No change may follow.
///
/// The first few get new room: the surge. Each of the others inherits the room of an outgoing
/// replica whose own successor comes earlier. The whole rollout is thus reserved at its commit, and
/// never has fewer ready replicas than before, yet needs only a quarter more room.
pub(crate) fn staff_version(
    survey: &Survey,
    rng: &mut SmallRng,
    transaction: &mut Transaction,
    job: &Job,
    urgency: Urgency,
) -> Result<(), NoRoom> {
    let mut job = Cow::Borrowed(job);
    if job.canary.is_some() {
        let ledger = transaction.ledger();
        let mut held = Places::new(ledger, &job).empty;
        held.retain(|index| job.is_held(*index) && !ledger.may_stay_empty(&job, *index));
        let held = held.into_iter().map(|index| Opening { index, replaces: None, reason: None });
        grant_openings(survey, rng, transaction, (&job, urgency), &Vec::from_iter(held))?;
        job = Cow::Owned(with_present_tasks(transaction, &job));
    }
    let job = &*job;
    let declared = transaction.ledger().clone();
    let mut places = Places::new(&declared, job);
    if job.canary.is_some() {
        // No old replica leaves before the promotion, so none has room to pass on.
        places.empty.retain(|index| !job.is_held(*index));
        places.spare.retain(|task| !job.awaits_promotion(task));
    }
    let serving = places.outgoing.iter().any(|tasks| !tasks.is_empty());
    let urgency = urgency.taking_over(job, places.outgoing.iter().flatten().copied());
    let in_turn = |rng: &mut SmallRng, beside: usize| {
        let mut trial = transaction.clone();
        let opening = |&index| Opening { index, replaces: None, reason: None };
        let openings: Vec<_> = places
            .empty
            .iter()
            .filter(|index| !declared.may_stay_empty(job, **index))
            .map(opening)
            .collect();
        let (first, rest) = openings.split_at(beside.min(openings.len()));
        grant_openings(survey, rng, &mut trial, (job, urgency), first)?;
        let job = &with_present_tasks(&trial, job);
        grant_in_turn(survey, rng, &mut trial, (job, urgency), rest).map(|()| trial)
    };
    let staff = |rng: &mut SmallRng, surge, reuse| {
        let mut trial = transaction.clone();
        let openings = places.pass_on_room(survey, &mut trial, (job, urgency), surge, reuse);
        let (grants, no_room) =
            find_room(&survey.of(trial.ledger()), rng, (job, urgency), &openings);
        trial.push_last(grants);
        no_room.map_or(Ok(trial), Err)
    };
    // New room starts sooner than room that is being given up, so it is tried first.
    let side_by_side = |rng: &mut SmallRng, surge| match staff(rng, surge, false) {
        Err(_) if !places.spare.is_empty() => staff(rng, surge, true),
        staffed => staffed,
    };
    let divisor = if job.canary.is_some() { 1 } else { SURGE_DIVISOR };
    let surge = places.outgoing.len().div_ceil(divisor);
    let staffed = match job.spec().stops_first() {
        true => in_turn(rng, 0),
        false => side_by_side(rng, surge).or_else(|no_room| {
            let lacks_port = no_room.exclusions.iter().any(|it| it.obstacle == Obstacle::Port);
            // Each host that has the port free lets one more replica start at a time.
            let fewer = [no_room.fitting as usize, 1].into_iter();
            let mut fewer =
                fewer.filter(|it| lacks_port && job.canary.is_none() && (1..surge).contains(it));
            if let Some(trial) = fewer.find_map(|surge| side_by_side(rng, surge).ok()) {
                return Ok(trial);
            }
            // Canaries all start at once, so only those that find the port free run beside the old.
            if lacks_port
                && job.canary.is_some()
                && no_room.fitting > 0
                && let Ok(trial) = in_turn(rng, no_room.fitting as usize)
            {
                return Ok(trial);
            }
            // Two tasks with one fixed port cannot run side by side, however much room there is.
            // And a gap is better than a failed version that stays.
            match lacks_port || job.is_undoing_a_failure() {
                true => in_turn(rng, 0).map_err(|_| no_room),
                false => Err(no_room),
            }
        }),
    };
    *transaction = staffed.map_err(|no_room| {
        // Without a rollout, the replicas that stay are among those that were asked for, and fit.
        let kept = if serving { 0 } else { job.current.replicas - no_room.wanted };
        NoRoom { wanted: no_room.wanted + kept, fitting: no_room.fitting + kept, ..no_room }
    })?;
    Ok(())
}

/// A newly declared version's places, and the room that its job holds already.
struct Places<'a> {
    /// The places that need a replica, in the order in which they get one.
    empty: Vec<u32>,
    /// For each place, the ready replicas that serve until their successor does.
    outgoing: Vec<Vec<&'a Task>>,
    /// Tasks whose room frees up without waiting for any replica that is yet to be placed.
    spare: Vec<&'a Task>,
}

impl<'a> Places<'a> {
    fn new(declared: &'a Ledger, job: &'a Job) -> Self {
        let (kept, others): (Vec<_>, Vec<_>) = declared.tasks_of(job).partition(|(task, host)| {
            job.is_current(task) && !declared.is_misplaced(job, task, host)
        });
        let mut filled = vec![false; job.current.replicas as usize];
        kept.iter().for_each(|(task, _)| filled[task.index as usize] = true);
        let (mut outgoing, mut spare) = (vec![Vec::new(); filled.len()], Vec::new());
        for (task, host) in others.into_iter().filter(|(task, host)| host.can_bequeath(task)) {
            match filled.get(task.index as usize) {
                _ if !task.is_ready(host) => spare.push(task),
                Some(true) => spare.push(task),
                Some(false) => outgoing[task.index as usize].push(task),
                None => {}
            }
        }
        let mut empty: Vec<u32> =
            (0..).zip(filled).filter(|(_, is)| !is).map(|(at, _)| at).collect();
        // A place with an outgoing replica passes room on, and one without ends the chain.
        empty.sort_by_key(|index| outgoing[*index as usize].is_empty());
        Self { empty, outgoing, spare }
    }

    /// Lets every place after the surge inherit room, and returns those that need new room.
    ///
    /// Spare room is free at once, so it goes to the surge and to places that nothing serves. Those
    /// get new room in its stead, unless they must `reuse` it.
    fn pass_on_room(
        &self,
        survey: &Survey,
        transaction: &mut Transaction,
        (job, urgency): (&Job, Urgency),
        mut surge: usize,
        reuse: bool,
    ) -> Vec<Opening> {
        let mut spare: VecDeque<_> = self.spare.iter().copied().collect();
        let mut donors: VecDeque<_> =
            spare.drain(..if reuse { surge.min(spare.len()) } else { 0 }).collect();
        surge -= donors.len();
        // These may stop at once, and their heirs would then start on top of the surge.
        let mut last_resort = VecDeque::new();
        let mut openings = Vec::new();
        for &index in &self.empty {
            let opening = Opening { index, replaces: None, reason: None };
            let mut inherit_from = |tasks: &mut VecDeque<&Task>| {
                std::iter::from_fn(|| tasks.pop_front())
                    .any(|donor| inherit(survey, transaction, (job, urgency), &opening, donor))
            };
            let inherited = if openings.len() < surge {
                false
            } else if !self.outgoing[index as usize].is_empty() {
                inherit_from(&mut donors)
                    || inherit_from(&mut last_resort)
                    || reuse && inherit_from(&mut spare)
            } else if reuse {
                inherit_from(&mut spare)
                    || inherit_from(&mut donors)
                    || inherit_from(&mut last_resort)
            } else {
                spare.pop_front().is_none()
                    && (inherit_from(&mut donors) || inherit_from(&mut last_resort))
            };
            if !inherited {
                openings.push(opening);
            }
            let outgoing = &self.outgoing[index as usize];
            let has_fallback = outgoing.iter().any(|it| job.is_stable(it));
            for &task in outgoing.iter().filter(|it| !job.awaits_promotion(it)) {
                match has_fallback && job.has_given_up(task) {
                    true => last_resort.push_back(task),
                    false => donors.push_back(task),
                }
            }
        }
        openings
    }
}

/// Grants the opening the room of `donor`, if its host can give what more it needs.
fn inherit(
    survey: &Survey,
    transaction: &mut Transaction,
    (job, urgency): (&Job, Urgency),
    opening: &Opening,
    donor: &Task,
) -> bool {
    let survey = survey.of(transaction.ledger());
    let host = survey.ledger.host(donor.host);
    let heir = (job, urgency.taking_over(job, [donor]));
    let age = survey.suits(host, job).and_then(|()| survey.fit_heir(host, heir, donor)).ok();
    let Some(age) = age.filter(|_| survey.port_room(host, job, Some(donor.id)).is_ok()) else {
        return false;
    };
    let idle = !donor.is_ready(host) && !donor.is_stopping();
    let grant =
        Grant { inherits: Some(donor.id), ..opening.grant(&survey, heir, (donor.host, age)) };
    let mut granted = transaction.push(Change::Job(JobChange::Grant(grant)));
    if idle {
        // Stopped now: if it became ready first, it and its heir could wait for each other.
        let reason = "outdated and not ready".into();
        let stop = Change::Job(JobChange::StopTask {
            task: donor.reference(),
            afterwards: Afterwards::Nothing,
            reason,
        });
        granted = granted.and_then(|()| transaction.push(stop));
    }
    granted.is_ok()
}

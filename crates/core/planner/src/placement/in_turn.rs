//! Grants for replicas that must not run twice: each starts when the one in its place has ended.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use tailbound_ledger::{
    Change, Exclusion, Grant, Host, Intent, Job, JobChange, Ledger, NoRoom, Obstacle, Standing,
    Task, Transaction,
};
use tailbound_model::Resources;

use super::{Opening, Query, Urgency, choose_hosts, fit::Miss};
use crate::Survey;

/// Grants as many of the openings as it can, and says why it cannot grant the rest.
///
/// A replica with volumes goes where they are. Any other takes over the room of its predecessor, so
/// that it needs no more room and no other port; failing that, it gets new room and waits there.
pub(super) fn grant_in_turn(
    survey: &Survey,
    rng: &mut SmallRng,
    transaction: &mut Transaction,
    (job, urgency): (&Job, Urgency),
    openings: &[Opening],
) -> Result<(), NoRoom> {
    let ledger = transaction.ledger().clone();
    let predecessors = predecessors(&ledger, job);
    let (mut homeless, mut stuck) = (Vec::new(), Vec::new());
    for opening in openings {
        let barred = job.has_volumes().then(|| ledger.bars_new_volumes(job.name(), opening.index));
        if let Some(reason) = barred.flatten() {
            let advice = format!("No volume can be made: {reason}.");
            let (size, exclusions) = (job.size(), Vec::new());
            stuck.push(NoRoom { wanted: 1, fitting: 0, size, exclusions, advice });
            continue;
        }
        let before = predecessors.get(&opening.index).copied();
        let home = ledger.home_of(job, opening.index);
        let last_host = before.map(|task| ledger.host(task.host)).filter(|host| !host.draining);
        let Some(host) = home.or(last_host) else {
            homeless.push((opening, before));
            continue;
        };
        let so_far = transaction.ledger().clone();
        let (survey, host) = (survey.of(&so_far), so_far.host(host.id));
        let granted =
            grant_in_place(&survey, (job, urgency), opening, (host, before)).and_then(|grant| {
                transaction.push(Change::Job(JobChange::Grant(grant))).map_err(|_| Miss::Leaving)
            });
        match (granted, home) {
            (Ok(()), _) => {}
            (Err(miss), Some(_)) => stuck.push(explain(&survey, job, (opening, host, miss))),
            (Err(_), None) => homeless.push((opening, before)),
        }
    }
    let mut no_room = None;
    if !homeless.is_empty() {
        let avoid: Vec<_> = homeless.iter().filter_map(|(it, _)| Some(it.replaces?.host)).collect();
        let search = Query { job, count: homeless.len() as u32, urgency, avoid: &avoid };
        let hosts;
        (hosts, no_room) = choose_hosts(&survey.of(transaction.ledger()), rng, search);
        for ((opening, before), host) in homeless.into_iter().zip(hosts) {
            let follows = before.map(Task::reference);
            let granted = transaction.push(Change::Job(JobChange::Grant(Grant {
                follows,
                ..opening.grant(survey, (job, urgency), host)
            })));
            debug_assert_eq!(granted, Ok(()), "the ledger refused room that the planner measured");
        }
    }
    let wanted = openings.len() as u32;
    let fitting =
        wanted - stuck.len() as u32 - no_room.as_ref().map_or(0, |it| it.wanted - it.fitting);
    let no_room = stuck.into_iter().next().or(no_room);
    no_room.map_or(Ok(()), |no_room| Err(NoRoom { wanted, fitting, ..no_room }))
}

/// The task in each place that may have a process. One on a silent host cannot be waited for.
fn predecessors<'a>(ledger: &'a Ledger, job: &'a Job) -> BTreeMap<u32, &'a Task> {
    let started = ledger.tasks_of(job).filter(|(task, host)| {
        host.standing == Standing::Present && !matches!(task.intent, Intent::Wait(_))
    });
    let mut started: Vec<_> = started.map(|(task, _)| task).collect();
    // The last one in a place wins.
    started.sort_by_key(|task| (task.volume.is_some(), !task.is_stopping()));
    started.into_iter().map(|task| (task.index, task)).collect()
}

fn grant_in_place<'a>(
    survey: &Survey<'a>,
    (job, urgency): (&'a Job, Urgency),
    opening: &Opening,
    (host, before): (&Host, Option<&Task>),
) -> Result<Grant, Miss<'a>> {
    if opening.replaces.is_some() {
        return Err(Miss::Leaving);
    }
    let here = before.filter(|task| task.host == host.id);
    let donor = here.filter(|task| host.can_bequeath(task));
    let extra = job.size() - donor.map_or_else(Resources::default, |donor| donor.charge);
    match survey.suits(host, job) {
        // What cannot leave a host that is being emptied can still be replaced on it.
        Err(Miss::Draining) if extra == Resources::default() => {}
        suits => suits?,
    }
    survey.port_room(host, job, here.map(|task| task.id))?;
    let age = match donor {
        Some(donor) => survey.fit_heir(host, (job, urgency), donor)?,
        None => survey.fit(host, job, extra, urgency)?.measurement_age_ms,
    };
    Ok(Grant {
        inherits: donor.map(|donor| donor.id),
        follows: before.filter(|_| donor.is_none()).map(Task::reference),
        ..opening.grant(survey, (job, urgency), (host.id, age))
    })
}

fn explain(survey: &Survey, job: &Job, (opening, home, miss): (&Opening, &Host, Miss)) -> NoRoom {
    let (name, index, host) = (job.name(), opening.index, home.name());
    let (detail, first) = match (home.standing, miss, &opening.reason) {
        (Standing::Lost, ..) => ("it is silent".into(), "Bring it back"),
        (Standing::Forgotten, ..) => ("it was forgotten".into(), "Add it again"),
        (_, _, Some(reason)) if opening.replaces.is_some() => (reason.clone(), "Make room there"),
        (_, Miss::Draining | Miss::Leaving, _) if home.draining => {
            ("it is being drained".into(), "Undrain it")
        }
        (_, Miss::Stale(_) | Miss::Blocked, _) => {
            (miss.describe(survey, job.size()), "Wait for it")
        }
        (_, Miss::Label(..), _) => (miss.describe(survey, job.size()), "Change `require`"),
        _ => (miss.describe(survey, needed(home, job, index)), "Make room there"),
    };
    let obstacle = if opening.replaces.is_some() { Obstacle::Cpu } else { miss.obstacle() };
    NoRoom {
        wanted: 1,
        fitting: 0,
        size: job.size(),
        exclusions: vec![Exclusion { obstacle, hosts: 1, closest: host.clone(), detail }],
        advice: format!(
            "Replica {index} stays with its volumes on {host}. {first}; or copy them and run \
             `tailbound volume move {name} --replica {index} --to HOST`; or start it empty with \
             `tailbound volume abandon {name} --replica {index}`."
        ),
    }
}

/// What a replica needs of its home, beyond the room of its predecessor.
fn needed(home: &Host, job: &Job, index: u32) -> Resources {
    let own = home.tasks.values().filter(|task| (task.job, task.index) == (job.id, index));
    job.size() - own.map(|task| task.charge).sum()
}

//! Picks the events that explain a job.

use std::{cell::RefCell, collections::HashMap};

use tailbound_api::Event;
use tailbound_ledger::{EventKind, EventRef, Job, Ledger, Topic};
use tailbound_model::{Class, HostName, JobName};

use crate::views;

/// About a screenful.
const MAX_EVENTS: usize = 30;
/// The placements of a large service must not crowd out its one refusal.
const MAX_OF_A_KIND: usize = 8;
/// Bounds the work for a batch job that has finished a million tasks.
const MAX_FINISHED_TASKS: usize = 10_000;

/// When a job had tasks on one host.
struct Stay {
    from_index: u64,
    until_millis: u64,
}

/// The newest of the job's own events, and of the cuts that it shared with its neighbours, oldest
/// first.
pub fn decisions(ledger: &Ledger, name: &JobName, only: Option<&HostName>) -> Vec<Event> {
    let best_effort =
        ledger.job_named(name.as_str()).filter(|job| job.class() == Class::BestEffort);
    let stays = best_effort.map(|job| stays(ledger, job)).unwrap_or_default();
    let was_there = |event: &EventRef| {
        let stay = event.host.and_then(|host| stays.get(host));
        stay.is_some_and(|stay| event.index >= stay.from_index && event.time.0 <= stay.until_millis)
    };
    let concerns_it = |event: &EventRef| match (event.kind, event.job) {
        (EventKind::Reserved | EventKind::Released, _) if event.reason.is_none() => false,
        (_, Some(job)) if job == name.as_str() => true,
        // A host learns that best-effort work is not to blame by freezing all of it.
        (EventKind::Throttled | EventKind::Restored, None) | (EventKind::NotBatch, _) => {
            was_there(event)
        }
        _ => false,
    };
    let is_asked_for =
        |event: &EventRef| event.host.zip(only).is_none_or(|(host, only)| host == only.as_str());

    // The filter reads the counts too, since each event that it passes costs an allocation.
    let counts = RefCell::new(HashMap::new());
    let has_room = |kind: EventKind| counts.borrow().get(kind.name()) < Some(&MAX_OF_A_KIND);
    let wanted =
        |event: &EventRef| concerns_it(event) && is_asked_for(event) && has_room(event.kind);
    let cuts = [EventKind::Throttled, EventKind::Restored, EventKind::NotBatch].map(Topic::Kind);
    let cuts = cuts.into_iter().filter(|_| !stays.is_empty());
    let topics: Vec<_> = cuts.chain([Topic::Job(name.as_str())]).collect();
    let newest = ledger.events_about(&topics, 0, wanted).rev().filter(|event| has_room(event.kind));
    let counted =
        newest.inspect(|event| *counts.borrow_mut().entry(event.kind.name()).or_default() += 1);
    let mut events: Vec<_> = counted.take(MAX_EVENTS).map(views::event).collect();
    events.reverse();
    events
}

/// A finished task's start is not kept, so it counts from the job's present version.
fn stays<'a>(ledger: &'a Ledger, job: &'a Job) -> HashMap<&'a str, Stay> {
    let now = ledger.stamp();
    let live = ledger.tasks_of(job).map(|(task, host)| (host, task.assigned_index, u64::MAX));
    let finished = ledger.finished_of(job).filter(|task| task.at >= job.declared);
    let finished = finished.take(MAX_FINISHED_TASKS).map(|task| {
        let ended = now.wall.0.saturating_sub(now.steady.since(task.at).as_millis() as u64);
        (ledger.host(task.host), job.declared_index, ended)
    });
    let mut stays = HashMap::new();
    for (host, from_index, until_millis) in live.chain(finished) {
        let stay = stays.entry(host.name().as_str()).or_insert(Stay { from_index, until_millis });
        stay.from_index = stay.from_index.min(from_index);
        stay.until_millis = stay.until_millis.max(until_millis);
    }
    stays
}

//! Picks the events that explain a job.

use std::{cell::RefCell, collections::HashMap};

use tailbound_api::Event;
use tailbound_ledger::{EventKind, EventRef, Ledger, Topic};
use tailbound_model::{Class, HostName, JobName};

use crate::views;

/// About a screenful.
const MAX_EVENTS: usize = 30;
/// The placements of a large service must not crowd out its one refusal.
const MAX_OF_A_KIND: usize = 8;

/// The newest of the job's own events, and of the cuts that it shared with its neighbours, oldest
/// first.
pub fn decisions(ledger: &Ledger, name: &JobName, only: Option<&HostName>) -> Vec<Event> {
    let best_effort =
        ledger.job_named(name.as_str()).filter(|job| job.class() == Class::BestEffort);
    let concerns_it = |event: &EventRef| match (event.kind, event.job) {
        (EventKind::Reserved | EventKind::Released, _) if event.reason.is_none() => false,
        (_, Some(job)) if job == name.as_str() => true,
        _ => best_effort.is_some_and(|job| ledger.was_bystander(job.id, event.sequence)),
    };
    let is_asked_for =
        |event: &EventRef| event.host.zip(only).is_none_or(|(host, only)| host == only.as_str());

    // The filter reads the counts too, since each event that it passes costs an allocation.
    let counts = RefCell::new(HashMap::new());
    let has_room = |kind: EventKind| counts.borrow().get(kind.name()) < Some(&MAX_OF_A_KIND);
    let wanted =
        |event: &EventRef| concerns_it(event) && is_asked_for(event) && has_room(event.kind);
    let cuts = [EventKind::Throttled, EventKind::Restored, EventKind::NotBatch].map(Topic::Kind);
    let cuts = cuts.into_iter().filter(|_| best_effort.is_some());
    let topics: Vec<_> = cuts.chain([Topic::Job(name.as_str())]).collect();
    let newest = ledger.events_about(&topics, 0, wanted).rev().filter(|event| has_room(event.kind));
    let counted =
        newest.inspect(|event| *counts.borrow_mut().entry(event.kind.name()).or_default() += 1);
    let mut events: Vec<_> = counted.take(MAX_EVENTS).map(views::event).collect();
    events.reverse();
    events
}

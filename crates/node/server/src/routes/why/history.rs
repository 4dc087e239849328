//! Picks the events that explain a job.

use std::{cell::RefCell, collections::HashMap};

use tailbound_api::Event;
use tailbound_ledger::{EventKind, EventRef, Job, Ledger, Topic};
use tailbound_model::{Class, HostName, JobId, JobKey};

use crate::views;

/// About a screenful.
const MAX_EVENTS: usize = 30;
/// The placements of a large service must not crowd out its one refusal.
const MAX_OF_A_KIND: usize = 8;

/// A job's events: those that name it, and the cuts of all best-effort work on a host where it ran.
#[derive(Clone, Copy)]
pub struct JobEvents<'a> {
    ledger: &'a Ledger,
    name: &'a JobKey,
    best_effort: Option<JobId>,
}

impl<'a> JobEvents<'a> {
    pub fn of(ledger: &'a Ledger, name: &'a JobKey) -> Self {
        let job = ledger.job_named(name.as_str()).filter(|job| job.class() == Class::BestEffort);
        Self { ledger, name, best_effort: job.map(|job| job.id) }
    }

    pub fn include(&self, event: &EventRef) -> bool {
        event.job == Some(self.name.as_str())
            || self.best_effort.is_some_and(|job| self.ledger.was_bystander(job, event.sequence))
    }

    /// Where to look for them.
    pub fn topics(&self) -> Vec<Topic<'a>> {
        let cuts =
            [EventKind::Throttled, EventKind::Restored, EventKind::NotBatch].map(Topic::Kind);
        let cuts = cuts.into_iter().filter(|_| self.best_effort.is_some());
        cuts.chain([Topic::Job(self.name.as_str())]).collect()
    }
}

/// The refusal of the job's latest change, unless it has been given a version or stopped since.
pub fn standing_refusal(ledger: &Ledger, job: &Job) -> Option<Event> {
    let name = job.name().as_str();
    let last = |kind, topic, first| {
        let is_own = move |event: &EventRef| event.job == Some(name) && event.kind == kind;
        ledger.events_about(&[topic], first, is_own).next_back()
    };
    // Every read of a job asks this, so it must not open the blocks of other jobs' refusals.
    let refusal = last(EventKind::Refused, Topic::Refusal(name), 0)
        .filter(|refusal| refusal.index > job.latest_index())?;
    let stop = last(EventKind::JobStopped, Topic::Job(name), refusal.sequence);
    stop.is_none().then(|| views::event(refusal))
}

/// The last of these `kinds` of event that the job has had since it got its present version.
pub fn of_present_version(ledger: &Ledger, job: &Job, kinds: &[EventKind]) -> Option<Event> {
    let name = job.name().as_str();
    let is_wanted = |event: &EventRef| event.job == Some(name) && kinds.contains(&event.kind);
    let last = ledger
        .events_about(&[Topic::Job(name)], 0, is_wanted)
        .rfind(|event| !event.is_of_unstarted_version());
    last.filter(|event| event.index >= job.declared_index).map(views::event)
}

/// The end of the present version's canary stage.
pub fn promotion(ledger: &Ledger, job: &Job) -> Option<Event> {
    job.spec().canary?;
    // Its submission ends the search.
    of_present_version(ledger, job, &[EventKind::Submitted, EventKind::Promoted])
        .filter(|event| event.kind == EventKind::Promoted.name())
}

/// The newest of the job's events that explain it, oldest first.
pub fn decisions(ledger: &Ledger, name: &JobKey, only: Option<&HostName>) -> Vec<Event> {
    let own = JobEvents::of(ledger, name);
    let concerns_it = |event: &EventRef| match event.kind {
        EventKind::Reserved | EventKind::Released if event.reason.is_none() => false,
        _ => own.include(event),
    };
    let is_asked_for =
        |event: &EventRef| event.host.zip(only).is_none_or(|(host, only)| host == only.as_str());

    // The filter reads the counts too, since each event that it passes costs an allocation.
    let counts = RefCell::new(HashMap::new());
    let has_room = |kind: EventKind| counts.borrow().get(kind.name()) < Some(&MAX_OF_A_KIND);
    let wanted =
        |event: &EventRef| concerns_it(event) && is_asked_for(event) && has_room(event.kind);
    let topics = own.topics();
    let newest = ledger.events_about(&topics, 0, wanted).rev().filter(|event| has_room(event.kind));
    let counted =
        newest.inspect(|event| *counts.borrow_mut().entry(event.kind.name()).or_default() += 1);
    let mut events: Vec<_> = counted.take(MAX_EVENTS).map(views::event).collect();
    events.reverse();
    events
}

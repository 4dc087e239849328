//! Only a host that we made sick is called so. It takes no new job, and its replicas move one for one.

use std::ops::Range;

use serde_json::Value;

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, text},
    log::index,
};
use crate::history::{Condition, Time};

/// A host flaps if it was cut off "twice in 45 s, or three times in 3 minutes".
const FLAPPING: [(usize, f64); 2] = [(2, 45.0), (3, 180.0)];
/// With the waits for a dial and for the reports on either side, a cut of this length can be a silence of 3 s.
const SHORTEST_CUT: f64 = 1.0;
/// A host may take this long to dial again, so its silence ends that much after our cut.
pub const REDIAL_SECONDS: f64 = 8.0;
/// Flapping is a symptom for this long after a silence.
const PRESENT_SECONDS: f64 = 10.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    for event in facts.log.of_kind("host_sick") {
        let at = facts.log.time_of(event);
        let is_impaired = facts.impaired.iter().any(|it| it.0 < at && event["host"] == it.1);
        if !is_impaired && !has_flapped(facts, event) {
            finding.fail(at, format!("a sound host was blamed: {event}"));
        }
    }
    let (spells, mut admitted) = (sick_spells(facts), 0);
    for (host, indexes) in &spells {
        // A request that was under way may have been planned before.
        let marked = facts.log.committed(indexes.start).end + CLOCK_SLACK;
        for (name, job) in facts.jobs.iter().filter(|(_, job)| marked < job.submit.during.start) {
            if !job.is_committed() || !job.submit.index().is_some_and(|it| indexes.contains(&it)) {
                continue;
            }
            admitted += 1;
            if job.placements().iter().any(|placed| placed["host"] == *host) {
                finding.fail(job.submit.during.end, format!("{name} was placed on sick {host}"));
            }
        }
    }
    finding.evidence = format!("{} found sick; {admitted} jobs admitted meanwhile", spells.len());
}

/// Our cuts of the host that the servers can have taken for a silence.
pub fn cuts<'a>(facts: &'a Facts, host: &'a str) -> impl Iterator<Item = &'a Range<Time>> {
    let cuts = facts.spells_of(host).filter(|it| it.condition == Condition::CutOff);
    cuts.map(|it| &it.during).filter(|cut| cut.end - cut.start >= SHORTEST_CUT)
}

/// Whether our cuts of the event's host had just come to flapping.
fn has_flapped(facts: &Facts, event: &Value) -> bool {
    let found = facts.log.committed(index(event));
    let lately = found.start - REDIAL_SECONDS - PRESENT_SECONDS..found.end + CLOCK_SLACK;
    let ends = Vec::from_iter(cuts(facts, text(&event["host"])).map(|cut| cut.end));
    FLAPPING.into_iter().any(|(count, seconds)| {
        let mut spans = ends.windows(count).map(|ends| (ends[0], ends[count - 1]));
        spans
            .any(|(first, last)| lately.contains(&last) && last - first <= seconds + REDIAL_SECONDS)
    })
}

/// Each host that the log calls sick, with the log positions at which it does.
fn sick_spells<'a>(facts: &Facts<'a>) -> Vec<(&'a str, Range<u64>)> {
    let spell = |sick: &'a Value| {
        let cures = facts.log.of_kind("host_probation").chain(facts.log.of_kind("host_well"));
        let cures = cures.filter(|it| it["host"] == sick["host"]).map(index);
        let end = cures.filter(|at| *at > index(sick)).min().unwrap_or(u64::MAX);
        (text(&sick["host"]), index(sick)..end)
    };
    facts.log.of_kind("host_sick").map(spell).collect()
}

/// A guaranteed replica that was placed to relieve a sick host.
pub struct Move<'a> {
    pub job: &'a str,
    pub from: &'a str,
    pub successor: u64,
}

/// There is at most one for each replica that was on the host, apart from successors that never ran.
pub fn moves<'a>(facts: &Facts<'a>, has_run: impl Fn(u64) -> bool) -> Vec<Move<'a>> {
    let mut moves: Vec<Move> = Vec::new();
    for (from, indexes) in sick_spells(facts) {
        for event in facts.log.of_kind("reserved").filter(|it| indexes.contains(&index(it))) {
            let (job, successor) = (text(&event["job"]), event["task"].as_u64().unwrap_or(0));
            let is_addition = facts
                .jobs
                .get(job)
                .is_some_and(|job| job.is_guaranteed() && job.submit.index() != Some(index(event)));
            if !is_addition || event["host"] == from {
                continue;
            }
            let was_there =
                |it: &&Value| it["job"] == job && it["host"] == from && index(it) < index(event);
            let made =
                moves.iter().filter(|it| (it.job, it.from) == (job, from) && has_run(it.successor));
            if made.count() < facts.log.of_kind("reserved").filter(was_there).count() {
                moves.push(Move { job, from, successor });
            }
        }
    }
    moves
}

//! A guaranteed or reserved task is never throttled, and runs undisturbed until it is stopped.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, text},
};
use crate::history::{Process, Time};

/// A host is given up after "about 15 s", counted from its last measurement.
const LOST_SECONDS: f64 = 12.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let mut ran = BTreeSet::new();
    for host in &facts.stage.hosts {
        let samples = facts.samples.get(host.as_str()).map_or(&[][..], Vec::as_slice);
        let seen = watch(facts, host, samples, finding);
        if seen.is_empty() {
            finding.fail(facts.began, format!("no witness saw a guaranteed task on {host}"));
        }
        ran.extend(seen);
    }
    for event in facts.log.of_kind("reserved") {
        let Some(job) = facts.jobs.get(text(&event["job"])) else { continue };
        // A host may decline to start a task, or be lost. Either is a reason to replace it.
        let is_sound = |placed: &serde_json::Value| {
            let mut silences = facts.spells_of(text(&placed["host"])).map(|spell| &spell.during);
            placed["task"].as_u64().is_some_and(|task| ran.contains(&task))
                && silences.all(|during| during.end - during.start < LOST_SECONDS)
        };
        let is_addition = job.submit.index().is_some_and(|index| event["index"] != index);
        if is_addition && job.placements().iter().all(is_sound) {
            finding.fail(facts.log.time_of(event), format!("a needless replacement: {event}"));
        }
    }
    for event in facts.log.of_kind("host_lost") {
        let at = facts.log.time_of(event);
        let mut silences = facts.spells_of(text(&event["host"])).map(|spell| &spell.during);
        if !silences.any(|it| it.end - it.start >= LOST_SECONDS && it.start < at) {
            finding
                .fail(at, format!("{} was given up, though we never silenced it", event["host"]));
        }
    }
    let (served, failed) = facts.load;
    if failed > 0 {
        finding.fail(facts.settled, format!("{failed} requests to the services failed"));
    }
    let tasks = ran.len();
    finding.evidence =
        format!("{tasks} processes watched; the services answered {served} requests");
}

/// Gives the committed tasks that ran on the host.
fn watch(
    facts: &Facts,
    host: &str,
    samples: &[(Time, &[Process])],
    finding: &mut Finding,
) -> Vec<u64> {
    // Each task as it was last seen, and the position of that sample.
    let mut last: BTreeMap<u64, (&Process, usize)> = BTreeMap::new();
    for (position, (at, tasks)) in samples.iter().enumerate() {
        for process in *tasks {
            let job = facts.jobs.get(process.job.as_str());
            if !job.is_some_and(|job| job.is_committed() && !job.is_short_lived()) {
                continue;
            }
            let before = last.insert(process.task, (process, position)).map(|(before, _)| before);
            if before.is_some_and(|before| before.pid != process.pid) {
                finding.fail(*at, format!("{process:?} on {host} was restarted"));
            }
            if process.restraint.is_some() && before.is_none_or(|it| it.restraint.is_none()) {
                finding.fail(*at, format!("{process:?} on {host} is held back"));
            }
        }
    }
    for (process, position) in last.values() {
        let Some((gone, _)) = samples.get(position + 1) else { continue };
        let stop = facts.jobs[process.job.as_str()].stop.as_ref();
        if stop.is_none_or(|stop| gone + CLOCK_SLACK < stop.during.start) {
            finding.fail(*gone, format!("{process:?} on {host} ended before it was stopped"));
        }
    }
    last.into_keys().collect()
}

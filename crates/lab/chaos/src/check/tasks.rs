//! A guaranteed or reserved task is never throttled, and runs undisturbed until it is stopped.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, Job, text},
    log::index,
    sickness::{self, Move},
    stand_ins,
};
use crate::history::{LAST_OF_ITS_CLASS, Process, Time};

/// A host is given up after "about 15 s", counted from its last measurement.
const LOST_SECONDS: f64 = 12.0;
/// A job "keeps a CPU busy" if it has used this many cores for so many seconds.
const BUSY_CORES: f64 = 0.3;
const BUSY_SECONDS: f64 = 3.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut started, mut ends) = (BTreeMap::new(), Vec::new());
    for host in &facts.stage.hosts {
        let samples = facts.samples.get(host.as_str()).map_or(&[][..], Vec::as_slice);
        let seen = watch(facts, host, samples, &mut ends, finding);
        if seen.is_empty() {
            finding.fail(facts.began, format!("no witness saw a guaranteed task on {host}"));
        }
        started.extend(seen);
    }
    let mut moves = sickness::moves(facts, |task| started.contains_key(&task));
    let stand_ins = stand_ins::find(facts);
    for event in facts.log.of_kind("reserved") {
        let Some(job) = facts.jobs.get(text(&event["job"])) else { continue };
        // A host may decline to start a task, or be lost. Either is a reason to replace it.
        let is_sound = |placed: &Value| {
            let mut silences = facts.spells_of(text(&placed["host"])).map(|spell| &spell.during);
            placed["task"].as_u64().is_some_and(|task| started.contains_key(&task))
                && silences.all(|during| during.end - during.start < LOST_SECONDS)
        };
        let is_addition = job.submit.index().is_some_and(|index| event["index"] != index);
        let is_move = moves.iter().any(|it| event["task"] == it.successor);
        let stands_in = event["task"].as_u64().is_some_and(|task| stand_ins.contains_key(&task));
        if is_addition && !is_move && !stands_in && job.placements().iter().all(is_sound) {
            finding.fail(facts.log.time_of(event), format!("a needless replacement: {event}"));
        }
    }
    // A stand-in is stopped once its host is back. Its original has no such excuse.
    ends.retain(|end| {
        let is_spare = stand_ins.get(&end.process.task).is_some_and(|back| *back < end.at);
        !(is_spare && end.was_ordered(facts))
    });
    ends.sort_by(|a, b| a.at.total_cmp(&b.at));
    for end in ends.iter().filter(|end| !had_to_leave(facts, end, &mut moves, &started)) {
        let EarlyEnd { at, host, process } = end;
        finding.fail(*at, format!("{process:?} on {host} ended before it was stopped"));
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
    finding.evidence = format!("{} processes watched", started.len());
    if served > 0 {
        finding.evidence += &format!("; the services answered {served} requests");
    }
}

/// A task that ended before its job was stopped.
struct EarlyEnd<'a> {
    at: Time,
    host: &'a str,
    process: &'a Process,
}

impl EarlyEnd<'_> {
    fn was_ordered(&self, facts: &Facts) -> bool {
        facts.log.of_kind("stopping").any(|event| {
            event["task"] == self.process.task && facts.log.committed(index(event)).start < self.at
        })
    }
}

/// Whether the log had stopped the task, after a successor had started that relieves its sick host.
/// That move is used up.
fn had_to_leave(
    facts: &Facts,
    end: &EarlyEnd,
    moves: &mut Vec<Move>,
    started: &BTreeMap<u64, Time>,
) -> bool {
    let relieves = |it: &Move| {
        (it.job, it.from) == (end.process.job.as_str(), end.host)
            && started.get(&it.successor).is_some_and(|at| *at < end.at)
    };
    end.was_ordered(facts)
        && moves.iter().position(relieves).map(|place| moves.remove(place)).is_some()
}

/// "Reserved work that keeps a CPU busy beyond its reservation comes last of all committed work."
/// The samples end with the one that shows the process.
fn may_come_last(job: &Job, process: &Process, samples: &[(Time, &[Process])]) -> bool {
    let now = samples.last().map_or(0.0, |(at, _)| *at);
    let earlier = samples.iter().rfind(|(at, _)| now - at >= BUSY_SECONDS);
    let cores = earlier.and_then(|(at, tasks)| {
        Some((process.used - tasks.iter().find(|it| it.pid == process.pid)?.used) / (now - at))
    });
    let least = job.spec["cpu"].as_f64().unwrap_or(1.0).max(BUSY_CORES);
    process.restraint.as_deref() == Some(LAST_OF_ITS_CLASS)
        && !job.is_guaranteed()
        && cores.is_some_and(|cores| cores > least)
}

/// Gives the committed tasks that ran on the host, and when each was first seen.
fn watch<'a>(
    facts: &Facts,
    host: &'a str,
    samples: &[(Time, &'a [Process])],
    ends: &mut Vec<EarlyEnd<'a>>,
    finding: &mut Finding,
) -> BTreeMap<u64, Time> {
    let mut started = BTreeMap::new();
    // Each task as it was last seen, and the position of that sample.
    let mut last: BTreeMap<u64, (&Process, usize)> = BTreeMap::new();
    for (position, (at, tasks)) in samples.iter().enumerate() {
        for process in *tasks {
            let job = facts.jobs.get(process.job.as_str());
            let Some(job) = job.filter(|job| job.is_committed() && !job.is_short_lived()) else {
                continue;
            };
            started.entry(process.task).or_insert(*at);
            let before = last.insert(process.task, (process, position)).map(|(before, _)| before);
            if before.is_some_and(|before| before.pid != process.pid) {
                finding.fail(*at, format!("{process:?} on {host} was restarted"));
            }
            let is_new = before.is_none_or(|it| it.restraint != process.restraint);
            if process.restraint.is_some()
                && is_new
                && !may_come_last(job, process, &samples[..=position])
            {
                finding.fail(*at, format!("{process:?} on {host} is held back"));
            }
        }
    }
    for (process, position) in last.values() {
        let Some((gone, _)) = samples.get(position + 1) else { continue };
        let job = &facts.jobs[process.job.as_str()];
        if job.stop.as_ref().is_none_or(|stop| gone + CLOCK_SLACK < stop.during.start) {
            ends.push(EarlyEnd { at: *gone, host, process });
        }
    }
    started
}

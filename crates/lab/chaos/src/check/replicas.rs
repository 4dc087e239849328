//! While a service grows, moves or spreads, none of its replicas is stopped unless enough others serve.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Finding,
    facts::{Facts, Spell},
    log::index,
};
use crate::history::{Process, Time};

/// A successor must have been ready for 2 s. A witness may first see it up to a second late.
const PROOF_SECONDS: f64 = 1.0;
/// The servers know of a cut after this long.
const NOTICE_SECONDS: f64 = 3.0;

/// From the first sample that showed a process to the first that did not.
struct Life<'a> {
    host: &'a str,
    process: &'a Process,
    during: Range<Time>,
}

pub fn check(facts: &Facts, finding: &mut Finding) {
    let mut lives = BTreeMap::new();
    for (host, samples) in &facts.samples {
        for (position, (at, tasks)) in samples.iter().enumerate() {
            let gone = samples.get(position + 1).map_or(Time::INFINITY, |(at, _)| *at);
            for process in tasks.iter().filter(|it| facts.elastic.contains_key(it.job.as_str())) {
                let life = Life { host, process, during: *at..gone };
                lives.entry((process.task, process.pid)).or_insert(life).during.end = gone;
                if process.restraint.is_some() {
                    finding.fail(*at, format!("{process:?} on {host} is held back"));
                }
            }
        }
    }
    let ended = Vec::from_iter(lives.values().filter(|it| it.during.end.is_finite()));
    let stops = facts.log.of_kind("stopping").map(|it| (it["task"].as_u64(), index(it)));
    let stops = BTreeMap::from_iter(stops);
    let stop_of = |life: &Life| stops.get(&Some(life.process.task)).copied().unwrap_or(u64::MAX);
    for life @ Life { host, process, during } in &ended {
        // It gets no more traffic from the order on, though it runs through its drain delay.
        let at = facts.log.committed(stop_of(life)).end.min(during.end);
        let is_known =
            |cut: &Spell| (cut.during.start + NOTICE_SECONDS..cut.during.end).contains(&at);
        let serves = |other: &&Life| {
            other.process.job == process.job
                && (other.during.start + PROOF_SECONDS..other.during.end).contains(&at)
                && (stop_of(other) > stop_of(life) || facts.log.committed(stop_of(other)).end > at)
                && !facts.spells_of(other.host).any(is_known)
        };
        let (left, wanted) =
            (lives.values().filter(serves).count(), facts.elastic[process.job.as_str()]);
        if left < wanted {
            finding.fail(
                during.end,
                format!("{process:?} on {host} ended, and left {left} of {wanted}"),
            );
        }
    }
    for job in facts.elastic.keys().filter(|job| lives.values().all(|it| it.process.job != **job)) {
        finding.fail(facts.began, format!("no witness saw a replica of {job}"));
    }
    finding.evidence = format!("{} processes watched, of which {} ended", lives.len(), ended.len());
}

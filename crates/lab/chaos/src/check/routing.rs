//! Routers deliver no undeclared request twice, lead to no other job, and count what callers sent.

use std::collections::BTreeMap;

use tailbound_workloads::numbered::{Answer, Sighting, is_idempotent, method};

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, list},
};

/// Of an idempotent request, with its retries and hedges.
const MOST_DELIVERIES: usize = 3;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut deliveries, mut failed, mut calls) = (BTreeMap::new(), Vec::new(), 0);
    for &(at, sighting) in &facts.routed {
        match sighting {
            Sighting::Received(number) => {
                let times = deliveries.entry(*number).and_modify(|it| *it += 1).or_insert(1);
                if *times > if is_idempotent(*number) { MOST_DELIVERIES } else { 1 } {
                    finding.fail(at, format!("{} /{number} came {times} times", method(*number)));
                }
            }
            Sighting::Sent { answer: Answer::Stranger(text), .. } => {
                finding.fail(at, format!("a call was answered with {text:?}"));
            }
            Sighting::Sent { number, answer, .. } => {
                calls += 1;
                failed.extend((*answer != Answer::Replica).then_some(*number));
            }
        }
    }
    // These are the calls that a router must not retry, though it would help.
    let tempting =
        failed.iter().filter(|it| !is_idempotent(**it) && deliveries.contains_key(it)).count();
    let repeated = deliveries.iter().filter(|it| is_idempotent(*it.0) && *it.1 > 1).count();
    if facts.settled.is_finite() && tempting.min(repeated) == 0 {
        finding
            .fail(facts.settled, "no call was repeated, or none broke after its delivery".into());
    }
    finding.evidence = format!(
        "{calls} calls; {tempting} undeclared ones broke after their delivery; {repeated} idempotent ones were repeated"
    );
}

pub fn check_counts(facts: &Facts, finding: &mut Finding) {
    let sent = Vec::from_iter(facts.routed.iter().filter_map(|(_, sighting)| match sighting {
        Sighting::Sent { during, answer, .. } => Some((*during, *answer != Answer::Nobody)),
        Sighting::Received(_) => None,
    }));
    let mut covered = BTreeMap::<&str, Vec<(u64, u64)>>::new();
    for (_, read) in facts.exchanges.iter().filter(|it| it.1.request.is_of_callers()) {
        let windows = read.outcome.success().map_or(&[][..], |answer| list(&answer["windows"]));
        let whole = windows.iter().filter(|window| window["coverage"] == 1.0);
        let counts = whole.filter_map(|it| it["start"].as_u64().zip(it["count"].as_u64()));
        covered.entry(&read.server).or_default().extend(counts);
    }
    for (server, seconds) in &covered {
        // A request near the edge of a second may be in either, so whole runs are the sharper test.
        for run in seconds.chunks(1).chain(seconds.chunk_by(|a, b| a.0 + 1 == b.0)) {
            let (from, to) = (run[0].0 as f64, (run[0].0 + run.len() as u64) as f64);
            let surely = sent.iter().filter(|((began, ended), is_answered)| {
                *is_answered && from + CLOCK_SLACK <= *began && ended + CLOCK_SLACK < to
            });
            let perhaps = sent.iter().filter(|((began, ended), _)| {
                from <= ended + CLOCK_SLACK && *began < to + CLOCK_SLACK
            });
            let (least, most) = (surely.count() as u64, perhaps.count() as u64);
            let count: u64 = run.iter().map(|(_, count)| count).sum();
            if !(least..=most).contains(&count) {
                let counted = format!("{server} counts {count} calls in {} s", run.len());
                finding.fail(from, format!("{counted}, and callers made {least} to {most}"));
            }
        }
    }
    let seconds = covered.values().map(Vec::len).min().unwrap_or(0);
    if facts.settled.is_finite() && seconds == 0 {
        finding.fail(facts.settled, "some server has no covered second of calls".into());
    }
    finding.evidence = format!("{seconds} seconds at full coverage on every server");
}

//! A job that keeps to a rate, and catches up after a delay, is halved in a breach too.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Finding,
    facts::Facts,
    throttle::{REACTION_SECONDS, second_window_end},
};
use crate::history::Time;

/// A job at this share of its rate was not held back, so a breach then puts the promise to the test.
const UNTHROTTLED: f64 = 0.7;

/// By host, the running total of a job's bytes.
type Totals<'a> = BTreeMap<&'a str, Vec<(Time, u64)>>;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let senders = judge(facts, "sender", &facts.received, facts.stage.pace, finding);
    let writers = judge(facts, "writer", &written(facts), facts.stage.write_pace, finding);
    let is_met = |(host, breach): &&(&str, Range<Time>)| {
        facts.spells_of(host).any(|it| breach.contains(&it.during.end))
    };
    let restarts = facts.breaches.iter().filter(is_met).count();
    finding.evidence = format!("{senders}; {writers}; {restarts} saw the host come back");
}

fn written<'a>(facts: &Facts<'a>) -> Totals<'a> {
    let mut totals = Totals::new();
    for (host, samples) in &facts.samples {
        let mut by_process = BTreeMap::new();
        for (at, tasks) in samples {
            let writers = tasks.iter().filter(|it| it.job.starts_with(&facts.stage.writer_prefix));
            by_process.extend(writers.map(|process| (process.pid, process.written)));
            totals.entry(host).or_default().push((*at, by_process.values().sum()));
        }
    }
    totals
}

/// Gives the evidence.
fn judge(facts: &Facts, kind: &str, totals: &Totals, pace: f64, finding: &mut Finding) -> String {
    let (mut tested, mut highest) = (0, 0.0f64);
    for (host, breach) in &facts.breaches {
        let Some(totals) = totals.get(host) else { continue };
        let total = |time| {
            let earlier = &totals[..totals.partition_point(|(at, _)| *at < time)];
            earlier.last().map_or(0, |(_, bytes)| *bytes)
        };
        let share = |during: Range<Time>| {
            let bytes = total(during.end) - total(during.start);
            bytes as f64 / (during.end - during.start) / pace
        };
        // "Halved over a few seconds, not within each second": a throttle that came early counts.
        let noticed = second_window_end(facts, breach);
        let kept = share(noticed + REACTION_SECONDS..breach.end).min(share(noticed..breach.end));
        if kept > 0.5 {
            let said = format!("the {kind} on {host} kept {:.0}% of its rate", kept * 100.0);
            finding.fail(noticed + REACTION_SECONDS, said);
        }
        highest = highest.max(kept);
        tested += usize::from(share(breach.start - 2.0..breach.start) >= UNTHROTTLED);
    }
    format!(
        "{tested} breaches met a {kind} at full rate, which kept {:.0}% at most",
        highest * 100.0
    )
}

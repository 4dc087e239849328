//! A job that keeps to a rate, and catches up after a delay, is halved in a breach too.

use std::ops::Range;

use super::{
    Finding,
    facts::Facts,
    throttle::{REACTION_SECONDS, second_window_end},
};
use crate::history::Time;

/// A job at this share of its rate was not held back, so a breach then puts the promise to the test.
const UNTHROTTLED: f64 = 0.7;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut tested, mut restarts, mut highest) = (0, 0, 0.0f64);
    for (host, breach) in &facts.breaches {
        let Some(totals) = facts.received.get(host) else { continue };
        let total = |time| {
            let earlier = &totals[..totals.partition_point(|(at, _)| *at < time)];
            earlier.last().map_or(0, |(_, bytes)| *bytes)
        };
        let share = |during: Range<Time>| {
            let bytes = total(during.end) - total(during.start);
            bytes as f64 / (during.end - during.start) / facts.stage.pace
        };
        // "Halved over a few seconds, not within each second": a throttle that came early counts.
        let noticed = second_window_end(facts, breach);
        let kept = share(noticed + REACTION_SECONDS..breach.end).min(share(noticed..breach.end));
        if kept > 0.5 {
            let said = format!("the paced job on {host} kept {:.0}% of its rate", kept * 100.0);
            finding.fail(noticed + REACTION_SECONDS, said);
        }
        highest = highest.max(kept);
        tested += usize::from(share(breach.start - 2.0..breach.start) >= UNTHROTTLED);
        restarts += usize::from(facts.spells_of(host).any(|it| breach.contains(&it.during.end)));
    }
    finding.evidence = format!(
        "{tested} breaches met one at full rate; {restarts} saw its host come back; \
         the most that it kept was {:.0}%",
        highest * 100.0
    );
}

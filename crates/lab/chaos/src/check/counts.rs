//! Every span counts once, and no window claims more coverage than its count bears out.
//!
//! The counter sends the same number of spans in every second, so each window's count is known.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Finding,
    facts::{Facts, list},
};
use crate::history::{Condition, Time};

/// The counter starts on a whole second, after it is ready.
const START_SECONDS: f64 = 2.0;
/// "An agent crashes: its last unconfirmed windows, about 2 s, may be lost."
const CRASH_SECONDS: f64 = 4.0;
/// The windows before all servers die may never have been read complete.
const UNREAD_SECONDS: f64 = 15.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let due = facts.stage.spans_per_second;
    let blackouts = blackouts(facts);
    let crashes = facts.stage.counted_hosts.iter().flat_map(|host| facts.spells_of(host));
    let crashes = crashes.filter(|spell| spell.condition == Condition::Down);
    let excuses: Vec<Range<Time>> = (crashes.map(|spell| (spell.during.start, CRASH_SECONDS)))
        .chain(blackouts.iter().map(|at| (*at, UNREAD_SECONDS)))
        .map(|(at, seconds)| at - seconds..at)
        .collect();
    let is_excused = |start: Time| excuses.iter().any(|excuse| excuse.contains(&start));
    let history_began = blackouts.last().copied().unwrap_or(facts.began);

    // The highest count that each window was ever read with.
    let mut best: BTreeMap<u64, u64> = BTreeMap::new();
    for (during, exchange, answer) in facts.answers("/latency") {
        for window in list(&answer["windows"]) {
            let (second, count) = (window["start"].as_u64().unwrap_or(0), &window["count"]);
            let (start, count) = (second as Time, count.as_u64().unwrap_or(0));
            if start < facts.began + START_SECONDS {
                continue;
            }
            let most = best.entry(second).or_default();
            *most = count.max(*most);
            let coverage = window["coverage"].as_f64().unwrap_or(1.0);
            let is_kept = during.start > facts.settled && start > history_began;
            let flaw = match count.cmp(&due) {
                std::cmp::Ordering::Greater => "has too many spans",
                std::cmp::Ordering::Equal => continue,
                _ if is_kept && !is_excused(start) => "has lost spans",
                _ if (count as f64) < (coverage * due as f64).floor() => "overstates its coverage",
                _ => continue,
            };
            let (server, age) = (&exchange.server, during.end - start);
            let said = format!("{count} of {due}, at a coverage of {coverage}");
            finding.fail(start, format!("{server} {flaw} {age:.1} s later: {said}"));
        }
    }
    for (&second, &count) in best.range(..history_began as u64) {
        if count < due && !is_excused(second as Time) {
            finding.fail(second as Time, format!("no answer had over {count} of {due} spans"));
        }
    }
    let exact = best.values().filter(|count| **count == due).count();
    if exact == 0 {
        finding.fail(facts.began, "no window was ever read complete".to_owned());
    }
    let (windows, short) = (best.len(), best.len() - exact);
    finding.evidence = format!("{windows} windows of {due} spans; {short} never exact");
}

/// The moments at which the last running server died, which starts the latency history anew.
fn blackouts(facts: &Facts) -> Vec<Time> {
    let is_down = |server: &String, at: Time| {
        let mut spells = facts.spells_of(server);
        spells.any(|spell| spell.condition == Condition::Down && spell.during.contains(&at))
    };
    let starts = facts.spells.iter().map(|spell| spell.during.start);
    starts.filter(|at| facts.stage.servers.iter().all(|server| is_down(server, *at))).collect()
}

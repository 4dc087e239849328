//! Every span counts once, and no window claims more coverage than its count bears out.
//!
//! The counters make the same number of spans in every second, so each window's count is known. One
//! sends them all, however late. The other drops some, and is held only to its coverage.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Finding,
    facts::{Facts, list},
};
use crate::history::{Condition, Time};

/// The counter starts on a whole second, after it is ready.
pub const START_SECONDS: f64 = 2.0;
/// "An agent's crash loses at most its last 3 s", the first of which may begin inside a window.
const CRASH_SECONDS: f64 = 4.0;
/// Coverage comes back after an agent's pause of up to 5 s. The rest is for a slow wake.
const BRIEF_SECONDS: f64 = 4.0;
/// A second waits about this long to be vouched for, and worse trouble meanwhile may end its chance.
pub const VOUCH_SECONDS: f64 = 15.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let due = facts.stage.spans_per_second;
    let blackouts = blackouts(facts);
    let crashes = facts.stage.counted_hosts.iter().flat_map(|host| facts.spells_of(host));
    let crashes = crashes.filter(|spell| spell.condition == Condition::Down);
    let excuses: Vec<Range<Time>> =
        crashes.map(|spell| spell.during.start - CRASH_SECONDS..spell.during.start).collect();
    let is_excused = |start: Time| excuses.iter().any(|excuse| excuse.contains(&start));

    // The highest count that each window was ever read with.
    let [mut best, mut lossy_best]: [BTreeMap<u64, u64>; 2] = Default::default();
    let (mut covered, mut wide) = (BTreeSet::new(), 0);
    let lossy_path = format!("/v1/jobs/{}/", facts.stage.lossy_counter);
    for (during, exchange, answer) in facts.answers("/latency") {
        if exchange
            .request
            .path
            .split('/')
            .any(|part| facts.stage.compared.iter().any(|job| job == part))
        {
            continue;
        }
        let is_lossy = exchange.request.path.starts_with(&lossy_path);
        for window in list(&answer["windows"]) {
            let (second, count) = (window["start"].as_u64().unwrap_or(0), &window["count"]);
            let (start, count) = (second as Time, count.as_u64().unwrap_or(0));
            if start < facts.began + START_SECONDS {
                continue;
            }
            let coverage = window["coverage"].as_f64().unwrap_or(1.0);
            if let Some(seconds @ 2..) = window["seconds"].as_u64() {
                wide += 1;
                if count > due * seconds
                    || (count as f64) < (coverage * (due * seconds) as f64).floor()
                {
                    let said = format!("{count} spans in {seconds} s, at a coverage of {coverage}");
                    finding.fail(start, format!("{} gives {said}", exchange.server));
                }
                continue;
            }
            let most =
                if is_lossy { &mut lossy_best } else { &mut best }.entry(second).or_default();
            *most = count.max(*most);
            covered.extend((!is_lossy && coverage == 1.0).then_some(second));
            let is_kept = !is_lossy && during.start > facts.settled;
            let flaw = match count.cmp(&due) {
                std::cmp::Ordering::Greater => "has too many spans",
                std::cmp::Ordering::Equal => continue,
                _ if is_kept && !is_excused(start) => "has lost spans",
                _ if (count as f64) < (coverage * due as f64).floor() => "overstates its coverage",
                _ => continue,
            };
            let (server, age) = (&exchange.server, during.end - start);
            let whose = if is_lossy { " of the lossy counter" } else { "" };
            let said = format!("{count} of {due}{whose}, at a coverage of {coverage}");
            finding.fail(start, format!("{server} {flaw} {age:.1} s later: {said}"));
        }
    }
    for (&second, &count) in best.range(..blackouts.last().map_or(0, |at| *at as u64)) {
        if count < due && !is_excused(second as Time) {
            finding.fail(second as Time, format!("no answer had over {count} of {due} spans"));
        }
    }
    let exact = best.values().filter(|count| **count == due).count();
    if exact == 0 {
        finding.fail(facts.began, "no window was ever read complete".to_owned());
    }
    let delayed = briefly_delayed(facts, &blackouts);
    for second in delayed.difference(&covered) {
        let said = "a brief pause of its agent left a window uncovered for good";
        finding.fail(*second as Time, said.to_owned());
    }
    let (windows, short) = (best.len(), best.len() - exact);
    let dropped = lossy_best.values().filter(|count| **count < due).count();
    finding.evidence = format!(
        "{windows} windows of {due} spans; {short} never exact; {} held up by a brief pause; \
         {dropped} of the lossy counter were short; {wide} wider ones",
        delayed.len()
    );
}

/// The seconds in which a counted host's agent paused briefly, with nothing worse at about that time.
fn briefly_delayed(facts: &Facts, blackouts: &[Time]) -> BTreeSet<u64> {
    let spells = facts.stage.counted_hosts.iter().flat_map(|host| facts.spells_of(host));
    let (brief, worse): (Vec<_>, Vec<_>) = spells.partition(|spell| {
        spell.condition == Condition::Paused
            && spell.during.end - spell.during.start < BRIEF_SECONDS
    });
    let worse = worse.iter().map(|spell| spell.during.clone());
    let worse: Vec<_> = worse.chain(blackouts.iter().map(|at| *at..*at)).collect();
    let is_clear = |second: &u64| {
        let near = |it: &Range<Time>| it.start - VOUCH_SECONDS..it.end + VOUCH_SECONDS;
        let at = *second as Time;
        !worse.iter().any(|it| near(it).contains(&at))
            && (facts.began + START_SECONDS..facts.settled - 2.0 * VOUCH_SECONDS).contains(&at)
    };
    let seconds = brief.iter().flat_map(|it| it.during.start as u64..it.during.end as u64);
    seconds.filter(is_clear).collect()
}

/// The moments at which the last running server died.
fn blackouts(facts: &Facts) -> Vec<Time> {
    let is_down = |server: &String, at: Time| {
        let mut spells = facts.spells_of(server);
        spells.any(|spell| spell.condition == Condition::Down && spell.during.contains(&at))
    };
    let starts = facts.spells.iter().map(|spell| spell.during.start);
    starts.filter(|at| facts.stage.servers.iter().all(|server| is_down(server, *at))).collect()
}

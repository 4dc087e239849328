//! No committed work is placed on measurements over 3 s old.
//!
//! The age that the cluster states is not trusted. Nothing that a host measured after it was
//! silenced can have reached the leader, so its data is at least as old as its silence.

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, Verdict, text},
};

const LIMIT_MS: u64 = 3000;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut placements, mut oldest, mut turned_down) = (0, 0, 0);
    for (name, job) in facts.jobs.iter().filter(|(_, job)| job.is_committed()) {
        let during = &job.submit.during;
        let silent_ms = |host: &str| {
            let lasting = facts.spells_of(host).map(|spell| &spell.during);
            let lasting = lasting.filter(|spell| during.end + CLOCK_SLACK < spell.end);
            let seconds = lasting.map(|spell| during.start - spell.start - CLOCK_SLACK);
            (seconds.fold(0.0, f64::max) * 1e3) as u64
        };
        for placement in job.placements() {
            let host = text(&placement["host"]);
            let stated = placement["measurement_age_ms"].as_u64().unwrap_or(u64::MAX);
            (placements, oldest) = (placements + 1, stated.max(oldest));
            if stated > LIMIT_MS || stated < silent_ms(host) {
                let said = format!("on data said to be {stated} ms old");
                let known = format!("silent for {} ms", silent_ms(host));
                finding.fail(during.end, format!("{name} was placed {said}, on {host}, {known}"));
            }
        }
        let is_refused = matches!(job.submit.verdict, Verdict::Refused(_));
        let is_stale = job.host().is_some_and(|host| silent_ms(host) > LIMIT_MS);
        turned_down += usize::from(is_refused && is_stale);
    }
    // Replacements and growth have no client, so only the log tells of them.
    for event in facts.log.of_kind("reserved") {
        let words: Vec<&str> = text(&event["reason"]).split(' ').collect();
        let stated = words.windows(3).find(|words| words[1] == "ms" && words[2].starts_with("old"));
        if stated.and_then(|words| words[0].parse().ok()).is_none_or(|age: u64| age > LIMIT_MS) {
            finding.fail(facts.log.time_of(event), format!("no fresh data behind {event}"));
        }
    }
    finding.evidence = format!(
        "{placements} placements, the oldest on data of {oldest} ms; \
         {turned_down} refusals on hosts that we had silenced for over 3 s"
    );
}

//! What any server once showed of a second, every server shows in the end, and at full coverage
//! unless an agent failed.

use std::collections::BTreeMap;

use super::{
    Finding,
    counts::{START_SECONDS, VOUCH_SECONDS},
    facts::{Facts, list, text},
};
use crate::history::{Condition, Time};

pub fn check(facts: &Facts, finding: &mut Finding) {
    // By path and second, the highest count so far.
    let mut most: BTreeMap<(&str, u64), u64> = BTreeMap::new();
    let (mut read, mut covered) = (0, 0);
    for (during, exchange, answer) in facts.answers("/latency") {
        let job = exchange.request.path.split('/').nth(3).unwrap_or_default();
        let seconds = list(&answer["windows"]).iter().filter(|window| window["seconds"] == 1);
        for window in seconds {
            let [second, count] = ["start", "count"].map(|it| window[it].as_u64().unwrap_or(0));
            let (at, most) = (second as Time, most.entry((job, second)).or_default());
            if during.start < facts.settled {
                *most = count.max(*most);
                continue;
            }
            let (server, coverage) = (&exchange.server, &window["coverage"]);
            let said = format!("{server} ends with {count} for {job} at a coverage of {coverage}");
            if count < *most {
                finding.fail(at, format!("{said}, where {most} had been read"));
            } else if *coverage != 1.0 && !may_be_short(facts, job, at) {
                finding.fail(at, format!("{said}, though its agents ran"));
            }
            read += 1;
            covered += usize::from(*coverage == 1.0);
        }
    }
    finding.evidence = format!("{read} seconds read again in the end; {covered} at full coverage");
}

fn may_be_short(facts: &Facts, job: &str, at: Time) -> bool {
    let hosts = facts.jobs.get(job).into_iter().flat_map(|job| job.placements());
    let spells = hosts.flat_map(|placed| facts.spells_of(text(&placed["host"])));
    let mut failures = spells.filter(|spell| spell.condition != Condition::CutOff);
    at < facts.began + START_SECONDS
        || failures.any(|it| {
            (it.during.start - VOUCH_SECONDS..it.during.end + VOUCH_SECONDS).contains(&at)
        })
}

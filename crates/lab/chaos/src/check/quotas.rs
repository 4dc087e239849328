//! A team's jobs never pass its quota, and a job is refused for that only while they would.

use std::collections::BTreeMap;

use super::{
    Finding,
    budget::exceeds,
    facts::{Facts, Job, Verdict, millicores, text},
    log::Amount,
};
use crate::history::{QUOTA, TEAM};

/// Each replica counts once, however often it is replaced.
fn claim(job: &Job) -> Amount {
    let mebibytes: i64 = text(&job.spec["memory"]).trim_end_matches("MiB").parse().unwrap_or(0);
    [millicores(&job.spec["cpu"]), mebibytes << 20].map(|each| each * job.replicas() as i64)
}

fn plus(held: Amount, claim: Amount, times: i64) -> Amount {
    [0, 1].map(|part| held[part] + times * claim[part])
}

pub fn check(facts: &Facts, finding: &mut Finding) {
    let jobs = facts.jobs.iter().filter(|(name, _)| name.starts_with(&format!("{TEAM}/")));
    let jobs = BTreeMap::from_iter(jobs.map(|(name, job)| (*name, job)));
    // What the team held from each log index on.
    let mut spells = vec![(0, [0; 2])];
    for event in facts.log.events.values() {
        let held = match (text(&event["kind"]), jobs.get(text(&event["job"]))) {
            ("submitted", Some(job)) => plus(spells[spells.len() - 1].1, claim(job), 1),
            ("job_stopped", Some(job)) => plus(spells[spells.len() - 1].1, claim(job), -1),
            _ => continue,
        };
        if exceeds(held, QUOTA) {
            let said = format!("{TEAM} has {held:?} of {QUOTA:?} after {event}");
            finding.fail(facts.log.time_of(event), said);
        }
        spells.push((event["index"].as_u64().unwrap_or(0), held));
    }
    let mut refusals = 0;
    for (name, job) in &jobs {
        if !matches!(job.submit.verdict, Verdict::Refused(it) if it["error"]["code"] == "over_quota")
        {
            continue;
        }
        refusals += 1;
        let during = &job.submit.during;
        let first = spells[1..].partition_point(|it| facts.log.committed(it.0).end < during.start);
        let last = spells[1..].partition_point(|it| facts.log.committed(it.0).start <= during.end);
        let mut possible = spells[first..=last.max(first)].iter();
        if !possible.any(|(_, held)| exceeds(plus(*held, claim(job), 1), QUOTA)) {
            finding
                .fail(during.end, format!("{name} was refused, but fitted its quota throughout"));
        }
    }
    finding.evidence =
        format!("{} starts and stops replayed; {refusals} refusals", spells.len() - 1);
}

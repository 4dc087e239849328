//! Versions of one job take one order, its replicas never fall short, and "rolled out" is true.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::{
    Finding,
    facts::{Facts, Verdict, text},
};
use crate::history::Time;

/// A version is rolled out once its replicas have been ready for this long.
const READY_SECONDS: f64 = 2.0;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let versions = check_versions(facts, finding);
    check_replicas(facts, finding);
    let turned = check_turns(facts, finding);
    let short_lived = check_short_lived(facts, finding);
    let shared = &facts.stage.shared_job;
    let rollouts = facts.log.of_kind("rolled_out").filter(|event| event["job"] == *shared).count();
    finding.evidence = format!(
        "{versions} versions of one job, {rollouts} rolled out; {turned} replicas stopped first; \
         {short_lived} first versions that kept exiting"
    );
}

/// Gives the number of versions that were acknowledged.
fn check_versions(facts: &Facts, finding: &mut Finding) -> usize {
    let mark = |spec: &Value| text(&spec["env"]["MARK"]).to_owned();
    let submitted = facts.log.of_kind("submitted").filter(|it| it["job"] == facts.stage.shared_job);
    let logged: BTreeSet<_> = submitted.map(|event| event["index"].as_u64()).collect();
    let (mut accepted, mut refused) = (BTreeMap::new(), BTreeSet::new());
    for (spec, write) in &facts.deploys {
        let at = write.during.end;
        match write.verdict {
            Verdict::Accepted(answer) => {
                let version = answer["version"].as_u64();
                if accepted.insert(version, (mark(spec), write)).is_some() {
                    finding.fail(at, format!("two writes were given version {version:?}"));
                }
                if !logged.contains(&write.index()) {
                    finding.fail(at, format!("version {version:?} is not in the log"));
                }
            }
            Verdict::Refused(_) | Verdict::TurnedAway => drop(refused.insert(mark(spec))),
            Verdict::Unknown => {}
        }
    }
    for ((_, earlier), (version, (_, later))) in accepted.values().zip(accepted.iter().skip(1)) {
        if earlier.index() > later.index() {
            finding.fail(later.during.end, format!("version {version:?} is out of order"));
        }
    }
    for (during, exchange, job) in facts.answers(&facts.stage.shared_job) {
        let (version, shown) = (job["version"].as_u64(), mark(&job["spec"]));
        let known = accepted.iter().rfind(|(_, (_, write))| write.during.end < during.start);
        let flaw = match accepted.get(&version) {
            _ if known.is_some_and(|(known, _)| version < *known) => {
                "after a later one was accepted"
            }
            _ if refused.contains(&shown) => "as a write that was refused",
            Some((sent, _)) if *sent != shown => "as another write",
            _ => continue,
        };
        finding.fail(during.end, format!("{} shows version {version:?} {flaw}", exchange.server));
    }
    accepted.len()
}

/// An old replica is stopped only once a new one has taken its place.
fn check_replicas(facts: &Facts, finding: &mut Finding) {
    let Some((spec, _)) = facts.deploys.first() else { return };
    let samples = facts.samples.get(text(&spec["require"]["host"])).into_iter().flatten();
    let mut counts = samples.filter(|(at, _)| *at > facts.began).map(|(at, tasks)| {
        (*at, tasks.iter().filter(|process| process.job == facts.stage.shared_job).count())
    });
    if let Some((at, count)) =
        counts.find(|(_, count)| Some(*count as u64) < spec["replicas"].as_u64())
    {
        finding.fail(at, format!("only {count} of {} replicas ran", spec["replicas"]));
    }
}

/// By default a reserved job's replicas stop before their successors start, and one at a time. Gives
/// the number that did.
fn check_turns(facts: &Facts, finding: &mut Finding) -> usize {
    let Some((spec, _)) = facts.turns.first() else { return 0 };
    let wanted = spec["replicas"].as_u64().unwrap_or(0) as usize;
    let samples = facts.samples.get(text(&spec["require"]["host"])).into_iter().flatten();
    let mut seen = BTreeSet::new();
    for (at, tasks) in samples.filter(|(at, _)| *at > facts.began) {
        let replicas = tasks.iter().filter(|process| process.job == facts.stage.turning_job);
        let replicas = Vec::from_iter(replicas.map(|process| process.task));
        if !(replicas.len()..=replicas.len() + 1).contains(&wanted) {
            finding.fail(*at, format!("tasks {replicas:?} ran, of {wanted} that take turns"));
            break;
        }
        seen.extend(replicas);
    }
    seen.len().saturating_sub(wanted)
}

/// Gives the number of such jobs that the kernel showed.
fn check_short_lived(facts: &Facts, finding: &mut Finding) -> usize {
    // The longest that any of a job's processes can have lived: a starved one may take its time.
    let mut lives: BTreeMap<&str, Time> = BTreeMap::new();
    for samples in facts.samples.values() {
        let mut unborn = BTreeMap::new();
        for [(before, _), (_, tasks), (after, _)] in samples.array_windows() {
            for process in *tasks {
                if facts.jobs.get(process.job.as_str()).is_some_and(|job| job.is_short_lived()) {
                    let born = *unborn.entry((process.task, process.pid)).or_insert(*before);
                    let life = lives.entry(&process.job).or_default();
                    *life = life.max(after - born);
                }
            }
        }
    }
    for event in facts.log.of_kind("rolled_out") {
        let job = text(&event["job"]);
        if let Some(life) = lives.get(job).filter(|life| **life < READY_SECONDS) {
            let said =
                format!("{job} was rolled out, though no process of it lived over {life:.1} s");
            finding.fail(facts.log.time_of(event), said);
        }
    }
    lives.len()
}

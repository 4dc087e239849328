//! Nothing acknowledged is lost, nothing refused appears, and nothing is applied twice.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Finding,
    facts::{Facts, Job, Verdict, list, text},
};

pub fn check(facts: &Facts, finding: &mut Finding) {
    let log = &facts.log;
    for (at, before, after) in &log.rewritten {
        finding.fail(*at, format!("an event that was read as {before} is now {after}"));
    }
    if let Some(missing) = (1..).zip(log.events.keys()).find(|(due, read)| due != *read) {
        finding.fail(facts.began, format!("event {} could not be read", missing.0));
    }
    let indexes = |kind| {
        let mut by_job: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
        for event in log.of_kind(kind) {
            by_job.entry(text(&event["job"])).or_default().extend(event["index"].as_u64());
        }
        move |job: &str| by_job.get(job).cloned().unwrap_or_default()
    };
    let (submitted, stopped) = (indexes("submitted"), indexes("job_stopped"));
    let reserved: BTreeSet<_> = (log.of_kind("reserved"))
        .map(|event| (text(&event["job"]), event["task"].as_u64(), text(&event["host"])))
        .collect();
    let processes = facts.samples.values().flatten().flat_map(|(_, tasks)| *tasks);
    let ran: BTreeSet<&str> = processes.map(|process| process.job.as_str()).collect();

    let (mut acknowledged, mut refused, mut unknown) = (0, 0, 0);
    for (name, job) in &facts.jobs {
        let (at, logged) = (job.submit.during.end, submitted(name));
        match job.submit.verdict {
            Verdict::Accepted(_) => acknowledged += 1,
            Verdict::Refused(_) | Verdict::TurnedAway => {
                refused += 1;
                if !logged.is_empty() || ran.contains(name) {
                    finding
                        .fail(at, format!("{name} was refused, but ran or is logged {logged:?}"));
                }
            }
            Verdict::Unknown => unknown += 1,
        }
        if job.is_committed() && job.submit.index().is_some() {
            let is_logged = |placed: &&serde_json::Value| {
                reserved.contains(&(*name, placed["task"].as_u64(), text(&placed["host"])))
            };
            let (kept, wanted) =
                (job.placements().iter().filter(is_logged).count(), job.replicas());
            if kept != wanted {
                finding
                    .fail(at, format!("the log has {kept} of the {wanted} placements of {name}"));
            }
        }
        let stop = job.stop.as_ref().map(|stop| ("stop", stop, stopped(name)));
        for (what, write, logged) in [("submission", &job.submit, logged)].into_iter().chain(stop) {
            // The jobs that stay to the end are stopped after the last reading of the log.
            let due = write.index().filter(|_| write.during.end < facts.settled);
            if logged.len() > 1 || due.is_some_and(|index| logged != [index]) {
                let said = format!("was acknowledged at {due:?}, but is logged at {logged:?}");
                finding.fail(write.during.end, format!("the {what} of {name} {said}"));
            }
        }
    }
    let applied = facts.jobs.iter().filter(|(name, _)| !submitted(name).is_empty());
    let successes =
        |job: &Job| Some(job.spec["tasks"].as_u64()? - u64::from(job.is_half_failing()));
    let batch = applied.filter_map(|(_, job)| successes(job)).sum();
    check_completions(facts, batch, finding);
    finding.evidence = format!(
        "{acknowledged} jobs acknowledged, {refused} refused, {unknown} unknown; \
         {batch} batch tasks; {} events",
        log.events.len()
    );
}

/// Each batch task is counted as succeeded exactly once, by every server.
fn check_completions(facts: &Facts, submitted: u64, finding: &mut Finding) {
    for (during, exchange, cluster) in facts.answers("/v1/cluster") {
        let succeeded = &cluster["tasks"]["succeeded"];
        if during.start > facts.settled && *succeeded != submitted {
            let server = &exchange.server;
            let said =
                format!("{server} counts {succeeded} completions of {submitted} batch tasks");
            finding.fail(during.end, said);
        }
        if list(&cluster["members"]).len() != facts.stage.servers.len() {
            finding.fail(during.end, format!("the members changed to {}", cluster["members"]));
        }
    }
}

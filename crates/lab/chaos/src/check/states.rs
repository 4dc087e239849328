//! No promise is `holding` through a sustained breach, or while its host is unheard.

use std::{collections::BTreeMap, ops::Range};

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, list, text},
};
use crate::history::Time;

/// From a breach's first slow answer.
const SUSTAINED_SECONDS: f64 = 5.0;
const UNHEARD_SECONDS: f64 = 3.0;
/// Trouble that comes this soon after `holding` was read puts the promise to the test.
const RECENT_SECONDS: f64 = 2.0;

/// A time in which a promise must not be `holding`, and when its cause began.
struct Bar {
    cause: &'static str,
    began: Time,
    during: Range<Time>,
}

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut reads, mut tested) = (0, BTreeMap::from([("breach", 0), ("silence", 0)]));
    for (job, holding) in holding(facts) {
        reads += holding.len();
        for Bar { cause, began, during } in bars(facts, job) {
            let recent = began - RECENT_SECONDS..during.start;
            let is_test = !during.is_empty() && holding.iter().any(|it| recent.contains(&it.0.end));
            *tested.entry(cause).or_default() += usize::from(is_test);
            let is_barred =
                |(read, _): &&(Range<Time>, _)| during.start < read.start && read.end < during.end;
            if let Some((read, server)) = holding.iter().rfind(is_barred) {
                let said = format!("`holding`, {:.1} s into a {cause}", read.start - began);
                finding.fail(read.end, format!("{server} shows {job} as {said}"));
            }
        }
    }
    finding.evidence = format!(
        "{reads} reads of `holding`; {} breaches and {} silences began in that state",
        tested["breach"], tested["silence"]
    );
}

/// By job, when it was read as `holding`, and from which server.
fn holding<'a>(facts: &Facts<'a>) -> BTreeMap<&'a str, Vec<(Range<Time>, &'a str)>> {
    let mut holding: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (during, exchange, answer) in facts.answers("") {
        let alone = (&answer["name"], &answer["promise_state"]);
        let listed = list(&answer["promises"]).iter().map(|it| (&it["job"], &it["state"]));
        for (job, _) in listed.chain([alone]).filter(|(_, state)| *state == "holding") {
            holding.entry(text(job)).or_default().push((during.clone(), exchange.server.as_str()));
        }
    }
    holding
}

fn bars(facts: &Facts, job: &str) -> Vec<Bar> {
    let bar = |cause, began: Time, grace: f64, end: Time| Bar {
        cause,
        began,
        during: began + grace + CLOCK_SLACK..end - CLOCK_SLACK,
    };
    let breaches = facts.slowed.get(job).into_iter().flatten();
    let breaches = breaches
        .map(|it| bar("breach", it.start + facts.stage.breach_delay, SUSTAINED_SECONDS, it.end));
    let hosts = facts.jobs.get(job).into_iter().flat_map(|job| job.placements());
    let silences = hosts.flat_map(|placed| facts.spells_of(text(&placed["host"])));
    let silences =
        silences.map(|it| bar("silence", it.during.start, UNHEARD_SECONDS, it.during.end));
    breaches.chain(silences).collect()
}

//! A report adds up the same server's seconds, and has an incident for each staged breach.

use std::ops::Range;

use serde_json::{Value, json};

use super::{
    Finding,
    facts::{Facts, list, text},
};
use crate::history::Time;

/// Every promise of the run is a p99.
const ALLOWED_SHARE: f64 = 0.01;
/// An unseen second may count for twice the usual rate, and a tenth more, since a report and its windows round apart.
const PEAK: f64 = 2.2;
/// Or else for so many times the busiest second.
const ABOVE_BUSIEST: f64 = 1.5;

pub fn check(facts: &Facts, finding: &mut Finding) {
    let (mut reports, mut breaches) = (facts.answers("/v1/report"), 0);
    reports.retain(|(during, ..)| during.start > facts.settled);
    for (during, exchange, report) in &reports {
        let (server, period) = (&exchange.server, number(&report["from"])..number(&report["to"]));
        let [promise] = list(&report["promises"]) else {
            finding.fail(
                during.end,
                format!("{server} answers {} with {report}", exchange.request.path),
            );
            continue;
        };
        let job = text(&promise["job"]);
        let windows = last_windows(facts, server, job, &period);
        let sum = |of: &str| windows.iter().filter_map(|it| it.pointer(of)?.as_u64()).sum::<u64>();
        let (requests, missed) = (sum("/count"), sum("/targets/0/missed"));
        let busy = windows.iter().filter(|it| it["count"] != 0).count() as u64;
        let unreachable = promise["unreachable_seconds"].as_u64().unwrap_or(0);
        let empty = ((period.end - period.start) as u64).saturating_sub(busy);
        if unreachable > empty {
            let said = format!("{unreachable} s, and only {empty} s had no requests");
            finding.fail(during.end, format!("{server} reports {job} as unreachable for {said}"));
        }
        let most = promise["misses"]["most"].as_u64().unwrap_or(0);
        let lost = most.saturating_sub(missed);
        let unmeasured = windows.iter().map(|it| 1.0 - it["coverage"].as_f64().unwrap_or(1.0));
        let unmeasured = unmeasured.sum::<f64>();
        let unseen = (unreachable as f64 + unmeasured) * requests as f64;
        // A report weighs each second by its tasks, so its coverage may be below that of its windows.
        let length = period.end - period.start;
        let reported = length * promise["coverage"].as_f64().unwrap_or(1.0);
        let (measured, unread) = (reported.min(windows.len() as f64 - unmeasured), sum("/unread"));
        let gap = unreachable as f64 + length - measured;
        let rate = requests as f64 / measured.min(busy as f64).max(1.0);
        let busiest = windows.iter().map(|it| number(&it["count"])).fold(0.0, f64::max);
        let ceiling = (gap * (PEAK * rate).max(ABOVE_BUSIEST * busiest)).ceil() as u64 + unread;
        let is_whole = unreachable == 0 && promise["coverage"] == 1.0 && promise["unread"] == 0;
        if most < missed
            || (lost as f64) < (unseen / busy.max(1) as f64).floor()
            || lost > if is_whole { 0 } else { ceiling }
        {
            finding
                .fail(during.end, format!("{server} bounds the misses of {job} as in {promise}"));
        }
        let due = json!([requests, missed, sum("/bad_seconds"), verdict(requests, missed, lost)]);
        let shown = json!([
            promise["requests"],
            promise["targets"][0]["missed"],
            promise["bad_windows"],
            promise["kept"],
        ]);
        if shown != due {
            finding.fail(during.end, format!("{server} reports {job} as {shown}, for {due}"));
        }
        let incidents = list(&promise["incidents"]);
        for breach in witnessed(facts, job).filter(|it| it.end < period.end) {
            breaches += 1;
            let middle = breach.start.midpoint(breach.end);
            if !incidents
                .iter()
                .any(|it| (number(&it["start"])..number(&it["end"])).contains(&middle))
            {
                finding.fail(middle, format!("{server} reports no incident of {job}"));
            }
        }
    }
    let unknown = reports.iter().filter(|(.., it)| it["promises"][0]["kept"].is_null()).count();
    finding.evidence = format!(
        "{} reports, which had to list {breaches} breaches; {unknown} had no verdict",
        reports.len()
    );
}

/// There is none if it turns on the requests that may have been `lost` in unreachable or unmeasured seconds.
fn verdict(requests: u64, missed: u64, lost: u64) -> Option<bool> {
    let is_kept = |lost| (missed + lost) as f64 <= ALLOWED_SHARE * (requests + lost) as f64;
    (is_kept(0) == is_kept(lost)).then(|| is_kept(0))
}

fn number(value: &Value) -> Time {
    value.as_f64().unwrap_or(0.0)
}

fn last_windows<'a>(
    facts: &Facts<'a>,
    server: &str,
    job: &str,
    period: &Range<Time>,
) -> Vec<&'a Value> {
    let answers = facts.answers(&format!("/{job}/latency")).into_iter();
    let last =
        answers.filter(|(during, it, _)| during.start > facts.settled && it.server == server);
    let windows = last.flat_map(|(_, _, answer)| list(&answer["windows"]));
    windows.filter(|window| period.contains(&number(&window["start"]))).collect()
}

/// The job's breaches in which nothing befell its host.
fn witnessed<'a>(facts: &'a Facts, job: &str) -> impl Iterator<Item = &'a Range<Time>> {
    let host = facts.jobs.get(job).and_then(|job| job.host()).unwrap_or_default();
    facts.slowed.get(job).into_iter().flatten().filter(move |breach| {
        !facts
            .spells_of(host)
            .any(|it| it.during.start < breach.end && breach.start < it.during.end)
    })
}

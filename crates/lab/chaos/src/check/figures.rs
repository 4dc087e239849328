//! A service's windows hold what its client felt, as far as their coverage claims.
//!
//! The client counts a request in the second in which it was due, and the cluster in a later one if
//! it was slow. So single windows get slack for that, and the sums over a run get little.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{
    Finding,
    facts::{Facts, list},
};

/// The share of two seconds' requests that may be timely and still cross into another second.
const CROSSING: f64 = 0.25;
const COUNT_TOLERANCE: f64 = 0.03;
/// "Within 0.2 points or a fifth of the client's, whichever is more."
const POINTS: f64 = 0.002;
const FIFTH: f64 = 0.2;
/// Over fewer windows, what crosses their edges is more than those tolerances.
const ENOUGH_WINDOWS: usize = 20;
/// Below this share of misses, the client's own stalls may be most of them.
const STAGED_SHARE: f64 = 0.1;

/// Requests, and those that missed the target.
type Figure = [f64; 2];

pub fn check(facts: &Facts, finding: &mut Finding) {
    let mut evidence = Vec::new();
    for (job, felt) in &facts.felt {
        let felt_at = |second| felt.get(&second).map(|it| it.map(|count| count as f64));
        // By server, the windows that it gave as complete in the end, beside the client's.
        let mut last: BTreeMap<&str, Vec<[Figure; 2]>> = BTreeMap::new();
        for (during, exchange, answer) in facts.answers(&format!("/{job}/latency")) {
            for window in list(&answer["windows"]) {
                let second = window["start"].as_u64().unwrap_or(0);
                let (Some(before), Some(client)) = (felt_at(second - 1), felt_at(second)) else {
                    continue;
                };
                let (shown, coverage) =
                    (figure(window), window["coverage"].as_f64().unwrap_or(1.0));
                let slack = CROSSING * (before[0] + client[0]) + before[1] + client[1];
                let late = (2..=3).filter_map(|ago| felt_at(second - ago)).map(|it| it[1]);
                if shown[0] < coverage * client[0] - slack
                    || shown[0] > client[0] + slack + late.sum::<f64>()
                {
                    let (server, age) = (&exchange.server, during.end - second as f64);
                    let said = format!("{shown:?} at a coverage of {coverage}, {age:.1} s later");
                    let said = format!("{server} gives {job} {said}; its client saw {client:?}");
                    finding.fail(second as f64, said);
                }
                if during.start > facts.settled && coverage == 1.0 {
                    last.entry(&exchange.server).or_default().push([shown, client]);
                }
            }
        }
        if last.is_empty() {
            finding.fail(facts.settled, format!("no window of {job} was complete in the end"));
        }
        let compare = |(server, windows): (&&str, &Vec<[Figure; 2]>)| {
            let sum =
                |side: usize| [0, 1].map(|part| windows.iter().map(|it| it[side][part]).sum());
            let (shown, client): (Figure, Figure) = (sum(0), sum(1));
            let said = format!("{} windows with {shown:?}, felt as {client:?}", windows.len());
            if windows.len() >= ENOUGH_WINDOWS && !agree(shown, client) {
                finding.fail(facts.settled, format!("{server} gives {job} {said}"));
            }
            said
        };
        evidence.extend(last.iter().map(compare).collect::<Vec<_>>().pop());
    }
    finding.evidence = format!("[requests, misses]: {}", evidence.join("; "));
}

fn figure(window: &Value) -> Figure {
    [&window["count"], &window["targets"][0]["missed"]].map(|count| count.as_f64().unwrap_or(0.0))
}

fn agree(shown: Figure, client: Figure) -> bool {
    let [share, due] = [shown, client].map(|[requests, misses]| misses / requests);
    let tolerance = POINTS.max(FIFTH * due);
    (shown[0] - client[0]).abs() <= COUNT_TOLERANCE * client[0]
        && share <= due + tolerance
        && (share >= due - tolerance || due < STAGED_SHARE)
}

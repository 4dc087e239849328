//! No host's commitments pass its budget: not in the log, not in any answer, not in the kernel.

use std::collections::BTreeMap;

use super::{
    CLOCK_SLACK, Finding,
    facts::{Facts, list, text},
    log::{Amount, amount},
};

pub fn exceeds(committed: Amount, budget: Amount) -> bool {
    committed.iter().zip(budget).any(|(committed, budget)| *committed > budget)
}

pub fn check(facts: &Facts, finding: &mut Finding) {
    let bookings = facts.log.bookings();
    let mut books = BTreeMap::new();
    let mut fullest = [0.0f64; 2];
    for booking in &bookings {
        let (host, budget, committed) = (booking.host, booking.budget, booking.committed);
        if exceeds(committed, budget) {
            let said = format!("{host} has {committed:?} of {budget:?} after {}", booking.event);
            finding.fail(facts.log.time_of(booking.event), said);
        }
        fullest = [0, 1].map(|of| fullest[of].max(committed[of] as f64 / budget[of] as f64));
        books.insert((host, booking.index), (budget, committed));
    }
    let answers = facts.answers("/v1/hosts");
    for (during, exchange, answer) in &answers {
        let index = answer["index"].as_u64().unwrap_or(0);
        for host in list(&answer["hosts"]) {
            let name = text(&host["name"]);
            let shown = (amount(&host["budget"]), amount(&host["committed"]));
            let replayed = books.range((name, 0)..=(name, index)).next_back().map(|(_, it)| *it);
            if exceeds(shown.1, shown.0) || replayed != Some(shown) {
                let said = format!("{name} as {shown:?} at {index}, and the log as {replayed:?}");
                finding.fail(during.end, format!("{} shows {said}", exchange.server));
            }
        }
    }
    check_releases(facts, finding);
    finding.evidence = format!(
        "{} bookings replayed and compared with {} answers; at most {:.1}% of CPU and {:.1}% of memory",
        bookings.len(),
        answers.len(),
        fullest[0] * 100.0,
        fullest[1] * 100.0
    );
}

/// Room that is freed while its task still runs could be granted twice, whatever the books say.
fn check_releases(facts: &Facts, finding: &mut Finding) {
    let mut released: BTreeMap<Option<u64>, f64> = (facts.log.of_kind("released"))
        .map(|event| (event["task"].as_u64(), facts.log.time_of(event)))
        .collect();
    for (host, samples) in &facts.samples {
        // A sample is taken after the one before it was logged.
        for ((after, _), (_, tasks)) in samples.iter().zip(&samples[1..]) {
            for process in *tasks {
                let task = Some(process.task);
                if released.get(&task).is_some_and(|at| at + CLOCK_SLACK < *after) {
                    released.remove(&task);
                    finding.fail(*after, format!("{process:?} runs on {host} after its release"));
                }
            }
        }
    }
}

//! A replica with a volume keeps every acknowledged write, stays on its host and never runs twice.

use std::collections::{BTreeMap, BTreeSet};

use super::{Finding, facts::Facts};

pub fn check(facts: &Facts, finding: &mut Finding) {
    let Some(depot) = &facts.stage.depot else {
        finding.evidence = "no depot".to_owned();
        return;
    };
    if facts.sums.is_empty() {
        finding.fail(facts.began, "the store took no write".to_owned());
    }
    for [(_, before), (at, sum)] in facts.sums.array_windows() {
        if sum <= before {
            finding.fail(*at, format!("the store had acknowledged {before}, and now counts {sum}"));
        }
    }
    // The position of the first sample that showed each process.
    let mut births = BTreeMap::new();
    for (host, samples) in &facts.samples {
        for (position, (at, tasks)) in samples.iter().enumerate() {
            let copies = tasks.iter().filter(|process| process.job == facts.stage.store);
            let born = copies.map(|it| *births.entry((host, it.task, it.pid)).or_insert(position));
            let born: Vec<usize> = born.collect();
            if host != depot && born.contains(&position) {
                finding.fail(*at, format!("the store runs on {host}, away from its volume"));
            }
            // A sample is not one instant, so it may hold a process and its successor once.
            let lasting: Vec<_> = born.iter().filter(|born| **born < position).collect();
            if lasting.len() > 1 && lasting.contains(&&(position - 1)) {
                finding.fail(*at, format!("the store runs twice on {host}"));
            }
        }
    }
    if births.is_empty() {
        finding.fail(facts.began, "no witness saw the store".to_owned());
    }
    let tasks: BTreeSet<_> = births.keys().map(|(_, task, _)| task).collect();
    finding.evidence = format!(
        "{} writes acknowledged by {} processes of {} tasks",
        facts.sums.len(),
        births.len(),
        tasks.len()
    );
}

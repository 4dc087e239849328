//! Adds up the machines' records of each segment.

use std::collections::BTreeMap;

use anyhow::Result;
use tailbound_sketch::Summary;

use crate::{
    record::{Measured, Part, Record, TrialKey},
    scenario::Scenario,
};

/// One segment over all hosts.
pub(super) struct Run {
    pub part: Part,
    pub start: u64,
    pub cpus: usize,
    pub measured: Measured,
}

pub(super) struct Trial {
    pub scenario: Scenario,
    /// Tells apart scenarios that share a name.
    pub text: String,
    pub seed: u64,
    pub runs: Vec<Run>,
}

impl Trial {
    pub fn runs<'a>(&'a self, part: &'a Part) -> impl Iterator<Item = &'a Run> + Clone {
        self.runs.iter().filter(move |run| run.part == *part)
    }
}

/// The trials that can be scored. What is left out is named in a warning.
pub(super) fn trials(records: Vec<Record>) -> Result<Vec<Trial>> {
    let mut grouped: BTreeMap<TrialKey, BTreeMap<u64, BTreeMap<usize, Record>>> = BTreeMap::new();
    for record in records {
        let segments = grouped.entry(record.trial.clone()).or_default();
        segments.entry(record.start).or_default().insert(record.host, record);
    }
    let mut trials = Vec::new();
    for (key, segments) in grouped {
        let mut trial = Trial {
            scenario: Scenario::parse(&key.scenario)?,
            text: key.scenario,
            seed: key.seed,
            runs: Vec::new(),
        };
        let (name, hosts) =
            (format!("{}, seed {}", trial.scenario.name, key.seed), trial.scenario.hosts);
        for (start, records) in segments {
            let count = records.len();
            let Some(run) = records.into_values().map(run).reduce(add) else { continue };
            if count == hosts {
                trial.runs.push(run);
            } else {
                tracing::warn!(
                    "{name}: only {count} of {hosts} hosts recorded {:?} at {start}",
                    run.part
                );
            }
        }
        if [Part::Reference, Part::Alone].iter().all(|part| trial.runs(part).next().is_some()) {
            trials.push(trial);
        } else {
            tracing::warn!("{name}: the services or the batch jobs never ran by themselves");
        }
    }
    Ok(trials)
}

fn run(Record { part, start, host_cpus, measured, .. }: Record) -> Run {
    Run { part, start, cpus: host_cpus, measured }
}

fn add(mut sum: Run, Run { cpus, measured, .. }: Run) -> Run {
    add_series(&mut sum.measured.windows, &measured.windows, Summary::merge);
    add_series(&mut sum.measured.work, &measured.work, |sum, work| *sum += work);
    sum.measured.service_cores += measured.service_cores;
    sum.measured.refusals.extend(measured.refusals);
    let stolen = sum.measured.stolen_cores.zip(measured.stolen_cores);
    sum.measured.stolen_cores = stolen.map(|(worst, other)| worst.max(other));
    sum.cpus += cpus;
    sum
}

fn add_series<T>(sums: &mut [Vec<T>], parts: &[Vec<T>], add: impl Fn(&mut T, &T)) {
    for (sums, parts) in sums.iter_mut().zip(parts) {
        sums.iter_mut().zip(parts).for_each(|(sum, part)| add(sum, part));
    }
}

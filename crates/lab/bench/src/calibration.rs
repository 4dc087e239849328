//! What the programs do when nothing disturbs them. Targets and scores are relative to this.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use crate::{
    record::{self, Gathered, Reference},
    scenario::Scenario,
    score::{marks, mean, void},
    trial::Policy,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Calibration {
    /// For each service, over all the requests of the median block of `own-tails`, since one sick machine
    /// would swamp a mean. It is 0 for one with no traffic.
    pub own_p99_us: Vec<u64>,
    /// For each kind of batch work, its unit at the hosts' mean speed.
    pub units: Vec<Reference>,
    /// Why the run of `own-tails` is void, if it is. So is every run with its targets.
    pub void: Option<String>,
}

impl Calibration {
    /// From the latest runs of `batch-speeds` and `own-tails` in a folder.
    pub fn read(folder: &Path, scenario: &Scenario) -> Result<Self> {
        let runs = record::gather(folder)?;
        let latest = |policy: Policy| {
            let is_it =
                |it: &&Gathered| it.run.part.policy == policy && it.run.scenario == *scenario;
            let missing =
                || format!("{} has no run of {policy} on this scenario", folder.display());
            runs.iter().rfind(is_it).with_context(missing)
        };
        let (speeds, tails) = (latest(Policy::BatchSpeeds)?, latest(Policy::OwnTails)?);
        let mut own_p99_us = vec![0; scenario.services.len()];
        for (index, _) in scenario.promised() {
            let blocks = marks(tails.served(index).map(|it| it.p99_us as f64));
            own_p99_us[index] = blocks.map_or(0, |[median, ..]| median as u64);
        }
        let units = (0..scenario.kinds.len()).map(|kind| unit(speeds, kind));
        let void = void::reason(tails).map(String::from);
        Ok(Self { own_p99_us, units: units.collect::<Result<_>>()?, void })
    }
}

fn unit(speeds: &Gathered, kind: usize) -> Result<Reference> {
    let all = speeds.hosts().map(|host| &host.seen.references[kind]);
    let results = Vec::from_iter(BTreeSet::from_iter(all.clone().map(|it| &it.result)));
    let [result] = results[..] else {
        bail!("the hosts do not agree on the result of {}", speeds.run.scenario.kinds[kind].name);
    };
    let seconds = 1.0 / mean(all.clone().map(|it| 1.0 / it.seconds));
    let cores = mean(all.map(|it| it.cpu_seconds / it.seconds));
    Ok(Reference { seconds, cpu_seconds: seconds * cores, result: result.clone() })
}

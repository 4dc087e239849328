//! The batch jobs of a run, which follow from its seed. Every machine works out the same list.

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::trial::{Load, Run};

const SHORTEST_SECONDS: f64 = 5.0;
/// Of the Pareto distributions of lengths and of array sizes.
const TAIL: f64 = 1.1;
/// A backlog starts with this much work already waiting.
const HEAD_START_SECONDS: f64 = 30.0;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Job {
    /// It says nothing about the job, and never comes again.
    pub name: String,
    /// When it is submitted.
    pub at: f64,
    pub kind: usize,
    pub tasks: usize,
    /// Of each task.
    pub units: u32,
}

/// In order of arrival.
pub(crate) fn list(run: &Run) -> Vec<Job> {
    if !run.part.policy.has_batch() {
        return Vec::new();
    }
    let (scenario, mut random) = (&run.scenario, SmallRng::seed_from_u64(run.seed));
    let (cores, head_start) = match run.setting.load {
        Load::Backlog => (scenario.batch_cores.backlog, HEAD_START_SECONDS),
        Load::TwoThirds => (scenario.batch_cores.two_thirds, 0.0),
    };
    let span = run.setting.seconds as f64 + head_start;
    let shares: f64 = scenario.kinds.iter().map(|kind| kind.share).sum();

    let mut jobs = Vec::new();
    for (index, kind) in scenario.kinds.iter().enumerate() {
        let mut left = cores * run.part.blocks as f64 * span * kind.share / shares;
        while left > 0.0 {
            let length = pareto(&mut random, SHORTEST_SECONDS, scenario.longest_seconds);
            let tasks = pareto(&mut random, 1.0, scenario.widest).min(left / length + 1.0) as usize;
            left -= length * tasks as f64;
            jobs.push(Job {
                name: name(&mut random),
                at: (random.random::<f64>() * span - head_start).max(0.0),
                kind: index,
                tasks,
                units: (length / run.calibration.units[index].seconds).ceil() as u32,
            });
        }
    }
    jobs.sort_by(|a, b| a.at.total_cmp(&b.at));
    jobs
}

fn name(random: &mut SmallRng) -> String {
    format!("job-{:010x}", random.random::<u64>() >> 24)
}

fn pareto(random: &mut SmallRng, least: f64, most: f64) -> f64 {
    let cut = 1.0 - (least / most).powf(TAIL);
    least * (1.0 - random.random::<f64>() * cut).powf(-1.0 / TAIL)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{calibration::Calibration, record::Reference, scenario::Scenario, trial::Setting};

    pub fn run(part: &str, load: Load) -> Run {
        let (scenario, part) = (Scenario::find("harbor").unwrap(), part.parse().unwrap());
        let setting = Setting {
            callers: None,
            slacks: vec![2.0],
            load,
            seconds: 600,
            shared_disk: false,
            lose_host: false,
        };
        let units = vec![Reference { seconds: 0.5, ..Reference::default() }; 6];
        let calibration = Calibration { units, ..Calibration::default() };
        Run { scenario, setting, calibration, seed: 1, start: 0, lead: 0, position: 0, part }
    }

    #[test]
    fn every_policy_gets_the_same_heavy_tailed_jobs_at_the_stated_load() {
        let ours = run("tailbound:4", Load::TwoThirds);
        let jobs = list(&ours);
        assert_eq!(jobs, list(&run("labels:4", Load::TwoThirds)));
        assert_eq!(jobs.iter().map(|job| &job.name).collect::<BTreeSet<_>>().len(), jobs.len());

        let length = |job: &Job| f64::from(job.units) * ours.calibration.units[job.kind].seconds;
        let mut work: Vec<f64> = jobs.iter().map(|job| length(job) * job.tasks as f64).collect();
        work.sort_by(|a, b| b.total_cmp(a));
        let total: f64 = work.iter().sum();
        assert!((total / (600.0 * 4.0 * ours.scenario.batch_cores.two_thirds) - 1.0).abs() < 0.05);
        assert!(work[..work.len() / 10].iter().sum::<f64>() > total * 0.4);
    }
}

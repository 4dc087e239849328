//! The scoring rules.
//!
//! A promise holds if, over all seeds together, its share of bad windows is at most one point above
//! that of the runs without batch work, and each promised quantile over all requests meets its
//! target. A job's harvest is its work over (its work with no services × the CPU share that the
//! services leave when alone), at most 1. A scenario scores the mean harvest, or 0 if a promise
//! broke or was refused.

use std::{collections::BTreeMap, mem};

use tailbound_model::JobKey;
use tailbound_sketch::Summary;

use super::gather::{Run, Trial};
use crate::record::Part;

/// Seconds are pooled until a window has this many requests.
const WINDOW_REQUESTS: u64 = 1000;
const ALLOWED_EXTRA_BAD_SHARE: f64 = 0.01;

/// One service's scored requests.
#[derive(Clone, Debug, Default)]
pub(super) struct Windows {
    pub count: u64,
    pub bad: u64,
    pub requests: Summary,
}

impl Windows {
    /// Requests left over at the end, too few for a window, join the last one.
    fn of<'a>(seconds: impl Iterator<Item = &'a Summary>) -> Self {
        let (mut pooled, mut pool) = (Vec::<Summary>::new(), Summary::default());
        for second in seconds {
            pool.merge(second);
            if pool.count() >= WINDOW_REQUESTS {
                pooled.push(mem::take(&mut pool));
            }
        }
        match pooled.last_mut() {
            Some(last) => last.merge(&pool),
            None => pooled.extend((!pool.is_empty()).then_some(pool)),
        }
        let bad = pooled.iter().filter(|window| window.is_breach()).count() as u64;
        Self { count: pooled.len() as u64, bad, requests: pooled.iter().collect() }
    }

    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.bad += other.bad;
        self.requests.merge(&other.requests);
    }

    pub fn bad_share(&self) -> f64 {
        self.bad as f64 / self.count.max(1) as f64
    }
}

#[derive(Debug)]
pub(super) struct Promise {
    pub service: JobKey,
    pub shared: Windows,
    pub alone: Windows,
}

impl Promise {
    pub fn holds(&self) -> bool {
        self.shared.bad_share() - self.alone.bad_share() <= ALLOWED_EXTRA_BAD_SHARE + f64::EPSILON
            && !self.shared.requests.is_breach()
    }
}

/// One run's figures.
#[derive(Debug)]
pub(super) struct Outcome {
    /// For each batch job.
    pub harvests: Vec<f64>,
    /// The share of bad windows of the service with most.
    pub bad_share: f64,
    /// On the machine that lost most.
    pub stolen_cores: Option<f64>,
}

/// One policy in one scenario, over all seeds.
#[derive(Debug)]
pub(super) struct Verdict {
    pub scenario: String,
    pub policy: String,
    pub promises: Vec<Promise>,
    pub jobs: Vec<JobKey>,
    pub runs: Vec<Outcome>,
    pub refusals: Vec<String>,
}

impl Verdict {
    pub fn holds(&self) -> bool {
        self.refusals.is_empty() && self.promises.iter().all(Promise::holds)
    }

    pub fn harvest(&self) -> f64 {
        mean(self.runs.iter().flat_map(|run| run.harvests.iter().copied()))
    }

    pub fn score(&self) -> f64 {
        if self.holds() { self.harvest() } else { 0.0 }
    }

    /// The share of bad windows over all its services, with batch work or without.
    pub fn bad_share(&self, windows: fn(&Promise) -> &Windows) -> f64 {
        let sum =
            |part: fn(&Windows) -> u64| self.promises.iter().map(windows).map(part).sum::<u64>();
        sum(|windows| windows.bad) as f64 / sum(|windows| windows.count).max(1) as f64
    }

    fn new(trial: &Trial, policy: &str) -> Self {
        let promise = |service: JobKey| Promise {
            service,
            shared: Windows::default(),
            alone: Windows::default(),
        };
        Self {
            scenario: trial.scenario.name.clone(),
            policy: policy.to_owned(),
            promises: trial
                .scenario
                .services
                .iter()
                .map(|service| promise(service.name.clone()))
                .collect(),
            jobs: trial.scenario.jobs.iter().map(|job| job.name.clone()).collect(),
            runs: Vec::new(),
            refusals: Vec::new(),
        }
    }

    fn add(&mut self, trial: &Trial, run: &Run) {
        let mut bad_share = 0f64;
        for (service, promise) in self.promises.iter_mut().enumerate() {
            let shared = windows(trial, run, service);
            bad_share = bad_share.max(shared.bad_share());
            promise.shared.add(&shared);
            trial
                .runs(&Part::Alone)
                .for_each(|run| promise.alone.add(&windows(trial, run, service)));
        }
        let harvests = (0..self.jobs.len()).map(|job| harvest(trial, run, job)).collect();
        self.runs.push(Outcome { harvests, bad_share, stolen_cores: run.measured.stolen_cores });
        for (&service, reason) in &run.measured.refusals {
            self.refusals.push(format!("{}: {reason}", self.promises[service].service));
        }
    }
}

/// In order of scenario, then policy.
pub(super) fn judge(trials: &[Trial]) -> Vec<Verdict> {
    let mut verdicts = BTreeMap::new();
    for trial in trials {
        for run in &trial.runs {
            let Part::Shared(policy) = &run.part else { continue };
            let key = (&trial.scenario.name, &trial.text, policy);
            verdicts.entry(key).or_insert_with(|| Verdict::new(trial, policy)).add(trial, run);
        }
    }
    verdicts.into_values().collect()
}

fn unscored(trial: &Trial, run: &Run) -> usize {
    if matches!(run.part, Part::Shared(_)) { trial.scenario.unscored } else { 0 }
}

fn windows(trial: &Trial, run: &Run, service: usize) -> Windows {
    let dependency = trial.scenario.services[service].dependency;
    let seconds = (run.start..).zip(&run.measured.windows[service]).skip(unscored(trial, run));
    let unspoiled = seconds.filter(|&(second, _)| !dependency.is_some_and(|d| d.spoils(second)));
    Windows::of(unspoiled.map(|(_, window)| window))
}

fn harvest(trial: &Trial, run: &Run, job: usize) -> f64 {
    (speed(trial, run, job) / possible_speed(trial, job)).min(1.0)
}

/// What a job would do in a second if it lost only the CPU that the services use.
pub(super) fn possible_speed(trial: &Trial, job: usize) -> f64 {
    let left = |run: &Run| 1.0 - run.measured.service_cores / run.cpus as f64;
    let unhindered = mean(trial.runs(&Part::Reference).map(|run| speed(trial, run, job)));
    unhindered * mean(trial.runs(&Part::Alone).map(left))
}

fn speed(trial: &Trial, run: &Run, job: usize) -> f64 {
    mean(run.measured.work[job].iter().skip(unscored(trial, run)).map(|&work| work as f64))
}

pub(super) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{record::Measured, rivals::tests::window, scenario::Scenario};

    /// 200 seconds of 1,000 requests, of which `bad` have 2% late, and two jobs at these speeds.
    fn run(part: Part, bad: usize, speeds: [u64; 2]) -> Run {
        let mut windows = vec![window(1000, 1); 200];
        windows[..bad].iter_mut().for_each(|second| second.merge(&window(20, 50)));
        let work = speeds.map(|speed| vec![speed; 200]).into();
        let measured =
            Measured { windows: vec![windows], work, service_cores: 1.0, ..Measured::default() };
        Run { part, start: 0, cpus: 4, measured }
    }

    fn verdict(bad_alone: usize, shared: Run) -> Verdict {
        let text = "name = 's'\nabout = ''\nhosts = 1\n\
            service = [{ name = 'a', flags = '', promise = 'p99 < 10ms at 1000 rps', cpu = 1 }]\n\
            batch = [{ name = 'b', flags = '' }, { name = 'c', flags = '' }]";
        let runs =
            vec![run(Part::Reference, 0, [400, 40]), run(Part::Alone, bad_alone, [0, 0]), shared];
        let scenario = Scenario::parse(text).unwrap();
        judge(&[Trial { scenario, text: text.into(), seed: 1, runs }]).remove(0)
    }

    fn shared(bad: usize) -> Run {
        run(Part::Shared("x".into()), bad, [150, 40])
    }

    #[test]
    fn harvest_allows_for_the_services_cpu_and_is_capped_for_each_job() {
        let verdict = verdict(0, shared(0));
        assert_eq!(verdict.runs[0].harvests, [0.5, 1.0]);
        assert_eq!(verdict.score(), 0.75);
    }

    #[test]
    fn a_promise_may_have_one_point_more_bad_windows_than_alone() {
        assert!(verdict(4, shared(6)).holds());
        assert_eq!(verdict(4, shared(7)).score(), 0.0);
    }

    #[test]
    fn one_window_can_break_the_quantile_over_all_requests_and_a_refusal_scores_nothing() {
        let mut swamped = shared(0);
        swamped.measured.windows[0][0] = window(3000, 50);
        assert!(!verdict(0, swamped).holds());

        let mut refused = shared(0);
        refused.measured.refusals.insert(0, "no room".into());
        assert_eq!(verdict(0, refused).score(), 0.0);
    }

    #[test]
    fn a_quiet_service_is_pooled_to_a_thousand_requests() {
        let mut seconds = vec![window(40, 1); 60];
        seconds[3].merge(&window(5, 50));
        seconds[59].merge(&window(20, 50));
        let windows = Windows::of(seconds.iter());
        assert_eq!((windows.count, windows.bad, windows.requests.count()), (2, 1, 2425));
    }
}

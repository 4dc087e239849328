//! The batch work of a policy's runs: what was finished, what was lost, and how long it took.

use std::collections::BTreeMap;

use super::mean;
use crate::{
    jobs::{self, Job},
    record::{Attempt, Gathered, Reference, Silence},
    trial::{Policy, Role},
};

/// Times to finish are taken of the tasks that would end this long before the run does if they ran
/// alone. One that is unfinished even so counts as ending with the run.
const SPARE_SECONDS: f64 = 45.0;

#[derive(Clone, Debug, Default)]
pub(super) struct KindWork {
    /// In the CPU seconds that its units take alone, as are the next three.
    pub finished: f64,
    pub possible: f64,
    /// By attempts that were started again. Each also lost half a unit that was under way.
    pub lost: f64,
    /// By attempts that the end of the run cut short.
    pub unfinished: f64,
    /// The seconds from each attempt's start to its end, and how long their units take alone.
    pub held: f64,
    pub needed: f64,
    pub restarts: u64,
    pub wrong: u64,
    /// For each task, the time from its submission to its end, over its time alone.
    pub stretches: Vec<f64>,
}

impl KindWork {
    pub fn harvest(&self) -> f64 {
        (self.finished / self.possible).min(1.0)
    }
}

pub(super) struct Work {
    pub kinds: Vec<KindWork>,
    /// Whether every run has one of `batch-alone` to compare it with.
    is_measured: bool,
}

impl Work {
    /// What is `possible` is that which `batch-alone` finished with the same seed and size, among `all`,
    /// times `left`: the share of the CPUs that the services leave when alone. Failing that size, others
    /// are scaled.
    pub fn of(runs: &[&Gathered], all: &[Gathered], left: f64) -> Self {
        let mut work = Self::done(runs);
        for Gathered { run, .. } in runs {
            let mut alone = Vec::from_iter(all.iter().filter(|Gathered { run: other, .. }| {
                (&other.part.policy, other.seed) == (&Policy::BatchAlone, run.seed)
            }));
            let has_its_jobs = |it: &&Gathered| it.run.part.blocks == run.part.blocks;
            if alone.iter().any(has_its_jobs) {
                alone.retain(has_its_jobs);
            }
            let blocks: usize = alone.iter().map(|it| it.run.part.blocks).sum();
            for (kind, done) in work.kinds.iter_mut().zip(Self::done(&alone).kinds) {
                kind.possible += done.finished * left * run.part.blocks as f64 / blocks as f64;
            }
            work.is_measured &= !alone.is_empty();
        }
        work
    }

    fn done(runs: &[&Gathered]) -> Self {
        let count = runs.first().map_or(0, |it| it.run.scenario.kinds.len());
        let mut kinds = vec![KindWork::default(); count];
        for &gathered in runs {
            let (run, attempts, deaths) = (&gathered.run, attempts(gathered), deaths(gathered));
            for job in &jobs::list(run) {
                let (unit, seconds) =
                    (&run.calibration.units[job.kind], run.setting.seconds as f64);
                for index in 0..job.tasks {
                    let tried =
                        attempts.get(&(job.name.as_str(), index)).map_or(&[][..], Vec::as_slice);
                    kinds[job.kind].add(job, tried, unit, seconds, &deaths);
                }
            }
        }
        Self { kinds, is_measured: true }
    }

    pub fn harvest(&self) -> Option<f64> {
        let kinds = self.kinds.iter().filter(|kind| kind.possible > 0.0);
        self.is_measured.then(|| mean(kinds.map(KindWork::harvest)))
    }

    pub fn sum(&self, part: fn(&KindWork) -> f64) -> f64 {
        self.kinds.iter().map(part).sum()
    }
}

/// An attempt, and its host.
pub(super) type Tried<'a> = (&'a Attempt, Role);

impl KindWork {
    /// `tried` is in order of start.
    fn add(&mut self, job: &Job, tried: &[Tried], unit: &Reference, seconds: f64, deaths: &Deaths) {
        self.wrong += tried.iter().filter(|(attempt, _)| !is_right(attempt, unit)).count() as u64;
        let end = end(job, tried, unit, seconds, deaths);
        if end.is_some() {
            self.finished += f64::from(job.units) * unit.cpu_seconds;
        }
        for (attempt, host) in tried.iter().rev().skip(1) {
            if attempt.units < job.units && !deaths.cut_off(*host, attempt.last) {
                self.lost += (f64::from(attempt.units) + 0.5) * unit.cpu_seconds;
                self.restarts += 1;
            }
        }
        for (at, (attempt, host)) in tried.iter().enumerate() {
            let is_cut_short = at + 1 == tried.len() && end.is_none();
            let is_running = is_cut_short && !deaths.cut_off(*host, attempt.last);
            // Units are reported for a moment after the end, too.
            self.held += attempt.last.max(if is_running { seconds } else { 0.0 }) - attempt.start;
            self.needed += f64::from(attempt.units) * unit.seconds;
            if is_running {
                self.unfinished += f64::from(attempt.units) * unit.cpu_seconds;
            }
        }
        let alone = f64::from(job.units) * unit.seconds;
        if job.at + alone + SPARE_SECONDS <= seconds {
            self.stretches.push((end.unwrap_or(seconds) - job.at) / alone);
        }
    }
}

fn is_right(attempt: &Attempt, unit: &Reference) -> bool {
    attempt.results.iter().all(|it| *it == unit.result)
}

/// When a task was finished, if that was within the run.
pub(super) fn end(
    job: &Job,
    tried: &[Tried],
    unit: &Reference,
    seconds: f64,
    deaths: &Deaths,
) -> Option<f64> {
    let whole = tried.iter().filter(|(it, host)| {
        // A result that could not leave its host does not count.
        it.units == job.units
            && is_right(it, unit)
            && it.last <= seconds
            && !deaths.cut_off(*host, it.last)
    });
    whole.map(|(attempt, _)| attempt.last).reduce(f64::min)
}

pub(super) struct Deaths(Vec<Silence>);

impl Deaths {
    /// A returning host needs a moment to hear that its tasks were replaced.
    fn cut_off(&self, host: Role, at: f64) -> bool {
        self.0.iter().any(|it| it.of == host && (it.from..it.until + 3.0).contains(&at))
    }
}

pub(super) fn deaths(run: &Gathered) -> Deaths {
    Deaths(run.all(|seen| &seen.silences).copied().collect())
}

pub(super) fn attempts(run: &Gathered) -> BTreeMap<(&str, usize), Vec<Tried<'_>>> {
    let mut all: Vec<Tried> =
        run.hosts().flat_map(|host| host.seen.attempts.iter().map(|it| (it, host.role))).collect();
    all.sort_by(|a, b| a.0.start.total_cmp(&b.0.start));
    let mut attempts = BTreeMap::<_, Vec<_>>::new();
    for tried in all {
        attempts.entry((tried.0.job.as_str(), tried.0.index)).or_default().push(tried);
    }
    attempts
}

pub(super) fn print_tasks(gathered: &Gathered) {
    let (run, attempts) = (&gathered.run, attempts(gathered));
    let units = &run.calibration.units;
    for job in jobs::list(run) {
        for index in 0..job.tasks {
            let task = serde_json::json!({
                "run": (run.start, run.position),
                "policy": run.part.policy.to_string(),
                "job": job.name,
                "kind": run.scenario.kinds[job.kind].name,
                "submitted": job.at,
                "units": job.units,
                "alone": f64::from(job.units) * units[job.kind].seconds,
                "attempts": attempts.get(&(job.name.as_str(), index)).unwrap_or(&Vec::new()),
            });
            println!("{task}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One task of ten units, submitted at 5 s, with attempts of (last, units, result) on hosts 0, 1...
    fn score(tried: &[(f64, u32, &str)], deaths: &[Silence]) -> KindWork {
        let job = Job { name: String::new(), at: 5.0, kind: 0, tasks: 1, units: 10 };
        let unit = Reference { seconds: 1.0, cpu_seconds: 0.5, result: "right".into() };
        let attempt = |&(last, units, result): &(f64, u32, &str)| Attempt {
            last,
            units,
            results: vec![result.into()],
            ..Attempt::default()
        };
        let attempts: Vec<_> = tried.iter().map(attempt).collect();
        let tried: Vec<_> = attempts.iter().zip((0..).map(Role::Host)).collect();
        let mut work = KindWork::default();
        work.add(&job, &tried, &unit, 100.0, &Deaths(deaths.into()));
        work
    }

    #[test]
    fn a_killed_attempt_is_lost_work_unless_its_host_died() {
        let tried = [(10.0, 4, "right"), (25.0, 10, "right")];
        let work = score(&tried, &[]);
        assert_eq!(
            (work.finished, work.lost, work.restarts, work.stretches),
            (5.0, 2.25, 1, vec![2.0])
        );
        let work = score(&tried, &[Silence { of: Role::Host(0), from: 9.0, until: 50.0 }]);
        assert_eq!((work.finished, work.lost), (5.0, 0.0));
    }

    #[test]
    fn wrong_late_partial_and_repeated_results_earn_nothing() {
        let wrong = score(&[(20.0, 10, "wrong")], &[]);
        assert_eq!((wrong.finished, wrong.wrong, wrong.stretches), (0.0, 1, vec![9.5]));
        assert_eq!(score(&[(101.0, 10, "right")], &[]).finished, 0.0);
        assert_eq!(score(&[(20.0, 9, "right")], &[]).finished, 0.0);
        assert_eq!(score(&[(20.0, 10, "right"), (40.0, 10, "right")], &[]).finished, 5.0);
    }
}

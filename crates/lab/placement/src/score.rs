//! Turns runs into the figures of the scorecard.

use rayon::prelude::*;

use crate::{
    Case, Load, Policy,
    cell::{Tally, run},
};

/// One policy's figures on one case, over several seeds.
#[derive(Clone, Copy, Debug)]
pub struct Score {
    /// With a backlog: the mean over programs of their finished work, each as a share of what it
    /// finishes with no services times the CPU that they leave, and capped at 1.
    pub harvest: f64,
    /// Time from submission to the end, over the length alone, of tasks that hurt nobody.
    pub harmless: f64,
    /// The same for the others.
    pub harmful: f64,
    /// The share of batch CPU time that went into attempts that were killed.
    pub lost: f64,
    /// Kills in a run.
    pub kills: f64,
    /// The share of bad windows of the worst service.
    pub bad: f64,
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0.0, 0.0), |(count, sum), value| (count + 1.0, sum + value));
    sum / count
}

/// Runs `case` once for each of `seeds` seeds.
pub fn score(case: &Case, load: Load, policy: Policy, seeds: u64) -> Score {
    let runs = |case: &Case, policy| -> Vec<Tally> {
        (0..seeds).into_par_iter().map(|seed| run(case, load, policy, seed)).collect()
    };
    let tallies = runs(case, policy);
    let sum = |of: &dyn Fn(&Tally) -> f64| tallies.iter().map(of).sum::<f64>();
    let harvest = || {
        let alone = runs(&Case { services: Vec::new(), ..case.clone() }, Policy::Static);
        let left = case.leftover() / (case.hosts as f64 * case.cores);
        mean((0..case.programs.len()).map(|kind| {
            let most = left * alone.iter().map(|tally| tally.finished[kind]).sum::<f64>();
            (sum(&|tally| tally.finished[kind]) / most).min(1.0)
        }))
    };
    let slowdown = |of: usize| mean(tallies.iter().flat_map(|it| &it.slowdowns[of]).copied());
    let bad = (0..case.services.len())
        .map(|id| sum(&|tally| tally.windows[id].1) / sum(&|tally| tally.windows[id].0));
    Score {
        harvest: if load == Load::Backlog { harvest() } else { f64::NAN },
        harmless: slowdown(0),
        harmful: slowdown(1),
        lost: sum(&|tally| tally.lost) / sum(&|tally| tally.spent),
        kills: sum(&|tally| tally.kills.into()) / seeds as f64,
        bad: bad.fold(0.0, f64::max),
    }
}

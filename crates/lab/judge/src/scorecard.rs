//! The scorecard: a row for each case, and the totals against the rivals and an earlier controller.

use std::{collections::BTreeMap, fmt, ops::Range};

use rayon::prelude::*;
use tailbound_controller::Policy;

use crate::{
    cases::{self, Case, TUNING_VARIANTS, VARIANTS},
    controlled::Controlled,
    host::{self, Outcome},
    rivals,
    service::Service,
};

/// The rivals' rows for seed 0.
pub const RIVALS: &str = include_str!("../rivals.txt");
/// Those of the search that release 0.1.0 had.
pub const EARLIER: &str = include_str!("../release-0.1.0.txt");

/// Where static priority holds, the controller should finish this share of its work.
const LEAST_OF_STATIC: f64 = 0.95;

/// Which cases to run.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Choice {
    /// Run the cases that are kept back for final figures, in place of those for tuning.
    #[arg(long)]
    pub kept_back: bool,
    /// Only the cases whose names begin with this.
    #[arg(long, default_value = "")]
    pub only: String,
    /// Leave out those whose names contain this.
    #[arg(long)]
    pub except: Vec<String>,
    /// Another seed draws other cases of the same families.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Choice {
    fn cases(&self) -> impl IndexedParallelIterator<Item = Case> {
        let variants: Range<u64> =
            if self.kept_back { TUNING_VARIANTS..VARIANTS } else { 0..TUNING_VARIANTS };
        let mut all = cases::all(variants, self.seed);
        all.retain(|case| case.name.starts_with(&self.only));
        all.retain(|case| !self.except.iter().any(|it| case.name.contains(it)));
        let with_targets = |case: Case| Case {
            targets: case.services.iter().map(Service::target).collect(),
            ..case
        };
        all.into_par_iter().with_max_len(1).map(with_targets)
    }
}

/// How one scheduler did in one case.
#[derive(Clone, Copy, Debug)]
struct Score {
    holds: bool,
    /// Bad windows beyond those with no batch work, in percent.
    bad: f64,
    harvest: f64,
}

impl Score {
    fn new(outcome: &Outcome, (alone, free): &(Outcome, Outcome)) -> Self {
        let bad = 100.0 * outcome.extra_bad_share(alone);
        Self { holds: outcome.holds(alone), bad, harvest: outcome.harvest(free) }
    }

    fn parse(words: &[&str]) -> Option<Self> {
        let [holds, bad, harvest, ..] = words else { return None };
        Some(Self {
            holds: *holds == "holds",
            bad: bad.parse().ok()?,
            harvest: harvest.parse().ok()?,
        })
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.holds { "holds" } else { "BREAKS" };
        write!(f, "{verdict:6} {:6.2} {:.3}", self.bad, self.harvest)
    }
}

fn bounds(case: &Case) -> (Outcome, Outcome) {
    (rivals::all_at(case, 0.0), rivals::all_at(case, 1.0))
}

/// For each case: whether the controller holds it, its extra bad windows in percent, its harvest, the
/// harmless jobs that it reported, and its evictions. With `trace`, every tick is printed too.
pub fn rows(choice: &Choice, policies: &[Policy], trace: bool) -> Vec<String> {
    let row = |case: Case| -> Vec<String> {
        let bounds = bounds(&case);
        let under = |&policy: &Policy| {
            let mut controlled = Controlled::new(&case, policy, trace);
            let score = Score::new(&host::run(&case, &mut controlled), &bounds);
            format!(
                "{:20} {score} {} {}\n",
                case.name,
                controlled.blamed.len(),
                controlled.evictions
            )
        };
        policies.par_iter().map(under).collect()
    };
    let rows: Vec<_> = choice.cases().map(row).collect();
    (0..policies.len()).map(|policy| rows.iter().map(|row| &*row[policy]).collect()).collect()
}

/// The same for static priority with the floor, and then the harvest of the best fixed caps.
pub fn rival_rows(choice: &Choice) -> String {
    let row = |case: Case| {
        let bounds = bounds(&case);
        let floor = Score::new(&rivals::static_with_floor(&case), &bounds);
        format!("{:18} {floor} {:.3}\n", case.name, rivals::best_fixed(&case, &bounds.0, &bounds.1))
    };
    choice.cases().map(row).collect()
}

fn table(rows: &str) -> BTreeMap<&str, Vec<&str>> {
    let words = rows.lines().map(str::split_whitespace);
    words.filter_map(|mut words| Some((words.next()?, words.collect()))).collect()
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

/// The totals of `rows`, against the `rivals`' rows and those of an `earlier` controller.
pub fn totals(rows: &str, rivals: &str, earlier: &str) -> String {
    let (rows, rivals, earlier) = (table(rows), table(rivals), table(earlier));
    let beside = |other: &BTreeMap<&str, Vec<&str>>| -> Vec<(Score, Score)> {
        let pair = |(name, own): (&&str, &Vec<&str>)| {
            Score::parse(own).zip(Score::parse(other.get(name)?))
        };
        rows.iter().filter_map(pair).collect()
    };
    let (then, floor) = (beside(&earlier), beside(&rivals));
    let both = || then.iter().filter(|(own, then)| own.holds && then.holds);
    let of_static: Vec<f64> =
        floor.iter().filter(|(_, it)| it.holds).map(|(own, it)| own.harvest / it.harvest).collect();
    let of_fixed = rows.iter().filter_map(|(name, own)| {
        let (own, best) = (Score::parse(own)?, rivals.get(name)?.last()?.parse::<f64>().ok()?);
        (own.holds && best > 0.0).then(|| own.harvest / best)
    });
    format!(
        "held: {} of {}; where static priority does not: {} of {} (earlier: {} in all)\n\
         extra bad windows: {:.2}% (earlier: {:.2}%)\n\
         harvest where both hold: {:.3} (earlier: {:.3})\n\
         of static priority's work, where that holds: {:.3}; least {:.3}; {} of {} under {LEAST_OF_STATIC}\n\
         of the best fixed caps' work, where held: {:.3}\n",
        floor.iter().filter(|(own, _)| own.holds).count(),
        floor.len(),
        floor.iter().filter(|(own, it)| own.holds && !it.holds).count(),
        floor.len() - of_static.len(),
        then.iter().filter(|(_, then)| then.holds).count(),
        mean(then.iter().map(|(own, _)| own.bad)),
        mean(then.iter().map(|(_, then)| then.bad)),
        mean(both().map(|(own, _)| own.harvest)),
        mean(both().map(|(_, then)| then.harvest)),
        mean(of_static.iter().copied()),
        of_static.iter().copied().fold(1.0, f64::min),
        of_static.iter().filter(|&&share| share < LEAST_OF_STATIC).count(),
        of_static.len(),
        mean(of_fixed),
    )
}

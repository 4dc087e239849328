//! Verdicts as Markdown tables, and runs second by second.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use tailbound_sketch::Summary;

use super::{
    gather::Trial,
    verdict::{Verdict, Windows, mean, possible_speed},
};
use crate::record::Part;

pub(super) fn table(out: &mut impl Write, verdicts: &[Verdict], detail: bool) -> io::Result<()> {
    writeln!(
        out,
        "| Scenario | Policy | Runs | Holds | Score | Harvest | Lowest run | Bad windows | Alone | Worst run and service |"
    )?;
    writeln!(out, "|---|---|--:|---|--:|--:|--:|--:|--:|--:|")?;
    for verdict in verdicts {
        let Verdict { scenario, policy, runs, .. } = verdict;
        writeln!(
            out,
            "| {scenario} | {policy} | {} | {} | {:.2} | {:.2} | {:.2} | {:.2}% | {:.2}% | {:.1}% |",
            runs.len(),
            if verdict.holds() { "yes" } else { "no" },
            verdict.score(),
            verdict.harvest(),
            runs.iter().map(|run| mean(run.harvests.iter().copied())).fold(1.0, f64::min),
            100.0 * verdict.bad_share(|promise| &promise.shared),
            100.0 * verdict.bad_share(|promise| &promise.alone),
            100.0 * runs.iter().map(|run| run.bad_share).fold(0.0, f64::max),
        )?;
    }

    matrix(out, verdicts)?;
    verdicts.iter().filter(|_| detail).try_for_each(|verdict| details(out, verdict))
}

/// A row for each scenario and a column for each policy.
fn matrix(out: &mut impl Write, verdicts: &[Verdict]) -> io::Result<()> {
    let policies = by_policy(verdicts);
    let row = |cell: &dyn Fn(&str, &[&Verdict]) -> String| -> String {
        policies.iter().map(|(policy, all)| format!(" {} |", cell(policy, all))).collect()
    };
    writeln!(out, "\nHarvest, in brackets where a promise broke:\n")?;
    writeln!(out, "| Scenario |{}", row(&|policy, _| policy.to_owned()))?;
    writeln!(out, "|---|{}", row(&|_, _| "--:".to_owned()))?;
    for alike in verdicts.chunk_by(|a, b| a.scenario == b.scenario) {
        let cell = |policy: &str, _: &[&Verdict]| match alike.iter().find(|v| v.policy == policy) {
            Some(verdict) if verdict.holds() => format!("{:.2}", verdict.harvest()),
            Some(verdict) => format!("({:.2})", verdict.harvest()),
            None => String::new(),
        };
        writeln!(out, "| {} |{}", alike[0].scenario, row(&cell))?;
    }
    let score = |_: &str, all: &[&Verdict]| format!("{:.2}", mean(all.iter().map(|v| v.score())));
    writeln!(out, "| Mean score |{}", row(&score))
}

pub(super) fn by_policy(verdicts: &[Verdict]) -> BTreeMap<&str, Vec<&Verdict>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    verdicts.iter().for_each(|verdict| groups.entry(&*verdict.policy).or_default().push(verdict));
    groups
}

fn details(out: &mut impl Write, verdict: &Verdict) -> io::Result<()> {
    writeln!(out, "\n{} under {}:", verdict.scenario, verdict.policy)?;
    let describe = |Windows { count, bad, requests }: &Windows| {
        format!(
            "{bad} of {count} windows bad, tail {} ms, {} errors",
            tails(requests),
            requests.errors()
        )
    };
    for promise in verdict.promises.iter().filter(|promise| promise.shared.count > 0) {
        let state = if promise.holds() { "holds" } else { "BROKEN" };
        let (shared, alone) = (describe(&promise.shared), describe(&promise.alone));
        writeln!(out, "- {} {state}: {shared} (alone: {alone})", promise.service)?;
    }
    verdict.refusals.iter().try_for_each(|refusal| writeln!(out, "- refused {refusal}"))?;
    for run in &verdict.runs {
        let stolen = run.stolen_cores.map_or("unknown".to_owned(), |cores| format!("{cores:.3}"));
        let (harvest, bad) = (mean(run.harvests.iter().copied()), 100.0 * run.bad_share);
        writeln!(
            out,
            "- a run: harvest {harvest:.2}, {bad:.1}% bad at worst, cores stolen {stolen}"
        )?;
    }
    let harvests = verdict.jobs.iter().enumerate().map(|(job, name)| {
        format!("{name} {:.2}", mean(verdict.runs.iter().map(|run| run.harvests[job])))
    });
    writeln!(out, "- harvest: {}", harvests.collect::<Vec<_>>().join(", "))
}

/// The promised quantiles in milliseconds.
fn tails(requests: &Summary) -> String {
    let tails = requests.tallies().iter().filter_map(|t| requests.quantile(t.target.quantile));
    tails.map(|tail| format!("{:.1}", tail.as_secs_f64() * 1e3)).collect::<Vec<_>>().join("/")
}

/// Each service's tail, starred when bad, and each job's share of its possible speed.
pub(super) fn timeline(out: &mut impl Write, trials: &[Trial], policy: &str) -> io::Result<()> {
    let part = match policy {
        "alone" => Part::Alone,
        "reference" => Part::Reference,
        _ => Part::Shared(policy.to_owned()),
    };
    for (trial, run) in trials.iter().flat_map(|t| t.runs(&part).map(move |run| (t, run))) {
        let (scenario, measured) = (&trial.scenario, &run.measured);
        writeln!(out, "\n{}, seed {}, from Unix second {}", scenario.name, trial.seed, run.start)?;
        let services = scenario.services.iter().map(|service| &service.name);
        let names = services.chain(scenario.jobs.iter().map(|job| &job.name));
        writeln!(out, "{:>5}{}", "", names.map(|name| format!("{name:>10} ")).collect::<String>())?;
        let possible: Vec<f64> =
            (0..scenario.jobs.len()).map(|j| possible_speed(trial, j)).collect();
        for second in 0..measured.work[0].len() {
            write!(out, "{second:5}")?;
            for window in measured.windows.iter().filter_map(|windows| windows.get(second)) {
                write!(out, "{:>10}{}", tails(window), if window.is_breach() { '*' } else { ' ' })?;
            }
            for (work, possible) in measured.work.iter().zip(&possible) {
                write!(out, "{:>10.2} ", work[second] as f64 / possible)?;
            }
            writeln!(out)?;
        }
    }
    Ok(())
}

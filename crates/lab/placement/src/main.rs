//! Prints the scorecard.

use clap::Parser;
use rayon::prelude::*;
use tailbound_placement::{Load, Policy, cases, score};

/// Scores the placement of batch work on modelled cells.
#[derive(Parser)]
struct Options {
    /// Also run the cases that are kept back from tuning.
    #[arg(long)]
    kept_back: bool,
    /// Leave out the rivals and the ceiling.
    #[arg(long)]
    no_rivals: bool,
    /// Runs of each case.
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    /// Run only the case of this name.
    case: Option<String>,
}

fn main() {
    let options = Options::parse();
    let policies =
        [Policy::Static, Policy::Labels, Policy::Pools, Policy::Ceiling, Policy::Tailbound];
    let policies = &policies[if options.no_rivals { policies.len() - 1 } else { 0 }..];
    let cases = cases();
    let chosen = cases.iter().filter(|case| match &options.case {
        Some(name) => case.name == name,
        None => options.kept_back || !case.kept_back,
    });
    let rows: Vec<_> = chosen.flat_map(|case| policies.iter().map(move |it| (case, *it))).collect();
    println!("{:27}two thirds load{:27}standing backlog", "", "");
    println!(
        "case           policy      harmless harmful lost% kills  bad%     harvest lost% kills  bad%"
    );
    let lines = rows.par_iter().map(|(case, policy)| {
        let [part, full] =
            [Load::TwoThirds, Load::Backlog].map(|it| score(case, it, *policy, options.seeds));
        let costs = [part, full]
            .map(|it| format!("{:5.1} {:5.0} {:5.2}", it.lost * 100.0, it.kills, it.bad * 100.0));
        format!(
            "{:14} {:11} {:8.3} {:7.2} {} {:11.3} {}",
            case.name,
            format!("{policy:?}"),
            part.harmless,
            part.harmful,
            costs[0],
            full.harvest,
            costs[1]
        )
    });
    println!("{}", lines.collect::<Vec<_>>().join("\n").replace("NaN", "  -"));
}

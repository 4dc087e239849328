//! Prints the scores as Markdown.

use std::collections::BTreeMap;

use super::{
    Gathered, busy_share, mean, promises::Windows, reactions, stalled_share, stolen_share,
    work::Work,
};
use crate::{scenario::Scenario, trial::Policy};

/// The runs of one policy, at one size.
struct Entry<'a> {
    name: String,
    runs: Vec<&'a Gathered>,
    work: Work,
}

pub(super) fn print(all: &[Gathered], with_void: bool) {
    print_runs(all);
    let valid = || all.iter().filter(|run| with_void || run.void().is_none());
    let mut groups = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for gathered in valid() {
        let run = &gathered.run;
        let name = format!("{} on {}", run.part.policy, run.hosts());
        let group = groups.entry((&run.scenario.name, run.load)).or_default();
        group.entry(name).or_default().push(gathered);
    }
    for ((name, load), policies) in groups {
        let scenario = &policies.values().flatten().next().expect("no group is empty").run.scenario;
        let is_baseline =
            |it: &&Gathered| it.run.part.policy == Policy::Alone && it.run.scenario == *scenario;
        let alone: Vec<_> = valid().filter(is_baseline).collect();
        if alone.is_empty() {
            println!("\n## {name}, {load:?}\n\nWith no valid run of alone, nothing can be scored.");
            print_each_run(scenario, policies.values().flatten().copied(), None);
            continue;
        }
        let left = 1.0 - busy_share(alone.iter().flat_map(|run| run.hosts()));
        let entry =
            |(name, runs): (String, Vec<_>)| Entry { name, work: Work::of(&runs, left), runs };
        let entries: Vec<_> = policies.into_iter().map(entry).collect();

        println!("\n## {name}, {load:?}\n\nThe services leave {:.0}% of the CPUs.", left * 100.0);
        print_verdicts(scenario, &entries, &alone);
        print_kinds(scenario, &entries);
        entries.iter().for_each(|entry| print_reactions(scenario, entry));
        print_each_run(scenario, entries.iter().flat_map(|entry| entry.runs.clone()), Some(left));
    }
}

/// The runs of `alone` differ only by noise, so a policy's gain must exceed their spread.
fn print_each_run<'a>(
    scenario: &Scenario,
    runs: impl Iterator<Item = &'a Gathered>,
    left: Option<f64>,
) {
    println!(
        "\nEach run: bad windows, and the p99 in ms that half and nine tenths of the seconds stay within."
    );
    let promised = || scenario.services.iter().enumerate().filter(|(_, it)| it.traffic.is_some());
    let names = promised().map(|(_, service)| service.name.as_str());
    head(["Policy", "Seed", "Harvest", "CPU seconds finished"].into_iter().chain(names));
    for run in runs {
        let work = Work::of(&[run], left.unwrap_or(1.0));
        let cells = [
            run.run.part.policy.to_string(),
            run.run.seed.to_string(),
            left.map(|_| format!("{:.2}", work.harvest())).unwrap_or_default(),
            format!("{:.0}", work.kinds.iter().map(|kind| kind.finished).sum::<f64>()),
        ];
        row(cells.into_iter().chain(promised().map(|(index, _)| {
            let served = run.all(|seen| &seen.services).filter(|served| served.service == index);
            let mut tails = Vec::from_iter(served.flat_map(|it| &it.seconds).map(|it| it.p99_us));
            tails.sort_unstable();
            let ms =
                |tenths| tails.get(tails.len() * tenths / 10).map_or(0.0, |us| *us as f64 / 1e3);
            let Windows { bad, count, .. } = Windows::of(&[run], index);
            format!("{bad} of {count}; {:.1}, {:.1}", ms(5), ms(9))
        })));
    }
}

fn head(columns: impl IntoIterator<Item = impl AsRef<str>>) {
    let columns: Vec<_> = columns.into_iter().map(|it| it.as_ref().to_owned()).collect();
    println!("\n| {} |\n|---|{}", columns.join(" | "), "--:|".repeat(columns.len() - 1));
}

fn row(cells: impl IntoIterator<Item = String>) {
    println!("| {} |", Vec::from_iter(cells).join(" | "));
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

fn print_runs(all: &[Gathered]) {
    println!("## Runs");
    head([
        "Run",
        "Policy",
        "Hosts heard",
        "Stolen",
        "Stalled seconds",
        "Clients: stolen",
        "Stalled seconds",
        "Void",
    ]);
    for gathered in all {
        let run = &gathered.run;
        row([
            format!(
                "{} {:?}, seed {}, {} s from {}",
                run.scenario.name, run.load, run.seed, run.seconds, run.start
            ),
            run.part.policy.to_string(),
            format!("{} of {}", gathered.hosts().count(), run.hosts()),
            percent(stolen_share(gathered.hosts())),
            percent(stalled_share(gathered.hosts())),
            percent(stolen_share(gathered.clients())),
            percent(stalled_share(gathered.clients())),
            gathered.void().unwrap_or_default().to_owned(),
        ]);
    }
}

fn print_verdicts(scenario: &Scenario, entries: &[Entry], alone: &[&Gathered]) {
    let promised = || scenario.services.iter().enumerate().filter(|(_, it)| it.traffic.is_some());
    let columns = [
        "Policy",
        "Holds",
        "Harvest",
        "All kinds together",
        "Ceiling",
        "Offered",
        "Busy",
        "Lost to kills",
        "Wrong",
        "Harmless tasks' time",
        "Of it, waiting",
    ];
    head(columns.into_iter().chain(promised().map(|(_, service)| service.name.as_str())));
    for Entry { name, runs, work } in entries {
        let judge = |(index, _)| {
            let windows = Windows::of(runs, index);
            (windows.holds(&Windows::of(alone, index)), windows)
        };
        let promises: Vec<_> = promised().map(judge).collect();
        let refused = runs.iter().any(|run| run.all(|seen| &seen.refusals).next().is_some());
        let holds = !refused && promises.iter().all(|(holds, _)| *holds);
        let harmless = work.kinds.iter().zip(&scenario.kinds).filter(|(_, it)| it.harms.is_none());
        let cells = [
            name.clone(),
            if holds { "yes" } else { "no" }.to_owned(),
            format!("{:.2}", work.harvest()),
            format!("{:.2}", work.finished_share()),
            format!("{:.2}", work.ceiling),
            format!("{:.2}", work.offered),
            percent(busy_share(runs.iter().flat_map(|run| run.hosts()))),
            percent(work.lost_share()),
            work.kinds.iter().map(|kind| kind.wrong).sum::<u64>().to_string(),
            format!("{:.2}", mean(harmless.clone().flat_map(|(it, _)| it.stretches.clone()))),
            format!("{:.2}", mean(harmless.flat_map(|(it, _)| it.waits.clone()))),
        ];
        row(cells.into_iter().chain(promises.iter().map(|(holds, windows)| {
            let mark = if *holds { "" } else { "**" };
            format!(
                "{mark}{}{mark} ({} of {})",
                percent(windows.bad_share()),
                windows.bad,
                windows.count
            )
        })));
    }
}

fn print_kinds(scenario: &Scenario, entries: &[Entry]) {
    println!(
        "\nFor each kind: its harvest, its time to finish over its time alone, and its restarts."
    );
    head(["Policy"].into_iter().chain(scenario.kinds.iter().map(|kind| kind.name.as_str())));
    for entry in entries.iter().filter(|entry| entry.runs[0].run.part.policy != Policy::Alone) {
        row([entry.name.clone()].into_iter().chain(entry.work.kinds.iter().map(|kind| {
            if kind.possible == 0.0 {
                return String::new();
            }
            format!(
                "{:.2}, {:.2}, {}",
                kind.harvest(),
                mean(kind.stretches.iter().copied()),
                kind.restarts
            )
        })));
    }
}

fn print_reactions(scenario: &Scenario, Entry { name, runs, .. }: &Entry) {
    for refusal in runs.iter().flat_map(|run| run.all(|seen| &seen.refusals)) {
        println!("\n{name} refused {refusal}");
    }
    let withdrawals: Vec<_> = runs.iter().flat_map(|run| reactions::withdrawals(run)).collect();
    if !withdrawals.is_empty() {
        let seconds =
            runs.iter().flat_map(|run| run.all(|seen| &seen.services)).flat_map(|it| &it.seconds);
        let failed: u64 = seconds.map(|second| second.failed).sum();
        println!(
            "\n{name} withdrew endpoints of silent hosts after {} s; {failed} requests failed.",
            spread(withdrawals)
        );
    }
    let intrusions: Vec<_> = runs.iter().flat_map(|run| reactions::intrusions(run)).collect();
    for (index, kind) in scenario.kinds.iter().enumerate() {
        let these = || intrusions.iter().filter(|intrusion| intrusion.kind == index);
        if these().next().is_some() {
            let (times, speed) = (
                spread(these().map(|it| it.named_after).collect()),
                mean(these().map(|it| it.speed)),
            );
            println!(
                "\n{name} named {} after {times} s, and left it {} of its speed.",
                kind.name,
                percent(speed)
            );
        }
    }
}

/// There must be some.
fn spread(mut times: Vec<f64>) -> String {
    times.sort_by(f64::total_cmp);
    let count = times.len();
    format!(
        "{:.1} (the median of {count}; {:.1} to {:.1})",
        times[count / 2],
        times[0],
        times[count - 1]
    )
}

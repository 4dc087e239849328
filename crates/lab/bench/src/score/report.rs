//! Prints the scores as Markdown. The verdicts come last.

use std::collections::BTreeMap;

use super::{
    busy_share, mean,
    promises::{self, Windows},
    table::{head, percent, row},
    time,
    verdict::{Entry, Pools, Verdict},
    void,
    work::{KindWork, Work},
};
use crate::{
    record::Gathered,
    trial::{Policy, Run},
};

/// There must be a run, and all must be of one comparison.
pub(super) fn print(all: &[Gathered], with_void: bool) {
    let run = &all[0].run;
    let (name, flags) = (&run.scenario.name, run.setting.flags().join(" "));
    println!("# {name}, with {} callers: {flags}", run.callers());
    let valid = || all.iter().filter(|run| with_void || void::reason(run).is_none());
    let alone = Vec::from_iter(valid().filter(|it| it.run.part.policy == Policy::Alone));
    let left = 1.0 - busy_share(alone.iter().flat_map(|run| run.hosts()));
    print_runs(all, left);

    let mut policies = BTreeMap::<_, Vec<_>>::new();
    valid().for_each(|it| policies.entry(name_of(&it.run)).or_default().push(it));
    let entry =
        |(name, runs): (String, Vec<_>)| Entry { name, work: Work::of(&runs, all, left), runs };
    let entries = Vec::from_iter(policies.into_iter().map(entry));
    if alone.is_empty() {
        time::print(&entries, None);
        return println!("\nWith no valid run of alone, nothing can be scored.");
    }
    print_services(run, &entries);
    print_work(&entries, left);
    print_kinds(run, &entries);
    entries.iter().for_each(print_decisions);
    time::print(&entries, Some(left));
    for (at, &slack) in run.setting.slacks.iter().enumerate().rev() {
        let entries = entries.iter().filter(|entry| entry.is_for(slack));
        let verdicts = Vec::from_iter(entries.map(|entry| Verdict::new(entry, &alone, at)));
        println!("\n## At {slack} times each service's own p99");
        print_losses(run, &verdicts, at);
        print_verdicts(run, &verdicts, at);
    }
}

fn name_of(run: &Run) -> String {
    match run.part.blocks {
        1 => run.part.policy.to_string(),
        blocks => format!("{}:{blocks}", run.part.policy),
    }
}

fn ratio(ratio: Option<f64>) -> String {
    ratio.map_or("no batch-alone".into(), |ratio| format!("{ratio:.2}"))
}

fn services(run: &Run) -> impl Iterator<Item = &str> {
    run.scenario.promised().map(|(_, service)| service.name.as_str())
}

fn print_runs(all: &[Gathered], left: f64) {
    println!(
        "\nEach run. Bad windows are for each slack. Stolen time is the hosts', then the clients'."
    );
    head([
        "Policy",
        "Seed",
        "Bad windows",
        "Of",
        "Finished",
        "Harvest",
        "Stolen",
        "Lagged",
        "Void",
    ]);
    for gathered in all {
        let (run, work) = (&gathered.run, Work::of(&[gathered], all, left));
        let windows = |slack| -> Windows {
            run.scenario.promised().map(|(at, _)| Windows::of(&[gathered], at, slack)).sum()
        };
        let bad = (0..run.setting.slacks.len()).map(|slack| windows(slack).bad.to_string());
        let stolen = [void::stolen_share(gathered.hosts()), void::stolen_share(gathered.clients())];
        row([
            name_of(run),
            run.seed.to_string(),
            Vec::from_iter(bad).join(", "),
            windows(0).count.to_string(),
            format!("{:.0}", work.sum(|kind| kind.finished)),
            ratio(work.harvest()),
            stolen.map(percent).join(", "),
            percent(void::lagged_share(gathered)),
            void::reason(gathered).unwrap_or_default().to_owned(),
        ]);
    }
}

fn print_services(run: &Run, entries: &[Entry]) {
    println!("\nEach service's p99 in ms, and its ready replicas, as the runs' means.");
    head(["Policy"].into_iter().chain(services(run)));
    let own = run.scenario.promised().map(|(at, service)| {
        format!("{:.2}, {}", run.calibration.own_p99_us[at] as f64 / 1e3, service.most_replicas())
    });
    row([Policy::OwnTails.to_string()].into_iter().chain(own));
    for Entry { name, runs, .. } in entries.iter().filter(|it| *it.policy() != Policy::BatchAlone) {
        row([name.clone()].into_iter().chain(run.scenario.promised().map(|(at, _)| {
            let served = runs.iter().flat_map(|run| run.served(at));
            let p99 = mean(served.clone().map(|it| it.p99_us as f64 / 1e3));
            format!("{p99:.2}, {:.1}", mean(served.map(|it| it.replicas)))
        })));
    }
}

fn with_batch<'a>(entries: &'a [Entry<'a>]) -> impl Iterator<Item = &'a Entry<'a>> {
    entries.iter().filter(|entry| entry.policy().has_batch())
}

fn print_work(entries: &[Entry], left: f64) {
    println!(
        "\nThe services leave {} of the CPUs. Work is in CPU seconds a run, and speed is a started task's, over its speed alone.",
        percent(left)
    );
    head(["Policy", "Busy", "Tasks running", "Speed", "Finished", "Unfinished", "Killed", "Wrong"]);
    for Entry { name, runs, work } in with_batch(entries) {
        let each = |part: fn(&KindWork) -> f64| work.sum(part) / runs.len() as f64;
        row([
            name.clone(),
            percent(busy_share(runs.iter().flat_map(|run| run.hosts()))),
            format!("{:.1}", each(|kind| kind.held) / runs[0].run.setting.seconds as f64),
            format!("{:.2}", each(|kind| kind.needed) / each(|kind| kind.held)),
            format!("{:.0}", each(|kind| kind.finished)),
            format!("{:.0}", each(|kind| kind.unfinished)),
            format!("{:.0}", each(|kind| kind.lost)),
            work.sum(|kind| kind.wrong as f64).to_string(),
        ]);
    }
}

fn print_kinds(run: &Run, entries: &[Entry]) {
    println!("\nEach kind's harvest, its time to finish over its time alone, and its restarts.");
    head(["Policy"].into_iter().chain(run.scenario.kinds.iter().map(|kind| kind.name.as_str())));
    for Entry { name, work, .. } in with_batch(entries) {
        row([name.clone()].into_iter().chain(work.kinds.iter().map(|kind| {
            let stretch = mean(kind.stretches.iter().copied());
            let cell = format!("{:.2}, {stretch:.1}, {}", kind.harvest(), kind.restarts);
            if kind.possible > 0.0 { cell } else { String::new() }
        })));
    }
}

fn print_decisions(Entry { name, runs, .. }: &Entry) {
    for refusal in runs.iter().flat_map(|run| run.all(|seen| &seen.refusals)) {
        println!("\n{name} refused {refusal}");
    }
    let mut counts = BTreeMap::<_, u64>::new();
    for event in runs.iter().flat_map(|run| run.all(|seen| &seen.events)) {
        *counts.entry(&event.kind).or_default() += 1;
    }
    if !counts.is_empty() {
        let counts = Vec::from_iter(counts.iter().map(|(kind, count)| format!("{count} {kind}")));
        println!("\nThe events of {name}: {}.", counts.join(", "));
    }
}

fn print_losses(run: &Run, verdicts: &[Verdict], slack: usize) {
    let Some(loss) = run.loss() else { return };
    println!("\nAfter the host's loss, in each run.");
    head(["Policy", "Seconds until every promise held", "Failed requests"]);
    for Verdict { entry, .. } in verdicts {
        let (mut times, mut failures) = (Vec::new(), Vec::new());
        for run in &entry.runs {
            let after =
                run.all(|seen| &seen.services).flat_map(|it| it.seconds.get(loss as usize..));
            let each: Option<Vec<_>> =
                after.clone().map(|it| promises::recovery(it, slack)).collect();
            let slowest = each.and_then(|each| each.into_iter().max());
            times.push(slowest.map_or("never".into(), |seconds| seconds.to_string()));
            failures.push(after.flatten().map(|second| second.failed).sum::<u64>().to_string());
        }
        row([entry.name.clone(), times.join(", "), failures.join(", ")]);
    }
}

fn print_verdicts(run: &Run, verdicts: &[Verdict], slack: usize) {
    let pools = Pools::best(verdicts.iter().flat_map(Pools::of));
    let columns = ["Policy", "Holds", "Score", "Harvest", "Finished", "Hosts saved", "Bad windows"];
    head(columns.into_iter().chain(["With lagged seconds"]).chain(services(run)));
    for verdict @ Verdict { entry, promises, holds } in verdicts {
        let saved = pools.filter(|_| entry.policy().has_batch()).map(|pools| {
            let saved = pools.hosts_saved(entry.finished(), run.scenario.hosts);
            if *holds { format!("{saved:.1}") } else { format!("({saved:.1})") }
        });
        let judged: Windows = promises.iter().map(|(windows, _)| *windows).sum();
        let all = |(service, _)| Windows::of_all_seconds(&entry.runs, service, slack);
        let all: Windows = run.scenario.promised().map(all).sum();
        let cells = [
            entry.name.clone(),
            if *holds { "yes" } else { "no" }.to_owned(),
            ratio(verdict.score()),
            ratio(entry.work.harvest()),
            format!("{:.0}", entry.finished()),
            saved.unwrap_or_default(),
            format!("{} of {}", judged.bad, judged.count),
            format!("{} of {}", all.bad, all.count),
        ];
        row(cells.into_iter().chain(promises.iter().map(|(windows, holds)| {
            let mark = if *holds { "" } else { "**" };
            format!("{mark}{}{mark}", percent(windows.bad_share()))
        })));
    }
    match pools {
        Some(Pools { split, holds: true, .. }) => {
            println!("\nSeparate pools need {split} hosts for the services.");
        }
        Some(Pools { split, .. }) => {
            println!(
                "\nNo split held. Hosts saved assume that {split} hosts would do for the services."
            );
        }
        None => {}
    }
    if verdicts.iter().any(|it| *it.entry.policy() == Policy::Alone && !it.holds) {
        println!(
            "\n**The services miss these targets with no batch work, so nothing can be judged.**"
        );
    }
}

//! Prints where the time went: beside the hardware's limit, by phase, by use and by task.

mod tasks;

use std::collections::BTreeMap;

use tasks::Life;

use super::{
    marks, mean,
    table::{head, percent, row},
    verdict::Entry,
};
use crate::{
    record::{Gathered, Record, Served, Vital},
    trial::{Policy, Role},
};

/// A policy's runs and their tasks.
struct Timed<'a> {
    entry: &'a Entry<'a>,
    lives: Vec<Life>,
}

impl Timed<'_> {
    fn records(&self) -> impl Iterator<Item = &Record> + Clone {
        self.entry.runs.iter().flat_map(|run| &run.records)
    }

    fn hosts(&self) -> impl Iterator<Item = &Record> + Clone {
        self.entry.runs.iter().flat_map(|run| run.hosts())
    }

    /// The tasks that were waiting when the run began.
    fn opening(&self) -> impl Iterator<Item = &Life> + Clone {
        self.lives.iter().filter(|life| life.submitted == 0.0)
    }
}

/// `left` is the share of the CPUs that the services leave when alone.
pub(super) fn print(entries: &[Entry], left: Option<f64>) {
    let timed = |entry| Timed { entry, lives: Entry::of_runs(entry, tasks::lives) };
    let all = Vec::from_iter(entries.iter().map(timed));
    println!("\n## Where the time goes");
    left.into_iter().for_each(|left| print_limits(&all, left));
    print_phases(&all);
    print_requests(&all);
    print_uses(&all);
    print_processes(&all);
    print_last(&all);
}

fn seconds(time: f64) -> String {
    if time.is_finite() { format!("{time:.1}") } else { "not in the run".into() }
}

fn print_limits(all: &[Timed], left: f64) {
    println!(
        "\nSeconds taken, and the limit: the work's CPU time on an idle host, over the CPUs that the services leave. The opening tasks are those that wait at the start, and their limit is at least the longest one."
    );
    head(["Policy", "Hosts", "Run", "Limit of its finished work", "Ratio", "Opening", "Limit"]);
    for timed @ Timed { entry, .. } in all.iter().filter(|it| !it.lives.is_empty()) {
        let run = &entry.runs[0].run;
        let left = if run.part.policy == Policy::BatchAlone { 1.0 } else { left };
        let cpus = left * timed.hosts().map(|host| host.cpus as f64).sum::<f64>();
        let least = entry.work.sum(|kind| kind.finished) / cpus;
        let opening = timed.opening().map(|life| life.alone_cpu).sum::<f64>() / cpus;
        row([
            entry.name.clone(),
            run.hosts().to_string(),
            run.setting.seconds.to_string(),
            seconds(least),
            format!("{:.2}", run.setting.seconds as f64 / least),
            seconds(timed.opening().map(|life| life.end).fold(0.0, f64::max)),
            seconds(timed.opening().map(|life| life.alone).fold(opening, f64::max)),
        ]);
    }
}

fn joining(run: &Gathered) -> Vec<f64> {
    let joins = run.all(|seen| &seen.events).filter(|event| event.kind == "host_joined");
    let joins = BTreeMap::from_iter(joins.map(|event| (&event.host, event.at)));
    let took = |host: &Record| Some(joins.get(&host.role.to_string())? - host.seen.began?);
    let hosts = run.hosts().filter(|_| !joins.is_empty());
    hosts.map(|host| took(host).unwrap_or(f64::INFINITY)).collect()
}

fn readying(run: &Gathered) -> Vec<f64> {
    let Some(began) = run.clients().find_map(|it| it.seen.began) else { return Vec::new() };
    run.all(|seen| &seen.ready).map(|at| at.unwrap_or(f64::INFINITY) - began).collect()
}

fn print_phases(all: &[Timed]) {
    println!("\nThe seconds until half, 90% and the last had finished each phase.");
    head(["Policy", "Phase", "Of", "Half", "90%", "Last"]);
    for timed @ Timed { entry, .. } in all {
        let takes_tasks = |host: &&Record| match (entry.policy(), host.role) {
            (Policy::Pools(split), Role::Host(at)) => at % host.run.scenario.hosts >= *split,
            (policy, _) => policy.has_batch(),
        };
        let firsts = timed.hosts().filter(takes_tasks).map(|host| {
            host.seen.attempts.iter().map(|attempt| attempt.start).fold(f64::INFINITY, f64::min)
        });
        let phases = [
            ("Hosts join", entry.of_runs(joining)),
            ("Services become ready", entry.of_runs(readying)),
            ("Hosts start a task", firsts.collect()),
            ("Opening tasks start", timed.opening().map(|life| life.start).collect()),
            ("Opening tasks finish", timed.opening().map(|life| life.end).collect()),
        ];
        for (phase, times) in phases {
            let named = [entry.name.clone(), phase.into(), times.len().to_string()];
            if let Some(marks) = marks(times) {
                row(named.into_iter().chain(marks.map(seconds)));
            }
        }
    }
}

fn print_requests(all: &[Timed]) {
    let Some(first) = all.first() else { return };
    let promised = first.entry.runs[0].run.scenario.promised();
    println!("\nRequests in ms: the median block's p50 and p99, and the worst block's p99.");
    head(["Policy"].into_iter().chain(promised.clone().map(|(_, it)| it.name.as_str())));
    for Timed { entry, .. } in all.iter().filter(|it| *it.entry.policy() != Policy::BatchAlone) {
        row([entry.name.clone()].into_iter().chain(promised.clone().map(|(service, _)| {
            let of = |part: fn(&Served) -> u64| {
                let served = entry.runs.iter().flat_map(|run| run.served(service));
                marks(served.map(|it| part(it) as f64 / 1e3)).unwrap_or_default()
            };
            let ([typical, ..], [slow, _, worst]) = (of(|it| it.p50_us), of(|it| it.p99_us));
            format!("{typical:.1}, {slow:.1}, {worst:.1}")
        })));
    }
}

type Use = (&'static str, fn(&Vital) -> f64);

/// No two of them count the same time.
const USES: [Use; 8] = [
    ("Services", |it| it.services),
    ("Batch", |it| it.batch),
    ("Own", |it| it.own),
    ("Benchmark", |it| it.benchmark),
    ("Disk wait", |it| it.disk),
    ("Idle, throttled", |it| it.throttled),
    ("Idle, no task", |it| it.vacant),
    ("Stolen", |it| it.stolen),
];

fn print_uses(all: &[Timed]) {
    println!(
        "\nThe hosts' CPU time, over the run and until 90% of the opening tasks had finished. Own is Tailbound's processes, or a rival's proxies. Interrupts are also counted in what they interrupted."
    );
    let uses = USES.iter().map(|(name, _)| *name);
    head(["Policy", "Until"].into_iter().chain(uses).chain(["Kernel and other", "Interrupts"]));
    for timed @ Timed { entry, .. } in all {
        let whole = entry.runs[0].run.setting.seconds as f64;
        let most = marks(timed.opening().map(|life| life.end)).map(|[_, most, _]| most.ceil());
        for until in [whole].into_iter().chain(most.filter(|most| *most < whole)) {
            let share = |part: fn(&Vital) -> f64| {
                mean(timed.hosts().map(|host| {
                    let seconds = host.watched.seconds.iter().take(until as usize);
                    mean(seconds.map(part)) / host.cpus as f64
                }))
            };
            let shares = USES.map(|(_, part)| share(part));
            let rest = [1.0 - shares.iter().sum::<f64>(), share(|it| it.interrupts)];
            let shares = shares.into_iter().chain(rest).map(percent);
            row([entry.name.clone(), format!("{until} s")].into_iter().chain(shares));
        }
    }
}

fn print_processes(all: &[Timed]) {
    println!("\nThe cores that each process used, on its mean machine and on its busiest.");
    head(["Policy", "Hosts", "Clients", "Servers"]);
    for timed in all {
        let mut machines: [BTreeMap<_, Vec<f64>>; 3] = Default::default();
        for Record { role, watched, .. } in timed.records() {
            let kind = match role {
                Role::Host(_) => &mut machines[0],
                Role::Client(_) => &mut machines[1],
                Role::Control(_) => &mut machines[2],
            };
            for (name, used) in &watched.processes {
                kind.entry(name).or_default().push(used / watched.seconds.len() as f64);
            }
        }
        let cell = |processes: BTreeMap<&String, Vec<f64>>| {
            let each = processes.into_iter().map(|(name, cores)| {
                let most = cores.iter().copied().fold(0.0, f64::max);
                format!("{name} {:.3}, {most:.3}", mean(cores.into_iter()))
            });
            Vec::from_iter(each).join("; ")
        };
        row([timed.entry.name.clone()].into_iter().chain(machines.map(cell)));
    }
}

type Cause = (&'static str, fn(&Life) -> f64);

const CAUSES: [Cause; 6] = [
    ("Queued", |it| it.queued),
    ("Working", |it| it.working),
    ("Slower CPU", |it| it.slowed),
    ("Throttled", |it| it.throttled),
    ("Waiting for a CPU or the disk", |it| it.waiting),
    ("Restarts", |it| it.restarts as f64),
];

fn print_last(all: &[Timed]) {
    println!(
        "\nWhy the last opening tasks were last: a task's mean seconds. Working is what its units take on an idle host, and slower CPU what more they took."
    );
    head(["Policy", "Tasks", "Unfinished", "Alone"].into_iter().chain(CAUSES.map(|it| it.0)));
    for timed in all {
        let Some([_, most, _]) = marks(timed.opening().map(|life| life.end)) else { continue };
        let (first, last): (Vec<_>, Vec<_>) = timed.opening().partition(|life| life.end < most);
        for (name, lives) in [("First", first), ("Last", last)] {
            let cell = |part: fn(&Life) -> f64| seconds(mean(lives.iter().map(|it| part(it))));
            let unfinished = lives.iter().filter(|life| life.end.is_infinite()).count();
            let named = [
                timed.entry.name.clone(),
                format!("{name} {}", lives.len()),
                unfinished.to_string(),
            ];
            row(named.into_iter().chain([cell(|it| it.alone)]).chain(CAUSES.map(|it| cell(it.1))));
        }
    }
}

//! Scores records: whether `promises` held, what `work` was finished, and Tailbound's `reactions`.

mod ideal;
mod promises;
mod reactions;
mod report;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

use crate::{
    record::{Record, Seen},
    trial::{Policy, Role, Run},
};

/// A run is void if its clients' machines, on which no policy puts any work, stood still in more
/// than this share of their seconds, or lost more than this share of their time to other tenants.
const VOID_SHARE: f64 = 0.1;
/// So is a run without batch work whose hosts lost this share. Any policy would hold beside it.
const VOID_BASELINE_SHARE: f64 = 0.05;
/// A shorter stall cannot make a request late by itself.
const STALL_MS: u64 = 20;

/// The flags of `lab bench score-cell`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Folders of records, searched to any depth. Each scenario needs a run of `alone`.
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// Score the void runs too, to see what leaving them out changes.
    #[arg(long)]
    with_void: bool,
    /// Print no scores, but a line of JSON for each batch task, with its attempts.
    #[arg(long)]
    tasks: bool,
}

/// All the records of one part's run.
struct Gathered {
    run: Run,
    records: Vec<Record>,
}

pub(crate) fn run(options: &Options) -> Result<()> {
    let mut runs = BTreeMap::new();
    options.folders.iter().try_for_each(|folder| gather(folder, &mut runs))?;
    ensure!(!runs.is_empty(), "there are no records in those folders");
    if options.tasks {
        runs.values().for_each(work::print_tasks);
        return Ok(());
    }
    report::print(&Vec::from_iter(runs.into_values()), options.with_void);
    Ok(())
}

/// Scores the records in one folder.
pub(crate) fn print(folder: &Path) -> Result<()> {
    run(&Options { folders: vec![folder.into()], with_void: false, tasks: false })
}

fn gather(path: &Path, runs: &mut BTreeMap<(u64, usize), Gathered>) -> Result<()> {
    let reading = || format!("reading {}", path.display());
    if path.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| gather(&entry?.path(), runs))?;
    } else if path.extension().is_some_and(|ending| ending == "json") {
        let record: Record = serde_json::from_slice(&fs::read(path)?).with_context(reading)?;
        let run = record.run.clone();
        let records = &mut runs
            .entry((run.start, run.position))
            .or_insert(Gathered { run, records: vec![] })
            .records;
        records.retain(|known| known.role != record.role);
        records.push(record);
    }
    Ok(())
}

impl Gathered {
    fn hosts(&self) -> impl Iterator<Item = &Record> + Clone {
        self.records.iter().filter(|record| matches!(record.role, Role::Host(_)))
    }

    fn clients(&self) -> impl Iterator<Item = &Record> + Clone {
        self.records.iter().filter(|record| matches!(record.role, Role::Client(_)))
    }

    fn all<'a, T: 'a>(&'a self, list: fn(&Seen) -> &Vec<T>) -> impl Iterator<Item = &'a T> + Clone {
        self.records.iter().flat_map(move |record| list(&record.seen))
    }

    fn cores(&self) -> f64 {
        mean(self.hosts().map(|host| host.cpus as f64)) * self.run.hosts() as f64
    }

    /// Why the run cannot be judged, if it cannot.
    fn void(&self) -> Option<&'static str> {
        if self.clients().count() < self.run.part.blocks {
            Some("a client left no record")
        } else if stalled_share(self.clients()) > VOID_SHARE {
            Some("the clients lagged")
        } else if self.run.part.policy == Policy::Alone
            && stolen_share(self.hosts()) > VOID_BASELINE_SHARE
        {
            Some("the idle hosts' time was stolen")
        } else {
            (stolen_share(self.clients()) > VOID_SHARE).then_some("the clients' time was stolen")
        }
    }
}

fn busy_share<'a>(machines: impl Iterator<Item = &'a Record>) -> f64 {
    mean(machines.map(|it| mean(it.vitals.iter().map(|v| v.busy as f64)) / (100 * it.cpus) as f64))
}

fn stolen_share<'a>(machines: impl Iterator<Item = &'a Record>) -> f64 {
    mean(
        machines.map(|it| mean(it.vitals.iter().map(|v| v.stolen as f64)) / (100 * it.cpus) as f64),
    )
}

/// The share of seconds in which some CPU stood still.
fn stalled_share<'a>(machines: impl Iterator<Item = &'a Record>) -> f64 {
    mean(machines.map(|machine| {
        let seconds: BTreeSet<_> =
            machine.stalls.iter().filter(|it| it.ms >= STALL_MS).map(|it| it.at as u64).collect();
        seconds.len() as f64 / machine.run.seconds as f64
    }))
}

/// Of nothing, 0.
fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

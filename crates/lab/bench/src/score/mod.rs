//! Scores records: which runs are `void`, whether `promises` held, what `work` was finished, and
//! where the `time` went.

mod promises;
mod report;
mod table;
mod time;
mod verdict;
pub(crate) mod void;
mod work;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::record::{self, Gathered, Record, Vital};

/// The flags of `lab bench score`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The records of one comparison, at any depth. They must include runs of `alone` and `batch-alone`.
    folder: PathBuf,
    /// Score the void runs too, to see what leaving them out changes.
    #[arg(long)]
    with_void: bool,
    /// Print no scores, but a line of JSON for each batch task, with its attempts.
    #[arg(long)]
    tasks: bool,
}

pub(crate) fn run(options: &Options) -> Result<()> {
    let mut runs = record::gather(&options.folder)?;
    runs.retain(|it| !it.run.part.policy.calibrates());
    ensure!(!runs.is_empty(), "{} holds no runs to score", options.folder.display());
    let terms = |Gathered { run, .. }: &Gathered| {
        (run.scenario.clone(), run.setting.clone(), run.calibration.clone())
    };
    ensure!(
        runs.iter().all(|run| terms(run) == terms(&runs[0])),
        "the runs differ in their scenario, flags or calibration, so they cannot be compared"
    );
    if options.tasks {
        runs.iter().for_each(work::print_tasks);
    } else {
        report::print(&runs, options.with_void);
    }
    Ok(())
}

/// Scores the records in one folder.
pub(crate) fn print(folder: &Path, with_void: bool) -> Result<()> {
    run(&Options { folder: folder.into(), with_void, tasks: false })
}

fn busy_share<'a>(machines: impl Iterator<Item = &'a Record>) -> f64 {
    share(machines, |it| it.busy)
}

/// Of the machines' CPU time.
fn share<'a>(machines: impl Iterator<Item = &'a Record>, part: fn(&Vital) -> f64) -> f64 {
    mean(machines.map(|it| mean(it.watched.seconds.iter().map(part)) / it.cpus as f64))
}

/// Of nothing, 0.
pub(crate) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

/// What half, 90% and all of them do not exceed.
pub(crate) fn marks(values: impl IntoIterator<Item = f64>) -> Option<[f64; 3]> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let at = |tenths: usize| values[(values.len() * tenths).div_ceil(10) - 1];
    (!values.is_empty()).then(|| [5, 9, 10].map(at))
}

#[test]
fn what_never_finished_counts_among_the_last() {
    let times = (1..=19).rev().map(f64::from).chain([f64::INFINITY]);
    assert_eq!(marks(times), Some([10.0, 18.0, f64::INFINITY]));
    assert_eq!((marks([3.0]), marks([])), (Some([3.0; 3]), None));
}

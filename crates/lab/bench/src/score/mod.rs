//! `lab bench score`: from the machines' records to verdicts, a table and a plot.

mod gather;
mod plot;
mod report;
mod verdict;

use std::{
    fs,
    io::{self, ErrorKind},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};

use crate::record::Record;

/// The flags of `lab bench score`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Folders with the records of every machine.
    #[arg(default_value = "target/bench")]
    records: Vec<PathBuf>,
    /// Also show each promise and each batch job.
    #[arg(long)]
    detail: bool,
    /// Show each second of the runs under this policy, of those without batch work (`alone`), or without services (`reference`).
    #[arg(long, value_name = "POLICY")]
    timeline: Option<String>,
    /// Write an SVG plot of harvest against bad windows.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

pub(crate) fn run(options: &Options) -> Result<()> {
    let trials = gather::trials(Record::read_all(&options.records)?)?;
    ensure!(!trials.is_empty(), "found no complete run");
    let verdicts = verdict::judge(&trials);
    if let Some(path) = &options.plot {
        fs::write(path, plot::svg(&verdicts))
            .with_context(|| format!("writing {}", path.display()))?;
    }
    let out = &mut io::stdout().lock();
    let printed = match &options.timeline {
        Some(policy) => report::timeline(out, &trials, policy),
        None => report::table(out, &verdicts, options.detail),
    };
    Ok(printed
        .or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })?)
}

pub(crate) fn print(records: Vec<Record>) -> Result<()> {
    Ok(report::table(&mut io::stdout(), &verdict::judge(&gather::trials(records)?), true)?)
}

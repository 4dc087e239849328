//! `lab bench trace`: what the client saw in each second of some records.

use std::path::PathBuf;

use anyhow::Result;
use tailbound_model::Quantile;

use crate::{
    record::{Part, Record},
    scenario::Scenario,
};

const QUANTILES: [Quantile; 5] =
    [Quantile::P50, Quantile(900_000), Quantile(970_000), Quantile::P99, Quantile(1_000_000)];

/// The flags of `lab bench trace`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Records, or folders of them.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
}

pub(crate) fn run(options: &Options) -> Result<()> {
    let mut records = Record::read_all(&options.paths)?;
    records.sort_by_key(|record| (record.trial.clone(), record.start));
    println!("scenario,policy,service,second,requests,late,p50,p90,p97,p99,max,work");
    for Record { trial, part, start, measured, .. } in records {
        let scenario = Scenario::parse(&trial.scenario)?;
        let policy = if let Part::Shared(label) = &part { label } else { "alone" };
        for (service, windows) in scenario.services.iter().zip(&measured.windows) {
            for (index, window) in windows.iter().enumerate() {
                let Some(tally) = window.tallies().first() else { continue };
                let shares = QUANTILES.map(|quantile| {
                    let latency = window.quantile(quantile).unwrap_or_default();
                    format!("{:.3}", latency.div_duration_f64(tally.target.latency))
                });
                let work = measured.work.iter().map(|work| work[index].to_string());
                println!(
                    "{},{policy},{},{},{},{},{},{}",
                    scenario.name,
                    service.name,
                    start + index as u64,
                    tally.judged,
                    tally.missed,
                    shares.join(","),
                    work.collect::<Vec<_>>().join(" ")
                );
            }
        }
    }
    Ok(())
}

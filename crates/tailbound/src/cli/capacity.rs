//! `capacity`.

use tailbound_client::api::{Capacity, CapacityQuery, ReplicasNeeded};
use tailbound_model::JobRef;

use super::Reading;
use crate::{
    failure::Outcome,
    terminal::{
        BOLD, DIM, Text, say,
        words::{counted, grouped},
    },
};

/// A high end of over this many times the low end supports no decision, and is left out.
const WIDEST: f64 = 2.0;

#[derive(clap::Args)]
pub struct Options {
    /// The service
    job: JobRef,
    /// Count the replicas for this many requests a second, such as 12,000 or 12k
    #[arg(long, value_parser = tailbound_jobfile::parse_rate)]
    rate: Option<u64>,
    #[command(flatten)]
    reading: Reading,
}

impl Options {
    pub async fn run(self) -> Outcome {
        let (session, query) = (self.reading.connect()?, CapacityQuery { rate: self.rate });
        session.show(session.client.capacity(self.job.as_str(), query).await?, print);
        Ok(())
    }
}

fn whole(rate: f64) -> String {
    grouped(rate as u64)
}

fn print(capacity: Capacity) {
    let Capacity { job, promise, rate, proven_rate, replicas, serving, .. } = &capacity;
    let Some(promise) = promise else {
        return say(format!("{job} has no promise, so it has no target to find a rate for"));
    };
    let fact = |label: &str, text: String| say(Text::styled(DIM, label).padded(13).then(text));
    say(Text::styled(BOLD, job).then(format!("  {promise}")));
    let lost = if serving < replicas { " and one host lost" } else { "" };
    let with = format!("with {}{lost}", counted(*replicas, "replica"));
    fact(
        "Can promise",
        match proven_rate {
            Some(rate) => {
                format!("up to {} requests a second, {with}: it has held there", whole(*rate))
            }
            None => "no rate is proven yet: send it traffic, or give it a `load_test`".into(),
        },
    );
    let is_narrow = rate.low.zip(rate.high).is_some_and(|(low, high)| high <= WIDEST * low);
    if let Some(low) = rate.low.filter(|low| is_narrow || Some(*low) > *proven_rate) {
        let range = match rate.high.filter(|_| is_narrow) {
            Some(high) => format!("{} to {}", whole(low), whole(high)),
            None => format!("at least {}", whole(low)),
        };
        fact("Estimate", format!("{range} requests a second, {with}; not proven"));
    }
    if rate.low.or(rate.high).is_some() {
        let unknown = "not known yet; more traffic, or a `load_test`, finds it";
        fact("Limit", capacity.limit.as_deref().unwrap_or(unknown).into());
    }
    if let Some(ReplicasNeeded { rate, enough: Some(enough), .. }) = capacity.needed {
        let is_proven = enough >= *replicas && proven_rate.is_some_and(|it| it >= rate as f64);
        let about = if is_proven { "" } else { "an estimated " };
        let count = counted(enough, "replica");
        fact("Replicas", format!("{about}{count} for {} a second", grouped(rate)));
    }
    if let Some(share) = capacity.slowdown {
        let percent = share * 100.0;
        fact(
            "Slowdown",
            format!("a request takes {percent:.0}% more CPU on a host full of batch work"),
        );
    }
    if let Some(widening) = &capacity.widening {
        fact("To gain", widening.clone());
    }
}

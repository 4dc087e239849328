//! `capacity`.

use tailbound_client::api::{Capacity, CapacityQuery, ReplicasNeeded};
use tailbound_model::JobRef;

use super::Reading;
use crate::{
    failure::Outcome,
    terminal::{
        BAD, BOLD, DIM, GOOD, Text, say,
        words::{counted, grouped, millis},
    },
};

/// The chart's rows, of which this many are within the target.
const ROWS: usize = 12;
const TARGET_ROW: usize = 8;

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
    let estimate = match (rate.low, rate.high) {
        (Some(low), Some(high)) => format!("{} to {} requests a second", whole(low), whole(high)),
        (Some(low), None) => format!("{} requests a second, or more", whole(low)),
        (None, Some(high)) => format!("under {} requests a second, if any", whole(high)),
        (None, None) => return,
    };
    fact("Estimate", format!("{estimate}, {with}; not proven"));
    let unknown = "not known yet; more traffic, or a `load_test`, narrows the range";
    fact("Limit", capacity.limit.as_deref().unwrap_or(unknown).into());
    if let Some(ReplicasNeeded { rate, least, enough: Some(enough) }) = capacity.needed {
        let fewer = least.filter(|least| *least < enough).map(|it| format!(", and {it} may do"));
        let count = counted(enough, "replica");
        let is_proven = enough >= *replicas && proven_rate.is_some_and(|it| it >= rate as f64);
        let about = if is_proven { "" } else { "an estimated " };
        fact(
            "Replicas",
            format!("{about}{count} for {} a second{}", grouped(rate), fewer.unwrap_or_default()),
        );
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
    chart(&capacity).into_iter().for_each(say);
}

/// The tail against the rate: the model as a band, under what was measured.
fn chart(Capacity { curve, points, target_ms, .. }: &Capacity) -> Vec<Text> {
    let (Some(top), Some(target)) = (curve.last().map(|point| point.rate), *target_ms) else {
        return Vec::new();
    };
    let row_of = |ms: f64| ((ms / target * TARGET_ROW as f64).ceil() as usize).max(1);
    let column_of =
        |rate: f64| ((rate / top * curve.len() as f64).round() as usize).clamp(1, curve.len());
    let mut lines = vec![Text::default()];
    for row in (1..=ROWS).rev() {
        let label = (row % 4 == 0).then(|| millis(target * row as f64 / TARGET_ROW as f64));
        let mut line = Text::styled(DIM, format!("{:>9} |", label.unwrap_or_default()));
        for (column, model) in (1..).zip(curve) {
            let own = points.iter().filter(|point| point.origin.tells_tail());
            let mut here = own
                .filter(|it| (column_of(it.rate), row_of(it.tail_ms).min(ROWS)) == (column, row));
            let [low, high] = [model.low_ms, model.high_ms].map(|it| it.map_or(usize::MAX, row_of));
            line = line.then(match here.next() {
                Some(point) if point.held => Text::styled(GOOD, "o"),
                Some(_) => Text::styled(BAD, "x"),
                None if (low..=high).contains(&row) => "#".into(),
                None => Text::styled(DIM, if row == TARGET_ROW { "-" } else { " " }),
            });
        }
        lines.push(line.then(Text::styled(DIM, if row == TARGET_ROW { " target" } else { "" })));
    }
    let half = curve.len() / 2;
    lines.extend(
        [
            format!("{:>9} +{}", "", "-".repeat(curve.len())),
            format!("{:>11}{:>half$}{:>half$} requests a second", 0, whole(top / 2.0), whole(top)),
            format!("{:>11}o held   x missed   # where the tail may be", ""),
        ]
        .map(|line| Text::styled(DIM, line)),
    );
    lines
}

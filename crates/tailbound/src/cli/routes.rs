//! `routes`.

use std::time::Duration;

use tailbound_client::api::{RouteFigures, RouteList, RouteQuery};
use tailbound_model::{JobRef, TaskId};

use super::Reading;
use crate::{
    failure::Outcome,
    row,
    terminal::{
        BOLD, Table, Text, WARN, say,
        words::{counted, grouped, millis, or_blank},
    },
};

#[derive(clap::Args)]
pub struct Options {
    /// The service
    job: JobRef,
    /// How far to look back, up to 15m [default: 1m]
    #[arg(long, value_name = "TIME", value_parser = tailbound_jobfile::parse_duration)]
    since: Option<Duration>,
    /// Only this replica's requests
    #[arg(long, value_name = "ID")]
    task: Option<u64>,
    /// Only the requests of the replicas that run this version
    #[arg(long = "version", value_name = "VERSION")]
    of_version: Option<u32>,
    #[command(flatten)]
    reading: Reading,
}

impl Options {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        let (seconds, task) = (self.since.map(|it| it.as_secs()), self.task.map(TaskId));
        let query = RouteQuery { seconds, task, version: self.of_version };
        session.show(session.client.routes(self.job.as_str(), query).await?, print);
        Ok(())
    }
}

fn print(
    RouteList { job, seconds, replicas, asked, answered, routes, rate_seconds, .. }: RouteList,
) {
    if replicas == 0 {
        return say(format!("{job} has no running replica, and routes are kept only by those"));
    }
    let all = counted(replicas, "replica");
    let whom = if asked < replicas { format!("a sample of {asked} of its {all}") } else { all };
    if answered > 0 {
        let rates = or_blank(rate_seconds.map(|it| format!("; rates are of the last {it:.0} s")));
        say(Text::styled(BOLD, &job).then(format!("  the last {seconds:.0} s, on {whom}{rates}")));
    }
    if answered < asked {
        let silent = counted(asked - answered, "replica");
        say(Text::styled(
            WARN,
            format!("No answer came for {silent}, whose requests are unknown and left out"),
        ));
    } else if routes.is_empty() {
        say(format!("No requests were timed. If some were sent, see `tailbound why {job}`"));
    }
    if !routes.is_empty() {
        const HEADINGS: &[&str] =
            &["ROUTE", "RATE", "P50", "P99", "LATE", "FAILED", "SHARE OF MISSES"];
        Table::new(HEADINGS, routes.iter().map(route_row)).print();
    }
}

fn route_row(route: &RouteFigures) -> Vec<Text> {
    let share = |part: u64| {
        or_blank((part > 0).then(|| format!("{:.2}%", 100.0 * part as f64 / route.count as f64)))
    };
    let rate = if route.rate < 10.0 {
        format!("{:.2}", route.rate)
    } else {
        grouped(route.rate.round() as u64)
    };
    row![
        &route.route,
        format!("{rate}/s"),
        or_blank(route.p50_ms.map(millis)),
        or_blank(route.p99_ms.map(millis)),
        share(route.late),
        share(route.failed),
        or_blank(route.share_of_misses.map(|it| format!("{:.0}%", it * 100.0))),
    ]
}

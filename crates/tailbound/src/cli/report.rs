//! `report`: was each promise kept, and what did the leftover room yield?

use tailbound_client::api::{
    BatchReport, CallersReport, CauseKind, Incident, PromiseReport, ReportQuery, TargetReport,
    percent,
};
use tailbound_model::JobRef;

use super::{Reading, moment};
use crate::{
    failure::{Failure, Outcome},
    row,
    terminal::{
        BAD, BOLD, DIM, GOOD, Table, Text, WARN, say,
        words::{self, counted, grouped, or_blank},
    },
};

/// About half a screenful.
const INCIDENTS_SHOWN: usize = 15;

#[derive(clap::Args)]
pub struct Report {
    /// Only this job's promise, with more of its incidents
    job: Option<JobRef>,
    /// The period's start: a length of time ago, or a UTC date or time
    #[arg(long, value_name = "WHEN", default_value = "30d", value_parser = moment::parse, allow_hyphen_values = true)]
    since: f64,
    /// Its end [default: now]
    #[arg(long, value_name = "WHEN", value_parser = moment::parse, allow_hyphen_values = true)]
    until: Option<f64>,
    /// Take figures that may be short or may fall, if the server is still copying its history or cannot write it
    #[arg(long)]
    provisional: bool,
    /// In place of each promise, add up each team's core-hours, GiB-hours and promises kept
    #[arg(long, value_parser = ["team"], ignore_case = true, conflicts_with = "job")]
    by: Option<String>,
    /// Print that as CSV
    #[arg(long, requires = "by", conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Report {
    pub async fn run(self) -> Outcome {
        if self.until.is_some_and(|until| until < self.since) {
            return Err(Failure::bad_input(
                "--until is before --since, which is 30d if it is left out",
            ));
        }
        let mut session = self.reading.connect()?;
        let shown = if self.job.is_some() { usize::MAX } else { INCIDENTS_SHOWN };
        let query = ReportQuery {
            from: Some(self.since),
            to: self.until,
            job: session.select(self.job.as_ref()),
            provisional: self.provisional.then_some(true),
        };
        if self.by.is_some() {
            return super::usage::report(&session, query, self.csv).await;
        }
        session.show(session.client.report(query).await?, |report| {
            if let Some(reason) = &report.provisional {
                say(Text::styled(BOLD, format!("These figures are provisional: {reason}.")));
            }
            if report.from == report.to {
                return say("Nothing was measured in that period, or it is no longer kept.");
            }
            let period = [report.from, report.to].map(|second| words::time(second as f64));
            let late = report.from as f64 > self.since + 60.0;
            let kept = if late { "  (nothing earlier is on record)" } else { "" };
            say(Text::styled(BOLD, period.join(" to ")).then(Text::styled(DIM, kept)));
            print_promises(&report.promises, self.job.as_ref());
            print_callers(&report.promises);
            print_incidents(&report.promises, shown);
            print_batch(report.batch);
            report.savings.iter().for_each(super::savings::print);
        });
        Ok(())
    }
}

/// One figure, unless the bounds differ.
fn between(worst: Option<f64>, best: Option<f64>, decimals: i32) -> String {
    let [worst, best] =
        [worst.or(best), best].map(|it| or_blank(it.map(|it| percent(it, decimals))));
    if worst == best { best } else { format!("{worst} to {best}") }
}

fn print_promises(promises: &[PromiseReport], only: Option<&JobRef>) {
    const HEADINGS: &[&str] = &[
        "JOB",
        "VERDICT",
        "REQUESTS",
        "GOOD",
        "FAILED",
        "GOOD WINDOWS",
        "BUDGET LEFT",
        "INCIDENTS",
        "UNREACHABLE",
        "COVERAGE",
        "SOURCE",
        "PROMISE",
    ];
    let row = |promise: &PromiseReport| {
        let style = match promise.verdict() {
            "kept" => GOOD,
            "missed" => BAD,
            "unknown" => WARN,
            _ => DIM,
        };
        let verdict = Text::styled(style, promise.verdict());
        let misses = promise.misses;
        row![
            &promise.job,
            verdict,
            grouped(promise.requests),
            between(misses.map(|it| it.good_share_at_worst), promise.good_share, 3),
            grouped(promise.failed),
            or_blank(promise.good_window_share.map(|it| percent(it, 2))),
            between(misses.map(|it| it.error_budget_left_at_worst), promise.error_budget_left, 0),
            promise.incident_count,
            humantime::format_duration(std::time::Duration::from_secs(promise.unreachable_seconds)),
            percent(promise.coverage, 1),
            or_blank(promise.source.map(words::name)),
            &promise.promise,
        ]
    };
    say("");
    if promises.is_empty() {
        return say(only.map_or("No promise ran.".into(), |job| {
            format!("{job} had no promise in that period.")
        }));
    }
    Table::new(HEADINGS, promises.iter().map(row)).print();
    let unknown = promises.iter().filter(|it| it.verdict() == "unknown");
    unknown.filter_map(PromiseReport::misses_in_words).for_each(say);
    for PromiseReport { job, unread, .. } in promises.iter().filter(|promise| promise.unread > 0) {
        say(format!(
            "{} of {job} could not be read, and may have missed: give every request an OpenTelemetry \
             span, or end TLS in front of it.",
            counted(*unread, "answer")
        ));
    }
}

/// The share of calls that were good, and at least how many failed that no target counts. Those lower
/// the share too.
fn good_calls(callers: &CallersReport) -> (Option<f64>, u64) {
    let budget = |target: &TargetReport| target.error_budget_left;
    let worst = callers.targets.iter().min_by(|a, b| budget(a).total_cmp(&budget(b)));
    let unjudged =
        callers.failed.saturating_sub(callers.disputed + worst.map_or(0, |it| it.missed));
    let good = |it: &TargetReport| {
        it.requests.saturating_sub(it.missed) as f64 / (it.requests + unjudged) as f64
    };
    (worst.map(good), unjudged)
}

fn print_callers(promises: &[PromiseReport]) {
    const HEADINGS: &[&str] =
        &["AS CALLERS SAW IT", "REQUESTS", "GOOD", "FAILED", "DISPUTED", "COVERAGE"];
    let called = promises.iter().filter_map(|it| Some((&it.job, it.callers.as_ref()?)));
    let rows = Vec::from_iter(called.clone().map(|(job, callers)| {
        row![
            job,
            grouped(callers.requests),
            or_blank(good_calls(callers).0.map(|share| percent(share, 3))),
            grouped(callers.failed),
            grouped(callers.disputed),
            percent(callers.coverage, 1),
        ]
    }));
    if !rows.is_empty() {
        say("");
        Table::new(HEADINGS, rows).print();
    }
    for (job, callers) in called {
        if callers.refused > 0 {
            say(format!(
                "Proxies refused {} to {job} above its promised rate, to keep the rest on time.",
                counted(callers.refused, "further request")
            ));
        }
        if callers.diluted {
            say(format!(
                "The callers of {job} had too many misses for the requests that its hosts counted. If \
                 its `spans` filter names a span, filter by path, so that both count the same requests."
            ));
        }
        if let (_, unjudged @ 1..) = good_calls(callers) {
            say(format!(
                "No target of {job} applies to {}, such as TCP connections, or calls before it was \
                 ready or after its stop.",
                counted(unjudged, "failed call")
            ));
        }
    }
}

fn print_incidents(promises: &[PromiseReport], shown: usize) {
    let mut incidents: Vec<_> = promises.iter().flat_map(|promise| &promise.incidents).collect();
    incidents.sort_by_key(|incident| incident.start);
    let latest = &incidents[incidents.len().saturating_sub(shown)..];
    let row = |incident: &&Incident| {
        let length = std::time::Duration::from_secs(incident.end - incident.start);
        row![
            words::time(incident.start as f64),
            &incident.job,
            humantime::format_duration(length),
            grouped(incident.bad_windows),
            grouped(incident.requests),
            grouped(incident.late),
            grouped(incident.failed),
            or_blank(incident.cause.as_ref().map(|it| match it.kind {
                CauseKind::Unknown | CauseKind::NoneFound => it.kind.phrase(),
                _ => it.evidence.as_str(),
            })),
        ]
    };
    if !latest.is_empty() {
        const HEADINGS: &[&str] = &[
            "INCIDENT",
            "JOB",
            "LASTED",
            "BAD WINDOWS",
            "REQUESTS",
            "LATE",
            "FAILED",
            "LIKELY CAUSE",
        ];
        say("");
        Table::new(HEADINGS, latest.iter().map(row)).print();
    }
    let earlier =
        promises.iter().map(|promise| promise.incident_count).sum::<usize>() - latest.len();
    if earlier > 0 {
        say(Text::styled(
            DIM,
            format!("And {earlier} earlier; name a job, or give --until, to see them."),
        ));
    }
}

fn print_batch(batch: BatchReport) {
    let hours = |hours: f64| match hours {
        100.0.. => grouped(hours.round() as u64),
        0.0 => "0".into(),
        _ => format!("{hours:.*}", (2.0 - hours.log10().floor()).min(6.0) as usize),
    };
    say(format!(
        "\nBatch work: {} core-hours finished in {}, and {} lost in {} that failed or were cut short",
        hours(batch.finished_core_hours),
        counted(batch.finished_tasks, "task"),
        hours(batch.lost_core_hours),
        counted(batch.lost_attempts, "attempt"),
    ));
}

#[test]
fn calls_that_failed_outside_the_promise_are_not_shown_as_good() {
    let good = |failed, disputed, missed| {
        let target = TargetReport {
            quantile: 0.99,
            target_ms: 25.0,
            requests: 90,
            missed,
            error_budget_left: 1.0,
            measured_ms: None,
        };
        let targets = vec![target];
        good_calls(&CallersReport {
            requests: 100,
            failed,
            disputed,
            refused: 0,
            diluted: false,
            coverage: 1.0,
            targets,
        })
    };
    assert_eq!(good(10, 0, 0), (Some(0.9), 10));
    assert_eq!([good(9, 0, 9), good(10, 10, 0)], [(Some(0.9), 0), (Some(1.0), 0)]);
}

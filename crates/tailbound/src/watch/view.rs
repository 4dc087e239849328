//! A watch's reports, for people.

use tailbound_model::Promise;
use tailbound_watch::{Batch, Period, Report, Route, Tail, Verdict};

use crate::{
    row,
    terminal::{
        BAD, BOLD, DIM, GOOD, Live, Table, Text, WARN,
        words::{cores, counted, grouped, millis, or_blank, quantile},
    },
};

const SHOWN_ROUTES: usize = 5;
const SHOWN_EVENTS: usize = 3;

/// What has been shown so far.
#[derive(Default)]
pub struct Screen {
    events: Vec<String>,
    notes: Vec<String>,
}

impl Screen {
    /// The whole picture, for a terminal.
    pub fn draw(&mut self, report: &Report) -> Vec<Text> {
        let Report { recent, total, .. } = report;
        self.events.extend(report.events.iter().map(|it| format!("{:.0} s: {it}", total.seconds)));
        self.events.drain(..self.events.len().saturating_sub(SHOWN_EVENTS));
        let label = |text: String| Text::styled(BOLD, text).padded(12);
        let mut lines = vec![
            label(format!("Last {:.0} s", recent.seconds)).then(period(recent)),
            label(format!("All {:.0} s", total.seconds)).then(period(total)),
            label("Room".into()).then(room(recent, report.cpus)),
        ];
        lines.extend(report.batch.iter().map(|job| label("Batch".into()).then(batch_now(job))));
        lines.extend(routes(&report.routes));
        let texts = report.notes.iter().map(|it| (WARN, it));
        for (style, text) in texts.chain(self.events.iter().map(|it| (DIM, it))) {
            lines.extend(
                textwrap::wrap(text, Live::size().0).iter().map(|it| Text::styled(style, it)),
            );
        }
        lines
    }

    /// What is new, for a file or a pipe.
    pub fn log(&mut self, report: &Report, is_quiet: bool) -> Vec<Text> {
        let time = Text::styled(DIM, format!("{:>4.0} s  ", report.total.seconds));
        let slowest = report.routes.iter().max_by(|a, b| a.p99_ms.total_cmp(&b.p99_ms));
        let slowest =
            slowest.map(|it| format!("; slowest {} (p99 {})", it.route, millis(it.p99_ms)));
        let jobs =
            String::from_iter(report.batch.iter().map(|job| format!("; {}", batch_now(job))));
        let rest =
            format!("{}; room {}{jobs}", or_blank(slowest), room(&report.recent, report.cpus));
        let state = (!is_quiet).then(|| period(&report.recent).then(rest));
        let before = std::mem::replace(&mut self.notes, report.notes.clone());
        let notes =
            report.notes.iter().filter(|it| !before.contains(it)).map(|it| Text::styled(WARN, it));
        let lines = state.into_iter().chain(notes).chain(report.events.iter().map(Text::from));
        lines.map(|line| time.clone().then(line)).collect()
    }
}

/// The last report.
pub fn summary(report: &Report, promise: &Promise) -> Vec<Text> {
    let Report { total, peak_rate, .. } = report;
    let mut lines = Vec::from_iter(report.events.iter().map(Text::from));
    lines.push(
        verdict(total)
            .then(format!(": {promise}, for {} over {:.0} s", report.service, total.seconds)),
    );
    let mut say = |text: String| lines.push(format!("  {text}").into());
    say(format!(
        "{}: {} late, {} failed{}{}",
        counted(total.requests, "request"),
        grouped(total.missed - total.failed),
        grouped(total.failed),
        or_blank((total.unknown > 0).then(|| format!(", {} unknown", grouped(total.unknown)))),
        or_blank(
            (total.waiting > 0)
                .then(|| format!("; {} still had no answer", grouped(total.waiting)))
        ),
    ));
    total.tails.iter().filter_map(tail).for_each(&mut say);
    if report.seconds_over_rate > 0 {
        say(format!(
            "Traffic peaked at {} a second, and was over the promised rate for {}, which had {} of the misses",
            grouped(*peak_rate),
            counted(report.seconds_over_rate, "second"),
            grouped(report.missed_over_rate),
        ));
    } else if total.requests > 0 && *peak_rate < promise.rate {
        say(format!(
            "Traffic peaked at {} a second, so the promised rate was not tried",
            grouped(*peak_rate)
        ));
    }
    say(format!("Mean room for batch work: {}", room(total, report.cpus)));
    for job in &report.batch {
        let verb = if job.enforced { "was" } else { "would have been" };
        let Batch { cgroup, cpu_seconds, throttled_seconds, .. } = job;
        say(format!(
            "{cgroup} used {cpu_seconds:.1} CPU seconds, and {verb} held back for {throttled_seconds:.0} s"
        ));
    }
    lines.extend(routes(&report.routes));
    lines.extend(report.notes.iter().map(|note| Text::styled(WARN, "note: ").then(note)));
    lines
}

pub fn why_unknown(total: &Period) -> &'static str {
    if total.unmeasured_seconds > 0 {
        "packets were lost, so too many requests may have missed unseen"
    } else if total.unknown > 0 {
        "too many requests could not be read or were abandoned, and may have missed unseen"
    } else {
        "no request was seen"
    }
}

fn verdict(period: &Period) -> Text {
    match period.verdict {
        Verdict::Kept => Text::styled(GOOD, "kept"),
        Verdict::Missed => Text::styled(BAD, "missed"),
        Verdict::Unknown => Text::styled(WARN, "unknown"),
    }
}

fn tail(tail: &Tail) -> Option<String> {
    let Tail { target_ms, .. } = tail;
    Some(format!(
        "{} {} (target {target_ms} ms)",
        quantile(tail.quantile),
        millis(tail.latency_ms?)
    ))
}

fn period(period: &Period) -> Text {
    if period.requests == 0 {
        return verdict(period).padded(9).then("no requests");
    }
    let tails = Vec::from_iter(period.tails.iter().filter_map(tail)).join(", ");
    let rate = if period.rate < 10.0 {
        format!("{:.1}", period.rate)
    } else {
        grouped(period.rate.round() as u64)
    };
    let (missed, requests) = (grouped(period.missed), grouped(period.requests));
    verdict(period).padded(9).then(format!("{tails}, {rate}/s, {missed} of {requests} missed"))
}

fn room(period: &Period, cpus: usize) -> String {
    let is_barred = period.room_cores == 0.0 && period.verdict == Verdict::Missed;
    let reason = if is_barred { " while it misses" } else { "" };
    format!("{} of {}{reason}", cores(period.room_cores), counted(cpus, "CPU"))
}

fn batch_now(job: &Batch) -> String {
    let state = match job.allowed {
        None if job.throttled => "would be throttled".into(),
        None => "would be free".into(),
        Some(0.0) => "frozen".into(),
        Some(share) if job.throttled => format!("held to {:.0}%", 100.0 * share),
        Some(_) => "free".to_owned(),
    };
    format!("{} uses {} cores, {state}", job.cgroup, cores(job.cores))
}

fn routes(routes: &[Route]) -> Vec<Text> {
    let count = |count: u64| or_blank((count > 0).then(|| grouped(count)));
    let rows = routes.iter().take(SHOWN_ROUTES).map(|it| {
        let (late, failed) = (count(it.missed - it.failed), count(it.failed));
        row![&it.route, grouped(it.requests), millis(it.p50_ms), millis(it.p99_ms), late, failed]
    });
    let table = Table::new(&["ROUTE", "REQUESTS", "P50", "P99", "LATE", "FAILED"], rows);
    if routes.is_empty() { Vec::new() } else { [vec![Text::default()], table.lines()].concat() }
}

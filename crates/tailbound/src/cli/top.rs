//! `top`: the fleet, or one job's tasks, on one screen.

use std::time::Duration;

use tailbound_client::{
    Error,
    api::{Fleet, Measured, PromiseStatus, Throttled},
};
use tailbound_model::Memory;

use super::{Session, events::event_line, status::throttling};
use crate::{
    failure::Outcome,
    row,
    terminal::{
        self, BAD, BOLD, DIM, Live, Table, Text, WARN, say,
        words::{self, cores, grouped, or_blank},
    },
};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const THROTTLES_SHOWN: usize = 3;
const REFUSALS_SHOWN: usize = 3;

pub async fn run(session: &Session, job: Option<tailbound_model::JobRef>) -> Outcome {
    match job {
        Some(job) => {
            watch(
                session,
                async || session.client.job_usage(job.as_str()).await,
                super::task_usage::screen,
            )
            .await
        }
        None => watch(session, async || session.client.fleet().await, screen).await,
    }
}

/// Prints once if the output is not a terminal.
async fn watch<T: serde::Serialize>(
    session: &Session,
    read: impl AsyncFn() -> Result<T, Error>,
    screen: fn(&T, usize) -> Vec<Text>,
) -> Outcome {
    let figures = read().await?;
    let Some(mut live) = Live::open().filter(|_| !session.json) else {
        session.show(figures, |figures| screen(&figures, usize::MAX).into_iter().for_each(say));
        return Ok(());
    };
    live.draw(screen(&figures, Live::size().1));
    while !terminal::is_closed() {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        match read().await {
            Ok(figures) => live.draw(screen(&figures, Live::size().1)),
            // Old figures would pass for current ones.
            Err(Error::Unavailable(cause)) => {
                live.draw(cause.lines().map(|line| Text::styled(BAD, line)).collect());
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn screen(fleet: &Fleet, rows: usize) -> Vec<Text> {
    let mut lines = summary(fleet);
    let held = |held: &Throttled| {
        Text::styled(DIM, "Throttled").padded(11).then(format!("{} {}", held.job, throttling(held)))
    };
    lines.extend(fleet.throttled.iter().take(THROTTLES_SHOWN).map(held));
    if let more @ 1.. = fleet.throttled.len().saturating_sub(THROTTLES_SHOWN) {
        lines.push(Text::default().padded(11).then(format!("and {more} more")));
    }
    if fleet.hosts.stale > 0 {
        let hosts = words::counted(fleet.hosts.stale, "stale host");
        let unknown = Text::styled(WARN, format!("the harvest and throttles of {hosts}"));
        lines.push(Text::styled(DIM, "Unknown").padded(11).then(unknown));
    }
    let mut refusals: Vec<Text> = fleet
        .refusals
        .iter()
        .take(REFUSALS_SHOWN)
        .map(|it| event_line(it).one_line(usize::MAX))
        .collect();
    refusals.extend(fleet.skipped_events.clone().map(|it| Text::styled(WARN, it)));
    if !refusals.is_empty() {
        refusals.insert(0, Text::default());
    }
    if !fleet.promises.is_empty() {
        const HEADINGS: &[&str] = &[
            "JOB", "PROMISE", "TAIL", "TARGET", "LATE", "FAILED", "SOURCE", "RATE", "READY", "WHY",
        ];
        let room = rows.saturating_sub(lines.len() + refusals.len() + 2);
        lines.push(Text::default());
        lines.extend(
            Table::new(HEADINGS, fleet.promises.iter().take(room).map(promise_row)).lines(),
        );
    }
    lines.extend(refusals);
    lines
}

fn summary(fleet: &Fleet) -> Vec<Text> {
    let Fleet { hosts, tasks, budget, committed, harvest, .. } = fleet;
    let fact = |label: &str, text: Text| Text::styled(DIM, label).padded(11).then(text);
    let troubles = [
        (hosts.lost, "lost", BAD),
        (hosts.stale, "stale", BAD),
        (hosts.draining, "draining", WARN),
        (hosts.throttled, "throttling", WARN),
    ];
    let troubles = troubles.into_iter().filter(|(count, ..)| *count > 0);
    let hosts =
        troubles.fold(Text::from(grouped(hosts.total.into())), |text, (count, state, style)| {
            text.then(", ").then(Text::styled(style, format!("{} {state}", grouped(count.into()))))
        });
    let tasks = [
        (tasks.running, "running"),
        (tasks.placed, "placed"),
        (tasks.queued, "queued"),
        (tasks.succeeded, "succeeded"),
        (tasks.failed, "failed"),
    ];
    let tasks = tasks.map(|(count, state)| format!("{} {state}", grouped(count))).join(", ");
    let (cpu, memory) = (cores(committed.cpu), Memory(committed.memory));
    let committed =
        format!("{cpu} of {} cores, {memory} of {}", cores(budget.cpu), Memory(budget.memory));
    let (used, leftover) = (cores(harvest.best_effort_cpu), cores(harvest.leftover_cpu));
    vec![
        Text::styled(BOLD, words::time(fleet.time)).then(format!("  led by {}", fleet.leader)),
        fact("Hosts", hosts),
        fact("Tasks", tasks.into()),
        fact("Committed", committed.into()),
        fact(
            "Harvest",
            format!("best-effort work uses {used} of {leftover} leftover cores").into(),
        ),
    ]
}

fn promise_row(promise: &PromiseStatus) -> Vec<Text> {
    let measured = promise.measured.as_ref();
    let share = |part: fn(&Measured) -> u64| {
        let measured = measured.filter(|measured| part(measured) > 0);
        or_blank(measured.map(|it| format!("{:.2}%", 100.0 * part(it) as f64 / it.count as f64)))
    };
    let notes = promise.notes.iter().filter(|note| !promise.reason.contains(&note.cause));
    let rate = if promise.unheard { "?".into() } else { grouped(promise.rate.round() as u64) };
    row![
        &promise.job,
        words::promise_state(promise.state),
        promise
            .tail_ms
            .map_or(if promise.unheard { "unknown" } else { "no requests" }.into(), words::millis),
        format!("{} < {} ms", words::quantile(promise.quantile), promise.target_ms),
        share(|measured| measured.late),
        match measured {
            Some(Measured { failed: 0, unread: 1.., .. }) => "unknown".into(),
            _ => Text::styled(BAD, share(|measured| measured.failed)),
        },
        or_blank(measured.map(|measured| words::name(measured.source))),
        format!("{rate} of {}/s", grouped(promise.promised_rate)),
        format!("{} of {}", promise.ready, promise.wanted),
        notes.fold(promise.reason.clone(), |why, note| format!(
            "{why}; {}: {}",
            note.cause, note.cure
        )),
    ]
}

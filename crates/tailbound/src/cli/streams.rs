//! `events` and `logs`, once or as they happen.

use std::{collections::BTreeMap, time::Duration};

use tailbound_client::{
    Error,
    api::{Event, EventQuery, LogQuery, TaskLog},
};
use tailbound_model::{HostName, JobName, Memory, TaskId};

use super::Reading;
use crate::{
    failure::Outcome,
    terminal::{self, BOLD, DIM, Text, WARN, note, say, say_json, say_json_line, words},
};

const EVENTS_SHOWN: usize = 50;
const EVENT_WAIT_SECONDS: u64 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// A task that never ends its line must not fill our memory.
const MAX_LINE_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Events {
    /// Only this job's events
    #[arg(long)]
    job: Option<JobName>,
    /// Only this host's events
    #[arg(long)]
    host: Option<HostName>,
    /// Every event after this sequence number
    #[arg(long, value_name = "SEQUENCE", conflicts_with = "last")]
    after: Option<u64>,
    /// Only the newest N [default: 50, or with --json all that are kept]
    #[arg(long, short = 'n', value_name = "N")]
    last: Option<usize>,
    /// Keep printing new events; with --json, one on each line
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Events {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        let whole = self.after.is_some() || (session.json && !self.follow);
        let last = self.last.or((!whole).then_some(EVENTS_SHOWN));
        let filter = EventQuery { job: self.job, host: self.host, ..EventQuery::default() };
        let mut list =
            session.client.events(EventQuery { after: self.after, last, ..filter.clone() }).await?;
        if session.json && !self.follow {
            say_json(&list);
            return Ok(());
        }
        loop {
            for event in &list.events {
                if session.json { say_json_line(event) } else { say(event_line(event)) }
            }
            if !self.follow || terminal::is_closed() {
                return Ok(());
            }
            let (after, wait) = (Some(list.cursor), Some(EVENT_WAIT_SECONDS));
            let query = EventQuery { after, wait, ..filter.clone() };
            list = outlast_outages(async || session.client.events(query.clone()).await).await?;
        }
    }
}

pub fn event_line(event: &Event) -> Text {
    let subject = [
        event.job.as_ref().map(ToString::to_string),
        event.task.map(|task| format!("task {task}")),
        event.host.as_ref().map(|host| format!("on {host}")),
        event.cpu.zip(event.memory).map(|(cpu, memory)| match event.kind.as_str() {
            "reserved" if cpu == 0.0 && memory == 0 => "(in an old replica's room)".to_owned(),
            _ => format!("({} cpu, {})", words::cores(cpu), Memory(memory)),
        }),
    ];
    let subject = subject.into_iter().flatten().collect::<Vec<_>>().join(" ");
    let reason = event.reason.as_ref().filter(|reason| !reason.is_empty());
    let reason = reason.map(|reason| format!(": {}", reason.replace('\n', "\n    ")));
    Text::styled(DIM, words::time(event.time))
        .then(Text::styled(BOLD, format!("  {:<14} ", event.kind)))
        .then(subject)
        .then(words::or_blank(reason))
}

/// A stream carries on from its cursor once the servers are back.
async fn outlast_outages<T>(read: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let mut warned = false;
    loop {
        match read().await {
            Err(Error::Unavailable(_)) if warned => {}
            Err(Error::Unavailable(cause)) => {
                note(Text::styled(WARN, format!("still trying: {cause}")))
            }
            outcome => return outcome,
        }
        warned = true;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[derive(clap::Args)]
pub struct Logs {
    /// The job
    job: JobName,
    /// Only this task, with no prefix on its lines [default: the job's newest tasks]
    #[arg(long, value_name = "ID")]
    task: Option<u64>,
    /// Start at the oldest output that is kept [default: the last 64 KiB of each task's]
    #[arg(long)]
    all: bool,
    /// Keep printing new output; with --json, one piece on each line
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Logs {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        let (job, task) = (self.job.as_str(), self.task.map(TaskId));
        let cursor = self.all.then(|| "start".to_owned());
        let mut answer = session.client.logs(job, LogQuery { task, cursor }).await?;
        let streaming = self.follow || self.all;
        if session.json && !streaming {
            say_json(&answer);
            return Ok(());
        }
        if answer.more_tasks {
            note(Text::styled(
                WARN,
                "Only the newest tasks are shown; choose another with --task.",
            ));
        }
        let mut printer = LogPrinter { prefixed: task.is_none(), ..LogPrinter::default() };
        loop {
            let idle = answer.logs.iter().all(|log| log.text.is_empty());
            for log in answer.logs {
                if !session.json {
                    printer.print(log, streaming);
                } else if !log.text.is_empty() {
                    say_json_line(&log);
                }
            }
            if !streaming || (idle && !self.follow) || terminal::is_closed() {
                return Ok(());
            }
            if idle {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let cursor = Some(answer.cursor).filter(|cursor| !cursor.is_empty());
            let query = LogQuery { task, cursor };
            answer =
                outlast_outages(async || session.client.logs(job, query.clone()).await).await?;
        }
    }
}

#[derive(Default)]
struct LogPrinter {
    prefixed: bool,
    /// Lines whose ends have not arrived yet.
    unfinished: BTreeMap<TaskId, String>,
    /// The errors that have been reported, so that each is reported once.
    errors: BTreeMap<TaskId, String>,
}

impl LogPrinter {
    fn print(&mut self, log: TaskLog, more_may_come: bool) {
        let source = format!("{} {}", log.task, log.host);
        match log.error {
            Some(error) if self.errors.insert(log.task, error.clone()).is_none() => {
                note(Text::styled(WARN, format!("task {source}: {error}")));
            }
            Some(_) => {}
            None => drop(self.errors.remove(&log.task)),
        }
        let mut text = self.unfinished.remove(&log.task).unwrap_or_default() + &log.text;
        let finished = text.rfind('\n').map_or(0, |newline| newline + 1);
        let rest = text.len() - finished;
        if more_may_come && !log.text.is_empty() && (1..MAX_LINE_BYTES).contains(&rest) {
            self.unfinished.insert(log.task, text.split_off(finished));
        }
        let prefix = if self.prefixed { format!("{source} | ") } else { String::new() };
        for line in text.lines() {
            say(Text::styled(DIM, &prefix).then(line));
        }
    }
}

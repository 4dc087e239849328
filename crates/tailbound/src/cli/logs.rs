//! `logs`, once or as they are written.

use std::collections::BTreeMap;

use tailbound_client::api::{LogQuery, TaskLog};
use tailbound_model::{JobName, TaskId};

use super::{
    Reading,
    follow::{POLL_INTERVAL, outlast_outages},
};
use crate::{
    failure::Outcome,
    terminal::{self, DIM, Text, WARN, note, say, say_json, say_json_line},
};

/// A task that never ends its line must not fill our memory.
const MAX_LINE_BYTES: usize = 64 << 10;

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

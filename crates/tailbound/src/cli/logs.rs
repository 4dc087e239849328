//! `logs`, once or as they are written.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use tailbound_client::{
    Client, Error,
    api::{self, LogQuery, TaskLog},
};
use tailbound_model::{HostName, JobName, TaskId, TaskState, counted};

use super::{
    Reading,
    follow::{POLL_INTERVAL, outlast_outages},
};
use crate::{
    failure::{Exit, Failure, Outcome},
    terminal::{self, DIM, Text, WARN, note, say, say_json, say_json_line},
};

/// A task that never ends its line must not fill our memory.
const MAX_LINE_BYTES: usize = 64 << 10;
/// Requests in flight for the tasks that the first answer has no room for. One host may have them all.
const READS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct Logs {
    /// The job
    job: JobName,
    /// Only this task, with no prefix on its lines [default: all; with --follow, the newest]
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
        let client = &session.client;
        let query = LogQuery { task, tasks: None, cursor: cursor.clone() };
        let mut newest = client.logs(job, query.clone()).await?;
        let older = match task.is_none() && !self.follow {
            true => left_out(client, job, &newest).await?,
            false => Vec::new(),
        };
        newest.more_tasks &= self.follow;
        let mut printer =
            LogPrinter { prefixed: task.is_none(), json: session.json, ..LogPrinter::default() };
        let one_document = session.json && !self.follow && !self.all;
        let reads = stream::iter(older.chunks(api::MAX_LOG_TASKS));
        let mut reads = reads
            .map(|tasks| self.read_some(client, tasks, cursor.clone()))
            .buffered(READS_AT_ONCE);
        while let Some((query, answer)) = reads.next().await.filter(|_| !terminal::is_closed()) {
            match one_document {
                true => newest.logs.extend(answer.logs),
                false => self.print_from(client, query, answer, &mut printer).await?,
            }
        }
        if one_document {
            newest.logs.sort_by_key(|log| log.task);
            newest.logs.iter().for_each(|log| printer.note_error(log));
            say_json(&newest);
        } else {
            self.print_from(client, query, newest, &mut printer).await?;
        }
        match printer.errors.len() {
            0 => Ok(()),
            unread => {
                let message = format!("the output of {} is missing", counted(unread, "task"));
                Err(Failure::new(Exit::Refused, "unavailable", message))
            }
        }
    }

    /// Asks for these tasks, and gives an error to each that the answer lacks.
    async fn read_some(
        &self,
        client: &Client,
        tasks: &[(TaskId, HostName)],
        cursor: Option<String>,
    ) -> (LogQuery, api::Logs) {
        let ids = Vec::from_iter(tasks.iter().map(|(task, _)| task.to_string())).join(",");
        let query = LogQuery { task: None, tasks: Some(ids), cursor };
        let (mut answer, error) = match client.logs(self.job.as_str(), query.clone()).await {
            Ok(answer) => (answer, "it ended too long ago".to_owned()),
            Err(error) => {
                let nothing =
                    api::Logs { logs: Vec::new(), cursor: String::new(), more_tasks: false };
                (nothing, error.to_string())
            }
        };
        for (task, host) in tasks.iter().cloned() {
            if answer.logs.iter().all(|log| log.task != task) {
                let (text, error) = (String::new(), Some(error.clone()));
                answer.logs.push(TaskLog { task, host, text, error });
            }
        }
        (query, answer)
    }

    /// Prints an answer, and with `--all` or `--follow` what comes after it.
    async fn print_from(
        &self,
        client: &Client,
        query: LogQuery,
        mut answer: api::Logs,
        printer: &mut LogPrinter,
    ) -> Outcome {
        let (streaming, mut warned) = (self.follow || self.all, false);
        loop {
            if self.follow && answer.more_tasks && !std::mem::replace(&mut warned, true) {
                let warning = "Only the newest tasks are followed; choose another with --task.";
                note(Text::styled(WARN, warning));
            }
            let idle = answer.logs.iter().all(|log| log.text.is_empty());
            answer.logs.into_iter().for_each(|log| printer.print(log, streaming));
            if !streaming || (idle && !self.follow) || terminal::is_closed() {
                return Ok(());
            }
            if idle {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let cursor = Some(answer.cursor).filter(|cursor| !cursor.is_empty());
            let (job, query) = (self.job.as_str(), LogQuery { cursor, ..query.clone() });
            answer = outlast_outages(async || client.logs(job, query.clone()).await).await?;
        }
    }
}

/// The job's tasks that have had a host and are not in `answer`. Warns of any that are forgotten.
async fn left_out(
    client: &Client,
    job: &str,
    answer: &api::Logs,
) -> Result<Vec<(TaskId, HostName)>, Error> {
    let job = client.job(job).await?;
    let is_done =
        |task: &&api::Task| matches!(task.state, TaskState::Succeeded | TaskState::Failed);
    let done = job.summary.counts.succeeded + job.summary.counts.failed;
    let forgotten = done.saturating_sub(job.tasks.iter().filter(is_done).count() as u64);
    if forgotten > 0 {
        let tasks = counted(forgotten, "task");
        note(Text::styled(WARN, format!("Not shown: {tasks} that ended too long ago.")));
    }
    if job.ended.is_some()
        && !answer.logs.is_empty()
        && answer.logs.iter().all(|log| log.text.is_empty())
    {
        note(Text::styled(
            WARN,
            "Hosts keep the output of a task for an hour after its end, at most.",
        ));
    }
    let others =
        job.tasks.into_iter().filter(|task| answer.logs.iter().all(|it| it.task != task.id));
    Ok(others.filter_map(|task| Some((task.id, task.host?))).collect())
}

#[derive(Default)]
struct LogPrinter {
    prefixed: bool,
    json: bool,
    /// Lines whose ends have not arrived yet.
    unfinished: BTreeMap<TaskId, String>,
    /// The errors that have been reported, so that each is reported once.
    errors: BTreeMap<TaskId, String>,
}

impl LogPrinter {
    fn note_error(&mut self, log: &TaskLog) {
        match &log.error {
            Some(error) if self.errors.insert(log.task, error.clone()).is_none() => {
                note(Text::styled(WARN, format!("task {} {}: {error}", log.task, log.host)));
            }
            Some(_) => {}
            None => drop(self.errors.remove(&log.task)),
        }
    }

    fn print(&mut self, log: TaskLog, more_may_come: bool) {
        self.note_error(&log);
        if self.json {
            if !log.text.is_empty() {
                say_json_line(&log);
            }
            return;
        }
        let source = format!("{} {}", log.task, log.host);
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

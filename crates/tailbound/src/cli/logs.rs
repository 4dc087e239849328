//! `logs`, once or as they are written.

use std::collections::BTreeMap;

use tailbound_client::{
    Client, Error,
    api::{self, LogQuery, TaskLog},
};
use tailbound_model::{HostName, JobName, TaskId, TaskState, counted};
use tokio::task::JoinSet;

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
/// Tasks that are read at once, of those that the first answer has no room for.
const READS_AT_ONCE: usize = 16;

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
        let mut newest = client.logs(job, LogQuery { task, cursor: cursor.clone() }).await?;
        let older = match task.is_none() && !self.follow {
            true => left_out(client, job, &newest).await?,
            false => Vec::new(),
        };
        newest.more_tasks &= self.follow;
        let mut printer =
            LogPrinter { prefixed: task.is_none(), json: session.json, ..LogPrinter::default() };
        let one_document = session.json && !self.follow && !self.all;
        for tasks in older.chunks(READS_AT_ONCE).take_while(|_| !terminal::is_closed()) {
            for (task, answer) in self.read_each(client, tasks, cursor.as_ref()).await {
                match one_document {
                    true => newest.logs.extend(answer.logs),
                    false => self.print_from(client, Some(task), answer, &mut printer).await?,
                }
            }
        }
        if one_document {
            newest.logs.sort_by_key(|log| log.task);
            newest.logs.iter().for_each(|log| printer.note_error(log));
            say_json(&newest);
        } else {
            self.print_from(client, task, newest, &mut printer).await?;
        }
        match printer.errors.len() {
            0 => Ok(()),
            unread => {
                let message = format!("the output of {} is missing", counted(unread, "task"));
                Err(Failure::new(Exit::Refused, "unavailable", message))
            }
        }
    }

    /// Asks for these tasks all at once. A request that fails becomes that task's error.
    async fn read_each(
        &self,
        client: &Client,
        tasks: &[(TaskId, HostName)],
        cursor: Option<&String>,
    ) -> BTreeMap<TaskId, api::Logs> {
        let reads = tasks.iter().cloned().map(|(task, host)| {
            let (client, job) = (client.clone(), self.job.clone());
            let query = LogQuery { task: Some(task), cursor: cursor.cloned() };
            async move {
                let answer = client.logs(job.as_str(), query).await.unwrap_or_else(|error| {
                    let (text, error) = (String::new(), Some(error.to_string()));
                    let logs = vec![TaskLog { task, host, text, error }];
                    api::Logs { logs, cursor: String::new(), more_tasks: false }
                });
                (task, answer)
            }
        });
        JoinSet::from_iter(reads).join_all().await.into_iter().collect()
    }

    /// Prints an answer, and with `--all` or `--follow` what comes after it.
    async fn print_from(
        &self,
        client: &Client,
        task: Option<TaskId>,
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
            let (job, query) = (self.job.as_str(), LogQuery { task, cursor });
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

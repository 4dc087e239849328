//! `GET /v1/jobs/NAME/logs`: asking hosts, through the relays, for their tasks' output.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::{Extension, Json, extract::State};
use tailbound_api::{LogQuery, Logs, MAX_LOG_TASKS as MAX_TASKS, TaskLog};
use tailbound_ledger::{HostId, Job, Ledger, Listed};
use tailbound_model::{JobName, TaskId};

use super::{find_job, with_record};
use crate::{
    http::{ApiError, ApiResult, Cleared, Name, Query},
    replica::Replica,
};

/// The most bytes from each task, which bounds an answer at 2 MiB.
const MAX_BYTES: u32 = 64 << 10;

/// The cursor that has read nothing.
const START: &str = "start";

/// How far each task's output has been read. One that is not listed is read from its beginning.
type Cursor = BTreeMap<TaskId, u64>;

pub async fn read(
    State(replica): State<Arc<Replica>>,
    Extension(Cleared { ledger, .. }): Extension<Cleared>,
    Name(name): Name<JobName>,
    Query(query): Query<LogQuery>,
) -> ApiResult<Json<Logs>> {
    let cursor = query.cursor.as_deref().map(parse_cursor).transpose()?;
    let ledger = with_record(ledger, &name);
    let (tasks, more_tasks) = choose(&ledger, find_job(&ledger, &name)?, &query)?;
    let ask = async |(task, host): (TaskId, HostId)| {
        let host = ledger.host(host).name().clone();
        let from = cursor.as_ref().map(|cursor| cursor.get(&task).copied().unwrap_or(0));
        let query = tailbound_hierarchy::LogQuery { task, from, limit: MAX_BYTES };
        let chunk = replica.hub.logs(&host, query).await;
        let mut log = TaskLog { task, host, text: String::new(), error: None };
        match chunk {
            Ok(chunk) => {
                let bytes = whole_characters(&chunk.bytes);
                log.text = String::from_utf8_lossy(bytes).into();
                (log, Some(chunk.from.saturating_add(bytes.len() as u64)))
            }
            Err(error) => (TaskLog { error: Some(error.to_string()), ..log }, from),
        }
    };
    let answers = futures::future::join_all(tasks.into_iter().map(ask)).await;
    let read = answers.iter().filter_map(|(log, end)| Some(format!("{}-{}", log.task, (*end)?)));
    let cursor = [START.into()].into_iter().chain(read).collect::<Vec<_>>().join("_");
    Ok(Json(Logs { logs: answers.into_iter().map(|(log, _)| log).collect(), cursor, more_tasks }))
}

/// The tasks asked for, or else the newest live ones and then those that ended last;
/// and whether that leaves any out.
fn choose(
    ledger: &Ledger,
    job: &Job,
    query: &LogQuery,
) -> ApiResult<(Vec<(TaskId, HostId)>, bool)> {
    match (query.task, &query.tasks) {
        (None, None) => {
            let live = job.live.iter().rev().map(|(task, host)| (*task, *host));
            let mut all = live.chain(ledger.finished_of(job).map(|task| (task.id, task.host)));
            let mut chosen: Vec<_> = all.by_ref().take(MAX_TASKS).collect();
            chosen.sort_unstable();
            Ok((chosen, all.next().is_some()))
        }
        (Some(only), None) => match find(ledger, job, [only].into()) {
            found if found.is_empty() => {
                let name = job.name();
                let message = format!(
                    "{name} has no task {only} on a host; `tailbound status {name} --all` lists its tasks"
                );
                Err(ApiError::not_found(message).at("task"))
            }
            found => Ok((found, false)),
        },
        (None, Some(list)) => Ok((find(ledger, job, parse_tasks(list)?), false)),
        (Some(_), Some(_)) => Err(ApiError::invalid("tasks", "give `task` or `tasks`, not both")),
    }
}

/// Those of `wanted` that have or had a host. Neighbours share one search.
fn find(ledger: &Ledger, job: &Job, mut wanted: BTreeSet<TaskId>) -> Vec<(TaskId, HostId)> {
    let mut found = Vec::new();
    while let Some(&first) = wanted.first() {
        for task in ledger.list_tasks(job, TaskId(first.0.saturating_sub(1)), MAX_TASKS) {
            match (wanted.remove(&task.id()), task) {
                (true, Listed::Live(task)) => found.push((task.id, task.host)),
                (true, Listed::Finished(task)) => found.push((task.id, task.host)),
                _ => {}
            }
        }
        wanted.remove(&first);
    }
    found
}

fn parse_tasks(list: &str) -> ApiResult<BTreeSet<TaskId>> {
    let ids = list.split(',').map(|id| id.trim().parse().ok().map(TaskId));
    ids.collect::<Option<BTreeSet<_>>>().filter(|ids| ids.len() <= MAX_TASKS).ok_or_else(|| {
        ApiError::invalid("tasks", format!("give 1 to {MAX_TASKS} task ids, such as 7,8,12"))
    })
}

fn parse_cursor(text: &str) -> ApiResult<Cursor> {
    let pair = |pair: &str| {
        let (task, offset) = pair.split_once('-')?;
        Some((TaskId(task.parse().ok()?), offset.parse().ok()?))
    };
    text.split('_').filter(|part| *part != START).map(pair).collect::<Option<_>>().ok_or_else(
        || ApiError::invalid("cursor", "pass the `cursor` of the previous answer, unchanged"),
    )
}

/// Leaves a character that was cut in two for the next read.
fn whole_characters(bytes: &[u8]) -> &[u8] {
    let tail = bytes.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
    let unfinished = str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
    if unfinished { &bytes[..bytes.len() - tail.len()] } else { bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_character_waits_but_a_bad_byte_does_not() {
        assert_eq!(whole_characters(&"a€".as_bytes()[..3]), b"a");
        assert_eq!(whole_characters("a€".as_bytes()), "a€".as_bytes());
        assert_eq!(whole_characters(b"a\xff"), b"a\xff");
    }
}

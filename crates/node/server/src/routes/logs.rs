//! `GET /v1/jobs/NAME/logs`: asking hosts, through the relays, for their tasks' output.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Extension, Json, extract::State};
use tailbound_api::{LogQuery, Logs, TaskLog};
use tailbound_ledger::{Job, Ledger};
use tailbound_model::{HostName, JobName, TaskId};

use super::{find_job, with_record};
use crate::{
    http::{ApiError, ApiResult, Cleared, Name, Query},
    replica::Replica,
};

/// The most tasks asked at once, and the most bytes from each, which bound an answer at 2 MiB.
const MAX_TASKS: usize = 32;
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
    let (tasks, more_tasks) = choose(&ledger, find_job(&ledger, &name)?, query.task)?;
    let ask = async |(task, host): (TaskId, HostName)| {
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

/// The one task asked for, or else the newest live ones and then those that ended last;
/// and whether that leaves any out.
fn choose(
    ledger: &Ledger,
    job: &Job,
    only: Option<TaskId>,
) -> ApiResult<(Vec<(TaskId, HostName)>, bool)> {
    let live = job.live.iter().rev().map(|(task, host)| (*task, *host));
    let mut all = live.chain(ledger.finished_of(job).map(|task| (task.id, task.host)));
    let mut chosen: Vec<_> = match only {
        None => all.by_ref().take(MAX_TASKS).collect(),
        Some(only) => vec![all.find(|(task, _)| *task == only).ok_or_else(|| {
            let name = job.name();
            let message = format!(
                "{name} has no task {only} on a host; `tailbound status {name} --all` lists its tasks"
            );
            ApiError::not_found(message).at("task")
        })?],
    };
    chosen.sort_unstable();
    let named = chosen.into_iter().map(|(task, host)| (task, ledger.host(host).name().clone()));
    Ok((named.collect(), only.is_none() && all.next().is_some()))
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

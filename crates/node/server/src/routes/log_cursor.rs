//! How far a client has read each task's output. The client keeps it, as text.

use std::{collections::BTreeMap, fmt};

use tailbound_api::TaskLog;
use tailbound_model::TaskId;

use crate::http::{ApiError, ApiResult};

/// The cursor that has read nothing.
const START: &str = "start";
/// It must fit in a URL.
const MAX_OFFSETS: usize = 256;

#[derive(Debug, Default)]
pub struct Cursor {
    /// A task that is not listed is read from its beginning.
    offsets: BTreeMap<TaskId, u64>,
    /// Which log of its task each offset is in, where the host has said so.
    logs: BTreeMap<TaskId, u16>,
    /// The newest task whose offset was dropped for want of room.
    forgotten: Option<TaskId>,
}

impl Cursor {
    pub fn parse(text: &str) -> ApiResult<Self> {
        let parse = || {
            let mut cursor = Self::default();
            for part in text.split('_').filter(|part| *part != START) {
                match part.split_once('-')? {
                    (START, task) => cursor.forgotten = Some(TaskId(task.parse().ok()?)),
                    (task, offset) => {
                        let (task, mut parts) = (TaskId(task.parse().ok()?), offset.splitn(2, '.'));
                        cursor.offsets.insert(task, parts.next()?.parse().ok()?);
                        if let Some(log) = parts.next() {
                            cursor.logs.insert(task, u16::from_str_radix(log, 16).ok()?);
                        }
                    }
                }
            }
            Some(cursor)
        };
        parse().ok_or_else(|| {
            ApiError::invalid("cursor", "pass the `cursor` of the previous answer, unchanged")
        })
    }

    pub fn offset(&self, task: TaskId) -> u64 {
        self.offsets.get(&task).copied().unwrap_or(0)
    }

    pub fn log(&self, task: TaskId) -> Option<u16> {
        self.logs.get(&task).copied()
    }

    /// Takes the log that each task's next offset is in.
    pub fn in_logs(mut self, logs: impl Iterator<Item = (TaskId, u16)>) -> Self {
        self.logs.extend(logs);
        self
    }

    /// Whether the client may have some of the task's output, and nothing says how much.
    pub fn has_forgotten(&self, task: TaskId) -> bool {
        Some(task) <= self.forgotten && !self.offsets.contains_key(&task)
    }

    /// Moves past `logs`, and keeps the place of each other task that a later answer may hold.
    pub fn advance(mut self, logs: &[TaskLog], may_return: impl Fn(TaskId) -> bool) -> Self {
        let is_answered = |task| logs.iter().any(|log| log.task == task);
        self.offsets.retain(|task, _| is_answered(*task) || may_return(*task));
        let read = logs.iter().filter(|log| log.error.is_none());
        self.offsets.extend(read.map(|log| (log.task, log.offset)));
        let excess = self.offsets.len().saturating_sub(MAX_OFFSETS);
        let oldest = self.offsets.keys().copied().filter(|task| !is_answered(*task)).take(excess);
        for task in Vec::from_iter(oldest) {
            self.offsets.remove(&task);
            self.forgotten = self.forgotten.max(Some(task));
        }
        self
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(START)?;
        self.forgotten.iter().try_for_each(|task| write!(f, "-{task}"))?;
        self.offsets.iter().try_for_each(|(task, offset)| {
            write!(f, "_{task}-{offset}")?;
            self.log(*task).map_or(Ok(()), |log| write!(f, ".{log:x}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_that_returns_is_never_read_from_its_start_again() {
        let mut text = START.to_owned();
        for task in (1..=1000).map(TaskId) {
            let unread = TaskLog::unread(task, "h".parse().unwrap(), String::new(), false);
            let read = TaskLog { error: None, offset: 70, ..unread };
            text = Cursor::parse(&text).unwrap().advance(&[read], |_| true).to_string();
        }
        let cursor = Cursor::parse(&text).unwrap();
        assert!(text.len() < 4000, "{text}");
        assert!(
            (1..=1000).map(TaskId).all(|it| cursor.offset(it) == 70 || cursor.has_forgotten(it))
        );
        assert!((800..=1001).map(TaskId).all(|task| !cursor.has_forgotten(task)));
    }
}

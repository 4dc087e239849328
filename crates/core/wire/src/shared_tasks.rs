//! Encodes a host's tasks with what they have in common given once.
//!
//! A job's command, variables and secrets may come to a third of a MiB. Repeated for each of a few
//! hundred tasks, they would not fit a message, and their host would hear of no task at all.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tailbound_model::{JobId, TaskId};

use crate::TaskAssignment;

type Tasks = BTreeMap<TaskId, TaskAssignment>;

/// Tasks that differ only in their ids and indexes.
#[derive(Serialize, Deserialize)]
struct Alike<T> {
    first: T,
    tasks: Vec<(TaskId, u32)>,
}

/// For `#[serde(with)]`.
pub fn serialize<S: Serializer>(tasks: &Tasks, serializer: S) -> Result<S::Ok, S::Error> {
    let mut jobs = BTreeMap::<JobId, Vec<Alike<&TaskAssignment>>>::new();
    for (id, task) in tasks {
        let groups = jobs.entry(task.job).or_default();
        let is_like = |first: &TaskAssignment| {
            *first == TaskAssignment { index: first.index, ..task.clone() }
        };
        match groups.iter_mut().find(|group| is_like(group.first)) {
            Some(group) => group.tasks.push((*id, task.index)),
            None => groups.push(Alike { first: task, tasks: vec![(*id, task.index)] }),
        }
    }
    Vec::from_iter(jobs.into_values().flatten()).serialize(serializer)
}

/// For `#[serde(with)]`.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Tasks, D::Error> {
    let mut all = Tasks::new();
    for Alike { first, tasks } in Vec::<Alike<TaskAssignment>>::deserialize(deserializer)? {
        for (id, index) in tasks {
            if all.insert(id, TaskAssignment { index, ..first.clone() }).is_some() {
                return Err(D::Error::custom(format!("task {id} is listed twice")));
            }
        }
    }
    Ok(all)
}

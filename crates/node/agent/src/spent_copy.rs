//! A synced copy of every task's [`Spent`] in the data folder. A power cut or an emptied task folder takes
//! the task's own file, and the servers take no notice of a sum that has fallen.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tailbound_model::TaskId;
use tailbound_transport::write_private;
use tokio::task::JoinHandle;

use crate::spent::Spent;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sums {
    /// Another cluster gives the same ids to other tasks, and so may another epoch.
    cluster: String,
    epoch: u64,
    tasks: BTreeMap<TaskId, Spent>,
}

pub struct SpentCopy {
    file: PathBuf,
    /// Those of an earlier agent that no task has taken up yet.
    inherited: Sums,
    stored: Sums,
    writing: Option<JoinHandle<()>>,
}

impl SpentCopy {
    pub fn load(data_dir: &Path, cluster: &str) -> Self {
        let file = data_dir.join("spent");
        let found = tailbound_codec::decode::<Sums>(&fs::read(&file).unwrap_or_default()).ok();
        let none = || Sums { cluster: cluster.into(), ..Sums::default() };
        let stored = found.filter(|it| it.cluster == cluster).unwrap_or_else(none);
        Self { file, inherited: stored.clone(), stored, writing: None }
    }

    /// What an earlier agent had counted for the task.
    pub fn take(&mut self, task: TaskId) -> Spent {
        self.inherited.tasks.remove(&task).unwrap_or_default()
    }

    pub fn has(&self, task: TaskId) -> bool {
        self.stored.tasks.contains_key(&task)
    }

    pub fn handle_assignment(&mut self, epoch: u64, is_assigned: impl Fn(&TaskId) -> bool) {
        let is_same_epoch = std::mem::replace(&mut self.inherited.epoch, epoch) == epoch;
        self.inherited.tasks.retain(|task, _| is_same_epoch && is_assigned(task));
    }

    /// Stores any change on another thread, since the disk may stall. Call it often.
    pub fn keep(&mut self, tasks: Vec<(TaskId, Spent)>) {
        let mut sums = self.inherited.clone();
        sums.tasks.extend(tasks.into_iter().filter(|(_, spent)| !spent.total().is_zero()));
        let is_news =
            sums != self.stored && !(sums.tasks.is_empty() && self.stored.tasks.is_empty());
        if !is_news || self.writing.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        let (file, bytes) = (self.file.clone(), tailbound_codec::encode(&sums));
        self.stored = sums;
        self.writing = Some(tokio::task::spawn_blocking(move || {
            // A keeper acts on a data folder that was deleted, so it may not be made again.
            if file.parent().is_some_and(Path::is_dir)
                && let Err(error) = write_private(&file, &bytes)
            {
                tracing::warn!(%error, "cannot store a copy of the tasks' CPU times");
            }
        }));
    }
}

#[tokio::test]
async fn a_sum_is_inherited_only_by_the_same_task_of_the_same_cluster_and_epoch() {
    let (data, used) = (tempfile::tempdir().unwrap(), std::time::Duration::from_secs(3));
    let mut first = SpentCopy::load(data.path(), "ours");
    first.handle_assignment(1, |_| true);
    first.keep(vec![(TaskId(7), Spent::default().with(1, used))]);
    first.writing.unwrap().await.unwrap();
    let cases = [("ours", 1, true), ("theirs", 1, true), ("ours", 2, true), ("ours", 1, false)];
    let totals = cases.map(|(cluster, epoch, is_assigned)| {
        let mut next = SpentCopy::load(data.path(), cluster);
        next.handle_assignment(epoch, |_| is_assigned);
        next.take(TaskId(7)).total().as_secs()
    });
    assert_eq!(totals, [3, 0, 0, 0]);
}

//! Stops the tasks that have outlived their `timeout`, while there is no agent at work to do it.

use std::collections::BTreeMap;

use tailbound_isolation::Isolation;
use tailbound_model::{Mono, TaskId};

use super::runs;
use crate::{
    folder::{self, Folder},
    launch,
    record::Record,
    stopping,
};

/// When this keeper first saw that each was due to stop.
#[derive(Default)]
pub struct Overdue(BTreeMap<TaskId, Mono>);

impl Overdue {
    pub fn stop_all(&mut self, now: Mono, folder: &Folder, isolation: &Isolation) {
        let mut tasks = Vec::from_iter(folder::numbered(&folder.tasks()).into_iter().map(TaskId));
        tasks.retain(|task| folder.overran(*task).exists());
        self.0.retain(|task, _| tasks.contains(task));
        for task in tasks {
            if let Err(error) = self.stop(now, folder, isolation, task) {
                tracing::warn!(%task, "cannot stop a task at its timeout: {error:#}");
            }
        }
    }

    fn stop(
        &mut self,
        now: Mono,
        folder: &Folder,
        isolation: &Isolation,
        task: TaskId,
    ) -> anyhow::Result<()> {
        let Some(Record { memo, .. }) = Record::load(&folder.record(task))? else { return Ok(()) };
        let (group, template) =
            (isolation.task(launch::key(task, &memo.assignment)), &memo.assignment.template);
        match self.0.get(&task) {
            Some(asked) if now.since(*asked) >= template.stop_timeout => Ok(group.kill()?),
            Some(_) => Ok(()),
            None => {
                self.0.insert(task, now);
                if memo.asked.is_some() {
                    return Ok(());
                }
                let main = runs::launched(folder, task).filter(|it| !it.process.has_ended());
                let main = main.map(|it| it.process.pid);
                stopping::terminate(folder, &group, template.image.is_some(), main)
            }
        }
    }
}

//! Has the controller protect the reserved tasks that promises wait for.

use std::{collections::BTreeMap, sync::Arc};

use tailbound_controller::{Controller, Guaranteed, Reading, Use};
use tailbound_model::{Class, Mono, Target, TaskId};
use tailbound_requests::Calm;
use tailbound_wire::Assignment;
use tokio::sync::watch;

use crate::Watched;

#[derive(Default)]
struct Reserved {
    calm: Calm,
    /// The target that the controller has for it, and the start of its process that it was told of.
    held: Option<(Target, Mono)>,
}

pub(crate) struct Dependencies {
    assignments: watch::Receiver<Option<Arc<Assignment>>>,
    tasks: BTreeMap<TaskId, Reserved>,
}

impl Dependencies {
    pub fn new(assignments: watch::Receiver<Option<Arc<Assignment>>>) -> Self {
        Self { assignments, tasks: BTreeMap::new() }
    }

    /// Learns each reserved task's calm tail, and judges the requests of those that are relied on.
    pub fn prepare<'a>(
        &mut self,
        now: Mono,
        committed: impl Iterator<Item = &'a Watched>,
        reading: &mut Reading,
        controller: &mut Controller,
    ) {
        let assignment = self.assignments.borrow().clone();
        let is_shared = reading.jobs.values().any(|used| *used != Use::default());
        let mut before = std::mem::take(&mut self.tasks);
        for watched in committed.filter(|it| it.template.class == Class::Reserved) {
            let Watched { key, job_name, template, started, .. } = watched;
            let mut task = before.remove(&key.task).unwrap_or_default();
            let pieces = &mut reading.services.entry(key.task).or_default().pieces;
            task.calm.observe(now, pieces, is_shared);
            let reliance = assignment.as_ref().and_then(|it| it.tasks.get(&key.task)?.reliance);
            let target = reliance.map(|it| task.calm.target(it.target, task.held.map(|it| it.0)));
            let wanted = target.map(|target| (target, *started));
            if std::mem::replace(&mut task.held, wanted) != wanted {
                let spec = target.map(|target| Guaranteed {
                    job: key.job,
                    name: job_name.clone(),
                    targets: vec![target],
                    started: *started,
                    warmup: template.warmup,
                    promised: false,
                });
                match spec {
                    Some(spec) => controller.add_guaranteed(key.task, spec),
                    None => controller.remove(now, key.task),
                }
            }
            if let Some(target) = target {
                pieces.iter_mut().for_each(|piece| piece.judge(target));
            }
            self.tasks.insert(key.task, task);
        }
    }
}

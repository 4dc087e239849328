//! The tasks that are watched, with their requests by route, for whoever asks the agent.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_isolation::TaskKey;
use tailbound_model::{JobKey, TaskId};
use tailbound_requests::RouteBook;
use tailbound_sketch::Routes;
use tailbound_transport::clock;

use crate::Watched;

/// One task. It is listed for as long as the control thread holds it.
pub struct Registered {
    /// Its group.
    pub key: TaskKey,
    /// Its job's name.
    pub job_name: JobKey,
    book: Mutex<RouteBook>,
}

impl Registered {
    pub(crate) fn note(&self, routes: &Routes) {
        if !routes.0.is_empty() {
            self.book.lock().add(clock::now(), routes);
        }
    }

    /// As [`RouteBook::read`]. It works on a copy, so the control thread does not wait for it.
    pub fn routes(&self, period: Duration) -> (Routes, Duration) {
        let book = self.book.lock().clone();
        book.read(clock::now(), period)
    }
}

#[derive(Default)]
pub(crate) struct Register(Mutex<BTreeMap<TaskId, Weak<Registered>>>);

impl Register {
    /// A task that is started again keeps its entry.
    pub fn enter(&self, task: &Watched) -> Arc<Registered> {
        let mut all = self.0.lock();
        all.retain(|_, it| it.strong_count() > 0);
        let place = all.entry(task.key.task).or_default();
        let entry = place.upgrade().unwrap_or_else(|| {
            let book = Mutex::new(RouteBook::new(clock::now()));
            Arc::new(Registered { key: task.key, job_name: task.job_name.clone(), book })
        });
        *place = Arc::downgrade(&entry);
        entry
    }

    pub fn list(&self) -> Vec<Arc<Registered>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }
}

//! Keeps what was made of each service's endpoints, until a change touches that service.

use std::{collections::HashMap, sync::Arc};

use tailbound_ledger::{Job, Ledger, Standing};
use tailbound_model::{JobId, JobKey};

use crate::Silences;

/// A cache over [`crate::Survey::endpoints`]. The list of a service with a replica on a doubtful host
/// also rests on measurements, and is never kept.
pub struct Listed<T> {
    ledger: Ledger,
    silences: Arc<Silences>,
    kept: HashMap<JobId, (Arc<Job>, T)>,
}

impl<T> Default for Listed<T> {
    fn default() -> Self {
        let (ledger, silences, kept) = Default::default();
        Self { ledger, silences, kept }
    }
}

impl<T: Clone> Listed<T> {
    /// Moves on to `ledger`, unless it has seen a later one.
    pub fn follow(&mut self, ledger: &Ledger) {
        if ledger.version() > self.ledger.version() {
            let earlier = std::mem::replace(&mut self.ledger, ledger.clone());
            if !self.kept.is_empty() {
                ledger
                    .replicas_touched_since(&earlier)
                    .iter()
                    .for_each(|job| drop(self.kept.remove(job)));
            }
        }
    }

    /// The same, and moves on to `silences`.
    pub fn advance(&mut self, ledger: &Ledger, silences: &Arc<Silences>) {
        self.follow(ledger);
        if !Arc::ptr_eq(&std::mem::replace(&mut self.silences, silences.clone()), silences) {
            let hosts = silences.doubted().filter_map(|name| self.ledger.host_named(name.as_str()));
            hosts
                .flat_map(|host| host.tasks.values())
                .for_each(|it| drop(self.kept.remove(&it.job)));
        }
    }

    /// What is kept of a job, as of the last [`Self::advance`].
    pub fn get(&self, name: &JobKey) -> Option<T> {
        let job = self.ledger.shared_job(name.as_str())?;
        let (then, made) = self.kept.get(&job.id)?;
        Arc::ptr_eq(then, job).then(|| made.clone())
    }

    /// Keeps what was `made` of a job from `ledger` and `silences`, if it still holds and can be kept.
    pub fn offer(&mut self, name: &JobKey, ledger: &Ledger, silences: &Arc<Silences>, made: &T) {
        if ledger.version() == self.ledger.version()
            && Arc::ptr_eq(silences, &self.silences)
            && let Some(job) = self.ledger.shared_job(name.as_str())
            // An entry goes when one of its replicas does.
            && !job.live.is_empty()
            && ledger.tasks_of(job).all(|(task, host)| !task.batch && host.standing == Standing::Present && !silences.doubts(host.name()))
        {
            self.kept.insert(job.id, (job.clone(), made.clone()));
        }
    }
}

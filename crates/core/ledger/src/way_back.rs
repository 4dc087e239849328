//! The room that a smaller program has freed, and that its rollback would need again.
//!
//! It is in no host's books, so best-effort work uses it. The planner gives it to no other committed work.

use imbl::OrdMap;
use tailbound_model::{JobId, JobSpec, Resources, TaskId};

use crate::{Host, HostId, Job, Ledger, Release, Rollout};

/// Where the replicas of a larger program ran: each one's revision, place and size.
pub(crate) type Vacated = OrdMap<(HostId, JobId, TaskId), (u32, u32, Resources)>;

/// Whether a replica of `next` asks for less than one of `before`.
fn is_smaller(next: &JobSpec, before: &JobSpec) -> bool {
    let rate = |it: &JobSpec| it.template.promise.as_ref().map(|it| it.rate);
    !next.template.class.is_committed()
        || !before.size().fits(next.size())
        || rate(next) < rate(before)
}

impl Ledger {
    /// Notes where `job` runs, if `next` is a smaller program and the present one is its way back.
    pub(crate) fn note_way_back(&mut self, job: &Job, next: &Release) {
        if self.cluster_version() < 4
            || !job.class().is_committed()
            || !is_smaller(&next.spec, job.spec())
        {
            return;
        }
        self.forget_way_back(job.id);
        let tasks = self.tasks_of(job).filter(|(task, _)| job.is_current(task));
        let rooms =
            tasks.map(|(it, _)| ((it.host, it.job, it.id), (it.revision, it.index, it.size)));
        let rooms = Vec::from_iter(rooms);
        self.progress.vacated.extend(rooms);
    }

    pub(crate) fn forget_way_back(&mut self, job: JobId) {
        let all = &mut self.progress.vacated;
        for key in Vec::from_iter(all.keys().filter(|it| it.1 == job).copied()) {
            all.remove(&key);
        }
    }

    /// Whether the job may yet be rolled back with no client asking for it.
    fn may_go_back(&self, job: &Job) -> bool {
        let is_late = job.has_volumes() && !self.is_watched(job);
        match job.rollout {
            Rollout::Failed => true,
            Rollout::Complete if is_late => false,
            Rollout::Complete | Rollout::Rolling | Rollout::RollingBack => self.is_on_trial(job),
        }
    }

    /// The free room on `host` that is held for the rollbacks of other jobs than `except`, with each job.
    pub fn held_room(&self, host: &Host, except: JobId) -> Vec<(JobId, Resources)> {
        let all = (host.id, JobId(0), TaskId(0))..=(host.id, JobId(u64::MAX), TaskId(u64::MAX));
        let rooms = Vec::from_iter(self.progress.vacated.range(all));
        let held = rooms.chunk_by(|a, b| a.0.1 == b.0.1).filter_map(|rooms| {
            let job =
                self.job(rooms[0].0.1).filter(|it| it.id != except && self.may_go_back(it))?;
            let back = job.previous_template()?;
            let needed = rooms.iter().map(|(_, it)| **it).filter(|(revision, index, _)| {
                *revision == back.revision && *index < job.current.replicas
            });
            let needed: Resources = needed.map(|(.., size)| size).sum();
            let own = host.tasks.values().filter(|it| it.job == job.id);
            Some((job.id, needed - own.map(|it| it.charge).sum()))
        });
        held.filter(|(_, room)| *room != Resources::default()).collect()
    }
}

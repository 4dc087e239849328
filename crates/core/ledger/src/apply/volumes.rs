//! The rule that binds a replica to its volumes, and the steps that orders and reports share.

use tailbound_model::{JobId, JobKey, JobSpec, TaskId, TaskState};
use tailbound_wire::{Evidence, ReadOrder, Seal, Source, VolumeId};

use crate::{
    Afterwards, Conflict, Event, EventKind, Host, HostId, Intent, Job, Ledger, Refusal, Rollout,
    Standing, Task, Volume,
    copy::{CopyState, Move, OnDisk},
};

/// Several for each service task of the largest cell.
pub(super) const MAX_VOLUMES: usize = 500_000;

impl Ledger {
    pub(super) fn check_volume_room(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let has_none = |replica: &u32| self.volumes.home(&spec.name, *replica).is_none();
        let replicas = if spec.template.volumes.is_empty() { 0 } else { spec.shape.count() };
        if let Some(reason) = (0..replicas).find_map(|it| self.bars_new_volumes(&spec.name, it)) {
            return Err(Refusal::InUse(reason));
        }
        match (0..replicas).filter(has_none).count() {
            more @ 1.. if self.volumes.len() + more > MAX_VOLUMES => Err(Refusal::Limit(format!(
                "a cluster keeps the volumes of at most {MAX_VOLUMES} replicas; see `tailbound volume list`"
            ))),
            _ => Ok(()),
        }
    }

    /// A replica with volumes is granted only where they are, and only behind the task that has them.
    pub(super) fn check_home(
        &self,
        job: &Job,
        (index, host): (u32, &Host),
        awaited: Option<TaskId>,
    ) -> Result<(), Conflict> {
        if job.has_volumes() && self.bars_new_volumes(job.name(), index).is_some() {
            return Err(Conflict::Job);
        }
        let home = job.has_volumes().then(|| self.volumes.home(job.name(), index)).flatten();
        let Some(home) = home else { return Ok(()) };
        let is_rival = |task: &Task| {
            awaited.is_none_or(|awaited| task.id != awaited && task.intent != Intent::Wait(awaited))
        };
        match home.host == host.id {
            false => Err(Conflict::Host),
            true if self.users_of(home).any(is_rival) => Err(Conflict::Task),
            true => Ok(()),
        }
    }

    /// Gives a new task its replica's volumes, which are made on its host if it has none.
    pub(super) fn bind_volumes(&mut self, task: &Task) -> Option<u64> {
        let job = self.job(task.job).filter(|job| job.has_volumes())?;
        let (name, wanted) = (job.name().clone(), job.spec().template.volumes.clone());
        let mut volume = self.volumes.home(&name, task.index).cloned().unwrap_or_else(|| {
            let id = self.next_volume_id(&name, task.index);
            let (names, on_disk, state) = (Vec::new(), OnDisk::Unmade, CopyState::Current);
            let used_in = self.volumes.last_used_in(&name, task.index);
            let volume = Volume {
                is_missing: false,
                id,
                host: task.host,
                names,
                on_disk,
                state,
                used_in,
                evidence: Evidence::default(),
            };
            self.record_volume(&volume, "were created");
            volume
        });
        volume.names.extend(wanted);
        volume.names.sort_unstable();
        volume.names.dedup();
        let serial = volume.id.serial;
        if volume.state == CopyState::ScaledAway {
            volume.state = CopyState::Current;
        }
        self.volumes.put(if self.awaits_resume() { volume } else { volume.confirmed() });
        Some(serial)
    }

    /// Notes which homes a job's new version leaves behind. `lowered_from` is the count that a user
    /// had given before, if this version is a user's too. A rollback takes back whatever word lowered it.
    pub(super) fn note_replica_count(&mut self, job: JobId, lowered_from: u32) {
        let job = &self.jobs[&job];
        let (count, has_volumes) = (job.current.replicas, job.has_volumes());
        let goes_back = job.rollout == Rollout::RollingBack && self.cluster_version() >= 4;
        let changed = self.volumes.of(job.name(), None).filter_map(|it| match it.state {
            CopyState::Current if has_volumes && (count..lowered_from).contains(&it.id.replica) => {
                Some(it.in_state(CopyState::ScaledAway))
            }
            CopyState::ScaledAway if goes_back || it.id.replica < count => {
                Some(it.in_state(CopyState::Current))
            }
            _ => None,
        });
        Vec::from_iter(changed).into_iter().for_each(|it| self.volumes.put(it));
    }

    /// A name above every one that the replica has.
    pub(super) fn next_volume_id(&self, job: &JobKey, replica: u32) -> VolumeId {
        let newest = self.volumes.of(job, Some(replica)).next_back();
        let serial = newest.map_or(0, |newest| newest.id.serial.saturating_add(1));
        VolumeId { job: job.clone(), replica, serial: serial.max(self.stamp.wall.0) }
    }

    /// Notes that a task has run. Its host lets that happen only on a copy that it has accepted.
    pub(super) fn note_volumes_used(&mut self, task: &Task) {
        let id = self.jobs[&task.job].volume_of(task);
        let Some(volume) = id.and_then(|id| self.volumes.get(&id, task.host)) else { return };
        let mut used = Volume { on_disk: OnDisk::Made, ..volume.unaccepted() };
        if used.is_arriving() {
            self.release_source(&used, true);
            used = used.with_arrival(None);
        }
        self.update(used);
    }

    /// Keeps the later seal. The agent that sent it remembers it, so only the next one need be told.
    pub(super) fn take_seal(&mut self, host: HostId, (id, seal): &(VolumeId, Seal)) {
        let Some(volume) = self.volumes.get(id, host) else { return };
        // An agent that names its seals has not checked one that lacks a name. After a restore, the
        // known seal may be too old to check it by.
        let is_old = seal.folder.is_none() && self.host(host).hello.version < 4;
        if self.cluster_version() >= 4
            && !(is_old || volume.is_unconfirmed())
            && volume.evidence.disowns(seal, id, volume.moved_from())
        {
            return;
        }
        let Evidence { seal: known, accepted } = &volume.evidence;
        if known.as_ref().is_none_or(|known| known.rank() < seal.rank()) {
            let accepted = accepted.filter(|it| *it > seal.accepted);
            let evidence = Evidence { seal: Some(seal.clone().into()), accepted };
            self.volumes.put(Volume { evidence, ..volume.clone() });
        }
    }

    /// Passes what `host` has read for the move's last `order` on to the host of the copy.
    pub(super) fn take_source(&mut self, host: HostId, (order, source): &(ReadOrder, Source)) {
        let copy = self.volumes.get(&order.id, host).and_then(|it| self.volumes.copy_of(it));
        if let Some(copy) = copy
            && let Some(&Move { from, source: Source::Reading, ordered }) = copy.arrival()
            && ordered == order.ordered
            && matches!(source, Source::Read(_) | Source::Unreadable(_))
        {
            self.update(copy.with_arrival(Some(Move { from, source: source.clone(), ordered })));
        }
    }

    /// Ends a source's part in the move to `copy`. Unless that was verified, it may be the only data.
    pub(super) fn release_source(&mut self, copy: &Volume, is_verified: bool) {
        let source =
            self.volumes.of(&copy.id.job, Some(copy.id.replica)).find(|it| copy.is_copy_of(it));
        if let Some(source) = source
            && let CopyState::Source { is_removed } = source.state
        {
            self.update(source.in_state(match (is_verified, is_removed) {
                (true, true) => CopyState::Removing,
                (true, false) => CopyState::Unused,
                (false, _) => CopyState::Spare,
            }));
        }
    }

    /// Stores a changed entry. What a host is told of one folder may depend on the replica's others.
    pub(super) fn update(&mut self, volume: Volume) {
        if self.volumes.get(&volume.id, volume.host) != Some(&volume) {
            let all = self.volumes.of(&volume.id.job, Some(volume.id.replica));
            let hosts = Vec::from_iter(all.map(|it| it.host).chain([volume.host]));
            self.volumes.put(volume);
            hosts.into_iter().for_each(|host| self.reassign(host));
        }
    }

    /// Takes an entry off the books.
    pub(super) fn strike(&mut self, volume: &Volume) {
        self.reassign(volume.host);
        self.volumes.remove(&volume.id, volume.host);
    }

    /// Takes a replica off its home. On a silent host the operator's word stands for its end.
    pub(super) fn leave(&mut self, home: &Volume, what: &str, state: CopyState) {
        let reason = format!("its volumes {what}");
        for task in self.users_of(home).map(Task::reference).collect::<Vec<_>>() {
            match self.host(home.host).standing {
                Standing::Present => self.stop_task(task, Afterwards::Nothing, Some(&reason)),
                _ => self.finish_task(task, TaskState::Lost, Some(&reason)),
            }
        }
        self.record_volume(home, what);
        self.release_source(home, false);
        self.update(home.in_state(state));
    }

    pub(super) fn record_volume(&mut self, Volume { id, host, .. }: &Volume, what: &str) {
        let event = Event::new(EventKind::Volume).job(&id.job).host(self.host(*host).name());
        self.record(event.because(&*format!("the volumes of replica {} {what}: {id}", id.replica)));
    }
}

pub(super) fn no_volumes(job: &JobKey, replica: Option<u32>) -> Refusal {
    let whose = replica.map_or(job.to_string(), |replica| format!("replica {replica} of {job}"));
    Refusal::NoVolumes(whose)
}

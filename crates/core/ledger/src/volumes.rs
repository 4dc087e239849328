//! Which host has the volumes of which replica. An entry outlives its job.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobKey, Mono};
use tailbound_wire::{ReadOrder, Removal, Source, VolumeDisk, VolumeId, VolumeUse};

use crate::{
    Host, HostId, Job, Ledger, Rollout, Standing, Task, Volume, VolumeRole,
    copy::{CopyState, Move, OnDisk},
};

/// What an operator wants done with a job's volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum VolumeOrder {
    /// Deletes those of `replica`, or of all, or only the `unused` of them: see
    /// [`Volume::is_unused`]. It is refused if a task has one, or the job needs one.
    Remove { replica: Option<u32>, unused: bool },
    /// Lets `replica` start again with empty volumes, on any host. Its present ones become spare.
    Abandon { replica: u32 },
    /// Says that the folder of `replica`, or its earlier one with this `serial`, is now on host `to`.
    /// The replica starts there only if the copy equals its source, or is to be taken `unverified`.
    Move { replica: u32, to: HostName, serial: Option<u64>, unverified: bool },
    /// Deletes the spare of `replica` that has this `serial`. If several have, `host` says which.
    RemoveSpare { replica: u32, serial: u64, host: Option<HostName> },
    /// Lets `replica` start once on whatever its folder holds, though that differs from its seal.
    Accept { replica: u32 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volumes {
    all: OrdMap<(VolumeId, HostId), Volume>,
    by_host: OrdMap<HostId, OrdSet<VolumeId>>,
    /// What each host last said, besides which folders it has.
    pub(crate) reports: OrdMap<HostId, HostReport>,
    /// What hosts have marked this cluster's folders with, under any of its authorities.
    pub(crate) marks: OrdSet<String>,
}

/// What a host last said about its volumes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HostReport {
    /// The epoch in which it did.
    pub epoch: u64,
    /// Where it keeps them.
    pub parent: Option<String>,
    /// The folders that a process has there which is no task of this ledger.
    pub lingering: Vec<VolumeId>,
    /// Its last question about its orders to delete, which they repeat as the answer.
    pub question: Mono,
    /// Where the disk that holds `parent` is mounted, or nothing.
    #[serde(default)]
    pub mount_point: String,
}

impl Volumes {
    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    pub(crate) fn get(&self, id: &VolumeId, host: HostId) -> Option<&Volume> {
        self.all.get(&(id.clone(), host))
    }

    pub(crate) fn put(&mut self, volume: Volume) {
        self.by_host.entry(volume.host).or_default().insert(volume.id.clone());
        self.all.insert((volume.id.clone(), volume.host), volume);
    }

    pub(crate) fn remove(&mut self, id: &VolumeId, host: HostId) {
        self.by_host.entry(host).or_default().remove(id);
        self.all.remove(&(id.clone(), host));
    }

    pub(crate) fn on(&self, host: HostId) -> impl Iterator<Item = &Volume> {
        self.by_host.get(&host).into_iter().flatten().filter_map(move |id| self.get(id, host))
    }

    /// Those of one replica, or of all.
    pub(crate) fn of<'a>(
        &'a self,
        job: &JobKey,
        replica: Option<u32>,
    ) -> impl DoubleEndedIterator<Item = &'a Volume> + use<'a> {
        let key = |replica, serial, host| (VolumeId { job: job.clone(), replica, serial }, host);
        let first = key(replica.unwrap_or(0), 0, HostId(0));
        let last = key(replica.unwrap_or(u32::MAX), u64::MAX, HostId(u32::MAX));
        self.all.range(first..=last).map(|(_, volume)| volume)
    }

    pub(crate) fn home(&self, job: &JobKey, replica: u32) -> Option<&Volume> {
        self.of(job, Some(replica)).find(|volume| volume.role() == VolumeRole::Home)
    }

    /// The last epoch in which the replica is known to have run on any folder.
    pub(crate) fn last_used_in(&self, job: &JobKey, replica: u32) -> u64 {
        self.of(job, Some(replica)).map(|it| it.used_in).max().unwrap_or(0)
    }

    /// The home that is arriving as a copy of `source`.
    pub(crate) fn copy_of(&self, source: &Volume) -> Option<&Volume> {
        self.home(&source.id.job, source.id.replica).filter(|home| home.is_copy_of(source))
    }
}

impl Job {
    /// Whether its present version has volumes.
    pub fn has_volumes(&self) -> bool {
        !self.spec().template.volumes.is_empty()
    }

    /// The folder that one of its live tasks was given.
    pub(crate) fn volume_of(&self, task: &Task) -> Option<VolumeId> {
        Some(VolumeId { job: self.name().clone(), replica: task.index, serial: task.volume? })
    }
}

impl Ledger {
    /// The only host on which this replica of the job's present version may run, if there is one.
    pub fn home_of(&self, job: &Job, replica: u32) -> Option<&Host> {
        let home = job.has_volumes().then(|| self.volumes.home(job.name(), replica))??;
        Some(self.host(home.host))
    }

    /// Whether a version that is being declared may leave this place empty for now. A rollback must
    /// not wait for a host that one replica is bound to.
    pub fn may_stay_empty(&self, job: &Job, replica: u32) -> bool {
        job.rollout == Rollout::RollingBack
            && self.home_of(job, replica).is_some_and(|home| home.standing != Standing::Present)
    }

    /// Every volume from `first` on, in order of job, replica, age and host.
    pub fn volumes_from(&self, first: Option<(VolumeId, HostId)>) -> impl Iterator<Item = &Volume> {
        let start = first.map_or(std::ops::Bound::Unbounded, std::ops::Bound::Included);
        self.volumes.all.range((start, std::ops::Bound::Unbounded)).map(|(_, volume)| volume)
    }

    /// The path of its folder, once its host has said where it keeps them.
    pub fn volume_path(&self, volume: &Volume) -> Option<String> {
        let parent = self.volumes.reports.get(&volume.host)?.parent.as_ref()?;
        Some(format!("{parent}/{}", volume.folder()))
    }

    pub(crate) fn volume_disk(&self, host: HostId) -> Option<Box<VolumeDisk>> {
        let report = self.volumes.reports.get(&host).filter(|it| !it.mount_point.is_empty())?;
        let (parent, mount_point) = (report.parent.clone()?, report.mount_point.clone());
        Some(VolumeDisk { parent, mount_point }.into())
    }

    /// Whether a move that has not ended copied it. It may then be the only whole copy.
    pub fn is_source(&self, volume: &Volume) -> bool {
        self.volumes.copy_of(volume).is_some()
    }

    /// The folders that `host` is told to delete.
    pub(crate) fn deletions_on(&self, host: HostId) -> impl Iterator<Item = Removal> {
        let answers = self.volumes.reports.get(&host).map(|it| it.question).unwrap_or_default();
        let doomed = self.volumes.on(host).filter(|it| it.state == CopyState::Removing);
        doomed.flat_map(Volume::folders).map(move |id| Removal { id, answers })
    }

    /// The folders that `host` is told to checksum.
    pub(crate) fn sources_on(&self, host: HostId) -> impl Iterator<Item = ReadOrder> {
        let left = self.volumes.on(host).filter(|it| it.role() != VolumeRole::Home);
        left.filter_map(|it| {
            let Move { source, ordered, .. } = self.volumes.copy_of(it)?.arrival()?;
            (*source == Source::Reading).then(|| ReadOrder {
                id: it.id.clone(),
                ordered: *ordered,
                evidence: it.evidence.clone(),
            })
        })
    }

    pub(crate) fn volume_use(&self, id: VolumeId, host: HostId) -> VolumeUse {
        let volume = self.volumes.get(&id, host);
        let source = volume.and_then(Volume::arrival).map(|it| &it.source);
        VolumeUse {
            must_exist: volume.is_none_or(|it| it.on_disk != OnDisk::Unmade),
            moved_from: volume.map(|it| it.moved_from().to_vec()).unwrap_or_default(),
            held: volume.is_some_and(|it| self.is_held(it)),
            source: source.filter(|it| **it != Source::InPlace).cloned(),
            evidence: volume.map(|it| it.evidence.clone()).unwrap_or_default(),
            id,
        }
    }

    /// The hosts that have ever had an entry. None leaves the list, so its length tells of a change.
    pub fn volume_hosts(&self) -> impl ExactSizeIterator<Item = &Host> {
        self.volumes.by_host.keys().map(|host| self.host(*host))
    }

    /// Whether the host has told of its folders in this epoch.
    pub(crate) fn has_reported_volumes(&self, host: HostId) -> bool {
        self.volumes.reports.get(&host).is_some_and(|it| it.epoch == self.version.epoch)
    }

    /// Whether nothing may be launched on it until volumes are resumed.
    pub fn is_held(&self, volume: &Volume) -> bool {
        self.awaits_resume() && volume.is_unconfirmed()
    }

    /// Why this replica, if it has no volumes, cannot be given new ones now.
    pub fn bars_new_volumes(&self, job: &JobKey, replica: u32) -> Option<String> {
        if !self.awaits_resume() || self.volumes.home(job, replica).is_some() {
            return None;
        }
        let found = self.volumes.of(job, Some(replica)).rfind(|it| it.was_found());
        let other_way = found.map_or(String::new(), |it| {
            format!(
                ", or use the copy that was found with `tailbound volume move {job} --replica \
                 {replica} --to {} --copy {}`",
                self.host(it.host).name(),
                it.id.serial
            )
        });
        Some(format!(
            "the cluster was restored, and replica {replica} of {job} may have volumes that it does \
             not know of; when every host is back, run `tailbound volume resume`{other_way}"
        ))
    }

    /// The live tasks that were given it, newest first. All but the oldest wait.
    pub fn users_of<'a>(&'a self, volume: &'a Volume) -> impl Iterator<Item = &'a Task> {
        let VolumeId { job, replica, serial } = &volume.id;
        let tasks = self.host(volume.host).tasks.values().rev().map(|task| &**task);
        tasks.filter(move |task| {
            (task.volume, task.index) == (Some(*serial), *replica)
                && self.jobs[&task.job].name() == job
        })
    }

    /// Whether a replica runs on it, or is wanted and would.
    pub fn is_needed(&self, volume: &Volume) -> bool {
        let wanted = self.job_named(volume.id.job.as_str()).is_some_and(|job| {
            !job.stopped && job.has_volumes() && volume.id.replica < job.current.replicas
        });
        wanted && volume.role() == VolumeRole::Home
            || self.users_of(volume).any(|task| !task.is_stopping())
    }
}

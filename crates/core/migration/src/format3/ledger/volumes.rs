use crate::format3::model::{HostName, JobId, JobName};
use crate::format3::wire::{Phase, Source, VolumeId};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Host, HostId, Job, Ledger, Rollout, Standing, Task};
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    pub id: VolumeId,
    pub host: HostId,
    pub names: Vec<String>,
    pub role: VolumeRole,
    pub made: bool,
}

impl Volume {
    pub(crate) fn key(&self) -> (VolumeId, HostId) {
        (self.id.clone(), self.host)
    }
    pub(crate) fn was_found(&self) -> bool {
        self.names.is_empty()
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeRole {
    Home,
    Spare,
    Removing,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VolumeOrder {
    Remove { replica: Option<u32>, unused: bool },
    Abandon { replica: u32 },
    Move { replica: u32, to: HostName, serial: Option<u64> },
    RemoveSpare { replica: u32, serial: u64, host: Option<HostName> },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volumes {
    all: OrdMap<(VolumeId, HostId), Volume>,
    by_host: OrdMap<HostId, OrdSet<VolumeId>>,
    pub(crate) parents: OrdMap<HostId, String>,
}
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub moved_from: OrdMap<(VolumeId, HostId), Vec<u64>>,
    pub sources: OrdMap<(VolumeId, HostId), ((VolumeId, HostId), Source)>,
    pub outdated: OrdSet<(VolumeId, HostId)>,
    pub restored_at: u64,
    pub upgraded_at: Option<u64>,
    pub is_searching: bool,
    pub reported: OrdSet<HostId>,
    pub lingering: OrdMap<HostId, Vec<VolumeId>>,
    pub unsure: OrdSet<(VolumeId, HostId)>,
    pub mark: Option<String>,
    pub former_marks: OrdSet<String>,
    pub untried: OrdSet<(VolumeId, HostId)>,
    pub stopping_forgotten: OrdSet<HostId>,
    pub counted: OrdSet<JobId>,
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
    pub(crate) fn of<'a>(
        &'a self,
        job: &JobName,
        replica: Option<u32>,
    ) -> impl DoubleEndedIterator<Item = &'a Volume> + use<'a> {
        let key = |replica, serial, host| (VolumeId { job: job.clone(), replica, serial }, host);
        let first = key(replica.unwrap_or(0), 0, HostId(0));
        let last = key(replica.unwrap_or(u32::MAX), u64::MAX, HostId(u32::MAX));
        self.all.range(first..=last).map(|(_, volume)| volume)
    }

    pub(crate) fn home(&self, job: &JobName, replica: u32) -> Option<&Volume> {
        self.of(job, Some(replica)).find(|volume| volume.role == VolumeRole::Home)
    }
}

impl Job {
    pub fn has_volumes(&self) -> bool {
        !self.spec().template.volumes.is_empty()
    }
    pub(crate) fn volume_of(&self, task: &Task) -> Option<VolumeId> {
        Some(VolumeId { job: self.name().clone(), replica: task.index, serial: task.volume? })
    }
}

impl Ledger {
    pub fn home_of(&self, job: &Job, replica: u32) -> Option<&Host> {
        let home = job.has_volumes().then(|| self.volumes.home(job.name(), replica))??;
        Some(self.host(home.host))
    }
    pub fn may_stay_empty(&self, job: &Job, replica: u32) -> bool {
        job.rollout == Rollout::RollingBack
            && self.home_of(job, replica).is_some_and(|home| home.standing != Standing::Present)
    }
    pub fn volumes_from(&self, first: Option<(VolumeId, HostId)>) -> impl Iterator<Item = &Volume> {
        let start = first.map_or(std::ops::Bound::Unbounded, std::ops::Bound::Included);
        self.volumes.all.range((start, std::ops::Bound::Unbounded)).map(|(_, volume)| volume)
    }
    pub(crate) fn folder_of(&self, volume: &Volume) -> VolumeId {
        self.folders_of(volume).last().unwrap_or_else(|| volume.id.clone())
    }

    pub(crate) fn moved_from(&self, volume: &Volume) -> &[u64] {
        self.added.volumes.moved_from.get(&volume.key()).map_or(&[], Vec::as_slice)
    }
    pub(crate) fn folders_of(&self, volume: &Volume) -> impl Iterator<Item = VolumeId> {
        let earlier = self.moved_from(volume).iter();
        let earlier = earlier.map(|&serial| VolumeId { serial, ..volume.id.clone() });
        std::iter::once(volume.id.clone()).chain(earlier)
    }
    pub(crate) fn deletions_of(&self, volume: &Volume) -> impl Iterator<Item = VolumeId> {
        let is_source = || {
            let home = self.volumes.home(&volume.id.job, volume.id.replica);
            let sources = home.map_or(&[][..], |home| self.moved_from(home));
            let untried = home.filter(|home| self.added.volumes.untried.contains(&home.key()));
            self.folders_of(volume)
                .any(|id| sources.contains(&id.serial) || untried.is_some_and(|it| it.id == id))
        };
        let is_due = volume.role == VolumeRole::Removing && !is_source();
        is_due.then(|| self.folders_of(volume)).into_iter().flatten()
    }
    pub(crate) fn doubt_moves_of_format_2(&mut self) {
        let runs = |task: &Task| matches!(task.phase, Some(Phase::Running { .. }));
        let homes = self.volumes_from(None).filter(|it| it.role == VolumeRole::Home);
        let untried = homes.filter(|home| {
            let mut copies = self.volumes.of(&home.id.job, Some(home.id.replica));
            copies.any(|it| it.id == home.id && it.host != home.host)
                && !self.users_of(home).any(runs)
        });
        self.added.volumes.untried = untried.map(Volume::key).collect();
    }

    pub(crate) fn uncounted_on(
        &self,
        host: HostId,
    ) -> impl Iterator<Item = (&VolumeId, &(VolumeId, HostId))> {
        self.added.volumes.sources.iter().filter_map(move |(copy, ((id, on), source))| {
            (*on == host && *source == Source::Counting).then_some((id, copy))
        })
    }
    pub fn awaits_resume(&self) -> bool {
        self.added.volumes.is_searching
    }
    pub(crate) fn unreported_hosts(&self) -> impl Iterator<Item = &Host> {
        self.hosts_after("").filter(|host| !self.added.volumes.reported.contains(&host.id))
    }

    pub(crate) fn is_unsure(&self, volume: &Volume) -> bool {
        self.added.volumes.unsure.contains(&volume.key())
    }
    pub fn bars_new_volumes(&self, job: &JobName, replica: u32) -> Option<String> {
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
    pub fn users_of<'a>(&'a self, volume: &'a Volume) -> impl Iterator<Item = &'a Task> {
        let VolumeId { job, replica, serial } = &volume.id;
        let tasks = self.host(volume.host).tasks.values().rev().map(|task| &**task);
        tasks.filter(move |task| {
            (task.volume, task.index) == (Some(*serial), *replica)
                && self.jobs[&task.job].name() == job
        })
    }
    pub fn is_needed(&self, volume: &Volume) -> bool {
        let wanted = self.job_named(volume.id.job.as_str()).is_some_and(|job| {
            !job.stopped && job.has_volumes() && volume.id.replica < job.current.replicas
        });
        wanted && volume.role == VolumeRole::Home
            || self.users_of(volume).any(|task| !task.is_stopping())
    }
}

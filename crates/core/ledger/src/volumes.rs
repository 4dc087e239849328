//! Which host has the volumes of which replica. An entry outlives its job.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId, JobName};
use tailbound_wire::{Phase, Source, VolumeId, VolumeUse};

use crate::{Host, HostId, Job, Ledger, Rollout, Standing, Task};

/// One replica's volumes on one host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    /// The folder.
    pub id: VolumeId,
    /// Where it is.
    pub host: HostId,
    /// The volumes that any version of the job has had in it, in order.
    pub names: Vec<String>,
    /// What it is for.
    pub role: VolumeRole,
    /// Whether its host has had the folder.
    pub made: bool,
}

impl Volume {
    pub(crate) fn key(&self) -> (VolumeId, HostId) {
        (self.id.clone(), self.host)
    }

    /// Whether it only turned up on its host, and no task of this ledger was ever given it.
    pub(crate) fn was_found(&self) -> bool {
        self.names.is_empty()
    }
}

/// What a [`Volume`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeRole {
    /// The replica runs here or nowhere. It has at most one such.
    Home,
    /// The replica has left it behind.
    Spare,
    /// Its host is told to delete it.
    Removing,
}

/// What an operator wants done with a job's volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum VolumeOrder {
    /// Deletes those of `replica`, or of all, or only the `unused` of them: spares, and those of
    /// replicas that were scaled away. It is refused if a task has one, or the job needs one.
    Remove { replica: Option<u32>, unused: bool },
    /// Lets `replica` start again with empty volumes, on any host. Its present ones become spare.
    Abandon { replica: u32 },
    /// Says that the folder of `replica`, or its earlier one with this `serial`, is now on host `to`.
    Move { replica: u32, to: HostName, serial: Option<u64> },
    /// Deletes the spare of `replica` that has this `serial`. If several have, `host` says which.
    RemoveSpare { replica: u32, serial: u64, host: Option<HostName> },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volumes {
    all: OrdMap<(VolumeId, HostId), Volume>,
    by_host: OrdMap<HostId, OrdSet<VolumeId>>,
    /// Where each host keeps them, once it has said.
    pub(crate) parents: OrdMap<HostId, String>,
}

/// What is known of volumes besides their entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// For a moved folder that its host is not known to have renamed: the serials under which it may
    /// lie, newest first.
    pub moved_from: OrdMap<(VolumeId, HostId), Vec<u64>>,
    /// For a moved folder on which no task has run yet: the one that it is a copy of.
    pub sources: OrdMap<(VolumeId, HostId), ((VolumeId, HostId), Source)>,
    /// Copies that may be older than a folder of the same name on another host.
    pub outdated: OrdSet<(VolumeId, HostId)>,
    /// The index of the last entry before the latest restore.
    pub restored_at: u64,
    /// The index of the last entry of format 2, in which a replica could return to a lower serial.
    pub upgraded_at: Option<u64>,
    /// Set from a restore until an operator resumes.
    pub is_searching: bool,
    /// The hosts that have told of their folders since that restore.
    pub reported: OrdSet<HostId>,
    /// For each host, the folders that a process has there which is no task of this ledger.
    pub lingering: OrdMap<HostId, Vec<VolumeId>>,
    /// Homes that have not been used since a restore, and may not be their replicas' latest data.
    pub unsure: OrdSet<(VolumeId, HostId)>,
    /// What hosts mark this cluster's folders with.
    pub mark: Option<String>,
    /// What they did under its earlier authorities.
    pub former_marks: OrdSet<String>,
    /// Homes that a move of format 2 may have made, under their source's name, and on which no task
    /// is known to have run.
    pub untried: OrdSet<(VolumeId, HostId)>,
    /// The hosts that are still stopping a task, with volumes or not, which this ledger never had.
    pub stopping_forgotten: OrdSet<HostId>,
    /// The jobs with volumes whose present number of replicas a user has given since the latest restore.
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

    /// Those of one replica, or of all.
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
        Some(format!("{}/{}", self.volumes.parents.get(&volume.host)?, self.folder_of(volume)))
    }

    /// The name under which its host is taken to have it, which tells how recent its data is.
    pub(crate) fn folder_of(&self, volume: &Volume) -> VolumeId {
        self.folders_of(volume).last().unwrap_or_else(|| volume.id.clone())
    }

    pub(crate) fn moved_from(&self, volume: &Volume) -> &[u64] {
        self.added.volumes.moved_from.get(&volume.key()).map_or(&[], Vec::as_slice)
    }

    /// The names under which its host may have it, newest first.
    pub(crate) fn folders_of(&self, volume: &Volume) -> impl Iterator<Item = VolumeId> {
        let earlier = self.moved_from(volume).iter();
        let earlier = earlier.map(|&serial| VolumeId { serial, ..volume.id.clone() });
        std::iter::once(volume.id.clone()).chain(earlier)
    }

    /// The folders that its host is told to delete. The source of a move is spared until the replica
    /// has started on the copy, which may never have arrived.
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

    /// Format 2 kept no note of a move, so any home that shares its name may be a copy that never arrived.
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

    pub(crate) fn volume_use(&self, id: VolumeId, host: HostId) -> VolumeUse {
        let volume = self.volumes.get(&id, host);
        VolumeUse {
            must_exist: volume.is_none_or(|it| it.made),
            moved_from: volume.map(|it| self.moved_from(it).to_vec()).unwrap_or_default(),
            held: volume.is_some_and(|it| self.is_held(it)),
            source: self.added.volumes.sources.get(&(id.clone(), host)).map(|it| it.1.clone()),
            id,
        }
    }

    /// The folders on `host` whose count is awaited, each with the entry of its copy.
    pub(crate) fn uncounted_on(
        &self,
        host: HostId,
    ) -> impl Iterator<Item = (&VolumeId, &(VolumeId, HostId))> {
        self.added.volumes.sources.iter().filter_map(move |(copy, ((id, on), source))| {
            (*on == host && *source == Source::Counting).then_some((id, copy))
        })
    }

    /// Whether the cluster was restored, and no operator has said since that every volume is known.
    pub fn awaits_resume(&self) -> bool {
        self.added.volumes.is_searching
    }

    /// The hosts that have ever had an entry. None leaves the list, so its length tells of a change.
    pub fn volume_hosts(&self) -> impl ExactSizeIterator<Item = &Host> {
        self.volumes.by_host.keys().map(|host| self.host(*host))
    }

    /// The hosts that have not told of their folders since that restore.
    pub(crate) fn unreported_hosts(&self) -> impl Iterator<Item = &Host> {
        self.hosts_after("").filter(|host| !self.added.volumes.reported.contains(&host.id))
    }

    pub(crate) fn is_unsure(&self, volume: &Volume) -> bool {
        self.added.volumes.unsure.contains(&volume.key())
    }

    /// Whether nothing may be launched on it until then.
    pub fn is_held(&self, volume: &Volume) -> bool {
        self.awaits_resume() && self.is_unsure(volume)
    }

    /// Why this replica, if it has no volumes, cannot be given new ones now.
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
        wanted && volume.role == VolumeRole::Home
            || self.users_of(volume).any(|task| !task.is_stopping())
    }
}

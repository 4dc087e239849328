use crate::format3::model::{JobName, JobSpec, TaskId, TaskState};
use crate::format3::wire::{Count, Source, VolumeId};

use crate::format3::ledger::{
    Afterwards, Conflict, Event, EventKind, Host, HostId, Intent, Job, Ledger, Refusal, Standing,
    Task, Volume, VolumeRole,
};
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
    pub(super) fn bind_volumes(&mut self, task: &Task) -> Option<u64> {
        let job = self.job(task.job).filter(|job| job.has_volumes())?;
        let (name, wanted) = (job.name().clone(), job.spec().template.volumes.clone());
        let mut volume = self.volumes.home(&name, task.index).cloned().unwrap_or_else(|| {
            let id = self.next_volume_id(&name, task.index);
            let (names, role) = (Vec::new(), VolumeRole::Home);
            let volume = Volume { id, host: task.host, names, role, made: false };
            self.record_volume(&volume, "were created");
            volume
        });
        volume.names.extend(wanted);
        volume.names.sort_unstable();
        volume.names.dedup();
        let serial = volume.id.serial;
        if !self.awaits_resume() {
            self.added.volumes.unsure.remove(&volume.key());
        }
        self.volumes.put(volume);
        Some(serial)
    }
    pub(super) fn next_volume_id(&self, job: &JobName, replica: u32) -> VolumeId {
        let newest = self.volumes.of(job, Some(replica)).next_back();
        let serial = newest.map_or(0, |newest| newest.id.serial.saturating_add(1));
        VolumeId { job: job.clone(), replica, serial: serial.max(self.stamp.wall.0) }
    }
    pub(super) fn note_volumes_used(&mut self, task: &Task) {
        if let Some(id) = self.jobs[&task.job].volume_of(task) {
            self.note_made(&id, task.host);
            self.drop_source(&(id, task.host));
        }
    }
    pub(super) fn ask_source(&mut self, source: &Volume, copy: &Volume) {
        let can_tell =
            source.host != copy.host && self.host(source.host).standing == Standing::Present;
        let state = if can_tell { Source::Counting } else { Source::Counted(Count::new()) };
        self.added.volumes.sources.insert(copy.key(), (source.key(), state));
        self.reassign(source.host);
    }
    pub(super) fn take_count(&mut self, host: HostId, counted: Option<&(VolumeId, Count)>) {
        let awaited =
            self.uncounted_on(host).filter(|(id, _)| counted.is_none_or(|it| it.0 == **id));
        for copy in awaited.map(|(_, copy)| copy.clone()).collect::<Vec<_>>() {
            let count = counted.map(|it| it.1.clone()).unwrap_or_default();
            self.added.volumes.sources[&copy].1 = Source::Counted(count);
            self.reassign(host);
            self.reassign(copy.1);
        }
    }

    fn drop_source(&mut self, copy: &(VolumeId, HostId)) {
        if self.added.volumes.untried.remove(copy).is_some() {
            self.reassign_copies(&copy.0);
        }
        if let Some(((_, host), _)) = self.added.volumes.sources.remove(copy) {
            self.reassign(host);
            self.reassign(copy.1);
        }
    }
    pub(super) fn note_volumes_released(&mut self, task: &Task) {
        let id = self.jobs[&task.job].volume_of(task);
        if let Some(volume) = id.and_then(|id| self.volumes.get(&id, task.host)).cloned() {
            self.outdate_copies(&volume);
        }
    }
    pub(super) fn outdate_copies(&mut self, latest: &Volume) {
        let name = self.folder_of(latest);
        let copies = self.volumes.of(&name.job, Some(name.replica));
        let copies = copies.filter(|it| it.host != latest.host && self.folder_of(it) == name);
        let copies: Vec<_> = copies.map(Volume::key).collect();
        self.added.volumes.outdated.extend(copies);
    }
    pub(super) fn note_made(&mut self, id: &VolumeId, host: HostId) {
        if self.added.volumes.moved_from.remove(&(id.clone(), host)).is_some() {
            self.reassign_copies(id);
        }
        if let Some(volume) = self.volumes.get(id, host).filter(|volume| !volume.made) {
            self.volumes.put(Volume { made: true, ..volume.clone() });
            self.reassign(host);
        }
    }
    pub(super) fn reassign_copies(&mut self, id: &VolumeId) {
        let hosts: Vec<_> = self.volumes.of(&id.job, Some(id.replica)).map(|it| it.host).collect();
        hosts.into_iter().for_each(|host| self.reassign(host));
    }
    pub(super) fn strike(&mut self, volume: &Volume) {
        self.reassign(volume.host);
        self.volumes.remove(&volume.id, volume.host);
        self.added.volumes.moved_from.remove(&volume.key());
        self.drop_source(&volume.key());
        self.added.volumes.outdated.remove(&volume.key());
        self.added.volumes.unsure.remove(&volume.key());
    }
    pub(super) fn leave(&mut self, home: Volume, what: &str) {
        let reason = format!("its volumes {what}");
        for task in self.users_of(&home).map(Task::reference).collect::<Vec<_>>() {
            match self.host(home.host).standing {
                Standing::Present => self.stop_task(task, Afterwards::Nothing, Some(&reason)),
                _ => self.finish_task(task, TaskState::Lost, Some(&reason)),
            }
        }
        self.record_volume(&home, what);
        self.added.volumes.unsure.remove(&home.key());
        self.drop_source(&home.key());
        if self.added.volumes.moved_from.contains_key(&home.key()) {
            self.reassign_copies(&home.id);
        }
        self.volumes.put(Volume { role: VolumeRole::Spare, ..home });
    }

    pub(super) fn record_volume(&mut self, Volume { id, host, .. }: &Volume, what: &str) {
        let event = Event::new(EventKind::Volume).job(&id.job).host(self.host(*host).name());
        self.record(event.because(&*format!("the volumes of replica {} {what}: {id}", id.replica)));
    }
}

pub(super) fn no_volumes(job: &JobName, replica: Option<u32>) -> Refusal {
    let whose = replica.map_or(job.to_string(), |replica| format!("replica {replica} of {job}"));
    Refusal::NoVolumes(whose)
}

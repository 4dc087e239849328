//! Volumes: the rule that binds a replica to them, operators' orders, and what hosts say they have.

use tailbound_model::{HostName, JobName, JobSpec, TaskId, TaskState};
use tailbound_wire::{Holdings, Inventory, Phase, VolumeId};

use crate::{
    Afterwards, Conflict, Event, EventKind, Host, HostId, Intent, Job, Ledger, Refusal, Standing,
    Task, Volume, VolumeOrder, VolumeRole,
};

/// Several for each service task of the largest cell.
const MAX_VOLUMES: usize = 500_000;

impl Ledger {
    pub(super) fn check_volume_room(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let has_none = |replica: &u32| self.volumes.home(&spec.name, *replica).is_none();
        let replicas = if spec.template.volumes.is_empty() { 0 } else { spec.shape.count() };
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
            let newest = self.volumes.of(&name, Some(task.index)).next_back();
            let serial = newest.map_or(0, |newest| newest.id.serial.saturating_add(1));
            let id =
                VolumeId { job: name, replica: task.index, serial: serial.max(self.stamp.wall.0) };
            let (names, role) = (Vec::new(), VolumeRole::Home);
            let volume = Volume { id, host: task.host, names, role, made: false };
            self.record_volume(&volume, "were created");
            volume
        });
        volume.names.extend(wanted);
        volume.names.sort_unstable();
        volume.names.dedup();
        let serial = volume.id.serial;
        self.volumes.put(volume);
        Some(serial)
    }

    /// Notes that a task has run, and so may have written to its volumes.
    pub(super) fn note_volumes_used(&mut self, task: &Task) {
        if let Some(id) = self.jobs[&task.job].volume_of(task) {
            self.note_made(&id, task.host);
        }
    }

    fn note_made(&mut self, id: &VolumeId, host: HostId) {
        if let Some(volume) = self.volumes.get(id, host).filter(|volume| !volume.made) {
            self.volumes.put(Volume { made: true, ..volume.clone() });
            self.reassign(host);
        }
    }

    pub(super) fn take_holdings(&mut self, host: HostId, held: &Holdings) {
        let (parent, volumes) = (held.parent.clone(), held.volumes.clone());
        let foreign = held.foreign.iter().map(|(id, _)| id.clone()).collect();
        self.take_inventory(host, &Inventory { parent, volumes, foreign });
    }

    /// Takes in the folders that a restore made the ledger forget, and lets go of deleted ones. A
    /// replica's home stays on the books if it is missing: its disk may not be mounted.
    pub(super) fn take_inventory(&mut self, host: HostId, inventory: &Inventory) {
        self.volumes.parents.insert(host, inventory.parent.clone());
        let gone = self.volumes.on(host).filter(|volume| {
            volume.role != VolumeRole::Home
                && inventory.volumes.binary_search(&volume.id).is_err()
                && self.users_of(volume).next().is_none()
        });
        for id in gone.map(|volume| volume.id.clone()).collect::<Vec<_>>() {
            self.volumes.remove(&id, host);
            self.reassign(host);
        }
        for id in inventory.volumes.iter().rev() {
            if self.volumes.get(id, host).is_some() {
                self.note_made(id, host);
            } else if self.volumes.len() < MAX_VOLUMES {
                // A copy of a folder that an operator has had deleted does not bring it back.
                let is_first = self
                    .volumes
                    .of(&id.job, Some(id.replica))
                    .all(|other| other.role != VolumeRole::Home && other.id.serial < id.serial);
                let is_own = inventory.foreign.binary_search(id).is_err();
                let role = if is_first && is_own { VolumeRole::Home } else { VolumeRole::Spare };
                let volume = Volume { id: id.clone(), host, names: Vec::new(), role, made: true };
                self.record_volume(&volume, "were found");
                self.volumes.put(volume);
            }
        }
    }

    pub(super) fn order_volumes(
        &mut self,
        job: &JobName,
        order: &VolumeOrder,
    ) -> Result<(), Refusal> {
        match order {
            VolumeOrder::Remove { replica, unused } => self.remove_volumes(job, *replica, *unused),
            VolumeOrder::Abandon { replica } => {
                let home = self.volumes.home(job, *replica).cloned();
                self.leave(home.ok_or_else(|| no_volumes(job, Some(*replica)))?, "were abandoned");
                Ok(())
            }
            VolumeOrder::Move { replica, to, serial } => {
                self.move_volumes((job, *replica), to, *serial)
            }
        }
    }

    fn remove_volumes(
        &mut self,
        job: &JobName,
        replica: Option<u32>,
        unused: bool,
    ) -> Result<(), Refusal> {
        let kept = self.volumes.of(job, replica).filter(|it| it.role != VolumeRole::Removing);
        let (needed, doomed): (Vec<_>, Vec<_>) = kept.cloned().partition(|it| self.is_needed(it));
        if let Some(needed) = needed.first().filter(|_| !unused || doomed.is_empty()) {
            let others =
                if doomed.is_empty() { "" } else { ", or give --unused to remove only the others" };
            return Err(Refusal::InUse(format!(
                "replica {} of {job} uses its volumes on {}; run `tailbound stop {job}` first{others}",
                needed.id.replica,
                self.host(needed.host).name(),
            )));
        }
        if doomed.is_empty() {
            return Err(no_volumes(job, replica));
        }
        for volume in doomed {
            self.record_volume(&volume, "were removed");
            self.reassign(volume.host);
            self.volumes.put(Volume { role: VolumeRole::Removing, ..volume });
        }
        Ok(())
    }

    fn move_volumes(
        &mut self,
        (job, replica): (&JobName, u32),
        to: &HostName,
        serial: Option<u64>,
    ) -> Result<(), Refusal> {
        let host = self.host_named(to.as_str()).ok_or_else(|| Refusal::UnknownHost(to.clone()))?.id;
        let home = self.volumes.home(job, replica).cloned();
        let chosen = match serial {
            None => home.as_ref(),
            Some(serial) => self.volumes.of(job, Some(replica)).find(|it| it.id.serial == serial),
        };
        let chosen = chosen.cloned().ok_or_else(|| match serial {
            None => no_volumes(job, Some(replica)),
            Some(serial) => Refusal::Invalid(format!(
                "replica {replica} of {job} has no copy {serial}; `tailbound volume list {job}` shows them"
            )),
        })?;
        if self.volumes.get(&chosen.id, host).is_some_and(|it| it.role == VolumeRole::Removing) {
            return Err(Refusal::Invalid(format!("{to} is deleting {}", chosen.id)));
        }
        if let Some(home) = home {
            if (&home.id, home.host) == (&chosen.id, host) {
                return Ok(());
            }
            let from = self.host(home.host);
            let runs = |task: &Task| matches!(task.phase, Some(Phase::Running { .. }));
            if from.standing == Standing::Present && self.users_of(&home).any(runs) {
                return Err(Refusal::InUse(format!(
                    "replica {replica} of {job} still runs on {}, so a copy would lack its latest \
                     writes; run `tailbound stop {job} --wait`, then copy the folder",
                    from.name()
                )));
            }
            self.leave(home, "were left behind");
        }
        let moved = Volume { host, role: VolumeRole::Home, made: true, ..chosen };
        self.record_volume(&moved, "were moved here");
        self.volumes.put(moved);
        Ok(())
    }

    /// Takes a replica off its home. On a silent host the operator's word stands for its end.
    fn leave(&mut self, home: Volume, what: &str) {
        let reason = format!("its volumes {what}");
        for task in self.users_of(&home).map(Task::reference).collect::<Vec<_>>() {
            match self.host(home.host).standing {
                Standing::Present => self.stop_task(task, Afterwards::Nothing, Some(&reason)),
                _ => self.finish_task(task, TaskState::Lost, Some(&reason)),
            }
        }
        self.record_volume(&home, what);
        self.volumes.put(Volume { role: VolumeRole::Spare, ..home });
    }

    fn record_volume(&mut self, Volume { id, host, .. }: &Volume, what: &str) {
        let event = Event::new(EventKind::Volume).job(&id.job).host(self.host(*host).name());
        self.record(event.because(&*format!("the volumes of replica {} {what}: {id}", id.replica)));
    }
}

fn no_volumes(job: &JobName, replica: Option<u32>) -> Refusal {
    let whose = replica.map_or(job.to_string(), |replica| format!("replica {replica} of {job}"));
    Refusal::NoVolumes(whose)
}

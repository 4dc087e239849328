use crate::format3::model::{HostName, JobName};
use crate::format3::wire::{Inventory, Phase};

use super::volumes::{MAX_VOLUMES, no_volumes};
use crate::format3::ledger::{HostId, Ledger, Refusal, Standing, Task, Volume, VolumeRole};

impl Ledger {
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

    pub(super) fn remove_volumes_format_2(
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

    pub(super) fn move_volumes_format_2(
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
}

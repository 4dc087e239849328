use crate::format3::wire::{Holdings, VolumeId};

use super::volumes::MAX_VOLUMES;
use crate::format3::ledger::{Event, EventKind, HostId, Ledger, Refusal, Volume, VolumeRole};
const NAMED: usize = 10;

impl Ledger {
    pub(super) fn take_holdings(&mut self, host: HostId, held: &Holdings) {
        // It was meant for the servers that a restore replaced, and the host sends another.
        if held.epoch != self.version.epoch {
            return;
        }
        if !held.parent.is_empty() {
            self.volumes.parents.insert(host, held.parent.clone());
        }
        if !held.cluster.is_empty() {
            self.added.volumes.mark = Some(held.cluster.clone());
        }
        match held.lingering.is_empty() {
            true => self.added.volumes.lingering.remove(&host),
            false => self.added.volumes.lingering.insert(host, held.lingering.clone()),
        };
        match held.is_stopping_forgotten {
            true => self.added.volumes.stopping_forgotten.insert(host),
            false => self.added.volumes.stopping_forgotten.remove(&host),
        };
        for volume in self.volumes.on(host).cloned().collect::<Vec<_>>() {
            self.check_off(&volume, held);
        }
        let is_first = held.epoch > 0 && self.added.volumes.reported.insert(host).is_none();
        for id in held.volumes.iter().rev() {
            self.take_in((host, id), held, is_first || self.awaits_resume());
        }
        if is_first && self.awaits_resume() {
            held.running.iter().for_each(|id| self.take_as_live(host, id));
        }
    }
    fn check_off(&mut self, volume: &Volume, held: &Holdings) {
        let seen = self.folders_of(volume).find(|id| held.volumes.binary_search(id).is_ok());
        let was_seen = volume.made && self.moved_from(volume).is_empty();
        match seen {
            Some(id) if id == volume.id => self.note_made(&id, volume.host),
            Some(id) if self.moved_from(volume) != [id.serial] => {
                self.added.volumes.moved_from.insert(volume.key(), vec![id.serial]);
                self.reassign_copies(&id);
            }
            None if volume.role == VolumeRole::Removing
                && (!was_seen || held.deleted.contains(&volume.id)) =>
            {
                self.strike(volume);
            }
            _ => {}
        }
    }
    fn take_in(&mut self, (host, id): (HostId, &VolumeId), held: &Holdings, may_have_lost: bool) {
        let copies = || self.volumes.of(&id.job, Some(id.replica));
        let is_listed = |it: &Volume| it.host == host && self.folders_of(it).any(|it| it == *id);
        if copies().any(is_listed) || self.volumes.len() >= MAX_VOLUMES {
            return;
        }
        let mark = held.foreign.iter().find(|(foreign, _)| foreign == id).map(|(_, mark)| mark);
        let is_own = mark.is_none_or(|mark| self.added.volumes.former_marks.contains(mark));
        let gives_way = |other: &Volume| match other.role {
            VolumeRole::Spare if other.was_found() => true,
            VolumeRole::Home if !self.is_unsure(other) => false,
            _ => other.id < *id,
        };
        let is_latest = may_have_lost && is_own && copies().all(gives_way);
        let (id, names, role) = (id.clone(), Vec::new(), VolumeRole::Spare);
        let volume = Volume { id, host, names, role, made: true };
        self.record_volume(&volume, "were found");
        self.volumes.put(volume.clone());
        let home = self.volumes.home(&volume.id.job, volume.id.replica).cloned();
        if is_latest {
            self.make_home(volume);
        } else if let Some(home) = home.filter(|it| self.awaits_resume() && !self.is_unsure(it)) {
            self.outdate_copies(&home);
        }
    }
    fn take_as_live(&mut self, host: HostId, id: &VolumeId) {
        let Some(volume) = self.volumes.get(id, host).cloned() else { return };
        let is_outdated = |home: &Volume| home.id < *id || self.is_unsure(home);
        if volume.role == VolumeRole::Spare
            && self.volumes.home(&id.job, id.replica).is_some_and(is_outdated)
        {
            self.make_home(volume.clone());
        }
        self.vouch_for(&volume);
    }
    fn may_be_behind(&self, home: &Volume, spare: &Volume) -> bool {
        let notes = &self.added.volumes;
        match self.is_unsure(home) {
            true if notes.upgraded_at == Some(notes.restored_at) => true,
            true => self.folder_of(home) <= self.folder_of(spare),
            false => spare.was_found() && home.id < spare.id,
        }
    }

    fn make_home(&mut self, volume: Volume) {
        if let Some(home) = self.volumes.home(&volume.id.job, volume.id.replica).cloned() {
            self.leave(home, "gave way to a copy that was found");
        }
        self.added.volumes.unsure.insert(volume.key());
        self.volumes.put(Volume { role: VolumeRole::Home, ..volume });
    }
    pub(super) fn vouch_for(&mut self, home: &Volume) {
        if self.added.volumes.unsure.remove(&home.key()).is_some() {
            self.reassign(home.host);
            self.outdate_copies(home);
        }
    }

    pub(super) fn resume_volumes(&mut self, force: bool) -> Result<(), Refusal> {
        if !self.awaits_resume() {
            return Ok(());
        }
        if !force {
            self.check_search_is_over()?;
        }
        self.added.volumes.is_searching = false;
        // One that no task has may still give way to a newer copy that turns up.
        let homes = self.volumes_from(None).filter(|it| self.users_of(it).next().is_some());
        for home in homes.cloned().collect::<Vec<_>>() {
            self.vouch_for(&home);
        }
        self.record(Event::new(EventKind::Volume).because("volumes were resumed after a restore"));
        Ok(())
    }

    fn check_search_is_over(&self) -> Result<(), Refusal> {
        let hosts = self.unreported_hosts().map(|host| host.name().to_string());
        if let Some(hosts) = listed(hosts) {
            return Err(Refusal::InUse(format!(
                "these hosts have not reported their volumes since the restore: {hosts}. Bring them \
                 back; or make sure that they are off and hold no newer data, and add --force"
            )));
        }
        let is_newer = |it: &&Volume| match self.volumes.home(&it.id.job, it.id.replica) {
            _ if it.role != VolumeRole::Spare => false,
            None => it.was_found(),
            Some(home) => self.may_be_behind(home, it),
        };
        let copies = self.volumes_from(None).filter(is_newer);
        match listed(copies.map(|it| format!("{} on {}", it.id, self.host(it.host).name()))) {
            None => Ok(()),
            Some(copies) => Err(Refusal::InUse(format!(
                "these spares may be newer than what their replicas would start on: {copies}. Choose one \
                 with `tailbound volume move JOB --replica N --to HOST --copy NUMBER`, or add --force"
            ))),
        }
    }
}

fn listed(mut all: impl Iterator<Item = String>) -> Option<String> {
    let named: Vec<_> = all.by_ref().take(NAMED).collect();
    match all.count() {
        _ if named.is_empty() => None,
        0 => Some(named.join(", ")),
        more => Some(format!("{} and {more} more", named.join(", "))),
    }
}

//! What hosts say they have, and the search for each replica's latest data after a restore.
//!
//! A backup knows nothing of later volumes, moves or hosts, and no wait can prove that every host has
//! been heard. So until an operator resumes, no volume is made or removed, and a replica is launched
//! only on a folder that its host was seen to be running it on.

use tailbound_wire::{Holdings, VolumeId};

use super::volumes::MAX_VOLUMES;
use crate::{
    Event, EventKind, HostId, Ledger, Refusal, Standing, Volume, VolumeRole,
    copy::{CopyState, OnDisk},
    recovery::{Search, listed},
};

impl Ledger {
    pub(crate) fn begin_volume_search(&mut self) {
        // A forgotten host has taken its folders along.
        let is_gone = |it: &Volume| {
            it.state == CopyState::Removing && self.host(it.host).standing == Standing::Forgotten
        };
        let restored = self.volumes_from(None).filter(|it| !is_gone(it)).map(Volume::restored);
        Vec::from_iter(restored).into_iter().for_each(|it| self.volumes.put(it));
        self.open_search();
    }

    pub(super) fn take_holdings(&mut self, host: HostId, held: &Holdings) {
        // It was meant for the servers that a restore replaced, and the host sends another.
        if held.epoch != self.version.epoch {
            return;
        }
        let is_first = held.epoch > 0 && !self.has_reported_volumes(host);
        if is_first && self.cluster_version() >= 3 {
            self.recovery.first_report.get_or_insert(self.stamp.steady);
        }
        let is_searching = is_first || self.awaits_resume();
        let report = self.volumes.reports.entry(host).or_default();
        if !held.parent.is_empty() {
            (report.parent, report.mount_point) =
                (Some(held.parent.clone()), held.mount_point.clone());
        }
        (report.epoch, report.lingering) = (held.epoch, held.lingering.clone());
        let asks = std::mem::replace(&mut report.question, held.question) != held.question;
        if asks && self.deletions_on(host).next().is_some() {
            self.reassign(host);
        }
        if !held.cluster.is_empty() {
            self.volumes.marks.insert(held.cluster.clone());
        }
        // Its name may be all that tells of a replica's latest data.
        for id in held.bare.iter().filter(|_| is_searching) {
            self.take_in((host, id), held);
        }
        let mut news = Vec::new();
        for volume in self.volumes.on(host).cloned().collect::<Vec<_>>() {
            let used_in = last_use(held, &volume.id);
            if volume.used_in < used_in && used_in < held.epoch {
                news.push(volume.id.clone());
            }
            self.check_off(volume, held);
        }
        for id in held.volumes.iter().rev() {
            let is_news = self.take_in((host, id), held) || news.contains(id);
            if is_news && is_searching {
                self.take_if_latest((host, id), held);
            }
        }
        if is_first && self.awaits_resume() {
            held.running.iter().for_each(|id| self.take_as_live(host, id));
        }
    }

    /// A folder that a host once had leaves the books only when the host says that it has deleted it.
    fn check_off(&mut self, volume: Volume, held: &Holdings) {
        let seen = volume.folders().find(|id| held.volumes.binary_search(id).is_ok());
        let is_gone = volume.on_disk != OnDisk::Made || held.deleted.contains(&volume.id);
        let used_in = seen.as_ref().map_or(0, |id| last_use(held, id)).max(volume.used_in);
        let is_missing =
            seen.is_none() && volume.on_disk == OnDisk::Made && self.cluster_version() >= 3;
        let volume = Volume { used_in, is_missing, ..volume };
        match seen {
            Some(id) if id == volume.id => self.update(Volume { on_disk: OnDisk::Made, ..volume }),
            Some(id) => self.update(Volume { on_disk: OnDisk::Copied(vec![id.serial]), ..volume }),
            None if volume.state == CopyState::Removing && is_gone => self.strike(&volume),
            None => self.update(volume),
        }
    }

    /// Lists a folder that the books lack as a spare, and returns whether it did.
    fn take_in(&mut self, (host, id): (HostId, &VolumeId), held: &Holdings) -> bool {
        let is_listed = |it: &Volume| it.host == host && it.folders().any(|it| it == *id);
        if self.volumes.of(&id.job, Some(id.replica)).any(is_listed)
            || self.volumes.len() >= MAX_VOLUMES
        {
            return false;
        }
        let used_in = last_use(held, id);
        let (id, names, on_disk) = (id.clone(), Vec::new(), OnDisk::Made);
        let volume = Volume {
            id,
            host,
            names,
            on_disk,
            state: CopyState::Spare,
            used_in,
            evidence: Default::default(),
            is_missing: false,
        };
        self.record_volume(&volume, "were found");
        self.volumes.put(volume);
        true
    }

    /// A restore has lost this spare, or its last use. It becomes the home if no folder is later.
    fn take_if_latest(&mut self, (host, id): (HostId, &VolumeId), held: &Holdings) {
        let spare = self.volumes.get(id, host).filter(|it| it.state == CopyState::Spare);
        let Some(spare) = spare.cloned() else { return };
        let mark = held.foreign.iter().find(|(foreign, _)| foreign == id).map(|(_, mark)| mark);
        let is_own = mark.is_none_or(|mark| self.volumes.marks.contains(mark));
        let gives_way = |other: &Volume| match other.role() {
            VolumeRole::Spare if other.was_found() || *other == spare => true,
            VolumeRole::Home if !other.is_unconfirmed() => false,
            _ if other.id < *id => other.used_in <= spare.used_in,
            // A copy has its original's note, and one that cannot be read is given as this epoch.
            _ => other.id != *id && other.used_in < spare.used_in && spare.used_in < held.epoch,
        };
        if is_own && self.volumes.of(&id.job, Some(id.replica)).all(gives_way) {
            self.make_home(&spare, CopyState::Unconfirmed(None));
        }
    }

    /// The replica ran on this folder until the restore, so it had not been moved off it.
    fn take_as_live(&mut self, host: HostId, id: &VolumeId) {
        let Some(volume) = self.volumes.get(id, host).cloned() else { return };
        let is_outdated = |home: &Volume| home.id < *id || home.is_unconfirmed();
        let home = self.volumes.home(&id.job, id.replica);
        if volume.role() == VolumeRole::Spare && home.is_some_and(is_outdated) {
            self.make_home(&volume, CopyState::Current);
        } else {
            self.update(volume.confirmed());
        }
    }

    fn make_home(&mut self, volume: &Volume, state: CopyState) {
        if let Some(home) = self.volumes.home(&volume.id.job, volume.id.replica).cloned() {
            self.leave(&home, "gave way to a copy that was found", CopyState::Spare);
        }
        self.update(volume.in_state(state));
    }

    pub(crate) fn resume_volumes(&mut self, force: bool) -> Result<(), Refusal> {
        if !self.awaits_resume() {
            return Ok(());
        }
        if let Some(doubt) = self.doubt_of_search().filter(|_| !force) {
            return Err(Refusal::InUse(doubt));
        }
        self.recovery.search = Search::Closed;
        // One that no task has may still give way to a newer copy that turns up.
        let homes = self.volumes_from(None).filter(|it| self.users_of(it).next().is_some());
        Vec::from_iter(homes.map(Volume::confirmed)).into_iter().for_each(|it| self.update(it));
        self.record(Event::new(EventKind::Volume).because("volumes were resumed after a restore"));
        Ok(())
    }

    /// Every reason why the search may not know of some folder at all.
    pub(super) fn missing_reports(&self) -> Vec<String> {
        const CURE: &str = "Bring them back; or make sure that they are off and hold no newer data, and add --force";
        let Search::Open { listed: late, .. } = &self.recovery.search else { return Vec::new() };
        let mut doubts = Vec::new();
        let silent = self.hosts_after("").filter(|host| !self.has_reported_volumes(host.id));
        if let Some(hosts) = listed(silent.map(|host| host.name().to_string())) {
            doubts.push(format!(
                "these hosts have not reported their volumes since the restore: {hosts}. {CURE}"
            ));
        }
        let late = late.iter().filter(|(host, then)| self.is_missing(host, **then));
        if let Some(hosts) = listed(late.map(|(host, _)| host.to_string())) {
            doubts.push(format!(
                "these hosts joined after the backup, have volumes, and are not back: {hosts}. {CURE}"
            ));
        }
        if let Some(lists) = self.missing_lists() {
            doubts.push(format!(
                "{lists}. So a host that got volumes since then would not be missed; make sure that \
                 `tailbound hosts` shows every host, and add --force"
            ));
        }
        doubts
    }

    /// Every reason why some replica's latest data may not have been found yet, since `--force`
    /// overrides them all. Copies come last: a choice among them is sound only once all are known.
    pub fn doubt_of_search(&self) -> Option<String> {
        if !self.awaits_resume() {
            return None;
        }
        let mut doubts = self.missing_reports();
        let copies = self
            .volumes_from(None)
            .filter(|it| self.may_be_newer(it, self.volumes.home(&it.id.job, it.id.replica)));
        if let Some(copies) =
            listed(copies.map(|it| format!("{} on {}", it.id, self.host(it.host).name())))
        {
            doubts.push(format!(
                "these spares may be newer than what their replicas would start on: {copies}. Once every \
                 host has reported, choose one with `tailbound volume move JOB --replica N --to HOST \
                 --copy NUMBER`, or add --force to keep the current folders"
            ));
        }
        (!doubts.is_empty()).then(|| doubts.join(". Also, "))
    }

    /// Whether the search has to ask the operator about `spare`, if its replica has this `home`.
    fn may_be_newer(&self, spare: &Volume, home: Option<&Volume>) -> bool {
        let Search::Open { has_order, .. } = &self.recovery.search else { return false };
        match home {
            _ if spare.role() != VolumeRole::Spare => false,
            None => spare.was_found(),
            // Serials do not tell if the home was only copied and never used.
            Some(home) if home.is_unconfirmed() => {
                !has_order || home.folder() <= spare.folder() || home.used_in < spare.used_in
            }
            Some(home) => spare.was_found() && home.id < spare.id,
        }
    }
}

/// The last epoch in which a task ran on the folder `id`.
fn last_use(held: &Holdings, id: &VolumeId) -> u64 {
    held.used_in.iter().find(|(used, _)| used == id).map_or(0, |(_, epoch)| *epoch)
}

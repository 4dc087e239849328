//! Operators' orders about volumes.

use tailbound_model::{HostName, JobKey, Version};
use tailbound_wire::{Phase, Source, VolumeId};

use super::volumes::no_volumes;
use crate::{
    HostId, Ledger, Refusal, Standing, Volume, VolumeOrder, VolumeRole,
    copy::{CopyState, Move, OnDisk},
};

impl Ledger {
    pub(crate) fn order_volumes(
        &mut self,
        job: &JobKey,
        order: &VolumeOrder,
    ) -> Result<(), Refusal> {
        self.check_none_lingers(job, order)?;
        match order {
            VolumeOrder::Remove { replica, unused } => self.remove_volumes(job, *replica, *unused),
            VolumeOrder::RemoveSpare { replica, serial, host } => {
                self.remove_spare((job, *replica), *serial, host.as_ref())
            }
            VolumeOrder::Abandon { replica } => {
                let home = self.volumes.home(job, *replica).cloned();
                let home = home.ok_or_else(|| no_volumes(job, Some(*replica)))?;
                // A folder that only turned up may be another replica's disk, or all the data there is.
                let state = if home.was_found() { CopyState::Spare } else { CopyState::Unused };
                self.leave(&home, "were abandoned", state);
                Ok(())
            }
            VolumeOrder::Move { replica, to, serial, unverified } => {
                self.move_volumes((job, *replica), to, *serial, *unverified)
            }
            VolumeOrder::Accept { replica } => self.accept_volumes(job, *replica),
        }
    }

    /// The word of an operator whose replica runs would be used up only by some later loss.
    fn accept_volumes(&mut self, job: &JobKey, replica: u32) -> Result<(), Refusal> {
        let home = self.volumes.home(job, replica).cloned();
        let mut home = home.ok_or_else(|| no_volumes(job, Some(replica)))?;
        if self.users_of(&home).any(|task| matches!(task.phase, Some(Phase::Running { .. }))) {
            return Err(Refusal::InUse(format!(
                "replica {replica} of {job} was last known to run on {}, so it waits for nothing; to \
                 change its files, run `tailbound stop {job} --wait` first",
                self.host(home.host).name()
            )));
        }
        let is_compared = |it: &Move| !matches!(it.source, Source::Unverified | Source::InPlace);
        if self.cluster_version() >= 4 && home.arrival().is_some_and(is_compared) {
            return Err(Refusal::InUse(format!(
                "replica {replica} of {job} was moved, and starts only on an exact copy of its source; \
                 to start on what the copy holds, first run `tailbound volume move {job} --replica \
                 {replica} --to {} --unverified`",
                self.host(home.host).name()
            )));
        }
        // A folder that was found may have been accepted by another cluster, with a longer log.
        let last = home.evidence.seal.as_ref().map(|it| it.accepted).unwrap_or_default();
        let next = Version { index: last.index.saturating_add(1), ..last };
        home.evidence.accepted = Some(self.version.max(next));
        self.record_volume(&home, "were accepted as they are");
        self.update(home);
        Ok(())
    }

    /// A process that a restore made the ledger forget has its volumes as much as a task has. On a
    /// silent host, as for a task, only a move or an abandonment is the operator's word for its end.
    fn check_none_lingers(&self, job: &JobKey, order: &VolumeOrder) -> Result<(), Refusal> {
        let (replica, vouches) = match order {
            VolumeOrder::Remove { replica, .. } => (*replica, false),
            VolumeOrder::RemoveSpare { replica, .. } => (Some(*replica), false),
            VolumeOrder::Accept { replica } => (Some(*replica), false),
            VolumeOrder::Abandon { replica } | VolumeOrder::Move { replica, .. } => {
                (Some(*replica), true)
            }
        };
        for (&host, report) in &self.volumes.reports {
            let may_run = |id: &&VolumeId| match self.host(host).standing {
                Standing::Present => true,
                Standing::Lost => {
                    !vouches
                        && self
                            .volumes
                            .get(id, host)
                            .is_some_and(|it| it.role() == VolumeRole::Home)
                }
                Standing::Forgotten => false,
            };
            let meant = report.lingering.iter().filter(|id| id.job == *job);
            if let Some(id) =
                meant.filter(|id| replica.is_none_or(|it| it == id.replica)).find(may_run)
            {
                return Err(Refusal::InUse(format!(
                    "a process from before the restore is still stopping on {}, and may write to {id}; \
                     repeat this, and any copy, when it has ended",
                    self.host(host).name()
                )));
            }
        }
        Ok(())
    }

    fn remove_volumes(
        &mut self,
        job: &JobKey,
        replica: Option<u32>,
        unused: bool,
    ) -> Result<(), Refusal> {
        // A source that was removed may still be waiting for a copy that goes now.
        let all = self.volumes.of(job, replica).filter(|it| it.state != CopyState::Removing);
        let (doomed, kept): (Vec<_>, Vec<_>) =
            all.cloned().partition(|it| !unused || it.is_unused());
        let none = match kept.is_empty() {
            true => no_volumes(job, replica),
            false => Refusal::InUse(format!(
                "nothing is unused: {job} may get its volumes back, and a spare that is left may hold \
                 data that no other copy has. To delete them all, stop it and leave out --unused; for \
                 one replica, give --replica in its place, and for one spare --copy too"
            )),
        };
        self.doom(doomed, none)
    }

    fn remove_spare(
        &mut self,
        (job, replica): (&JobKey, u32),
        serial: u64,
        host: Option<&HostName>,
    ) -> Result<(), Refusal> {
        let on = |volume: &Volume| self.host(volume.host).name();
        let spares = self.volumes.of(job, Some(replica)).filter(|it| {
            (it.role(), it.id.serial) == (VolumeRole::Spare, serial)
                && host.is_none_or(|host| host == on(it))
        });
        let spares: Vec<_> = spares.cloned().collect();
        if let [first, second, ..] = &spares[..] {
            let (first, second) = (on(first), on(second));
            return Err(Refusal::Invalid(format!(
                "both {first} and {second} have a spare copy {serial}; choose one with --host"
            )));
        }
        self.doom(spares, no_copy((job, replica), "such spare copy", serial))
    }

    /// Has their hosts delete them all. `none` is the answer if there are none.
    fn doom(&mut self, doomed: Vec<Volume>, none: Refusal) -> Result<(), Refusal> {
        if self.awaits_resume() {
            return Err(Refusal::InUse(
                "the cluster was restored, and may not know which volumes are in use; run \
                 `tailbound volume resume` first"
                    .into(),
            ));
        }
        if doomed.is_empty() {
            return Err(none);
        }
        let has_unused = doomed.iter().any(Volume::is_unused);
        doomed.iter().try_for_each(|it| self.check_unneeded(it, has_unused))?;
        let mut removed = Vec::new();
        for volume in &doomed {
            let copy = self.volumes.copy_of(volume).filter(|copy| !doomed.contains(copy));
            removed.push(volume.in_state(match (copy, &volume.state) {
                (None, _) => CopyState::Removing,
                (Some(_), CopyState::Source { .. }) => CopyState::Source { is_removed: true },
                (Some(copy), _) => {
                    return Err(Refusal::InUse(format!(
                        "{} is the source of a move to {}, where the replica has yet to start; repeat \
                         this when it has",
                        volume.id,
                        self.host(copy.host).name()
                    )));
                }
            }));
        }
        doomed.iter().for_each(|it| self.release_source(it, false));
        for volume in removed {
            self.record_volume(&volume, "were removed");
            self.update(volume);
        }
        Ok(())
    }

    /// A replica's place stays taken until its task is known to have ended.
    fn check_unneeded(&self, volume: &Volume, has_unused: bool) -> Result<(), Refusal> {
        let (job, replica, host) = (&volume.id.job, volume.id.replica, self.host(volume.host));
        let (on, whose) = (host.name(), format!("replica {replica} of {job}"));
        let others = if has_unused { ", or give --unused to remove only the others" } else { "" };
        Err(Refusal::InUse(if self.is_needed(volume) {
            format!(
                "{whose} uses its volumes on {on}; run `tailbound stop {job} --wait` first{others}"
            )
        } else if self.users_of(volume).next().is_none() {
            return Ok(());
        } else if host.standing == Standing::Present {
            format!("{whose} is still stopping on {on}; repeat this when it has ended")
        } else {
            format!(
                "{whose} may still run on {on}, which is silent; bring it back, or make sure that it \
                 is off and run `tailbound volume abandon {job} --replica {replica}` first"
            )
        }))
    }

    /// The moved copy gets a new name. So no order about the folders that it leaves behind can
    /// reach it, a copy back cannot merge with one of them, and the highest serial is the latest.
    fn move_volumes(
        &mut self,
        (job, replica): (&JobKey, u32),
        to: &HostName,
        serial: Option<u64>,
        unverified: bool,
    ) -> Result<(), Refusal> {
        let host = self.host_named(to.as_str()).ok_or_else(|| Refusal::UnknownHost(to.clone()))?.id;
        let home = self.volumes.home(job, replica).cloned();
        let is_meant =
            |home: &&Volume| serial.is_none_or(|it| home.folders().any(|id| id.serial == it));
        if let Some(home) = home.as_ref().filter(|home| home.host == host).filter(is_meant) {
            if !unverified {
                self.check_comparable(home)?;
                self.check_unrivalled(home)?;
                self.check_not_starting(home)?;
            }
            self.repeat_move(home, unverified);
            return Ok(());
        }
        let chosen = match serial {
            None => home.clone().ok_or_else(|| no_volumes(job, Some(replica)))?,
            Some(serial) => self.choose_copy((job, replica), serial, host)?.clone(),
        };
        let folders: Vec<_> = chosen.folders().collect();
        let there = self.volumes.of(job, Some(replica));
        let there =
            there.filter(|it| it.host == host && it.folders().any(|id| folders.contains(&id)));
        let there: Vec<_> = there.cloned().collect();
        there.iter().try_for_each(|it| self.check_arrival(it))?;
        home.iter().try_for_each(|home| self.check_departure(home))?;
        let from = (chosen.host != host).then_some((chosen.id.serial, chosen.host));
        let source = match (unverified, from) {
            (false, Some(_)) => Source::Reading,
            (false, None) if self.cluster_version() >= 4 => Source::InPlace,
            _ => Source::Unverified,
        };
        if source == Source::Reading {
            self.check_source(&chosen)?;
        } else if !unverified && !chosen.moved_from().is_empty() {
            return Err(Refusal::InUse(format!(
                "the replica has not started on {} since a move named it, so it may be half a copy; \
                 make sure that it is whole, and add --unverified",
                chosen.id
            )));
        }

        home.iter().for_each(|home| self.leave(home, "were left behind", CopyState::Spare));
        self.update(chosen.in_state(match source {
            Source::Reading => CopyState::Source { is_removed: false },
            _ => CopyState::Spare,
        }));
        let id = self.next_volume_id(job, replica);
        let last_used_in = self.volumes.last_used_in(job, replica);
        there.iter().for_each(|it| self.strike(it));
        let on_disk = OnDisk::Copied(folders.iter().map(|id| id.serial).collect());
        let arrival = Move { from, source, ordered: self.version };
        // To move a home on does not say that it is the latest data, as to name a copy does.
        // But nobody can choose against a folder that has not been reported.
        let is_in_doubt = match serial {
            None => chosen.is_unconfirmed() && !unverified,
            Some(_) => self.cluster_version() >= 2 && !self.missing_reports().is_empty(),
        };
        let (state, used_in) = match is_in_doubt {
            true => (CopyState::Unconfirmed(Some(arrival)), chosen.used_in),
            false => (CopyState::Arriving(arrival), last_used_in),
        };
        let moved = Volume { id, host, on_disk, state, used_in, ..chosen.unaccepted() };
        self.record_volume(
            &moved,
            if unverified { "were moved here, unverified" } else { "were moved here" },
        );
        self.update(moved);
        Ok(())
    }

    /// An order to move a replica to where it is confirms that place. If the copy there is still
    /// arriving, the order waives its check, or has its source read again.
    fn repeat_move(&mut self, home: &Volume, unverified: bool) {
        let mut home = home.confirmed();
        if let Some(&Move { from, ref source, .. }) = home.arrival()
            && *source != Source::Unverified
            && (unverified || *source != Source::InPlace)
        {
            if unverified {
                self.record_volume(&home, "are to be used unverified");
            }
            if unverified || self.may_start_on_copy(&home) {
                self.release_source(&home, false);
            }
            let source = if unverified { Source::Unverified } else { Source::Reading };
            home = home.with_arrival(Some(Move { from, source, ordered: self.version }));
        }
        self.update(home);
    }

    /// A task that has the earlier checksum may start before its host hears that there is to be another.
    /// For a held replica the order has another purpose: it confirms the place.
    fn check_not_starting(&self, home: &Volume) -> Result<(), Refusal> {
        if self.cluster_version() < 3 || self.is_held(home) || !self.may_start_on_copy(home) {
            return Ok(());
        }
        Err(Refusal::InUse(format!(
            "the replica may start at any moment on a copy of what its source held before; run \
             `tailbound stop {} --wait` first",
            home.id.job
        )))
    }

    fn may_start_on_copy(&self, home: &Volume) -> bool {
        home.arrival().is_some_and(|it| matches!(it.source, Source::Read(_)))
            && self.users_of(home).next().is_some()
    }

    /// A move since the restore gave this home the highest number. Once it is confirmed, that would
    /// hide a newer folder that is reported later.
    fn check_unrivalled(&self, home: &Volume) -> Result<(), Refusal> {
        let is_renumbered = home.arrival().is_some_and(|it| it.ordered.epoch == self.version.epoch);
        if self.cluster_version() < 2
            || !(home.is_unconfirmed() && is_renumbered)
            || self.missing_reports().is_empty()
        {
            return Ok(());
        }
        Err(Refusal::InUse(format!(
            "a host that has not reported since the restore may have a newer folder than {}. Bring \
             back every host and relay; or make sure that none holds newer data and that this \
             folder is whole, and add --unverified",
            home.folder()
        )))
    }

    /// A host compares a copy only until it has accepted and renamed it, even if the launch then fails.
    /// To read the source again after that would vouch for changes that the copy lacks.
    fn check_comparable(&self, home: &Volume) -> Result<(), Refusal> {
        let mut all = self.volumes.of(&home.id.job, Some(home.id.replica));
        let source =
            all.find(|it| matches!(it.state, CopyState::Source { .. }) && home.is_copy_of(it));
        match source.filter(|_| home.on_disk == OnDisk::Made) {
            None => Ok(()),
            Some(source) => Err(Refusal::InUse(format!(
                "{} has already taken the copy as {}, and will not compare it again. If you have \
                 changed the source since, copy it once more and add --copy {}",
                self.host(home.host).name(),
                home.id,
                source.id.serial
            ))),
        }
    }

    /// Of several folders with this serial, one that the replica has had is the source of the rest.
    /// If a restored ledger cannot know which that is, the operator's choice stands.
    fn choose_copy(
        &self,
        (job, replica): (&JobKey, u32),
        serial: u64,
        to: HostId,
    ) -> Result<&Volume, Refusal> {
        let copies = self.volumes.of(job, Some(replica)).filter(|it| {
            it.id.serial == serial && (it.state != CopyState::Removing || it.host == to)
        });
        let copies = Vec::from_iter(copies);
        let has_original = !self.serials_may_repeat() && copies.iter().any(|it| !it.was_found());
        let best = copies.into_iter().max_by_key(|it| {
            let is_there = it.host == to;
            (
                is_there && self.awaits_resume() && !(it.was_found() && has_original),
                it.role() == VolumeRole::Home,
                !it.was_found(),
                is_there,
            )
        });
        best.ok_or_else(|| no_copy((job, replica), "copy", serial))
    }

    /// Checks that a copy of `source` can be verified.
    fn check_source(&self, source: &Volume) -> Result<(), Refusal> {
        let (id, host) = (&source.id, self.host(source.host));
        let cause = if source.arrival().is_some_and(|it| it.from.is_none()) {
            format!("the replica has yet to start on {id} on {}. Start it there first", host.name())
        } else if source.is_arriving() || !source.moved_from().is_empty() {
            let original =
                source.arrival().and_then(|it| it.from).map_or(source.folder().serial, |it| it.0);
            let name = host.name();
            match source.on_disk {
                // It has its own name, and neither a backup nor format 2 knows of every start.
                OnDisk::Made => format!(
                    "the copy on {name} may be newer than the original. Start the replica there \
                     first, or only if it never ran there, add --copy {original}"
                ),
                _ => format!(
                    "the replica has yet to start on the copy on {name}. To compare with the \
                     original, add --copy {original}"
                ),
            }
        } else if host.standing != Standing::Present {
            format!("{} is silent, so it cannot checksum {id}. Bring that host back", host.name())
        } else if self.users_of(source).next().is_some() {
            format!("a task still has {id} on {}. Repeat this when it has ended", host.name())
        } else {
            return Ok(());
        };
        Err(Refusal::InUse(format!(
            "the new copy cannot be verified: {cause}; or make sure that the copy is whole and has \
             the latest writes, and add --unverified"
        )))
    }

    /// A task that waits to be launched again could write after the copy, just as a running one.
    fn check_departure(&self, home: &Volume) -> Result<(), Refusal> {
        let (job, replica, from) = (&home.id.job, home.id.replica, self.host(home.host));
        if from.standing == Standing::Present && self.users_of(home).next().is_some() {
            return Err(Refusal::InUse(format!(
                "replica {replica} of {job} still runs on {}, or may at any moment, so a copy would \
                 lack its latest writes; run `tailbound stop {job} --wait`, then copy the folder",
                from.name()
            )));
        }
        Ok(())
    }

    /// Checks an entry that the new host has under a name of the arriving copy.
    fn check_arrival(&self, there: &Volume) -> Result<(), Refusal> {
        let (id @ VolumeId { job, .. }, to) = (&there.id, self.host(there.host).name());
        Err(Refusal::Invalid(if there.state == CopyState::Removing {
            format!("{to} is deleting {id}; when it has, copy the folder again")
        } else if self.users_of(there).next().is_some() {
            format!("a task still has {id} on {to}; run `tailbound stop {job} --wait` first")
        } else {
            return Ok(());
        }))
    }

    /// A machine that takes a forgotten host's name may have any disk. And since format 2 kept the
    /// name of a folder that was moved, any host may return with a replica's home under a doomed name.
    pub(super) fn review_removals(&mut self, host: HostId) {
        let was_forgotten = self.host(host).standing == Standing::Forgotten;
        let is_void = |Volume { id, .. }: &Volume| {
            was_forgotten || self.volumes.home(&id.job, id.replica).is_some_and(|it| it.id == *id)
        };
        let doomed =
            self.volumes.on(host).filter(|it| it.role() == VolumeRole::Removing && is_void(it));
        for volume in Vec::from_iter(doomed.cloned()) {
            self.volumes.put(volume.in_state(CopyState::Spare));
        }
    }
}

fn no_copy((job, replica): (&JobKey, u32), kind: &str, serial: u64) -> Refusal {
    Refusal::Invalid(format!(
        "replica {replica} of {job} has no {kind} {serial}; `tailbound volume list {job}` shows them"
    ))
}

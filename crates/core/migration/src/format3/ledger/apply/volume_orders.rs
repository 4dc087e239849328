use crate::format3::model::{HostName, JobName};
use crate::format3::wire::VolumeId;

use super::volumes::no_volumes;
use crate::format3::ledger::{HostId, Ledger, Refusal, Standing, Volume, VolumeOrder, VolumeRole};

impl Ledger {
    pub(super) fn order_volumes(
        &mut self,
        job: &JobName,
        order: &VolumeOrder,
    ) -> Result<(), Refusal> {
        self.check_none_lingers(job, order)?;
        match order {
            VolumeOrder::Remove { replica, unused } if self.replays_format_2 => {
                self.remove_volumes_format_2(job, *replica, *unused)
            }
            VolumeOrder::Move { replica, to, serial } if self.replays_format_2 => {
                self.move_volumes_format_2((job, *replica), to, *serial)
            }
            VolumeOrder::Remove { replica, unused } => self.remove_volumes(job, *replica, *unused),
            VolumeOrder::RemoveSpare { replica, serial, host } => {
                self.remove_spare((job, *replica), *serial, host.as_ref())
            }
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
    fn check_none_lingers(&self, job: &JobName, order: &VolumeOrder) -> Result<(), Refusal> {
        let (replica, vouches) = match order {
            VolumeOrder::Remove { replica, .. } => (*replica, false),
            VolumeOrder::RemoveSpare { replica, .. } => (Some(*replica), false),
            VolumeOrder::Abandon { replica } | VolumeOrder::Move { replica, .. } => {
                (Some(*replica), true)
            }
        };
        for (&host, folders) in &self.added.volumes.lingering {
            let may_run = |id: &&VolumeId| match self.host(host).standing {
                Standing::Present => true,
                Standing::Lost => {
                    !vouches
                        && self.volumes.get(id, host).is_some_and(|it| it.role == VolumeRole::Home)
                }
                Standing::Forgotten => false,
            };
            let meant = folders.iter().filter(|id| id.job == *job);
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
        job: &JobName,
        replica: Option<u32>,
        unused: bool,
    ) -> Result<(), Refusal> {
        let all = self.volumes.of(job, replica).filter(|it| it.role != VolumeRole::Removing);
        let (doomed, kept): (Vec<_>, Vec<_>) =
            all.cloned().partition(|it| !unused || self.is_unused(it));
        let none = match kept.is_empty() {
            true => no_volumes(job, replica),
            false => Refusal::InUse(format!(
                "nothing is unused: {job} may get its volumes back, and a spare that is left may be \
                 its latest data. To delete them all, stop it and leave out --unused; for one replica, \
                 give --replica in its place, and for one spare --copy too"
            )),
        };
        self.doom(doomed, none)
    }

    fn remove_spare(
        &mut self,
        (job, replica): (&JobName, u32),
        serial: u64,
        host: Option<&HostName>,
    ) -> Result<(), Refusal> {
        let on = |volume: &Volume| self.host(volume.host).name();
        let spares = self.volumes.of(job, Some(replica)).filter(|it| {
            (it.role, it.id.serial) == (VolumeRole::Spare, serial)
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
        let has_unused = doomed.iter().any(|it| self.is_unused(it));
        doomed.iter().try_for_each(|it| self.check_unneeded(it, has_unused))?;
        for volume in doomed {
            self.record_volume(&volume, "were removed");
            self.reassign_copies(&volume.id);
            self.added.volumes.unsure.remove(&volume.key());
            self.volumes.put(Volume { role: VolumeRole::Removing, ..volume });
        }
        Ok(())
    }
    fn is_unused(&self, volume: &Volume) -> bool {
        if volume.role != VolumeRole::Home {
            return !volume.was_found();
        }
        // A count that a restore or a rollback brought back may have been followed by a higher one.
        let job = self.job_named(volume.id.job.as_str());
        let job = job.filter(|job| self.added.volumes.counted.contains(&job.id));
        job.is_some_and(|job| volume.id.replica >= job.current.replicas)
    }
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
    fn move_volumes(
        &mut self,
        (job, replica): (&JobName, u32),
        to: &HostName,
        serial: Option<u64>,
    ) -> Result<(), Refusal> {
        let host = self.host_named(to.as_str()).ok_or_else(|| Refusal::UnknownHost(to.clone()))?.id;
        let home = self.volumes.home(job, replica).cloned();
        let is_meant = |home: &&Volume| {
            serial.is_none_or(|serial| self.folders_of(home).any(|id| id.serial == serial))
        };
        if let Some(home) = home.as_ref().filter(|home| home.host == host).filter(is_meant) {
            self.vouch_for(home);
            return Ok(());
        }
        let chosen = match serial {
            None => home.clone().ok_or_else(|| no_volumes(job, Some(replica)))?,
            Some(serial) => {
                let copies =
                    self.volumes.of(job, Some(replica)).filter(|it| it.id.serial == serial);
                copies
                    .max_by_key(|it| it.host == host)
                    .cloned()
                    .ok_or_else(|| no_copy((job, replica), "copy", serial))?
            }
        };
        let folders: Vec<_> = self.folders_of(&chosen).collect();
        let there = self
            .volumes
            .of(job, Some(replica))
            .filter(|it| it.host == host && self.folders_of(it).any(|id| folders.contains(&id)));
        let there: Vec<_> = there.cloned().collect();
        there.iter().try_for_each(|it| self.check_arrival(it, *it == chosen))?;
        if let Some(home) = home {
            self.check_departure(&home)?;
            self.leave(home, "were left behind");
        }
        let id = self.next_volume_id(job, replica);
        self.reassign_copies(&id);
        there.iter().for_each(|it| self.strike(it));
        let moved = Volume { id, host, role: VolumeRole::Home, made: true, ..chosen.clone() };
        self.ask_source(&chosen, &moved);
        let serials = folders.iter().map(|id| id.serial).collect();
        self.added.volumes.moved_from.insert(moved.key(), serials);
        self.record_volume(&moved, "were moved here");
        self.outdate_copies(&moved);
        self.volumes.put(moved);
        Ok(())
    }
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
    fn check_arrival(&self, there: &Volume, is_chosen: bool) -> Result<(), Refusal> {
        let (id @ VolumeId { job, replica, serial }, to) =
            (&there.id, self.host(there.host).name());
        let is_new = there.was_found()
            && self.moved_from(there).is_empty()
            && !self.added.volumes.outdated.contains(&there.key());
        Err(Refusal::Invalid(if self.deletions_of(there).next().is_some() {
            format!("{to} is deleting {id}; when it has, copy the folder again")
        } else if self.users_of(there).next().is_some() {
            format!("a task still has {id} on {to}; run `tailbound stop {job} --wait` first")
        } else if !is_new && !is_chosen {
            format!(
                "{to} already had {id}, which may lack the latest writes, and a new copy would merge \
                 with its files. If it is the data, as on a disk that was moved, add --copy {serial} here. \
                 If the data is elsewhere, delete it with `tailbound volume remove {job} --replica \
                 {replica} --copy {serial} --host {to}`, and copy again"
            )
        } else {
            return Ok(());
        }))
    }
    pub(crate) fn cancel_removals(
        &mut self,
        host: HostId,
        is_void: impl Fn(&Self, &Volume) -> bool,
    ) {
        let pending = self.volumes.on(host).filter(|it| it.role == VolumeRole::Removing);
        for volume in pending.filter(|it| is_void(self, it)).cloned().collect::<Vec<_>>() {
            self.volumes.put(Volume { role: VolumeRole::Spare, ..volume });
        }
    }
    pub(super) fn review_removals(&mut self, host: HostId) {
        let was_forgotten = self.host(host).standing == Standing::Forgotten;
        self.cancel_removals(host, |ledger, Volume { id, .. }| {
            was_forgotten || ledger.volumes.home(&id.job, id.replica).is_some_and(|it| it.id == *id)
        });
    }
}

fn no_copy((job, replica): (&JobName, u32), kind: &str, serial: u64) -> Refusal {
    Refusal::Invalid(format!(
        "replica {replica} of {job} has no {kind} {serial}; `tailbound volume list {job}` shows them"
    ))
}

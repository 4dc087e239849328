//! Readies a replica's folder for a launch. This writes to the volumes' disk, so it may take any time.

use std::{fs, sync::Arc};

use anyhow::{Context, bail, ensure};
use tailbound_lifecycle::{CopyCheck, check_copy};
use tailbound_model::Template;
use tailbound_wire::{Checksums, VolumeUse};

use super::{
    CLUSTER, Place, Survey, epoch, mark_of, place::write_or_warn, replica::Replica, seals::Seals,
    sync, writers,
};
use crate::folder::Folder;

pub struct Opening {
    pub place: Arc<Place>,
    pub seals: Arc<Seals>,
    pub cluster: String,
    pub epoch: Option<u64>,
    pub template: Arc<Template>,
    pub user: Option<u32>,
}

impl Opening {
    /// Gives the folder under its present name, and whether it is new to this epoch.
    pub fn open(
        &self,
        found: Replica,
        volume: &VolumeUse,
        survey: Option<&Survey>,
    ) -> anyhow::Result<(Replica, bool)> {
        let (parent, names, user) = (self.place.claim()?, &self.template.volumes, self.user);
        let folder = parent.join(volume.id.to_string());
        ensure!(
            survey.map(|it| &it.folder) == Some(&found.0).filter(|it| it.is_dir()),
            "{} came or went while it was being checked",
            found.0.display()
        );
        let (none, path) = (Checksums::new(), found.0.display().to_string());
        let checksums = survey.map_or(&none, |it| &it.checksums);
        let is_arriving = volume.source.is_some() && !found.has_arrived(&volume.id);
        if let CopyCheck::Refused(reason) = check_copy(volume, !is_arriving, (&path, checksums)) {
            bail!(reason);
        }
        writers::check_none(&found.0, names)?;
        let sealed = self.seals.of(&volume.id, &found);
        let passed = match is_arriving {
            true => sealed.take_copy(volume, names)?,
            false => sealed.check(volume, names)?,
        };
        found.check_owners(names, user, |name| passed.is_in_place(name))?;
        if found.0.is_dir() {
            // In this order, all that was seen is synced.
            found.sync()?;
        }
        if found.0 != folder {
            let (from, to) = (found.0.display(), folder.display());
            (fs::rename(&found.0, &folder).and_then(|()| sync(parent)))
                .with_context(|| format!("cannot rename {from}; put or mount it at {to}"))?;
        }
        let replica = Replica(folder.clone());
        // A volume that this version adds would make it differ from its source.
        if is_arriving {
            replica.note_arrival(&volume.id);
        }
        let made = replica.make(names, user);
        self.seals.of(&volume.id, &replica).adopt(passed)?;
        made?;
        // The place itself may be new.
        self.place.claim()?;
        let by_path = user.is_some() && self.template.image.is_none();
        if let Some(closed) = Folder::at(folder.clone()).closed_parent().filter(|_| by_path) {
            bail!(
                "its user cannot reach its volumes, since {} is closed: chmod o+x it",
                closed.display()
            );
        }
        if mark_of(&folder) != self.cluster {
            // Without it a folder is only not taken up again by itself after a restore.
            write_or_warn(&folder.join(CLUSTER), self.cluster.as_bytes());
        }
        let is_news = self.epoch.is_some_and(|it| epoch::note(&folder, it));
        Ok((replica, is_news))
    }
}

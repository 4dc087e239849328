//! Stores the seals of replicas' folders, and gathers what [`find_doubt`] judges them by.
//!
//! A seal is synced before it is reported, and so is all that it says of the volumes. The work on one
//! folder takes turns, and may take any time.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    time::Instant,
};

use anyhow::{anyhow, bail, ensure};
use parking_lot::Mutex;
use tailbound_lifecycle::{Doubt, Known, Sight, Sights, find_doubt};
use tailbound_model::Version;
use tailbound_transport::write_private;
use tailbound_wire::{Evidence, Holds, Seal, Source, Trace, VolumeId, VolumeUse};

use super::{notes, replica::Replica};

const SEAL: &str = ".seal";
/// The restart of a process that has crashed waits for no longer listing than this: some 30 ms.
const LISTED_UNASKED: usize = 10_000;

/// What this agent has sealed. It stands in for the ledger while the servers are away.
pub struct Seals {
    kept: Mutex<BTreeMap<VolumeId, Kept>>,
    news: Mutex<BTreeMap<VolumeId, Seal>>,
    /// See [`super::Place::former_waits`].
    waits: [PathBuf; 2],
}

#[derive(Default)]
struct Kept {
    seal: Seal,
    /// Whether the disk has refused it. A replica must be able to start again on a full one.
    is_unwritten: bool,
    /// When each volume was last seen emptied by its task.
    drained: BTreeMap<String, Instant>,
}

/// One replica's folder, with its seals.
pub struct Folder<'a> {
    seals: &'a Seals,
    id: &'a VolumeId,
    replica: &'a Replica,
}

/// A folder that a task may start on.
pub struct Passed {
    /// The latest seal.
    seal: Seal,
    sights: Sights,
    accepted: Option<Version>,
}

impl Passed {
    /// Whether the volume is the very folder that a task last had, and nobody has changed its files.
    pub fn is_in_place(&self, name: &str) -> bool {
        let both = self.seal.volumes.get(name).zip(self.sights.get(name).copied().flatten());
        self.accepted.is_none()
            && both.is_some_and(|(then, now)| !now.root.is_other_than(&then.root))
    }
}

impl Seals {
    pub fn new(waits: [PathBuf; 2]) -> Self {
        Self { kept: Mutex::default(), news: Mutex::default(), waits }
    }

    pub fn of<'a>(&'a self, id: &'a VolumeId, replica: &'a Replica) -> Folder<'a> {
        Folder { seals: self, id, replica }
    }

    pub fn take_news(&self) -> BTreeMap<VolumeId, Seal> {
        std::mem::take(&mut self.news.lock())
    }

    /// Has the folder's seal reported, for servers that may have lost it or never heard of it.
    pub fn tell_again(&self, id: &VolumeId, replica: &Replica) {
        let is_its = |seal: &Seal| !Evidence::default().disowns(seal, id, &[]);
        if let Some(seal) = self.of(id, replica).stored().filter(is_its) {
            self.news.lock().entry(id.clone()).or_insert(seal);
        }
    }

    pub fn forget(&self, deleted: &[VolumeId]) {
        self.kept.lock().retain(|id, _| !deleted.contains(id));
    }
}

impl Folder<'_> {
    /// Fails, with the cure, unless these volumes hold the replica's data or an operator has accepted them.
    pub fn check(&self, volume: &VolumeUse, names: &[String]) -> anyhow::Result<Passed> {
        let known = self.known(&volume.evidence, &volume.moved_from);
        if let Some(accepted) = unused_acceptance(&volume.evidence, &known) {
            return self.take(volume, (known.latest, names), Some(accepted));
        }
        self.check_present(volume)?;
        let sights = self.look_for(names, known.latest.as_ref())?;
        if let Some((name, doubt)) = find_doubt(&known, volume.must_exist, &sights) {
            self.note_loss(known.own, name, &doubt);
            return Err(self.refusal(name, &doubt));
        }
        Ok(Passed { seal: known.latest.unwrap_or_default(), sights, accepted: None })
    }

    /// As [`Self::check`], for the copy of a move. That has been compared with its source, or is not to be.
    /// Even then it must have each volume, and not be another replica's.
    pub fn take_copy(&self, volume: &VolumeUse, names: &[String]) -> anyhow::Result<Passed> {
        let mut known = self.known(&volume.evidence, &volume.moved_from);
        let accepted = unused_acceptance(&volume.evidence, &known);
        if accepted.is_none() && volume.source == Some(Source::Unverified) {
            self.check_present(volume)?;
            known
                .foreign
                .take_if(|it| it.folder.as_ref().is_some_and(|it| it.has_replica_of(self.id)));
            let mut suspect = self.look(names, 0)?;
            suspect.retain(|_, sight| sight.is_none() || known.foreign.is_some());
            if let Some((name, doubt)) = find_doubt(&known, true, &suspect) {
                return Err(self.refusal(name, &doubt));
            }
        }
        self.take(volume, (known.latest, names), accepted)
    }

    /// Fails unless this is what the replica last ran on. A copy of a bare mount point, or of a folder that
    /// the copying has emptied, would equal its source and prove nothing.
    pub fn check_source(&self, evidence: &Evidence) -> anyhow::Result<()> {
        let known = self.known(evidence, &[]);
        ensure!(
            !self.replica.volumes()?.is_empty(),
            "{} holds no volume",
            self.replica.0.display()
        );
        if unused_acceptance(evidence, &known).is_none() {
            let seals = known.latest.iter().chain(&known.foreign);
            let names = Vec::from_iter(seals.flat_map(|it| it.volumes.keys().cloned()));
            let sights = self.look_for(&names, known.latest.as_ref())?;
            if let Some((name, doubt)) = find_doubt(&known, true, &sights) {
                bail!(self.describe(name, &doubt));
            }
        }
        Ok(())
    }

    /// Seals a folder that has passed, with the volumes that have been made in it since.
    pub fn adopt(&self, Passed { mut seal, sights, accepted }: Passed) -> anyhow::Result<()> {
        (seal.accepted, seal.folder) = (accepted.unwrap_or(seal.accepted), Some(self.id.clone()));
        for (name, sight) in sights {
            let made =
                if sight.is_none() { self.replica.look(&name, LISTED_UNASKED)? } else { None };
            seal.volumes.extend(sight.or(made).map(|it| (name, it.at_rest())));
        }
        if self.with_notes(self.stored()).as_ref() == Some(&seal) {
            self.remember(seal, false);
        } else if self.replica.0.is_dir() {
            self.store(seal);
        }
        Ok(())
    }

    /// Seals these volumes for a task that is about to write to them.
    pub fn begin_use(&self, names: &[String]) -> anyhow::Result<()> {
        let mut seal = self.current()?;
        for (name, sight) in self.look(names, 0)? {
            let sight = sight.ok_or_else(|| self.refusal(&name, &Doubt::Missing))?;
            super::sync(&self.replica.0.join(&name))?;
            seal.volumes.insert(name, sight.at_launch());
        }
        self.store(seal);
        Ok(())
    }

    /// Notes what a running task has done to these volumes. The seal changes only if it is to be `renewed`,
    /// or one of them has got its first file or lost its last.
    pub fn watch(&self, names: &[String], renewed: bool) -> anyhow::Result<()> {
        let last = self.current()?;
        let mut seal = last.clone();
        for (name, sight) in self.look(names, 0)? {
            let Some(sight) = sight else { continue };
            let known = last.volumes.get(&name).copied();
            let trace = sight.in_use(known.unwrap_or_default(), self.was_drained(&name));
            if trace.holds == Holds::Anything && sight.empty_since.is_some() {
                let mut kept = self.seals.kept.lock();
                kept.get_mut(self.id).map(|it| it.drained.insert(name.clone(), Instant::now()));
            }
            if known != Some(trace) {
                // A power cut must not take away the files that the seal tells of.
                super::sync(&self.replica.0.join(&name))?;
                seal.volumes.insert(name, trace);
            }
        }
        if renewed || seal != last {
            self.store(seal);
        }
        Ok(())
    }

    /// Notes which of these volumes a task emptied before it `ended`. The generation stays, or a disk
    /// that has gone back could catch up with the ledger.
    pub fn note_emptying(&self, names: &[String], ended: u64) -> anyhow::Result<()> {
        let last = self.current()?;
        let mut seal = last.clone();
        for (name, sight) in self.look(names, 0)? {
            if let Some((sight, trace)) = sight.zip(seal.volumes.get_mut(&name)) {
                *trace = sight.left_empty(*trace, ended).unwrap_or(*trace);
            }
        }
        if seal != last {
            self.write(seal);
        }
        Ok(())
    }

    /// Seals what a task has left in these volumes. A large one is listed only if the task `was_asked` to stop.
    pub fn end_use(&self, names: &[String], was_asked: bool) -> anyhow::Result<()> {
        let mut seal = self.current()?;
        let sights = self.look(names, if was_asked { usize::MAX } else { LISTED_UNASKED })?;
        let known = Known { own: Some(seal.clone()), ..Known::default() };
        if let Some((name, doubt)) = find_doubt(&known, true, &sights) {
            self.note_loss(known.own, name, &doubt);
            bail!(self.describe(name, &doubt));
        }
        let listed = sights.into_iter().filter_map(|(name, sight)| Some((name, sight?)));
        for (name, sight) in listed.filter(|(_, sight)| sight.listing.is_some()) {
            super::contents::sync(&self.replica.0.join(&name))?;
            seal.volumes.insert(name, sight.at_rest());
        }
        self.store(seal);
        Ok(())
    }

    /// Takes every volume as it is, also those that the job no longer names, since a move compares them too.
    fn take(
        &self,
        volume: &VolumeUse,
        (latest, names): (Option<Seal>, &[String]),
        accepted: Option<Version>,
    ) -> anyhow::Result<Passed> {
        self.check_present(volume)?;
        let mut seal = latest.unwrap_or_default();
        let mut idle = Vec::from_iter(std::mem::take(&mut seal.volumes).into_keys());
        idle.retain(|name| !names.contains(name));
        let mut sights = self.look(names, LISTED_UNASKED)?;
        sights.extend(self.look(&idle, usize::MAX)?);
        Ok(Passed { seal, sights, accepted })
    }

    /// A folder without a volume is a mount point without its disk, and no word makes that the replica's.
    fn check_present(&self, volume: &VolumeUse) -> anyhow::Result<()> {
        let VolumeId { job, replica, .. } = self.id;
        ensure!(
            !volume.must_exist || !self.replica.volumes()?.is_empty() || self.stored().is_some(),
            "its volumes are missing from {}; mount their disk or put them back, or start it empty \
             with `tailbound volume abandon {job} --replica {replica}`",
            self.replica.0.display()
        );
        Ok(())
    }

    fn refusal(&self, name: &str, doubt: &Doubt) -> anyhow::Error {
        let VolumeId { job, replica, .. } = self.id;
        anyhow!(
            "{}; mount their disk or put its files back. To start on what the folder then holds, run \
             `tailbound volume accept {job} --replica {replica}`",
            self.describe(name, doubt)
        )
    }

    fn describe(&self, name: &str, doubt: &Doubt) -> String {
        doubt.describe(&self.replica.0.join(name).display().to_string())
    }

    /// The first file to come back would otherwise end the wait.
    fn note_loss(&self, seal: Option<Seal>, name: &str, doubt: &Doubt) {
        if let (Some(mut seal), Doubt::Emptied) = (seal, doubt)
            && let Some(trace) = seal.volumes.get_mut(name).filter(|it| it.holds != Holds::Lost)
        {
            trace.holds = Holds::Lost;
            self.store(seal);
        }
    }

    fn look(&self, names: &[String], most: usize) -> anyhow::Result<Sights> {
        names.iter().map(|name| Ok((name.clone(), self.replica.look(name, most)?))).collect()
    }

    /// Lists the volumes of which `seal` has a listing, and those that are small.
    fn look_for(&self, names: &[String], seal: Option<&Seal>) -> anyhow::Result<Sights> {
        let look = |name: &String| -> anyhow::Result<(String, Option<Sight>)> {
            let most = match seal.and_then(|it| it.volumes.get(name)) {
                Some(Trace { holds: Holds::Exactly(_), .. }) => usize::MAX,
                _ => LISTED_UNASKED,
            };
            Ok((name.clone(), self.replica.look(name, most)?))
        };
        names.iter().map(look).collect()
    }

    fn was_drained(&self, name: &str) -> bool {
        let kept = self.seals.kept.lock();
        let drained = kept.get(self.id).and_then(|it| it.drained.get(name));
        drained.is_some_and(|it| it.elapsed() < Seal::INTERVAL)
    }

    /// The seals that the ledger, this agent and the folder have. The folder had the `earlier` serials.
    fn known(&self, evidence: &Evidence, earlier: &[u64]) -> Known {
        let kept = self.seals.kept.lock().get(self.id).map(|it| (it.seal.clone(), it.is_unwritten));
        let mut stored = match &kept {
            Some((seal, true)) => Some(seal.clone()),
            _ => self.stored(),
        };
        let is_unwritten = kept.as_ref().is_some_and(|it| it.1);
        let heard = evidence.seal.as_deref().cloned().into_iter().chain(kept.map(|it| it.0));
        let heard = heard.max_by_key(Seal::rank);
        let evidence = Evidence { seal: heard.clone().map(Box::new), accepted: evidence.accepted };
        let foreign = stored.take_if(|it| evidence.disowns(it, self.id, earlier));
        let own = if is_unwritten || foreign.is_some() { stored } else { self.with_notes(stored) };
        Known { latest: heard.into_iter().chain(own.clone()).max_by_key(Seal::rank), own, foreign }
    }

    /// The seal that the next one follows. It fails if the folder is not the one that this agent last sealed.
    fn current(&self) -> anyhow::Result<Seal> {
        let Known { latest, own, foreign } = self.known(&Evidence::default(), &[]);
        ensure!(
            latest == own && foreign.is_none() && self.replica.0.is_dir(),
            "{} has gone, or gone back",
            self.replica.0.display()
        );
        Ok(own.unwrap_or_default())
    }

    fn stored(&self) -> Option<Seal> {
        tailbound_codec::decode(&fs::read(self.replica.0.join(SEAL)).ok()?).ok()
    }

    /// A seal deletes the notes of earlier releases, so if there are any, such a release had the folder last.
    fn with_notes(&self, stored: Option<Seal>) -> Option<Seal> {
        let Some(mut volumes) = notes::read(&self.replica.0) else { return stored };
        if self.former_waits().any(|it| it.exists()) {
            volumes.values_mut().for_each(|it| it.holds = Holds::Lost);
        }
        Some(Seal { volumes, ..stored.unwrap_or_default() })
    }

    fn former_waits(&self) -> impl Iterator<Item = PathBuf> {
        self.seals.waits.iter().map(|it| it.join(self.id.to_string()))
    }

    /// Stores `seal` as the next generation.
    fn store(&self, seal: Seal) {
        self.write(Seal { generation: seal.generation + 1, folder: Some(self.id.clone()), ..seal });
    }

    fn write(&self, seal: Seal) {
        let (path, bytes) = (self.replica.0.join(SEAL), tailbound_codec::encode(&seal));
        // A full disk has no room for a draft, but has for the file's own block. Its tail is not read.
        let overwrite = |_: io::Error| {
            let mut file = File::options().write(true).open(&path)?;
            file.write_all(&bytes).and_then(|()| file.sync_all())
        };
        let written = write_private(&path, &bytes).or_else(overwrite);
        if let Err(error) = &written {
            tracing::warn!("cannot write {}: {error}", path.display());
        } else {
            let _mostly_absent = fs::remove_dir_all(self.replica.0.join(notes::NOTES));
            self.former_waits().for_each(|it| drop(fs::remove_file(it)));
            self.seals.news.lock().insert(self.id.clone(), seal.clone());
        }
        self.remember(seal, written.is_err());
    }

    fn remember(&self, seal: Seal, is_unwritten: bool) {
        let mut kept = self.seals.kept.lock();
        let kept = kept.entry(self.id.clone()).or_default();
        (kept.seal, kept.is_unwritten) = (seal, is_unwritten);
    }
}

/// An operator's word is good for one start.
fn unused_acceptance(evidence: &Evidence, known: &Known) -> Option<Version> {
    evidence.accepted.filter(|it| known.latest.as_ref().is_none_or(|seal| seal.accepted < *it))
}

#[cfg(test)]
mod tests;

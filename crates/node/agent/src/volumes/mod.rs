//! The lasting folders of replicas. They are outside the task folder, which a teardown deletes.
//!
//! ```text
//! .tasks                         the task folder whose tasks use them
//! .groups                        where those tasks' cgroups are
//! JOB.REPLICA.SERIAL/NAME/       one volume, which the job's user owns
//! JOB.REPLICA.SERIAL/.made/NAME  what that was when a task last started on it
//! JOB.REPLICA.SERIAL/.made/NAME.left  exists if that task has ended, and left files there
//! JOB.REPLICA.SERIAL/.cluster    which cluster last ran a task on them
//! JOB.REPLICA.SERIAL/.epoch      in which epoch it did, if it had been restored by then
//! JOB.REPLICA.SERIAL/.arrived    the folder's own name, once the copy that a move made was accepted
//! ```

mod contents;
mod disks;
mod epoch;
mod place;
mod replica;
mod sources;

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use place::write_or_warn;
pub use place::{Place, check_unused, default_parent};
use replica::{Loss, Replica};
use sources::Sources;
use tailbound_lifecycle::{CopyCheck, RemovalStep, Removals, check_copy};
use tailbound_model::Mono;
use tailbound_wire::{
    Assignment, Checksums, Desired, Holdings, Notice, NoticeKind, Source, TaskAssignment, VolumeId,
    VolumeUse,
};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::{folder::Folder, tree};

const CLUSTER: &str = ".cluster";
/// An order that still stands after this is carried out, and reported, once more.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// How often a place that cannot be used is looked at again.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// A replica's folder, read and synced for a launch while the supervisor went on.
pub struct Survey {
    folder: PathBuf,
    /// Whether its data was known to be missing when that began.
    was_awaited: bool,
    /// Empty unless it is the copy that a move made.
    checksums: Checksums,
}

/// One host's volumes.
pub struct Volumes {
    place: Place,
    /// The fingerprint of the cluster's certificate.
    cluster: String,
    epoch: Option<u64>,
    /// Those that had a live process when that epoch's first assignment came.
    running: Vec<VolumeId>,
    /// Those of them that the servers have not yet let go on.
    undecided: Vec<VolumeId>,
    /// Those that a process still has whose task the servers do not know.
    lingering: Vec<VolumeId>,
    /// What the servers want deleted.
    removals: Removals,
    deleting: Option<JoinHandle<()>>,
    /// What was last to be deleted.
    doomed: Vec<VolumeId>,
    /// Whether the servers may not know what is here.
    unreported: bool,
    /// What they were last told is.
    reported: Vec<VolumeId>,
    next_look: Mono,
    sources: Sources,
}

impl Volumes {
    pub fn new(place: Place, cluster: &str) -> Self {
        let cluster = hex::encode(ring::digest::digest(&ring::digest::SHA256, cluster.as_bytes()));
        let (epoch, running, removals, deleting, doomed, unreported, reported, next_look) =
            Default::default();
        Self {
            place,
            cluster,
            epoch,
            running,
            undecided: Vec::new(),
            lingering: Vec::new(),
            removals,
            deleting,
            doomed,
            unreported,
            reported,
            next_look,
            sources: Sources::default(),
        }
    }

    /// The slow work that [`Self::open`] needs the result of, if the task's folder exists.
    pub fn survey(
        &self,
        task: &TaskAssignment,
    ) -> Option<impl Future<Output = anyhow::Result<Survey>> + use<>> {
        let volume = task.volume.as_ref()?;
        let found = Replica(self.find(self.place.claim().ok()?, volume).ok()?);
        let is_copy =
            matches!(volume.source, Some(Source::Read(_))) && !found.has_arrived(&volume.id);
        let wait = self.place.wait_for(&volume.id);
        let (exists, cancel) = (found.0.is_dir(), CancellationToken::new());
        let wanted = cancel.clone().drop_guard();
        let work = move || {
            let was_awaited = wait.try_exists()?;
            let checksums = if is_copy { found.checksums(&cancel)? } else { Checksums::new() };
            // In this order, all that was read is synced.
            found.sync()?;
            Ok(Survey { folder: found.0, was_awaited, checksums })
        };
        exists.then_some(async move {
            let _wanted = wanted;
            tokio::task::spawn_blocking(work).await?
        })
    }

    /// Makes whichever of the task's volumes are new, and gives each one's name and path.
    pub fn open(
        &mut self,
        task: &TaskAssignment,
        user: Option<u32>,
        survey: Option<&Survey>,
    ) -> anyhow::Result<Vec<(String, PathBuf)>> {
        let Some(volume) = &task.volume else { return Ok(Vec::new()) };
        let (parent, names) = (self.place.claim()?, &task.template.volumes);
        let folder = parent.join(volume.id.to_string());
        let found = Replica(self.find(parent, volume)?);
        ensure!(
            survey.map(|it| &it.folder) == Some(&found.0).filter(|it| it.is_dir()),
            "{} came or went while it was being checked",
            found.0.display()
        );
        let (none, path) = (Checksums::new(), found.0.display().to_string());
        let checksums = survey.map_or(&none, |it| &it.checksums);
        match check_copy(volume, found.has_arrived(&volume.id), (&path, checksums)) {
            CopyCheck::Refused(reason) => bail!(reason),
            CopyCheck::Equal => drop(fs::remove_file(self.place.wait_for(&volume.id))),
            CopyCheck::NotDue => {
                self.check_present(
                    &found,
                    volume,
                    (names, user),
                    survey.is_some_and(|it| it.was_awaited),
                )?;
            }
        }
        found.check_owners(names, user)?;
        if found.0 != folder {
            let (from, to) = (found.0.display(), folder.display());
            (fs::rename(&found.0, &folder).and_then(|()| sync(parent)))
                .with_context(|| format!("cannot rename {from}; put or mount it at {to}"))?;
        }
        let replica = Replica(folder.clone());
        // A volume that this version adds would make it differ from its source.
        if volume.source.is_some() && !replica.has_arrived(&volume.id) {
            replica.note_arrival(&volume.id);
        }
        replica.make(names, user)?;
        // The place itself may be new.
        self.place.claim()?;
        let by_path = user.is_some() && task.template.image.is_none();
        if let Some(closed) = Folder::at(folder.clone()).closed_parent().filter(|_| by_path) {
            bail!(
                "its user cannot reach its volumes, since {} is closed: chmod o+x it",
                closed.display()
            );
        }
        self.unreported |= !self.reported.contains(&volume.id);
        if mark_of(&folder) != self.cluster {
            // Without it a folder is only not taken up again by itself after a restore.
            write_or_warn(&folder.join(CLUSTER), self.cluster.as_bytes());
        }
        self.unreported |= self.epoch.is_some_and(|it| epoch::note(&folder, it));
        replica.note_idle(names, user);
        replica.note(names, false);
        Ok(names.iter().map(|name| (name.clone(), folder.join(name))).collect())
    }

    /// Every path that leads to this volume on the host, and so must in a container.
    pub fn paths_of(&self, volume: &Path) -> impl Iterator<Item = PathBuf> {
        std::iter::once(volume.into()).chain(self.place.former_path(volume))
    }

    /// Fails, with the cure, if data is missing. Only an operator knows when a copy of it is whole.
    fn check_present(
        &self,
        found: &Replica,
        volume: &VolumeUse,
        (names, user): (&[String], Option<u32>),
        was_awaited: bool,
    ) -> anyhow::Result<()> {
        let (VolumeId { job, replica, .. }, wait) = (&volume.id, self.place.wait_for(&volume.id));
        let awaited = wait.try_exists()?;
        let is_waived = volume.source == Some(Source::Unverified) && !found.has_arrived(&volume.id);
        let emptied = if is_waived { None } else { found.disown_emptied(names) };
        let loss = found.find_loss(volume.must_exist, names, user)?.or(emptied);
        if let Some(Loss { path, waiver }) = loss {
            if !awaited {
                write_or_warn(&wait, b"");
            }
            let unless = waiver.map(|waiver| format!(" (to take it as it is, {waiver})"));
            bail!(
                "its volumes are missing from {}; mount their disk, or put them back{} and then \
                 delete {}, or start it empty with `tailbound volume abandon {job} --replica {replica}`",
                path.display(),
                unless.unwrap_or_default(),
                wait.display(),
            );
        }
        if awaited {
            ensure!(
                names.iter().all(|name| found.is_as_noted(name)),
                "its volumes were missing, and may still be on their way to {}; once they are \
                 whole, delete {}",
                found.0.display(),
                wait.display()
            );
            fs::remove_file(wait)?;
        }
        ensure!(awaited || !was_awaited, "its volumes were completed while they were being synced");
        Ok(())
    }

    /// Where the folder is or should be. One that an operator copied here has an earlier name at first.
    fn find(&self, parent: &Path, volume: &VolumeUse) -> anyhow::Result<PathBuf> {
        let earlier =
            volume.moved_from.iter().map(|&serial| VolumeId { serial, ..volume.id.clone() });
        let mut folder = parent.join(volume.id.to_string());
        for id in [volume.id.clone()].into_iter().chain(earlier) {
            let is_going = self.deleting.is_some() && self.doomed.contains(&id);
            ensure!(!is_going, "the host is still deleting {id}");
            if id == volume.id || !self.removals.is_ordered(&id) {
                folder = parent.join(id.to_string());
                if folder.try_exists().with_context(|| format!("cannot look for {id}"))? {
                    break;
                }
            }
        }
        Ok(folder)
    }

    /// Notes the volumes of a process that an earlier agent launched, in case that one did not.
    pub fn adopt(&self, task: &TaskAssignment) {
        if let Some(volume) = &task.volume
            && let Ok(parent) = self.place.claim()
        {
            Replica(parent.join(volume.id.to_string())).note(&task.template.volumes, true);
        }
    }

    /// Notes what a task has left in its volumes, once its last process has ended.
    pub fn close(&self, task: &TaskAssignment) -> Option<JoinHandle<()>> {
        let (id, names) = (&task.volume.as_ref()?.id, task.template.volumes.clone());
        let replica = Replica(self.place.claim().ok()?.join(id.to_string()));
        Some(tokio::task::spawn_blocking(move || replica.note_left(&names)))
    }

    /// Whether the host has not heard of this assignment's epoch since the agent started.
    pub fn is_new_epoch(&self, assignment: &Assignment) -> bool {
        self.epoch != Some(assignment.version.epoch)
    }

    /// `running` are the folders that have a live process, and is needed only in a new epoch.
    pub fn handle_assignment(&mut self, assignment: &Assignment, running: Option<Vec<VolumeId>>) {
        self.epoch = Some(assignment.version.epoch);
        if let Some(running) = running {
            self.undecided.clone_from(&running);
            (self.running, self.unreported) = (running, true);
        }
        self.note_survivors(assignment);
        self.removals.handle_assignment(&assignment.removals);
        self.sources.handle_assignment(&assignment.sources);
    }

    /// A process that is let go on after a restore uses its folder in the new epoch, with no launch.
    fn note_survivors(&mut self, assignment: &Assignment) {
        let goes_on = |id: &mut VolumeId| {
            let wanted = assignment.tasks.values().filter(|it| it.desired == Desired::Run);
            wanted.filter_map(|it| it.volume.as_ref()).any(|it| it.id == *id && !it.held)
        };
        for id in self.undecided.extract_if(.., goes_on) {
            if let Ok(parent) = self.place.claim() {
                let folder = parent.join(id.to_string());
                self.unreported |= epoch::note(&folder, assignment.version.epoch);
            }
        }
    }

    pub fn note_lingering(&mut self, lingering: Vec<VolumeId>) {
        self.unreported |= self.lingering != lingering;
        self.lingering = lingering;
    }

    /// Deletes what is ordered and not `in_use`, and returns what the servers should be told.
    pub fn tend(&mut self, now: Mono, in_use: impl Fn(&VolumeId) -> bool) -> Option<Notice> {
        if let Some(read) = self.sources.tend(now, &self.place, &in_use) {
            let kind = NoticeKind::SourceRead(Box::new(read));
            return Some(Notice { kind, job: None, evidence: String::new() });
        }
        self.unreported |= self.deleting.take_if(|work| work.is_finished()).is_some();
        if self.deleting.is_none() {
            match self.removals.poll(now, &in_use) {
                Some(RemovalStep::Ask) => self.unreported = true,
                Some(RemovalStep::Delete(doomed)) => self.begin_deleting(doomed),
                None => {}
            }
        }
        if !self.unreported || now < self.next_look {
            return None;
        }
        self.next_look = now + LOOK_AGAIN;
        let parent = match self.place.claim() {
            Ok(parent) => Some(parent),
            Err(_) if self.place.is_nowhere() => None,
            Err(_) => return None,
        };
        let doomed = self.doomed.iter().filter(|id| self.removals.is_ordered(id) && !in_use(id));
        let holdings = self.holdings(parent, &Vec::from_iter(doomed.cloned()))?;
        self.next_look = now;
        (self.unreported, self.reported) = (false, holdings.volumes.clone());
        let kind = NoticeKind::Holdings(Box::new(holdings));
        Some(Notice { kind, job: None, evidence: String::new() })
    }

    /// Without the disk, the orders wait until they are asked about again.
    fn begin_deleting(&mut self, doomed: Vec<VolumeId>) {
        let Ok(parent) = self.place.claim() else { return };
        let folders: Vec<_> = doomed.iter().map(|id| parent.join(id.to_string())).collect();
        self.deleting = Some(tokio::task::spawn_blocking(move || delete(&folders)));
        self.doomed = doomed;
    }

    /// What is here, unless the disk does not say.
    fn holdings(&self, parent: Option<&Path>, doomed: &[VolumeId]) -> Option<Holdings> {
        let (epoch, cluster, running) = (self.epoch?, self.cluster.clone(), self.running.clone());
        let lingering = self.lingering.clone();
        let mut holdings = Holdings { epoch, cluster, running, lingering, ..Holdings::default() };
        holdings.question = self.removals.question();
        let Some(parent) = parent else { return Some(holdings) };
        holdings.parent = parent.display().to_string();
        let entries = match fs::read_dir(parent) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Some(holdings),
            entries => entries.ok()?,
        };
        let volumes = &mut holdings.volumes;
        for entry in entries {
            volumes.extend(entry.ok()?.file_name().to_string_lossy().parse::<VolumeId>().ok());
        }
        // A mount point cannot be deleted, only emptied.
        let (bare, held): (Vec<_>, _) =
            volumes.drain(..).partition(|id| Replica(parent.join(id.to_string())).is_bare());
        *volumes = held;
        volumes.sort_unstable();
        let marks = volumes.iter().map(|id| (id.clone(), mark_of(&parent.join(id.to_string()))));
        holdings.foreign = marks.filter(|(_, mark)| *mark != self.cluster).collect();
        // A note that cannot be read may name any epoch up to this one.
        let used_in = |id: &VolumeId| epoch::noted(&parent.join(id.to_string())).unwrap_or(epoch);
        let uses = volumes.iter().map(|id| (id.clone(), used_in(id)));
        holdings.used_in = uses.filter(|(_, epoch)| *epoch > 0).collect();
        holdings.deleted =
            Vec::from_iter(doomed.iter().filter(|id| !volumes.contains(id)).cloned());
        if !holdings.deleted.is_empty() {
            // The servers will forget them, so no power cut may bring them back.
            for folder in bare.iter().map(|id| parent.join(id.to_string())).chain([parent.into()]) {
                sync(&folder).ok()?;
            }
        }
        Some(holdings)
    }
}

fn sync(folder: &Path) -> std::io::Result<()> {
    File::open(folder)?.sync_all()
}

fn mark_of(folder: &Path) -> String {
    fs::read_to_string(folder.join(CLUSTER)).unwrap_or_default()
}

/// What is mounted there may be another replica's disk, or a share that is in use elsewhere.
fn delete_unless_mounted(folder: &Path) -> std::io::Result<()> {
    if tree::is_mount_point(folder)? {
        return Err(std::io::Error::other("something is mounted there; unmount or empty that"));
    }
    tree::remove(folder)
}

fn delete(folders: &[PathBuf]) {
    for folder in folders.iter().filter(|folder| folder.symlink_metadata().is_ok()) {
        match delete_unless_mounted(folder) {
            Ok(()) => tracing::info!("deleted the volumes in {}", folder.display()),
            Err(_) if Replica(folder.clone()).is_bare() => {
                tracing::info!("{} is empty, and cannot itself be deleted", folder.display());
            }
            Err(error) => tracing::warn!("cannot delete {}: {error}", folder.display()),
        }
    }
}

//! The lasting folders of replicas. They are outside the task folder, which a teardown deletes.
//!
//! ```text
//! .tasks                         the task folder whose tasks use them
//! .groups                        where those tasks' cgroups are
//! JOB.REPLICA.SERIAL/NAME/       one volume, which the job's user owns
//! JOB.REPLICA.SERIAL/.seal       what the host last knew of those, which the ledger has too
//! JOB.REPLICA.SERIAL/.cluster    which cluster last ran a task on them
//! JOB.REPLICA.SERIAL/.epoch      in which epoch it did, if it had been restored by then
//! JOB.REPLICA.SERIAL/.arrived    the folder's own name, once the copy that a move made was accepted
//! ```

mod contents;
mod disks;
mod epoch;
mod markers;
mod notes;
mod opening;
mod place;
mod replica;
mod seals;
mod sources;
mod writers;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
pub use contents::folder_id;
use futures::FutureExt;
pub use markers::Markers;
use opening::Opening;
pub use place::{Place, check_unused, default_parent, last_user, pass_claim, write_or_warn};
use replica::Replica;
use seals::Seals;
use sources::Sources;
use tailbound_lifecycle::{RemovalStep, Removals};
use tailbound_model::{Mono, TaskId};
use tailbound_wire::{
    Assignment, Checksums, Desired, Holdings, Notice, NoticeKind, Seal, Source, TaskAssignment,
    VolumeId, VolumeUse,
};
use tokio::{sync::oneshot, task::JoinHandle};
use tokio_util::sync::CancellationToken;

use crate::tree;

const CLUSTER: &str = ".cluster";
/// An order that still stands after this is carried out, and reported, once more.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// How often a volume in use is looked at, and a place that cannot be used.
const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// What has changed in a volume is its task's doing only if that was seen to live this recently.
const WATCHED: Duration = LOOK_AGAIN.saturating_mul(3);

/// A replica's folder, read for a launch while the supervisor went on.
pub struct Survey {
    folder: PathBuf,
    /// Empty unless it is the copy that a move made.
    checksums: Checksums,
}

/// A task's volumes, ready for its launch.
pub struct Opened {
    paths: Vec<(String, PathBuf)>,
    replica: Replica,
    /// Whether the servers must be told of the folder.
    is_news: bool,
}

/// One host's volumes.
pub struct Volumes {
    place: Arc<Place>,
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
    writing: Vec<(VolumeId, JoinHandle<bool>)>,
    seals: Arc<Seals>,
    /// The folder of each launch that has yet to go ahead, and when it was found whole.
    checked: BTreeMap<TaskId, (Replica, Instant)>,
    /// When this agent last saw each task's process live.
    watched: BTreeMap<TaskId, Mono>,
    /// Whether the servers may lack the seals that this agent has not made itself.
    owes_seals: bool,
    next_watch: Mono,
    next_renewal: Mono,
}

impl Volumes {
    pub fn new(place: Place, cluster: &str) -> Self {
        let cluster = hex::encode(ring::digest::digest(&ring::digest::SHA256, cluster.as_bytes()));
        let (epoch, running, removals, deleting, doomed, unreported, reported, next_look) =
            Default::default();
        Self {
            seals: Arc::new(Seals::new(place.former_waits())),
            checked: BTreeMap::new(),
            watched: BTreeMap::new(),
            owes_seals: false,
            next_watch: Mono(0),
            next_renewal: Mono(0),
            place: Arc::new(place),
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
            writing: Vec::new(),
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
        let (exists, cancel) = (found.0.is_dir(), CancellationToken::new());
        let wanted = cancel.clone().drop_guard();
        let work = move || {
            let checksums = if is_copy { found.checksums(&cancel)? } else { Checksums::new() };
            Ok(Survey { folder: found.0, checksums })
        };
        exists.then_some(async move {
            let _wanted = wanted;
            tokio::task::spawn_blocking(work).await?
        })
    }

    /// Begins to make whichever of the task's volumes are new, if it has any.
    pub fn open(
        &mut self,
        task: &TaskAssignment,
        user: Option<u32>,
        survey: Option<Survey>,
    ) -> anyhow::Result<Option<oneshot::Receiver<anyhow::Result<Opened>>>> {
        let Some(volume) = task.volume.as_ref() else { return Ok(None) };
        let found = Replica(self.find(self.place.claim()?, volume)?);
        let (place, cluster, template) =
            (self.place.clone(), self.cluster.clone(), task.template.clone());
        let opening = Opening {
            place,
            seals: self.seals.clone(),
            cluster,
            epoch: self.epoch,
            template,
            user,
        };
        let (volume, is_new) = (VolumeUse::clone(volume), !self.reported.contains(&volume.id));
        let (reply, opened) = oneshot::channel();
        self.write(volume.id.clone(), found, move |found| {
            let (replica, is_news) = match opening.open(found, &volume, survey.as_ref()) {
                Ok(done) => done,
                Err(error) => {
                    drop(reply.send(Err(error)));
                    return false;
                }
            };
            let names = &opening.template.volumes;
            let paths = names.iter().map(|name| (name.clone(), replica.0.join(name))).collect();
            let is_news = is_new || is_news;
            drop(reply.send(Ok(Opened { paths, replica, is_news })));
            is_news
        });
        Ok(Some(opened))
    }

    /// Gives each volume's name and path.
    pub fn take(&mut self, task: TaskId, opened: Opened) -> Vec<(String, PathBuf)> {
        self.unreported |= opened.is_news;
        self.checked.insert(task, (opened.replica, Instant::now()));
        opened.paths
    }

    /// Begins the last step of a launch with volumes: to seal them as being in use.
    pub fn begin_use(
        &mut self,
        (id, task): (TaskId, &TaskAssignment),
    ) -> Option<oneshot::Receiver<anyhow::Result<()>>> {
        let ((replica, checked), volume) = (self.checked.remove(&id)?, task.volume.clone()?);
        let (seals, template) = (self.seals.clone(), task.template.clone());
        let (reply, begun) = oneshot::channel();
        self.write(volume.id.clone(), replica, move |replica| {
            let folder = seals.of(&volume.id, &replica);
            // An image's pull may have taken minutes.
            let is_whole = match checked.elapsed() > LOOK_AGAIN {
                true => writers::check_none(&replica.0, &template.volumes)
                    .and_then(|()| folder.check(&volume, &template.volumes).map(drop)),
                false => Ok(()),
            };
            drop(reply.send(is_whole.and_then(|()| folder.begin_use(&template.volumes))));
            false
        });
        Some(begun)
    }

    /// Writes to a folder on another thread, since its disk may stall. `work` says whether the servers
    /// must be told.
    fn write(
        &mut self,
        id: VolumeId,
        replica: Replica,
        work: impl FnOnce(Replica) -> bool + Send + 'static,
    ) {
        let work = move || {
            // A write that stalled outlasts its agent, and so does this lock. It must land before ours.
            let _turn = File::open(&replica.0).and_then(|folder| folder.lock().map(|()| folder));
            work(replica)
        };
        self.writing.push((id, tokio::task::spawn_blocking(work)));
    }

    /// Whether anything is still being written to the task's folder.
    pub fn is_writing(&self, task: &TaskAssignment) -> bool {
        let is_its = |id: &VolumeId| task.volume.as_ref().is_some_and(|it| it.id == *id);
        self.writing.iter().any(|(id, work)| is_its(id) && !work.is_finished())
    }

    /// Every path that leads to this volume on the host, and so must in a container.
    pub fn paths_of(&self, volume: &Path) -> impl Iterator<Item = PathBuf> {
        std::iter::once(volume.into()).chain(self.place.former_path(volume))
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

    /// Keeps the seals of the `tasks` whose processes are `living` up to date.
    pub fn watch<'a>(
        &mut self,
        now: Mono,
        tasks: impl Iterator<Item = (TaskId, &'a TaskAssignment)>,
        living: impl Fn(TaskId) -> bool,
    ) {
        if now < self.next_watch {
            return;
        }
        // All at once, so that they share a report.
        let renews = now >= self.next_renewal;
        self.next_watch = now + LOOK_AGAIN;
        self.next_renewal = if renews { now + Seal::INTERVAL } else { self.next_renewal };
        for (id, task) in tasks.filter(|(id, task)| task.volume.is_some() && living(*id)) {
            self.watched.insert(id, now);
            if !self.is_writing(task) {
                self.seal(task, move |folder, names| folder.watch(names, renews));
            }
        }
    }

    /// The task has been given its volumes, and may end before the next look at them.
    pub fn note_use(&mut self, now: Mono, task: TaskId) {
        self.watched.insert(task, now);
    }

    /// Seals what a task has left, once its last process has ended. An agent that never saw it live may
    /// be on a disk that has gone back, and knows only when the keeper saw that it had `ended`.
    pub fn close(
        &mut self,
        now: Mono,
        (id, task): (TaskId, &TaskAssignment),
        (was_asked, ended): (bool, Option<u64>),
    ) {
        self.checked.remove(&id);
        let seen = self.watched.remove(&id);
        if seen.is_none() && ended.is_none() {
            return;
        }
        self.seal(task, move |folder, names| {
            match (seen, ended) {
                (Some(seen), _) if now.since(seen) <= WATCHED => folder.watch(names, false)?,
                (_, Some(ended)) => folder.note_emptying(names, ended)?,
                _ => {}
            }
            seen.map_or(Ok(()), |_| folder.end_use(names, was_asked))
        });
    }

    fn seal(
        &mut self,
        task: &TaskAssignment,
        work: impl FnOnce(seals::Folder, &[String]) -> anyhow::Result<()> + Send + 'static,
    ) {
        let Some((volume, parent)) = task.volume.as_ref().zip(self.place.parent()) else { return };
        let (id, seals, template) = (volume.id.clone(), self.seals.clone(), task.template.clone());
        self.write(id.clone(), Replica(parent.join(id.to_string())), move |replica| {
            if let Err(error) = work(seals.of(&id, &replica), &template.volumes) {
                tracing::debug!("the last seal of {id} stands: {error:#}");
            }
            false
        });
    }

    /// The seals that the servers have yet to be told of.
    pub fn take_seals(&self) -> BTreeMap<VolumeId, Seal> {
        self.seals.take_news()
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
            self.owes_seals = true;
            self.place.recall_disk(assignment.volume_disk.as_deref());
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
        for id in Vec::from_iter(self.undecided.extract_if(.., goes_on)) {
            if let Ok(parent) = self.place.claim() {
                let (folder, epoch) = (parent.join(id.to_string()), assignment.version.epoch);
                self.write(id, Replica(folder), move |replica| epoch::note(&replica.0, epoch));
            }
        }
    }

    pub fn note_lingering(&mut self, lingering: Vec<VolumeId>) {
        self.unreported |= self.lingering != lingering;
        self.lingering = lingering;
    }

    /// Deletes what is ordered and not `in_use`, and returns what the servers should be told.
    pub fn tend(&mut self, now: Mono, in_use: impl Fn(&VolumeId) -> bool) -> Option<Notice> {
        if let Some(read) = self.sources.tend(now, (&self.place, &self.seals), &in_use) {
            let kind = NoticeKind::SourceRead(Box::new(read));
            return Some(Notice { kind, job: None, evidence: String::new() });
        }
        for (_, work) in self.writing.extract_if(.., |(_, work)| work.is_finished()) {
            self.unreported |= !matches!(work.now_or_never(), Some(Ok(false)));
        }
        // A folder that is being renamed or marked may be neither deleted nor listed.
        if !self.writing.is_empty() {
            return None;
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
        self.seals.forget(&holdings.deleted);
        if let Some(parent) = parent.filter(|_| std::mem::take(&mut self.owes_seals)) {
            for id in &holdings.volumes {
                self.seals.tell_again(id, &Replica(parent.join(id.to_string())));
            }
        }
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
        holdings.mount_point = self.place.mount_point().unwrap_or_default().display().to_string();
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
        let is_mounted = |id: &VolumeId| tree::is_mount_point(&parent.join(id.to_string()));
        let unmounted =
            bare.iter().filter(|id| !doomed.contains(id) && !matches!(is_mounted(id), Ok(true)));
        holdings.bare = unmounted.cloned().collect();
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

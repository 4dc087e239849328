//! The lasting folders of replicas. They are outside the task folder, which a teardown deletes.
//!
//! ```text
//! JOB.REPLICA.SERIAL/NAME/      one volume, which the job's user owns
//! JOB.REPLICA.SERIAL/.cluster   which cluster last ran a task on them
//! ```

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use tailbound_model::Mono;
use tailbound_wire::{Assignment, Inventory, Notice, NoticeKind, TaskAssignment, VolumeId};
use tokio::task::JoinHandle;

use crate::{folder::Folder, tree};

const CLUSTER: &str = ".cluster";
/// An order that still stands after this is carried out, and reported, once more.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// One host's volumes.
pub struct Volumes {
    parent: PathBuf,
    /// The fingerprint of the cluster's certificate.
    cluster: String,
    epoch: Option<u64>,
    /// What the servers want deleted.
    removals: Vec<VolumeId>,
    deleting: Option<JoinHandle<()>>,
    /// What was last deleted, and when that began.
    deleted: (Vec<VolumeId>, Mono),
    /// Whether the servers may not know what is here.
    unreported: bool,
    /// What they were last told is.
    reported: Vec<VolumeId>,
}

impl Volumes {
    pub fn new(parent: PathBuf, cluster: &str) -> Self {
        let cluster = hex::encode(ring::digest::digest(&ring::digest::SHA256, cluster.as_bytes()));
        let (epoch, removals, deleting, deleted, unreported, reported) = Default::default();
        Self { parent, cluster, epoch, removals, deleting, deleted, unreported, reported }
    }

    /// Makes whichever of the task's volumes are new, and gives each one's name and path.
    pub fn open(
        &mut self,
        task: &TaskAssignment,
        user: Option<u32>,
    ) -> anyhow::Result<Vec<(String, PathBuf)>> {
        let Some(volume) = &task.volume else { return Ok(Vec::new()) };
        let (id, folder) = (&volume.id, self.parent.join(volume.id.to_string()));
        // An empty one is a mount point without its disk.
        let exists = fs::read_dir(&folder).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            exists || !volume.must_exist,
            "its volumes are missing from {}; put them back, or start it empty with \
             `tailbound volume abandon {} --replica {}`",
            folder.display(),
            id.job,
            id.replica
        );
        let names = &task.template.volumes;
        let paths: Vec<_> = names.iter().map(|name| (name.clone(), folder.join(name))).collect();
        for (name, path) in &paths {
            make(path, 0o700)
                .and_then(|()| std::os::unix::fs::chown(path, user, user))
                .with_context(|| format!("the host cannot make the volume {name}"))?;
        }
        let by_path = user.is_some() && task.template.image.is_none();
        if let Some(closed) = Folder::at(folder.clone()).closed_parent().filter(|_| by_path) {
            bail!(
                "its user cannot reach its volumes, since {} is closed: chmod o+x it",
                closed.display()
            );
        }
        self.unreported |= !self.reported.contains(id);
        if !self.is_own(&folder) {
            // Without it a folder is only not taken up again by itself after a restore.
            let _ = fs::write(folder.join(CLUSTER), &self.cluster);
        }
        Ok(paths)
    }

    fn is_own(&self, folder: &Path) -> bool {
        fs::read_to_string(folder.join(CLUSTER)).is_ok_and(|cluster| cluster == self.cluster)
    }

    pub fn handle_assignment(&mut self, assignment: &Assignment) {
        let epoch = Some(assignment.version.epoch);
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.unreported |= self.parent.exists();
        }
        self.removals.clone_from(&assignment.removals);
    }

    /// Deletes what is ordered and not `in_use`, and returns what the servers should be told.
    pub fn tend(&mut self, now: Mono, in_use: impl Fn(&VolumeId) -> bool) -> Option<Notice> {
        self.unreported |= self.deleting.take_if(|work| work.is_finished()).is_some();
        let doomed: Vec<_> = self.removals.iter().filter(|id| !in_use(id)).cloned().collect();
        let (deleted, began) = &self.deleted;
        let is_due = |id| !deleted.contains(id) || now.since(*began) >= RETRY_AFTER;
        if self.deleting.is_none() && doomed.iter().any(is_due) {
            let folders: Vec<_> =
                doomed.iter().map(|id| self.parent.join(id.to_string())).collect();
            self.deleting = Some(tokio::task::spawn_blocking(move || delete(&folders)));
            self.deleted = (doomed, now);
        }
        let inventory = self.unreported.then(|| self.inventory().ok())??;
        (self.unreported, self.reported) = (false, inventory.volumes.clone());
        let kind = NoticeKind::Volumes(Box::new(inventory));
        Some(Notice { kind, job: None, evidence: String::new() })
    }

    fn inventory(&self) -> io::Result<Inventory> {
        let mut volumes: Vec<VolumeId> = Vec::new();
        match fs::read_dir(&self.parent) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            entries => {
                for entry in entries? {
                    volumes.extend(entry?.file_name().to_string_lossy().parse::<VolumeId>().ok());
                }
            }
        }
        volumes.sort_unstable();
        let foreign = volumes.iter().filter(|id| !self.is_own(&self.parent.join(id.to_string())));
        let foreign = foreign.cloned().collect();
        Ok(Inventory { parent: self.parent.display().to_string(), volumes, foreign })
    }
}

/// Makes a folder and those above it, so that they outlast a power cut: a program that syncs its
/// files knows nothing of them.
fn make(folder: &Path, mode: u32) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.exists()) else { return Ok(()) };
    make(parent, 0o711)?;
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    fs::set_permissions(folder, fs::Permissions::from_mode(mode))?;
    File::open(parent)?.sync_all()
}

fn delete(folders: &[PathBuf]) {
    for folder in folders {
        match tree::remove(folder) {
            Ok(()) => tracing::info!("deleted the volumes in {}", folder.display()),
            Err(error) => tracing::warn!("cannot delete {}: {error}", folder.display()),
        }
    }
}

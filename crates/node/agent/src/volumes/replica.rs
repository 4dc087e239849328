//! One replica's folder.

use std::{
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail};
use tailbound_lifecycle::Sight;
use tailbound_wire::{Checksums, VolumeId};
use tokio_util::sync::CancellationToken;

use super::{contents, disks::make, notes::NOTES, place::write_or_warn};
use crate::tree;

const ARRIVED: &str = ".arrived";
/// Enough entries to judge a folder by, however large it is.
const SAMPLE: usize = 1000;

/// The folder `JOB.REPLICA.SERIAL`, which may not exist.
pub struct Replica(pub PathBuf);

impl Replica {
    /// Looks at a volume, if it is there, and lists it unless it has more than `most` entries.
    pub fn look(&self, name: &str, most: usize) -> anyhow::Result<Option<Sight>> {
        let path = self.0.join(name);
        let look = || {
            let is_empty = entries(&path, 2)?.is_empty();
            let facts = match path.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                facts => facts?,
            };
            let changed = facts.ctime() as u64 * 1_000_000_000 + facts.ctime_nsec() as u64;
            anyhow::Ok(Some(Sight {
                root: contents::folder_id(&path)?,
                is_mount: tree::is_mount_point(&path.canonicalize()?)?,
                empty_since: is_empty.then_some(changed),
                listing: contents::list(&path, most),
            }))
        };
        look().with_context(|| format!("cannot look at {}", path.display()))
    }

    /// Every volume that it holds, also those that the job's present version does not name.
    pub fn volumes(&self) -> anyhow::Result<Vec<String>> {
        let volumes = entries(&self.0, SAMPLE)?.into_iter().filter(|it| is_volume(it));
        Ok(volumes.filter_map(|it| Some(it.file_name()?.to_str()?.to_owned())).collect())
    }

    /// Reads each volume, however long that takes.
    pub fn checksums(&self, cancel: &CancellationToken) -> anyhow::Result<Checksums> {
        let each = self.volumes()?.into_iter().map(|name| {
            let checksum = contents::checksum(&self.0.join(&name), cancel);
            Ok((name, checksum.with_context(|| format!("cannot read {}", self.0.display()))?))
        });
        each.collect()
    }

    /// Whether a task was let start on it since the move that gave it the name `id`.
    pub fn has_arrived(&self, id: &VolumeId) -> bool {
        fs::read_to_string(self.0.join(ARRIVED)).is_ok_and(|noted| noted == id.to_string())
    }

    /// Notes that. The folder will differ from its source from now on, and no copy of the source has this.
    pub fn note_arrival(&self, id: &VolumeId) {
        write_or_warn(&self.0.join(ARRIVED), id.to_string().as_bytes());
    }

    /// Whether it exists and is known to hold nothing.
    pub fn is_bare(&self) -> bool {
        self.0.is_dir() && entries(&self.0, 2).is_ok_and(|held| held.is_empty())
    }

    /// Puts it on its disks, with its name.
    pub fn sync(&self) -> anyhow::Result<()> {
        let (volumes, parent) = (self.volumes()?, self.0.parent().unwrap_or(&self.0));
        (volumes.iter().try_for_each(|name| contents::sync(&self.0.join(name))))
            .and_then(|()| [&self.0, parent].into_iter().try_for_each(super::sync))
            .with_context(|| format!("cannot sync {}", self.0.display()))
    }

    /// Fails, with the cure, if the files belong to another than `user`.
    pub fn check_owners(
        &self,
        names: &[String],
        user: Option<u32>,
        is_in_place: impl Fn(&str) -> bool,
    ) -> anyhow::Result<()> {
        for name in names {
            let path = self.0.join(name);
            let held = entries(&path, SAMPLE)?;
            if !held.is_empty() {
                // What an operator has put beside a program's own files is no reason to keep it down.
                check_owners(&path, if is_in_place(name) { &[] } else { &held }, user)?;
            }
        }
        Ok(())
    }

    /// Makes whichever volumes are new, and gives them to `user`.
    pub fn make(&self, names: &[String], user: Option<u32>) -> anyhow::Result<()> {
        for name in names {
            let path = self.0.join(name);
            let give = || match user {
                Some(user) if path.metadata()?.uid() != user => {
                    std::os::unix::fs::chown(&path, Some(user), Some(user))?;
                    fs::File::open(&path)?.sync_all()
                }
                _ => Ok(()),
            };
            (make(&path, 0o700).and_then(|()| give()))
                .with_context(|| format!("the host cannot make the volume {name}"))?;
        }
        Ok(())
    }
}

fn is_volume(path: &Path) -> bool {
    !path.ends_with(NOTES) && path.is_dir()
}

/// A program may take a file that it cannot read for a first start, and replace it.
fn check_owners(volume: &Path, held: &[PathBuf], user: Option<u32>) -> anyhow::Result<()> {
    let user = user.unwrap_or_else(|| rustix::process::geteuid().as_raw());
    let is_closed = |found: &Metadata| found.uid() != user && found.mode() & 0o004 == 0;
    let closed = held.iter().filter_map(|path| path.symlink_metadata().ok()).find(is_closed);
    let owner = closed.map_or_else(|| volume.metadata(), Ok)?.uid();
    if owner != user && user != 0 {
        bail!(
            "the files of its volume belong to user {owner}, and it runs as {user}; hand them over \
             with `chown -hR {user}:{user} {}/`",
            volume.display()
        );
    }
    Ok(())
}

/// What a folder holds beyond that which a new file system does. One that does not exist is empty.
fn entries(folder: &Path, most: usize) -> anyhow::Result<Vec<PathBuf>> {
    let listed = fs::read_dir(folder).and_then(|entries| {
        entries.take(most).map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()
    });
    match listed {
        Ok(paths) => Ok(paths.into_iter().filter(|it| !it.ends_with("lost+found")).collect()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", folder.display())),
    }
}

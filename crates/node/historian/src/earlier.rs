//! The other histories on this server's disk: a `history.redb`, and the lots that it has set aside.
//!
//! One that has periods for which the manifest has a place is owed, for as long as that takes. The leader keeps
//! asking, so a server that was away, or was given a file later, is heard as well as any.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs, io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tailbound_archive::Archive;
use tailbound_history::{Exported, Manifest, Period};
use tokio::{sync::mpsc, time::sleep};

use crate::{Cluster, Historian, aside::Lot};

const LOOK_INTERVAL: Duration = Duration::from_secs(2);

type Stamp = (i64, i64);
type Visit<'a> = &'a mut dyn FnMut(Exported) -> io::Result<()>;

/// What was found at one path.
#[derive(Clone, Debug)]
pub(crate) struct Found {
    /// When its files last changed, in content or owner. It is read again only after that.
    changed: Stamp,
    pub periods: Result<Arc<[Period]>, String>,
}

fn changed(path: &Path) -> Option<Stamp> {
    let inner = fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let all = inner.chain([path.into()]).filter_map(|it| fs::symlink_metadata(it).ok());
    all.map(|it| (it.ctime(), it.ctime_nsec())).max()
}

impl<C: Cluster> Historian<C> {
    /// Gives `visit` all of the history at `path`.
    pub(crate) fn export(&self, path: &Path, visit: Visit) -> io::Result<()> {
        if path != Archive::path(&self.data) {
            let visit = |piece| Ok(visit(piece)?);
            let exported: Result<(), Box<dyn std::error::Error + Send + Sync>> =
                Lot(path).manifest()?.export(&Lot(path), visit);
            return exported.map_err(io::Error::other);
        }
        let archive = Archive::open(&self.data).map_err(io::Error::other)?;
        let failed = |error: io::Error| tailbound_archive::Error::Failed(error.to_string());
        let started = self.cluster.started();
        archive
            .map_or(Ok(()), |it| it.export(&started, |piece| visit(piece).map_err(failed)))
            .map_err(io::Error::other)
    }

    fn periods(&self, path: &Path) -> io::Result<Arc<[Period]>> {
        let mut periods = Vec::new();
        self.export(path, &mut |piece| {
            if let Exported::Slice(tier, start, _) = piece {
                periods.push((tier, start));
            }
            Ok(())
        })?;
        Ok(periods.into())
    }

    pub(crate) async fn keep_looking(self: &Arc<Self>) -> Infallible {
        // Until then the first import reads the file.
        drop(self.cluster.manifest().wait_for(|it| !it.awaits_import()).await);
        let mut seen = BTreeMap::new();
        loop {
            seen = self.aside(move |this| this.look(&seen)).await;
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Takes and returns when each path had last changed. One that has changed again may be half copied, and waits.
    fn look(&self, seen: &BTreeMap<PathBuf, Stamp>) -> BTreeMap<PathBuf, Stamp> {
        let (before, mut all, mut stamps) =
            (self.earlier.lock().clone(), BTreeMap::new(), BTreeMap::new());
        for path in self.folder.lots().into_iter().chain([Archive::path(&self.data)]) {
            let Some(changed) = changed(&path) else { continue };
            stamps.insert(path.clone(), changed);
            if seen.get(&path) != Some(&changed) {
                continue;
            }
            let known = before.get(&path).filter(|it| it.changed == changed && it.periods.is_ok());
            let read =
                || Found { changed, periods: self.periods(&path).map_err(|it| it.to_string()) };
            all.insert(path.clone(), known.cloned().unwrap_or_else(read));
        }
        let (archive, saved) = (Archive::path(&self.data), self.saved.lock().clone());
        if let Some((found, saved)) = all.get(&archive).zip(saved)
            && self.is_spare(found, &saved)
            && changed(&archive) == Some(found.changed)
            && fs::remove_file(&archive).is_ok()
        {
            all.remove(&archive);
        }
        *self.earlier.lock() = all;
        stamps
    }

    /// Whether this disk has a `history.redb` twice: the history goes on from the fullest, and lacks none of this one.
    fn is_spare(&self, found: &Found, saved: &Manifest) -> bool {
        saved.was_imported()
            && self.pin().was_imported()
            && saved.wanted(&self.folder.held()).next().is_none()
            && found.periods.as_ref().is_ok_and(|periods| saved.owed(periods).is_empty())
    }

    /// The first history here that is owed, and the seconds whose deltas that may have counted.
    pub(crate) fn owed(&self) -> Option<(PathBuf, Arc<[Period]>, Range<u64>)> {
        self.earlier.lock().clone().into_iter().find_map(|(path, found)| {
            let periods = found.periods.ok()?;
            let deltas = self.pin().owed_deltas(&periods)?;
            Some((path, periods, deltas))
        })
    }

    /// Sends what is owed of that history, as a [`tailbound_history::LateImport`] takes it.
    pub(crate) async fn export_owed(
        self: &Arc<Self>,
        pieces: mpsc::Sender<Exported>,
    ) -> io::Result<()> {
        self.aside(move |this| {
            let Some((path, periods, _)) = this.owed() else { return Ok(()) };
            let mut owed = this.pin().owed(&periods);
            owed.sort_unstable();
            let send =
                |piece| pieces.blocking_send(piece).map_err(|_| io::ErrorKind::Interrupted.into());
            this.export(&path, &mut |piece| match piece {
                Exported::Slice(..) | Exported::Counted(_) => Ok(()),
                piece => send(piece),
            })?;
            this.export(&path, &mut |piece| match piece {
                Exported::Slice(tier, start, _) if owed.binary_search(&(tier, start)).is_ok() => {
                    send(piece)
                }
                _ => Ok(()),
            })
        })
        .await
    }
}

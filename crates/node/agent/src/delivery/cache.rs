//! The host's checked downloads, each named by its team and its digest.
//!
//! A task holds a hard link to each one that it uses. So a replica restarts without the network whatever
//! the cache has dropped, and a file with no other link is known to be idle.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, Result, anyhow};
use futures::{
    FutureExt,
    future::{BoxFuture, WeakShared, try_join_all},
};
use parking_lot::Mutex;
use tailbound_model::Fetch;
use tokio::sync::oneshot;

use super::{Delivery, download};
use crate::{disk::Shortage, folder::Folder, launch};

/// How much may stay that no task uses.
const MAX_IDLE_BYTES: u64 = 10 << 30;
/// Begins the name of a file that is still arriving.
const PARTIAL: &str = "partial-";

/// A place in the cache, and the URL to fill it from.
type Wanted = (PathBuf, String);
type Download = BoxFuture<'static, Result<Arc<Partial>, Arc<anyhow::Error>>>;

/// A cheap handle.
#[derive(Clone)]
pub struct Cache {
    folder: PathBuf,
    /// The tasks that need the same file share one download, which ends when the last gives up.
    downloads: Arc<Mutex<BTreeMap<Wanted, WeakShared<Download>>>>,
}

/// A download's own name for its file, which keeps that from being dropped until its tasks have links.
struct Partial(PathBuf);

impl Drop for Partial {
    fn drop(&mut self) {
        let _never_begun = fs::remove_file(&self.0);
    }
}

impl Cache {
    /// Also deletes what an earlier agent left half done.
    pub fn open(folder: &Folder) -> Self {
        let this = Self { folder: folder.downloads(), downloads: Arc::default() };
        this.entries().filter(is_partial).for_each(|entry| drop(Partial(entry.path())));
        this
    }

    /// Gives a task of `team` its copy of each download.
    pub async fn provide(&self, team: &str, delivery: &Delivery) -> Result<()> {
        let provide = async |(fetch, copy): &(Fetch, PathBuf)| {
            let provided = self.provide_one(team, fetch, copy).await;
            provided.with_context(|| format!("cannot fetch {}", fetch.shown()))
        };
        try_join_all(delivery.fetches().map(provide)).await.map(drop)
    }

    async fn provide_one(&self, team: &str, fetch: &Fetch, copy: &Path) -> Result<()> {
        // A digest is no secret, so knowing one must not yield another team's file.
        let cached = self.folder.join(format!("{}-{team}", fetch.sha256));
        if !copy.exists() && fs::hard_link(&cached, copy).is_err() {
            let partial = self.download(fetch, cached).await.map_err(|error| {
                launch::os_error(&error)
                    .map_or(anyhow!("{error:#}"), |code| io::Error::from_raw_os_error(code).into())
            })?;
            if !copy.exists() {
                fs::hard_link(&partial.0, copy)?;
            }
        }
        Ok(fs::File::open(copy)?.set_modified(SystemTime::now())?)
    }

    fn download(&self, fetch: &Fetch, cached: PathBuf) -> futures::future::Shared<Download> {
        let (mut downloads, key) = (self.downloads.lock(), (cached.clone(), fetch.url.clone()));
        downloads.retain(|_, download| download.upgrade().is_some());
        if let Some(download) = downloads.get(&key).and_then(WeakShared::upgrade) {
            return download;
        }
        let (this, fetch, (mut sender, outcome)) =
            (self.clone(), fetch.clone(), oneshot::channel());
        // On a thread of its own, since neither TLS nor the disk may hold up the agent's loop.
        let thread = std::thread::Builder::new().name("download".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let wanted = async {
                tokio::select! {
                    filled = this.fill(&fetch, &cached) => filled,
                    () = sender.closed() => Err(anyhow!("no task needs it any more")),
                }
            };
            let filled = runtime.map_err(Into::into).and_then(|runtime| runtime.block_on(wanted));
            let _unwanted = sender.send(filled);
        });
        let download = async {
            thread.map(drop)?;
            outcome.await?.map(Arc::new)
        };
        let download = download.map(|it: Result<_>| it.map_err(Arc::new)).boxed().shared();
        downloads.extend(download.downgrade().map(|weak| (key, weak)));
        download
    }

    async fn fill(&self, fetch: &Fetch, cached: &Path) -> Result<Partial> {
        fs::create_dir_all(&self.folder)?;
        let partial = Partial(self.folder.join(format!("{PARTIAL}{:016x}", rand::random::<u64>())));
        // It stops short of the point at which the host would take no new task.
        let is_full = || Shortage::looms_at(&self.folder);
        let make_room = || {
            if is_full() {
                self.drop_idle_while(|_| is_full());
            }
            if is_full() { Err(io::Error::from_raw_os_error(libc::ENOSPC).into()) } else { Ok(()) }
        };
        download::to_file(fetch, &partial.0, make_room).await?;
        self.drop_idle_while(|bytes| bytes > MAX_IDLE_BYTES);
        let _came_by_another_url = fs::hard_link(&partial.0, cached);
        Ok(partial)
    }

    /// Deletes idle files, least recently used first, while the bytes of those that are left `are_too_many`.
    /// Returns whether it deleted any.
    pub fn drop_idle_while(&self, are_too_many: impl Fn(u64) -> bool) -> bool {
        let whole = self.entries().filter(|entry| !is_partial(entry));
        let found = whole.filter_map(|entry| Some((entry.metadata().ok()?, entry.path())));
        let mut idle = Vec::from_iter(found.filter(|(file, _)| file.nlink() == 1));
        idle.sort_by_key(|(file, _)| std::cmp::Reverse(file.modified().ok()));
        let (count, mut bytes) = (idle.len(), idle.iter().map(|(file, _)| file.len()).sum());
        while let Some((file, path)) = idle.pop_if(|_| are_too_many(bytes)) {
            let _gone_already = fs::remove_file(path);
            bytes -= file.len();
        }
        idle.len() < count
    }

    fn entries(&self) -> impl Iterator<Item = fs::DirEntry> {
        fs::read_dir(&self.folder).into_iter().flatten().flatten()
    }
}

fn is_partial(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_string_lossy().starts_with(PARTIAL)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_full_cache_drops_the_oldest_files_that_no_task_uses() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::at(scratch.path().into());
        fs::create_dir_all(folder.downloads()).unwrap();
        for (age, name) in (0..).zip(["used", "old", "new", "partial-1"]) {
            let file = fs::File::create(folder.downloads().join(name)).unwrap();
            file.set_len(10).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(age)).unwrap();
        }
        fs::hard_link(folder.downloads().join("used"), scratch.path().join("copy")).unwrap();
        let cache = Cache::open(&folder);
        cache.drop_idle_while(|bytes| bytes > 10);
        let mut left = Vec::from_iter(cache.entries().map(|entry| entry.file_name()));
        left.sort();
        assert_eq!(left, ["new", "used"]);
    }
}

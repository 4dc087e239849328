//! What every server does: it copies the files that the manifest names, checks them, and deletes the rest.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use tailbound_history::{File, Manifest};
use tokio::time::{sleep, timeout};

use crate::{Cluster, Historian, RETRY, peers::Peer};

/// A copy is held in memory until it is synced, in batches of about this size.
const BATCH_BYTES: u64 = 32 << 20;
const BATCH_FILES: usize = 256;
/// A full history of the default size is read through about once a day.
const SCRUBBED_BYTES_PER_SECOND: u64 = 100 << 10;
/// A server whose manifest stands still looks for damaged files this often.
const IDLE: Duration = Duration::from_secs(1);

impl<C: Cluster> Historian<C> {
    /// Runs for as long as the server does.
    pub async fn follow(self: &Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.keep_copying() => never,
            never = async {
                self.arrive().await;
                self.keep_scrubbing().await
            } => never,
        }
    }

    /// Its disk may be empty, old or damaged, and nothing but reading it all would tell.
    async fn arrive(self: &Arc<Self>) {
        while self.cluster.fence().await.is_err() {
            sleep(RETRY).await;
        }
        for file in self.folder.held() {
            while self.aside(move |this| this.folder.load(file)).await.is_err() {
                sleep(RETRY).await;
            }
        }
        // Later files reach a majority without counting on an earlier start of this server.
        let mut needed = BTreeSet::from_iter(self.pin().files());
        while !needed.is_empty() {
            sleep(RETRY / 10).await;
            needed =
                self.pin().wanted(&self.folder.held()).filter(|it| needed.contains(it)).collect();
        }
        self.is_whole.send_replace(true);
    }

    async fn keep_scrubbing(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(IDLE).await;
            for file in self.folder.held() {
                sleep(Duration::from_millis(1000 * file.room() / SCRUBBED_BYTES_PER_SECOND)).await;
                drop(self.aside(move |this| this.folder.load(file)).await);
            }
        }
    }

    async fn keep_copying(self: &Arc<Self>) -> Infallible {
        let (mut changes, mut peers) = (self.cluster.manifest(), Vec::<Peer>::new());
        loop {
            changes.mark_unchanged();
            let wanted = self.aside(Self::delete_garbage).await;
            if wanted.is_empty() {
                drop(timeout(IDLE, changes.changed()).await);
                continue;
            }
            self.update(&mut peers);
            // Files that no peer in reach has must not hold up the rest.
            let mut has_copied = false;
            for batch in batches(&wanted) {
                has_copied |= self.copy(batch, &mut peers).await;
                if has_copied && changes.has_changed().unwrap_or(false) {
                    break;
                }
            }
            if !has_copied {
                sleep(RETRY).await;
            }
        }
    }

    /// Makes `peers` the other members.
    pub(crate) fn update(&self, peers: &mut Vec<Peer>) {
        let mut members = self.cluster.members();
        peers.retain(|peer| members.contains(&peer.name));
        members.retain(|name| *name != self.name && peers.iter().all(|peer| peer.name != *name));
        peers.extend(members.into_iter().map(Peer::new));
    }

    /// Returns the files that it lacks.
    fn delete_garbage(&self) -> Vec<File> {
        let (manifest, held) = (self.pin(), self.folder.held());
        let mut pinned = self.pinned.lock();
        pinned.retain(|it| it.strong_count() > 0);
        let pinned_now = Vec::from_iter(pinned.iter().filter_map(Weak::upgrade));
        drop(pinned);
        let in_use = BTreeSet::from_iter(pinned_now.iter().flat_map(|it| Manifest::files(it)));
        let mut garbage = manifest.garbage(&held);
        garbage.retain(|file| !in_use.contains(file));
        self.folder.remove(&garbage);
        manifest.wanted(&held).collect()
    }

    /// Returns whether it stored any. A peer that fails goes last.
    async fn copy(self: &Arc<Self>, batch: &[File], peers: &mut [Peer]) -> bool {
        let held = self.folder.held();
        let mut lacking = Vec::from_iter(batch.iter().copied().filter(|file| !held.contains(file)));
        for _ in 0..peers.len() {
            match peers[0].fetch(&self.cluster, &lacking).await {
                Ok(copies) => {
                    lacking.retain(|file| copies.iter().all(|(copied, _)| copied != file));
                    if self.aside(move |this| this.folder.store(&copies)).await.is_err() {
                        return false;
                    }
                }
                Err(error) => {
                    tracing::debug!("cannot copy history from {}: {error}", peers[0].name)
                }
            }
            if lacking.is_empty() {
                break;
            }
            peers.rotate_left(1);
        }
        lacking.len() < batch.len()
    }
}

pub(crate) fn batches(mut files: &[File]) -> impl Iterator<Item = &[File]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fits = |file: &&File| {
            bytes += file.bytes;
            bytes - file.bytes < BATCH_BYTES
        };
        let count = files.iter().take(BATCH_FILES).take_while(fits).count();
        files.split_off(..count).filter(|batch| !batch.is_empty())
    })
}

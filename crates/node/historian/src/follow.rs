//! What every server does: it copies the files that the manifest names, checks them, and deletes the rest.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tailbound_history::{Change, File, Manifest, Totals};
use tailbound_model::HostName;
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, Findings, Historian, RETRY, peers::Peer};

/// A copy is held in memory until it is synced, in batches of about this size.
const BATCH_BYTES: u64 = 32 << 20;
const BATCH_FILES: usize = 256;
/// A full history of the default size is read through about once a day.
const SCRUBBED_BYTES_PER_SECOND: u64 = 100 << 10;
/// A server whose manifest stands still looks for damaged files this often.
const IDLE: Duration = Duration::from_secs(1);
/// A restore after a crash of every server lacks at most this much of the history.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A server that is to leave waits so long for the others to have every file.
const COPY_AWAITED: Duration = Duration::from_secs(2);
/// A file that has given errors for so long is set aside, and counts as one that this server lacks.
const UNREADABLE_BORNE: Duration = Duration::from_secs(15);

impl<C: Cluster> Historian<C> {
    /// Runs for as long as the server does, once the cluster's version lets it.
    pub async fn follow(self: &Arc<Self>) -> Infallible {
        let found = self.folder.held();
        while self.fence().await.is_err() {
            sleep(RETRY).await;
        }
        *self.totals.lock() = Totals::after(&self.pin());
        let found = Arc::new(found);
        loop {
            let found = found.clone();
            let Err(error) = self.aside(move |this| this.clear_strays(&found)).await else { break };
            tracing::warn!("cannot set another history's files aside: {error}");
            sleep(SAVE_INTERVAL).await;
        }
        tokio::select! {
            never = self.keep_copying() => never,
            never = self.keep_totals() => never,
            never = self.keep_saving() => never,
            never = self.keep_examining() => never,
            never = self.keep_looking() => never,
            never = async { self.arrive().await; self.keep_scrubbing().await } => never,
        }
    }

    /// Of the files `found` at the start, deletes the history's leftovers and sets aside those of any other. No draft
    /// that counted on them can commit after the fence, and their numbers may be of another epoch.
    fn clear_strays(&self, found: &BTreeSet<File>) -> io::Result<()> {
        let (manifest, saved) = (self.pin(), self.folder.saved());
        let strays = Vec::from_iter(found.difference(&manifest.files().collect()).copied());
        let foreign = match &saved {
            Ok(saved) => manifest.foreign(saved.as_ref(), &strays),
            Err(_) => strays.clone(),
        };
        if !foreign.is_empty() {
            self.folder.set_aside(&foreign, &saved.ok().flatten().unwrap_or_default())?;
        }
        // The saved copy may name some of them.
        self.save_as_it_is(manifest);
        self.folder.remove(&strays);
        Ok(())
    }

    /// Has the leader commit [`Change::fence`], and returns once this server has applied that.
    async fn fence(&self) -> io::Result<()> {
        match self.cluster.leader().ok_or(io::ErrorKind::NotFound)? {
            (leader, term) if leader == self.name => {
                self.cluster.propose(term, &Change::fence()).await?
            }
            (leader, _) => Peer::new(leader).fence(&self.cluster).await?,
        }
        self.cluster.catch_up().await
    }

    async fn keep_totals(self: &Arc<Self>) -> Infallible {
        let mut changes = self.cluster.manifest();
        loop {
            changes.mark_unchanged();
            let added =
                self.aside(|this| this.totals.lock().follow(&this.pin(), &this.folder)).await;
            drop(timeout(if added.is_ok() { IDLE } else { RETRY }, changes.changed()).await);
        }
    }

    async fn keep_saving(self: &Arc<Self>) -> Infallible {
        loop {
            self.save().await;
            sleep(SAVE_INTERVAL).await;
        }
    }

    /// Keeps a copy of the manifest for a restore, if this server has its files. Call it before the server stops.
    pub async fn save(self: &Arc<Self>) {
        // The newest files may be on their way.
        let (manifest, is_whole) = (self.pin(), self.is_whole());
        let are_here = async {
            while manifest.wanted(&self.folder.held()).next().is_some() {
                sleep(RETRY / 10).await;
            }
        };
        if !is_whole || manifest.awaits_import() || timeout(IDLE, are_here).await.is_err() {
            return;
        }
        self.aside(move |this| this.save_as_it_is(manifest)).await;
    }

    /// The files that only the last copy names may go after this.
    fn save_as_it_is(&self, manifest: Arc<Manifest>) {
        let mut saved = self.saved.lock();
        let is_news = saved.as_ref() != Some(&manifest) && !manifest.awaits_import();
        if is_news && self.folder.save(&manifest).is_ok() {
            *saved = Some(manifest);
        }
    }

    async fn keep_examining(self: &Arc<Self>) -> Infallible {
        let mut lacked = BTreeSet::new();
        loop {
            lacked = self
                .aside(move |this| {
                    drop(this.folder.take_stock(&this.pin()));
                    this.set_unreadable_aside();
                    let lacks = BTreeSet::from_iter(this.pin().wanted(&this.folder.held()));
                    let is_behind = !lacks.is_disjoint(&lacked);
                    *this.findings.lock() = Findings { is_behind, ..this.examine() }.into();
                    lacks
                })
                .await;
            sleep(IDLE).await;
        }
    }

    /// While the disk or the process fails as a whole, this fails too, and so nothing is given up.
    fn set_unreadable_aside(&self) {
        let all = self.folder.unreadable();
        if all.values().any(|since| since.elapsed() >= UNREADABLE_BORNE) {
            let bad = Vec::from_iter(all.into_keys().filter(|it| self.folder.load(*it).is_err()));
            if !bad.is_empty() {
                drop(self.folder.set_aside(&bad, &self.pin()));
            }
        }
    }

    /// Its disk may be empty, old or damaged, and nothing but reading it all would tell.
    async fn arrive(self: &Arc<Self>) {
        for file in self.folder.held() {
            drop(self.aside(move |this| this.folder.load(file)).await);
        }
        // Later files reach a majority without counting on an earlier start of this server.
        self.until_copied().await;
        self.is_whole.send_replace(true);
    }

    /// Returns once it has those of the present files that the history still names.
    async fn until_copied(&self) {
        let mut needed = BTreeSet::from_iter(self.pin().files());
        while !needed.is_empty() {
            sleep(RETRY / 10).await;
            needed =
                self.pin().wanted(&self.folder.held()).filter(|it| needed.contains(it)).collect();
        }
    }

    /// Whether it has all that was committed before the call, or gets that within a moment.
    pub(crate) async fn has_all(&self) -> bool {
        let copied = async {
            drop(self.is_whole.subscribe().wait_for(|it| *it).await);
            self.cluster.catch_up().await?;
            self.until_copied().await;
            io::Result::Ok(())
        };
        matches!(timeout(COPY_AWAITED, copied).await, Ok(Ok(())))
    }

    /// Whether a majority of the other voters say that they have the whole history. Release 0.6 cannot say, so
    /// beside that it is whether this server has.
    pub async fn is_kept_without(&self, leaving: &HostName) -> bool {
        if !self.cluster.is_upgraded() {
            return self.has_all().await;
        }
        let mut rest = BTreeSet::from_iter(self.cluster.voters().into_iter().flatten());
        rest.remove(leaving);
        let ask = async |name: &HostName| match *name == self.name {
            true => self.has_all().await,
            false => Peer::new(name.clone()).has_all(&self.cluster).await.unwrap_or(false),
        };
        let holders = FuturesUnordered::from_iter(rest.iter().map(ask)).filter(|it| ready(*it));
        let needed = rest.len() / 2 + 1;
        timeout(COPY_AWAITED, holders.take(needed).count()).await == Ok(needed)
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
                *self.behind_since.lock() = None;
                drop(timeout(IDLE, changes.changed()).await);
                continue;
            }
            self.behind_since.lock().get_or_insert_with(Instant::now);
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
        let mut garbage = manifest.garbage(&self.folder.on_disk());
        garbage.retain(|file| !in_use.contains(file));
        self.folder.remove(&garbage);
        manifest.wanted(&held).collect()
    }

    /// The room that is lacking may be taken by files that only the saved manifest names.
    fn free_saved(&self) {
        let (saved, manifest) = (self.saved.lock().clone(), self.pin());
        let garbage = manifest.garbage(&self.folder.held());
        if saved.is_some_and(|it| it.files().any(|file| garbage.binary_search(&file).is_ok())) {
            self.saved.lock().take();
            self.save_as_it_is(manifest);
        }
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
                        self.aside(Self::free_saved).await;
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

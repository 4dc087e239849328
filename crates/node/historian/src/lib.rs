//! Runs `tailbound-history` on one server. No server starts it yet; see `journal/agreed-history.md`.
//!
//! Every server runs [`Historian::follow`], which copies and deletes files, and [`Historian::serve`] for each peer that
//! dials it. The leader also runs [`Historian::lead`]. All that touches the disk or merges runs on threads of its own.

mod folder;
mod follow;
mod import;
mod lead;
mod peers;

use std::{
    io,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailbound_archive::Archive;
use tailbound_history::{Change, Draft, Inbox, Manifest, Receipt, Sealer, Unreadable};
use tailbound_model::{HostName, JobId};
use tailbound_transport::{Connection, clock};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout_at},
};

pub use self::folder::Folder;

/// Some 15 s of the largest cell's bundles, which outlasts an election.
const INBOX_BYTES: usize = 256 << 20;
/// The pause before anything that has failed is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// What the history needs of the rest of a server.
pub trait Cluster: Send + Sync + 'static {
    /// The manifest as this server has applied it.
    fn manifest(&self) -> watch::Receiver<Arc<Manifest>>;
    /// Commits a change, if this server leads in `term`. A stale one is committed too, and does nothing.
    fn propose(&self, term: u64, change: &Change) -> impl Future<Output = io::Result<()>> + Send;
    /// Has the leader commit [`Change::fence`], and returns once this server has applied that.
    fn fence(&self) -> impl Future<Output = io::Result<()>> + Send;
    /// Every server, this one included.
    fn members(&self) -> Vec<HostName>;
    /// The voters. There are two sets while the membership changes.
    fn voters(&self) -> Vec<Vec<HostName>>;
    /// A connection whose other end is given to that server's [`Historian::serve`].
    fn dial(&self, server: &HostName) -> impl Future<Output = io::Result<Connection>> + Send;
    /// Gives the sealer the ledger's services, and calls [`Sealer::seal`] with fleet time and the ledger's lives.
    fn seal(&self, sealer: &mut Sealer) -> Option<Draft>;
    /// For each job, a second from which each of its tasks has run. Only an import asks.
    fn started(&self) -> std::collections::BTreeMap<JobId, Vec<u64>>;
    /// Sends each to its host.
    fn send(&self, receipts: Vec<Receipt>);
}

/// One server's latency history.
#[derive(Debug)]
pub struct Historian<C> {
    cluster: C,
    name: HostName,
    folder: Folder,
    /// What a release before this one stored.
    old: Archive,
    max_bytes: u64,
    inbox: Mutex<Inbox>,
    has_bundles: Notify,
    /// The manifests that readers still use, whose files must stay.
    pinned: Mutex<Vec<Weak<Manifest>>>,
    is_whole: watch::Sender<bool>,
}

impl<C: Cluster> Historian<C> {
    /// The history of the server `name`, which keeps about `max_bytes` in the folder `history` of its `data` folder.
    pub fn open(cluster: C, name: HostName, data: &Path, max_bytes: u64) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            cluster,
            name,
            folder: Folder::open(data.join("history"))?,
            old: Archive::new(data, u64::MAX),
            max_bytes,
            inbox: Mutex::new(Inbox::new(INBOX_BYTES)),
            has_bundles: Notify::new(),
            pinned: Mutex::default(),
            is_whole: watch::Sender::new(false),
        }))
    }

    /// Takes an encoded bundle from a relay. It never waits.
    pub fn handle_bundle(&self, bundle: Bytes) {
        self.inbox.lock().push(clock::now(), bundle);
        self.has_bundles.notify_one();
    }

    /// Its files.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Whether this server has had every file at some time since its start, so that another may leave or lose its disk.
    pub fn is_whole(&self) -> bool {
        *self.is_whole.borrow()
    }

    /// The latest manifest. Its files stay for as long as it is held.
    fn pin(&self) -> Arc<Manifest> {
        let mut pinned = self.pinned.lock();
        let manifest = self.cluster.manifest().borrow().clone();
        if !pinned.iter().any(|it| it.as_ptr() == Arc::as_ptr(&manifest)) {
            pinned.push(Arc::downgrade(&manifest));
        }
        manifest
    }

    /// Answers from the latest manifest. Until the `deadline` it waits for files that are being copied.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        deadline: Instant,
        answer: impl Fn(&Manifest, &Folder) -> Result<T, Unreadable> + Send + Sync + 'static,
    ) -> Result<T, Unreadable> {
        let answer = Arc::new(answer);
        loop {
            let (manifest, answer) = (self.pin(), answer.clone());
            let error = match self.aside(move |this| answer(&manifest, &this.folder)).await {
                Ok(answer) => return Ok(answer),
                Err(error) => self.give_up_on(error).await,
            };
            if matches!(error, Unreadable::Newer(_))
                || timeout_at(deadline, sleep(RETRY)).await.is_err()
            {
                return Err(error);
            }
        }
    }

    /// Deletes a file that is damaged, so that it is copied again.
    async fn give_up_on(self: &Arc<Self>, error: Unreadable) -> Unreadable {
        if let Unreadable::Damaged(file) = error {
            tracing::warn!("{error}, and will be copied from a peer");
            self.aside(move |this| this.folder.remove(&[file])).await;
        }
        error
    }

    async fn aside<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let this = self.clone();
        match tokio::task::spawn_blocking(move || work(&this)).await {
            Ok(done) => done,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }
}

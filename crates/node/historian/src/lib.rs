//! Runs `tailbound-history` on one server.
//!
//! Every server runs [`Historian::follow`], which copies and deletes files, and [`Historian::serve`] for each peer that
//! dials it. The leader also runs [`Historian::lead`]. All that touches the disk or merges runs on threads of its own.

mod aside;
mod count;
mod earlier;
mod findings;
mod folder;
mod follow;
mod import;
mod intake;
mod lead;
mod peers;
mod room;

use std::{
    collections::{BTreeMap, HashMap},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_feed::{Cell, Receipt};
use tailbound_history::{Change, Draft, Manifest, Sealer, Totals, Unreadable};
use tailbound_model::{HostName, JobId};
use tailbound_transport::Connection;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

pub use self::{findings::Findings, folder::Folder, intake::Intake, room::Gauge};

/// The pause before anything that has failed is tried again.
const RETRY: Duration = Duration::from_millis(100);

/// What the history needs of the rest of a server.
pub trait Cluster: Send + Sync + 'static {
    /// The manifest as this server has applied it.
    fn manifest(&self) -> watch::Receiver<Arc<Manifest>>;
    /// Commits a change, if this server leads in `term`. A stale one is committed too, and does nothing.
    fn propose(&self, term: u64, change: &Change) -> impl Future<Output = io::Result<()>> + Send;
    /// The leader as last heard, and its term.
    fn leader(&self) -> Option<(HostName, u64)>;
    /// Returns once this server has applied all that was committed before the call.
    fn catch_up(&self) -> impl Future<Output = io::Result<()>> + Send;
    /// Whether the cluster's version is 4 or later, so that no server is of release 0.6.
    fn is_upgraded(&self) -> bool;
    /// Asks another server to lead.
    fn hand_over(&self) -> impl Future<Output = ()> + Send;
    /// The wait for the next seal, which should come just after hosts' deltas do.
    fn until_seal(&self) -> Duration;
    /// Every server, this one included.
    fn members(&self) -> Vec<HostName>;
    /// The voters. There are two sets while the membership changes.
    fn voters(&self) -> Vec<Vec<HostName>>;
    /// A connection whose other end is given to that server's [`Historian::serve`].
    fn dial(&self, server: &HostName) -> impl Future<Output = io::Result<Connection>> + Send;
    /// Gives the sealer the ledger's services, and calls [`Sealer::seal`] with fleet time and the ledger's lives.
    fn seal(&self, sealer: &mut Sealer) -> Option<Draft>;
    /// For each job, a second from which each of its tasks has run. Only an import asks.
    fn started(&self) -> BTreeMap<JobId, Vec<u64>>;
    /// Sends each to its host.
    fn send(&self, receipts: Vec<Receipt>);
}

/// One server's latency history.
#[derive(Debug)]
pub struct Historian<C> {
    cluster: C,
    name: HostName,
    folder: Folder,
    /// The server's data folder, which may have what an earlier release stored.
    data: PathBuf,
    /// The other histories on this disk, as last seen.
    earlier: Mutex<BTreeMap<PathBuf, earlier::Found>>,
    findings: Mutex<Arc<Findings>>,
    max_bytes: u64,
    /// What each server last said that its disk can take.
    limits: Mutex<HashMap<HostName, u64>>,
    intake: Arc<Intake>,
    totals: Mutex<Totals>,
    /// The manifest that the folder has a copy of, whose files must stay.
    saved: Mutex<Option<Arc<Manifest>>>,
    /// The manifests that readers still use, whose files must stay.
    pinned: Mutex<Vec<Weak<Manifest>>>,
    is_whole: watch::Sender<bool>,
    /// Since when it has had files to copy, without a break.
    behind_since: Mutex<Option<Instant>>,
}

impl<C: Cluster> Historian<C> {
    /// The history of the server `name`, which keeps about `max_bytes` in the `folder` that is in its `data` folder.
    pub fn new(
        cluster: C,
        name: HostName,
        (data, folder): (&Path, Folder),
        intake: Arc<Intake>,
        max_bytes: u64,
    ) -> Arc<Self> {
        let (limits, totals, saved, pinned, is_whole) = Default::default();
        let (earlier, findings) = Default::default();
        Arc::new(Self {
            cluster,
            name,
            folder,
            data: data.into(),
            earlier,
            findings,
            max_bytes,
            limits,
            intake,
            totals,
            saved,
            pinned,
            is_whole,
            behind_since: Mutex::new(Some(Instant::now())),
        })
    }

    /// What it was given of the rest of the server.
    pub fn cluster(&self) -> &C {
        &self.cluster
    }

    /// Each job's requests since this server started.
    pub fn totals(&self) -> Vec<(JobId, Cell)> {
        self.totals.lock().cells()
    }

    /// Its files.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// What an operator should know, as of a second ago.
    pub fn findings(&self) -> Arc<Findings> {
        self.findings.lock().clone()
    }

    /// Whether this server has had every file at some time since its start, so that another may leave or lose its disk.
    pub fn is_whole(&self) -> bool {
        *self.is_whole.borrow()
    }

    /// The latest manifest. Its files stay for as long as it is held.
    pub fn pin(&self) -> Arc<Manifest> {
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
                || timeout_at(deadline, sleep(RETRY / 5)).await.is_err()
            {
                return Err(error);
            }
        }
    }

    /// As [`Historian::read`], on this thread. If its `patience` runs out, it answers from the files that it has.
    /// That counts from when this server fell behind, so that readers in a queue do not each wait it out.
    pub fn read_what_is_here<T>(
        &self,
        patience: Duration,
        answer: impl Fn(&Manifest, &Folder) -> Result<T, Unreadable>,
    ) -> Result<T, Unreadable> {
        let manifest = self.pin();
        let deadline = self.behind_since.lock().unwrap_or_else(Instant::now) + patience;
        loop {
            match answer(&manifest, &self.folder) {
                Ok(answer) => return Ok(answer),
                Err(error) => self.remove_if_damaged(error),
            }
            if Instant::now() >= deadline || self.folder.trouble().is_some() {
                return answer(&manifest.within(&self.folder.held()), &self.folder);
            }
            std::thread::sleep(RETRY / 10);
        }
    }

    fn remove_if_damaged(&self, error: Unreadable) {
        if let Unreadable::Damaged(file) = error {
            tracing::warn!("{error}, and will be copied from a peer");
            self.folder.remove(&[file]);
        }
    }

    /// Deletes a file that is damaged, so that it is copied again.
    async fn give_up_on(self: &Arc<Self>, error: Unreadable) -> Unreadable {
        self.aside(move |this| this.remove_if_damaged(error)).await;
        error
    }

    async fn aside<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let this = self.clone();
        aside(move || work(&this)).await
    }
}

async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

//! Keeps the exports that wait for the collector, through a crash or a power cut.
//!
//! A sync delays every other program that syncs on that disk. So the collector gets a head start, and
//! all the exports that it has not taken by then share one sync.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, oneshot},
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    Export,
    segment::{self, Record, Segment},
};

/// A collector on the same network answers within this, and then the disk is not touched. It is also the
/// least time between two syncs. journal/durable-telemetry.md has the trials.
const HEAD_START: Duration = Duration::from_millis(10);
/// A segment takes its room until its last export has been delivered.
const SEGMENT_BYTES: u64 = 1 << 20;
/// A segment is closed after this long without a write, so that what was delivered does not linger.
const IDLE: Duration = Duration::from_secs(1);
/// So that a stalled disk holds few threads.
const CONCURRENT_RELEASES: usize = 4;

/// Where exports are kept until the collector has them.
#[derive(Clone, Debug)]
pub struct Spool {
    /// It is made when it is needed, for this user alone.
    pub folder: PathBuf,
    /// Whether the room that is left on the disk of this path is needed for other things.
    pub is_full: fn(&Path) -> bool,
}

impl Spool {
    /// What earlier agents left. A file that cannot be read stays for a later start.
    pub(super) fn read(&self) -> impl Iterator<Item = (Record, Export)> + use<> {
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        entries.flat_map(|entry| segment::read(entry.path())).flatten()
    }

    /// Appends to the `open` segment, or to a new one, and leaves there the segment to go on with.
    fn append(&self, open: &mut Option<Segment>, exports: &[Export]) -> io::Result<Vec<Record>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        if (self.is_full)(&self.folder) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let is_new = open.is_none();
        let mut segment = open.take().map_or_else(|| Segment::create(&self.folder), Ok)?;
        let records = segment.append(exports).and_then(|records| {
            if is_new { self.sync_names().map(|()| records) } else { Ok(records) }
        });
        if records.is_ok() && segment.length < SEGMENT_BYTES {
            *open = Some(segment);
        } else {
            segment.close();
        }
        records
    }

    /// Any folder above may be as new as this one. The agent made none that it cannot open, or that is
    /// on another file system.
    fn sync_names(&self) -> io::Result<()> {
        let own = File::open(&self.folder)?;
        let device = |folder: &File| rustix::fs::fstat(folder).map(|found| found.st_dev);
        let above = self.folder.ancestors().skip(1).map_while(|path| File::open(path).ok());
        above.take_while(|it| device(it) == device(&own)).try_for_each(|it| it.sync_all())?;
        own.sync_all()
    }
}

struct Waiting {
    export: Export,
    due: Instant,
    written: oneshot::Sender<io::Result<Record>>,
}

/// The exports on their way to a [`Spool`].
pub(super) struct Spooler {
    spool: Spool,
    /// In the order of their arrival. Each has a place in the forwarder's queue, which bounds them.
    waiting: Mutex<BTreeMap<u64, Waiting>>,
    arrivals: AtomicU64,
    arrived: Notify,
    releases: Semaphore,
}

impl Spooler {
    pub fn new(spool: Spool) -> Self {
        let (waiting, arrivals, arrived) = Default::default();
        Self { spool, waiting, arrivals, arrived, releases: Semaphore::new(CONCURRENT_RELEASES) }
    }

    /// Returns once `export` has been synced, or with `None` if its delivery was `over` before its turn.
    pub async fn keep(
        &self,
        export: Export,
        over: &CancellationToken,
    ) -> Option<io::Result<Record>> {
        let (number, (written, mut outcome)) =
            (self.arrivals.fetch_add(1, Relaxed), oneshot::channel());
        let due = Instant::now() + HEAD_START;
        self.waiting.lock().insert(number, Waiting { export, due, written });
        self.arrived.notify_one();
        if let Some(outcome) = over.run_until_cancelled(&mut outcome).await {
            return outcome.ok();
        }
        self.waiting.lock().remove(&number);
        outcome.await.ok()
    }

    /// See [`Record::release`].
    pub async fn release(&self, record: Record) {
        let _turn = self.releases.acquire().await;
        let _unless_stopping = spawn_blocking(|| record.release()).await;
    }

    /// Writes what [`Self::keep`] is given.
    pub async fn run(self: Arc<Self>) {
        let mut open: Option<Segment> = None;
        loop {
            let due = self.waiting.lock().first_key_value().map(|(_, oldest)| oldest.due);
            match due {
                Some(due) if due > Instant::now() => sleep_until(due).await,
                Some(_) => {
                    let this = self.clone();
                    open = spawn_blocking(move || this.write(open)).await.unwrap_or_default();
                }
                None => {
                    if timeout(IDLE, self.arrived.notified()).await.is_err()
                        && let Some(idle) = open.take()
                    {
                        let _unless_stopping = spawn_blocking(|| idle.close()).await;
                    }
                }
            }
        }
    }

    fn write(&self, mut open: Option<Segment>) -> Option<Segment> {
        let batch = std::mem::take(&mut *self.waiting.lock());
        let (exports, senders): (Vec<_>, Vec<_>) =
            batch.into_values().map(|it| (it.export, it.written)).unzip();
        if exports.is_empty() {
            return open;
        }
        match self.spool.append(&mut open, &exports) {
            Ok(records) => {
                senders.into_iter().zip(records).for_each(|(to, record)| drop(to.send(Ok(record))));
            }
            Err(error) => {
                let copy = || io::Error::new(error.kind(), error.to_string());
                senders.into_iter().for_each(|to| drop(to.send(Err(copy()))));
            }
        }
        open
    }
}

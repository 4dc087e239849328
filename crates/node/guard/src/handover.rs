//! The file that tells the next agent which requests were counted at each task's ports.
//!
//! An exporter keeps its spans for the next agent, which would otherwise count them as requests of a
//! time when nobody watched the ports.

use std::{collections::BTreeMap, fs, io, ops::Range, path::PathBuf, sync::mpsc, thread};

use tailbound_model::{Mono, TaskId};
use tailbound_requests::Watch;
use tokio::sync::oneshot;

use crate::speeds::write_in_place;

pub(crate) type Watches = BTreeMap<TaskId, Watch>;
type Row = (TaskId, Vec<Range<Mono>>, Mono);

/// Writes on a thread of its own, which ends when this is dropped.
pub(crate) struct Handover {
    /// What the last agent left, for the tasks that are still to be adopted.
    pub earlier: Watches,
    save: mpsc::Sender<(Watches, Option<oneshot::Sender<()>>)>,
}

impl Handover {
    pub fn start(file: PathBuf, adopting: bool) -> io::Result<Self> {
        let bytes = adopting.then(|| fs::read(&file).ok()).flatten().unwrap_or_default();
        let rows: Vec<Row> = postcard::from_bytes(&bytes).unwrap_or_default();
        let earlier = rows.into_iter().map(|(task, gaps, until)| (task, Watch { gaps, until }));
        let (save, wanted) = mpsc::channel::<(Watches, Option<oneshot::Sender<()>>)>();
        thread::Builder::new().name("handover".into()).spawn(move || {
            let mut saved = Vec::new();
            while let Ok(first) = wanted.recv() {
                let (watches, done) = wanted.try_iter().last().unwrap_or(first);
                let rows = watches.into_iter().map(|(task, it)| (task, it.gaps, it.until));
                let rows: Vec<Row> = rows.collect();
                let write = || write_in_place(&file, &postcard::to_stdvec(&rows).ok()?).ok();
                if rows != saved && write().is_some() {
                    saved = rows;
                }
                done.into_iter().for_each(|done| _ = done.send(()));
            }
        })?;
        Ok(Self { earlier: earlier.collect(), save })
    }

    /// Tells `done` once it has been written, or has failed.
    pub fn save(&self, watches: Watches, done: Option<oneshot::Sender<()>>) {
        let _ended = self.save.send((watches, done));
    }
}

//! The files that tell the next agent which requests were counted at each task's ports, and what was
//! learned there.
//!
//! An exporter keeps its spans for the next agent, which would otherwise count them as requests of a
//! time when nobody watched the ports.

use std::{
    collections::BTreeMap,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use tailbound_model::{Mono, TaskId};
use tailbound_requests::{Legacy, Watch};
use tailbound_transport::clock;
use tokio::sync::oneshot;

use crate::speeds::write_in_place;

/// What was learned is saved at a stop, and this often in case of a crash.
pub(crate) const LEGACY_SECONDS: u64 = 5;

pub(crate) type Watches = BTreeMap<TaskId, Watch>;
pub(crate) type Legacies = BTreeMap<TaskId, Legacy>;
type Save = (Watches, Option<Legacies>, Option<oneshot::Sender<()>>);
type Row = (TaskId, Vec<Range<Mono>>, Mono);
/// A row's `until` and `cleared`. These follow the rows, where an older agent neither reads nor writes.
type Cleared = (Mono, Mono);

/// Writes on a thread of its own, which ends when this is dropped.
pub(crate) struct Handover {
    /// What the last agent left, for the tasks that are still to be adopted.
    pub earlier: Watches,
    pub legacies: Legacies,
    save: mpsc::Sender<Save>,
}

/// The file's times count from a boot. One that is still to come is of an earlier boot, and would have
/// the task's spans taken as counted. One that has passed is before any span of this boot's processes.
fn earlier(bytes: &[u8], now: Mono) -> Watches {
    let (mut rows, rest): (Vec<Row>, _) = postcard::take_from_bytes(bytes).unwrap_or_default();
    let more: BTreeMap<TaskId, Cleared> = postcard::from_bytes(rest).unwrap_or_default();
    rows.retain(|(_, _, until)| *until <= now);
    rows.iter_mut().for_each(|(_, gaps, _)| gaps.retain(|gap| gap.start <= now));
    let watch = |(task, gaps, until)| {
        let cleared = more.get(&task).filter(|it| it.0 == until).map_or(Mono(0), |it| it.1);
        (task, Watch { gaps, until, cleared })
    };
    rows.into_iter().map(watch).collect()
}

/// If this fails the last file stays, which does no harm.
fn replace(file: &Path, legacies: &Legacies) -> io::Result<()> {
    let next = file.with_extension("next");
    fs::write(&next, postcard::to_stdvec(legacies).map_err(io::Error::other)?)?;
    fs::rename(next, file)
}

impl Handover {
    pub fn start(file: PathBuf, adopting: bool) -> io::Result<Self> {
        let read = |file| adopting.then(|| fs::read(file).ok()).flatten().unwrap_or_default();
        let learned = file.with_file_name("learned");
        let earlier = earlier(&read(&file), clock::now());
        let legacies = postcard::from_bytes(&read(&learned)).unwrap_or_default();
        let (save, wanted) = mpsc::channel::<Save>();
        thread::Builder::new().name("handover".into()).spawn(move || {
            let mut saved = Default::default();
            while let Ok(first) = wanted.recv() {
                let (watches, legacies, done) = wanted.try_iter().last().unwrap_or(first);
                let more = watches.iter().map(|(&task, it)| (task, (it.until, it.cleared)));
                let more: BTreeMap<TaskId, Cleared> = more.collect();
                let rows = watches.into_iter().map(|(task, it)| (task, it.gaps, it.until));
                let rows: (Vec<Row>, _) = (rows.collect(), more);
                let write = || write_in_place(&file, &postcard::to_stdvec(&rows).ok()?).ok();
                if rows != saved && write().is_some() {
                    saved = rows;
                }
                let _harmless = legacies.map(|legacies| replace(&learned, &legacies));
                done.into_iter().for_each(|done| _ = done.send(()));
            }
        })?;
        Ok(Self { earlier, legacies, save })
    }

    /// Tells `done` once it has been written, or has failed.
    pub fn save(
        &self,
        watches: Watches,
        legacies: Option<Legacies>,
        done: Option<oneshot::Sender<()>>,
    ) {
        let _ended = self.save.send((watches, legacies, done));
    }
}

#[test]
fn times_from_before_a_reboot_are_not_taken_for_the_future() {
    let (past, future) = (Mono(10)..Mono(20), Mono(900)..Mono(910));
    let rows: Vec<Row> =
        vec![(TaskId(1), vec![past.clone(), future], Mono(50)), (TaskId(2), vec![], Mono(1000))];
    let watches = earlier(&postcard::to_stdvec(&rows).unwrap(), Mono(100));
    assert_eq!(
        watches,
        [(TaskId(1), Watch { gaps: vec![past], until: Mono(50), cleared: Mono(0) })].into()
    );
}

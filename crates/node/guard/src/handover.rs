//! The file that tells the next agent what was learned at each task's ports, and by its age how long the
//! tasks have been without an agent.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::mpsc,
    time::{Duration, SystemTime},
};

use tailbound_migration::agent::File;
use tailbound_model::TaskId;
use tailbound_requests::Legacy;
use tailbound_transport::vital;
use tokio::sync::oneshot;

use crate::speeds::read;

/// What was learned is saved at a stop, and this often in case of a crash.
pub(crate) const SAVE_EVERY: Duration = Duration::from_secs(5);

pub(crate) type Legacies = BTreeMap<TaskId, Legacy>;
type Save = (Legacies, Option<oneshot::Sender<()>>);

/// Writes on a thread of its own, which ends when this is dropped.
pub(crate) struct Handover {
    /// What the last agent left, for the tasks that are still to be adopted.
    pub legacies: Legacies,
    /// The longest that it may have been gone.
    pub absence: Duration,
    /// `None` only renews the file's age.
    save: mpsc::Sender<Option<Save>>,
}

/// If this fails the last file stays, which does no harm.
fn replace(file: &Path, legacies: &Legacies) -> io::Result<()> {
    let next = file.with_extension("next");
    fs::write(&next, tailbound_codec::append(legacies, tailbound_codec::MARK.into()))?;
    fs::rename(next, file)
}

impl Handover {
    pub fn start(file: PathBuf, adopting: bool) -> io::Result<Self> {
        let legacies = if adopting { read(&file, File::Learned) } else { Legacies::new() };
        let written = fs::metadata(&file).and_then(|it| it.modified()).ok();
        let absence = written.and_then(|at| at.elapsed().ok()).unwrap_or(Duration::MAX);
        let (save, wanted) = mpsc::channel::<Option<Save>>();
        vital::thread("handover", move || {
            while let Ok(first) = wanted.recv() {
                let Some((legacies, done)) = wanted.try_iter().flatten().last().or(first) else {
                    let _only_lengthens_the_absence =
                        fs::File::open(&file).and_then(|it| it.set_modified(SystemTime::now()));
                    continue;
                };
                let _harmless = replace(&file, &legacies);
                done.into_iter().for_each(|done| _ = done.send(()));
            }
        })?;
        Ok(Self { legacies, absence, save })
    }

    /// Tells `done` once it has been written, or has failed.
    pub fn save(&self, legacies: Legacies, done: Option<oneshot::Sender<()>>) {
        let _ended = self.save.send(Some((legacies, done)));
    }

    /// Notes that this agent is still here.
    pub fn touch(&self) {
        let _ended = self.save.send(None);
    }
}

//! What an operator should know of this server's history.

use tailbound_history::{Means, Shortage};

use crate::{Cluster, Historian};

/// The sentences follow the server's name.
#[derive(Debug, Default, PartialEq)]
pub struct Findings {
    /// Something is being dropped, has been given up, or is still left out.
    pub faults: Vec<String>,
    /// Files that the history does without.
    pub leftovers: Vec<String>,
    /// Whether it has lacked the same file for a second or more.
    pub is_behind: bool,
}

impl<C: Cluster> Historian<C> {
    /// It blocks on the disk.
    pub(crate) fn examine(&self) -> Findings {
        let (manifest, mut faults, mut leftovers) = (self.pin(), Vec::new(), Vec::new());
        let means = Means { disks: self.folder.limit(), ..self.max_bytes.into() };
        match manifest.shortage(&means) {
            Some(Shortage::Disks) => faults.push(format!(
                "has room for only {} MiB of latency history, whose oldest detail is dropped while \
                 most servers are as short; free its disk",
                means.disks >> 20
            )),
            Some(Shortage::Size) => faults
                .push("drops the oldest hours of the latency history; raise --history-size".into()),
            None => {}
        }
        if let unreadable @ 1.. = self.folder.unreadable().len() {
            faults.push(format!(
                "cannot read {unreadable} of the latency history's files; see its log"
            ));
        }
        let note = self.folder.note_of_loss();
        if note.exists() {
            faults.push(format!(
                "gave up files of the latency history that no server could read, so their seconds \
                 are unknown. Check the disks, and then delete {}",
                note.display()
            ));
        }
        for (path, found) in self.earlier.lock().clone() {
            let path = path.display();
            match found.periods {
                Err(error) => faults.push(format!(
                    "cannot read the latency history in {path}: {error}. Mend it, and it is imported, or delete it"
                )),
                Ok(periods) if !manifest.owed(&periods).is_empty() => faults.push(format!(
                    "has latency history in {path} that is not imported yet. That takes room on \
                     most servers' disks, and every server on release 0.7 or later"
                )),
                Ok(_) => leftovers.push(format!(
                    "keeps {path}, of which the latency history has taken all that it can; you may \
                     delete it"
                )),
            }
        }
        Findings { faults, leftovers, is_behind: false }
    }
}

//! The supervisor's watch over the disk that holds the task folder.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tailbound_lifecycle::Exit;
use tailbound_model::{Mono, TaskId};
use tokio::task::JoinHandle;

use crate::{disk::Shortage, folder::Folder, residents::Residents};

/// A task that meets a full disk may take this long to exit, by when there may be room again.
const AFTERMATH: Duration = Duration::from_secs(2);

pub struct DiskWatch {
    folder: Folder,
    shortage: Option<Shortage>,
    last_full: Option<(Mono, Shortage)>,
    /// The search for the tasks that are filling the disk, if one is under way.
    survey: FuturesUnordered<JoinHandle<Vec<(TaskId, String)>>>,
}

impl DiskWatch {
    pub fn new(folder: Folder) -> Self {
        Self { folder, shortage: None, last_full: None, survey: FuturesUnordered::new() }
    }

    /// Looks at the disk, and tells why the host can take no new task if it cannot.
    pub fn look(&mut self, now: Mono) -> Option<String> {
        let before = self.obstacle();
        self.shortage = Shortage::at(self.folder.root());
        let obstacle = self.obstacle();
        match (before, &obstacle) {
            (None, Some(obstacle)) => tracing::warn!("taking no new tasks: {obstacle}"),
            (Some(_), None) => tracing::info!("the host's disk has room again"),
            _ => {}
        }
        if obstacle.is_some() {
            self.last_full = self.shortage.map(|shortage| (now, shortage));
        }
        obstacle
    }

    pub fn obstacle(&self) -> Option<String> {
        self.shortage?.obstacle()
    }

    /// Makes room if the disk is short of it.
    pub fn relieve(&mut self, residents: &mut Residents) {
        let Some(shortage) = self.shortage.filter(|_| self.survey.is_empty()) else { return };
        residents.expire_logs_for(&shortage);
        let (holders, leaving) = residents.holders();
        self.survey
            .push(tokio::task::spawn_blocking(move || shortage.culprits(&holders, &leaving)));
    }

    /// The tasks that must end, each with the reason, once a search has finished.
    pub async fn culprits(&mut self) -> Option<Vec<(TaskId, String)>> {
        self.survey.next().await?.ok()
    }

    /// Blames the host for the failure of a best-effort task on a disk that others have filled.
    pub fn excuse(&mut self, now: Mono, residents: &Residents, task: TaskId, exit: Exit) -> Exit {
        if !matches!(exit, Exit::Code(1..) | Exit::Signal(_)) {
            return exit;
        }
        self.look(now);
        let full = self.last_full.filter(|(seen, _)| now.since(*seen) <= AFTERMATH);
        let is_spared = residents.footprint(task).is_some_and(|(held, seen)| {
            let shortage = seen.full.or(full.map(|(_, shortage)| shortage));
            shortage.is_some_and(|shortage| shortage.spares(&held, seen.written))
        });
        match is_spared {
            true => Exit::Hindered(format!("{exit} while the host's disk was full")),
            false => exit,
        }
    }
}

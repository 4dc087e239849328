//! Counts the folders that were moved off this host, so that their new hosts can check the copies.

use std::collections::BTreeMap;

use futures::FutureExt;
use tailbound_model::Mono;
use tailbound_wire::{Count, VolumeId};
use tokio::task::{JoinHandle, spawn_blocking};

use super::{Place, RETRY_AFTER, replica::Replica};

#[derive(Default)]
pub struct Sources(BTreeMap<VolumeId, Stage>);

enum Stage {
    Due(Mono),
    Counting(JoinHandle<Count>),
}

impl Sources {
    pub fn handle_assignment(&mut self, wanted: &[VolumeId]) {
        self.0.retain(|id, _| wanted.contains(id));
        for id in wanted {
            self.0.entry(id.clone()).or_insert(Stage::Due(Mono(0)));
        }
    }

    /// Returns a count that has ended. A replica waits for it, so a disk that fails gets an empty one.
    pub fn tend(&mut self, now: Mono, place: &Place) -> Option<(VolumeId, Count)> {
        for (id, stage) in &mut self.0 {
            match stage {
                Stage::Due(due) if *due <= now => {
                    let folder = place.claim().ok().map(|it| Replica(it.join(id.to_string())));
                    let count = move || folder.map(|it| it.count_as_source()).unwrap_or_default();
                    *stage = Stage::Counting(spawn_blocking(count));
                }
                Stage::Due(_) => {}
                Stage::Counting(work) => {
                    let Some(count) = work.now_or_never() else { continue };
                    *stage = Stage::Due(now + RETRY_AFTER);
                    return Some((id.clone(), count.unwrap_or_default()));
                }
            }
        }
        None
    }
}

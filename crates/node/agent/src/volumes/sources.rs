//! Checksums the folders that were moved off this host, so that their new hosts can check the copies.

use std::{collections::BTreeMap, sync::Arc};

use futures::FutureExt;
use tailbound_model::Mono;
use tailbound_wire::{Checksums, ReadOrder, Source, VolumeId};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Place, RETRY_AFTER, replica::Replica, seals::Seals};

#[derive(Default)]
pub struct Sources(BTreeMap<ReadOrder, Stage>);

enum Stage {
    Due(Mono),
    Reading { work: JoinHandle<anyhow::Result<Checksums>>, _wanted: DropGuard },
}

impl Sources {
    pub fn handle_assignment(&mut self, wanted: &[ReadOrder]) {
        self.0.retain(|order, _| wanted.contains(order));
        for order in wanted {
            self.0.entry(order.clone()).or_insert(Stage::Due(Mono(0)));
        }
    }

    /// Returns the result for a folder, once it has been read. None is read while it is `in_use`.
    pub fn tend(
        &mut self,
        now: Mono,
        (place, seals): (&Place, &Arc<Seals>),
        in_use: impl Fn(&VolumeId) -> bool,
    ) -> Option<(ReadOrder, Source)> {
        for (order @ ReadOrder { id, .. }, stage) in &mut self.0 {
            match stage {
                Stage::Due(due) if *due <= now && !in_use(id) => {
                    let folder = place.claim().map(|it| Replica(it.join(id.to_string())));
                    let cancel = CancellationToken::new();
                    let _wanted = cancel.clone().drop_guard();
                    let (seals, order) = (seals.clone(), order.clone());
                    let work = spawn_blocking(move || {
                        let folder = folder?;
                        seals.of(&order.id, &folder).check_source(&order.evidence)?;
                        folder.checksums(&cancel)
                    });
                    *stage = Stage::Reading { work, _wanted };
                }
                Stage::Due(_) => {}
                Stage::Reading { work, .. } => {
                    let Some(read) = work.now_or_never() else { continue };
                    *stage = Stage::Due(now + RETRY_AFTER);
                    let source = match read.unwrap_or_else(|panic| Err(panic.into())) {
                        Ok(checksums) => Source::Read(checksums),
                        Err(error) => Source::Unreadable(format!("{error:#}")),
                    };
                    return Some((order.clone(), source));
                }
            }
        }
        None
    }
}

//! The first leader's import of the fullest `history.redb` that any server has.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tailbound_archive::{Archive, Error};
use tailbound_history::{Exported, Import, Manifest, Sealer};
use tailbound_model::HostName;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{Cluster, Historian, RETRY, lead::Couriers, peers::Peer};

/// After this the import does without a minority's histories. A new cluster must begin with a server down, too.
const ALL_AWAITED: Duration = Duration::from_secs(20);

impl<C: Cluster> Historian<C> {
    /// That of this server's old history: 0 if it has none, and `None` if it cannot be read now.
    pub(crate) async fn weigh(self: &Arc<Self>) -> Option<u64> {
        let weight = self.aside(|this| {
            Ok::<_, Error>(Archive::open(&this.data.lock())?.map_or(0, |it| it.weight()))
        });
        weight
            .await
            .inspect_err(|it| {
                tracing::warn!("cannot read the earlier release's latency history: {it}")
            })
            .ok()
    }

    pub(crate) async fn export(self: &Arc<Self>, pieces: mpsc::Sender<Exported>) -> io::Result<()> {
        let exporting = self.aside(move |this| {
            let (data, started) = (this.data.lock(), this.cluster.started());
            let archive =
                Archive::open(&data)?.ok_or_else(|| Error::Failed("it has gone".into()))?;
            let give_up = |_| Error::Failed("the import has ended".into());
            archive.export(&started, |piece| pieces.blocking_send(piece).map_err(give_up))
        });
        exporting.await.map_err(io::Error::other)
    }

    /// Call it once this server has every file of a `manifest` that awaits no import.
    pub(crate) fn remove_imported(&self, manifest: &Manifest) {
        // A history that began empty has done without this server's, which may be the only copy.
        if let Some(data) = self.data.try_lock().filter(|_| manifest.was_imported()) {
            let _mostly_gone = std::fs::remove_file(Archive::path(&data));
        }
    }

    async fn weight_of(self: &Arc<Self>, server: &HostName) -> Option<u64> {
        match *server == self.name {
            true => self.weigh().await,
            false => Peer::new(server.clone()).weigh(&self.cluster).await.ok().flatten(),
        }
    }

    /// Whether `server` alone has not said in `time` that it has no old history. One of release 0.5 never says so.
    pub async fn may_have_only_copy(self: &Arc<Self>, server: &HostName, time: Duration) -> bool {
        let fits = async |name: HostName| {
            (timeout(time, self.weight_of(&name)).await == Ok(Some(0))) != (name == *server)
        };
        join_all(self.cluster.members().into_iter().map(fits)).await.into_iter().all(|it| it)
    }

    /// The server with the fullest old history, if any has one. A server that was upgraded early lacks what came after.
    async fn fullest(self: &Arc<Self>) -> Option<HostName> {
        let (members, deadline) = (self.cluster.members(), Instant::now() + ALL_AWAITED);
        let weigh = async |name: HostName| loop {
            match self.weight_of(&name).await {
                Some(weight) => break (weight, name == self.name, name),
                None => sleep(10 * RETRY).await,
            }
        };
        let mut asked = FuturesUnordered::from_iter(members.iter().cloned().map(weigh));
        let mut weights = Vec::new();
        while let Ok(Some(weight)) = match 2 * weights.len() > members.len() {
            true => timeout_at(deadline, asked.next()).await,
            false => Ok(asked.next().await),
        } {
            weights.push(weight);
        }
        weights.into_iter().max().filter(|(weight, ..)| *weight > 0).map(|(.., name)| name)
    }

    /// Commits all of the old history, and returns a sealer that goes on from it. After any failure it must begin again.
    pub(crate) async fn import(
        self: &Arc<Self>,
        term: u64,
        couriers: &mut Couriers,
    ) -> Option<Sealer> {
        let Some(source) = self.fullest().await else { return self.open_sealer(term).await };
        let (pieces, mut exported) = mpsc::channel::<Exported>(1);
        let reading = async {
            match source == self.name {
                true => self.export(pieces).await,
                false => Peer::new(source.clone()).export(&self.cluster, pieces).await,
            }
        };
        let committing = async move {
            let (mut import, mut books, mut is_last) = (Import::default(), Vec::new(), false);
            while !is_last {
                let piece = exported.recv().await;
                is_last = piece.is_none();
                if let Some(piece @ (Exported::Counted(_) | Exported::End { .. })) = piece {
                    books.push(piece);
                } else if piece.is_none_or(|piece| import.push(piece)) {
                    // A fence may take a draft's place.
                    loop {
                        let draft = import.draft(term, &self.pin());
                        if import.handle_manifest(&*self.commit(term, draft, couriers).await) {
                            break;
                        }
                    }
                }
            }
            books
        };
        let (read, books) = tokio::join!(reading, committing);
        if let Err(error) = read {
            tracing::warn!("cannot import the latency history of {source}: {error}");
            sleep(10 * RETRY).await;
            return None;
        }
        let mut sealer = self.open_sealer(term).await?;
        books.into_iter().for_each(|piece| sealer.adopt(piece));
        tracing::info!("imported the latency history of {source}");
        Some(sealer)
    }
}

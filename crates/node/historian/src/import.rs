//! The leader's imports. Before the first seal it takes the fullest `history.redb` that it can get, books and all.
//! It waits for no server and for no room, since whatever that leaves out is imported later.

use std::{convert::Infallible, io, ops::Range, sync::Arc, time::Duration};

use futures::future::join_all;
use tailbound_archive::Archive;
use tailbound_history::{Draft, Exported, Import, LateImport, Sealer};
use tailbound_model::HostName;
use tokio::{sync::mpsc, time::sleep};

use crate::{Cluster, Historian, RETRY, lead::Couriers, peers::Peer};

const ASKING_INTERVAL: Duration = Duration::from_secs(2);
/// Upkeep leaves an eighth of the room free, and a draft of a late import takes half of that.
const DRAFTS_IN_ROOM: u64 = 16;

impl<C: Cluster> Historian<C> {
    /// That of this server's `history.redb`: 0 if it has none, and `None` if it cannot be read now.
    pub(crate) async fn weigh(self: &Arc<Self>) -> Option<u64> {
        let weight =
            self.aside(|this| Archive::open(&this.data).map(|it| it.map_or(0, |it| it.weight())));
        weight
            .await
            .inspect_err(|it| {
                tracing::warn!("cannot read the earlier release's latency history: {it}")
            })
            .ok()
    }

    pub(crate) async fn export_archive(
        self: &Arc<Self>,
        pieces: mpsc::Sender<Exported>,
    ) -> io::Result<()> {
        self.aside(move |this| {
            let mut send =
                |piece| pieces.blocking_send(piece).map_err(|_| io::ErrorKind::Interrupted.into());
            this.export(&Archive::path(&this.data), &mut send)
        })
        .await
    }

    /// The weight of a server's `history.redb`, which is 0 if it has none. One of release 0.5 does not say.
    pub async fn weight_of(self: &Arc<Self>, server: &HostName) -> Option<u64> {
        match *server == self.name {
            true => self.weigh().await,
            false => Peer::new(server.clone()).weigh(&self.cluster).await.ok().flatten(),
        }
    }

    /// Whether a server says that it has a history which is still to be imported.
    pub async fn is_owed_by(self: &Arc<Self>, server: &HostName) -> bool {
        self.owed_by(&mut Peer::new(server.clone())).await.is_some()
    }

    async fn owed_by(self: &Arc<Self>, peer: &mut Peer) -> Option<Range<u64>> {
        match peer.name == self.name {
            true => self.aside(|this| Some(this.owed()?.2)).await,
            false => peer.owed(&self.cluster).await.ok()?,
        }
    }

    /// Of the servers that answer. One that was upgraded early lacks what came after.
    async fn fullest(self: &Arc<Self>) -> Option<HostName> {
        let weigh = async |name: HostName| {
            Some((self.weight_of(&name).await.filter(|it| *it > 0)?, name == self.name, name))
        };
        let weights = join_all(self.cluster.members().into_iter().map(weigh)).await;
        weights.into_iter().flatten().max().map(|(.., name)| name)
    }

    /// Returns once the disks have said that they have room for the history, but not for the `draft` too.
    fn until_no_room(&self, draft: &Draft) -> impl Future<Output = ()> + use<'_, C> {
        let bytes: u64 = draft.files().iter().map(|(file, _)| file.room()).sum();
        async move {
            while self.pin().room() + bytes <= self.means().disks {
                sleep(RETRY).await;
            }
        }
    }

    /// Commits a draft of an import, unless there is no room for it. It may be decided for another change.
    async fn commit_if_it_fits(
        self: &Arc<Self>,
        term: u64,
        draft: Draft,
        couriers: &mut Couriers,
    ) -> io::Result<()> {
        let has_files = !draft.files().is_empty();
        tokio::select! {
            biased;
            () = self.until_no_room(&draft), if has_files => Err(io::ErrorKind::StorageFull.into()),
            _ = self.commit(term, draft, couriers) => Ok(()),
        }
    }

    async fn commit_part(
        self: &Arc<Self>,
        term: u64,
        import: &mut Import,
        couriers: &mut Couriers,
    ) -> io::Result<()> {
        // A fence may take a draft's place.
        loop {
            self.commit_if_it_fits(term, import.draft(term, &self.pin()), couriers).await?;
            if import.handle_manifest(&self.pin()) {
                return Ok(());
            }
        }
    }

    /// Returns the sealer for the first seal, which goes on from all of an old history or from none of it.
    pub(crate) async fn import(
        self: &Arc<Self>,
        term: u64,
        couriers: &mut Couriers,
    ) -> Option<Sealer> {
        if let Some(source) = self.fullest().await {
            match self.import_from(&source, term, couriers).await {
                Ok(books) => {
                    let mut sealer = self.open_sealer(term).await?;
                    books.into_iter().for_each(|piece| sealer.adopt(piece));
                    tracing::info!("imported the latency history of {source}");
                    return Some(sealer);
                }
                Err(error) => {
                    tracing::warn!(
                        "the latency history of {source} will be imported later: {error}"
                    );
                    // A part of it may be on its way into the log.
                    self.commit_part(term, &mut Import::default(), couriers).await.ok()?;
                }
            }
        }
        while self.pin().files().next().is_some() {
            self.commit_part(term, &mut Import::default(), couriers).await.ok()?;
        }
        self.open_sealer(term).await
    }

    /// Commits its cells, and returns the pieces that are for the books.
    async fn import_from(
        self: &Arc<Self>,
        source: &HostName,
        term: u64,
        couriers: &mut Couriers,
    ) -> io::Result<Vec<Exported>> {
        let (pieces, mut exported) = mpsc::channel::<Exported>(1);
        let reading = async {
            match *source == self.name {
                true => self.export_archive(pieces).await,
                false => Peer::new(source.clone()).export(&self.cluster, pieces).await,
            }
        };
        let committing = async move {
            let (mut import, mut books) = (Import::default(), Vec::new());
            while let Some(piece) = exported.recv().await {
                if let Exported::Counted(_) | Exported::End { .. } = piece {
                    books.push(piece);
                } else if import.push(piece) {
                    self.commit_part(term, &mut import, couriers).await?;
                }
            }
            self.commit_part(term, &mut import, couriers).await.map(|()| books)
        };
        Ok(tokio::try_join!(reading, committing)?.1)
    }

    /// Asks every server for a history that is owed, for as long as this one leads.
    pub(crate) async fn keep_importing(self: &Arc<Self>, term: u64) -> Infallible {
        let (mut couriers, mut peers, mut failure) = (Couriers::new(), Vec::new(), None);
        loop {
            sleep(ASKING_INTERVAL).await;
            let (manifest, means) = (self.pin(), self.means());
            let has_room = manifest.room() + means.max_bytes() / DRAFTS_IN_ROOM <= means.disks;
            let is_due = self.cluster.is_upgraded() && !manifest.awaits_import() && has_room;
            drop(manifest);
            if !is_due {
                continue;
            }
            self.update(&mut peers);
            for peer in peers.iter_mut().chain([&mut Peer::new(self.name.clone())]) {
                let Some(deltas) = self.owed_by(peer).await else { continue };
                let imported = self.import_late(peer, LateImport::new(deltas), term, &mut couriers);
                match imported.await.map_err(|it| it.to_string()) {
                    Ok(()) => {
                        tracing::info!("imported an earlier latency history of {}", peer.name)
                    }
                    Err(error) if failure.as_ref() == Some(&error) => {}
                    Err(error) => tracing::warn!(
                        "cannot import an earlier latency history of {} yet: {}",
                        peer.name,
                        failure.insert(error)
                    ),
                }
            }
        }
    }

    async fn import_late(
        self: &Arc<Self>,
        source: &mut Peer,
        mut import: LateImport,
        term: u64,
        couriers: &mut Couriers,
    ) -> io::Result<()> {
        let (pieces, mut exported) = mpsc::channel::<Exported>(1);
        let reading = async {
            match source.name == self.name {
                true => self.export_owed(pieces).await,
                false => source.export_owed(&self.cluster, pieces).await,
            }
        };
        let committing = async move {
            let max_bytes = self.means().max_bytes() / DRAFTS_IN_ROOM;
            while let Some(piece) = exported.recv().await {
                if import.push(piece, max_bytes) {
                    import = self.commit_late(term, import, couriers).await?;
                }
            }
            self.commit_late(term, import, couriers).await.map(drop)
        };
        tokio::try_join!(reading, committing).map(drop)
    }

    async fn commit_late(
        self: &Arc<Self>,
        term: u64,
        mut import: LateImport,
        couriers: &mut Couriers,
    ) -> io::Result<LateImport> {
        loop {
            // Upkeep goes first, since it makes the room.
            while self.pin().next_chore(self.means()).is_some() {
                sleep(RETRY / 10).await;
            }
            let draft;
            (draft, import) = self
                .aside(move |this| (import.draft(term, &this.pin(), &this.folder), import))
                .await;
            let Some(draft) = draft.map_err(io::Error::other)? else { return Ok(import) };
            self.commit_if_it_fits(term, draft, couriers).await?;
        }
    }
}

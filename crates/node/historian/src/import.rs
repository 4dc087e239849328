//! The first leader's import of `history.redb`.

use std::sync::Arc;

use tailbound_feed::{Exported, History};
use tailbound_history::{Import, Sealer};
use tailbound_model::Incarnation;
use tokio::sync::mpsc;

use crate::{Cluster, Historian, lead::Couriers};

impl<C: Cluster> Historian<C> {
    /// Commits all of this server's old history, and returns a sealer that goes on from it. After any failure
    /// it must begin again.
    pub(crate) async fn import(
        self: &Arc<Self>,
        term: u64,
        couriers: &mut Couriers,
    ) -> Option<Sealer> {
        let (pieces, mut exported) = mpsc::channel::<Exported>(1);
        let reading = self.aside(move |this| {
            let Some(kept) = this.old.load().map_err(|error| error.to_string())? else {
                return Ok(None);
            };
            let history = History::resume(Incarnation(0), 0, Some(kept));
            let (all, shelf) =
                (history.read(history.settled(), 0..u64::MAX, None), this.old.view());
            let sent =
                all.export(&this.cluster.started(), &shelf, |piece| pieces.blocking_send(piece));
            match sent.is_err() || shelf.has_failed() {
                true => Err("some of it cannot be read".to_owned()),
                false => Ok(Some(history)),
            }
        });
        let committing = async move {
            let (mut import, mut is_last) = (Import::default(), false);
            while !is_last {
                let piece = exported.recv().await;
                is_last = piece.is_none();
                if piece.is_none_or(|piece| import.push(piece)) {
                    let draft = import.draft(term, &self.pin());
                    let files = Vec::from_iter(draft.files().iter().map(|(file, _)| *file));
                    let manifest = self.commit(term, draft, couriers).await;
                    // A fence may have taken its place.
                    files.iter().all(|file| manifest.files().any(|it| it == *file)).then_some(())?;
                }
            }
            Some(())
        };
        let (old, committed) = tokio::join!(reading, committing);
        let old = committed.and(
            old.inspect_err(|it| tracing::warn!("cannot import the latency history: {it}")).ok(),
        )?;
        let mut sealer = self.open_sealer(term).await?;
        old.inspect(|old| sealer.adopt(old));
        Some(sealer)
    }
}

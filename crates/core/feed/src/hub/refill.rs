//! Notices that a peer's history is more complete, and copies it.
//!
//! The copy is a cut of the peer's windows together with the names of the deltas in them, so the
//! replica can adopt it whole and take from the hosts exactly what came after.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Mono};

use super::{admission::Admission, rosters::Rosters, slice::Slice, store::Store};
use crate::{Beacon, Progress};

/// Longer than one replica normally lags another, even with a resend.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(3);

/// Compares this replica's progress with its peers' across an interval, so that deltas in flight
/// never look like a loss.
#[derive(Debug, Default)]
pub(super) struct Comparison {
    heard: BTreeMap<HostName, Progress>,
    before: Option<(Mono, Progress, BTreeMap<HostName, Progress>)>,
}

impl Comparison {
    pub fn handle_beacon(&mut self, peer: &Beacon) {
        self.heard.insert(peer.name.clone(), peer.progress);
    }

    /// The peer to copy from, if there is one, and what it says that it has.
    pub fn poll(&mut self, now: Mono, ours: Progress) -> Option<(HostName, Progress)> {
        if self.before.as_ref().is_some_and(|(at, ..)| now.since(*at) < SAMPLE_INTERVAL)
            || self.heard.is_empty()
        {
            return None;
        }
        let heard = std::mem::take(&mut self.heard);
        let (_, ours_before, theirs_before) = self.before.replace((now, ours, heard.clone()))?;
        let is_better = |(name, theirs): &(HostName, Progress)| {
            let far_ahead = theirs_before.get(name).is_some_and(|old| old.admitted > ours.admitted);
            let fewer_holes =
                theirs.skipped < ours_before.skipped && theirs.admitted >= ours_before.admitted;
            !theirs.filling && (far_ahead && theirs.admitted > ours.admitted || fewer_holes)
        };
        heard.into_iter().filter(is_better).max_by_key(|(_, theirs)| theirs.admitted)
    }
}

/// A replica's whole latency history at one moment.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub(super) admission: Admission,
    pub(super) rosters: Rosters,
    pub(super) store: Store,
    /// The last second whose expected tasks have been worked out.
    pub(super) settled: u64,
}

/// One frame of a [`Snapshot`] in transit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryPiece(Piece);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Piece {
    Slice(u64, Arc<Slice>),
    Rosters(Rosters),
    Last { admission: Admission, rolled_until: u64, blind_until: u64, settled: u64 },
}

impl Snapshot {
    /// Cuts it into frames.
    pub fn into_pieces(self) -> impl Iterator<Item = HistoryPiece> {
        let Self {
            admission,
            rosters,
            store: Store { slices, rolled_until, blind_until, .. },
            settled,
        } = self;
        let slices = slices.into_iter().map(|(at, slice)| Piece::Slice(at, slice));
        let rest = [
            Piece::Rosters(rosters),
            Piece::Last { admission, rolled_until, blind_until, settled },
        ];
        slices.chain(rest).map(HistoryPiece)
    }

    /// Adds the next frame, and returns whether that was the last.
    pub fn push(&mut self, HistoryPiece(piece): HistoryPiece) -> bool {
        match piece {
            Piece::Slice(at, slice) => drop(self.store.slices.insert(at, slice)),
            Piece::Rosters(rosters) => self.rosters = rosters,
            Piece::Last { admission, rolled_until, blind_until, settled } => {
                (self.admission, self.store.rolled_until) = (admission, rolled_until);
                (self.store.blind_until, self.settled) = (blind_until, settled);
                return true;
            }
        }
        false
    }
}

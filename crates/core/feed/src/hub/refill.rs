//! Notices that a peer's history is more complete, and copies it.
//!
//! The copy is a cut of the peer's windows together with the names of the deltas in them, so the
//! replica can adopt it whole and add exactly what came after. A copy that lacks deltas which the
//! replica has counted is refused, since their hosts may never send them again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, JobId, Mono};

use super::{
    checkpoint::Header,
    debts::Debts,
    dedup::{Dedup, Sender},
    expected::{BeforeGap, Gap},
    names::Names,
    rosters::Rosters,
    slice::Slice,
    store::Store,
};
use crate::{ALL_BATCH, Bundle, Contributor, Progress};

/// Longer than one replica normally lags another, even with a resend.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
/// Bundles beyond this are not kept during a copy, and their hosts resend them.
const MAX_MEANWHILE_BYTES: usize = 64 << 20;
/// Several times what arrives between two polls, and little enough for one hold on the history.
const REPLAY_BYTES: usize = 2 << 20;

/// How long two histories wait for hosts to return and resend what each lacks of the other.
const STANDOFF_SECONDS: u64 = 600;
/// A host that is in reach has resent something within this time.
const RESEND_SECONDS: u64 = 15;

/// Compares this replica's progress with its peers' across an interval, so that deltas in flight
/// never look like a loss.
#[derive(Debug, Default)]
pub(super) struct Comparison {
    heard: BTreeMap<HostName, Progress>,
    before: Option<(Mono, Progress, BTreeMap<HostName, Progress>)>,
}

impl Comparison {
    pub fn handle_progress(&mut self, peer: &HostName, progress: Progress) {
        self.heard.insert(peer.clone(), progress);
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
            // The last deltas of an agent that died are never sent again, and leave no hole.
            // If each lacks equally many, the checksums say which of the two copies the other.
            let at_rest = ours.aged == ours_before.aged
                && theirs_before.get(name).is_some_and(|old| old.aged == theirs.aged);
            let longer_tails = at_rest && theirs.aged.0 == ours.aged.0 && theirs.aged > ours.aged;
            !theirs.filling
                && (far_ahead && theirs.admitted > ours.admitted || fewer_holes || longer_tails)
        };
        heard.into_iter().filter(is_better).max_by_key(|(_, theirs)| theirs.admitted)
    }
}

/// Histories that each have deltas which the other lacks. Resends make one of them whole, if the
/// hosts are there to send them. If not, the fuller of each two cells is the best that can be had.
#[derive(Clone, Debug, Default)]
pub(super) struct Standoff(Option<Refusal>);

#[derive(Clone, Debug)]
struct Refusal {
    /// Since when, by the peer's last settled second, no resend has changed the two counts.
    since: u64,
    /// The deltas of ours that the peer lacked.
    they_lack: u64,
    /// The peer's deltas when it first lacked that many, and how many of those we did at the last look.
    theirs: Dedup,
    we_lack: u64,
}

/// Why a copy is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Join {
    /// The copy lacks nothing of ours, or the wait for resends is over.
    Ordinary,
    /// The two differ only in deltas that no agent holds any more, so no resend can improve on the join.
    Final,
}

impl Standoff {
    /// Whether the last copy was refused.
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Whether to take a `copy` in place of the replica's `own` history.
    pub fn accepts(&mut self, own: &Books, copy: &Books) -> Option<Join> {
        let (now, ours, theirs) = (copy.settled, &own.dedup, &copy.dedup);
        let they_lack = ours.count_beyond(theirs, now);
        let last = self.0.take().filter(|last| last.they_lack == they_lack);
        if they_lack == 0 {
            return Some(Join::Ordinary);
        }
        let first = || Refusal { since: now, they_lack, theirs: theirs.clone(), we_lack: 0 };
        let mut refusal = last.unwrap_or_else(first);
        let is_gone = |((start, host), _): (&Sender, u64)| {
            [own, copy].iter().all(|books| books.rosters.has_outlived(host, *start))
        };
        if ours.each_beyond(theirs, now).chain(refusal.theirs.each_beyond(ours, now)).all(is_gone) {
            return Some(Join::Final);
        }
        let we_lack = refusal.theirs.count_beyond(ours, now);
        if std::mem::replace(&mut refusal.we_lack, we_lack) != we_lack {
            refusal.since = now;
        }
        // What hosts have let go of can come only from a peer.
        let patience =
            if ours.skipped > theirs.skipped { RESEND_SECONDS } else { STANDOFF_SECONDS };
        self.0 = (now.abs_diff(refusal.since) < patience).then_some(refusal);
        self.0.is_none().then_some(Join::Ordinary)
    }
}

impl Join {
    /// Whether the fuller of two cells may lack requests of the other.
    pub fn overlaps(self, own: &Books, copy: &Books) -> bool {
        self != Self::Final && own.overlaps(copy)
    }
}

/// Joins a replica's own cells to a peer's copy. After a long split that takes seconds, so it needs no
/// hold on the history.
#[derive(Debug)]
pub struct Joiner {
    pub(super) before: Snapshot,
    pub(super) standoff: Standoff,
}

impl Joiner {
    /// Leaves [`super::History::finish_refill`] little to do with `copy`, and changes none of its results.
    pub fn prepare(&mut self, copy: &mut Snapshot) {
        if let Some(join) = self.standoff.accepts(&self.before.books, &copy.books) {
            let overlaps = join.overlaps(&self.before.books, &copy.books);
            copy.store.join_seconds(&self.before.store, overlaps);
        }
    }
}

/// The bundles that arrive while a copy is on its way. If hosts had to resend them, unmerged, a slow
/// copy would leave the replica far enough behind to need another.
#[derive(Debug, Default)]
pub(super) struct Meanwhile {
    encoded: VecDeque<Vec<u8>>,
    /// The deltas of each.
    names: VecDeque<Vec<(Sender, u64)>>,
    bytes: usize,
}

impl Meanwhile {
    pub fn push(&mut self, bundle: &Bundle) {
        if self.bytes < MAX_MEANWHILE_BYTES {
            let encoded = tailbound_codec::encode(bundle);
            self.bytes += encoded.capacity();
            self.encoded.push_back(encoded);
            let name = |one: &Contributor| ((one.incarnation, one.host.clone()), one.sequence);
            self.names.push_back(bundle.contributors.iter().map(name).collect());
        }
    }

    /// Whether a history with the deltas of `copy` will have all of these. A merged bundle of which it
    /// has only some cannot be added to it.
    pub fn fits(&self, copy: &Dedup) -> bool {
        self.names.iter().all(|names| {
            names.iter().all(|(sender, sequence)| copy.has_counted(sender, *sequence))
                || names.iter().all(|(sender, sequence)| copy.awaits(sender, *sequence))
        })
    }

    /// The oldest few, or none when all have been taken.
    pub fn take_some(&mut self) -> Vec<Bundle> {
        let (mut bundles, until) = (Vec::new(), self.bytes.saturating_sub(REPLAY_BYTES));
        while let Some(encoded) = self.encoded.pop_front_if(|_| self.bytes > until) {
            self.bytes -= encoded.capacity();
            self.names.pop_front();
            // Its hosts resend one that does not read back.
            bundles.extend(tailbound_codec::decode::<Bundle>(&encoded));
        }
        bundles
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }
}

/// What a history knows beside its windows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Books {
    pub dedup: Dedup,
    pub rosters: Rosters,
    pub debts: Debts,
    pub gaps: Arc<Vec<Gap>>,
    pub names: Arc<Names>,
    /// The last second whose expected tasks have been worked out.
    pub settled: u64,
    pub before_gaps: Vec<BeforeGap>,
    /// Whether its disk began empty, and has not yet been seen to hold what its peers do.
    pub is_newcomer: bool,
}

impl Books {
    /// Whether each has requests of one job that the other lacks, so that neither's cell is whole.
    pub fn overlaps(&self, other: &Self) -> bool {
        let jobs = |of: &Self, beyond: &Self| -> BTreeSet<JobId> {
            let hosts = of.dedup.hosts_beyond(&beyond.dedup);
            let batch = of.dedup.has_attempts_beyond(&beyond.dedup).then_some(ALL_BATCH);
            hosts.flat_map(|host| of.rosters.recent_jobs(host)).chain(batch).collect()
        };
        !jobs(self, other).is_disjoint(&jobs(other, self))
    }
}

/// All of a replica's latency history that is in memory, at one moment.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub(super) books: Books,
    pub(super) store: Store,
}

/// One frame of a [`Snapshot`] in transit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryPiece(Piece);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Piece {
    Slice(u64, Arc<Slice>),
    Last(Box<Header>),
}

impl Snapshot {
    pub(super) fn header(&self) -> Header {
        let Store { rolled_until, blind_until, .. } = self.store;
        Header {
            books: self.books.clone(),
            live_from: self.store.live_from(),
            rolled_until,
            blind_until,
            starts: self.store.slices.keys().copied().collect(),
            retraced: self.store.retraced,
        }
    }

    /// Takes the end of each slice that is on the same disk, but dated after all that it holds.
    pub fn note_later_slices(&mut self, ends: impl Iterator<Item = u64>) {
        let Store { ahead, retraced, .. } = &mut self.store;
        ahead.extend(ends);
        retraced.until = ahead.last().map_or(retraced.until, |end| retraced.until.max(*end));
    }

    /// Cuts it into frames.
    pub fn into_pieces(self) -> impl Iterator<Item = HistoryPiece> {
        let last = Piece::Last(Box::new(self.header()));
        let slices = self.store.slices.into_iter().map(|(at, slice)| Piece::Slice(at, slice));
        slices.chain([last]).map(HistoryPiece)
    }

    /// Adds the next frame, and returns whether that was the last.
    pub fn push(&mut self, HistoryPiece(piece): HistoryPiece) -> bool {
        match piece {
            Piece::Slice(at, slice) => drop(self.store.slices.insert(at, slice)),
            Piece::Last(header) => {
                *self = header.with_slices(std::mem::take(&mut self.store.slices));
                return true;
            }
        }
        false
    }
}

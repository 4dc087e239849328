//! The last few seconds of a task's requests, in slices of time.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::{Mono, Target};
use tailbound_sketch::Summary;

use crate::Piece;

/// Pieces this close together are of one slice, and differ only by the jitter of reading two clocks.
const SAME_SLICE: Duration = Duration::from_millis(10);

/// In order of time.
#[derive(Debug, Default)]
pub(crate) struct Pieces(VecDeque<Piece>);

impl Pieces {
    pub fn add(&mut self, piece: Piece) {
        let after = self.0.partition_point(|held| held.at <= piece.at + SAME_SLICE);
        match after.checked_sub(1).map(|before| &mut self.0[before]) {
            Some(held) if piece.at.since(held.at) < SAME_SLICE => held.spans.merge(&piece.spans),
            _ => self.0.insert(after, piece),
        }
    }

    pub fn forget_before(&mut self, oldest: Mono) {
        while self.0.pop_front_if(|piece| piece.at < oldest).is_some() {}
    }

    pub fn latest(&self) -> Option<Mono> {
        self.0.back().map(|piece| piece.at)
    }

    pub fn merged(&self, from: Mono, to: Mono) -> Summary {
        self.between(from, to).collect()
    }

    /// How many were judged against `target`, and how many missed it.
    pub fn tally(&self, from: Mono, to: Mono, target: Target) -> (u64, u64) {
        let tallies = self.between(from, to).filter_map(|spans| spans.tally(target));
        tallies.fold((0, 0), |(judged, missed), more| (judged + more.judged, missed + more.missed))
    }

    fn between(&self, from: Mono, to: Mono) -> impl Iterator<Item = &Summary> {
        let first = self.0.partition_point(|piece| piece.at <= from);
        self.0.range(first..).take_while(move |piece| piece.at <= to).map(|piece| &piece.spans)
    }
}

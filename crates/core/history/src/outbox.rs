//! A host's deltas, kept until a majority of the servers has them.
//!
//! Relays merge resent deltas too, and one that was counted before would spoil the whole bundle. So silence is
//! no reason to resend. As in TCP's RACK, a delta is lost only if a receipt lacks it and names one that left later.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tailbound_feed::Bundle;
use tailbound_model::{Incarnation, Mono};

use crate::{HOST_RETENTION, Receipt};

/// The deltas of any earlier start are dropped.
pub(crate) const MAX_STARTS: usize = 8;
/// Deltas are a second apart, and relays hold a resent one for about two seconds longer than a new one.
const OVERTAKEN_BY: u64 = 3;
/// Each try waits twice as long as the last. After so many, a delta goes alone, where no other can spoil it.
const MERGED_TRIES: u32 = 4;
/// For each new delta, so that a backlog clears over ten times as fast as it grew.
const RESENDS_PER_DELTA: usize = 16;

/// How a delta travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// For the first time.
    New,
    /// Again. Relays merge it only with others of its like.
    Again,
    /// Again, and unmerged.
    Alone,
}

#[derive(Debug)]
struct Delta {
    name: (Incarnation, u64),
    encoded: Bytes,
    made: Mono,
    /// It is lost if a receipt that names this sequence of the present start, or a later one, lacks it.
    lost_at: u64,
    tries: u32,
}

/// One start of a host's agent, with what earlier starts have left to it. Give it a delta for every second.
#[derive(Debug)]
pub struct Outbox {
    incarnation: Incarnation,
    deltas: VecDeque<Delta>,
    bytes: usize,
    max_bytes: usize,
    last: u64,
    /// The newest of the present start's deltas that a receipt has named.
    heard: u64,
    credit: usize,
}

impl Outbox {
    /// One that keeps up to `max_bytes`, and drops the oldest beyond that.
    pub fn new(incarnation: Incarnation, max_bytes: usize) -> Self {
        let deltas = VecDeque::new();
        Self { incarnation, deltas, bytes: 0, max_bytes, last: 0, heard: 0, credit: 0 }
    }

    /// What the next start should [`Outbox::inherit`], with when each was made.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (Mono, &Bytes)> {
        self.deltas.iter().map(|delta| (delta.made, &delta.encoded))
    }

    /// Takes an earlier start's delta. Call it for the oldest first, and before any [`Outbox::push`].
    pub fn inherit(&mut self, made: Mono, encoded: Bytes) {
        let Ok(bundle) = tailbound_codec::decode::<Bundle>(&encoded) else { return };
        let [one] = &bundle.contributors[..] else { return };
        let is_first = self.deltas.back().is_none_or(|last| last.name.0 != one.incarnation);
        self.keep(made, (one.incarnation, one.sequence), encoded);
        if is_first {
            let mut starts = Vec::from_iter(self.deltas.iter().map(|delta| delta.name.0));
            starts.dedup();
            let dropped = &starts[..starts.len().saturating_sub(MAX_STARTS - 1)];
            self.release(|delta| dropped.contains(&delta.name.0));
        }
    }

    fn keep(&mut self, made: Mono, name: (Incarnation, u64), encoded: Bytes) {
        self.bytes += size_of::<Delta>() + encoded.len();
        self.deltas.push_back(Delta {
            name,
            encoded,
            made,
            lost_at: self.last + OVERTAKEN_BY,
            tries: 0,
        });
        while let Some(oldest) = self.deltas.pop_front_if(|oldest| {
            self.bytes > self.max_bytes
                || made.since(oldest.made) > Duration::from_secs(HOST_RETENTION)
        }) {
            self.bytes -= size_of::<Delta>() + oldest.encoded.len();
        }
    }

    fn release(&mut self, is_done: impl Fn(&Delta) -> bool) {
        self.deltas.retain(|delta| {
            let is_done = is_done(delta);
            self.bytes -= if is_done { size_of::<Delta>() + delta.encoded.len() } else { 0 };
            !is_done
        });
    }

    /// Names and keeps a bundle of one delta, and returns it to be sent the [`Way::New`].
    pub fn push(&mut self, now: Mono, mut bundle: Bundle) -> Bundle {
        self.last += 1;
        for one in &mut bundle.contributors {
            (one.incarnation, one.sequence) = (self.incarnation, self.last);
        }
        self.keep(now, (self.incarnation, self.last), tailbound_codec::encode(&bundle).into());
        self.stamp(bundle)
    }

    fn stamp(&self, mut bundle: Bundle) -> Bundle {
        for one in &mut bundle.contributors {
            let first = self.deltas.iter().find(|delta| delta.name.0 == one.incarnation);
            one.kept_from = first.map_or(one.sequence, |delta| delta.name.1);
        }
        bundle
    }

    /// Lets go of what the receipt names, and returns what it shows to be lost, oldest first.
    pub fn handle_receipt(&mut self, receipt: &Receipt) -> Vec<(Way, Bundle)> {
        self.release(|Delta { name: (start, sequence), .. }| {
            receipt.done.iter().any(|(it, done)| it == start && done.contains(*sequence))
        });
        let (start, heard) = receipt.heard;
        if start != self.incarnation {
            return Vec::new();
        }
        if heard > self.heard {
            (self.heard, self.credit) = (heard, RESENDS_PER_DELTA);
        }
        let lost = self.deltas.iter_mut().filter(|delta| delta.lost_at <= heard).take(self.credit);
        let lost = Vec::from_iter(lost.filter_map(|delta| {
            delta.tries = (delta.tries + 1).min(MERGED_TRIES + 1);
            delta.lost_at = self.last + 1 + (OVERTAKEN_BY << (delta.tries - 1));
            let way = if delta.tries > MERGED_TRIES { Way::Alone } else { Way::Again };
            Some((way, tailbound_codec::decode(&delta.encoded).ok()?))
        }));
        self.credit -= lost.len();
        lost.into_iter().map(|(way, bundle)| (way, self.stamp(bundle))).collect()
    }
}

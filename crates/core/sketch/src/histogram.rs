//! Bucket counts, packed the same way in memory and on the wire.
//!
//! The packing is a list of LEB128 numbers, one count for each bucket from the lowest up. A run of
//! empty buckets is a zero followed by the run's length. Each histogram has exactly one packing, so
//! equal bytes mean equal histograms.
//!
//! A relay reads millions of them a second. Where the gaps lie is random, so a branch on each would be
//! mispredicted, and the busiest loops here have none.

use std::{fmt, hint::select_unpredictable, slice, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tailbound_model::Quantile;

use crate::{Bucket, Malformed};

/// A base-2 exponential histogram of durations.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Histogram(Box<[u8]>);

impl Histogram {
    /// Packs the counts of the buckets from `first` on.
    pub(crate) fn pack(Bucket(first): Bucket, counts: &[u64]) -> Self {
        let (mut packed, mut gap) = (Vec::with_capacity(2 * counts.len() + 8), u64::from(first));
        for &count in counts {
            if (count | gap) < 0x80 {
                let (bytes, length) =
                    select_unpredictable(gap > 0, (gap << 8 | count << 16, 3), (count, 1));
                let end = packed.len() + select_unpredictable(count > 0, length, 0);
                packed.extend_from_slice(&(bytes as u32).to_le_bytes());
                packed.truncate(end);
            } else if count > 0 {
                write_bucket(&mut packed, gap, count);
            }
            gap = select_unpredictable(count > 0, 0, gap + 1);
        }
        Self(packed.as_slice().into())
    }

    pub(crate) fn short(&self) -> Option<Short<'_>> {
        Short::of(&self.0)
    }

    /// How many durations it holds, and the highest bucket that has any.
    pub(crate) fn extent(&self) -> (u64, Bucket) {
        let add = |(sum, _): (u64, _), (top, count)| (sum.saturating_add(count), top);
        let slowly = || self.buckets().fold((0, Bucket::UNDERFLOW), add);
        self.short().map(Short::extent).map_or_else(slowly, |(sum, top)| (sum, Bucket(top as u16)))
    }

    /// The buckets that are not empty, lowest first, with their counts.
    pub fn buckets(&self) -> impl Iterator<Item = (Bucket, u64)> + '_ {
        Buckets { rest: self.0.iter(), slot: 0 }
    }

    /// How many durations it holds.
    pub fn count(&self) -> u64 {
        self.extent().0
    }

    /// The nearest-rank quantile, within 1.1% up to 36 hours; `None` if empty.
    pub fn quantile(&self, quantile: Quantile) -> Option<Duration> {
        self.bucket_at(quantile.rank(self.count())).map(Bucket::estimate)
    }

    /// The bucket that holds the duration of this rank, counted from 1.
    pub(crate) fn bucket_at(&self, rank: u64) -> Option<Bucket> {
        let mut seen = 0u64;
        self.buckets().find_map(|(bucket, count)| {
            seen = seen.saturating_add(count);
            (seen >= rank).then_some(bucket)
        })
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.0.len()
    }

    /// Adds the durations of `other`.
    pub fn merge(&mut self, other: &Self) {
        if other.0.is_empty() {
            return;
        }
        if self.0.is_empty() {
            self.0.clone_from(&other.0);
            return;
        }
        let mut packer = Packer::with_room(self.0.len() + other.0.len());
        let mut ours = self.buckets();
        let mut own = ours.next();
        for (bucket, mut count) in other.buckets() {
            while let Some((lower, held)) = own.filter(|(lower, _)| *lower <= bucket) {
                match lower == bucket {
                    true => count = count.saturating_add(held),
                    false => packer.push(lower, held),
                }
                own = ours.next();
            }
            packer.push(bucket, count);
        }
        own.into_iter().chain(ours).for_each(|(bucket, count)| packer.push(bucket, count));
        *self = packer.finish();
    }
}

/// A packing in which every number but the first gap takes one byte, as in nearly all of one host's windows.
#[derive(Clone, Copy)]
pub(crate) struct Short<'a> {
    /// The lowest bucket.
    pub first: u16,
    /// It begins with that bucket's count.
    body: &'a [u8],
}

impl<'a> Short<'a> {
    #[inline]
    fn of(packed: &'a [u8]) -> Option<Self> {
        let ([0, low @ 0x80..=0xff, high @ 1..0x80], body @ [1..=0xff, ..]) =
            packed.split_first_chunk()?
        else {
            return None;
        };
        let first = u16::from(low & 0x7f) | u16::from(*high) << 7;
        let fits = body.len() <= 2 * usize::from(Bucket::OVERFLOW.0);
        (fits && body.is_ascii()).then_some(Self { first, body })
    }

    /// Whether a gap and a count follow each zero, and the last bucket exists.
    fn is_sound(self) -> bool {
        let Some(ends) = self.body.last_chunk::<2>() else {
            return self.first <= Bucket::OVERFLOW.0;
        };
        let triples = self.body.iter().zip(&self.body[1..]).zip(&self.body[2..]);
        let is_broken = triples.fold(false, |any, ((a, b), c)| any | (*a == 0) & (*b.min(c) == 0));
        !is_broken && !ends.contains(&0) && self.extent().1 <= Bucket::OVERFLOW.0.into()
    }

    /// The sum of its counts, and its last bucket.
    #[inline]
    fn extent(self) -> (u64, u32) {
        let (mut all, mut gaps, mut zeros) = (u32::from(self.body[0]), 0, 0);
        for (&before, &byte) in self.body.iter().zip(&self.body[1..]) {
            all += u32::from(byte);
            gaps += u32::from(if before == 0 { byte } else { 0 });
            zeros += u32::from(before == 0);
        }
        ((all - gaps).into(), u32::from(self.first) + self.body.len() as u32 + gaps - 2 * zeros - 1)
    }

    /// Adds its counts to those of the buckets from its first to its last.
    #[inline]
    pub fn add_to(self, counts: &mut [u64]) {
        let (mut slot, mut is_gap) = (0, false);
        for &byte in self.body {
            let count = select_unpredictable(is_gap, 0, u64::from(byte));
            counts[slot] = counts[slot].saturating_add(count);
            slot += select_unpredictable(is_gap, usize::from(byte), usize::from(byte > 0));
            is_gap = byte == 0;
        }
    }
}

struct Packer {
    packed: Vec<u8>,
    next: u16,
}

impl Packer {
    fn with_room(bytes: usize) -> Self {
        Self { packed: Vec::with_capacity(bytes), next: 0 }
    }

    #[inline(always)]
    fn push(&mut self, Bucket(slot): Bucket, count: u64) {
        write_bucket(&mut self.packed, (slot - self.next).into(), count);
        self.next = slot + 1;
    }

    fn finish(self) -> Histogram {
        Histogram(self.packed.as_slice().into())
    }
}

/// Reads a packing that [`Reader`] has checked, or [`Packer`] made, and so checks nothing.
struct Buckets<'a> {
    rest: slice::Iter<'a, u8>,
    slot: u16,
}

impl Buckets<'_> {
    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        let (mut byte, mut shift) = (*self.rest.next()?, 0);
        let mut number = u64::from(byte & 0x7f);
        while byte >= 0x80 {
            (byte, shift) = (*self.rest.next()?, shift + 7);
            number |= u64::from(byte & 0x7f) << shift;
        }
        Some(number)
    }
}

impl Iterator for Buckets<'_> {
    type Item = (Bucket, u64);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut count = self.number()?;
        if count == 0 {
            self.slot += self.number()? as u16;
            count = self.number()?;
        }
        self.slot += 1;
        Some((Bucket(self.slot - 1), count))
    }
}

/// A duration in nanoseconds, of which 584 years fit.
pub(crate) fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

#[inline(always)]
fn write_bucket(packed: &mut Vec<u8>, gap: u64, count: u64) {
    if gap > 0 {
        packed.push(0);
        write_number(packed, gap);
    }
    write_number(packed, count);
}

#[inline(always)]
fn write_number(packed: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        packed.push(number as u8 | 0x80);
        number >>= 7;
    }
    packed.push(number as u8);
}

struct Reader<'a> {
    rest: &'a [u8],
    slot: u64,
}

impl Reader<'_> {
    fn check(packed: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader { rest: packed, slot: 0 };
        while reader.next()?.is_some() {}
        Ok(())
    }

    #[inline]
    fn next(&mut self) -> Result<Option<(Bucket, u64)>, Malformed> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let mut count = self.number()?;
        if count == 0 {
            let gap = self.number()?;
            count = self.number()?;
            if gap == 0 || count == 0 {
                return Err(Malformed::Buckets);
            }
            self.slot = self.slot.saturating_add(gap);
        }
        if self.slot > Bucket::OVERFLOW.0.into() {
            return Err(Malformed::Buckets);
        }
        let bucket = Bucket(self.slot as u16);
        self.slot += 1;
        Ok(Some((bucket, count)))
    }

    #[inline]
    fn number(&mut self) -> Result<u64, Malformed> {
        if let [byte @ 0..0x80, rest @ ..] = self.rest {
            self.rest = rest;
            return Ok((*byte).into());
        }
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let &byte = self.rest.split_off_first().ok_or(Malformed::Number)?;
            if (shift > 0 && byte == 0) || (shift == 63 && byte > 1) {
                break;
            }
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed::Number)
    }
}

impl TryFrom<Bytes> for Histogram {
    type Error = Malformed;

    fn try_from(packed: Bytes) -> Result<Self, Malformed> {
        if !Short::of(&packed).is_some_and(Short::is_sound) {
            Reader::check(&packed)?;
        }
        Ok(Self(Vec::from(packed).into()))
    }
}

impl Serialize for Histogram {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl fmt::Debug for Histogram {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.buckets().map(|(b, count)| (b.estimate(), count))).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn check(bytes: Vec<u8>) {
        let read = Histogram::try_from(Bytes::from(bytes.clone()));
        assert_eq!(read.is_ok(), Reader::check(&bytes).is_ok());
        let Ok(histogram) = read else { return };
        let top = histogram.buckets().last().map_or(Bucket::UNDERFLOW, |(top, _)| top);
        let mut counts = vec![0; usize::from(top.0) + 1];
        let mut added = counts.clone();
        histogram.buckets().for_each(|(bucket, count)| counts[usize::from(bucket.0)] = count);
        assert_eq!(Histogram::pack(Bucket::UNDERFLOW, &counts).0, histogram.0);
        assert_eq!(histogram.extent(), (counts.iter().copied().fold(0, u64::saturating_add), top));
        if let Some(short) = histogram.short() {
            short.add_to(&mut added[short.first.into()..]);
            assert_eq!(added, counts);
        }
    }

    proptest! {
        #[test]
        fn only_the_one_true_packing_is_accepted(
            bytes in vec(prop_oneof![0..3u8, 0x7f..0x82u8, any::<u8>()], 0..24),
        ) {
            check(bytes);
        }

        #[test]
        fn short_packings_are_judged_and_read_like_any_other(
            (low, high) in (0x80..=0xffu8, 0..14u8),
            body in vec(prop_oneof![1 => 0..2u8, 3 => 0..0x80u8], 0..40),
        ) {
            check([vec![0, low, high], body].concat());
        }
    }
}

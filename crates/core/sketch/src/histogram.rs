//! Bucket counts, packed the same way in memory and on the wire.
//!
//! The packing is a list of LEB128 numbers, one count for each bucket from the lowest up. A run of
//! empty buckets is a zero followed by the run's length. Each histogram has exactly one packing, so
//! equal bytes mean equal histograms.

use std::{fmt, iter, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tailbound_model::Quantile;

use crate::{Bucket, Malformed};

/// A base-2 exponential histogram of durations.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Histogram(Box<[u8]>);

impl Histogram {
    /// Packs counts given in rising order of bucket.
    pub(crate) fn pack(buckets: impl Iterator<Item = (Bucket, u64)>) -> Self {
        // Room for all but the widest histograms, so that packing seldom grows the buffer.
        let mut packed = Vec::with_capacity(512);
        let mut next = 0;
        for (Bucket(slot), count) in buckets.filter(|&(_, count)| count > 0) {
            if slot > next {
                packed.push(0);
                write_number(&mut packed, (slot - next).into());
            }
            write_number(&mut packed, count);
            next = slot + 1;
        }
        Self(packed.as_slice().into())
    }

    /// The buckets that are not empty, lowest first, with their counts.
    pub fn buckets(&self) -> impl Iterator<Item = (Bucket, u64)> + '_ {
        let mut reader = Reader { rest: &self.0, slot: 0 };
        iter::from_fn(move || reader.next().expect("checked when packed or decoded"))
    }

    /// How many durations it holds.
    pub fn count(&self) -> u64 {
        self.buckets().fold(0, |total, (_, count)| total.saturating_add(count))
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
        let (mut ours, mut theirs) = (self.buckets().peekable(), other.buckets().peekable());
        *self = Self::pack(iter::from_fn(move || match (ours.peek(), theirs.peek()) {
            (Some(&(a, first)), Some(&(b, second))) if a == b => {
                ours.next();
                theirs.next();
                Some((a, first.saturating_add(second)))
            }
            (Some((a, _)), Some((b, _))) if b < a => theirs.next(),
            _ => ours.next().or_else(|| theirs.next()),
        }));
    }
}

/// A duration in nanoseconds, of which 584 years fit.
pub(crate) fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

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
        let mut reader = Reader { rest: &packed, slot: 0 };
        while reader.next()?.is_some() {}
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

    proptest! {
        #[test]
        fn only_the_one_true_packing_is_accepted(
            bytes in vec(prop_oneof![0..3u8, 0x7f..0x82u8, any::<u8>()], 0..24),
        ) {
            if let Ok(histogram) = Histogram::try_from(Bytes::from(bytes)) {
                prop_assert_eq!(&Histogram::pack(histogram.buckets()).0, &histogram.0);
            }
        }
    }
}

//! Which durations share a bucket.

use std::{array, sync::LazyLock, time::Duration};

/// The OpenTelemetry scale and Prometheus schema: each doubling is cut into 2^5 buckets.
pub const SCALE: i32 = 5;

const PER_DOUBLING: i32 = 1 << SCALE;
/// 2^-30 s is just under a nanosecond, so only a duration of zero underflows.
const LOWEST_EXPONENT: i32 = -30;
/// 2^17 s is 36 hours. The limit keeps a wild timestamp from widening a recorder much.
const HIGHEST_EXPONENT: i32 = 17;

/// The edges within one doubling: 2^(k/32).
static EDGES: LazyLock<[f64; PER_DOUBLING as usize]> =
    LazyLock::new(|| array::from_fn(|k| (k as f64 / f64::from(PER_DOUBLING)).exp2()));

/// A range of durations, open below and closed above. Each is 2.2% wider than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bucket(pub(crate) u16);

impl Bucket {
    /// Durations of zero: Prometheus's zero bucket.
    pub const UNDERFLOW: Self = Self(0);
    /// Durations over 36 hours.
    pub const OVERFLOW: Self =
        Self(((HIGHEST_EXPONENT - LOWEST_EXPONENT) * PER_DOUBLING + 1) as u16);

    /// The bucket of a duration in nanoseconds.
    #[inline]
    pub fn of(nanos: u64) -> Self {
        const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
        let bits = (nanos as f64 / 1e9).to_bits();
        let exponent = (bits >> FRACTION_BITS) as i32 - (f64::MAX_EXP - 1);
        let mantissa = f64::from_bits(bits & ((1 << FRACTION_BITS) - 1) | 1f64.to_bits());
        let step = EDGES.partition_point(|&edge| edge < mantissa) as i32;
        let slot = (exponent - LOWEST_EXPONENT) * PER_DOUBLING + step;
        Self(slot.clamp(0, Self::OVERFLOW.0.into()) as u16)
    }

    /// The index in a Prometheus native histogram of seconds; OpenTelemetry's is one less.
    ///
    /// [`Self::UNDERFLOW`] belongs in the zero bucket instead.
    pub fn native_index(self) -> i32 {
        i32::from(self.0) + LOWEST_EXPONENT * PER_DOUBLING
    }

    /// The upper edge in seconds; infinite for [`Self::OVERFLOW`].
    pub fn upper_seconds(self) -> f64 {
        if self == Self::OVERFLOW { f64::INFINITY } else { edge(self.native_index()) }
    }

    /// The duration with the least relative error to any in the bucket, which is 1.083%.
    pub fn estimate(self) -> Duration {
        if self == Self::UNDERFLOW {
            return Duration::ZERO;
        }
        let (lower, upper) = (edge(self.native_index() - 1), edge(self.native_index()));
        Duration::from_secs_f64(2.0 * lower * upper / (lower + upper))
    }
}

fn edge(index: i32) -> f64 {
    EDGES[index.rem_euclid(PER_DOUBLING) as usize] * 2f64.powi(index.div_euclid(PER_DOUBLING))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_power_of_two_belongs_to_the_bucket_below_it() {
        assert_eq!(Bucket::of(1_000_000_000).native_index(), 0);
        assert_eq!(Bucket::of(1_000_000_001).native_index(), 1);
        assert_eq!(Bucket::of(250_000_000).native_index(), -64);
    }

    #[test]
    fn only_zero_underflows_and_only_days_overflow() {
        assert_eq!(Bucket::of(0), Bucket::UNDERFLOW);
        assert!(Bucket::of(1) > Bucket::UNDERFLOW);
        assert!(Bucket::of(36 * 3600 * 1_000_000_000) < Bucket::OVERFLOW);
        assert_eq!(Bucket::of(u64::MAX), Bucket::OVERFLOW);
    }

    proptest! {
        #[test]
        fn the_index_matches_the_logarithm(bits in 0.0..46.0f64) {
            let nanos = bits.exp2() as u64;
            let expected = ((nanos as f64 / 1e9).log2() * 32.0).ceil() as i32;
            prop_assert_eq!(Bucket::of(nanos).native_index(), expected);
        }
    }
}

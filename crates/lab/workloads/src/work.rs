//! Fixed amounts of computing. They are counted in steps, never timed, so a slowdown shows.

use std::{hint::black_box, time::Duration};

use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

/// Each step is a chain of five cycles, on a core of about 3.5 GHz.
const STEPS_PER_SECOND: f64 = 700e6;
/// A hop that hits the core's own cache takes about 5 ns; one that goes to memory, 20 times that.
const HOPS_PER_SECOND: f64 = 200e6;

/// Computes, touching no memory, for about `nominal` on an undisturbed core.
pub(crate) fn compute(nominal: Duration) {
    let mut state = black_box(1u64);
    for _ in 0..(nominal.as_secs_f64() * STEPS_PER_SECOND) as u64 {
        state = (state ^ (state >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    }
    black_box(state);
}

#[derive(Clone)]
#[repr(align(64))]
struct CacheLine {
    next: u32,
}

/// Cache lines linked in one random ring, which no prefetcher can follow.
pub(crate) struct Ring(Vec<CacheLine>);

impl Ring {
    pub(crate) fn new(bytes: usize) -> Self {
        let mut lines = vec![CacheLine { next: 0 }; bytes.div_ceil(size_of::<CacheLine>()).max(1)];
        let mut order: Vec<u32> = (0..lines.len() as u32).collect();
        order.shuffle(&mut SmallRng::seed_from_u64(0));
        for (&line, &next) in order.iter().zip(order.iter().cycle().skip(1)) {
            lines[line as usize].next = next;
        }
        Self(lines)
    }

    /// Follows links from the line of `key`, for about `nominal` while the ring is in cache.
    pub(crate) fn walk(&self, key: u64, nominal: Duration) {
        let mut line = (key % self.0.len() as u64) as u32;
        for _ in 0..(nominal.as_secs_f64() * HOPS_PER_SECOND) as u64 {
            line = self.0[line as usize].next;
        }
        black_box(line);
    }
}

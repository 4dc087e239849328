//! Noticing error pages among replies that cannot be read.
//!
//! A server that starts to fail, or to shed load, sends the same short reply again and again. That is
//! only a guess, so it is a doubt and never a record.

use std::collections::BTreeMap;

/// A larger reply is no error page.
const SMALL: u32 = 2048;
/// Replies that are needed before any can be unusual.
const LEAST_USUAL: f64 = 100.0;
/// What each review leaves of the recent counts, which so cover a few seconds.
const RECENT: f64 = 0.75;
/// And of the usual ones, which so cover about an hour.
const USUAL: f64 = 0.9997;
/// An unusual size becomes usual this many times more slowly, which takes some ten minutes.
const RELUCTANCE: f64 = 3000.0;
/// A size is unusual when it is this many times as common as usual, and this many more.
const SURPRISE: f64 = 5.0;
/// And has this share of the replies, which is half of what a p99 allows.
const NOTABLE: f64 = 0.005;

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    new: f64,
    recent: f64,
    usual: f64,
}

impl Count {
    fn fold(&mut self, weight: f64) {
        self.usual = self.usual * USUAL + std::mem::take(&mut self.new) * weight;
    }
}

#[derive(Debug, Default)]
pub(super) struct Sizes {
    small: BTreeMap<u32, Count>,
    all: Count,
}

impl Sizes {
    pub fn add(&mut self, bytes: u32) {
        self.all.new += 1.0;
        if bytes <= SMALL {
            self.small.entry(bytes).or_default().new += 1.0;
        }
    }

    /// Whether one small size has lately become common. It is called once a second.
    pub fn review(&mut self) -> bool {
        let (all, mut changed) = (&mut self.all, false);
        all.recent = all.recent * RECENT + all.new;
        for count in self.small.values_mut() {
            count.recent = count.recent * RECENT + count.new;
            let expected = (count.usual + 1.0) / all.usual * all.recent;
            let unusual = all.usual >= LEAST_USUAL && count.recent > SURPRISE * (expected + 1.0);
            changed |= unusual && count.recent >= NOTABLE * all.recent;
            count.fold(if unusual { 1.0 / RELUCTANCE } else { 1.0 });
        }
        all.fold(1.0);
        changed
    }
}

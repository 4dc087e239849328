//! The unpacked form, for taking in many requests or summaries quickly.

use std::{iter, time::Duration};

use tailbound_model::Target;

use crate::{Bucket, Histogram, Summary, Tally, histogram::nanos};

/// Buckets added beyond the one needed, so that a recorder grows a few times at most.
const SPARE_BUCKETS: u16 = 32;

/// Builds a [`Summary`]. It takes 8 bytes for each bucket in the range it has seen, 12 kB at most.
#[derive(Clone, Debug, Default)]
pub struct Recorder {
    /// Everything but the histogram, which stays empty.
    totals: Summary,
    first: u16,
    counts: Vec<u64>,
}

impl Recorder {
    /// An empty recorder that judges requests against `targets`.
    pub fn new(targets: &[Target]) -> Self {
        let mut recorder = Self::default();
        for &target in targets {
            recorder.totals.merge_tally(&Tally { target, judged: 0, over: 0, missed: 0 });
        }
        recorder
    }

    /// Counts one request, and judges it against every target that the recorder has met.
    #[inline]
    pub fn record(&mut self, duration: Duration, failed: bool) {
        self.record_many(duration, failed, 1);
    }

    /// Counts `count` requests that were all alike.
    #[inline]
    pub fn record_many(&mut self, duration: Duration, failed: bool, count: u64) {
        self.add_judged(duration, failed, count, |target| Some(duration > target));
    }

    /// Counts one request whose duration is not known exactly. `is_over` says whether it took longer
    /// than a target's latency. A target of which that is not known does not judge it.
    #[inline]
    pub fn record_by(
        &mut self,
        duration: Duration,
        failed: bool,
        is_over: impl Fn(Duration) -> Option<bool>,
    ) {
        self.add_judged(duration, failed, 1, is_over);
    }

    #[inline]
    fn add_judged(
        &mut self,
        duration: Duration,
        failed: bool,
        count: u64,
        is_over: impl Fn(Duration) -> Option<bool>,
    ) {
        if count == 0 {
            return;
        }
        let add_if = |total: &mut u64, applies: bool| {
            *total = total.saturating_add(if applies { count } else { 0 });
        };
        let (totals, nanos) = (&mut self.totals, nanos(duration));
        add_if(&mut totals.count, true);
        add_if(&mut totals.errors, failed);
        totals.sum_nanos = totals.sum_nanos.saturating_add(nanos.saturating_mul(count));
        totals.max_nanos = totals.max_nanos.max(nanos);
        let mut has_missed = failed;
        for tally in &mut totals.tallies {
            let Some(over) = is_over(tally.target.latency) else { continue };
            add_if(&mut tally.judged, true);
            add_if(&mut tally.over, over);
            add_if(&mut tally.missed, over || failed);
            has_missed |= over;
        }
        add_if(&mut totals.missed, has_missed);
        self.add(Bucket::of(nanos), count);
    }

    /// Adds the requests of `summary`, which keep the verdicts they were given.
    pub fn merge(&mut self, summary: &Summary) {
        self.totals.merge_totals(summary);
        let Some(short) = summary.histogram.short() else {
            return summary.histogram.buckets().for_each(|(bucket, count)| self.add(bucket, count));
        };
        self.reach(Bucket(short.first), Bucket::of(summary.max_nanos));
        short.add_to(&mut self.counts[usize::from(short.first - self.first)..]);
    }

    /// How many requests so far.
    pub fn count(&self) -> u64 {
        self.totals.count
    }

    /// The exact counts so far, as in [`Summary::tallies`].
    pub fn tallies(&self) -> &[Tally] {
        &self.totals.tallies
    }

    /// Packs what has been recorded so far.
    pub fn summary(&self) -> Summary {
        let histogram = Histogram::pack(Bucket(self.first), &self.counts);
        Summary { histogram, ..self.totals.clone() }
    }

    /// Packs what has been recorded and starts again, keeping the targets and the memory.
    pub fn take(&mut self) -> Summary {
        let summary = self.summary();
        self.counts.fill(0);
        let tallies = self.totals.tallies.iter();
        let tallies = tallies.map(|&tally| Tally { judged: 0, over: 0, missed: 0, ..tally });
        self.totals = Summary { tallies: tallies.collect(), ..Summary::default() };
        summary
    }

    #[inline]
    fn add(&mut self, Bucket(slot): Bucket, count: u64) {
        if usize::from(slot.wrapping_sub(self.first)) >= self.counts.len() {
            self.widen(slot);
        }
        let total = &mut self.counts[usize::from(slot - self.first)];
        *total = total.saturating_add(count);
    }

    /// Makes room for the buckets from `low` to `high`.
    #[inline]
    fn reach(&mut self, low: Bucket, high: Bucket) {
        if self.counts.is_empty() {
            self.first = low.0.saturating_sub(SPARE_BUCKETS / 2);
            self.counts.resize((high.0 - self.first + SPARE_BUCKETS / 2).into(), 0);
        }
        self.add(low, 0);
        self.add(high, 0);
    }

    #[cold]
    fn widen(&mut self, slot: u16) {
        let first = slot.saturating_sub(SPARE_BUCKETS);
        if self.counts.is_empty() {
            self.first = first;
        }
        if slot < self.first {
            self.counts.splice(..0, iter::repeat_n(0, (self.first - first).into()));
            self.first = first;
        } else {
            self.counts.resize((slot - self.first + SPARE_BUCKETS).into(), 0);
        }
    }
}

impl<'a> FromIterator<&'a Summary> for Summary {
    /// Merges them all.
    fn from_iter<I: IntoIterator<Item = &'a Summary>>(summaries: I) -> Self {
        let mut recorder = Recorder::default();
        summaries.into_iter().for_each(|summary| recorder.merge(summary));
        recorder.summary()
    }
}

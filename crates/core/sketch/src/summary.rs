//! Everything that is kept about the requests of one window, or of many merged.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tailbound_model::{Quantile, Target};

use crate::{Bucket, Histogram, Malformed};

/// The most targets that a summary keeps exact counts for. A merge drops the highest of any more.
pub const MAX_TALLIES: usize = 1024;

/// Exact counts against one target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// What the requests were judged against.
    pub target: Target,
    /// How many were. Fewer than the summary's count if the promise changed meanwhile, or if it is
    /// unknown whether some met the target.
    pub judged: u64,
    /// Those that took longer than the target, whether or not they failed.
    pub over: u64,
    /// Those that took longer than the target or failed.
    pub missed: u64,
}

impl Tally {
    /// Whether the judged requests break the target.
    pub fn is_breach(&self) -> bool {
        self.target.quantile.is_over(self.missed, self.judged)
    }

    /// Adds itself to the tally of the same target, in a list that only this method has built.
    pub fn add_to(&self, tallies: &mut Box<[Self]>) {
        match tallies.binary_search_by_key(&self.key(), Tally::key) {
            Ok(at) => tallies[at] = tallies[at].plus(self),
            Err(at) => {
                let (before, after) = tallies.split_at(at);
                let all = before.iter().chain([self]).chain(after);
                *tallies = all.take(MAX_TALLIES).copied().collect();
            }
        }
    }

    fn plus(self, other: &Self) -> Self {
        Self {
            target: self.target,
            judged: self.judged.saturating_add(other.judged),
            over: self.over.saturating_add(other.over),
            missed: self.missed.saturating_add(other.missed),
        }
    }

    pub(crate) fn key(&self) -> (Quantile, Duration) {
        (self.target.quantile, self.target.latency)
    }
}

/// The durations and outcomes of a set of requests. The default holds none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Summary {
    pub(crate) count: u64,
    pub(crate) errors: u64,
    pub(crate) sum_nanos: u64,
    pub(crate) max_nanos: u64,
    pub(crate) tallies: Box<[Tally]>,
    pub(crate) histogram: Histogram,
    /// The requests that failed or missed any target. Releases before 0.6 did not count them.
    #[serde(default)]
    pub(crate) missed: u64,
}

impl Summary {
    /// How many requests, failed ones included.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Whether there were no requests.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// How many requests failed.
    pub fn errors(&self) -> u64 {
        self.errors
    }

    /// The durations added up.
    pub fn sum(&self) -> Duration {
        Duration::from_nanos(self.sum_nanos)
    }

    /// The longest duration, exactly; `None` if empty.
    pub fn max(&self) -> Option<Duration> {
        (!self.is_empty()).then(|| Duration::from_nanos(self.max_nanos))
    }

    /// The nearest-rank quantile, within 1.1% and never above the maximum; `None` if empty.
    pub fn quantile(&self, quantile: Quantile) -> Option<Duration> {
        let (max, rank) = (self.max()?, quantile.rank(self.count));
        match self.histogram.bucket_at(rank)? {
            bucket if bucket == Bucket::OVERFLOW || rank == self.count => Some(max),
            bucket => Some(bucket.estimate().min(max)),
        }
    }

    /// The distribution of the durations.
    pub fn histogram(&self) -> &Histogram {
        &self.histogram
    }

    /// The exact counts for each target that any request was judged against, lowest quantile first.
    pub fn tallies(&self) -> &[Tally] {
        &self.tallies
    }

    /// The exact counts for `target`, over those requests that were judged against it.
    pub fn tally(&self, target: Target) -> Option<&Tally> {
        self.tallies.iter().find(|tally| tally.target == target)
    }

    /// The counts for the quantile of `target`, each request by the latency that it was promised there.
    /// Unlike [`Summary::tally`], it goes on rising when that latency changes, or changes back.
    pub fn tally_of_quantile(&self, target: Target) -> Tally {
        let alike = self.tallies.iter().filter(|tally| tally.target.quantile == target.quantile);
        alike.fold(Tally { target, judged: 0, over: 0, missed: 0 }, Tally::plus)
    }

    /// The most requests that were promised a `tally`'s target, if so many of all are `unread`. A
    /// breach is certain only if its misses are too many even among these.
    pub fn promised(&self, tally: &Tally, unread: u64) -> u64 {
        tally.judged.saturating_add(unread).min(self.count)
    }

    /// Whether any target is broken by the requests that were judged against it.
    pub fn is_breach(&self) -> bool {
        self.tallies.iter().any(Tally::is_breach)
    }

    /// The memory that it holds beside its own size.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.tallies) + self.histogram.heap_bytes()
    }

    /// The requests that failed, or were late for any target of their own time.
    pub fn missed(&self) -> u64 {
        self.missed.max(self.missed_by_tallies())
    }

    /// The least that the tallies allow, which is all that is known of an earlier release's requests.
    fn missed_by_tallies(&self) -> u64 {
        let sum = |of: fn(&Tally) -> u64, quantile: Option<Quantile>| {
            let chosen = |it: &&Tally| quantile.is_none_or(|only| it.target.quantile == only);
            self.tallies.iter().filter(chosen).map(of).fold(0, u64::saturating_add)
        };
        let is_one_at_a_time = sum(|it| it.judged, None) == self.count;
        let groups =
            self.tallies.iter().map(|it| (!is_one_at_a_time).then_some(it.target.quantile));
        let groups = std::collections::BTreeSet::from_iter(groups).into_iter();
        groups.map(|group| sum(|it| it.missed, group)).fold(self.errors, u64::max)
    }

    /// Adds the requests of `other`. To merge many, [`crate::Recorder::merge`] is faster.
    pub fn merge(&mut self, other: &Self) {
        self.merge_totals(other);
        self.histogram.merge(&other.histogram);
    }

    /// Adds everything of `other` but its histogram.
    pub(crate) fn merge_totals(&mut self, other: &Self) {
        self.count = self.count.saturating_add(other.count);
        self.errors = self.errors.saturating_add(other.errors);
        self.missed = self.missed.saturating_add(other.missed);
        self.sum_nanos = self.sum_nanos.saturating_add(other.sum_nanos);
        self.max_nanos = self.max_nanos.max(other.max_nanos);
        other.tallies.iter().for_each(|tally| self.merge_tally(tally));
    }

    pub(crate) fn merge_tally(&mut self, theirs: &Tally) {
        theirs.add_to(&mut self.tallies);
    }

    fn check(&self) -> Result<(), Malformed> {
        if self.tallies.len() > MAX_TALLIES || !self.tallies.is_sorted_by(|a, b| a.key() < b.key())
        {
            return Err(Malformed::Targets);
        }
        let (count, top) = self.histogram.extent();
        let consistent = count == self.count
            && top == Bucket::of(self.max_nanos)
            && self.errors.max(self.missed) <= count
            && (self.max_nanos..=self.max_nanos.saturating_mul(count)).contains(&self.sum_nanos)
            && self.tallies.iter().all(|tally| {
                [tally.over, tally.missed, tally.judged, count].is_sorted()
                    && tally.missed - tally.over <= self.errors
            });
        if consistent { Ok(()) } else { Err(Malformed::Counts) }
    }
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Summary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let summary = Self::deserialize(deserializer)?;
        summary.check().map_err(de::Error::custom)?;
        Ok(summary)
    }
}

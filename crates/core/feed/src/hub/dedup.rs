//! Counts each delta exactly once.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, Incarnation};

use crate::{Contributor, Vouch, host::outbox::RETENTION};

/// No host resends a delta this old, so it can only be a copy that was stuck on the way.
const OLDEST_SECONDS: u64 = RETENTION.as_secs() + 3600;
/// A start of a host is forgotten once all its deltas would be refused for their age.
pub(super) const MEMORY_SECONDS: u64 = OLDEST_SECONDS + 3600;
/// Nine hours of deltas beyond a gap. Any more are refused until it closes, and are then sent again.
const MAX_OUT_OF_ORDER: usize = 32_768;
/// Replicas compare their counts of the deltas that are one to two such periods old, or more.
const PERIOD_SECONDS: u64 = 15;

/// One start of one host.
pub(super) type Sender = (Incarnation, HostName);

/// What a history knows of one start of one host, for the one that takes its place.
#[derive(Debug)]
pub struct Counted {
    /// The start and the host.
    pub sender: (Incarnation, HostName),
    /// No earlier delta would be counted any more.
    pub floor: u64,
    /// Deltas that are surely counted.
    pub sequences: Vec<Range<u64>>,
    /// The latest of the seconds that those closed.
    pub closed: Vec<u64>,
}

/// The deltas of one start of one host that are counted, or never will be.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Seen {
    through: u64,
    /// Those that came out of order, with the vouches that wait for the gap to close. Each is
    /// paired with the first delta that may hold spans of its second.
    beyond: BTreeMap<u64, Vec<(u64, Vouch)>>,
    /// The last delta that never came.
    lost: u64,
    last_made: u64,
    /// The last delta that came with attempts at batch tasks, its own or merged with it.
    last_attempts: u64,
}

impl Seen {
    fn accepts(&self, sequence: u64) -> bool {
        sequence > self.through
            && !self.beyond.contains_key(&sequence)
            && (self.beyond.len() < MAX_OUT_OF_ORDER || sequence == self.through + 1)
    }

    /// How many deltas are counted here that `other` still waits for.
    fn count_beyond(&self, other: &Self) -> u64 {
        let from = other.through.max(self.lost).min(self.through);
        let shared = other.beyond.keys().filter(|it| (from + 1..=self.through).contains(it));
        let is_lacked = |it: &&u64| **it > other.through && !other.beyond.contains_key(it);
        self.through - from - shared.count() as u64
            + self.beyond.keys().filter(is_lacked).count() as u64
    }

    /// Stops waiting for deltas before `kept_from`, and returns how many never came. Adds the vouches
    /// that now hold to `due`.
    fn advance(&mut self, kept_from: u64, due: &mut Vec<Vouch>) -> u64 {
        let mut skipped = 0;
        loop {
            let next = self.beyond.keys().next().copied();
            let gap = next.unwrap_or(u64::MAX).min(kept_from) - 1;
            if gap > self.through {
                skipped += gap - self.through;
                (self.through, self.lost) = (gap, gap);
            }
            let Some(entry) = self.beyond.first_entry().filter(|it| it.key() - 1 <= self.through)
            else {
                return skipped;
            };
            let (sequence, vouches) = entry.remove_entry();
            self.through = sequence;
            let whole = vouches.into_iter().filter(|(first, _)| *first > self.lost);
            due.extend(whole.map(|(_, vouch)| vouch));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Dedup {
    seen: BTreeMap<Sender, Seen>,
    pub admitted: u64,
    pub skipped: u64,
    /// How many of those admitted were made in each period from `young_from` on.
    young: BTreeMap<u64, u64>,
    young_from: u64,
    /// Encoded apart.
    pub marks: Marks,
}

/// Checksums of the admitted deltas' names, which tell two histories with equally many apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Marks {
    all: u64,
    /// By period, like [`Dedup::young`].
    young: BTreeMap<u64, u64>,
}

impl Dedup {
    /// Admits all of a bundle's deltas, or none: a merged sketch cannot be taken apart. If it
    /// does, it yields the vouches that have come to hold.
    pub fn admit(&mut self, now_second: u64, contributors: &[Contributor]) -> Option<Vec<Vouch>> {
        let mut named = BTreeSet::new();
        let all_new = contributors.iter().all(|one| {
            let seen = self.seen.get(&(one.incarnation, one.host.clone()));
            named.insert((one.incarnation, one.sequence, &one.host))
                && (1..=one.sequence).contains(&one.kept_from)
                && seen.map_or(now_second.saturating_sub(one.made) < OLDEST_SECONDS, |seen| {
                    seen.accepts(one.sequence)
                })
        });
        if !all_new {
            return None;
        }
        // All are marked before any gap is given up, since a bundle may hold several of one host.
        for one in contributors {
            let seen = self.seen.entry((one.incarnation, one.host.clone())).or_default();
            // A host makes at most one delta for each second that it closes.
            let closed = one.closes.as_ref().map_or(one.made, |(second, _)| *second);
            let first = |second| one.sequence.saturating_sub(closed.saturating_sub(second)).max(1);
            let vouches = one.vouches.iter().map(|vouch| (first(vouch.second), vouch.clone()));
            seen.beyond.insert(one.sequence, vouches.collect());
            seen.last_made = now_second.max(seen.last_made);
            // An incarnation is random. The power keeps deltas 1 and 4 from passing for 2 and 3.
            let mark = one.incarnation.0.wrapping_add(one.sequence).wrapping_pow(3);
            self.marks.all = self.marks.all.wrapping_add(mark);
            if (self.young_from..now_second + PERIOD_SECONDS).contains(&one.made) {
                let period = one.made - one.made % PERIOD_SECONDS;
                *self.young.entry(period).or_default() += 1;
                let marks = self.marks.young.entry(period).or_default();
                *marks = marks.wrapping_add(mark);
            }
        }
        let mut due = Vec::new();
        for one in contributors {
            let seen = self.seen.entry((one.incarnation, one.host.clone())).or_default();
            self.skipped = self.skipped.saturating_add(seen.advance(one.kept_from, &mut due));
        }
        self.admitted += contributors.len() as u64;
        Some(due)
    }

    /// Every start, with the seconds that `closed` gives for it.
    pub fn each(&self, closed: impl Fn(&Sender) -> Vec<u64>) -> impl Iterator<Item = Counted> {
        self.seen.iter().map(move |(sender, seen)| {
            let floor = seen.through.saturating_add(1);
            let beyond = seen.beyond.keys().map(|it| *it..it.saturating_add(1));
            let sequences = beyond.chain(std::iter::once(seen.lost + 1..floor)).collect();
            Counted { sender: sender.clone(), floor, sequences, closed: closed(sender) }
        })
    }

    /// The bundle of these admitted deltas had attempts at batch tasks.
    pub fn note_attempts(&mut self, contributors: &[Contributor]) {
        for one in contributors {
            let seen = self.seen.entry((one.incarnation, one.host.clone())).or_default();
            seen.last_attempts = seen.last_attempts.max(one.sequence);
        }
    }

    /// Whether it may have counted attempts at batch tasks that `other` lacks, or has given up.
    pub fn has_attempts_beyond(&self, other: &Self) -> bool {
        self.seen.iter().filter(|(_, ours)| ours.last_attempts > 0).any(|(sender, ours)| {
            other.seen.get(sender).is_none_or(|theirs| {
                theirs.lost > ours.lost
                    || ours.last_attempts > theirs.through && ours.count_beyond(theirs) > 0
            })
        })
    }

    /// The sequence up to which nothing more is wanted from the delta's host.
    pub fn through(&self, one: &Contributor) -> u64 {
        self.seen.get(&(one.incarnation, one.host.clone())).map_or(0, |seen| seen.through)
    }

    /// See [`crate::Progress::aged`].
    pub fn aged(&self) -> (u64, u64, u64) {
        let mark = self.marks.young.values().fold(self.marks.all, |all, it| all.wrapping_sub(*it));
        (self.young_from, self.admitted.saturating_sub(self.young.values().sum()), mark)
    }

    /// Whether every host that has been heard is counted from its first delta on, with no gap.
    pub fn is_whole(&self) -> bool {
        self.skipped == 0 && self.seen.values().all(|seen| seen.beyond.is_empty())
    }

    /// Whether the delta is counted, or has been given up.
    pub fn knows(&self, one: &Contributor) -> bool {
        let seen = self.seen.get(&(one.incarnation, one.host.clone()));
        seen.is_some_and(|seen| !seen.accepts(one.sequence))
    }

    /// Whether it would still count the delta.
    pub fn awaits(&self, sender: &Sender, sequence: u64) -> bool {
        self.seen.get(sender).is_none_or(|seen| seen.accepts(sequence))
    }

    /// Whether the delta is surely counted.
    pub fn has_counted(&self, sender: &Sender, sequence: u64) -> bool {
        self.seen.get(sender).is_some_and(|seen| {
            (seen.lost + 1..=seen.through).contains(&sequence)
                || seen.beyond.contains_key(&sequence)
        })
    }

    /// Each start with deltas that are counted here and that `other` lacks, and how many. It leaves out
    /// the starts that `other` may have forgotten by `now_second`.
    pub fn each_beyond<'a>(
        &'a self,
        other: &'a Self,
        now_second: u64,
    ) -> impl Iterator<Item = (&'a Sender, u64)> {
        self.seen.iter().filter_map(move |(sender, ours)| {
            let count = match other.seen.get(sender) {
                Some(theirs) => ours.count_beyond(theirs),
                None if now_second.saturating_sub(ours.last_made) >= OLDEST_SECONDS => 0,
                None => ours.count_beyond(&Seen::default()),
            };
            (count > 0).then_some((sender, count))
        })
    }

    /// The sum of [`Dedup::each_beyond`].
    pub fn count_beyond(&self, other: &Self, now_second: u64) -> u64 {
        self.each_beyond(other, now_second).map(|(_, count)| count).fold(0, u64::saturating_add)
    }

    /// Adds the deltas that only `other` has to the count and the checksum that peers compare.
    pub fn claim(&mut self, other: &Self, now_second: u64) {
        let each = other.each_beyond(self, now_second).map(|((start, _), count)| (*start, count));
        for (start, count) in Vec::from_iter(each) {
            self.admitted = self.admitted.saturating_add(count);
            self.marks.all = self.marks.all.wrapping_add(start.0.wrapping_mul(count));
        }
    }

    /// The hosts of which it has counted a delta that `other` lacks, or has given up.
    pub fn hosts_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a HostName> {
        let is_beyond = |(sender, ours): &(&Sender, &Seen)| {
            let theirs = other.seen.get(*sender);
            theirs.is_none_or(|theirs| ours.count_beyond(theirs) > 0 || theirs.lost > ours.lost)
        };
        self.seen.iter().filter(is_beyond).map(|((_, host), _)| host)
    }

    /// From now on, knows every delta that `other` does.
    pub fn absorb(&mut self, other: &Self) {
        for (sender, theirs) in &other.seen {
            let ours = self.seen.entry(sender.clone()).or_default();
            if theirs.lost > ours.through {
                ours.lost = theirs.lost;
            }
            ours.through = ours.through.max(theirs.through);
            ours.beyond.extend(theirs.beyond.clone());
            ours.beyond.retain(|sequence, _| *sequence > ours.through);
            ours.last_made = ours.last_made.max(theirs.last_made);
            ours.last_attempts = ours.last_attempts.max(theirs.last_attempts);
        }
    }

    /// `lived` is `now_second` less the leaps that time has lately made, which may be a wrong clock's.
    pub fn sweep(&mut self, now_second: u64, lived: u64) {
        self.seen.retain(|_, seen| lived.saturating_sub(seen.last_made) < MEMORY_SECONDS);
        self.young_from = (now_second / PERIOD_SECONDS).saturating_sub(1) * PERIOD_SECONDS;
        self.young = self.young.split_off(&self.young_from);
        self.marks.young = self.marks.young.split_off(&self.young_from);
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::JobId;

    use super::*;

    #[test]
    fn no_vouch_holds_for_a_second_whose_spans_may_have_been_in_a_lost_delta() {
        let mut dedup = Dedup::default();
        let mut admit = |sequence: u64, kept_from, seconds: &[u64]| {
            let vouch =
                |&second: &u64| Vouch { second, job: JobId(1), measured: 1000, spans_measured: 0 };
            let delta = Contributor {
                host: "host".parse().unwrap(),
                incarnation: Incarnation(1),
                sequence,
                kept_from,
                made: 101 + sequence,
                closes: Some((100 + sequence, vec![JobId(1)])),
                bad: Vec::new(),
                vouches: seconds.iter().map(vouch).collect(),
            };
            Vec::from_iter(dedup.admit(120, &[delta]).unwrap().iter().map(|it| it.second))
        };
        (1..20).filter(|it| *it != 5).for_each(|it| drop(admit(it, 1, &[])));
        assert_eq!(admit(20, 6, &[104, 105, 106, 119]), [106, 119]);
    }
}

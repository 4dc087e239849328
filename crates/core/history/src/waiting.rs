//! Vouches that hold only once some earlier deltas are counted.
//!
//! A host with a backlog leaves some after each gap. They mostly say the same of the same tasks, and then share memory.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize, Serializer, ser::SerializeSeq};
use tailbound_feed::Vouch;
use tailbound_model::JobId;

/// A [`Vouch`] without its second.
pub(crate) type Share = (JobId, u64, u64);

pub(crate) fn share(vouch: &Vouch) -> Share {
    (vouch.job, vouch.measured, vouch.spans_measured)
}

/// One delta's vouches for one second.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Group {
    /// The deltas that may hold that second's requests.
    needs: Range<u64>,
    second: u64,
    shares: Arc<[Share]>,
}

impl Group {
    pub fn vouches(&self) -> impl Iterator<Item = Vouch> {
        self.shares.iter().map(|&(job, measured, spans_measured)| Vouch {
            second: self.second,
            job,
            measured,
            spans_measured,
        })
    }
}

/// In the order of the last delta that each group needs. It is stored as a list of vouches, each with its needs.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "Vec<(Range<u64>, Vouch)>")]
pub(crate) struct Waiting(Vec<Group>);

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many groups need no delta from `sequence` on.
    fn before(&self, sequence: u64) -> usize {
        self.0.partition_point(|group| group.needs.end <= sequence)
    }

    /// The shares of a group beside the place of one with these `needs`.
    fn beside(&self, needs: &Range<u64>) -> Option<&Arc<[Share]>> {
        self.0.get(self.before(needs.end).saturating_sub(1)).map(|group| &group.shares)
    }

    /// No shares, if they are those of the group beside.
    pub fn shortened(&self, needs: &Range<u64>, shares: Vec<Share>) -> Vec<Share> {
        if self.beside(needs).is_some_and(|it| **it == shares) { Vec::new() } else { shares }
    }

    /// Takes `shares` as [`Waiting::shortened`] gives them.
    pub fn insert(&mut self, needs: Range<u64>, second: u64, shares: Vec<Share>) {
        let same = self.beside(&needs).filter(|_| shares.is_empty()).cloned();
        let shares = same.unwrap_or_else(|| shares.into());
        self.0.insert(self.before(needs.end), Group { needs, second, shares });
    }

    /// Takes out those that waited for the delta `sequence`, and need none outside its `run` of counted ones.
    pub fn release(&mut self, sequence: u64, run: Range<u64>) -> Vec<Group> {
        let near = self.before(sequence)..self.before(run.end);
        self.0.extract_if(near, |group| group.needs.start >= run.start).collect()
    }

    /// Drops the first groups that need a delta before `sequence`, unless their needs `may_be_met`.
    pub fn give_up_before(&mut self, sequence: u64, may_be_met: impl Fn(&Range<u64>) -> bool) {
        let near = self.0.iter().take_while(|group| group.needs.start < sequence).count();
        self.0.extract_if(..near, |group| !may_be_met(&group.needs)).for_each(drop);
    }
}

impl From<Vec<(Range<u64>, Vouch)>> for Waiting {
    /// Release 0.6 stored them in the order of their arrival.
    fn from(stored: Vec<(Range<u64>, Vouch)>) -> Self {
        let mut waiting = Self::default();
        for group in stored.chunk_by(|a, b| a.0 == b.0 && a.1.second == b.1.second) {
            let (needs, Vouch { second, .. }) = &group[0];
            let shares = waiting.shortened(needs, group.iter().map(|it| share(&it.1)).collect());
            waiting.insert(needs.clone(), *second, shares);
        }
        waiting
    }
}

impl Serialize for Waiting {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut list = to.serialize_seq(Some(self.0.iter().map(|it| it.shares.len()).sum()))?;
        for group in &self.0 {
            group.vouches().try_for_each(|vouch| list.serialize_element(&(&group.needs, vouch)))?;
        }
        list.end()
    }
}

#[test]
fn it_is_stored_as_release_0_6_stored_it_and_keeps_one_copy_of_equal_shares() {
    let vouch = |second, job| Vouch { second, job: JobId(job), measured: 1000, spans_measured: 7 };
    let group = |last: u64| [1, 2].map(|job| (last - 1..last + 1, vouch(100 + last, job)));
    for lasts in [&[][..], &[9, 3, 6]] {
        let mut plain = Vec::from_iter(lasts.iter().copied().flat_map(group));
        let waiting: Waiting = tailbound_codec::decode(&tailbound_codec::encode(&plain)).unwrap();
        plain.sort_by_key(|it| it.0.end);
        assert_eq!(tailbound_codec::encode(&waiting), tailbound_codec::encode(&plain));
        assert!(waiting.0.iter().all(|it| Arc::strong_count(&it.shares) == lasts.len()));
    }
}

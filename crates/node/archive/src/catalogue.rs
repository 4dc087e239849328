//! Which of a peer's old slices are fuller than ours.
//!
//! A copy of a peer's history brings only what is in memory. This brings the rest, to a server that was
//! away for long or has lost its disk.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailbound_feed::{Header, Tier};

use crate::upkeep::{is_past_keeping, is_shelved};

/// The weight of each slice on one server's disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalogue(pub(crate) BTreeMap<(Tier, u64), u64>);

impl Catalogue {
    fn seconds_of(&self, minute: u64) -> u64 {
        let end = Tier::Minute.seconds(minute).end;
        let seconds = self.0.range((Tier::Second, minute)..(Tier::Second, end));
        seconds.map(|(_, weight)| *weight).fold(0, u64::saturating_add)
    }

    /// The slices to fetch from the server that has `theirs`, newest first. `header` is our own. A server
    /// that `is_full` takes only what it has a lighter form of, or it would fetch what it has just deleted.
    pub fn wanted(&self, theirs: &Self, header: &Header, is_full: bool) -> Vec<(Tier, u64)> {
        let is_wanted = |&(&(tier, start), weight): &(&(Tier, u64), &u64)| {
            let (ours, minute) = (self.0.get(&(tier, start)), Tier::Minute.start(start));
            let is_truer = || match tier {
                // Seconds are of use only if they add up to their minute.
                Tier::Second => {
                    let key = (Tier::Minute, minute);
                    self.0.get(&key).max(theirs.0.get(&key)).is_some_and(|whole| {
                        self.seconds_of(minute) != *whole && theirs.seconds_of(minute) == *whole
                    })
                }
                Tier::Minute | Tier::Hour => ours < Some(weight),
            };
            is_shelved(header, tier, start)
                && !is_past_keeping(header, tier, start)
                && (ours.is_some() || !is_full)
                && is_truer()
        };
        let mut wanted: Vec<_> = theirs.0.iter().filter(is_wanted).map(|(key, _)| *key).collect();
        wanted.sort_unstable_by_key(|(tier, start)| std::cmp::Reverse((*tier, *start)));
        wanted
    }
}

//! Merges the old deltas that hosts send after an overload, and apart from those, the ones that they resend.
//!
//! They trickle in, and for many seconds at once. Sent on at each [`super::MERGE_INTERVAL`], hardly any
//! would merge, and catching up would cost the servers many times what keeping up does.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::Mono;

use super::{MERGE_INTERVAL, Merger};
use crate::{Bundle, Load, Way};

/// How long a relay gathers each old second.
const BACKLOG_HELD: Duration = Duration::from_secs(1);
/// Hosts get their receipts together, so under no limit a small relay has all of their resends within this.
const RESENDS_HELD: Duration = MERGE_INTERVAL.saturating_mul(2);
/// About 300 MB. Beyond it, nothing is held.
const MAX_CELLS: usize = 150_000;

/// The old seconds that a relay is gathering.
#[derive(Debug, Default)]
pub struct Backlog {
    /// Deltas that were made before this fleet second are held.
    old_before: u64,
    /// By their way and the second in which their deltas were made, each with when its first came.
    seconds: BTreeMap<(Way, u64), (Mono, Merger)>,
}

impl Backlog {
    /// Holds the bundle, or else yields one to be merged as usual.
    pub fn push(&mut self, now: Mono, bundle: Bundle) -> Option<Bundle> {
        let made = bundle.contributors.iter().map(|one| one.made).max().unwrap_or(u64::MAX);
        if made >= self.old_before || bundle.contributors.iter().any(|one| !one.bad.is_empty()) {
            return Some(bundle);
        }
        self.hold(now, (Way::New, made), bundle)
    }

    /// Holds a resent bundle, and yields what it has gathered early if that has grown large.
    pub fn push_again(&mut self, now: Mono, bundle: Bundle) -> Option<Bundle> {
        let made = bundle.contributors.iter().map(|one| one.made).max().unwrap_or(0);
        self.hold(now, (Way::Again, made), bundle)
    }

    fn hold(&mut self, now: Mono, key: (Way, u64), bundle: Bundle) -> Option<Bundle> {
        let gathering = self.seconds.entry(key);
        gathering.or_insert_with(|| (now, Merger::default())).1.push(bundle)
    }

    /// Yields what is due. `present` is the fleet second, if hosts are catching up: see
    /// [`super::Router::catching_up`]. Call it every [`MERGE_INTERVAL`].
    pub fn poll(&mut self, now: Mono, load: Load, present: Option<u64>) -> Vec<(Way, Merger)> {
        self.old_before = present.map_or(0, |second| second.saturating_sub(1));
        let cells: usize = self.seconds.values().map(|(_, merger)| merger.cells()).sum();
        let trickles = |way| way != Way::Again || load.is_large() || load.limit.is_some();
        let due = self.seconds.extract_if(.., |(way, _), (since, _)| {
            now.since(*since) >= if trickles(*way) { BACKLOG_HELD } else { RESENDS_HELD }
                || cells > MAX_CELLS
        });
        due.map(|((way, _), (_, merger))| (way, merger)).collect()
    }
}

#[test]
fn old_seconds_are_held_only_while_hosts_catch_up_and_never_if_they_are_bad() {
    use tailbound_model::{Incarnation, JobId};

    let delta = |made, bad: &[(u64, JobId)]| {
        let name = crate::Contributor {
            host: "host".parse().unwrap(),
            incarnation: Incarnation(1),
            sequence: made,
            kept_from: 1,
            made,
            closes: None,
            bad: bad.into(),
            vouches: Vec::new(),
            holds: None,
        };
        Bundle { contributors: vec![name], ..Bundle::default() }
    };
    let (mut backlog, at) = (Backlog::default(), |millis| Mono(0) + Duration::from_millis(millis));
    assert!(backlog.push(at(0), delta(50, &[])).is_some());
    backlog.poll(at(0), Load::default(), Some(100));
    assert!(backlog.push(at(0), delta(99, &[])).is_some());
    assert!(backlog.push(at(0), delta(97, &[(96, JobId(1))])).is_some());
    for (millis, made) in [(0, 50), (400, 49), (800, 50)] {
        assert_eq!(backlog.push(at(millis), delta(made, &[])), None);
    }
    let sizes = [900, 1000, 1400].map(|millis| {
        let due = backlog.poll(at(millis), Load::default(), None).into_iter();
        Vec::from_iter(due.map(|(_, mut it)| it.take().unwrap().contributors.len()))
    });
    assert_eq!(sizes, [vec![], vec![2], vec![1]]);

    let held = [(999, None), (1000, None), (999, Some(2.0))].map(|(hosts, limit)| {
        let load = Load { hosts, limit, ..Load::default() };
        assert_eq!(backlog.push_again(at(0), delta(50, &[])), None);
        (0..).step_by(100).find(|millis| !backlog.poll(at(*millis), load, None).is_empty())
    });
    assert_eq!(held, [200, 1000, 1000].map(Some), "resends");
}

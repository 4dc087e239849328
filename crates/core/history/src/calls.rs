//! The jobs that a host's router calls. The ledger has only the calls of tasks that it still holds, so the books keep these lives too.

use serde::{Deserialize, Serialize};
use tailbound_feed::{called, callee_of};
use tailbound_model::JobId;

use crate::Life;

impl Life {
    /// The `seconds` in which a router or gateway may carry requests to `job`. It replaces what that proxy last said.
    pub fn of_proxy(job: JobId, seconds: std::ops::Range<u64>) -> Self {
        Self { job: called(job), seconds }
    }
}

/// A silent router is taken to call what it last did for so many seconds. After that only the ledger speaks for it.
const TRUSTED_SECONDS: u64 = 300;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Calls {
    /// The second that the host's newest delta closed.
    last: u64,
    /// Each job, its first second or 0 once that is settled, and the second after its last once a later one has been
    /// closed without it. Every host has these, so the numbers are kept small.
    lives: Vec<(JobId, u64, Option<u64>)>,
}

impl Calls {
    /// The host has closed `second` with these `jobs`. After a step back of time, its newest delta has an earlier one.
    /// Returns whether that may have changed more than [`Calls::reach`] would.
    pub fn handle_closed(&mut self, (second, jobs): &(u64, Vec<JobId>), is_newest: bool) -> bool {
        if *second <= self.last && !is_newest {
            return false;
        }
        let callees = jobs.iter().copied().filter_map(callee_of).map(Some);
        let live = self.lives.iter().map(|(job, _, end)| end.is_none().then_some(*job));
        if *second >= self.last && callees.eq(live) {
            self.last = *second;
            return false;
        }
        let mut has_changed = *second < self.last;
        // A new agent may not have heard from the router yet, so the seconds up to its first are still owed.
        let end = self.last.saturating_add(TRUSTED_SECONDS).min(second.saturating_add(1));
        let mut new = Vec::from_iter(jobs.iter().copied().filter_map(callee_of));
        new.sort_unstable();
        let mut is_known = vec![false; new.len()];
        for (job, start, ended) in self.lives.iter_mut().filter(|life| life.2.is_none()) {
            match new.binary_search(job) {
                Ok(at) => (is_known[at], *start) = (true, *second.min(start)),
                Err(_) => (*ended, has_changed) = (Some(end), true),
            }
        }
        has_changed |= is_known.contains(&false) || !self.lives.is_sorted_by_key(|life| life.0);
        let begun = new.into_iter().zip(is_known).filter(|(_, is_known)| !is_known);
        self.lives.extend(begun.map(|(job, _)| (job, *second, None)));
        self.lives.sort_by_key(|(job, ..)| *job);
        self.last = *second;
        has_changed
    }

    /// The host has closed `second` with the same jobs as before.
    pub fn reach(&mut self, second: u64) {
        self.last = self.last.max(second);
    }

    pub fn lives(&self) -> impl Iterator<Item = Life> {
        let presumed = self.last.saturating_add(TRUSTED_SECONDS);
        self.lives.iter().map(move |&(job, start, end)| Life {
            job: called(job),
            seconds: start..end.unwrap_or(presumed),
        })
    }

    /// Keeps the ended lives only if they reach into the `unsettled` seconds, or just beyond, and no earlier start.
    /// Returns whether it forgot anything.
    pub fn forget_settled(&mut self, unsettled: &std::ops::RangeInclusive<u64>) -> bool {
        let is_over =
            |it: &mut (_, _, Option<u64>)| it.2.is_some_and(|end| !unsettled.contains(&end));
        let ended = self.lives.extract_if(.., is_over).count();
        let begun = self.lives.iter_mut().filter(|it| (1..=*unsettled.start()).contains(&it.1));
        ended + begun.map(|it| it.1 = 0).count() > 0
    }
}

#[test]
fn a_settled_call_takes_few_bytes_and_a_new_one_keeps_its_start() {
    let (mut calls, now) = (Calls::default(), 1_800_000_000);
    let jobs = |count: u64| Vec::from_iter((10_000..10_000 + count).map(JobId).map(called));
    calls.handle_closed(&(now - 10, jobs(20)), true);
    calls.handle_closed(&(now - 1, jobs(21)), true);
    calls.forget_settled(&(now - 3..=now));
    let owed = |second| {
        Vec::from_iter(calls.lives().filter(|it| it.seconds.contains(&second)).map(|it| it.job))
    };
    assert_eq!([now - 3, now - 2, now - 1].map(owed), [jobs(20), jobs(20), jobs(21)]);
    let bytes = tailbound_codec::encode(&calls).len();
    assert!(bytes <= 21 * 7, "{bytes}");
}

//! Moving a history on with fleet time, which may stall, leap or step back, and may be wrong.
//!
//! Nothing that was counted is deleted because time has moved, so all is well once it is right again.

use std::{collections::BTreeMap, sync::Arc};

use tailbound_model::{HostName, JobId};

use super::{History, SETTLE_SECONDS, running_in};
use crate::hub::{
    dedup::MEMORY_SECONDS,
    expected::{BeforeGap, Gap},
    refill::{Books, Snapshot},
    rosters::beyond,
    slice::Tier,
    stored::Stored,
};

/// A longer pause, stop or step of fleet time is noted as one gap, and not second by second.
const MAX_CATCH_UP_SECONDS: u64 = 50;
/// Of any older, only the ledger's running tasks show that something is missing.
const MAX_GAPS: usize = 64;
/// A clock that is set soon after a boot then costs no rewind, which empties the memory.
const STANDSTILL_SECONDS: u64 = 60;
/// By this long after a leap, the minute in which it began is over by any clock, and has been reported.
const LEAPT_SECONDS: u64 = 70;
/// Time that moves by no more than this has not stepped.
const JITTER_SECONDS: u64 = 2;

impl Books {
    /// The host ran `jobs` in `second`. Gives `add` the corrections to what was expected of it, in that
    /// second and in those after it that it still owes.
    pub(super) fn correct(
        &mut self,
        host: &HostName,
        (second, jobs): (u64, &[JobId]),
        add: &mut impl FnMut(u64, JobId, Stored),
    ) {
        let excused = || Stored { excused: 1, ..Stored::default() };
        let paid = self.debts.pay(host, second);
        paid.iter().flatten().for_each(|job| add(second, *job, excused()));
        let listed = self.listed_in_gap(host, second);
        for ended in beyond(listed.unwrap_or_default(), jobs) {
            add(second, ended, excused());
        }
        let Some(presumed) = paid else { return };
        // A gap expects its tasks by itself, and only the last one says on which hosts.
        let in_gap = self.gaps.iter().any(|gap| gap.seconds.contains(&second));
        let listed = match listed {
            None if in_gap => return,
            listed => listed.unwrap_or_default(),
        };
        let started = beyond(&beyond(jobs, listed), &presumed);
        let ended = beyond(&presumed, jobs);
        if started.is_empty() && ended.is_empty() {
            return;
        }
        let owed = [beyond(&presumed, &ended), started.clone()].concat();
        for later in self.debts.revise(host, second, (&presumed, owed)).unwrap_or_default() {
            for job in &started {
                add(later, *job, Stored { presumed: 1, ..Stored::default() });
            }
            ended.iter().for_each(|job| add(later, *job, excused()));
        }
    }

    /// The job of each task that the last gap expects of the host, if `second` lies in that gap.
    fn listed_in_gap(&self, host: &HostName, second: u64) -> Option<&[JobId]> {
        let BeforeGap { start, listed } = &self.before_gap;
        let gap = self.gaps.iter().rfind(|gap| gap.seconds.start == *start)?;
        gap.seconds.contains(&second).then(|| listed.get(host).map_or(&[][..], Vec::as_slice))
    }

    /// The last settled second, less the gaps that have lately led up to it.
    pub(in crate::hub) fn lived(&self) -> u64 {
        self.gaps.iter().rev().fold(self.settled, |lived, Gap { seconds, .. }| {
            let is_recent = seconds.end.saturating_add(MEMORY_SECONDS) > lived;
            let length = seconds.end.min(lived).saturating_sub(seconds.start);
            if is_recent { lived - length } else { lived }
        })
    }
}

impl History {
    /// Whether the bundle can be counted now. Hosts keep what gets no receipt.
    pub(super) fn is_ready_for(&mut self, now_second: u64, bundle: &crate::Bundle) -> bool {
        // After a pause, what was missing must be noted before newer deltas hide it.
        if now_second.abs_diff(self.state.books.settled.saturating_add(SETTLE_SECONDS)) > 1 {
            self.settle(now_second);
        }
        let oldest = bundle.cells.keys().next();
        self.behind_since.is_none()
            && oldest.is_none_or(|(second, _)| !self.state.store.is_clogged_at(*second))
    }

    pub(super) fn settle(&mut self, now_second: u64) {
        let due = now_second.saturating_sub(SETTLE_SECONDS);
        if self.stands_still(due) || due == self.state.books.settled {
            return;
        }
        if due < self.state.books.settled {
            self.step_back(due);
        } else if due > self.state.books.settled + JITTER_SECONDS {
            self.leap(due);
        }
        let Snapshot { books, store } = &mut self.state;
        for second in books.settled.saturating_add(1)..=due {
            let mut absent = BTreeMap::<JobId, u64>::new();
            let mut owing = books.rosters.absent(second, running_in(&self.running, second));
            if self.unwatched.contains(&second) {
                books
                    .rosters
                    .silent(second)
                    .for_each(|host| _ = owing.entry(host.clone()).or_default());
            }
            for (host, jobs) in owing {
                jobs.iter().for_each(|job| *absent.entry(*job).or_default() += 1);
                books.debts.charge(&host, second..second + 1, jobs);
            }
            for (job, presumed) in absent {
                store.add(second, job, Stored { presumed, ..Stored::default() });
            }
            books.rosters.sweep(second);
        }
        books.settled = due;
        if store.blind_until > 0 && !self.inherited && books.dedup.is_whole() {
            store.blind_until = 0;
        }
        let lived = books.lived();
        books.dedup.sweep(now_second, lived);
        books.debts.sweep(lived);
        self.replaced.sweep(now_second, lived);
        // A clock that has leapt, or is ahead of the hosts', may make the present minute look old.
        self.hosts_at = self.oldest_made.take().unwrap_or(self.hosts_at);
        let leap = books.gaps.last().filter(|gap| due < gap.seconds.end + LEAPT_SECONDS);
        let surely_past = leap.map_or(due, |gap| gap.seconds.start.min(due)).min(self.hosts_at);
        store.trim(self.max_bytes, due, surely_past);
    }

    /// Whether time is too far behind the history for this to follow yet.
    fn stands_still(&mut self, due: u64) -> bool {
        let store = &mut self.state.store;
        if !store.is_ahead_of(due) {
            self.behind_since = None;
            return false;
        }
        let since = self.behind_since.map_or(due, |since| since.min(due));
        let is_new = self.began.is_some() && store.slices.is_empty();
        self.behind_since = (!is_new && due < since + STANDSTILL_SECONDS).then_some(since);
        if self.behind_since.is_none() {
            store.rewind(Tier::Minute.start(since));
        }
        self.behind_since.is_some()
    }

    /// The seconds after `due` are still to come.
    fn step_back(&mut self, due: u64) {
        let Snapshot { books, store } = &mut self.state;
        let now_second = due + SETTLE_SECONDS;
        let spanning = Arc::make_mut(&mut books.gaps).iter_mut();
        for gap in spanning.filter(|gap| gap.seconds.start <= now_second) {
            gap.seconds.end = gap.seconds.end.min(due);
        }
        books.rosters.step_back(now_second);
        books.debts.step_back(due);
        if self.began.is_some_and(|began| began > now_second) {
            self.began = Some(now_second);
            store.blind_until = store.blind_until.min(now_second + 1);
        }
        if books.settled > due + JITTER_SECONDS {
            self.left_at = books.settled;
        }
        books.settled = due;
    }

    /// Passes over the seconds up to `due` that were settled before, or are too many to settle.
    fn leap(&mut self, due: u64) {
        let Snapshot { books, store } = &mut self.state;
        // The ledger speaks only for coming seconds.
        self.unwatched = books.settled..due + SETTLE_SECONDS + 2;
        if due > books.settled.saturating_add(MAX_CATCH_UP_SECONDS) {
            store.leap(books.settled..due);
        }
        if self.left_at <= due + JITTER_SECONDS {
            books.settled = books.settled.max(self.left_at.min(due));
        }
        if due > books.settled.saturating_add(MAX_CATCH_UP_SECONDS) {
            // A start since the step back has forgotten where time left off.
            let reached = store.reached_by(due);
            let is_back = reached > books.settled + MAX_CATCH_UP_SECONDS && self.began.is_none();
            let first = if is_back { reached } else { books.settled + 1 };
            let gaps = Arc::make_mut(&mut books.gaps);
            gaps.drain(..gaps.len().saturating_sub(MAX_GAPS));
            // The rosters may be written off by now.
            let seconds = first..self.unwatched.end;
            gaps.push(Gap { seconds, tasks: books.rosters.all_tasks() });
            books.before_gap = BeforeGap { start: first, listed: books.rosters.listed().into() };
            for host in books.rosters.silent(due) {
                books.debts.charge(host, first..due + 1, Vec::new());
            }
            books.settled = due;
        }
    }
}

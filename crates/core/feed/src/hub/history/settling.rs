//! Moving a history on with fleet time, which may stall, leap or step back, and may be wrong.
//!
//! Nothing that was counted is deleted because time has moved, so all is well once it is right again.

use std::sync::Arc;

use super::{History, SETTLE_SECONDS, running_in};
use crate::hub::{
    corrections::{Correction, Corrections},
    dedup::MEMORY_SECONDS,
    expected::Gap,
    refill::{Books, Snapshot},
    slice::Tier,
};

/// A longer pause, stop or step of fleet time is noted as one gap, and not second by second.
const MAX_CATCH_UP_SECONDS: u64 = 50;
/// Of any older, only the ledger's running tasks show that something is missing.
pub(super) const MAX_GAPS: usize = 64;
/// A clock that is set soon after a boot then costs no rewind, which empties the memory.
const STANDSTILL_SECONDS: u64 = 60;
/// By this long after a leap, the minute in which it began is over by any clock, and has been reported.
const LEAPT_SECONDS: u64 = 70;
/// Time that moves by no more than this has not stepped.
const JITTER_SECONDS: u64 = 2;

impl Books {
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
        self.behind_since.is_none() && !self.needs_checkpoint_before(bundle)
    }

    /// Whether the bundle has seconds that have left memory, and too many such cells await the disk already.
    pub fn needs_checkpoint_before(&self, bundle: &crate::Bundle) -> bool {
        let oldest = bundle.cells.keys().next();
        oldest.is_some_and(|(second, _)| self.state.store.is_clogged_at(*second))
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
        self.charge_through(due);
        let Snapshot { books, store } = &mut self.state;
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
        store.note_owed(|seconds| books.debts.task_seconds_in(&seconds));
        store.trim(self.max_bytes, due, surely_past);
    }

    /// Settles the seconds up to `due`, by noting the tasks that have not reported them.
    fn charge_through(&mut self, due: u64) {
        let Snapshot { books, store } = &mut self.state;
        for second in books.settled.saturating_add(1)..=due {
            let mut absent = Corrections::default();
            let mut owing = books.rosters.absent(second, running_in(&self.running, second));
            if self.unwatched.contains(&second) {
                books
                    .rosters
                    .silent(second)
                    .for_each(|host| _ = owing.entry(host.clone()).or_default());
            }
            for (host, jobs) in owing {
                let added = books.debts.raise(&host, second, jobs);
                added.iter().for_each(|job| absent.note(second, *job, Correction::Presumed));
            }
            absent.into_cells().for_each(|(second, job, more)| store.add(second, job, more));
            books.rosters.sweep(second);
        }
        books.settled = due;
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
        if self.state.books.settled > due + JITTER_SECONDS {
            // The rosters are about to forget which hosts have closed the last seconds that ended.
            self.left_at = self.state.books.settled.saturating_add(SETTLE_SECONDS - 1);
            self.charge_through(self.left_at);
        }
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
            // The rosters may be written off by now.
            let gap = Gap { seconds: first..self.unwatched.end, tasks: books.rosters.all_tasks() };
            books.push_gap(gap, books.rosters.listed());
            for host in books.rosters.silent(due) {
                books.debts.charge(host, first..due + 1, &[]);
            }
            books.settled = due;
        }
    }
}

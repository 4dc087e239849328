//! A host that has held back any number of seconds gets them all counted and covered, and seals cost no more for it.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tailbound_feed::{Bundle, Cell, Receipt, Vouch};
use tailbound_history::{Chore, File, Manifest, Outcome};
use tailbound_model::Incarnation;

use super::{DAY, EPOCH, JOB, Lone, REQUESTS, WHOLE};
use crate::{
    disk::Disk,
    host::{delta, requests},
};

/// Which deltas go at once: every other leaves no second whole, and three of four leave one.
const PATTERNS: [fn(u64) -> bool; 2] = [|it| it % 2 == 1, |it| it % 4 != 0];

/// One host with two tasks, whose deltas are given out by hand. Each vouches for the second before its own.
struct Backlog {
    lone: Lone,
    counted: BTreeSet<u64>,
    confirmed: BTreeSet<u64>,
    /// The most that a seal has written of the books, and the most runs in a receipt.
    largest: (u64, usize),
}

impl Backlog {
    fn new(version: u32) -> Self {
        let mut lone = Lone::new(u64::MAX);
        (lone.version, lone.hosts[0].granted, lone.hosts[1].granted) = (version, 2, 0);
        let (counted, confirmed, largest) = Default::default();
        Self { lone, counted, confirmed, largest }
    }

    fn delta(&self, sequence: u64) -> Bundle {
        let second = EPOCH + sequence - 1;
        let mut bundle = delta(&self.lone.hosts[0].name, second);
        let one = &mut bundle.contributors[0];
        (one.incarnation, one.sequence, one.kept_from) = (Incarnation(1), sequence, 1);
        one.closes = Some((second, vec![JOB; 2]));
        let vouch = Vouch { second: second - 1, job: JOB, measured: 1000, spans_measured: 1000 };
        one.vouches = vec![vouch; if sequence > 1 { 2 } else { 0 }];
        let cell = Cell { series: requests(2 * REQUESTS, 3), tasks: 2, ..Cell::default() };
        bundle.cells.insert((second, JOB), cell);
        bundle
    }

    fn send(&mut self, sequence: u64) {
        let is_new = self.lone.sealer.handle_bundle(self.lone.now, self.delta(sequence));
        assert_eq!(is_new, self.counted.insert(sequence), "delta {sequence}");
    }

    fn seal(&mut self) {
        let (lone, largest) = (&mut self.lone, &mut self.largest);
        let draft = lone.draft_seal();
        lone.commit(draft);
        let Outcome::Committed(receipts) = lone.sealer.handle_manifest(&lone.manifest) else {
            panic!()
        };
        largest.0 = largest.0.max(lone.manifest.files().next().unwrap().bytes);
        for (_, done) in receipts.into_iter().flat_map(|it: Receipt| it.done) {
            largest.1 = largest.1.max(done.iter().len());
            self.confirmed.extend(done.iter().flatten().filter(|it| *it > 0));
        }
        assert!(self.confirmed == self.counted, "what is confirmed is not what is stored");
        lone.keep_up();
    }

    /// The next delta is made, and sent at once if the `pattern` says so.
    fn tick(&mut self, pattern: fn(u64) -> bool) {
        (self.lone.now, self.lone.second) =
            (self.lone.now + Duration::from_secs(1), self.lone.second + 1);
        if pattern(self.lone.second - EPOCH) {
            self.send(self.lone.second - EPOCH);
        }
    }

    fn run(&mut self, seconds: u64, pattern: fn(u64) -> bool) {
        for _ in 0..seconds {
            self.tick(pattern);
            self.seal();
        }
    }

    /// Sends those of these deltas that are not counted, and one that is, with some new leaders.
    fn catch_up(&mut self, order: impl IntoIterator<Item = u64>) {
        let held = Vec::from_iter(order.into_iter().filter(|it| !self.counted.contains(it)));
        for (at, burst) in held.chunks(16).enumerate() {
            if at % 7 == 0 {
                self.lone.reopen();
            }
            burst.iter().chain(&burst[..1]).for_each(|sequence| self.send(*sequence));
            self.run(1, |_| true);
        }
        self.run(5, |_| true);
    }

    fn assert_is_whole(&self, context: &str) {
        assert_eq!(self.lone.kinds(EPOCH + 1..self.lone.second - 3, 1), [WHOLE], "{context}");
    }

    fn pages(&self) -> Vec<File> {
        let has_cells = |file: &File| {
            let mut without = self.lone.disk.clone();
            without.0.remove(file);
            tailbound_history::Sealer::open((self.lone.now, 1), &self.lone.manifest, &without)
                .is_ok()
        };
        // The names come after the books, and a sealer reads nothing else.
        let mut pages = Vec::from_iter(self.lone.manifest.files().take_while(|it| !has_cells(it)));
        pages.pop();
        pages
    }

    fn lose(&mut self, file: File) {
        let lone = &mut self.lone;
        lone.commit(Chore::lose(vec![file]).draft(1, &lone.manifest, &lone.disk).unwrap());
        lone.disk.0.remove(&file);
    }
}

#[test]
fn every_second_that_was_held_back_fills_in_whatever_their_number_and_order() {
    for (case, pattern) in PATTERNS.into_iter().cycle().take(4).enumerate() {
        let mut backlog = Backlog::new(if case < 2 { 3 } else { 4 });
        backlog.run(1400, pattern);
        let mut order = Vec::from_iter(1..=1400);
        match case % 3 {
            0 => order.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1)),
            1 => order.reverse(),
            _ => {}
        }
        backlog.catch_up(order);
        backlog.assert_is_whole(&format!("case {case}"));
    }
}

#[test]
fn seals_and_receipts_are_no_larger_for_a_longer_backlog() {
    let mut backlog = Backlog::new(4);
    let mut written = |seconds: u64| {
        let mut bytes = 0;
        for _ in 0..seconds {
            backlog.run(1, PATTERNS[1]);
            bytes += std::mem::take(&mut backlog.largest.0);
        }
        bytes / seconds
    };
    let [_, early, _, late] = [100, 300, 1200, 800].map(&mut written);
    assert!(late < early * 3 / 2 && late < 1000, "{early} and then {late} bytes");
    assert!(backlog.largest.1 <= 33, "{} runs", backlog.largest.1);
}

#[test]
fn a_host_resends_as_fast_when_seals_are_slow() {
    let mut lone = Lone::new(u64::MAX);
    lone.hosts[1].is_cut_off = true;
    lone.run_sealing(400, 8);
    lone.hosts[1].is_cut_off = false;
    lone.run_sealing(48, 8);
    assert_eq!(lone.kinds(EPOCH + 1..EPOCH + 440, 1), [WHOLE]);
}

#[test]
fn a_leader_whose_clock_is_days_ahead_forgets_nothing_that_a_host_owes() {
    let mut backlog = Backlog::new(4);
    backlog.run(100, PATTERNS[1]);
    backlog.run(10, |_| true);
    backlog.lone.server_ahead = 2 * DAY as i64;
    backlog.run(2, |_| true);
    backlog.lone.server_ahead = 0;
    backlog.run(10, |_| true);
    backlog.catch_up(1..=100);
    assert_eq!(backlog.lone.kinds(EPOCH + 1..EPOCH + 105, 1), [WHOLE]);
}

#[test]
fn a_page_that_no_server_has_costs_nothing_while_its_leader_leads() {
    let mut backlog = Backlog::new(4);
    backlog.run(600, PATTERNS[1]);
    let pages = backlog.pages();
    assert!(pages.len() > 2, "{pages:?}");
    backlog.lose(pages[1]);
    backlog.run(2, PATTERNS[1]);
    backlog.catch_up(1..=602);
    backlog.assert_is_whole("");
}

#[test]
fn a_new_leader_without_a_page_counts_nothing_twice_and_nor_does_the_next() {
    let mut backlog = Backlog::new(4);
    backlog.run(600, PATTERNS[1]);
    backlog.lose(backlog.pages()[2]);
    for _ in 0..2 {
        backlog.lone.reopen();
        let (now, counted) = (backlog.lone.now, backlog.delta(599));
        assert!(!backlog.lone.sealer.handle_bundle(now, counted));
        backlog.lone.reopen();
        backlog.lone.seal();
    }
    (0..40).for_each(|_| backlog.tick(|it| it > 630));
    backlog.lone.seal();
    assert_eq!(backlog.lone.kinds(EPOCH + 631..EPOCH + 636, 1), [WHOLE]);
}

/// The seconds of the stored histories.
const STORED: Range<u64> = 1..121;

/// Each has the manifest and the files that [`backlog_to_store`] left.
const HISTORIES: [(&str, &[u8]); 2] = [
    ("release 0.6.0", include_bytes!("../stored/0.6.0")),
    ("cluster version 4", include_bytes!("../stored/version-4")),
];

fn is_stored(sequence: u64) -> bool {
    PATTERNS[(sequence / 30 % 2) as usize](sequence)
}

/// Half of what it has came late, and the newest first.
fn backlog_to_store() -> Backlog {
    let mut backlog = Backlog::new(4);
    (0..60).for_each(|_| backlog.tick(|_| false));
    (1..=60).rev().filter(|it| is_stored(*it)).for_each(|it| backlog.send(it));
    backlog.seal();
    backlog.run(STORED.end - 61, is_stored);
    backlog
}

#[test]
fn stored_books_open_whole() {
    for ((name, stored), version) in HISTORIES.into_iter().flat_map(|it| [(it, 3), (it, 4)]) {
        let (manifest, files): (Vec<u8>, Vec<(File, Vec<u8>)>) =
            tailbound_codec::decode(stored).unwrap();
        let mut backlog = backlog_to_store();
        backlog.lone.version = version;
        backlog.lone.manifest = Manifest::from_bytes(&manifest).unwrap();
        backlog.lone.disk = Disk(files.into_iter().map(|(file, it)| (file, it.into())).collect());
        backlog.lone.reopen();
        STORED.filter(|it| is_stored(*it)).for_each(|it| backlog.send(it));
        backlog.catch_up(STORED);
        backlog.assert_is_whole(name);
    }
}

#[test]
#[ignore = "it adds to the stored histories"]
#[expect(clippy::disallowed_methods, reason = "it writes the test's data")]
fn store_the_books_of_this_build() {
    let Lone { manifest, disk, .. } = backlog_to_store().lone;
    let files = Vec::from_iter(manifest.files().map(|file| (file, disk.0[&file].to_vec())));
    let stored = tailbound_codec::encode(&(manifest.to_bytes(), files));
    std::fs::write("tests/history/stored/new", stored).unwrap();
}

//! A history that has begun takes in another.

use tailbound_feed::{Tier, Window};
use tailbound_history::{Change, Exported, LateImport, Manifest, Unreadable};

use super::{DAY, Disk, EPOCH, Lone, REQUESTS, WHOLE, due};

impl Lone {
    /// The server goes on with an empty history, and the hosts as they were. Returns the one that it had.
    fn begin_again(&mut self) -> (Manifest, Disk) {
        let old = (std::mem::take(&mut self.manifest), std::mem::take(&mut self.disk));
        self.reopen();
        old
    }

    /// Stops after so many `drafts`, as a leader may. Returns whether anything was owed.
    fn import(&mut self, (old, files): &(Manifest, Disk), mut drafts: usize) -> bool {
        let Some(deltas) = self.manifest.owed_deltas(&old.periods()) else { return false };
        let (mut import, mut pieces) = (LateImport::new(deltas), Vec::new());
        let visit = |piece| {
            pieces.push(piece);
            Ok::<_, Unreadable>(())
        };
        old.export(files, visit).unwrap();
        pieces.sort_by_key(|piece| matches!(piece, Exported::Slice(..)));
        for piece in pieces.into_iter().map(Some).chain([None]) {
            let is_due = piece.is_none_or(|piece| import.push(piece, 40 * 4096));
            while is_due
                && drafts > 0
                && let Some(draft) = import.draft(1, &self.manifest, &self.disk).unwrap()
            {
                self.commit(draft);
                drafts -= 1;
            }
        }
        self.reopen();
        true
    }
}

fn figures(windows: Vec<Window>) -> Vec<(u64, u64, u64, f64, u64)> {
    let of = |it: Window| {
        (it.start, it.seconds, it.sketch.count(), it.coverage, it.verdicts.bad_seconds())
    };
    windows.into_iter().map(of).collect()
}

#[test]
fn it_gives_the_same_answers_as_before_however_often_the_import_is_cut_short() {
    for (drafts, pause) in [(usize::MAX, 0), (2, 0), (2, 2 * DAY)] {
        let mut lone = Lone::new(u64::MAX);
        for idle in [3 * DAY, 2 * 3600, 0] {
            lone.hosts[0].millis = 90;
            lone.run(70);
            lone.hosts[0].millis = 3;
            // An agent restarts, which leaves holes and doubts.
            let start = tailbound_model::Incarnation(lone.second);
            lone.hosts[1].outbox = tailbound_feed::Outbox::new(start, 16 << 20);
            lone.run(70);
            lone.idle(idle);
        }
        let past = EPOCH..lone.second - 3;
        let before = figures(lone.windows(past.clone(), 1));
        let old = lone.begin_again();
        let tiers = Vec::from_iter(old.0.periods().into_iter().map(|it| it.0));
        assert!([Tier::Second, Tier::Minute, Tier::Hour].iter().all(|it| tiers.contains(it)));
        lone.second += pause;
        let began = lone.second;
        lone.run(20);
        assert!(lone.import(&old, drafts));
        while lone.import(&old, drafts) {
            lone.run(1);
        }
        lone.run(20);
        let measured =
            |all: Vec<_>| Vec::from_iter(all.into_iter().filter(|it: &(_, _, u64, _, _)| it.2 > 0));
        assert_eq!(
            measured(figures(lone.windows(past.clone(), 1))),
            measured(before),
            "{drafts}, {pause}"
        );
        assert_eq!(lone.kinds(began + 1..lone.second - 5, 1), [WHOLE]);
        let between = lone.windows(past.end..began + 1, u64::MAX);
        assert!(between[0].coverage < 0.5, "{between:?}");
    }
}

#[test]
fn a_delta_that_both_histories_get_counts_once() {
    for is_imported_first in [false, true] {
        let mut lone = Lone::new(u64::MAX);
        lone.run(30);
        // Its seal is committed, and no receipt arrives.
        lone.run_sealing(10, 60);
        let draft = lone.draft_seal();
        lone.commit(draft);
        let old = lone.begin_again();
        lone.hosts.iter_mut().for_each(|host| host.is_cut_off = is_imported_first);
        lone.run(30);
        assert!(lone.import(&old, usize::MAX));
        for host in &mut lone.hosts {
            host.is_cut_off = false;
            lone.resent.extend(due(&mut host.outbox));
        }
        lone.run(60);
        let counts =
            lone.windows(EPOCH..lone.second - 5, 1).into_iter().map(|it| it.sketch.count());
        assert_eq!(Vec::from_iter(counts), [2 * REQUESTS; 125], "{is_imported_first}");
        assert_eq!(lone.kinds(EPOCH + 1..EPOCH + 29, 1), [WHOLE]);
    }
}

#[test]
fn another_job_with_the_same_number_gets_none_of_its_counts() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(30);
    let old = lone.begin_again();
    lone.service = "other".parse().ok();
    lone.run(30);
    assert!(lone.import(&old, usize::MAX) && !lone.import(&old, usize::MAX));
    let all = lone.windows(EPOCH..EPOCH + 30, 1);
    assert!(all.iter().all(|it| it.sketch.count() == 0 && it.coverage == 0.0), "{all:?}");
}

#[test]
fn seconds_that_were_given_up_come_back_from_a_copy_and_dropped_ones_do_not() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    let bad = lone.run_one();
    lone.run(10);
    let copy = (lone.manifest.clone(), lone.disk.clone());
    assert!(!lone.import(&copy, usize::MAX));
    lone.give_up(vec![bad]);
    assert!(lone.import(&copy, usize::MAX));
    lone.run(10);
    assert_eq!(lone.kinds(EPOCH + 1..EPOCH + 25, 1), [WHOLE]);
    lone.idle(40 * DAY);
    assert!(!lone.import(&copy, usize::MAX));
}

#[test]
fn only_the_leftovers_of_the_same_history_may_be_deleted() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(100);
    let (saved, held) = (lone.manifest.clone(), lone.disk.held());
    let foreign = |lone: &mut Lone, saved: &Manifest| {
        lone.manifest.apply(&Change::fence()).unwrap();
        lone.reopen();
        let strays = Vec::from_iter(held.difference(&lone.manifest.files().collect()).copied());
        assert!(!strays.is_empty());
        lone.manifest.foreign(Some(saved), &strays).len()
    };
    for idle in [0, 2 * 3600, 3 * DAY, 40 * DAY] {
        lone.run(5);
        lone.idle(idle);
        assert_eq!(foreign(&mut lone, &saved), 0, "{idle}");
    }
    lone.begin_again();
    for seconds in [0, 500] {
        lone.run(seconds);
        assert_eq!(foreign(&mut lone, &saved), held.len(), "{seconds}");
    }
}

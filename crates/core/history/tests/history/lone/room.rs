//! Short disks and bad files cost only the oldest detail, or the bad file's seconds.

use tailbound_history::{Chore, File, Lane, Means, Shortage};

use super::{EPOCH, Lone, REQUESTS, WHOLE};

impl Lone {
    fn keep_within(&mut self, means: &Means) {
        self.means = means.clone();
        self.keep_up();
    }

    /// Runs for a second, and returns the file with its cells.
    pub(super) fn run_one(&mut self) -> File {
        let before = self.disk.held();
        self.run(1);
        let new = self.manifest.files().filter(|it| it.lane == Lane::Seals && !before.contains(it));
        new.last().unwrap()
    }

    pub(super) fn give_up(&mut self, files: Vec<File>) {
        self.commit(Chore::give_up(files).draft(1, &self.manifest, &self.disk).unwrap());
        self.reopen();
    }
}

fn three_hours() -> Lone {
    let mut lone = Lone::new(u64::MAX);
    lone.run_sealing(3 * 3600 + 300, 60);
    lone
}

#[test]
fn disks_cost_the_oldest_detail_and_no_count_however_short_they_are() {
    let mut lone = three_hours();
    let (room, hours) = (lone.manifest.room(), EPOCH + 3600..EPOCH + 3 * 3600);
    let means = |disks| Means { disks, ..u64::MAX.into() };
    lone.keep_within(&means(2 * room));
    assert_eq!((lone.manifest.room(), lone.manifest.shortage(&means(2 * room))), (room, None));

    lone.keep_within(&means(room));
    assert_eq!(lone.windows(EPOCH..EPOCH + 60, 1)[0].seconds, 3600);
    assert_eq!(lone.kinds(lone.second - 1800..lone.second - 5, 1), [WHOLE]);
    assert_eq!(lone.manifest.shortage(&means(room)), Some(Shortage::Disks));

    lone.keep_within(&means(1));
    assert_eq!(lone.kinds(hours, 1), [(3600, 7200 * REQUESTS, 1.0)]);
    assert_eq!(lone.manifest.shortage(&means(u64::MAX)), None);
}

#[test]
fn only_the_configured_size_costs_counts_and_that_shows() {
    let mut lone = three_hours();
    let means = Means::from(lone.manifest.room());
    lone.keep_within(&means);
    assert_eq!(lone.manifest.shortage(&means), None);

    let means = Means::from(24 << 10);
    lone.keep_within(&means);
    assert!(lone.windows(EPOCH..EPOCH + 3600, 1).iter().all(|it| it.sketch.count() == 0));
    assert_eq!(lone.manifest.shortage(&means), Some(Shortage::Size));
}

#[test]
fn a_file_that_the_leader_lacks_holds_up_no_other_minute() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    let bad = lone.run_one();
    lone.disk.0.remove(&bad);
    lone.means.lacking.insert(bad);
    lone.means.size = 512 << 10;
    lone.run(600);
    assert!(lone.manifest.files().count() < 300, "{}", lone.manifest.files().count());
    assert!(!lone.manifest.is_full(lone.means.clone()));
}

#[test]
fn a_file_that_is_given_up_makes_its_own_seconds_unknown_and_they_are_listed() {
    let mut lone = Lone::new(u64::MAX);
    let first = lone.run_one();
    lone.run(9);
    let tenth = lone.run_one();
    lone.run(20);
    lone.give_up(vec![first, tenth]);
    let lost = (1, 0, 0.0);
    assert_eq!(lone.kinds(EPOCH..EPOCH + 25, 1), [lost, WHOLE, lost, WHOLE]);
    assert_eq!(lone.windows(EPOCH..EPOCH + 25, 1).len(), 25);

    for (seconds, coverage) in [(EPOCH + 10..EPOCH + 20, 0.9), (EPOCH + 10..EPOCH + 11, 0.0)] {
        let account = lone.manifest.account(seconds.clone(), None, &lone.disk).unwrap();
        let all = Vec::from_iter(account.services.iter().map(|it| it.2.coverage));
        assert_eq!((account.seconds, all), (seconds, vec![coverage]));
    }
}

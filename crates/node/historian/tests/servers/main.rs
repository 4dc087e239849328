//! The history on real disks and sockets.

mod import;
mod moved;
mod rig;
mod unreadable;

use std::{cell::Cell, fs, time::Duration};

use rig::{JOB, REQUESTS, Rig, eventually};
use tailbound_feed::WindowQuery;
use tailbound_history::Change;

const EPOCH: u64 = 1_800_000_000;

async fn three_servers() -> Rig {
    let mut rig = Rig::new(3, EPOCH);
    (0..3).for_each(|index| rig.start(index));
    rig.elect(0).await;
    rig
}

fn damage_all(rig: &Rig, index: usize) {
    for entry in fs::read_dir(rig.servers[index].folder.path().join("history")).unwrap() {
        let path = entry.unwrap().path();
        let mut content = fs::read(&path).unwrap();
        content[0] ^= 1;
        fs::write(path, content).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_count_outlasts_the_loss_of_each_disk_in_turn() {
    let mut rig = three_servers().await;
    for index in 0..3 {
        rig.report(100);
        rig.until_confirmed().await;
        // These are in the inboxes, and perhaps in a draft, when the leader is lost.
        rig.report(5);
        rig.elect((index + 1) % 3).await;
        rig.stop(index).await;
        rig.until_confirmed().await;
        match index {
            1 => damage_all(&rig, index),
            _ => rig.servers[index].folder = tempfile::tempdir().unwrap(),
        }
        rig.start(index);
        rig.until_whole(index).await;
    }
    for index in 0..3 {
        rig.assert_exact(index, EPOCH..EPOCH + 315).await;
    }
    let held = || rig.historian(1).folder().held();
    let old = held();
    let is_tidy =
        async || rig.world.manifest.borrow().garbage(&held()).iter().all(|it| !old.contains(it));
    eventually("old files to be deleted", is_tidy).await;
}

/// The leader has counted ten seconds while the seal that is returned was under way. The host resends nothing.
async fn counted_during_a_seal() -> (Rig, Change) {
    let rig = three_servers().await;
    for index in 0..3 {
        rig.until_whole(index).await;
    }
    rig.report(10);
    rig.until_confirmed().await;
    let seal = rig.world.hold_seal().await;
    rig.report(10);
    rig.until_counted(0).await;
    (rig, seal)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_counted_during_a_seal_is_confirmed_by_the_next_even_if_that_is_made_twice() {
    let (rig, first) = counted_during_a_seal().await;
    rig.world.commit(&first);
    rig.world.hold_seal().await;
    assert_eq!(rig.world.outbox.lock().unconfirmed().count(), 10);
    rig.world.commit(&Change::fence());
    rig.world.release();
    rig.until_confirmed().await;
    rig.assert_exact(0, EPOCH..EPOCH + 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lead_that_is_lost_during_a_seal_costs_no_count_and_repeats_none() {
    for (is_second_seal, is_committed) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (mut rig, mut seal) = counted_during_a_seal().await;
        if is_second_seal {
            rig.world.commit(&seal);
            seal = rig.world.hold_seal().await;
        }
        rig.report(10);
        rig.depose().await;
        if is_committed {
            rig.world.commit(&seal);
        }
        assert_eq!(rig.world.outbox.lock().unconfirmed().count(), 20);
        rig.stop(0).await;
        rig.world.release();
        rig.elect(1).await;
        rig.until_confirmed().await;
        for index in [1, 2] {
            rig.assert_exact(index, EPOCH..EPOCH + 30).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_that_fills_several_seals_is_counted_whole() {
    let rig = three_servers().await;
    let seconds = rig.report(3 * 3600);
    rig.until_confirmed().await;
    let hours = rig.windows(0, WindowQuery::requests(JOB, seconds, 3600)).await;
    assert_eq!(hours.iter().map(|it| it.sketch.count()).sum::<u64>(), 3 * 3600 * REQUESTS);
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disks_say_so_and_hold_receipts_back_only_while_they_are_a_majority() {
    let rig = three_servers().await;
    rig.historian(1).folder().leave_to_log(u64::MAX / 2);
    rig.report(20);
    rig.until_confirmed().await;

    rig.historian(2).folder().leave_to_log(u64::MAX / 2);
    let trouble = |index: usize| rig.historian(index).folder().trouble();
    eventually("the failure", async || trouble(2).is_some()).await;
    assert!(trouble(2).unwrap().contains("left to the log") && trouble(0).is_none());
    rig.report(20);
    assert_eq!(rig.world.outbox.lock().unconfirmed().count(), 20);

    rig.historian(1).folder().leave_to_log(0);
    rig.until_confirmed().await;
    rig.assert_exact(1, EPOCH..EPOCH + 40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_server_goes_on_without_its_damaged_files_and_coverage_says_so() {
    let mut rig = Rig::new(1, EPOCH);
    rig.start(0);
    rig.elect(0).await;
    let lost = rig.report(120);
    rig.until_confirmed().await;
    rig.depose().await;
    rig.stop(0).await;
    damage_all(&rig, 0);
    rig.start(0);
    rig.elect(0).await;
    rig.until_whole(0).await;
    rig.report(60);
    let later = rig.report(60);
    rig.until_confirmed().await;
    rig.assert_exact(0, later).await;
    let windows = rig.windows(0, WindowQuery::requests(JOB, lost.start..lost.end + 120, 240)).await;
    assert!(
        windows[0].sketch.count() <= 120 * REQUESTS && windows[0].coverage < 0.5,
        "{windows:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_a_server_that_is_behind_share_one_wait() {
    let mut rig = three_servers().await;
    rig.report(5);
    rig.until_confirmed().await;
    for index in 0..3 {
        rig.stop(index).await;
    }
    rig.servers[2].folder = tempfile::tempdir().unwrap();
    rig.start(2);
    let tries = || {
        let tries = Cell::new(0);
        let read =
            rig.historian(2).read_what_is_here(Duration::from_millis(200), |manifest, files| {
                tries.set(tries.get() + 1);
                manifest.excerpt(EPOCH..EPOCH + 5, None, files)
            });
        read.map(|_| tries.get()).unwrap()
    };
    assert!(tries() >= 2);
    assert_eq!(tries(), 2, "one with every file, and one with those that are here");
}

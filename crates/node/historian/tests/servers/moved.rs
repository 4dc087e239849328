//! Folders that are carried to another cluster's server, deleted, or on a short disk.

use std::fs;

use tailbound_feed::WindowQuery;

use crate::{
    EPOCH,
    rig::{JOB, REQUESTS, Rig, eventually},
    three_servers,
};

/// Returns once the server has every file of a history that stands still, and a copy of its manifest.
async fn until_saved(rig: &mut Rig, index: usize) {
    rig.until_confirmed().await;
    rig.until_whole(index).await;
    rig.depose().await;
    let is_saved = async || {
        rig.historian(index).save().await;
        rig.historian(index).folder().saved().unwrap().as_ref() == Some(&rig.historian(index).pin())
    };
    eventually("a saved manifest", is_saved).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_copied_to_any_server_is_imported_and_never_deleted() {
    let mut old = Rig::new(1, EPOCH);
    old.start(0);
    old.elect(0).await;
    let seconds = old.report(100);
    old.until_confirmed().await;
    old.assert_exact(0, seconds.clone()).await;
    until_saved(&mut old, 0).await;
    let files = Vec::from_iter(old.historian(0).pin().files());
    old.stop(0).await;

    for (has_begun, is_running) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(3, EPOCH + 600);
        (0..3).for_each(|index| rig.start(index));
        if has_begun {
            rig.elect(0).await;
            rig.report(10);
            rig.until_confirmed().await;
        }
        match is_running {
            true => rig.until_whole(2).await,
            false => rig.stop(2).await,
        }
        let (from, to) = (old.servers[0].folder.path(), rig.servers[2].folder.path().to_owned());
        for entry in fs::read_dir(from.join("history")).unwrap().map(Result::unwrap) {
            let content = fs::read(entry.path()).unwrap();
            fs::write(to.join("history").join(entry.file_name()), content).unwrap();
        }
        if !is_running {
            rig.start(2);
        }
        rig.elect(0).await;
        let later = rig.report(10);
        rig.until_confirmed().await;

        let all = WindowQuery::requests(JOB, seconds.clone(), 1);
        eventually("the import", async || {
            let windows = rig.windows(1, all.clone()).await;
            windows.iter().map(|it| it.sketch.count()).sum::<u64>() == 100 * REQUESTS
        })
        .await;
        rig.assert_exact(1, seconds.clone()).await;
        rig.assert_exact(1, EPOCH + 600..later.end).await;
        let lot = fs::read_dir(to.join("history/aside")).unwrap().next().unwrap().unwrap().path();
        assert!(files.iter().all(|file| lot.join(file.to_string()).exists()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_was_down_sets_none_of_its_own_old_files_aside() {
    let mut rig = three_servers().await;
    rig.report(20);
    until_saved(&mut rig, 2).await;
    rig.stop(2).await;
    rig.elect(0).await;
    rig.report(20);
    rig.until_confirmed().await;
    rig.start(2);
    rig.until_whole(2).await;
    assert!(!rig.servers[2].folder.path().join("history/aside").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_deleted_under_its_server_is_made_and_filled_again() {
    let mut rig = three_servers().await;
    let seconds = rig.report(20);
    until_saved(&mut rig, 1).await;
    let folder = rig.servers[1].folder.path().join("history");
    fs::rename(&folder, folder.with_file_name("gone")).unwrap();
    let manifest = rig.historian(1).pin();
    let is_back = async || manifest.files().all(|file| folder.join(file.to_string()).exists());
    eventually("every file", is_back).await;
    rig.elect(0).await;
    rig.assert_exact(1, seconds).await;
    assert_eq!(rig.historian(1).folder().trouble(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_fell_behind_catches_up_on_a_disk_with_room_for_the_history_alone() {
    let mut rig = three_servers().await;
    rig.report(20);
    until_saved(&mut rig, 2).await;
    rig.give_room(2, 0);
    rig.elect(0).await;
    rig.report(200);
    until_saved(&mut rig, 0).await;

    let manifest = rig.historian(2).pin();
    rig.give_room(2, manifest.room());
    let held = || rig.historian(2).folder().held();
    eventually("every file", async || manifest.wanted(&held()).next().is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_may_leave_only_while_most_of_the_others_have_every_file() {
    let rig = three_servers().await;
    let may_leave = async |index: usize| {
        rig.historian(0).is_kept_without(&format!("server-{index}").parse().unwrap()).await
    };
    eventually("every server's word", async || may_leave(1).await).await;
    rig.give_room(2, 0);
    rig.report(20);
    rig.until_confirmed().await;
    assert!(!may_leave(1).await);
    eventually("the finding", async || rig.historian(2).findings().is_behind).await;
    eventually("the others' word", async || may_leave(2).await).await;
    rig.give_room(2, 1 << 40);
    eventually("the copy", async || may_leave(1).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_disk_costs_detail_and_no_count_and_the_server_says_so_until_it_has_room() {
    let mut rig = Rig::new(1, EPOCH);
    rig.give_room(0, 600 << 10);
    rig.start(0);
    rig.elect(0).await;
    for _ in 0..12 {
        rig.report(900);
        rig.until_confirmed().await;
    }
    let hours = rig.windows(0, WindowQuery::requests(JOB, EPOCH..EPOCH + 3 * 3600, 3600)).await;
    assert_eq!(Vec::from_iter(hours.iter().map(|it| it.sketch.count())), [3600 * REQUESTS; 3]);
    let faults = || rig.historian(0).findings().faults.clone();
    eventually("the finding", async || faults().iter().any(|it| it.contains("oldest detail")))
        .await;
    rig.give_room(0, u64::MAX / 2);
    eventually("the finding's end", async || faults().is_empty()).await;
}

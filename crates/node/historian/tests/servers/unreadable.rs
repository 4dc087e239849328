//! Files that give an error when they are read, as on a bad sector.

use std::{fs, os::unix::fs::symlink, path::PathBuf};

use tailbound_feed::WindowQuery;
use tailbound_history::Files;

use crate::{
    EPOCH,
    rig::{JOB, REQUESTS, Rig, eventually},
    three_servers,
};

/// Of the manifest's files that the first server has, turns this one's into links to themselves. Returns what they held.
fn spoil(rig: &Rig, index: usize) -> Vec<(PathBuf, Vec<u8>)> {
    let [first, folder] = [0, index].map(|it| rig.servers[it].folder.path().join("history"));
    let manifest = rig.world.manifest.borrow().clone();
    let names = manifest.files().map(|file| file.to_string());
    let paths = names.filter(|name| first.join(name).exists()).map(|name| folder.join(name));
    let all = Vec::from_iter(paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))));
    for (path, _) in &all {
        let link = path.with_extension("link");
        symlink(path, &link).unwrap();
        fs::rename(link, path).unwrap();
    }
    assert!(!all.is_empty());
    all
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peers_copy_takes_their_place_at_a_query_and_at_a_start() {
    let mut rig = three_servers().await;
    let seconds = rig.report(20);
    rig.until_confirmed().await;
    for index in 0..3 {
        rig.assert_exact(index, seconds.clone()).await;
    }
    spoil(&rig, 1);
    rig.assert_exact(1, seconds.clone()).await;

    rig.stop(2).await;
    spoil(&rig, 2);
    rig.start(2);
    rig.until_whole(2).await;
    rig.assert_exact(2, seconds).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_copies_are_kept_and_serve_once_they_can_be_read_again() {
    let mut rig = Rig::new(1, EPOCH);
    rig.start(0);
    rig.elect(0).await;
    let seconds = rig.report(20);
    rig.until_confirmed().await;
    rig.depose().await;
    rig.stop(0).await;
    let spoiled = spoil(&rig, 0);
    rig.start(0);
    rig.elect(0).await;
    eventually("the failures", async || rig.historian(0).folder().held().is_empty()).await;

    for (path, content) in spoiled {
        let mended = path.with_extension("mended");
        fs::write(&mended, content).unwrap();
        fs::rename(mended, path).unwrap();
    }
    rig.until_whole(0).await;
    rig.assert_exact(0, seconds).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_is_dropped_before_its_copy_arrives_is_deleted() {
    let mut rig = three_servers().await;
    rig.report(20);
    rig.until_confirmed().await;
    rig.depose().await;
    let (manifest, historian) = (rig.world.manifest.borrow().clone(), rig.historian(1).clone());
    for index in [0, 1] {
        let held = || rig.historian(index).folder().held();
        eventually("every file", async || manifest.wanted(&held()).next().is_none()).await;
    }
    historian.folder().leave_to_log(u64::MAX / 2);
    spoil(&rig, 1);
    let books = manifest.files().next().unwrap();
    historian.folder().read(books, 0..1).unwrap_err();
    drop(manifest);

    rig.elect(0).await;
    eventually("a seal", async || rig.world.manifest.borrow().files().all(|it| it != books)).await;
    historian.folder().leave_to_log(0);
    let path = rig.servers[1].folder.path().join("history").join(books.to_string());
    eventually("the file to go", async || fs::symlink_metadata(&path).is_err()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_copy_is_set_aside_in_the_end_and_its_seconds_come_back_if_it_is_mended() {
    let mut rig = Rig::new(1, EPOCH);
    rig.start(0);
    rig.elect(0).await;
    let mut seconds = EPOCH..EPOCH;
    for _ in 0..3 {
        seconds.end = rig.report(10).end;
        rig.until_confirmed().await;
    }
    // It has the last of those seconds.
    let bad = rig.historian(0).pin().files().last().unwrap();
    seconds.end = rig.report(10).end;
    rig.assert_exact(0, seconds.clone()).await;
    let (folder, name) = (rig.servers[0].folder.path().join("history"), bad.to_string());
    let content = fs::read(folder.join(&name)).unwrap();
    symlink(folder.join(&name), folder.join("link")).unwrap();
    fs::rename(folder.join("link"), folder.join(&name)).unwrap();

    let windows = rig.windows(0, WindowQuery::requests(JOB, EPOCH + 1..EPOCH + 30, 1)).await;
    let shown = Vec::from_iter(windows.iter().map(|it| (it.sketch.count(), it.coverage)));
    let sound = shown.iter().take_while(|it| **it == (REQUESTS, 1.0)).count();
    assert!(shown.len() == 29 && (19..29).contains(&sound), "{shown:?}");
    assert!(shown[sound..].iter().all(|it| *it == (0, 0.0)), "{shown:?}");
    let says_so =
        async || rig.historian(0).findings().faults.iter().any(|it| it.contains("gave up"));
    eventually("the finding", says_so).await;

    let lot = fs::read_dir(folder.join("aside")).unwrap().next().unwrap().unwrap().path();
    fs::write(folder.join("mended"), content).unwrap();
    fs::rename(folder.join("mended"), lot.join(name)).unwrap();
    eventually("its counts", async || {
        let all = rig.windows(0, WindowQuery::requests(JOB, seconds.clone(), 40)).await;
        all[0].sketch.count() == 40 * REQUESTS
    })
    .await;
}

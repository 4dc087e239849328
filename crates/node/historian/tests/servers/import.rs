//! What an earlier release stored gives the same answers after its import.

use std::{fs, path::Path, process::Command, time::Duration};

use tailbound_archive::Archive;
use tailbound_feed::{Account, WindowQuery};
use tailbound_model::JobId;
use tokio::time::Instant;

use crate::{
    EPOCH,
    rig::{Rig, delta, eventually},
};

const DAY: u64 = 86_400;
const END: u64 = EPOCH + 3 * DAY + 120;

/// It has seconds, minutes and hours of two jobs, with 200 requests a second for two minutes of each of four days.
fn unpack_four_days(folder: &Path) {
    let stored = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/servers/stored/format-1.tar.gz");
    assert!(
        Command::new("tar").args(["-xzf", stored]).current_dir(folder).status().unwrap().success()
    );
}

async fn imported(rig: &Rig, index: usize, end: u64) -> Account {
    eventually("the import", async || !rig.world.manifest.borrow().awaits_import()).await;
    let deadline = Instant::now() + Duration::from_secs(60);
    rig.historian(index)
        .read(deadline, move |it, files| it.account(0..end, None, files))
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_fullest_history_of_any_server_keeps_every_window_and_no_delta_of_it_counts_again() {
    let mut rig = Rig::new(3, END + 600);
    unpack_four_days(rig.servers[2].folder.path());
    (0..3).for_each(|index| rig.start(index));
    // A host of the fixture resends a delta that it has no receipt for.
    rig.broadcast(&delta(&"host-0".parse().unwrap(), END - 60));
    rig.elect(0).await;
    let later = rig.report(20);
    rig.until_confirmed().await;

    let account = imported(&rig, 1, EPOCH + 3 * DAY).await;
    assert_eq!((account.services.len(), account.attempts.finished), (2, 3 * 120));
    for (_, _, all) in &account.services {
        assert_eq!((all.sketch.count(), all.sketch.errors()), (3 * 120 * 200, 3 * 60));
    }
    for job in [1, 2].map(JobId) {
        let windows = rig.windows(1, WindowQuery::requests(job, END - 120..END - 10, 1)).await;
        let got =
            Vec::from_iter(windows.iter().map(|it| (it.start, it.sketch.count(), it.coverage)));
        assert_eq!(got, Vec::from_iter((END - 120..END - 10).map(|second| (second, 200, 1.0))));
    }
    rig.assert_exact(1, later).await;
    let old = Archive::path(rig.servers[2].folder.path());
    eventually("the old file to go", async || !old.exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_that_cannot_be_opened_yet_is_not_taken_for_an_empty_one() {
    let mut rig = Rig::new(1, END + 600);
    let folder = rig.servers[0].folder.path().to_owned();
    unpack_four_days(&folder);
    let in_the_way = Archive::open(&folder).unwrap();
    rig.start(0);
    rig.elect(0).await;
    rig.until_whole(0).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(rig.world.manifest.borrow().awaits_import());
    drop(in_the_way);
    assert_eq!(imported(&rig, 0, EPOCH + 3 * DAY).await.attempts.finished, 3 * 120);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_history_stays_on_its_disk_if_the_new_one_began_without_it() {
    let mut rig = Rig::new(3, END + 600);
    (0..3).for_each(|index| rig.start(index));
    rig.elect(0).await;
    rig.report(5);
    rig.until_confirmed().await;
    // As if the leader had given up waiting for this server.
    rig.stop(2).await;
    let folder = rig.servers[2].folder.path().to_owned();
    unpack_four_days(&folder);
    rig.start(2);
    rig.until_whole(2).await;

    let later = rig.report(10);
    eventually("a saved manifest", async || {
        rig.historian(2).save().await;
        let saved = rig.historian(2).folder().saved().unwrap();
        saved.is_some_and(|it| it.settled_until() > later.start)
    })
    .await;
    rig.historian(2).save().await;
    assert!(Archive::path(&folder).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_may_have_the_only_old_history_once_every_other_says_that_it_has_none() {
    let mut rig = Rig::new(3, END + 600);
    (0..3).for_each(|index| rig.start(index));
    let only = async |rig: &Rig| {
        let mut found = Vec::new();
        for server in ["server-0", "server-1", "server-2"] {
            let (name, time) = (server.parse().unwrap(), Duration::from_secs(60));
            found.extend(rig.historian(0).may_have_only_copy(&name, time).await.then_some(server));
        }
        found
    };
    assert_eq!(only(&rig).await, [""; 0]);
    unpack_four_days(rig.servers[1].folder.path());
    assert_eq!(only(&rig).await, ["server-1"]);
    // One of release 0.5 does not answer either.
    rig.stop(2).await;
    assert_eq!(only(&rig).await, [""; 0]);
    fs::remove_file(Archive::path(rig.servers[1].folder.path())).unwrap();
    assert_eq!(only(&rig).await, ["server-2"]);
}

#[test]
fn a_damaged_file_inflates_no_count_and_claims_no_second_that_it_has_lost() {
    use tailbound_history::Exported;
    let folder = tempfile::tempdir().unwrap();
    unpack_four_days(folder.path());
    let (path, mut partial) = (Archive::path(folder.path()), 0);
    let sound = fs::read(&path).unwrap();
    let export = || {
        let (mut slices, mut claimed) = (Vec::new(), None);
        let visit = |piece| {
            match piece {
                Exported::Slice(tier, start, cells) => {
                    slices.extend(cells.iter().map(|it| (tier.seconds(start), it.1.weight())))
                }
                Exported::End { known, .. } => claimed = Some(known),
                Exported::Holes(_) | Exported::Counted(_) => {}
            }
            Ok(())
        };
        Archive::open(folder.path()).ok()??.export(&Default::default(), visit).ok()?;
        Some((slices, claimed?))
    };
    let total = |slices: &[(_, u64)]| slices.iter().map(|it| it.1).sum::<u64>();
    let (whole, known) = export().unwrap();
    let used = sound
        .chunks(4096)
        .enumerate()
        .filter(|(_, page)| page[200..].iter().any(|byte| *byte != 0));
    for (page, _) in used {
        let mut damaged = sound.clone();
        damaged[page * 4096 + 200] ^= 1;
        fs::write(&path, damaged).unwrap();
        let Some((slices, claimed)) = export() else { continue };
        assert!(
            total(&slices) == total(&whole) || total(&slices) < total(&whole) && claimed != known,
            "page {page}"
        );
        partial += usize::from(claimed != known);
    }
    assert!(partial > 0);
}

/// Real servers of each release wrote these. The figures are those that release 0.5 gives for them.
#[tokio::test(flavor = "multi_thread")]
async fn each_releases_history_keeps_its_counts() {
    let mut all = Vec::new();
    for stored in [
        "stopped-job",
        "stored/format-2",
        "stored/format-3",
        "stored/format-4",
        "stored/format-4-version-2",
    ] {
        let mut rig = Rig::new(1, 2 * EPOCH);
        let path =
            format!("{}/../../tailbound/tests/server/{stored}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let (mut tar, folder) = (Command::new("tar"), rig.servers[0].folder.path());
        tar.args(["--strip-components=2", "-xzf", &path, "./data/history.redb"]);
        assert!(tar.current_dir(folder).status().unwrap().success());
        rig.start(0);
        rig.elect(0).await;
        let account = imported(&rig, 0, 2 * EPOCH - DAY).await;
        all.push((
            account.services.iter().map(|it| it.2.sketch.count()).sum::<u64>(),
            account.attempts.count(),
        ));
    }
    assert_eq!(all, [(870, 0), (33_924, 5), (34_449, 10), (36_467, 10), (38_299, 10)]);
}

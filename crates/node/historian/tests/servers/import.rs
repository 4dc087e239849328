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

/// Waits until the server shows all of the four days, and checks the last of them by the second.
async fn assert_has_four_days(rig: &Rig, index: usize) {
    let has_all = async || imported(rig, index, END).await.attempts.finished == 4 * 120;
    eventually("all of the old history", has_all).await;
    for (_, _, all) in imported(rig, index, EPOCH + 3 * DAY).await.services {
        assert_eq!((all.sketch.count(), all.sketch.errors()), (3 * 120 * 200, 3 * 60));
    }
    for job in [1, 2].map(JobId) {
        let windows = rig.windows(index, WindowQuery::requests(job, END - 120..END - 10, 1)).await;
        let got =
            Vec::from_iter(windows.iter().map(|it| (it.start, it.sketch.count(), it.coverage)));
        assert_eq!(got, Vec::from_iter((END - 120..END - 10).map(|second| (second, 200, 1.0))));
    }
}

fn says(rig: &Rig, index: usize, text: &str) -> bool {
    rig.historian(index).findings().faults.iter().any(|it| it.contains(text))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_that_cannot_be_read_holds_nothing_up_and_is_imported_once_it_can() {
    let mut rig = Rig::new(1, END + 600);
    let (folder, elsewhere) =
        (rig.servers[0].folder.path().to_owned(), tempfile::tempdir().unwrap());
    unpack_four_days(elsewhere.path());
    let sound = fs::read(Archive::path(elsewhere.path())).unwrap();
    // As while it is being copied.
    fs::write(Archive::path(&folder), &sound[..5000]).unwrap();
    rig.start(0);
    rig.elect(0).await;
    let later = rig.report(20);
    rig.until_confirmed().await;
    eventually("the finding", async || says(&rig, 0, "cannot read the latency history")).await;

    fs::write(Archive::path(&folder), &sound).unwrap();
    assert_has_four_days(&rig, 0).await;
    rig.assert_exact(0, later).await;
    eventually("no finding", async || rig.historian(0).findings().faults.is_empty()).await;
    assert!(fs::read(Archive::path(&folder)).unwrap() == sound, "the file is only read");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_servers_history_is_imported_when_it_returns_and_stays_on_its_disk() {
    let mut rig = Rig::new(3, END + 600);
    let folder = rig.servers[2].folder.path().to_owned();
    unpack_four_days(&folder);
    (0..2).for_each(|index| rig.start(index));
    rig.elect(0).await;
    let first = rig.report(20);
    rig.until_confirmed().await;
    rig.start(2);
    assert_has_four_days(&rig, 1).await;

    // A host of the fixture resends a delta that it has no receipt for.
    rig.broadcast(&delta(&"host-0".parse().unwrap(), END - 60));
    let later = rig.report(10);
    rig.until_confirmed().await;
    assert_has_four_days(&rig, 2).await;
    rig.assert_exact(2, first.start..later.end).await;
    eventually("the note", async || rig.historian(2).findings().leftovers.len() == 1).await;
    assert!(Archive::path(&folder).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn hosts_get_receipts_while_an_import_has_no_room_and_it_ends_once_it_has() {
    let mut rig = Rig::new(1, END + 600);
    unpack_four_days(rig.servers[0].folder.path());
    rig.give_room(0, 200 << 10);
    rig.start(0);
    rig.elect(0).await;
    let later = rig.report(20);
    rig.until_confirmed().await;
    rig.assert_exact(0, later).await;

    rig.give_room(0, 1 << 40);
    let count = async || imported(&rig, 0, END).await.attempts.finished == 4 * 120;
    eventually("all of the old history", count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_says_what_history_it_has_and_a_silent_one_says_nothing() {
    let mut rig = Rig::new(3, END + 600);
    (0..2).for_each(|index| rig.start(index));
    rig.elect(0).await;
    rig.report(5);
    rig.until_confirmed().await;
    rig.depose().await;
    unpack_four_days(rig.servers[1].folder.path());
    let (asker, names) =
        (rig.historian(0), [0, 1, 2].map(|it| format!("server-{it}").parse().unwrap()));
    eventually("its word", async || asker.is_owed_by(&names[1]).await).await;
    eventually("the finding", async || says(&rig, 1, "not imported yet")).await;
    assert!(!asker.is_owed_by(&names[0]).await);
    let mut has_file = Vec::new();
    for name in &names {
        has_file.push(asker.weight_of(name).await.map(|weight| weight > 0));
    }
    assert_eq!(has_file, [Some(false), Some(true), None]);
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
                Exported::Holes(_) | Exported::Counted(_) | Exported::Doubts(_) => {}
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

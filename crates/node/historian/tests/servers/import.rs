//! What an earlier release stored gives the same answers after its import.

use std::{collections::BTreeMap, process::Command, time::Duration};

use tailbound_archive::Archive;
use tailbound_feed::{Account, History, Window, WindowQuery};
use tailbound_model::{Incarnation, JobId};
use tokio::time::Instant;

use crate::{
    EPOCH,
    rig::{Rig, delta, eventually},
};

const DAY: u64 = 86_400;

/// The two histories list silences differently, and only the old one asks its peers about `short` windows.
fn busy(windows: Vec<Window>) -> Vec<Window> {
    let busy = windows.into_iter().filter(|it| !it.sketch.is_empty());
    let busy = Vec::from_iter(busy.map(|it| Window { short: false, ..it }));
    assert!(!busy.is_empty());
    busy
}

/// The fixture has seconds, minutes and hours of two jobs, for two minutes of each of four days.
#[tokio::test(flavor = "multi_thread")]
async fn a_stored_history_keeps_every_window_and_no_delta_of_it_counts_again() {
    let end = EPOCH + 3 * DAY + 120;
    let mut rig = Rig::new(3, end + 600);
    let (stored, folder) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/../archive/tests/kept/stored/format-1.tar.gz"),
        rig.servers[0].folder.path(),
    );
    assert!(
        Command::new("tar").args(["-xzf", stored]).current_dir(folder).status().unwrap().success()
    );
    let archive = Archive::new(folder, u64::MAX);
    let old = History::resume(Incarnation(1), end, archive.load().unwrap());
    let settled = EPOCH..old.settled() + 1;
    let queries = [(1, 1), (2, 1), (1, 60), (1, 3600), (2, DAY)]
        .map(|(job, step)| WindowQuery::requests(JobId(job), EPOCH..settled.end, step));
    let reading = old.read(end, 0..u64::MAX, None);
    let before = queries.each_ref().map(|query| reading.windows(query, &archive.view()));
    let account = reading.account(settled.clone(), None, &BTreeMap::new(), &archive.view());
    drop(archive);

    (0..3).for_each(|index| rig.start(index));
    // A host of the fixture resends a delta that it has no receipt for.
    rig.broadcast(&delta(&"host-0".parse().unwrap(), end - 60));
    rig.elect(0).await;
    let later = rig.report(20);
    rig.until_confirmed().await;
    eventually("the import", async || !rig.world.manifest.borrow().awaits_import()).await;
    for (query, before) in queries.into_iter().zip(before) {
        assert_eq!(busy(rig.windows(2, query.clone()).await), busy(before), "{query:?}");
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    let read =
        rig.historian(1).read(deadline, move |it, files| it.account(settled.clone(), None, files));
    let imported = read.await.unwrap();
    assert_eq!((&imported.seconds, imported.attempts), (&account.seconds, account.attempts));
    let services = |all: Account| {
        Vec::from_iter(all.services.into_iter().map(|(job, name, it)| (job, name, busy(vec![it]))))
    };
    assert_eq!(account.services.len(), 2);
    assert_eq!(services(imported), services(account));
    rig.assert_exact(1, later).await;
}

/// Real servers of each release wrote these.
#[tokio::test(flavor = "multi_thread")]
async fn each_releases_history_keeps_its_counts_and_gains_no_coverage() {
    let mut compared = 0;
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
        let archive = Archive::new(folder, u64::MAX);
        let old = History::resume(Incarnation(1), 0, archive.load().unwrap());
        let reading = old.read(old.settled(), 0..u64::MAX, None);
        let queries = (1..20).map(|job| WindowQuery::requests(JobId(job), 0..u64::MAX, 1));
        let before = Vec::from_iter(queries.map(|it| (reading.windows(&it, &archive.view()), it)));
        drop(archive);

        rig.start(0);
        rig.elect(0).await;
        eventually("the import", async || !rig.world.manifest.borrow().awaits_import()).await;
        for (before, query) in
            before.into_iter().filter(|(it, _)| it.iter().any(|it| !it.sketch.is_empty()))
        {
            let (before, after) = (busy(before), busy(rig.windows(0, query).await));
            assert_eq!(before.len(), after.len(), "{stored}");
            for (mut before, after) in before.into_iter().zip(after) {
                if before.start > old.settled() {
                    before.coverage = 0.0;
                }
                assert_eq!(after, before, "{stored}");
                compared += 1;
            }
        }
    }
    println!("{compared} windows");
    assert!(compared > 20, "{compared}");
}

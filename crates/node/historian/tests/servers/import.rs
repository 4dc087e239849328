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

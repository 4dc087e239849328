//! What an earlier release stored gives the same answers after its import.

use std::{collections::BTreeMap, process::Command, time::Duration};

use tailbound_archive::Archive;
use tailbound_feed::{History, WindowQuery};
use tailbound_model::{Incarnation, JobId};
use tokio::time::Instant;

use crate::{
    EPOCH,
    rig::{JOB, Rig, delta, eventually},
};

const DAY: u64 = 86_400;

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
        let has_requests = |it: &tailbound_feed::Window| !it.sketch.is_empty();
        let mut after = rig.windows(2, query.clone()).await;
        // The old history lists silent windows only for the last hour.
        after.retain(|it| has_requests(it) || it.coverage > 0.0 || before.contains(it));
        assert!(before.iter().any(has_requests));
        assert_eq!(after, before, "{query:?}");
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    let read =
        rig.historian(1).read(deadline, move |it, files| it.account(settled.clone(), None, files));
    assert_eq!(read.await.unwrap(), account);
    assert_eq!(account.services[0].0, JOB);
    rig.assert_exact(1, later).await;
}

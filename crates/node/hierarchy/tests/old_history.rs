//! A server with an empty disk fetches the weeks that only its peer's disk has.

use std::{collections::BTreeMap, path::Path, time::Duration};

use tailbound_archive::Archive;
use tailbound_feed::{
    ALL_BATCH, AccountQuery, Attempts, Bundle, Cell, Contributor, History, Member,
};
use tailbound_hierarchy::Hub;
use tailbound_model::Incarnation;
use tailbound_transport::{Listener, Role, clock, testing::TestAuthority};

const DAY: u64 = 24 * 3600;
const DAYS: u64 = 20;

/// One batch attempt on each of some days, the last of them three days before `now`.
fn write_weeks(folder: &Path, now: u64) {
    let (archive, first) = (Archive::new(folder, u64::MAX), now - (DAYS + 2) * DAY);
    let mut history = History::resume(Incarnation(1), first, None);
    for day in 0..=DAYS + 2 {
        let second = first + day * DAY;
        if day < DAYS {
            let name = Contributor {
                host: "host".parse().unwrap(),
                incarnation: Incarnation(day),
                sequence: 1,
                kept_from: 1,
                made: second,
                closes: None,
                bad: Vec::new(),
                vouches: Vec::new(),
            };
            let cell =
                Cell { attempts: Attempts::one(true, Duration::from_secs(1)), ..Cell::default() };
            let cells = BTreeMap::from([((second, ALL_BATCH), cell)]);
            history.handle_bundle(
                second,
                Bundle { contributors: vec![name], cells, dated: second, ..Bundle::default() },
            );
        }
        history.poll(second);
        let checkpoint = history.checkpoint();
        archive.write(&checkpoint).unwrap();
        history.handle_written(checkpoint.header);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_is_filled_from_a_peer() {
    let (authority, now) = (TestAuthority::default(), clock::wall().0 / 1000);
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    write_weeks(folders[0].path(), now);
    let start = |(name, folder): (&str, &tempfile::TempDir)| {
        let identity = authority.identity(Role::Server, name);
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, Hub::CALLERS).unwrap();
        let member =
            Member { name: name.parse().unwrap(), address: listener.local_addr().to_string() };
        (Hub::start(identity, listener, Archive::new(folder.path(), u64::MAX)).0, member)
    };
    let (hubs, members): (Vec<_>, Vec<_>) =
        ["old", "new"].into_iter().zip(&folders).map(start).unzip();
    hubs.iter().for_each(|hub| hub.set_members(members.clone()));

    // The last day or so is still in the peer's memory, and comes with a copy.
    let finished = |hub: &Hub| {
        hub.account(&AccountQuery { seconds: 0..now - 4 * DAY - 7200, ..AccountQuery::default() })
            .0
            .attempts
            .finished
    };
    assert_eq!((finished(&hubs[0]), finished(&hubs[1])), (DAYS - 2, 0));
    let filled = hubs[1].history_copied();
    tokio::time::timeout(Duration::from_secs(60), filled).await.expect("the old hours come");
    assert_eq!(finished(&hubs[1]), DAYS - 2);
    let all = |hub: &Hub| {
        hub.account(&AccountQuery { seconds: 0..now, ..AccountQuery::default() })
            .0
            .attempts
            .finished
    };
    assert_eq!(all(&hubs[1]), DAYS, "with no relay to say that its peer has more");
}

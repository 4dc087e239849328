//! A relay that the test plays, before a hub whose history is held up.

use std::{sync::mpsc, time::Duration};

use tailbound_archive::Archive;
use tailbound_feed::{Bundle, Cell, Channel, Contributor, Down, Opening, Up};
use tailbound_model::{Incarnation, JobId, Quantile, Target};
use tailbound_sketch::{Recorder, Series};
use tailbound_transport::{Listener, Role, connect, testing::TestAuthority};

use crate::Hub;

const JOB: JobId = JobId(1);

/// A hundred requests that all missed.
fn bad_second(second: u64, sequence: u64) -> Bundle {
    let target = Target { quantile: Quantile::P99, latency: Duration::from_millis(1) };
    let mut recorder = Recorder::new(&[target]);
    recorder.record_many(Duration::from_millis(9), false, 100);
    let cell = Cell { series: Series::of_spans(recorder.summary()), tasks: 1, ..Cell::default() };
    let name = Contributor {
        host: "host".parse().unwrap(),
        incarnation: Incarnation(1),
        sequence,
        kept_from: 1,
        made: second + 1,
        closes: Some((second, vec![JOB])),
        bad: vec![(second, JOB)],
        vouches: Vec::new(),
    };
    Bundle { contributors: vec![name], cells: [((second, JOB), cell)].into(), ..Bundle::default() }
}

#[tokio::test]
async fn a_breach_is_found_while_the_history_is_locked_and_is_counted_afterwards() {
    let (authority, folder) = (TestAuthority::default(), tempfile::tempdir().unwrap());
    let identity = authority.identity(Role::Server, "server");
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, Hub::CALLERS).unwrap();
    let address = listener.local_addr().to_string();
    let (hub, _events) = Hub::start(identity, listener, Archive::new(folder.path(), u64::MAX));
    let ((locked, is_locked), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let shared = hub.shared.clone();
    std::thread::spawn(move || {
        let _history = shared.history.lock();
        locked.send(()).unwrap();
        let _dropped = released.recv();
    });
    is_locked.recv().unwrap();

    let relay = authority.identity(Role::Relay, "relay");
    let mut bulk = connect(address, &relay, &[Role::Server]).await.unwrap();
    bulk.send(&Opening::Channel(Channel::Bulk)).await.unwrap();
    let (mut sent, mut last) = (0, 0);
    let found = async {
        while hub.shared.breaches.lock().poll(hub.shared.second()).is_empty() {
            let ended = hub.shared.second() - 1;
            if ended > last {
                (sent, last) = (sent + 1, ended);
                bulk.send(&Up::Bundle(bad_second(ended, sent))).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), found).await.expect("a floor is due");

    drop(release);
    for _ in 0..sent {
        assert!(matches!(bulk.recv().await.unwrap(), Down::Host(..)), "each gets its receipt");
    }
    assert_eq!(hub.excerpt(0, u64::MAX).of(JOB).series.requests().count(), 100 * sent);
}

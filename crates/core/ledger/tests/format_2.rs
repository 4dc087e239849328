//! Logs of disk format 2, with a hash of the state that the released program had after each entry.
//!
//! Its planner made them, in its own tests and from random requests and faults. They hold rollbacks,
//! schedules, hosts' inventories, every order about volumes, and refusals kept under keys.

use std::io::Read;

use tailbound_ledger::{Entry, Stored};

/// A name, and the entries, each with the hash of the encoded state after it.
type History = (String, Vec<(Vec<u8>, u16)>);

/// The empty state, and the histories that begin with it.
fn stored() -> (Vec<u8>, Vec<History>) {
    let mut plain = Vec::new();
    let packed = &include_bytes!("format-2-logs.gz")[..];
    flate2::read::GzDecoder::new(packed).read_to_end(&mut plain).unwrap();
    postcard::from_bytes(&plain).unwrap()
}

fn restarted(server: &Stored) -> Stored {
    postcard::from_bytes(&postcard::to_stdvec(server).unwrap()).unwrap()
}

#[test]
fn every_server_reaches_the_released_state_wherever_its_snapshot_ended() {
    let (empty, histories) = stored();
    for (name, entries) in histories {
        let mut from_the_start: Stored = postcard::from_bytes(&empty).unwrap();
        let mut from_a_snapshot = from_the_start.clone();
        for (index, (entry, released)) in (1..).zip(&entries) {
            from_the_start.apply_format_2(index, entry).unwrap();
            from_a_snapshot.apply_format_2(index, entry).unwrap();
            let snapshot = postcard::to_stdvec(&from_a_snapshot).unwrap();
            assert!(
                xxhash_rust::xxh3::xxh3_64(&snapshot) as u16 == *released,
                "{name}: entry {index} does not do what it did: {:#?}",
                postcard::from_bytes::<Entry>(entry)
            );
            from_a_snapshot = postcard::from_bytes(&snapshot).unwrap();
        }

        let next = Entry { stamp: from_the_start.ledger().stamp(), commands: Vec::new() };
        for server in [&mut from_the_start, &mut from_a_snapshot] {
            server.ledger_mut().apply(entries.len() as u64 + 1, &next);
            server.ledger().audit().unwrap();
            assert!(server.apply_format_2(u64::MAX, &entries[0].0).is_err());
        }
        assert!(from_the_start.ledger() == restarted(&from_a_snapshot).ledger(), "{name}");
    }
}

//! Logs that release 0.1.0 wrote, with the states that it reached.
//!
//! Its planner made them from random requests and faults. They hold every kind of change, notice and
//! phase, refusals kept under keys, and sealed blocks of events.

use std::io::Read;

use ciborium::Value;
use tailbound_format1::{self as format1, carry_over};
use tailbound_ledger::{Entry, Outcome, RequestKey, Steady, Stored};

/// The entries, and the state after the last.
type History = (Vec<Vec<u8>>, Vec<u8>);

/// The empty state, and the histories that begin with it.
fn stored() -> (Vec<u8>, Vec<History>) {
    let mut plain = Vec::new();
    let packed = &include_bytes!("format-1-logs.gz")[..];
    flate2::read::GzDecoder::new(packed).read_to_end(&mut plain).unwrap();
    postcard::from_bytes(&plain).unwrap()
}

/// Asserts that every field which `now` still has is as it was `then`.
fn assert_kept(then: &Value, now: &Value, place: &str) {
    match (then, now) {
        (Value::Map(then), Value::Map(now)) => {
            let is_table = then.len() == now.len() || then.iter().all(|(key, _)| key.is_text());
            assert!(is_table, "{place} has other entries");
            for (key, then) in then {
                if let Some((_, now)) = now.iter().find(|(same, _)| same == key) {
                    assert_kept(then, now, &format!("{place}.{key:?}"));
                }
            }
        }
        (Value::Array(then), Value::Array(now)) => {
            assert_eq!(then.len(), now.len(), "{place}");
            then.iter().zip(now).for_each(|(then, now)| assert_kept(then, now, place));
        }
        _ => assert_eq!(then, now, "{place}"),
    }
}

#[test]
fn every_server_reaches_the_released_state_wherever_its_snapshot_ended() {
    let (empty, histories) = stored();
    for (entries, released) in histories {
        let mut replayed = Stored::decode_format_1(&empty).unwrap();
        for (index, entry) in (1..).zip(&entries) {
            replayed.apply_format_1(index, entry).unwrap();
            if index % 100 == 0 {
                replayed.ledger().audit().unwrap();
                // A snapshot that is taken halfway, and a restart.
                replayed = postcard::from_bytes(&postcard::to_stdvec(&replayed).unwrap()).unwrap();
            }
        }
        let mut loaded = Stored::decode_format_1(&released).unwrap();
        assert!(postcard::to_stdvec(&replayed).unwrap().ends_with(&released));

        let next = Entry { stamp: loaded.ledger().stamp(), commands: Vec::new() };
        for server in [&mut replayed, &mut loaded] {
            let index = entries.len() as u64 + 1;
            server.apply_format_2(index, &postcard::to_stdvec(&next).unwrap()).unwrap();
            server.ledger_mut().apply(index + 1, &next);
            assert!(server.apply_format_1(u64::MAX, &entries[0]).is_err());
        }
        assert!(replayed.ledger() == loaded.ledger());
    }
}

#[test]
fn the_released_state_is_carried_over_whole() {
    for (_, released) in stored().1 {
        let then: format1::Ledger = postcard::from_bytes(&released).unwrap();
        let stored = Stored::decode_format_1(&released).unwrap();
        let now = stored.ledger();
        now.audit().unwrap();

        let mut tables: Value = carry_over(&then.tables());
        let is_encoded = |key: &Value| matches!(key.as_text(), Some("events" | "keys"));
        tables.as_map_mut().unwrap().retain(|(key, _)| !is_encoded(key));
        let (kept, _added): (Value, Value) = carry_over(now);
        assert_kept(&tables, &kept, "the ledger");
        let events: Vec<_> = now.events_from(0, |_| true).collect();
        assert!(events.len() > 512);
        assert_kept(&carry_over(&Vec::from_iter(then.events())), &carry_over(&events), "events");
        for key in then.keys() {
            let (_, key, outcome): (Steady, RequestKey, Outcome) = carry_over(&key);
            assert_eq!(now.recall(key), Some(outcome));
        }

        let task =
            now.hosts_after("").flat_map(|host| now.assignment(host).tasks).next().unwrap().1;
        assert_eq!(task.user.map(|user| user.0), Some(task.job.0), "its user id stays");
    }
}

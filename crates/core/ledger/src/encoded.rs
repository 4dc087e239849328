//! The tables that are kept encoded, against plain collections.

use std::collections::BTreeMap;

use proptest::{collection::vec, option, prelude::*};
use tailbound_model::{Memory, Millicores, Resources, TaskId, UnixMillis};

use crate::{
    Event, EventKind, Outcome, Refusal, RequestKey, Steady,
    events::EventLog,
    keys::{KEY_RETENTION, Keys},
};

fn event() -> impl Strategy<Value = Event> {
    let name = || option::of("[a-z][a-z0-9]{0,20}");
    let numbers = any::<(u64, u64, Option<u64>, Option<(u32, u64)>)>();
    (numbers, name(), name(), option::of(".{0,40}")).prop_map(|(numbers, job, host, reason)| {
        let (index, time, task, amount) = numbers;
        Event {
            index,
            time: UnixMillis(time),
            job: job.map(|name| name.parse().unwrap()),
            task: task.map(TaskId),
            host: host.map(|name| name.parse().unwrap()),
            amount: amount
                .map(|(cpu, memory)| Resources { cpu: Millicores(cpu), memory: Memory(memory) }),
            ..Event::new(EventKind::Refused).because(reason.as_deref())
        }
    })
}

/// Few enough that they repeat, and share shards.
fn key() -> impl Strategy<Value = RequestKey> {
    (0..8u128, 0..3u128, 0..2u64)
        .prop_map(|(high, low, fingerprint)| RequestKey { id: high << 120 | low, fingerprint })
}

proptest! {
    #[test]
    fn any_events_read_back_from_a_snapshot(
        kinds in vec(event(), 1..20),
        count in 0..1600usize,
        first in 0..1700u64,
    ) {
        let numbered = |(sequence, event): (u64, &Event)| Event { sequence, ..event.clone() };
        let written: Vec<Event> = (1..).zip(kinds.iter().cycle()).map(numbered).take(count).collect();
        let mut log = EventLog::default();
        written.iter().for_each(|event| log.push(event.clone()));

        let log: EventLog = tailbound_codec::decode(&tailbound_codec::encode(&log)).unwrap();
        let wanted = written.into_iter().filter(|event| event.sequence >= first && event.job.is_some());
        prop_assert!(log.read(&[], first, |event| event.job.is_some()).eq(wanted));
    }

    #[test]
    fn a_key_stands_for_its_first_outcome_until_it_expires(
        writes in vec((key(), ".{0,200}", 0..KEY_RETENTION.as_millis() as u64 / 8), 1..100),
    ) {
        let (mut keys, mut plain, mut now) = (Keys::default(), BTreeMap::new(), Steady(0));
        for (key, text, pause) in writes {
            now = Steady(now.0 + pause);
            keys.expire(now);
            plain.retain(|_, (at, _, _)| now.since(*at) <= KEY_RETENTION);
            let expected = plain.get(&key.id).map(|(_, first, outcome)| {
                if *first == key { Outcome::clone(outcome) } else { Outcome::Refused(Refusal::KeyReused) }
            });
            prop_assert_eq!(&keys.recall(key), &expected);
            if expected.is_none() {
                let outcome = Outcome::Refused(Refusal::Invalid(text));
                keys.remember(now, key, &outcome);
                plain.insert(key.id, (now, key, outcome));
            }
            keys = tailbound_codec::decode(&tailbound_codec::encode(&keys)).unwrap();
        }
    }
}

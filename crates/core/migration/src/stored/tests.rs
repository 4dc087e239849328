//! Logs that each release wrote, with the states that it reached.
//!
//! Their planners made them, in their own tests and from random requests and faults. They hold every
//! kind of change, notice and phase, refusals kept under keys, and sealed blocks of events.

use std::{collections::BTreeMap, io::Read};

use serde::de::DeserializeOwned;
use tailbound_ledger::Entry;

use super::*;
use crate::tree::{Edit, Value, tree};

fn unpack<T: DeserializeOwned>(packed: &[u8]) -> T {
    let mut plain = Vec::new();
    flate2::read::GzDecoder::new(packed).read_to_end(&mut plain).unwrap();
    postcard::from_bytes(&plain).unwrap()
}

fn restarted(server: &Stored) -> Stored {
    tailbound_codec::decode_whole(&tailbound_codec::encode(server)).unwrap()
}

fn frozen(server: &Stored) -> &frozen::Stored {
    let Stage::Earlier(stored, _) = &server.0 else { panic!("it has been handed over") };
    stored
}

/// The state as its release would have stored it.
fn snapshot(server: &Stored) -> Vec<u8> {
    postcard::to_stdvec(frozen(server)).unwrap()
}

fn hash(server: &Stored) -> u16 {
    xxhash_rust::xxh3::xxh3_64(&snapshot(server)) as u16
}

/// Hands over both servers' states, which must be sound and the same.
fn assert_same_upgrade(mut servers: [Stored; 2], name: &str) {
    let then = frozen(&servers[0]).ledger().clone();
    let now = servers[0].ledger();
    assert_whole(&then, now);

    let (index, next) = (
        now.version().index + 1,
        Entry { stamp: now.stamp(), commands: vec![], blind: Default::default() },
    );
    for server in &mut servers {
        server.ledger_mut().apply(index, &next);
        server.ledger().audit().unwrap();
        assert!(server.apply_earlier(u64::MAX, &[3, 0, 0, 0]).is_err());
    }
    assert!(servers[0].ledger() == restarted(&servers[1]).ledger(), "{name}");
}

/// Asserts that every field which `now` still has is as it was `then`.
fn assert_kept(then: &Value, now: &Value, place: &str) {
    match (then, now) {
        (Value::Map(then), Value::Map(now)) => {
            let is_struct = then.iter().all(|(key, _)| key.is_text());
            assert!(is_struct || then.len() == now.len(), "{place} has other entries");
            for (key, then) in then {
                match now.iter().find(|(same, _)| same == key) {
                    Some((_, now)) => assert_kept(then, now, &format!("{place}.{key:?}")),
                    None => assert!(is_struct, "{place} lacks {key:?}"),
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

/// `hand_over` refuses to drop a field. This compares the values.
fn assert_whole(then: &frozen::Ledger, now: &Ledger) {
    now.audit().unwrap();
    let converted = |mut value: Value, convert: fn(&mut Value)| {
        convert(&mut value);
        value
    };
    let mut tables = converted(tree(then), convert::ledger);
    for encoded_or_counted in ["events", "keys", "records", "spec_bytes"] {
        tables.remove(encoded_or_counted);
    }
    assert_kept(&tables, &tree(now), "the ledger");
    let events =
        then.events_from(0, |_| true).map(|it| converted(tree(&it), convert::event).read());
    assert!(now.events_from(0, |_| true).eq(events.collect::<Vec<tailbound_ledger::Event>>()));
    for (_, key, outcome) in then.keys.iter() {
        let key = RequestKey { id: key.id, fingerprint: key.fingerprint };
        assert_eq!(now.recall(key), Some(converted(tree(&outcome), convert::outcome).read()));
    }
    assert_eq!(now.record_count(), then.records.iter().count());
    for id in then.jobs.keys() {
        let past = now.past_runs(now.job(tailbound_model::JobId(id.0)).unwrap());
        assert_eq!(past.len(), then.added.runs.past.get(id).map_or(0, Vec::len));
    }
}

fn assert_leaves_format_1_whole(then: &crate::format1::Ledger, now: &frozen::Ledger) {
    let mut tables = tree(&then.tables());
    for encoded in ["events", "keys"] {
        tables.remove(encoded);
    }
    assert_kept(&tables, tree(now).items()[0], "the ledger");
    let events = Vec::from_iter(now.events_from(0, |_| true));
    assert_kept(&tree(&Vec::from_iter(then.events())), &tree(&events), "the events");
    assert_kept(
        &tree(&Vec::from_iter(then.keys())),
        &tree(&Vec::from_iter(now.keys.iter())),
        "the keys",
    );
}

#[test]
fn logs_of_format_1_reach_the_released_state_wherever_the_snapshot_ended() {
    /// The entries, and the state after the last.
    type History = (Vec<Vec<u8>>, Vec<u8>);
    let (empty, histories): (Vec<u8>, Vec<History>) =
        unpack(include_bytes!("../../tests/format-1-logs.gz"));
    for (entries, released) in histories {
        let mut replayed = Stored::decode_earlier(1, &empty).unwrap();
        for (index, entry) in (1..).zip(&entries) {
            replayed.apply_earlier(index, entry).unwrap();
            if index % 100 == 0 {
                replayed.ledger().audit().unwrap();
                replayed = restarted(&replayed);
            }
        }
        assert!(snapshot(&replayed).ends_with(&released));

        let loaded = Stored::decode_earlier(1, &released).unwrap();
        assert_leaves_format_1_whole(
            &postcard::from_bytes(&released).unwrap(),
            frozen(&loaded).ledger(),
        );
        let now = loaded.ledger();
        assert!(now.events_from(0, |_| true).count() > 512);
        let task = now.hosts_after("").flat_map(|host| now.assignment(host).tasks).next();
        let task = task.unwrap().1;
        assert_eq!(task.user.map(|user| user.0), Some(task.job.0), "its user id stays");
        assert_same_upgrade([replayed, loaded], "format 1");
    }
}

/// Replays `entries`, each of which comes with the hash of the released program's state after it.
fn assert_replays(name: &str, format: u32, start: &[u8], entries: Vec<(Vec<u8>, u16)>) {
    let mut from_the_start = Stored::decode_earlier(format, start).unwrap();
    let mut from_a_snapshot = from_the_start.clone();
    for (index, (entry, released)) in (from_the_start.ledger().version().index + 1..).zip(entries) {
        from_the_start.apply_earlier(index, &entry).unwrap();
        from_a_snapshot.apply_earlier(index, &entry).unwrap();
        assert!(
            hash(&from_a_snapshot) == released,
            "{name}: entry {index} does not do what it did"
        );
        from_a_snapshot = restarted(&from_a_snapshot);
    }
    assert_same_upgrade([from_the_start, from_a_snapshot], name);
}

#[test]
fn logs_of_format_2_reach_the_released_state_wherever_the_snapshot_ended() {
    type History = (String, Vec<(Vec<u8>, u16)>);
    let (empty, histories): (Vec<u8>, Vec<History>) =
        unpack(include_bytes!("../../tests/format-2-logs.gz"));
    for (name, mut entries) in histories {
        entries.iter_mut().for_each(|(entry, _)| entry.insert(0, 2));
        assert_replays(&name, 2, &empty, entries);
    }
}

#[test]
fn a_move_that_format_3_did_not_finish_is_verified_and_its_source_is_kept() {
    type History = (String, Vec<u8>, Vec<(Vec<u8>, u16)>);
    let histories: Vec<History> = unpack(include_bytes!("../../tests/format-3-logs.gz"));
    let (mut moves, mut removed_sources) = (0, 0);
    for (name, start, entries) in histories {
        let mut server = Stored::decode_earlier(3, &start).unwrap();
        for (index, (entry, _)) in (server.ledger().version().index + 1..).zip(entries) {
            server.apply_earlier(index, &entry).unwrap();
            let then = frozen(&server).ledger();
            for ((_, to), ((source, from), _)) in &then.added.volumes.sources {
                let Some(was) = then.volumes.get(source, *from).filter(|_| from != to) else {
                    continue;
                };
                let (now, id) = (server.ledger(), tree(source).read());
                let told = now.assignment(now.host(tailbound_ledger::HostId(from.0)));
                assert!(
                    told.sources.iter().any(|it| it.id == id)
                        && told.removals.iter().all(|it| it.id != id),
                    "{name}: {id}"
                );
                assert!(now.volumes_from(None).all(|it| !it.is_unused()), "{name}");
                moves += 1;
                removed_sources += usize::from(was.role == frozen::VolumeRole::Removing);
            }
        }
    }
    assert!(moves > 0 && removed_sources > 0);
}

#[test]
fn a_task_that_format_3_gave_secrets_on_a_host_without_root_stays_there() {
    type History = (String, Vec<u8>, Vec<(Vec<u8>, u16)>);
    let histories: Vec<History> = unpack(include_bytes!("../../tests/format-3-logs.gz"));
    let with_a_task = histories.into_iter().find_map(|(_, start, entries)| {
        let mut server = Stored::decode_earlier(3, &start).unwrap();
        (server.ledger().version().index + 1..).zip(entries).find_map(|(index, (entry, _))| {
            server.apply_earlier(index, &entry).unwrap();
            let then = frozen(&server).ledger();
            let task = then.hosts.iter().find_map(|host| host.tasks.values().next())?;
            Some((then.clone(), task.clone()))
        })
    });
    let (mut then, task) = with_a_task.unwrap();
    let spec = Arc::make_mut(&mut Arc::make_mut(&mut then.jobs[&task.job]).current.spec);
    Arc::make_mut(&mut spec.template).secrets.insert("KEY".into(), "key".into());
    let template = spec.template.clone();
    Arc::make_mut(&mut then.jobs[&task.job]).templates.insert(task.revision, template);
    let hello = Arc::make_mut(&mut Arc::make_mut(&mut then.hosts[task.host.0 as usize]).hello);
    hello.missing_controls.push(tailbound_wire::NO_USERS.into());

    let now = leave_format_3(&then).unwrap();
    let (job, host) = (now.job(tree(&task.job).read()).unwrap(), now.host(tree(&task.host).read()));
    let mut task = tailbound_ledger::Task::clone(host.tasks.values().next().unwrap());
    assert!(!now.is_misplaced(job, &task, host));
    assert_eq!(now.missing_label(host, job.spec()), Some(tailbound_wire::SECRETS_WITHOUT_ROOT));
    task.id.0 = then.last_task + 1;
    assert!(now.is_misplaced(job, &task, host));

    // Another machine under that name has never had the secret.
    let mut later = now.clone();
    let set = tailbound_ledger::AccessChange::SetSecret(
        "key".parse().unwrap(),
        tailbound_model::Secret::new("value"),
    );
    let rekey = tailbound_ledger::AccessChange::Rekey {
        node: format!("agent/{}", host.name()),
        key: "new".into(),
    };
    for (change, secrets) in [(set, 1), (rekey, 0)] {
        let commands = vec![tailbound_ledger::Change::Access(change).into()];
        later.apply(
            later.version().index + 1,
            &tailbound_ledger::Entry { stamp: later.stamp(), commands, blind: Default::default() },
        );
        let told = later.assignment(host).tasks.into_values().next().unwrap();
        assert_eq!(told.secrets.len(), secrets);
        assert_eq!(told.desired == tailbound_wire::Desired::Stop, secrets == 0);
    }
}

#[test]
fn logs_of_format_3_reach_the_released_state_wherever_the_snapshot_ended() {
    type History = (String, Vec<u8>, Vec<(Vec<u8>, u16)>);
    let histories: Vec<History> = unpack(include_bytes!("../../tests/format-3-logs.gz"));
    for (name, start, entries) in histories {
        assert_replays(&name, 3, &start, entries);
    }
}

/// Prints the size and the time of encoding by position and by number.
fn compare<T: Serialize + DeserializeOwned>(name: &str, values: &[T]) {
    type Codec<T> = (&'static str, fn(&T) -> Vec<u8>, fn(&[u8]) -> T);
    let codecs: [Codec<T>; 2] = [
        ("position", |it| postcard::to_stdvec(it).unwrap(), |it| postcard::from_bytes(it).unwrap()),
        ("number", |it| tailbound_codec::encode(it), |it| tailbound_codec::decode(it).unwrap()),
    ];
    #[expect(clippy::disallowed_methods, reason = "it is a benchmark")]
    let nanos_each = |work: &dyn Fn(usize)| {
        let began = std::time::Instant::now();
        (0..values.len()).for_each(work);
        began.elapsed().as_nanos() / values.len() as u128
    };
    for (by, encode, decode) in codecs.into_iter().cycle().take(6) {
        let encoded = Vec::from_iter(values.iter().map(encode));
        let bytes = encoded.iter().map(Vec::len).sum::<usize>() / values.len();
        let writing = nanos_each(&|at| drop(std::hint::black_box(encode(&values[at]))));
        let reading = nanos_each(&|at| drop(std::hint::black_box(decode(&encoded[at]))));
        println!("{name} by {by}: {bytes} bytes, {writing} ns to encode, {reading} ns to decode");
    }
}

#[test]
#[ignore = "a benchmark: cargo test --release -p tailbound-migration -- --ignored --nocapture"]
fn the_cost_of_numbered_fields() {
    use tailbound_model::{Incarnation, JobId, Millicores, TaskId, Version};
    use tailbound_wire::{Digest, Resident, Tail, Work};

    type History = (String, Vec<u8>, Vec<(Vec<u8>, u16)>);
    let histories: Vec<History> = unpack(include_bytes!("../../tests/format-3-logs.gz"));
    let entries = histories.iter().flat_map(|(.., entries)| entries);
    let entries =
        entries.map(|(entry, _)| postcard::from_bytes::<frozen::Entry>(&entry[1..]).unwrap());
    compare("a log entry", &Vec::from_iter(entries.filter(|entry| !entry.commands.is_empty())));

    let digest = |host: u32| {
        let (start, version) =
            (Incarnation(u64::MAX - u64::from(host)), Version { epoch: 0, index: 9_000_000 });
        let mut digest = Digest::idle(format!("host-{host}").parse().unwrap(), start, version);
        digest.residents.extend((0..15).map(|task| {
            let (requests, cpu) = (100 + host % 900 + task, Millicores(700 + task));
            let zeros = || tailbound_codec::encode(&BTreeMap::<u8, u8>::new());
            let work = Work {
                requests,
                p50_us: 1800,
                p90_us: 4200,
                mean_span_us: 2300,
                cpu,
                sent_bytes: 400_000,
                ..tailbound_codec::decode(&zeros()).unwrap()
            };
            let (job, task) =
                (JobId((host % 900 + task).into()), TaskId((host * 15 + task).into()));
            let tail = Tail::Measured { recent: 0.4, worst: 0.7 };
            Resident {
                task,
                job,
                cpu,
                requests,
                work: Some(work),
                tail,
                ..tailbound_codec::decode(&zeros()).unwrap()
            }
        }));
        digest
    };
    compare("a digest of 15 replicas", &Vec::from_iter((0..20_000).map(digest)));
}

use std::time::Duration;

use bytes::Bytes;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Outcome, Refusal, Steady};

pub(crate) const KEY_RETENTION: Duration = Duration::from_secs(24 * 3600);
pub(crate) const MAX_KEYS: usize = 500_000;
const MAX_BYTES: usize = 64 << 20;
const SHARDS: u128 = 4096;

const REMEMBERED: &str = "a shard holds what `remember` wrote";
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestKey {
    pub id: u128,
    pub fingerprint: u64,
}

impl RequestKey {
    fn shard(self) -> u16 {
        (self.id % SHARDS) as u16
    }
}

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    #[serde(with = "postcard::fixint::le")]
    id: u128,
    #[serde(with = "postcard::fixint::le")]
    fingerprint: u64,
    at: Steady,
    outcome: &'a [u8],
}

impl<'a> Record<'a> {
    fn take(shard: &mut &'a [u8]) -> Option<Self> {
        let record;
        (record, *shard) =
            (!shard.is_empty()).then(|| postcard::take_from_bytes(shard).expect(REMEMBERED))?;
        Some(record)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Keys {
    shards: OrdMap<u16, Bytes>,
    by_age: Vector<u16>,
    bytes: usize,
}

impl Keys {
    pub(crate) fn recall(&self, key: RequestKey) -> Option<Outcome> {
        let mut shard = &self.shards.get(&key.shard())?[..];
        let mut records = std::iter::from_fn(|| Record::take(&mut shard));
        let record = records.find(|record| record.id == key.id)?;
        Some(if record.fingerprint == key.fingerprint {
            postcard::from_bytes(record.outcome).expect(REMEMBERED)
        } else {
            Outcome::Refused(Refusal::KeyReused)
        })
    }

    pub(crate) fn remember(&mut self, now: Steady, key: RequestKey, outcome: &Outcome) {
        let outcome = &postcard::to_stdvec(outcome).expect("an outcome can be encoded");
        let record = Record { id: key.id, fingerprint: key.fingerprint, at: now, outcome };
        let record = postcard::to_stdvec(&record).expect("a record can be encoded");
        let shard = self.shards.entry(key.shard()).or_default();
        *shard = [shard, &record[..]].concat().into();
        self.by_age.push_back(key.shard());
        self.bytes += record.len();
    }

    pub(crate) fn expire(&mut self, now: Steady) {
        while let Some(&number) = self.by_age.front() {
            let shard = &self.shards[&number];
            let mut rest = &shard[..];
            let oldest = Record::take(&mut rest).expect(REMEMBERED);
            let crowded = self.by_age.len() > MAX_KEYS || self.bytes > MAX_BYTES;
            if !crowded && now.since(oldest.at) <= KEY_RETENTION {
                return;
            }
            self.bytes -= shard.len() - rest.len();
            self.shards.insert(number, Bytes::copy_from_slice(rest));
            self.by_age.pop_front();
        }
    }
}

impl Keys {
    /// Each key's time, the key and its outcome, oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Steady, RequestKey, Outcome)> {
        let mut shards: std::collections::BTreeMap<u16, &[u8]> =
            self.shards.iter().map(|(number, shard)| (*number, &shard[..])).collect();
        self.by_age.iter().map(move |number| {
            let record = shards.get_mut(number).and_then(Record::take).expect(REMEMBERED);
            let key = RequestKey { id: record.id, fingerprint: record.fingerprint };
            (record.at, key, postcard::from_bytes(record.outcome).expect(REMEMBERED))
        })
    }
}

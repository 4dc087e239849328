//! The ledger as a server stores it, through the change from an earlier format.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tailbound_ledger::{Ledger, RequestKey, Steady};

use crate::{Error, convert, format3::ledger as frozen, tree::hand_over};

/// The state after some prefix of the log.
///
/// It stays in an earlier format for as long as the entries are, and is handed over just before the
/// first that is not. That is the same place in the log on every server, wherever its snapshot ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored(Stage);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Stage {
    Current(Box<Ledger>),
    /// With what it would be handed over as, once someone has asked.
    Earlier(#[serde(with = "by_position")] frozen::Stored, #[serde(skip)] Arc<OnceLock<Ledger>>),
}

impl Default for Stored {
    fn default() -> Self {
        Self(Stage::Current(Box::default()))
    }
}

impl Stored {
    /// Reads the state in a snapshot or backup of format 1, 2 or 3.
    pub fn decode_earlier(format: u32, state: &[u8]) -> Result<Self, Error> {
        let stored = match format {
            1 => frozen::Stored::decode_format_1(state)?,
            2 | 3 => postcard::from_bytes(state)?,
            _ => return Err(Error::Format),
        };
        Ok(Self(Stage::Earlier(stored, Arc::default())))
    }

    /// Applies a log entry of format 1, 2 or 3, by the rules of its time.
    pub fn apply_earlier(&mut self, index: u64, entry: &[u8]) -> Result<(), Error> {
        if matches!(&self.0, Stage::Current(ledger) if **ledger == Ledger::default()) {
            self.0 = Stage::Earlier(frozen::Stored::default(), Arc::default());
        }
        let Stage::Earlier(stored, handed_over) = &mut self.0 else { return Err(Error::Format) };
        *handed_over = Arc::default();
        // Entries of format 1 have no mark. They begin with the time of day, as a long varint.
        match entry {
            [3, entry @ ..] => {
                drop(stored.ledger_mut().apply(index, &postcard::from_bytes(entry)?))
            }
            [2, entry @ ..] => stored.apply_format_2(index, entry)?,
            [128..=255, ..] => stored.apply_format_1(index, entry)?,
            _ => return Err(Error::Format),
        }
        Ok(())
    }

    /// The ledger, to read.
    pub fn ledger(&self) -> &Ledger {
        match &self.0 {
            Stage::Current(ledger) => ledger,
            Stage::Earlier(stored, handed_over) => handed_over.get_or_init(|| {
                leave_format_3(stored.ledger()).unwrap_or_else(|error| panic!("{error}"))
            }),
        }
    }

    /// The index of the last entry that may have left a secret's value on the disk and nowhere else.
    pub fn erased_at(&self) -> u64 {
        match &self.0 {
            Stage::Current(ledger) => ledger.erased_at(),
            Stage::Earlier(stored, _) => stored.erased_at(),
        }
    }

    /// The cluster version, which an earlier format gets at its hand-over.
    pub fn cluster_version(&self) -> u32 {
        match &self.0 {
            Stage::Current(ledger) => ledger.cluster_version(),
            Stage::Earlier(..) => 1,
        }
    }

    /// The ledger, to change. No entry of an earlier format can follow.
    pub fn ledger_mut(&mut self) -> &mut Ledger {
        if !matches!(self.0, Stage::Current(_)) {
            self.0 = Stage::Current(Box::new(self.ledger().clone()));
        }
        let Stage::Current(ledger) = &mut self.0 else { unreachable!("it was just handed over") };
        ledger
    }
}

/// Events, keys and records are kept encoded, so they are handed over one by one.
fn leave_format_3(then: &frozen::Ledger) -> Result<Ledger, Error> {
    let tables = frozen::Ledger {
        events: then.events.emptied(),
        keys: Default::default(),
        records: Default::default(),
        ..then.clone()
    };
    let mut ledger: Ledger = hand_over(&tables, convert::ledger)?;
    ledger.recount();
    for event in then.events.read(0, |_| true) {
        ledger.import_event(hand_over(&event, convert::event)?);
    }
    for (at, key, outcome) in then.keys.iter() {
        let key = RequestKey { id: key.id, fingerprint: key.fingerprint };
        ledger.import_key(Steady(at.0), key, &hand_over(&outcome, convert::outcome)?);
    }
    for (at, record) in then.records.iter() {
        ledger.import_record(Steady(at.0), &hand_over(&record, convert::job_record)?);
    }
    Ok(ledger)
}

/// A snapshot that is taken before the hand-over holds the state as its release encoded it.
mod by_position {
    use serde::{Deserializer, Serializer, de, ser};

    use super::frozen::Stored;

    pub fn serialize<S: Serializer>(stored: &Stored, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&postcard::to_stdvec(stored).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Stored, D::Error> {
        let bytes: &[u8] = tailbound_codec::bytes::deserialize(deserializer)?;
        postcard::from_bytes(bytes).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};

use crate::{carry_over, format1};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{Ledger, Outcome, RequestKey, Steady, added::Added, state::Format2};
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored(Stage);
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Stage {
    Format2(Box<Format2>, #[serde(skip)] Arc<OnceLock<Ledger>>),
    Format1(Box<format1::Ledger>, #[serde(skip)] Arc<OnceLock<Ledger>>),
    Current(Box<Ledger>),
}

impl Default for Stored {
    fn default() -> Self {
        Self(Stage::Current(Box::default()))
    }
}

impl Stored {
    pub fn decode_format_1(state: &[u8]) -> postcard::Result<Self> {
        Ok(Self(Stage::Format1(postcard::from_bytes(state)?, Arc::default())))
    }
    pub fn apply_format_1(&mut self, index: u64, entry: &[u8]) -> postcard::Result<()> {
        let Stage::Format1(ledger, carried) = &mut self.0 else {
            return Err(postcard::Error::DeserializeBadEncoding);
        };
        ledger.apply(index, &postcard::from_bytes(entry)?);
        *carried = Arc::default();
        Ok(())
    }
    pub fn apply_format_2(&mut self, index: u64, entry: &[u8]) -> postcard::Result<()> {
        let entry = postcard::from_bytes(entry)?;
        if let Stage::Format1(ledger, _) = &self.0 {
            self.0 = Stage::Format2(Box::new(Format2(leave_format_1(ledger))), Arc::default());
        }
        let Stage::Format2(stored, carried) = &mut self.0 else {
            return Err(postcard::Error::DeserializeBadEncoding);
        };
        *carried = Arc::default();
        let ledger = &mut stored.0;
        ledger.replays_format_2 = true;
        ledger.apply(index, &entry);
        // A server whose snapshot covers this entry has none of it.
        (ledger.replays_format_2, ledger.added) = (false, Added::default());
        Ok(())
    }
    pub fn ledger(&self) -> &Ledger {
        match &self.0 {
            Stage::Current(ledger) => ledger,
            Stage::Format2(stored, carried) => {
                carried.get_or_init(|| stored.0.clone().leave_format_2())
            }
            Stage::Format1(ledger, carried) => {
                carried.get_or_init(|| leave_format_1(ledger).leave_format_2())
            }
        }
    }
    pub fn erased_at(&self) -> u64 {
        match &self.0 {
            Stage::Current(ledger) => ledger.erased_at,
            Stage::Format2(stored, _) => stored.0.erased_at,
            Stage::Format1(..) => 0,
        }
    }
    pub fn ledger_mut(&mut self) -> &mut Ledger {
        if !matches!(self.0, Stage::Current(_)) {
            self.0 = Stage::Current(Box::new(self.ledger().clone()));
        }
        let Stage::Current(ledger) = &mut self.0 else { unreachable!("it was just carried over") };
        ledger
    }
}
fn leave_format_1(then: &format1::Ledger) -> Ledger {
    let Format2(mut ledger) = carry_over(&then.tables());
    then.events().for_each(|event| ledger.events.push(carry_over(&event)));
    for key in then.keys() {
        let (at, key, outcome): (Steady, RequestKey, Outcome) = carry_over(&key);
        ledger.keys.remember(at, key, &outcome);
    }
    ledger.first_ids = ledger.job_ids.clone();
    ledger.erased_at = ledger.version.index;
    ledger.replays_format_2 = true;
    ledger.begin_records();
    ledger.replays_format_2 = false;
    ledger
}

//! Hands the state over to format 2.

use serde::Serialize;

use crate::format1::Ledger;

/// Events and keys are kept encoded by position, so they are handed over one by one.
impl Ledger {
    /// All but its events and keys.
    pub fn tables(&self) -> impl Serialize {
        Self { events: self.events.emptied(), keys: Default::default(), ..self.clone() }
    }

    /// Its events, oldest first.
    pub fn events(&self) -> impl Iterator<Item = impl Serialize> {
        self.events.iter()
    }

    /// Each idempotency key's time, the key and its outcome, oldest first.
    pub fn keys(&self) -> impl Iterator<Item = impl Serialize> {
        self.keys.iter()
    }
}

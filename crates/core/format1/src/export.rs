//! Hands the state over to today's types.

use serde::{Serialize, de::DeserializeOwned};

use crate::Ledger;

/// Turns a frozen value into today's type, matching fields and variants by name. A field that was
/// added since must be an `Option` or have `#[serde(default)]`, and a renamed one needs an `alias`.
///
/// # Panics
///
/// If today's type cannot hold the value. The tests of the stored data folders find that.
pub fn carry_over<Now: DeserializeOwned>(then: &impl Serialize) -> Now {
    let mut named = Vec::new();
    ciborium::into_writer(then, &mut named).expect("memory can be written");
    ciborium::from_reader(&named[..]).unwrap_or_else(|error| {
        panic!("{} cannot hold data of format 1: {error}", std::any::type_name::<Now>())
    })
}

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

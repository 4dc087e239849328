//! Idempotency keys and the outcomes that they stand for.

use std::{sync::Arc, time::Duration};

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Outcome, Refusal, Steady};

const KEY_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// Over a quarter of an hour at 500 keyed writes a second.
const MAX_KEYS: usize = 500_000;
/// An outcome lists every replica of its job, so a few keys can weigh more than all the rest.
const MAX_LISTED_TASKS: usize = 1_000_000;

/// Hashes of an `Idempotency-Key` and of the request that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestKey {
    /// The key.
    pub id: u128,
    /// The request's method, path and meaning.
    pub fingerprint: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Keys {
    outcomes: OrdMap<u128, Arc<(u64, Outcome)>>,
    by_age: Vector<(Steady, u128)>,
    listed_tasks: usize,
}

fn tasks_in(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Accepted(receipt) => receipt.placements.len() + receipt.displaced.len(),
        Outcome::Refused(_) | Outcome::Conflict(_) => 0,
    }
}

impl Keys {
    pub(crate) fn recall(&self, key: RequestKey) -> Option<Outcome> {
        let (fingerprint, outcome) = &**self.outcomes.get(&key.id)?;
        let same_request = *fingerprint == key.fingerprint;
        Some(if same_request { outcome.clone() } else { Outcome::Refused(Refusal::KeyReused) })
    }

    pub(crate) fn remember(&mut self, now: Steady, key: RequestKey, outcome: Outcome) {
        self.listed_tasks += tasks_in(&outcome);
        self.outcomes.insert(key.id, Arc::new((key.fingerprint, outcome)));
        self.by_age.push_back((now, key.id));
    }

    pub(crate) fn expire(&mut self, now: Steady) {
        while let Some(&(at, id)) = self.by_age.front()
            && (self.by_age.len() > MAX_KEYS
                || self.listed_tasks > MAX_LISTED_TASKS
                || now.since(at) > KEY_RETENTION)
        {
            self.by_age.pop_front();
            self.listed_tasks -= self.outcomes.remove(&id).map_or(0, |kept| tasks_in(&kept.1));
        }
    }
}

//! Counts of what happened, which show that the checks had something to check.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
};

use tailbound_ledger::{Entry, Outcome};

/// What happened in one or more runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// How often each kind of thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// A hash of every committed entry and its outcomes. Equal runs have equal ones.
    pub fingerprint: u64,
}

impl Tally {
    pub(crate) fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub(super) fn entry(&mut self, entry: &Entry, outcomes: &[Outcome]) {
        self.count("entries committed");
        for _ in outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Conflict(_))) {
            self.count("conflicts caught by the ledger");
        }
        let mut hasher = DefaultHasher::new();
        (self.fingerprint, tailbound_codec::encode(&(entry, outcomes))).hash(&mut hasher);
        self.fingerprint = hasher.finish();
    }

    pub(crate) fn add(&mut self, other: &Tally) {
        for (what, count) in &other.counts {
            *self.counts.entry(what).or_default() += count;
        }
        self.fingerprint ^= other.fingerprint;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(f, "{count:>12}  {what}")?;
        }
        write!(f, "fingerprint {:016x}", self.fingerprint)
    }
}

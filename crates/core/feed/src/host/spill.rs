//! The copy of a host's unconfirmed deltas that the agent's next start finds.

use serde::{Deserialize, Serialize};

use crate::Bundle;

/// One delta, as it is kept for the agent's next start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unsent(#[serde(with = "tailbound_codec::bytes")] pub(super) Box<[u8]>);

impl From<Bundle> for Unsent {
    fn from(bundle: Bundle) -> Self {
        Self(tailbound_codec::encode(&bundle).into())
    }
}

/// What to do with the copy of a host's deltas that its next start would find.
#[derive(Debug, PartialEq)]
pub struct Spill {
    /// The copy so far is no longer needed.
    pub afresh: bool,
    /// To be added to it.
    pub deltas: Vec<Unsent>,
    /// The last sequence that it then has, or 0.
    pub through: u64,
}

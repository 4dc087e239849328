//! What a service's automatic scaling remembers. It is in the log, so that a new leader neither restarts
//! a calm spell nor repeats a removal that had to be undone.

use serde::{Deserialize, Serialize};

use crate::Steady;

/// The history behind the removal of replicas that the scheduler has added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scaling {
    /// Since when fewer replicas would have done, and the most that were needed in that time.
    pub spare: Option<(Steady, u32)>,
    /// When replicas were last removed and how many there were before, unless it has grown since.
    pub shrunk: Option<(Steady, u32)>,
    /// How many removals in a row were soon followed by growth.
    pub regrets: u8,
}

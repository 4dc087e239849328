//! The stored types and the state machine of disk format 1. **Never change what they do.**
//!
//! Each server's snapshot ends at another entry. If the entries after it were replayed by today's
//! rules, the servers would disagree, and would hand out other task ids than the hosts hold. So they
//! are replayed here, by the rules that first applied them, and only the result is carried over.
//!
//! The `model`, `wire` and `ledger` crates explain the types of the same names.

#![expect(missing_docs, reason = "a frozen copy of types that are explained where they live on")]

mod access;
mod apply;
mod change;
mod events;
mod export;
mod history;
mod host;
mod job;
mod keys;
pub mod model;
mod outcome;
mod queue;
mod specs;
mod state;
mod task;
mod time;
pub mod wire;

pub use change::Entry;
pub use export::carry_over;
pub use state::Ledger;

use access::{Access, AccessChange};
use change::{Cause, Change, Command, Declaration, Grant, TaskRef};
use events::{Event, EventKind};
use history::{FINISHED_RETENTION, Finished};
use host::{Host, HostId, Standing};
use job::{FailedVersion, Job, KnownHarm, Release, Rollout};
use keys::RequestKey;
use outcome::{Conflict, Displaced, NoRoom, Outcome, Placement, Receipt, Refusal};
use queue::Queued;
use state::TaskCounts;
use task::{Afterwards, Intent, Task};
use time::{Stamp, Steady};

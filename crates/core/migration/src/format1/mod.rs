//! The stored types and the state machine of disk format 1 (release 0.1).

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

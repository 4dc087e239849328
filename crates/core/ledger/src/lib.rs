//! The replicated state machine: jobs, hosts, tasks and what each host has committed.
//!
//! The planner proposes and the ledger decides. [`Ledger::apply`] checks every grant against its
//! host's budget and measurement age when the entry is applied, in log order, on every replica, so
//! no failover can hand out the same room twice.
//!
//! A [`Ledger`] is built on persistent collections. A clone costs a few reference counts, which is
//! how readers, snapshots, a [`Draft`] and all-or-none commands each get a view of their own.

mod access;
mod added;
mod apply;
mod assignment;
mod audit;
mod change;
mod credentials;
mod draft;
#[cfg(test)]
mod encoded;
mod events;
mod history;
mod host;
mod job;
mod keys;
mod labels;
mod lessons;
mod outcome;
mod programs;
mod progress;
mod queue;
mod records;
mod runs;
mod specs;
mod state;
mod stored;
mod task;
mod ties;
mod time;
mod users;
mod volumes;
mod words;

pub use access::{Access, AccessChange, Revocation, Role, Token};
pub use change::{Cause, Change, Command, Declaration, Entry, Foreseen, Grant, TaskRef};
pub use draft::{Draft, Transaction};
pub use events::{Event, EventKind, EventRef, KEPT_EVENTS, Topic};
pub use history::{FINISHED_RETENTION, Finished, Listed};
pub use host::{Host, HostId, Standing};
pub use job::{FailedVersion, Job, JobState, KnownHarm, Release, Rollout};
pub use keys::RequestKey;
pub use lessons::{Exposure, Footprint, Forecast, Lengths, Lesson, PerResource, RESOURCES, Tally};
pub use outcome::{
    Conflict, Displaced, Exclusion, NoRoom, Obstacle, Outcome, Placement, Receipt, Refusal,
};
pub use programs::{Programs, Relative};
pub use progress::{Bar, Course, Track};
pub use queue::Queued;
pub use records::{MAX_RECORDS, RECORD_RETENTION, Run};
pub use runs::PastRun;
pub use state::{Ledger, TaskCounts};
pub use stored::Stored;
pub use task::{Afterwards, Intent, Task, Trial};
pub use ties::Ties;
pub use time::{Stamp, Steady};
pub use volumes::{Volume, VolumeOrder, VolumeRole};
pub use words::Words;
